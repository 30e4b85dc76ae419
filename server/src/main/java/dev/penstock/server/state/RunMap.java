package dev.penstock.server.state;

import dev.penstock.operator.state.StateDisk;
import dev.penstock.operator.state.StateTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A log-structured merge tree for keys that start with a hash. Each write adds a {@link SortedRun}
 * to each {@link HashRange}. A range splits as it grows, so a merge needs little time and extra
 * space. The writing thread also merges, which slows a writer that outpaces the disk.
 */
final class RunMap implements StateDisk.SortedFileMap {
  /** A range with this many runs is merged when its turn comes, and with twice as many at once. */
  private static final int MERGED_RUN_COUNT = 5;

  /**
   * All ranges are due together, so a write merges only this many times the previous one's size.
   */
  private static final int MERGED_BYTES_PER_WRITTEN_BYTE = 4;

  private static final int SCAN_READ_AHEAD_BYTES = 8 << 10;

  private final FileStateDisk disk;
  private final long maxRunBytes;

  /** Readers exclude changes of {@link #ranges}, which only the writing thread makes. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private final NavigableMap<Long, HashRange> ranges = new TreeMap<>();
  private long lastWriteBytes;

  RunMap(FileStateDisk disk, long maxRunBytes) {
    this.disk = disk;
    this.maxRunBytes = maxRunBytes;
    for (long start : List.of(0L, StateTable.END)) {
      ranges.put(start, new HashRange(start, start + StateTable.END, List.of()));
    }
  }

  @Override
  public void writeEntries(Consumer<BiConsumer<byte[], byte @Nullable []>> writes)
      throws IOException {
    boolean hasFailed = true;
    try {
      mergeDueRanges();
      try (Output output = new Output(ranges, maxRunBytes)) {
        writes.accept((key, value) -> {
          long position = RunCursor.readPosition(key, 0);
          output
              .selectWriter(position)
              .addEntry(
                  (int) position,
                  key,
                  0,
                  key.length,
                  value == null ? key : value,
                  0,
                  value == null ? -1 : value.length);
        });
        lastWriteBytes = output.publishRuns();
      }
      hasFailed = false;
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      disk.recordWrite(this, hasFailed);
    }
  }

  @Override
  public void readValues(List<byte[]> keys, ObjIntConsumer<byte[]> visitor) {
    List<RunCursor> cursors = new ArrayList<>();
    lock.readLock().lock();
    try {
      for (int index = 0; index < keys.size(); index++) {
        byte[] value = readValue(keys.get(index), cursors);
        if (value != null) {
          visitor.accept(value, index);
        }
      }
    } finally {
      lock.readLock().unlock();
    }
  }

  @Override
  public void scanEntries(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    long from = RunCursor.readPosition(fromKey, 0);
    long to = RunCursor.readPosition(toKey, 0);
    lock.readLock().lock();
    try {
      for (HashRange range : ranges.subMap(findRange(ranges, from).start(), to).values()) {
        if (!range.visitEntries(
            from,
            SCAN_READ_AHEAD_BYTES,
            entry ->
                entry.position < to
                    && (entry.isDeletion()
                        || visitor.test(
                            entry.copyKey(), Objects.requireNonNull(entry.copyValue()))))) {
          return;
        }
      }
    } finally {
      lock.readLock().unlock();
    }
  }

  @Override
  public void delete() {
    disk.recordWrite(this, false);
    disk.runInBackground(
        () -> ranges.values().forEach(range -> range.runs().forEach(SortedRun::delete)));
  }

  /** {@code cursors} keeps the last block that was read at each depth. */
  private byte @Nullable [] readValue(byte[] key, List<RunCursor> cursors) {
    long position = RunCursor.readPosition(key, 0);
    List<SortedRun> runs = findRange(ranges, position).runs();
    for (int depth = 0; depth < runs.size(); depth++) {
      SortedRun run = runs.get(depth);
      if (depth == cursors.size()) {
        cursors.add(new RunCursor(run, 0));
      }
      if (run.mayContain((int) position) && cursors.get(depth).findKey(run, key, position)) {
        return cursors.get(depth).copyValue();
      }
    }
    return null;
  }

