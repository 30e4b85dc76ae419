package dev.penstock.operator.state;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies entries from a store that no longer changes to one that is in use. Entries travel as
 * deltas. The caller must have the store.
 */
public final class StateTransfer {

  private static final int MAX_LOOKUP_BYTES = 2 << 20;

  /** A page visits at most one entry for this many bytes of its limit. */
  private static final int BYTES_PER_VISIT = 128;

  /** What a segment of a table's directory counts as, beside its entries. */
  private static final int VISITS_PER_SEGMENT = 16;

  /**
   * A point in the tables, by descending name and then by hash. So a key's pages precede its entry.
   * It is valid in one process.
   */
  public record ScanPosition(String tableName, long hash) {
    public static final ScanPosition START = new ScanPosition("", 0);
  }

  /**
   * One step of a scan.
   *
   * @param deltas the entries for each log of the target
   * @param nextPosition null after the last page
   */
  public record ScanPage(List<byte[]> deltas, @Nullable ScanPosition nextPosition) {}

  /** The entries of the first {@code keyCount} keys of a lookup. */
  public record LookupPage(byte[] delta, int keyCount) {}

  /**
   * Returns the value of an entry without its references to other entries, or null if it has none.
   */
  @FunctionalInterface
  public interface ValueResolver {
    @Nullable ByteWriter resolveValue(StateStore store, StateTable table, int address);

    /** Returns whether the entry's key has too much state for a lookup. */
    default boolean requiresScan(StateStore store, StateTable table, int address) {
      return false;
    }
  }

  private final StateStore store;
  private final ValueResolver resolver;
  private final List<DeltaWriter> outputs;
  private final int maxPageBytes;
  private int visitCount;
  private int copiedBytes;
  private int lastHash;

  private StateTransfer(StateStore store, ValueResolver resolver, int logCount, int maxPageBytes) {
    this.store = store;
    this.resolver = resolver;
    this.maxPageBytes = maxPageBytes;
    outputs = Stream.generate(DeltaWriter::new).limit(logCount).toList();
  }

  /** Divides some entries from {@code start} on among the logs of {@code target}. */
  public static ScanPage scanEntries(
      StateStore store,
      ValueResolver resolver,
      ScanPosition start,
      KeyPartitioning target,
      int maxPageBytes) {
    StateTransfer transfer = new StateTransfer(store, resolver, target.logCount(), maxPageBytes);
    NavigableMap<String, StateTable> tables =
        start.equals(ScanPosition.START)
            ? getTables(store)
            : getTables(store).headMap(start.tableName, true);
    for (StateTable table : tables.descendingMap().values()) {
      ToIntFunction<byte[]> selector = target.createSelector(table.getName());
      long hash = table.getName().equals(start.tableName) ? start.hash : 0;
      while (hash != StateTable.END && !table.isShared()) {
        if (transfer.isFull()) {
          return transfer.createPage(new ScanPosition(table.getName(), hash));
        }
        hash = transfer.scanSegment(table, hash, selector);
      }
    }
    return transfer.createPage(null);
  }

  /** Returns the entries that belong to no key. Every log needs them before its first record. */
  public static byte[] copySharedEntries(StateStore store) {
    DeltaWriter output = new DeltaWriter();
    for (StateTable table : getTables(store).values()) {
      for (long hash = 0; table.isShared() && hash != StateTable.END; ) {
        hash =
            table.scanEntries(
                hash,
                address -> {
                  table.writeEntry(address, output);
                  return true;
                });
      }
    }
    return output.drainBytes();
  }

  public static Set<String> getTableNames(StateStore store) {
    return Collections.unmodifiableSet(getTables(store).keySet());
  }

  /**
   * Returns the test whether the table may lack a key. It reads no disk. It is valid until the next
   * write.
   */
  public static Predicate<byte[]> createAbsenceTest(StateStore store, String tableName) {
    StateTable table = getTables(store).get(tableName);
    return key -> table == null || !table.isLoaded(key);
  }

