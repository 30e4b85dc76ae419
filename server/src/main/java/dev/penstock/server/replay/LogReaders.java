package dev.penstock.server.replay;

import dev.penstock.control.api.NodePlacement;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The nodes that have cursors behind some ingestors, also removed ones. Confined to one thread. */
final class LogReaders {
  private final List<NodePlacement> nodes;
  private final Set<Long> ingestorKeys;
  private final Map<Long, NodePlacement> nodesByKey = new HashMap<>();
  private final Map<Long, List<NodePlacement>> upstreamByKey = new HashMap<>();

  /** {@code ingestorKeys} has one key for each partition count that an ingestor has had. */
  LogReaders(List<NodePlacement> nodes, Set<Long> ingestorKeys) {
    this.nodes = nodes;
    this.ingestorKeys = ingestorKeys;
    nodes.forEach(node -> nodesByKey.put(node.nodeKey(), node));
  }

  /** Returns the emitters that records of the ingestors can still reach. */
  List<NodePlacement> listEmitters() {
    return nodes.stream()
        .filter(node -> node.kind() == NodeKind.EMITTER && readsIngestor(node))
        .toList();
  }

  /** Returns {@code emitters} and the log owners between them and the ingestors, upstream first. */
  List<NodePlacement> listPaths(Collection<NodePlacement> emitters) {
    Map<Long, NodePlacement> ordered = new LinkedHashMap<>();
    emitters.forEach(emitter ->
        listUpstream(emitter).forEach(node -> ordered.putIfAbsent(node.nodeKey(), node)));
    return ordered.values().stream().filter(this::readsIngestor).toList();
  }

  private boolean readsIngestor(NodePlacement node) {
    return listUpstream(node).stream()
        .flatMap(reader -> reader.inputLogs().stream())
        .anyMatch(log -> ingestorKeys.contains(FlowNode.getNodeKey(log.logId())));
  }

  private List<NodePlacement> listUpstream(NodePlacement node) {
    return upstreamByKey.computeIfAbsent(
        node.nodeKey(),
        _ -> {
          Map<Long, NodePlacement> ordered = new LinkedHashMap<>();
          visitNode(node, new HashSet<>(), ordered);
          return List.copyOf(ordered.values());
        });
  }

  /** The segments of different revisions can form a cycle. */
  private void visitNode(
      NodePlacement node, Set<Long> visitedKeys, Map<Long, NodePlacement> ordered) {
    if (node.kind() != NodeKind.INGESTOR && visitedKeys.add(node.nodeKey())) {
      node.inputLogs().stream()
          .map(log -> nodesByKey.get(FlowNode.getNodeKey(log.logId())))
          .filter(owner -> owner != null)
          .forEach(owner -> visitNode(owner, visitedKeys, ordered));
      ordered.put(node.nodeKey(), node);
    }
  }
}