  private void mergeDueRanges() {
    long remainingBytes = MERGED_BYTES_PER_WRITTEN_BYTE * lastWriteBytes;
    for (HashRange range :
        ranges.values().stream()
            .sorted(Comparator.comparingInt(due -> -due.runs().size()))
            .toList()) {
      if (range.runs().size() >= (remainingBytes > 0 ? 1 : 2) * MERGED_RUN_COUNT) {
        remainingBytes -= mergeRuns(range);
      }
    }
  }

  /** Returns the size of the merged runs. */
  private long mergeRuns(HashRange range) {
    List<SortedRun> merged = range.selectMergedRuns();
    List<SortedRun> older = range.runs().subList(merged.size(), range.runs().size());
    long inputBytes = merged.stream().mapToLong(run -> run.sizeBytes).sum();
    long width = range.end() - range.start();
    long partCount =
        older.isEmpty() ? Math.min(width, Math.ceilDiv(inputBytes, 2 * maxRunBytes)) : 1;
    NavigableMap<Long, HashRange> parts = new TreeMap<>();
    for (long i = 0; i < partCount; i++) {
      long start = range.start() + width * i / partCount;
      parts.put(start, new HashRange(start, range.start() + width * (i + 1) / partCount, older));
    }
    try (Output output = new Output(parts, 4 * maxRunBytes)) {
      var _ =
          range
              .withRuns(merged)
              .visitEntries(
                  range.start(),
                  SortedRun.MAX_TRANSFER_BYTES,
                  entry -> {
                    if (!entry.isDeletion() || !older.isEmpty()) {
                      entry.copyEntry(output.selectWriter(entry.position));
                    }
                    return true;
                  });
      var _ = output.publishRuns();
    }
    merged.forEach(SortedRun::delete);
    return inputBytes;
  }

  private static HashRange findRange(NavigableMap<Long, HashRange> candidates, long position) {
    return Objects.requireNonNull(candidates.floorEntry(position)).getValue();
  }

  /** Adds runs to some ranges, which then replace those of the map all at once. */
  private final class Output implements AutoCloseable {
    private final NavigableMap<Long, HashRange> targets;
    private final long maxBytes;
    private final List<SortedRun> unpublished = new ArrayList<>();
    private HashRange range;
    private @Nullable RunWriter writer;

    Output(NavigableMap<Long, HashRange> initialRanges, long maxBytes) {
      targets = new TreeMap<>(initialRanges);
      this.maxBytes = maxBytes;
      range = Objects.requireNonNull(targets.firstEntry()).getValue();
    }

    /** The positions of consecutive calls must not decrease. */
    RunWriter selectWriter(long position) {
      if (writer == null || position >= range.end() || writer.getSizeBytes() >= maxBytes) {
        finishRun();
        range = findRange(targets, position);
        writer = new RunWriter(disk, range.runs().isEmpty());
      }
      return writer;
    }

    /** Returns the size of the new runs. */
    long publishRuns() {
      finishRun();
      long sizeBytes = unpublished.stream().mapToLong(run -> run.sizeBytes).sum();
      lock.writeLock().lock();
      try {
        ranges.putAll(targets);
      } finally {
        lock.writeLock().unlock();
      }
      unpublished.clear();
      return sizeBytes;
    }

    @Override
    public void close() {
      unpublished.forEach(SortedRun::delete);
      if (writer != null) {
        writer.discardRun();
      }
    }

    private void finishRun() {
      if (writer != null) {
        unpublished.add(writer.finishRun());
        writer = null;
        List<SortedRun> runs = new ArrayList<>(range.runs());
        runs.addFirst(unpublished.getLast());
        targets.put(range.start(), range.withRuns(runs));
      }
    }
  }
}
