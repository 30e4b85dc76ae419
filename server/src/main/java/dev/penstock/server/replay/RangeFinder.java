package dev.penstock.server.replay;

import com.google.common.collect.Maps;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.core.data.Origin;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.graph.FlowNode;
import dev.penstock.server.inspection.LogReader;
import dev.penstock.server.replay.ReplayCursor.Range;
import dev.penstock.slice.Barrier;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the requested records of a replay in the logs. Blocks; used once. */
final class RangeFinder {
  private final ReplayContext context;
  private final NodeFlows flows;
  private final ReplayRequest request;
  private final Map<Long, FlowGraph.Partition> locationsByLogId = new HashMap<>();
  private final List<Range> ranges = new ArrayList<>();

  /** The ingest time of the earliest entry in {@link #ranges}. */
  private long startNanos = Long.MAX_VALUE;

  RangeFinder(ReplayContext context) {
    this(context, context.flows);
  }

  /** Reads the logs at the servers that {@code locations} names. */
  RangeFinder(ReplayContext context, NodeFlows locations) {
    ReplayedPartition.listPartitions(locations)
        .forEach(partition -> locationsByLogId.put(partition.getId(), partition.partition()));
    this.context = context;
    flows = context.flows;
    request = context.request;
  }

  /** Returns a range for each partition that has some, parents before their children. */
  List<Range> findRanges() {
    new ReplayHistory(context.services.control(), flows, request)
        .findGaps()
        .forEach(context::reportGap);
    for (FlowGraph flow : flows.flows()) {
      for (FlowGraph.Layout layout : flow.layouts()) {
        findRanges(flow, layout);
      }
    }
    if (!ranges.isEmpty() && LaterCorrections.mergesIngestors(context)) {
      checkOtherIngestors();
    }
    return ranges;
  }

  /**
   * Returns {@link #findRanges}, and then what follows each partition's range if it has an end,
   * even if that is empty. Returns {@link #findMergedRanges} if the replay merges ingestors.
   */
  List<Range> findStatelessRanges() {
    if (!findRanges().isEmpty() && LaterCorrections.mergesIngestors(context)) {
      return findMergedRanges();
    }
    if (!ranges.isEmpty() && LaterCorrections.isNeeded(context)) {
      for (ReplayedPartition partition : ReplayedPartition.listPartitions(flows)) {
        LogReader reader = createReader(partition.partition());
        Inspector.EntryPage bounds = reader.readBounds();
        LogReader.Entry end = reader.searchEntry(bounds, request::hasEnded);
        long offset = end == null ? bounds.endOffset() : end.getOffset();
        ranges.add(new Range(partition.getId(), offset, bounds.endOffset(), 0, 0));
      }
    }
    return ranges;
  }

  /** Returns all entries from the time of the first requested one on, for {@link MergedRanges}. */
  private List<Range> findMergedRanges() {
    Map<Long, Range> requestedByPartition = Maps.uniqueIndex(ranges, Range::partitionId);
    List<Range> merged = new ArrayList<>();
    List<Range> extensions = new ArrayList<>();
    for (ReplayedPartition partition : ReplayedPartition.listPartitions(flows)) {
      LogReader reader = createReader(partition.partition());
      Inspector.EntryPage bounds = reader.readBounds();
      LogReader.Entry first =
          reader.searchEntry(bounds, origin -> origin.ingestTimeNanos() >= startNanos);
      Range requested = requestedByPartition.get(partition.getId());
      long endOffset = bounds.endOffset();
      long offset = first == null ? endOffset : first.getOffset();
      if (requested != null) {
        offset = Math.min(offset, requested.offset());
      }
      if (offset < endOffset) {
        long recordCount = requested == null ? 0 : requested.recordCount();
        merged.add(new Range(partition.getId(), offset, endOffset, recordCount, 0));
      }
      if (LaterCorrections.isNeeded(context)) {
        extensions.add(new Range(partition.getId(), endOffset, endOffset, 0, 0));
      }
    }
    merged.addAll(extensions);
    return merged;
  }

  /** Reports each ingestor that has dropped records from after the first requested one. */
  private void checkOtherIngestors() {
    for (ReplayedPartition partition : ReplayedPartition.listPartitions(flows)) {
      LogReader reader = createReader(partition.partition());
      Inspector.EntryPage bounds = reader.readBounds();
      LogReader.Entry oldest =
          reader.findFirstEntry(
              bounds.findContiguousOffset(bounds.endOffset()), bounds.endOffset());
      if (oldest != null
          && oldest.getPrecedingRecordCount() > 0
          && oldest.getOrigin().revision() < request.fromRevision()
          && oldest.getOrigin().ingestTimeNanos() > startNanos) {
        LaterCorrections.reportUnknownCorrections(
            context,
            partition.getIngestorId(),
            "its log no longer holds all records since the start of the range");
      }
    }
  }

