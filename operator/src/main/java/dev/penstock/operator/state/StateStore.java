package dev.penstock.operator.state;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The keyed state of one junction, as named tables. One thread uses it at a time, but any thread
 * may read approximate sizes. Its only durable form is the deltas in the junction's log: replaying
 * them from the start of any complete checkpoint onto an empty store restores it. No call takes
 * time proportional to the number of keys.
 */
public interface StateStore {
  static StateStore create() {
    return new PagedStateStore();
  }

  /**
   * Returns the result of {@code call}, and records its writes in {@code log}. If it throws, they
   * are undone. The delta must be drained, and calls must not nest.
   */
  <T extends @Nullable Object> T runWithUndoLog(UndoLog log, Supplier<T> call);

  /** Returns the puts and deletes since the last call, as absolute values; empty if none. */
  byte[] drainDelta();

  /** Applies the result of {@link #drainDelta} or of a checkpoint pass. Records no delta. */
  void applyDelta(byte[] delta);

  /**
   * Starts a pass over every key. A full pass is a checkpoint by itself. An incremental pass omits
   * keys that the log has received since the start of the previous pass, which must have ended, and
   * the two together are a checkpoint.
   */
  CheckpointPass startCheckpoint(boolean isIncremental);

  /** Drops the tables of all other steps, and records that in the delta. */
  void retainTables(Set<String> tableNames);

  /** Returns the approximate size of a whole checkpoint pass. */
  long getSizeBytes();

  /** Returns the memory that the tables occupy. */
  long getMemoryBytes();

  /** Returns the part of that memory which deletions have freed and new entries can take. */
  long getReusableBytes();

  /** Returns whether {@link #compactTables} would release memory. */
  boolean needsCompaction();

  /**
   * Runs one step of copying a mostly free table into less memory. It changes no content, and
   * records no delta. No earlier {@link UndoLog} may be rolled back afterwards.
   */
  void compactTables();

  /** Returns whether a lookup, a scan, a delta or a checkpoint may read the disk. */
  boolean isSpilled();

  /**
   * Freezes the largest table's entries in memory, unless they occupy less than {@code minBytes}.
   * The caller must write the result before the next call. No earlier {@link UndoLog} may be rolled
   * back.
   *
   * @param beforeRead precedes each read of the disk, and may throw to prevent it
   */
  @Nullable Spill startSpill(StateDisk disk, Runnable beforeRead, long minBytes);

  /** Releases the memory of one written spill, and returns whether there was one. */
  boolean releaseCache();

  /**
   * Takes the tables off the disk that have all their entries in memory. No earlier {@link UndoLog}
   * may be rolled back.
   */
  void dropRedundantSpills();

  /**
   * Returns the ingest time at which a window is known to need an entry, or {@link Long#MAX_VALUE}.
   */
  long getEarliestDueNanos();

  /** Returns the latest one that a call has seen. It is not replicated. Thread-safe. */
  @Nullable OverdueWindow getOverdueWindow();

  void setOverdueWindow(@Nullable OverdueWindow window);

  long getKeyCount();

  List<TableUsage> getTableUsages();

  /** Releases the memory. */
  void close();

  /**
   * What one table holds.
   *
   * @param openWindowCounts by the stream revision at their opening; see {@link OpenWindowCounts}
   */
  record TableUsage(String tableName, long keyCount, Map<Long, Long> openWindowCounts) {
    public TableUsage plus(TableUsage other) {
      Map<Long, Long> counts = new TreeMap<>(openWindowCounts);
      other.openWindowCounts.forEach((revision, count) -> counts.merge(revision, count, Long::sum));
      return new TableUsage(tableName, keyCount + other.keyCount, counts);
    }

    /** Returns whether the table holds the state of that name, such as {@code state.total}. */
    public boolean holdsState(String stateName) {
      return tableName.startsWith(stateName + "/", tableName.indexOf('/') + 1)
          && !tableName.endsWith(StateTable.HORIZON_SUFFIX)
          && !tableName.endsWith(StateTable.HISTORY_SUFFIX)
          && !tableName.endsWith(StateTable.FIELDS_SUFFIX);
    }
  }

  /** An incremental scan, between whose steps the store may change. */
  interface CheckpointPass {
    /** Returns current values of further keys as a delta of about maxBytes, or null at the end. */
    byte @Nullable [] readNext(int maxBytes);
  }
}
