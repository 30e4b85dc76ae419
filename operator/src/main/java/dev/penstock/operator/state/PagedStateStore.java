package dev.penstock.operator.state;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link StateStore}. */
public final class PagedStateStore implements StateStore {
  /** How long an entry outlives its expiry, for clocks that differ. */
  public static final long EVICTION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NavigableMap<String, StateTable> tables = new ConcurrentSkipListMap<>();
  private volatile @Nullable OverdueWindow overdueWindow;
  private final DeltaWriter delta = new DeltaWriter();
  private final long[] recentIngestTimes = new long[64];
  private @Nullable UndoLog undoLog;
  private int nextTimeIndex;
  private boolean isSpilled;
  final boolean isAlwaysClosed;

  public PagedStateStore() {
    this(false);
  }

  /** A store that {@code isAlwaysClosed} keeps nearly all of its memory outside the heap. */
  public PagedStateStore(boolean isAlwaysClosed) {
    this.isAlwaysClosed = isAlwaysClosed;
  }

  /** Returns the size of the delta that is not drained yet, without its evictions. */
  public int getWrittenBytes() {
    return delta.getPutBytes();
  }

  /** Returns the table {@code name}, which is created if needed. */
  public StateTable openTable(String name) {
    return tables.computeIfAbsent(name, _ -> new StateTable(name, delta, this));
  }

