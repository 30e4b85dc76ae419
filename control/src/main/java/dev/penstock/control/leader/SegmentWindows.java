package dev.penstock.control.leader;

import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.FlowId;
import dev.penstock.control.state.FlowRecord;
import dev.penstock.control.state.RevisionList;
import dev.penstock.control.state.StateDelta;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks how far each lane has come, and selects the segments that it needs next. A lane works
 * through a flow's segments with one destination on one partition, in order. Slices hold only these
 * windows, so their size does not depend on the number of changes behind which a backlog is.
 */
final class SegmentWindows {
  /**
   * A lane can finish at least this many closed segments without an update from the leader. A
   * window has no more segments with predecessors, because each of those lists other flows'
   * windows.
   */
  static final int WINDOW_SEGMENT_COUNT = 16;

  /** The flows with a long backlog share this many segments, if that gives them larger windows. */
  private static final int SHARED_SEGMENT_COUNT = 1024;

  /**
   * The segments of one flow and destination that a slice holds.
   *
   * @param segments oldest first; always includes the newest one
   * @param omittedRevisionsByPartitionId the opening revision of the first segment beyond the
   *     window of each lane that has such a segment
   */
  record Window(List<FlowRecord.Segment> segments, Map<Long, Long> omittedRevisionsByPartitionId) {}

  private record LaneKey(@Nullable String destination, long partitionId) {}

  /** Valid in one generation only, because a repair changes which segments a lane has. */
  private record LaneProgress(long generation, long finishedRevision) {}

  private final ControlState state;
  private final Map<FlowId, Map<LaneKey, LaneProgress>> progressByFlow = new HashMap<>();
  private final Map<FlowId, List<Long>> prefetchedRevisionsByFlow = new HashMap<>();

  SegmentWindows(ControlState state) {
    this.state = state;
  }

  /**
   * Records that a lane has finished {@code segment} and its earlier ones. Returns false, and has
   * no effect, unless {@code generation} is that of the lane's task.
   */
  boolean recordFinished(
      FlowRecord flow, FlowRecord.Segment segment, long partitionId, long generation) {
    if (generation != getGeneration(flow.id(), partitionId)) {
      return false;
    }
    String destination = segment.version().destination();
    progressByFlow
        .computeIfAbsent(flow.id(), _ -> new HashMap<>())
        .put(
            new LaneKey(destination, partitionId),
            new LaneProgress(generation, segment.openRevision()));
    return true;
  }

  /** Returns the opening revision of the last segment that a lane has reported, or 0. */
  long getFinishedRevision(FlowId id, @Nullable String destination, long partitionId) {
    LaneProgress progress =
        progressByFlow.getOrDefault(id, Map.of()).get(new LaneKey(destination, partitionId));
    return progress != null && progress.generation == getGeneration(id, partitionId)
        ? progress.finishedRevision
        : 0;
  }

  void handleDelta(StateDelta delta) {
    for (FlowId id : delta.flowIds()) {
      Map<LaneKey, LaneProgress> lanes = progressByFlow.get(id);
      if (lanes != null) {
        lanes.keySet().removeIf(lane -> getClosedRevisions(id, lane.destination).isEmpty());
        if (lanes.isEmpty()) {
          progressByFlow.remove(id);
        }
      }
    }
  }

  /**
   * Returns whether the window depends on the lanes' progress. In a junction's stream, any closed
   * segment can still get rows.
   */
  boolean isPartial(FlowId id, @Nullable String destination) {
    return getClosedRevisions(id, destination).size() > WINDOW_SEGMENT_COUNT
        && !state.getFlows().get(id).readsJunctionStream();
  }

