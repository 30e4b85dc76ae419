package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.ServerRecord;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * Evens out the partitions' preferred primaries, on request and when a server joins. A partition
 * that costs several times the mean counts as that many. It changes only preferences; {@link
 * AssignmentRules} then moves the logs at a bounded rate.
 */
final class Rebalancer {
  /** A joining server takes over nothing unless the difference in partitions is at least this. */
  private static final int MIN_AUTOMATIC_DIFFERENCE = 4;

  /** In nanoseconds per second, the cost up to which a partition always counts as one. */
  private static final double MIN_MEAN_COST = 10e6;

  private final ControlState state;
  private final ServerHealth health;
  private final CostTable costs;
  private final Set<String> knownServers = new HashSet<>();
  private int minDifference = Integer.MAX_VALUE;

  Rebalancer(ControlState state, ServerHealth health, CostTable costs) {
    this.state = state;
    this.health = health;
    this.costs = costs;
    state.getServers().forEach(server -> knownServers.add(server.getName()));
  }

  void noteServer(String server) {
    if (state.findServer(server) == null) {
      knownServers.remove(server);
    } else if (health.isAvailable(server) && knownServers.add(server)) {
      minDifference = Math.min(minDifference, MIN_AUTOMATIC_DIFFERENCE);
    }
  }

  void requestRebalance() {
    minDifference = 2;
  }

  void rebalanceIfDue(Draft draft) {
    if (minDifference == Integer.MAX_VALUE) {
      return;
    }
    Map<String, Deque<Assignment>> partitionsByServer = findMovablePartitions(draft);
    double meanCost =
        Math.max(
            MIN_MEAN_COST,
            partitionsByServer.values().stream()
                .flatMap(Deque::stream)
                .mapToLong(partition -> costs.getPrimaryCost(partition.id()))
                .average()
                .orElse(0));
    ToDoubleFunction<Assignment> weigher =
        partition -> Math.max(1, costs.getPrimaryCost(partition.id()) / meanCost);
    Map<String, Double> weights = new TreeMap<>();
    partitionsByServer.forEach((server, partitions) ->
        weights.put(server, partitions.stream().mapToDouble(weigher).sum()));
    while (!weights.isEmpty()) {
      Map.Entry<String, Double> source =
          Collections.max(weights.entrySet(), Map.Entry.comparingByValue());
      Map.Entry<String, Double> target =
          Collections.min(weights.entrySet(), Map.Entry.comparingByValue());
      double difference = source.getValue() - target.getValue();
      if (difference < minDifference) {
        break;
      }
      Deque<Assignment> partitions =
          Objects.requireNonNull(partitionsByServer.get(source.getKey()));
      Assignment partition = Collections.min(partitions, Comparator.comparingDouble(weigher));
      double weight = weigher.applyAsDouble(partition);
      if (difference < weight + 1) {
        weights.remove(source.getKey());
        continue;
      }
      partitions.remove(partition);
      Assignment moved = partition.withPreferred(target.getKey());
      Objects.requireNonNull(partitionsByServer.get(target.getKey())).addLast(moved);
      source.setValue(source.getValue() - weight);
      target.setValue(target.getValue() + weight);
      draft.put(moved);
    }
    minDifference = Integer.MAX_VALUE;
  }

  /** Returns the unpinned partitions of each available server, by preference. */
  private Map<String, Deque<Assignment>> findMovablePartitions(Draft draft) {
    Map<String, Deque<Assignment>> partitionsByServer = new TreeMap<>();
    for (ServerRecord server : state.getServers()) {
      if (health.isAvailable(server.getName())) {
        partitionsByServer.put(server.getName(), new ArrayDeque<>());
      }
    }
    for (NodeRecord node : state.getNodes()) {
      if (!node.isIngestor() || node.removed() || node.definition().server() != null) {
        continue;
      }
      for (long id : node.getInstanceIds()) {
        Assignment partition = Objects.requireNonNull(draft.find(id));
        Deque<Assignment> partitions =
            partitionsByServer.getOrDefault(
                Objects.requireNonNullElse(partition.preferred(), partition.primary()),
                partitionsByServer.get(partition.primary()));
        if (partitions != null) {
          partitions.add(partition);
        }
      }
    }
    return partitionsByServer;
  }
}