  /** Returns the entries of the first {@code keys}, up to one that requires a scan. */
  public static LookupPage findEntries(
      StateStore store, ValueResolver resolver, String tableName, List<byte[]> keys) {
    StateTable table = getTables(store).get(tableName);
    StateTransfer transfer = new StateTransfer(store, resolver, 1, MAX_LOOKUP_BYTES);
    DeltaWriter output = transfer.outputs.getFirst();
    int keyCount = table == null ? keys.size() : 0;
    while (table != null && keyCount < keys.size() && output.getLength() < MAX_LOOKUP_BYTES) {
      int address = table.findAddress(keys.get(keyCount));
      if (address != StateTable.ABSENT) {
        if (resolver.requiresScan(store, table, address)) {
          break;
        }
        transfer.copyEntry(table, address, output);
      }
      keyCount++;
    }
    return new LookupPage(output.drainBytes(), keyCount);
  }

  /**
   * Adds the entries of {@code delta} whose keys the store lacks, so a repetition has no effect,
   * and records them in the store's delta. A later horizon replaces an earlier one.
   */
  public static void addEntries(StateStore store, byte[] delta) {
    ByteWriter value = new ByteWriter(64);
    ((PagedStateStore) store)
        .applyDelta(
            delta,
            (table, run) -> {
              run.loadEntries(table);
              for (int i = 0; i < run.count; i++) {
                byte[] key =
                    Arrays.copyOfRange(
                        delta, run.keyOffsets[i], run.keyOffsets[i] + run.keyLengths[i]);
                int address = table.isLoaded(key) ? table.findAddress(key) : StateTable.ABSENT;
                if (table.getName().equals(StreamHistory.TABLE_NAME)) {
                  StreamHistory.read(store)
                      .addInherited(key, new ByteReader(delta, run.valueOffsets[i]));
                } else if ((address == StateTable.ABSENT && !hasOwnerEntry(store, table, key))
                    || (table.isShared() && table.getTimeNanos(address) < run.timesNanos[i])) {
                  value.clear();
                  value.writeBytes(delta, run.valueOffsets[i], run.valueLengths[i]);
                  table.putEntry(address, key, run.timesNanos[i], value);
                }
              }
            });
  }

  /** A key that has its entry also has all of its pages, except those that it has since deleted. */
  private static boolean hasOwnerEntry(StateStore store, StateTable table, byte[] pageKey) {
    String name = table.getName();
    StateTable owners =
        StateTable.hasWindowPages(name)
            ? getTables(store)
                .get(name.substring(0, name.length() - StateTable.HISTORY_SUFFIX.length()))
            : null;
    return owners != null
        && owners.findAddress(Arrays.copyOf(pageKey, pageKey.length - Long.BYTES))
            != StateTable.ABSENT;
  }

  private long scanSegment(StateTable table, long position, ToIntFunction<byte[]> selector) {
    long next =
        table.scanEntries(
            position,
            address -> {
              byte[] key = table.copyKey(address);
              int hash = KeyIndex.hashBytes(key, 0, key.length);
              // A position cannot lie between two keys with one hash.
              if (isFull() && hash != lastHash) {
                return false;
              }
              visitCount++;
              lastHash = hash;
              int index = selector.applyAsInt(key);
              if (index != KeyPartitioning.NO_LOG) {
                copyEntry(table, address, outputs.get(index));
              }
              return true;
            });
    visitCount += VISITS_PER_SEGMENT;
    return next;
  }

  private void copyEntry(StateTable table, int address, DeltaWriter output) {
    int startLength = output.getLength();
    ByteWriter value = resolver.resolveValue(store, table, address);
    if (value == null) {
      table.writeEntry(address, output);
    } else {
      table.writeEntry(address, value, output);
    }
    copiedBytes += output.getLength() - startLength;
  }

  private boolean isFull() {
    return visitCount >= maxPageBytes / BYTES_PER_VISIT || copiedBytes >= maxPageBytes;
  }

  private ScanPage createPage(@Nullable ScanPosition nextPosition) {
    return new ScanPage(outputs.stream().map(DeltaWriter::drainBytes).toList(), nextPosition);
  }

  private static NavigableMap<String, StateTable> getTables(StateStore store) {
    return ((PagedStateStore) store).getTables();
  }
}
