package dev.penstock.server.replay;

import dev.penstock.control.api.ReplayJob;
import dev.penstock.core.data.Origin;
import dev.penstock.server.inspection.LogReader;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges partitions by ingest time, and aligns them at changes. The order is a function of the
 * logs. Blocks; confined to one thread.
 */
final class PartitionMerger {
  private static final int READ_BUFFER_BYTES = 8 << 20;

  /** One partition. Its records in {@code [startNumber, endNumber)} are requested. */
  static final class Input {
    final RangeReader reader;
    final ReplayedPartition partition;
    long startNumber = Long.MAX_VALUE;
    long endNumber = Long.MAX_VALUE;
    boolean hadRecords;

    /** The inputs of the previous layout that are not finished. */
    private final ArrayDeque<Input> parents = new ArrayDeque<>();

    private final ReplayContext context;

    private Input(ReplayContext context, RangeReader reader) {
      this.context = context;
      this.reader = reader;
      partition = reader.getPartition();
    }

    private boolean waitsForParent() {
      while (!parents.isEmpty() && parents.getFirst().reader.peekEntry() == null) {
        parents.removeFirst();
      }
      return !parents.isEmpty();
    }
  }

  /** A change whose barrier the partitions of {@code ingestorIds} have. */
  interface Alignment {
    long revision();

    long timeNanos();

    Set<String> ingestorIds();
  }

  /**
   * What is next.
   *
   * @param input that with the earliest entry before the change, or null
   * @param timeNanos the ingest time of that entry, or {@link Long#MAX_VALUE}
   * @param isChangeDue whether the change precedes that entry
   * @param pendingNanos the ingest time of the earliest entry that a split with positions defers
   */
  record Next(@Nullable Input input, long timeNanos, boolean isChangeDue, long pendingNanos) {}

  private final Map<Long, Input> inputs = new LinkedHashMap<>();

  /** By partition id and the revision of a split without its barrier, the first record after it. */
  private final Map<Long, TreeMap<Long, Long>> splitNumbers = new HashMap<>();

  /** Creates a merger for which no change has a position in a partition without its barrier. */
  PartitionMerger() {}

  PartitionMerger(List<ReplayJob.Split> splits) {
    for (ReplayJob.Split split : splits) {
      split
          .nextNumbers()
          .forEach((partitionId, number) ->
              splitNumbers
                  .computeIfAbsent(partitionId, _ -> new TreeMap<>())
                  .put(split.revision(), number));
    }
  }

  /** Adds partitions of {@code context.flows}, parents before their children. */
  void addRanges(ReplayContext context, List<ReplayCursor.Range> ranges) {
    for (ReplayCursor.Range range : ranges) {
      Input input =
          new Input(context, new RangeReader(context, range, READ_BUFFER_BYTES / ranges.size()));
      inputs.values().stream()
          .filter(other ->
              other.partition.layoutIndex() < input.partition.layoutIndex()
                  && other.partition.getIngestorId().equals(input.partition.getIngestorId()))
          .forEach(input.parents::add);
      inputs.put(range.partitionId(), input);
    }
  }

  Collection<Input> getInputs() {
    return inputs.values();
  }

  @Nullable Input findInput(long partitionId) {
    return inputs.get(partitionId);
  }

  /** Adds the records that have been committed since the ranges were planned or last extended. */
  void extendRanges() {
    inputs.values().forEach(input -> input.reader.extendRange());
  }

  /** Returns whether the next entry of any partition satisfies {@code predicate}. */
  boolean hasEntry(Predicate<Origin> predicate) {
    for (Input input : inputs.values()) {
      LogReader.Entry entry = input.reader.peekEntry();
      if (entry != null && predicate.test(entry.getOrigin())) {
        return true;
      }
    }
    return false;
  }

  private static boolean followsSplit(Input input, LogReader.Entry entry, long nextNumber) {
    boolean follows = entry.getOrigin().firstRecordNumber() >= nextNumber;
    if (!follows
        && entry.getRecordCount() > 0
        && entry.header().mark().nextRecordNumber() > nextNumber) {
      input.context.reportGap(
          "A change split windows inside a large request to %s, which the replay cannot repeat"
              .formatted(input.partition.getIngestorId()));
    }
    return follows;
  }

  /** Ignores the entries from {@code endRevision} on. */
  Next findNext(@Nullable Alignment change, long endRevision) {
    long limitRevision = change == null ? endRevision : Math.min(endRevision, change.revision());
    boolean isAligned = true;
    Input earliest = null;
    long earliestNanos = Long.MAX_VALUE;
    long pendingNanos = Long.MAX_VALUE;
    for (Input input : inputs.values()) {
      LogReader.Entry entry = input.reader.peekEntry();
      if (entry == null || input.waitsForParent()) {
        continue;
      }
      TreeMap<Long, Long> numbers = splitNumbers.get(input.partition.getId());
      Map.Entry<Long, Long> split =
          change == null || numbers == null ? null : numbers.ceilingEntry(change.revision());
      boolean hasPosition = change != null && split != null && split.getKey() == change.revision();
      if (entry.getOrigin().revision() >= (hasPosition ? endRevision : limitRevision)
          || (split != null && followsSplit(input, entry, split.getValue()))) {
        if (!splitNumbers.isEmpty()) {
          pendingNanos = Math.min(pendingNanos, entry.getOrigin().ingestTimeNanos());
        }
        continue;
      }
      isAligned &=
          change == null
              || !(hasPosition || change.ingestorIds().contains(input.partition.getIngestorId()));
      if (entry.getOrigin().ingestTimeNanos() < earliestNanos) {
        earliest = input;
        earliestNanos = entry.getOrigin().ingestTimeNanos();
      }
    }
    return new Next(
        earliest,
        earliestNanos,
        change != null && isAligned && change.timeNanos() <= earliestNanos,
        pendingNanos);
  }
}