  Window selectWindow(FlowRecord flow, @Nullable String destination) {
    RevisionList closedRevisions = getClosedRevisions(flow.id(), destination);
    Collection<Long> selectedRevisions = closedRevisions;
    Map<Long, Long> omittedRevisions = new TreeMap<>();
    if (isPartial(flow.id(), destination)) {
      selectedRevisions = new TreeSet<>(List.of(closedRevisions.getLast()));
      Map<Long, NavigableSet<Long>> windowsByProgress = new HashMap<>();
      for (int index = 0; index < flow.partitionCount(); index++) {
        long partitionId = flow.id().ingestorKey() + index;
        NavigableSet<Long> window =
            windowsByProgress.computeIfAbsent(
                getFinishedRevision(flow.id(), destination, partitionId),
                revision -> selectNextRevisions(flow, closedRevisions.listAfter(revision)));
        List<Long> omitted =
            window.isEmpty() ? List.of() : closedRevisions.listAfter(window.last());
        if (!omitted.isEmpty()) {
          omittedRevisions.put(partitionId, omitted.getFirst());
        }
      }
      windowsByProgress.values().forEach(selectedRevisions::addAll);
    }
    List<FlowRecord.Segment> segments = new ArrayList<>();
    selectedRevisions.forEach(revision -> segments.add(flow.getSegment(revision)));
    FlowRecord.Segment last = flow.segments().getLast();
    if (!last.isClosed() && Objects.equals(last.version().destination(), destination)) {
      segments.add(last);
    }
    return new Window(segments, omittedRevisions);
  }

  /** Returns the segments of the window and those that are being prefetched, oldest first. */
  List<FlowRecord.Segment> listSliceSegments(FlowRecord flow, @Nullable String destination) {
    List<FlowRecord.Segment> segments = selectWindow(flow, destination).segments();
    List<Long> prefetchedRevisions = prefetchedRevisionsByFlow.get(flow.id());
    if (prefetchedRevisions == null) {
      return segments;
    }
    NavigableSet<FlowRecord.Segment> merged =
        new TreeSet<>(Comparator.comparingLong(FlowRecord.Segment::openRevision));
    merged.addAll(segments);
    streamOmittedRevisions(flow, destination, segments)
        .filter(revision -> Collections.binarySearch(prefetchedRevisions, revision) >= 0)
        .forEach(revision -> merged.add(flow.getSegment(revision)));
    return List.copyOf(merged);
  }

  /** Adds the segments that open at the ascending {@code revisions} to the flow's slice item. */
  void setPrefetchedRevisions(FlowId id, List<Long> revisions) {
    prefetchedRevisionsByFlow.compute(id, (_, _) -> revisions.isEmpty() ? null : revisions);
  }

  /**
   * Returns the first {@code maxCount} opening revisions above {@code afterRevision} of the
   * unfinished segments that are in no window and have no predecessors.
   */
  List<Long> listOmittedRevisions(FlowRecord flow, long afterRevision, int maxCount) {
    return state.getFlows().getDestinations(flow).stream()
        .flatMap(destination ->
            streamOmittedRevisions(flow, destination, selectWindow(flow, destination).segments()))
        .filter(revision -> revision > afterRevision)
        .sorted()
        .limit(maxCount)
        .toList();
  }

  /** Every lane has finished the segments before the first of {@code window}. */
  private Stream<Long> streamOmittedRevisions(
      FlowRecord flow, @Nullable String destination, List<FlowRecord.Segment> window) {
    List<Long> listed = window.stream().map(FlowRecord.Segment::openRevision).toList();
    return getClosedRevisions(flow.id(), destination).listAfter(listed.getFirst()).stream()
        .filter(revision ->
            Collections.binarySearch(listed, revision) < 0
                && !flow.getSegment(revision).hasPredecessors());
  }

  private NavigableSet<Long> selectNextRevisions(FlowRecord flow, List<Long> unfinishedRevisions) {
    int maxCount =
        Math.max(WINDOW_SEGMENT_COUNT, SHARED_SEGMENT_COUNT / state.getFlows().countLongBacklogs());
    NavigableSet<Long> selected = new TreeSet<>();
    int orderedCount = 0;
    for (long revision : unfinishedRevisions) {
      selected.add(revision);
      orderedCount += flow.getSegment(revision).hasPredecessors() ? 1 : 0;
      if (selected.size() == maxCount || orderedCount == WINDOW_SEGMENT_COUNT) {
        break;
      }
    }
    return selected;
  }

  private RevisionList getClosedRevisions(FlowId id, @Nullable String destination) {
    return state.getFlows().getClosedRevisions(id, destination);
  }

  private long getGeneration(FlowId id, long partitionId) {
    long instanceIndex =
        (partitionId - id.ingestorKey()) % state.getNode(id.nodeKey()).instanceCount();
    return state.getAssignments().get(id.nodeKey() + instanceIndex).generation();
  }
}
