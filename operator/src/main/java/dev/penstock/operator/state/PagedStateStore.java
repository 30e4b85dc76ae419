package dev.penstock.operator.state;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link StateStore}. Confined to one thread. */
public final class PagedStateStore implements StateStore {
  private static final long EVICTION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NavigableMap<String, StateTable> tables = new TreeMap<>();
  private final DeltaWriter delta = new DeltaWriter();
  private final long[] recentIngestTimes = new long[64];
  private final UndoLog undoLog = new UndoLog();
  private int nextTimeIndex;

  /** Returns the size of the delta that is not drained yet. */
  public int getDeltaBytes() {
    return delta.getLength();
  }

  /** Returns the table {@code name}, which is created if needed. */
  public StateTable openTable(String name) {
    return tables.computeIfAbsent(name, _ -> new StateTable(name, delta, undoLog));
  }

  /**
   * Records the ingest time of a batch, and returns the time to evict by. It trails the slowest
   * recent input, because a lagging partition still needs entries that the others have outlived.
   */
  public long advanceEvictionTime(long ingestTimeNanos) {
    recentIngestTimes[nextTimeIndex] = ingestTimeNanos;
    nextTimeIndex = (nextTimeIndex + 1) % recentIngestTimes.length;
    long oldest = ingestTimeNanos;
    for (long time : recentIngestTimes) {
      oldest = Math.min(oldest, time);
    }
    return oldest - EVICTION_DELAY_NANOS;
  }

  /**
   * Returns the result of {@code call}, or undoes its writes if it throws. The delta must be
   * drained.
   */
  public <T extends @Nullable Object> T runWithUndoLog(Supplier<T> call) {
    undoLog.enable();
    try {
      return call.get();
    } catch (RuntimeException e) {
      undoLog.rollBack();
      delta.drainBytes();
      throw e;
    } finally {
      undoLog.disable();
    }
  }

  @Override
  public byte[] drainDelta() {
    return delta.drainBytes();
  }

  @Override
  public void applyDelta(byte[] bytes) {
    if (bytes.length == 0) {
      return;
    }
    if (bytes[0] != DeltaWriter.VERSION) {
      throw new IllegalArgumentException("Unsupported state delta: version=" + bytes[0]);
    }
    ByteReader input = new ByteReader(bytes, 1);
    PutRun puts = new PutRun(bytes);
    StateTable table = null;
    long timeNanos = 0;
    while (input.getPosition() < bytes.length) {
      int operation = input.readByte();
      if (operation == DeltaWriter.PUT && table != null) {
        timeNanos = puts.readPuts(input, timeNanos);
        table.applyPuts(puts);
      } else if (operation == DeltaWriter.DELETE && table != null) {
        table.applyDelete(input);
      } else if (operation == DeltaWriter.SELECT) {
        table = openTable(new String(input.readSizedBytes(), StandardCharsets.UTF_8));
      } else if (operation == DeltaWriter.DROP) {
        tables.remove(new String(input.readSizedBytes(), StandardCharsets.UTF_8));
        table = null;
      } else {
        throw new IllegalArgumentException(
            "Invalid state delta: operation=" + operation + ", position=" + input.getPosition());
      }
    }
  }

  @Override
  public CheckpointPass startCheckpoint() {
    return new Checkpoint();
  }

  @Override
  public void retainTables(Set<String> tableNames) {
    for (String name : List.copyOf(tables.keySet())) {
      if (!tableNames.contains(name)) {
        tables.remove(name);
        delta.writeDrop(name);
      }
    }
  }

  @Override
  public long getSizeBytes() {
    return tables.values().stream().mapToLong(StateTable::getSizeBytes).sum();
  }

  @Override
  public long getHeapBytes() {
    long heapBytes = 0;
    for (StateTable table : tables.values()) {
      heapBytes += table.getHeapBytes();
    }
    return heapBytes;
  }

  @Override
  public long getKeyCount() {
    return tables.values().stream().mapToLong(StateTable::getKeyCount).sum();
  }

  @Override
  public void close() {
    tables.clear();
  }

  private final class Checkpoint implements CheckpointPass {
    private static final int MAX_SEGMENTS_PER_STEP = 1024;

    private final ArrayDeque<String> remainingTables = new ArrayDeque<>(tables.keySet());
    private final DeltaWriter output = new DeltaWriter();
    private long position;

    @Override
    public byte @Nullable [] readNext(int maxBytes) {
      int segmentCount = 0;
      while (!remainingTables.isEmpty()
          && segmentCount++ < MAX_SEGMENTS_PER_STEP
          && output.getLength() < Math.max(maxBytes, 1)) {
        StateTable table = tables.get(remainingTables.getFirst());
        position =
            table == null
                ? StateTable.END
                : table.writeCheckpoint(position, output, Math.max(maxBytes, 1));
        if (position == StateTable.END) {
          remainingTables.removeFirst();
          position = 0;
        }
      }
      return remainingTables.isEmpty() && output.getLength() == 0 ? null : output.drainBytes();
    }
  }
}
