package dev.penstock.control.state;

import dev.penstock.graph.GraphNode;
import dev.penstock.graph.PlanSummary;
import dev.penstock.graph.RecordSelections;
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

  /** The filters and routes before and after the latest change. */
  private record Selections(
      RecordSelections before, RecordSelections after, Map<String, String> renames) {
    boolean differAt(String nodeId) {
      Set<Set<String>> oldPaths = before.getPaths(renames.getOrDefault(nodeId, nodeId));
      return !oldPaths.isEmpty() && !oldPaths.equals(after.getPaths(nodeId));
    }
  }

  private final ControlState state;
  private final Map<SegmentId, BacklogIngestors> ingestorsByBacklog = new HashMap<>();
  private final Map<Set<String>, Selections> selectionsByIngestors = new HashMap<>();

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
        && (!backlog.remainingIds.containsAll(sharedIds)
            || maySelectOtherRecords(segment, Set.copyOf(sharedIds)));
  }

  /** Only the graph of the latest revision is known. A repair can ask about earlier ones. */
  private boolean maySelectOtherRecords(FlowRecord.Segment segment, Set<String> ingestorIds) {
    if (segment.openRevision() != state.history.getRevision()) {
      return true;
    }
    Selections selections =
        selectionsByIngestors.computeIfAbsent(ingestorIds, this::readSelections);
    return segment.version().programSignatures().stream()
        .anyMatch(signature -> selections.differAt(state.flows.getProgram(signature).nodeId()));
  }

  private Selections readSelections(Set<String> ingestorIds) {
    ChangeRecord change =
        state.history.copyCommittedAfter(state.history.getRevision() - 1).getFirst();
    PlanSummary plan = Objects.requireNonNull(change.view().plan());
    Map<String, @Nullable String> oldDefinitions = new HashMap<>();
    plan.diff().forEach(diff -> oldDefinitions.put(diff.node(), diff.beforeJson()));
    return new Selections(
        new RecordSelections(
            id -> oldDefinitions.getOrDefault(id, findDefinition(id)), ingestorIds),
        new RecordSelections(this::findDefinition, ingestorIds),
        plan.renames());
  }

  private @Nullable String findDefinition(String nodeId) {
    GraphNode node = state.graph.findNode(nodeId);
    return node == null ? null : node.definitionJson();
  }

  private BacklogIngestors findIngestors(FlowRecord flow, FlowRecord.Segment first) {
    Set<String> formerIds = new HashSet<>();
    Set<String> currentIds = new HashSet<>();
    for (FlowRecord.Segment segment : flow.segments()) {
      if (Objects.equals(segment.version().destination(), first.version().destination())) {
        (segment.isClosed() ? formerIds : currentIds).addAll(flow.getIngestorIds(segment));
      }
    }
    return new BacklogIngestors(
        state.history.followRenames(formerIds, first.closeRevision()), currentIds);
  }
}
