package dev.penstock.server.api;

import static dev.penstock.server.api.Futures.awaitResult;

import dev.penstock.control.api.CandidateFlows;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.connector.SinkAddress;
import dev.penstock.graph.FlowNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the changes after which a sink can receive a key's records out of order. */
final class SharedSinkWarnings {
  private SharedSinkWarnings() {}

  /**
   * Adds a text for each destination that {@code ingestor} newly reaches through several emitters:
   * a warning if they will wait for each other, and a refusal if they cannot.
   */
  static void checkIngestor(
      ControlClient control,
      CandidateFlows.Ingestor ingestor,
      List<String> warnings,
      List<String> refusals) {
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
    Set<String> unordered = findSharedDestinations(findUnorderedEmitters(newNodes));
    unordered.removeAll(findSharedDestinations(findUnorderedEmitters(oldNodes)));
    Map<String, Long> oldCounts = countEmitters(oldNodes);
    countEmitters(newNodes)
        .forEach((destination, count) -> {
          String prefix =
              "%d emitters will deliver records of %s to %s"
                  .formatted(count, ingestor.nodeId(), destination);
          if (unordered.contains(destination)) {
            refusals.add(prefix + " without a common order; use one emitter with several inputs");
          } else if (count > 1 && oldCounts.getOrDefault(destination, 0L) <= 1) {
            warnings.add(
                prefix
                    + ". To keep each key's order, one can delay another; one emitter with several inputs avoids that.");
          }
        });
  }

  /**
   * Returns a warning if {@code emitter} may reach the sink of its backlog under another address.
   */
  static Optional<String> findAliasWarning(@Nullable String oldDestination, FlowNode emitter) {
    String destination = emitter.destination();
    return oldDestination != null
            && destination != null
            && SinkAddress.parseDestination(oldDestination)
                .isPossibleAlias(SinkAddress.parseDestination(destination))
        ? Optional.of(
            "New records of %s would overtake its backlog if %s and %s are one system; redirect the backlog (--redirect-backlog) to keep the order"
                .formatted(emitter.nodeId(), oldDestination, destination))
        : Optional.empty();
  }

  /** Returns the emitters with a native sink or behind a {@code window} or {@code sort}. */
  private static List<FlowNode> findUnorderedEmitters(List<FlowNode> nodes) {
    Set<String> reorderedSignatures = new HashSet<>();
    List<FlowNode> emitters = new ArrayList<>();
    Set<String> sortedSignatures = new HashSet<>();
    for (FlowNode node : nodes) {
      if (!node.hasStep("window")
          && (node.hasStep("sort")
              || node.inputs().stream()
                  .anyMatch(input -> sortedSignatures.contains(input.signature())))) {
        sortedSignatures.add(node.signature());
      }
      if (node.inputs().stream()
              .anyMatch(input ->
                  reorderedSignatures.contains(input.signature()) && !"late".equals(input.route()))
          || node.holdsRows()) {
        reorderedSignatures.add(node.signature());
      }
      if (node.destination() != null
          && (reorderedSignatures.contains(node.signature())
              || SinkAddress.parseDestination(node.destination()).hasStreamPerEmitter())) {
        emitters.add(node);
      }
    }
    // A sort passes records on, so they are also unordered against those of any other emitter.
    Set<@Nullable String> sortedDestinations = new HashSet<>();
    emitters.stream()
        .filter(node -> sortedSignatures.contains(node.signature()))
        .forEach(node -> sortedDestinations.add(node.destination()));
    nodes.stream()
        .filter(node -> sortedDestinations.contains(node.destination()))
        .forEach(emitters::add);
    return emitters;
  }

  private static Map<String, Long> countEmitters(List<FlowNode> nodes) {
    return nodes.stream()
        .flatMap(node -> Stream.ofNullable(node.destination()))
        .collect(
            Collectors.groupingBy(destination -> destination, TreeMap::new, Collectors.counting()));
  }

  /** Returns the destinations of emitters with different inputs. */
  private static Set<String> findSharedDestinations(List<FlowNode> nodes) {
    Map<String, List<String>> firstInputs = new HashMap<>();
    Set<String> destinations = new TreeSet<>();
    for (FlowNode emitter : nodes) {
      String destination = emitter.destination();
      List<String> inputs =
          emitter.inputs().stream().map(input -> input.signature() + ":" + input.route()).toList();
      if (destination != null
          && !firstInputs.computeIfAbsent(destination, _ -> inputs).equals(inputs)) {
        destinations.add(destination);
      }
    }
    return destinations;
  }
}
