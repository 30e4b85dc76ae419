package dev.penstock.server.inspection;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.RevisionRange;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.server.response.HttpProblem;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts what a node has not finished of the records that its ingestors had accepted at one time:
 * those in its input logs, and those that wait at a log owner upstream. Blocks; confined to one
 * thread.
 */
public final class BacklogCounter {
  private final ClusterServices services;
  private final Set<Long> streamKeys = new HashSet<>();

  /** Empty unless a log owner is upstream. */
  private final Set<Long> ingestorKeys = new HashSet<>();

  private final Map<Long, SliceItem.Location> logsById = new TreeMap<>();
  private final Map<Long, Inspector.EntryPage> boundsByPartition = new TreeMap<>();

  /** By partition id, the unfinished cursor of a log owner upstream that lags most. */
  private final Map<Long, Inspector.Backlog> upstreamCursors = new TreeMap<>();

  /** As {@link #upstreamCursors}, including those of the junctions whose streams the node reads. */
  private final Map<Long, Inspector.Backlog> slowestCursors = new TreeMap<>();

  private final ClusterSample sample;
  private final BacklogSample inputs;
  private final WindowCounter windows;
  private final InterleavedRowCounter interleavedRows;
  private final FormerInputCounter formerInputs;
  private boolean isComplete = true;

  public BacklogCounter(ClusterServices services, NodeFlows flows, NodePlacement placement) {
    this.services = services;
    flows.segments().forEach(segment -> streamKeys.add(segment.ingestorKey()));
    locateLogs(flows);
    // The bounds precede the sample, so that every record below them is counted.
    readBounds();
    sample =
        new ClusterSample(
            services.inspector(),
            Stream.concat(
                logsById.values().stream().map(SliceItem.Location::primary),
                placement.instances().stream().map(NodePlacement.Instance::primary)),
            flows.segments());
    inputs = new BacklogSample(flows, sample);
    List<InputCursors.Cursor> formerInputCursors = new ArrayList<>();
    logsById.values().forEach(log -> addUpstreamCursors(log, formerInputCursors));
    formerInputs = new FormerInputCounter(services.inspector(), formerInputCursors);
    List<InputCursors.Cursor> cursors =
        new InputCursors(services.inspector(), flows, sample).listCursors(flows.getNodeKeys());
    windows = new WindowCounter(services.inspector(), cursors, getEndPositions());
    Set<Long> junctionKeys =
        flows.segments().stream()
            .filter(segment -> segment.origin() != NodeFlows.StreamOrigin.INGESTOR)
            .map(NodeFlows.Segment::ingestorKey)
            .collect(Collectors.toSet());
    interleavedRows =
        new InterleavedRowCounter(
            services.inspector(),
            cursors.stream()
                .filter(cursor ->
                    junctionKeys.contains(FlowNode.getNodeKey(cursor.getKey().partitionId())))
                .toList(),
            getEndPositions());
  }

  public ClusterSample getSample() {
    return sample;
  }

  /** Returns false if the results of {@link #countSegment} so far are only lower bounds. */
  public boolean isComplete() {
    return isComplete
        && windows.isComplete()
        && interleavedRows.isComplete()
        && formerInputs.isComplete();
  }

  /**
   * Returns the position up to which each partition is counted. One that did not answer has none.
   */
  public Map<Long, Long> getEndPositions() {
    Map<Long, Long> positions = new TreeMap<>();
    boundsByPartition.forEach((id, bounds) -> positions.put(id, bounds.getEndPosition()));
    return positions;
  }