  private void findRanges(FlowGraph flow, FlowGraph.Layout layout) {
    for (FlowGraph.Partition partition : layout.partitions()) {
      LogReader reader = createReader(partition);
      Inspector.EntryPage bounds = reader.readBounds();
      LogReader.Entry oldest = reader.findFirstEntry(bounds.startOffset(), bounds.endOffset());
      if (oldest == null) {
        if ((bounds.head().getRecordCount() > 0 || layout.lacksParent())
            && bounds.head().ingestTimeNanos() >= request.fromNanos()) {
          reportGap(reader, flow, "it holds no record");
        }
        continue;
      }
      Origin origin = oldest.getOrigin();
      if (oldest.getPrecedingRecordCount() > 0 && request.hasStarted(origin)) {
        reportGap(
            reader,
            flow,
            "its oldest record has revision %s and time %s"
                .formatted(origin.revision(), Instant.ofEpochSecond(0, origin.ingestTimeNanos())));
      } else if (layout.lacksParent()) {
        checkDeletedParent(flow, oldest);
      }
      LogReader.Entry first = reader.searchEntry(bounds, request::hasStarted);
      LogReader.Entry end =
          request.beforeRevision() > flows.revision()
              ? null
              : reader.searchEntry(bounds, request::hasEnded);
      if (hasDeletedRecords(reader, bounds, end == null ? bounds.endOffset() : end.getOffset())) {
        reportGap(reader, flow, "it has dropped records that follow an older backlog");
      }
      if (first != null && !request.hasEnded(first.getOrigin())) {
        requireSuffixes(flow, reader, bounds, first.getOrigin());
        startNanos = Math.min(startNanos, first.getOrigin().ingestTimeNanos());
        long endRecordCount =
            end == null ? bounds.head().getRecordCount() : end.getPrecedingRecordCount();
        ranges.add(
            new Range(
                partition.log().logId(),
                first.getOffset(),
                end == null ? bounds.endOffset() : end.getOffset(),
                endRecordCount - first.getPrecedingRecordCount(),
                0));
      }
    }
  }

  private void reportGap(LogReader reader, FlowGraph flow, String cause) {
    context.requireReplicas(reader);
    context.reportGap(flow, cause);
  }

  /**
   * Refuses the replay before its first delivery if a later record of the partition needs a stated
   * suffix.
   */
  private void requireSuffixes(
      FlowGraph flow, LogReader reader, Inspector.EntryPage bounds, Origin first) {
    long ingestorKey = FlowNode.getNodeKey(first.partitionId());
    for (long revision :
        context.getIds(flow).listAmbiguousRevisions(ingestorKey, first.revision())) {
      LogReader.Entry start =
          reader.searchEntry(
              bounds, origin -> origin.revision() >= revision && request.hasStarted(origin));
      LogReader.Entry entry = start == null ? null : reader.searchRecordsFrom(bounds, start);
      if (entry != null && !request.hasEnded(entry.getOrigin())) {
        var _ = context.getIds(flow).restoreSuffixes(ingestorKey, entry.getOrigin().revision());
      }
    }
  }

  /** Reports a gap if the replay starts before {@code first}, the first entry of a child. */
  private void checkDeletedParent(FlowGraph flow, LogReader.Entry first) {
    Barrier barrier = EntryFormat.readBarrier(first.payload());
    long revision = barrier == null ? first.getOrigin().revision() : barrier.revision();
    if (revision > request.fromRevision()
        && first.getOrigin().ingestTimeNanos() >= request.fromNanos()) {
      context.reportGap(
          flow, "its partitions from before revision " + revision + " have been deleted");
    }
  }

  /** Returns whether a deleted range below {@code endOffset} can have held requested records. */
  private boolean hasDeletedRecords(LogReader reader, Inspector.EntryPage bounds, long endOffset) {
    long gapEndOffset = bounds.findContiguousOffset(endOffset);
    if (gapEndOffset == bounds.startOffset()) {
      return false;
    }
    LogReader.Entry next = reader.findFirstEntry(gapEndOffset, bounds.endOffset());
    return next == null
        ? bounds.head().ingestTimeNanos() >= request.fromNanos()
        : request.hasStarted(next.getOrigin());
  }

  private LogReader createReader(FlowGraph.Partition partition) {
    return context.createReader(locationsByLogId.getOrDefault(partition.log().logId(), partition));
  }
}
