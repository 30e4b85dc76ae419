package dev.penstock.control.state;

import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import java.util.ArrayList;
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
      } else if (listUndiscarded(node, flow).anyMatch(FlowRecord.Segment::consumed)) {
        neededKeys.add(node.getKey());
      }
    }
    return candidates.stream()
        .filter(node -> !neededKeys.contains(node.getKey()))
        .filter(node ->
            BacklogEditor.getFlows(state, node).stream()
                .anyMatch(flow -> listUndiscarded(node, flow).findAny().isPresent()))
        .toList();
  }

  /**
   * Marks the segments of the stateless nodes upstream that {@code flow} stops reading with its
   * segment {@code retired}, unless that is discarded.
   */
  static void markConsumedSegments(
      ControlState state, FlowRecord flow, FlowRecord.Segment retired) {
    NodeRecord consumer = state.getNode(flow.id().nodeKey());
    long ingestorKey = flow.id().ingestorKey();
    if (!deliversRecords(consumer)
        || consumer.repair().isSegmentDiscarded(ingestorKey, retired.openRevision())) {
      return;
    }
    Set<Long> nextKeys = new HashSet<>();
    addNodeKeys(state, Stream.ofNullable(flow.findSegment(retired.closeRevision())), nextKeys);
    for (String signature : retired.version().programSignatures()) {
      FlowNode program = state.flows.getProgram(signature);
      FlowRecord upstream = state.flows.find(new FlowId(program.nodeKey(), ingestorKey));
      if (upstream == null || program.ownsLog() || program.nodeKey() == consumer.getKey()) {
        continue;
      }
      List<FlowRecord.Segment> segments = new ArrayList<>(upstream.segments());
      int start = Math.max(0, upstream.countSegmentsBefore(retired.openRevision()) - 1);
      int end = upstream.countSegmentsBefore(retired.closeRevision());
      boolean isChanged = false;
      for (int index = start; index < end; index++) {
        FlowRecord.Segment segment = segments.get(index);
        long closeRevision = segment.isClosed() ? segment.closeRevision() : Long.MAX_VALUE;
        if (!segment.consumed()
            && closeRevision > retired.openRevision()
            && (closeRevision <= retired.closeRevision()
                || !nextKeys.contains(program.nodeKey()))) {
          segments.set(index, segment.withConsumed());
          isChanged = true;
        }
      }
      if (isChanged) {
        state.flows.put(upstream.withSegments(segments));
      }
    }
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