  /** Returns the unfinished parts of {@code segment}. Those that wait upstream have no size yet. */
  public List<Inspector.Backlog> countSegment(NodeFlows.Segment segment) {
    Map<Long, Inspector.Backlog> cursors = new HashMap<>();
    List<Inspector.Backlog> parts = new ArrayList<>();
    for (Inspector.Backlog cursor : inputs.getCursors(segment)) {
      cursors.put(cursor.cursor().partitionId(), cursor);
      Inspector.EntryPage bounds = boundsByPartition.get(cursor.cursor().partitionId());
      long laterCount =
          bounds == null
              ? 0
              : Math.max(0, cursor.endRecordNumber() - bounds.head().nextRecordNumber());
      long otherCount = laterCount + interleavedRows.countOtherRows(segment, cursor);
      parts.add(
          copyWithSize(cursor, Math.max(0, cursor.recordCount() - otherCount), cursor.sizeBytes()));
    }
    upstreamCursors.forEach((id, upstream) -> {
      if (FlowNode.getNodeKey(id) == segment.ingestorKey()) {
        try {
          long count = countUpstream(segment, cursors.get(id), upstream, boundsByPartition.get(id));
          if (count > 0) {
            parts.add(copyWithSize(upstream, count, 0));
          }
        } catch (HttpProblem _) {
          isComplete = false;
        }
      }
    });
    long windowCount = windows.countWindows(segment);
    if (windowCount > 0) {
      parts.add(copyWithSize(parts.getFirst(), windowCount, 0));
    }
    if (segment.origin() == NodeFlows.StreamOrigin.SORT && segment.closeRevision() != 0) {
      CursorKey key =
          new CursorKey(segment.node().nodeKey(), segment.ingestorKey(), segment.openRevision());
      try {
        parts.add(new Inspector.Backlog(key, countUnreleased(segment), 0, 0, 0, 0));
      } catch (HttpProblem _) {
        isComplete = false;
      }
    }
    if (segment.origin() == NodeFlows.StreamOrigin.WINDOW && !segment.discarded()) {
      isComplete &= !canReceiveOldParts(segment);
    }
    return parts;
  }

  /** Returns whether {@code segment} is closed and its junction can still emit windows into it. */
  private boolean canReceiveOldParts(NodeFlows.Segment segment) {
    return segment.closeRevision() != 0
        && boundsByPartition.entrySet().stream()
            .filter(bounds -> FlowNode.getNodeKey(bounds.getKey()) == segment.ingestorKey())
            .anyMatch(bounds -> {
              RevisionRange revisions = bounds.getValue().head().revisions();
              return revisions == null || revisions.oldestHeldRevision() < segment.closeRevision();
            });
  }

