package dev.penstock.control.state;

import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.PlanSummary;
import dev.penstock.graph.RecordSelections;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether keys of an ingestor can have moved between two streams, because their path has
 * joined or left a {@code window} or a {@code sort}. Valid for as long as its {@link
 * PredecessorFinder}.
 */
final class StreamMoves {
  /**
   * The ingestors of a flow's closed segments with one destination.
   *
   * @param ids includes those that renames have given them since
   * @param remainingIds the ingestors of its open segment there
   */
  private record BacklogIngestors(Set<String> ids, Set<String> remainingIds) {}

  private record StreamRecords(String streamId, Set<String> ingestorIds) {}

  /** The filters and routes of one stream's records, before and after the latest change. */
  private record Selections(
      RecordSelections before, RecordSelections after, Map<String, String> renames) {
    /** A path that has all conditions of a former one brings no other records. */
    boolean mayWidenAt(String nodeId) {
      List<Set<String>> oldPaths = before.getStreamPaths(renames.getOrDefault(nodeId, nodeId));
      return after.getStreamPaths(nodeId).stream()
          .anyMatch(path -> oldPaths.stream().noneMatch(path::containsAll));
    }
  }

  private final ControlState state;
  private final Map<SegmentId, BacklogIngestors> ingestorsByBacklog = new HashMap<>();
  private final Map<StreamRecords, Selections> selectionsByStream = new HashMap<>();

  StreamMoves(ControlState state) {
    this.state = state;
  }

  /**
   * Returns whether {@code segment} of {@code flow} can have keys of the backlog of {@code other},
   * which starts with {@code first}.
   *
   * @param previous the segment that {@code segment} continues, if any
   */
  boolean canMoveKeys(
      FlowRecord other,
      FlowRecord.Segment first,
      FlowRecord flow,
      FlowRecord.@Nullable Segment previous,
      FlowRecord.Segment segment) {
    if (other.id().ingestorKey() == flow.id().ingestorKey()) {
      return false;
    }
    BacklogIngestors backlog =
        ingestorsByBacklog.computeIfAbsent(
            new SegmentId(other.id(), first.openRevision()), _ -> findIngestors(other, first));
    List<String> sharedIds =
        flow.getIngestorIds(segment).stream().filter(backlog.ids::contains).toList();
    if (sharedIds.isEmpty()) {
      return false;
    }
    if (previous == null || !new HashSet<>(flow.getIngestorIds(previous)).containsAll(sharedIds)) {
      return true;
    }
    return !state.flows.getSelection(previous).equals(state.flows.getSelection(segment))
        && ((!backlog.remainingIds.containsAll(sharedIds)
                && closesAt(other, segment.openRevision(), sharedIds))
            || maySelectOtherRecords(
                segment, new StreamRecords(flow.ingestorId(), Set.copyOf(sharedIds))));
  }

  /** Returns whether {@code revision} ends a segment of {@code flow} with any of the ingestors. */
  private boolean closesAt(FlowRecord flow, long revision, List<String> ingestorIds) {
    int index = flow.countSegmentsBefore(revision) - 1;
    if (index < 0 || flow.segments().get(index).closeRevision() != revision) {
      return false;
    }
    FlowRecord.Segment closed = flow.segments().get(index);
    return !Collections.disjoint(
        ingestorIds,
        state.history.followRenames(Set.copyOf(flow.getIngestorIds(closed)), revision));
  }

  /** Only the graph of the latest revision is known. A repair can ask about earlier ones. */
  private boolean maySelectOtherRecords(FlowRecord.Segment segment, StreamRecords records) {
    if (segment.openRevision() != state.history.getRevision()) {
      return true;
    }
    return selectionsByStream
        .computeIfAbsent(records, this::readSelections)
        .mayWidenAt(state.flows.getProgram(segment.version().signature()).nodeId());
  }

  private static RecordSelections selectRecords(
      Graph graph, Set<String> ingestorIds, String streamId) {
    return RecordSelections.createForStream(
        id -> findDefinition(graph, id), ingestorIds, streamId, id -> startsStream(graph, id));
  }

  private Selections readSelections(StreamRecords records) {
    ChangeRecord change =
        state.history.copyCommittedAfter(state.history.getRevision() - 1).getFirst();
    PlanSummary plan = Objects.requireNonNull(change.view().plan());
    Map<String, @Nullable String> oldDefinitions = new HashMap<>();
    plan.diff().forEach(diff -> oldDefinitions.put(diff.node(), diff.beforeJson()));
    Map<String, String> newIds = new HashMap<>();
    plan.renames().forEach((newId, oldId) -> newIds.put(oldId, newId));
    return new Selections(
        RecordSelections.createForStream(
            id -> oldDefinitions.getOrDefault(id, findDefinition(state.graph, id)),
            records.ingestorIds,
            plan.renames().getOrDefault(records.streamId, records.streamId),
            id -> startsStream(state.graph, newIds.getOrDefault(id, id))),
        selectRecords(state.graph, records.ingestorIds, records.streamId),
        plan.renames());
  }

  private static boolean startsStream(Graph graph, String nodeId) {
    GraphNode node = graph.findNode(nodeId);
    return node != null && graph.startsStream(node.nodeKey());
  }

  private static @Nullable String findDefinition(Graph graph, String nodeId) {
    GraphNode node = graph.findNode(nodeId);
    return node == null ? null : node.definitionJson();
  }

  private BacklogIngestors findIngestors(FlowRecord flow, FlowRecord.Segment first) {
    String destination = first.version().destination();
    return new BacklogIngestors(
        state.history.followRenames(
            flow.collectIngestorIds(destination, true), first.closeRevision()),
        flow.collectIngestorIds(destination, false));
  }
}
