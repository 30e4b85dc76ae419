package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.AssignmentTable;
import dev.penstock.slice.SliceItem;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Assignments that are about to be proposed, laid over the committed ones. */
final class Draft {
  private final AssignmentTable table;
  private final CostTable costs;
  private final Map<Long, Assignment> updates = new LinkedHashMap<>();
  private final Map<String, Integer> primaryDeltas = new HashMap<>();
  private final Map<String, Integer> partitionCounts = new HashMap<>();
  private final Map<String, Integer> memberDeltas = new HashMap<>();
  private final Map<String, Integer> learnerDeltas = new HashMap<>();
  private final Map<Long, Integer> followerDeltas = new HashMap<>();
  private final Map<String, Map<String, Integer>> peerLogCounts = new HashMap<>();
  private final Map<String, Long> serverCosts = new HashMap<>();
  private long meanPrimaryCost = -1;

  Draft(AssignmentTable table, CostTable costs) {
    this.table = table;
    this.costs = costs;
  }

  @Nullable Assignment find(long id) {
    Assignment update = updates.get(id);
    return update != null ? update : table.find(id);
  }

  boolean isUpdated(long id) {
    return updates.containsKey(id);
  }

  List<Assignment> getUpdates() {
    return List.copyOf(updates.values());
  }

  /** Returns the servers that replicate logs of {@code primary}, with the number of those logs. */
  Map<String, Integer> getPeerLogCounts(String primary) {
    return peerLogCounts.computeIfAbsent(
        primary,
        _ -> {
          Map<String, Integer> counts = new TreeMap<>();
          table.getIdsByPrimary(primary).forEach(id -> addPeers(counts, table.get(id), 1));
          return counts;
        });
  }

  /** Returns the measured cost of the server's primaries and replicas. */
  long getCost(String server) {
    return serverCosts.computeIfAbsent(server, costs::computeServerCost);
  }

  long getMeanPrimaryCost() {
    if (meanPrimaryCost < 0) {
      meanPrimaryCost = costs.computeMeanCost();
    }
    return meanPrimaryCost;
  }

  int getPrimaryCount(String server) {
    return table.getIdsByPrimary(server).size() + primaryDeltas.getOrDefault(server, 0);
  }

  /** Returns the number of ingestor partitions whose primary is {@code server}. */
  int getPartitionCount(String server) {
    return partitionCounts.computeIfAbsent(
        server,
        _ ->
            (int)
                table.getIdsByPrimary(server).stream()
                    .map(table::get)
                    .filter(Draft::isPartition)
                    .count());
  }

  int getMemberCount(String server) {
    return table.getIdsByMember(server).size() + memberDeltas.getOrDefault(server, 0);
  }

  int getLearnerCount(String server) {
    return table.getIdsByLearner(server).size() + learnerDeltas.getOrDefault(server, 0);
  }

  int getFollowerCount(long anchorId) {
    return table.getFollowerIds(anchorId).size() + followerDeltas.getOrDefault(anchorId, 0);
  }

  void put(Assignment assignment) {
    Assignment previous = find(assignment.id());
    if (previous != null) {
      addCounts(previous, -1);
    }
    addCounts(assignment, 1);
    updates.put(assignment.id(), assignment);
  }

  private static boolean isPartition(Assignment assignment) {
    return assignment.isLog()
        && assignment.anchorId() == 0
        && assignment.id() > SliceItem.DEAD_LETTER_LOG_COUNT;
  }

  private static void addPeers(Map<String, Integer> counts, Assignment assignment, int delta) {
    for (String server : assignment.members().getServers()) {
      if (!server.equals(assignment.primary())) {
        counts.merge(server, delta, (a, b) -> a + b == 0 ? null : a + b);
      }
    }
  }

  private void addCounts(Assignment assignment, int delta) {
    String primary = assignment.primary();
    if (assignment.isLog()) {
      addPeers(getPeerLogCounts(primary), assignment, delta);
    }
    long movedCost = costs.getPrimaryCost(assignment.id()) - costs.getReplicaCost(assignment.id());
    if (movedCost != 0) {
      serverCosts.put(primary, getCost(primary) + delta * movedCost);
    }
    if (isPartition(assignment)) {
      partitionCounts.put(assignment.primary(), getPartitionCount(assignment.primary()) + delta);
    }
    primaryDeltas.merge(assignment.primary(), delta, Integer::sum);
    followerDeltas.merge(assignment.anchorId(), delta, Integer::sum);
    assignment.members().getServers().forEach(s -> memberDeltas.merge(s, delta, Integer::sum));
    assignment.members().learners().forEach(s -> learnerDeltas.merge(s, delta, Integer::sum));
  }
}