  /** Counts the records that a sort will release into a closed segment. */
  private long countUnreleased(NodeFlows.Segment segment) {
    long count = 0;
    boolean hasPassedBarrier = true;
    for (Map.Entry<Long, Inspector.EntryPage> bounds : boundsByPartition.entrySet()) {
      long logId = bounds.getKey();
      Inspector.LogUsage log =
          sample.findLog(Objects.requireNonNull(logsById.get(logId)).primary(), logId);
      if (log != null && FlowNode.getNodeKey(logId) == segment.ingestorKey()) {
        count +=
            log.tables().stream()
                .flatMap(table -> table.openWindowCounts().entrySet().stream())
                .filter(held -> segment.containsRevision(held.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
        RevisionRange revisions = bounds.getValue().head().revisions();
        hasPassedBarrier &=
            revisions != null && revisions.barrierRevision() >= segment.closeRevision();
      }
    }
    return hasPassedBarrier ? count : count + countBeforeSort(segment);
  }

  private long countBeforeSort(NodeFlows.Segment segment) {
    long count = 0;
    for (Map.Entry<Long, Inspector.Backlog> upstream : slowestCursors.entrySet()) {
      long streamKey = FlowNode.getNodeKey(upstream.getKey());
      SliceItem.Location log = logsById.get(upstream.getKey());
      if (log != null && ingestorKeys.contains(streamKey)) {
        count +=
            Math.max(
                0,
                countUpstream(
                    segment,
                    null,
                    upstream.getValue(),
                    new LogReader(services.inspector(), log).readBounds()));
      } else if (!streamKeys.contains(streamKey)) {
        isComplete = false;
      }
    }
    return count;
  }

  private void locateLogs(NodeFlows flows) {
    List<SliceItem.Location> inputLogs = flows.inputLogs();
    Map<Long, List<SliceItem.Location>> inputsByOwner = new HashMap<>();
    if (flows.readsJunctionStream() || !inputLogs.stream().allMatch(this::isPartition)) {
      for (NodePlacement node : awaitResult(services.control().listNodes())) {
        inputsByOwner.put(node.nodeKey(), node.inputLogs());
        if (node.kind() == NodeKind.INGESTOR) {
          ingestorKeys.add(node.nodeKey());
        }
      }
    }
    ArrayDeque<SliceItem.Location> unvisited = new ArrayDeque<>(inputLogs);
    while (!unvisited.isEmpty()) {
      SliceItem.Location log = unvisited.remove();
      if (logsById.put(log.logId(), log) == null) {
        unvisited.addAll(inputsByOwner.getOrDefault(log.logId(), List.of()));
      }
    }
  }

  private void readBounds() {
    Map<Long, CompletableFuture<Inspector.EntryPage>> requests = new TreeMap<>();
    logsById.values().stream()
        .filter(this::isPartition)
        .forEach(log ->
            requests.put(
                log.logId(), services.inspector().readEntries(log.primary(), log.logId(), 0, 0)));
    requests.forEach((id, request) -> {
      try {
        boundsByPartition.put(id, awaitResult(request));
      } catch (HttpProblem _) {
        isComplete = false;
      }
    });
  }

  private void addUpstreamCursors(
      SliceItem.Location location, List<InputCursors.Cursor> formerInputCursors) {
    Inspector.LogUsage log = sample.findLog(location.primary(), location.logId());
    if (log == null) {
      isComplete = false;
      return;
    }
    for (Inspector.Backlog cursor : log.backlogs()) {
      long nodeKey = cursor.cursor().nodeKey();
      if (cursor.recordCount() > 0 && logsById.containsKey(nodeKey)) {
        long partitionId = cursor.cursor().partitionId();
        slowestCursors.merge(partitionId, cursor, BacklogCounter::selectSlower);
        if (streamKeys.contains(nodeKey)) {
          continue;
        }
        upstreamCursors.merge(partitionId, cursor, BacklogCounter::selectSlower);
        if (!logsById.containsKey(partitionId)
            && streamKeys.contains(FlowNode.getNodeKey(partitionId))) {
          formerInputCursors.add(new InputCursors.Cursor(location, cursor));
        }
      }
    }
  }

  /**
   * Counts a partition's records in {@code segment} that have not reached the node's input log.
   * {@code cursor} is null until the segment's opening barrier has reached it, and once it is
   * finished.
   */
  private long countUpstream(
      NodeFlows.Segment segment,
      Inspector.@Nullable Backlog cursor,
      Inspector.Backlog upstream,
      Inspector.@Nullable EntryPage bounds) {
    long firstNumber =
        Math.max(upstream.nextRecordNumber(), cursor == null ? 0 : cursor.endRecordNumber());
    if (bounds == null) {
      return formerInputs.countRecords(segment, upstream.cursor().partitionId(), firstNumber);
    }
    LogReader reader =
        new LogReader(
            services.inspector(),
            Objects.requireNonNull(logsById.get(upstream.cursor().partitionId())));
    if (segment.origin() != NodeFlows.StreamOrigin.INGESTOR && bounds.head().revisions() != null) {
      return interleavedRows.countOwnRows(
          segment, upstream.cursor().partitionId(), reader, bounds, firstNumber);
    }
    if (cursor != null && segment.closeRevision() == 0 && bounds.head().skippedNumberCount() == 0) {
      return bounds.head().nextRecordNumber() - firstNumber;
    }
    LogReader.Entry first = reader.searchRecord(bounds, firstNumber);
    if (first == null) {
      return 0;
    }
    long row = firstNumber - first.getOrigin().firstRecordNumber();
    if (row < 0
        && first.getPrecedingRecordCount() > 0
        && reader.findFirstEntry(bounds.findContiguousOffset(first.getOffset()), first.getOffset())
            == null) {
      // The partition has dropped records that wait in the log of an owner between it and the node.
      isComplete = false;
    }
    long startCount =
        first.getOrigin().revision() >= segment.openRevision()
            ? first.getPrecedingRecordCount() + Math.max(0, row)
            : countRecordsBefore(reader, bounds, segment.openRevision());
    long endCount =
        segment.closeRevision() == 0
            ? bounds.head().getRecordCount()
            : countRecordsBefore(reader, bounds, segment.closeRevision());
    return endCount - startCount;
  }

  private static long countRecordsBefore(
      LogReader reader, Inspector.EntryPage bounds, long revision) {
    LogReader.Entry entry = reader.searchEntry(bounds, origin -> origin.revision() >= revision);
    return entry == null ? bounds.head().getRecordCount() : entry.getPrecedingRecordCount();
  }

  private static Inspector.Backlog selectSlower(Inspector.Backlog a, Inspector.Backlog b) {
    return a.nextRecordNumber() <= b.nextRecordNumber() ? a : b;
  }

  private boolean isPartition(SliceItem.Location log) {
    return streamKeys.contains(FlowNode.getNodeKey(log.logId()));
  }

  private static Inspector.Backlog copyWithSize(
      Inspector.Backlog cursor, long recordCount, long sizeBytes) {
    return new Inspector.Backlog(
        cursor.cursor(),
        recordCount,
        sizeBytes,
        cursor.ageNanos(),
        cursor.nextRecordNumber(),
        cursor.endRecordNumber());
  }
}
