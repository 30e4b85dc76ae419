package dev.penstock.control.state;

import dev.penstock.graph.NodeKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds the removed stateless nodes that a discard has left without a consumer. Each would still
 * evaluate its backlog, only to count records and write dead letters.
 */
final class UnreadNodes {
  private UnreadNodes() {}

  /** Returns those that {@code readers} evaluate, and that are not discarded yet. */
  static List<NodeRecord> findStatelessUpstream(ControlState state, List<FlowRecord> readers) {
    Set<Long> candidateKeys = new TreeSet<>();
    readers.forEach(flow -> candidateKeys.addAll(state.flows.getUsedNodeKeys(flow)));
    List<NodeRecord> candidates =
        candidateKeys.stream()
            .flatMap(key -> Stream.ofNullable(state.findNode(key)))
            .filter(node -> node.removed() && !deliversRecords(node))
            .toList();
    List<FlowRecord> flows =
        candidates.stream()
            .flatMap(node -> BacklogEditor.getFlows(state, node).stream())
            .map(flow -> flow.id().ingestorKey())
            .distinct()
            .flatMap(key -> state.flows.getIdsByIngestor(key).stream())
            .map(state.flows::get)
            .toList();
    Set<Long> deliveringKeys = new HashSet<>();
    for (FlowRecord flow : flows) {
      if (deliversRecords(state.getNode(flow.id().nodeKey()))) {
        deliveringKeys.addAll(state.flows.getUsedNodeKeys(flow));
      }
    }
    Set<Long> neededKeys = new HashSet<>();
    for (FlowRecord flow : flows) {
      NodeRecord node = state.getNode(flow.id().nodeKey());
      // A junction that leads to no sink and no log exists for its dead letters.
      if (deliversRecords(node) || !deliveringKeys.contains(node.getKey())) {
        addNodeKeys(state, listUndiscarded(node, flow), neededKeys);
      }
    }
    return candidates.stream()
        .filter(node -> !neededKeys.contains(node.getKey()))
        .filter(node ->
            BacklogEditor.getFlows(state, node).stream()
                .anyMatch(flow -> listUndiscarded(node, flow).findAny().isPresent()))
        .toList();
  }

  /** Returns whether the node writes to a sink or a log. */
  static boolean deliversRecords(NodeRecord node) {
    return node.definition().kind() == NodeKind.EMITTER || node.definition().ownsLog();
  }

  private static Stream<FlowRecord.Segment> listUndiscarded(NodeRecord node, FlowRecord flow) {
    return flow.segments().stream()
        .filter(segment ->
            !node.repair().isSegmentDiscarded(flow.id().ingestorKey(), segment.openRevision()));
  }

  private static void addNodeKeys(
      ControlState state, Stream<FlowRecord.Segment> segments, Set<Long> keys) {
    segments
        .flatMap(segment -> segment.version().programSignatures().stream())
        .forEach(signature -> keys.add(state.flows.getProgram(signature).nodeKey()));
  }
}
