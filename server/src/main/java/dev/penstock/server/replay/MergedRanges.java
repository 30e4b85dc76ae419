package dev.penstock.server.replay;

import dev.penstock.server.inspection.LogReader;
import dev.penstock.server.replay.ReplayCursor.Range;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the ranges of a replay without state in the order of ingest time. The empty ranges come
 * last, and are then extended to the ends of their logs, again after each delivered correction.
 * Blocks; confined to one thread.
 */
final class MergedRanges {
  interface EntryHandler {
    /**
     * Takes the next entry of {@code reader}. Returns null, or what remains if it stops in that.
     */
    @Nullable Range handleEntry(Range range, RangeReader reader);
  }

  private final ReplayContext context;
  private final Redelivery redelivery;
  private final DeliveryPacer pacer;
  private final Map<Long, Range> rangesByPartition = new LinkedHashMap<>();
  private final List<Range> extensions = new ArrayList<>();
  private final ExtensionLimit limit;

  /** Whether this or an earlier runner can have delivered a point since the last extension. */
  private boolean needsExtension = true;

  /** Null unless its readers are at the starts of {@link #rangesByPartition}. */
  private @Nullable PartitionMerger merger;

  MergedRanges(
      ReplayContext context, Redelivery redelivery, DeliveryPacer pacer, Collection<Range> ranges) {
    this.context = context;
    this.redelivery = redelivery;
    this.pacer = pacer;
    limit = new ExtensionLimit(context, 0);
    for (Range range : ranges) {
      if (range.offset() < range.endOffset()) {
        rangesByPartition.put(range.partitionId(), range);
      } else {
        extensions.add(range);
      }
    }
  }

  /** Returns what remains, in the form that the constructor takes. */
  List<Range> listRanges() {
    return Stream.concat(rangesByPartition.values().stream(), extensions.stream()).toList();
  }

  /** Returns the partition with the earliest entry, or null if none remains. */
  PartitionMerger.@Nullable Input findNextInput() {
    if (merger == null) {
      merger = new PartitionMerger();
      merger.addRanges(context, List.copyOf(rangesByPartition.values()));
    }
    PartitionMerger.Input input = merger.findNext(null, Long.MAX_VALUE).input();
    if (input != null) {
      return input;
    }
    rangesByPartition.clear();
    if (extensions.isEmpty() || !needsExtension || !limit.tryStartExtension()) {
      extensions.clear();
      return null;
    }
    // A live correction can precede the replayed output until the sink has that.
    pacer.flushRecords();
    List<Range> laterExtensions = new ArrayList<>();
    for (Range range : extensions) {
      RangeReader reader = new RangeReader(context, range, Integer.MAX_VALUE);
      reader.extendRange();
      if (range.offset() < reader.getEndOffset()) {
        rangesByPartition.put(
            range.partitionId(),
            new Range(range.partitionId(), range.offset(), reader.getEndOffset(), 0, 0));
      }
      laterExtensions.add(
          new Range(range.partitionId(), reader.getEndOffset(), reader.getEndOffset(), 0, 0));
    }
    extensions.clear();
    extensions.addAll(laterExtensions);
    needsExtension = false;
    merger = null;
    return findNextInput();
  }

  /** Registers delivered corrections, which further live ones can precede. */
  void addCorrections(int count) {
    limit.addCorrections(count);
    needsExtension = true;
  }

  /** Passes the next entry of a result of {@link #findNextInput} to {@code handler}. */
  void readEntry(PartitionMerger.Input input, EntryHandler handler) {
    long partitionId = input.partition.getId();
    Range range = Objects.requireNonNull(rangesByPartition.get(partitionId));
    long firstCount = redelivery.getInputCount();
    Range rest = handler.handleEntry(range, input.reader);
    if (rest != null) {
      rangesByPartition.put(partitionId, rest);
      merger = null;
      return;
    }
    LogReader.Entry next = input.reader.peekEntry();
    if (next == null) {
      rangesByPartition.remove(partitionId);
    } else {
      long remainingCount =
          range.subtractRecords(redelivery.getInputCount() - firstCount).recordCount();
      rangesByPartition.put(
          partitionId,
          new Range(partitionId, next.getOffset(), range.endOffset(), remainingCount, 0));
    }
  }
}
