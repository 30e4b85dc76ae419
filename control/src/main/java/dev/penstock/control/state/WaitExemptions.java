package dev.penstock.control.state;

import dev.penstock.graph.PlanSummary;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ingestors of a stream whose keys no predecessor of a segment has passed on. Valid for
 * as long as its {@link PredecessorFinder}.
 */
final class WaitExemptions {
  private final ControlState state;
  private @Nullable Map<String, List<String>> editedIdsByNode;

  WaitExemptions(ControlState state) {
    this.state = state;
  }

  /**
   * Returns the {@link FlowRecord.Segment#exemptIngestorKeys} of a segment that the latest revision
   * has opened after {@code previous}.
   *
   * @param addedIds the predecessors that it has because of that revision
   * @param inheritsWaits whether it also has those of {@code previous}
   */
  List<Long> findExemptKeys(
      FlowRecord flow,
      FlowRecord.Segment previous,
      FlowRecord.Segment segment,
      List<SegmentId> addedIds,
      boolean inheritsWaits) {
    Set<String> ids = new HashSet<>(flow.getIngestorIds(segment));
    // The flow that takes over the keys of a departing ingestor relies on this one to have waited.
    if (inheritsWaits && !ids.containsAll(flow.getIngestorIds(previous))) {
      return List.of();
    }
    ids.retainAll(Set.copyOf(flow.getIngestorIds(previous)));
    if (!addedIds.isEmpty()) {
      Set<String> backlogIds = collectIngestorIds(addedIds);
      getEditedIds(state.flows.getNodeId(segment)).stream()
          .filter(backlogIds::contains)
          .forEach(ids::remove);
    }
    return ids.stream()
        .flatMap(id -> Stream.ofNullable(state.graph.findNode(id)))
        .map(node -> node.nodeKey())
        .filter(key -> !inheritsWaits || previous.exemptIngestorKeys().contains(key))
        .sorted()
        .toList();
  }

  private Set<String> collectIngestorIds(List<SegmentId> backlogIds) {
    Set<String> ids = new HashSet<>();
    for (FlowId id : backlogIds.stream().map(SegmentId::flowId).distinct().toList()) {
      FlowRecord flow = state.flows.get(id);
      ids.addAll(
          state.history.followRenames(
              flow.segments().stream()
                  .flatMap(segment -> flow.getIngestorIds(segment).stream())
                  .collect(Collectors.toSet()),
              flow.segments().getFirst().closeRevision()));
    }
    return ids;
  }

  /** The records of any other ingestor reach the node by the same paths as before. */
  private List<String> getEditedIds(String nodeId) {
    if (editedIdsByNode == null) {
      ChangeRecord change =
          state.history.copyCommittedAfter(state.history.getRevision() - 1).getFirst();
      editedIdsByNode =
          Objects.requireNonNull(change.view().plan()).gates().stream()
              .collect(Collectors.toMap(PlanSummary.Gate::node, PlanSummary.Gate::ingestors));
    }
    return editedIdsByNode.getOrDefault(nodeId, List.of());
  }
}