  public @Nullable StateTable findTable(String name) {
    return tables.get(name);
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

  NavigableMap<String, StateTable> getTables() {
    return tables;
  }

  @Nullable UndoLog getUndoLog() {
    return undoLog;
  }

  @Override
  public <T extends @Nullable Object> T runWithUndoLog(UndoLog log, Supplier<T> call) {
    undoLog = log;
    try {
      return call.get();
    } catch (RuntimeException | Error e) {
      log.rollBack();
      delta.drainBytes();
      throw e;
    } finally {
      undoLog = null;
    }
  }

  @Override
  public byte[] drainDelta() {
    return delta.drainBytes();
  }

  @Override
  public void applyDelta(byte[] bytes) {
    applyDelta(
        bytes,
        (table, run) -> {
          table.getDeferredKeys().markUnknownKeys();
          run.applyWrites(table);
        });
  }

  /** Passes each run of puts and deletes to {@code writer}. */
  void applyDelta(byte[] bytes, BiConsumer<StateTable, WriteRun> writer) {
    if (bytes.length == 0) {
      return;
    }
    if (bytes[0] != DeltaWriter.VERSION) {
      throw new IllegalArgumentException("Unsupported state delta: version=" + bytes[0]);
    }
    ByteReader input = new ByteReader(bytes, 1);
    WriteRun run = new WriteRun(bytes);
    StateTable table = null;
    long timeNanos = 0;
    while (input.getPosition() < bytes.length) {
      int operation = input.readByte();
      if (WriteRun.isWrite(operation) && table != null) {
        timeNanos = run.readWrites(input, timeNanos);
        writer.accept(table, run);
      } else if (operation == DeltaWriter.SELECT) {
        table = openTable(new String(input.readSizedBytes(), StandardCharsets.UTF_8));
      } else if (operation == DeltaWriter.DROP) {
        removeTable(new String(input.readSizedBytes(), StandardCharsets.UTF_8));
        table = null;
      } else {
        throw new IllegalArgumentException(
            "Invalid state delta: operation=" + operation + ", position=" + input.getPosition());
      }
    }
  }

  @Override
  public CheckpointPass startCheckpoint(boolean isIncremental) {
    return new Checkpoint(isIncremental);
  }

  @Override
  public void retainTables(Set<String> tableNames) {
    for (String name : List.copyOf(tables.keySet())) {
      if (!tableNames.contains(name) && !name.equals(StreamHistory.TABLE_NAME)) {
        removeTable(name);
        delta.writeDrop(name);
      }
    }
  }

  @Override
  public long getSizeBytes() {
    return tables.values().stream().mapToLong(StateTable::getSizeBytes).sum();
  }

  @Override
  public long getMemoryBytes() {
    long memoryBytes = 0;
    for (StateTable table : tables.values()) {
      memoryBytes += table.getMemoryBytes();
    }
    return memoryBytes;
  }

  @Override
  public long getReusableBytes() {
    long reusableBytes = 0;
    for (StateTable table : tables.values()) {
      reusableBytes += table.getReusableBytes();
    }
    return reusableBytes;
  }

  @Override
  public boolean needsCompaction() {
    return tables.values().stream().anyMatch(StateTable::needsCompaction);
  }

  @Override
  public void compactTables() {
    Map.Entry<String, StateTable> table =
        tables.entrySet().stream()
            .filter(entry -> entry.getValue().needsCompaction())
            .findFirst()
            .orElse(null);
    StateTable copy = table == null ? null : table.getValue().compactEntries();
    if (table != null && copy != null) {
      tables.put(table.getKey(), copy);
      table.getValue().releaseMemory();
    }
  }

  @Override
  public boolean isSpilled() {
    return isSpilled;
  }

  @Override
  public @Nullable Spill startSpill(StateDisk disk, Runnable beforeRead, long minBytes) {
    StateTable largest =
        tables.values().stream()
            .filter(table -> !table.isShared())
            .max(Comparator.comparingLong(table -> table.getActive().getMemoryBytes()))
            .orElse(null);
    if (largest == null || largest.getActive().getMemoryBytes() < minBytes) {
      return null;
    }
    isSpilled = true;
    return largest.startSpill(disk, beforeRead);
  }

  @Override
  public boolean releaseCache() {
    return tables.values().stream()
        .flatMap(table -> Stream.ofNullable(table.getSpilled()))
        .sorted(Comparator.comparingLong(SpilledEntries::getMemoryBytes).reversed())
        .anyMatch(SpilledEntries::releaseGeneration);
  }

  @Override
  public void dropRedundantSpills() {
    tables.values().forEach(StateTable::dropRedundantSpills);
    isSpilled = tables.values().stream().anyMatch(table -> table.getSpilled() != null);
  }

  @Override
  public long getEarliestDueNanos() {
    long dueNanos = Long.MAX_VALUE;
    for (StateTable table : tables.values()) {
      dueNanos = Math.min(dueNanos, table.getDeferredKeys().getEarliestDueNanos());
    }
    return dueNanos;
  }

  @Override
  public @Nullable OverdueWindow getOverdueWindow() {
    return overdueWindow;
  }

  @Override
  public void setOverdueWindow(@Nullable OverdueWindow window) {
    overdueWindow = window;
  }

  @Override
  public long getKeyCount() {
    return tables.values().stream().mapToLong(StateTable::getKeyCount).sum();
  }

  @Override
  public List<TableUsage> getTableUsages() {
    return tables.values().stream()
        .filter(table -> !table.getName().equals(StreamHistory.TABLE_NAME))
        .map(StateTable::getUsage)
        .toList();
  }

  @Override
  public void close() {
    List.copyOf(tables.keySet()).forEach(this::removeTable);
  }

  private void removeTable(String name) {
    StateTable table = tables.remove(name);
    if (table != null) {
      table.releaseMemory();
    }
  }

  private final class Checkpoint implements CheckpointPass {
    /** A step visits at most one entry for this many bytes of its limit. */
    private static final int BYTES_PER_VISIT = 4;

    private final ArrayDeque<TableCheckpoint> remainingTables = new ArrayDeque<>();
    private final DeltaWriter output = new DeltaWriter();

    Checkpoint(boolean isIncremental) {
      tables.values().forEach(table -> remainingTables.add(table.startCheckpoint(isIncremental)));
    }

    @Override
    public byte @Nullable [] readNext(int maxBytes) {
      for (int visitCount = 0;
          !remainingTables.isEmpty()
              && visitCount <= maxBytes / BYTES_PER_VISIT
              && output.getLength() <= maxBytes; ) {
        int cost = remainingTables.getFirst().visitEntries(output, maxBytes);
        visitCount += Math.max(cost, 1);
        if (cost == 0) {
          TableCheckpoint ended = remainingTables.removeFirst();
          StateTable successor = ended.isTableReleased() ? tables.get(ended.getTableName()) : null;
          if (successor != null) {
            remainingTables.add(successor.startCheckpoint(false));
          }
        }
      }
      return remainingTables.isEmpty() && output.getLength() == 0 ? null : output.drainBytes();
    }
  }
}
