package dev.penstock.server.preview;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.CandidateFlows;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.connector.SinkAddress;
import dev.penstock.graph.FlowNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the changes after which emitters of one sink wait for each other. */
final class SharedSinkWarnings {
  private SharedSinkWarnings() {}

  /** Adds a warning for each sink that {@code ingestor} newly reaches through several emitters. */
  static void checkIngestor(
      ControlClient control, CandidateFlows.Ingestor ingestor, List<String> warnings) {
    FlowGraph before = ingestor.before();
    FlowGraph after = ingestor.after();
    if (after == null) {
      return;
    }
    // The candidate has only the emitters in scope.
    List<FlowNode> oldNodes =
        before == null
            ? List.of()
            : awaitResult(
                control.getDownstreamFlows(ingestor.nodeId(), before.getIngestor().nodeKey()));
    List<FlowNode> newNodes = new ArrayList<>(after.nodes());
    if (before != null) {
      Set<FlowNode> nodesInScope = new HashSet<>(before.nodes());
      oldNodes.stream().filter(node -> !nodesInScope.contains(node)).forEach(newNodes::add);
    }

    Map<String, Long> oldCounts = countEmitters(oldNodes);
    countEmitters(newNodes)
        .forEach((destination, count) -> {
          if (count > 1 && oldCounts.getOrDefault(destination, 0L) <= 1) {
            warnings.add(
                "%d emitters will deliver records of %s to %s. To keep each key's order, one can delay another; one emitter with several inputs avoids that."
                    .formatted(count, ingestor.nodeId(), destination));
          }
        });
  }

  private static Map<String, Long> countEmitters(List<FlowNode> nodes) {
    return nodes.stream()
        .flatMap(node -> Stream.ofNullable(node.destination()))
        .filter(destination -> !SinkAddress.parseDestination(destination).hasStreamPerEmitter())
        .collect(
            Collectors.groupingBy(destination -> destination, TreeMap::new, Collectors.counting()));
  }
}
