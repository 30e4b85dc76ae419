package dev.penstock.server.api;

import static dev.penstock.server.api.Futures.awaitResult;

import dev.penstock.control.api.CandidateFlows;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.graph.FlowNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Warns when a change makes several emitters deliver one ingestor's records to one destination. */
final class SharedSinkWarnings {
  private SharedSinkWarnings() {}

  /**
   * Returns one warning for each destination that {@code ingestor} newly reaches more than once.
   */
  static List<String> findWarnings(ControlClient control, CandidateFlows.Ingestor ingestor) {
    FlowGraph before = ingestor.before();
    FlowGraph after = ingestor.after();
    if (after == null) {
      return List.of();
    }
    // The candidate has only the emitters in scope.
    Map<String, String> oldDestinations =
        before == null
            ? Map.of()
            : getDestinations(
                awaitResult(
                    control.getDownstreamFlows(ingestor.nodeId(), before.getIngestor().nodeKey())));
    Map<String, String> newDestinations = new HashMap<>(oldDestinations);
    if (before != null) {
      newDestinations.keySet().removeAll(getDestinations(before.nodes()).keySet());
    }
    newDestinations.putAll(getDestinations(after.nodes()));
    Map<String, Long> oldCounts = countEmitters(oldDestinations);
    return countEmitters(newDestinations).entrySet().stream()
        .filter(entry -> entry.getValue() > 1 && oldCounts.getOrDefault(entry.getKey(), 0L) <= 1)
        .map(entry ->
            "%d emitters will deliver records of %s to %s side by side. Each keeps the order of its own records; to order all of them, use one emitter with several inputs."
                .formatted(entry.getValue(), ingestor.nodeId(), entry.getKey()))
        .toList();
  }

  private static Map<String, String> getDestinations(List<FlowNode> nodes) {
    Map<String, String> destinationsByNodeId = new HashMap<>();
    nodes.forEach(
        node -> destinationsByNodeId.compute(node.nodeId(), (_, _) -> node.destination()));
    return destinationsByNodeId;
  }

  private static Map<String, Long> countEmitters(Map<String, String> destinationsByNodeId) {
    return destinationsByNodeId.values().stream()
        .collect(
            Collectors.groupingBy(destination -> destination, TreeMap::new, Collectors.counting()));
  }
}
