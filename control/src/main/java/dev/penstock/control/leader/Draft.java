package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.AssignmentTable;
import dev.penstock.slice.SliceItem;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Assignments that are about to be proposed, laid over the committed ones. */
final class Draft {
  private final AssignmentTable table;
  private final Map<Long, Assignment> updates = new LinkedHashMap<>();
  private final Map<String, Integer> primaryDeltas = new HashMap<>();
  private final Map<String, Integer> partitionCounts = new HashMap<>();
  private final Map<String, Integer> memberDeltas = new HashMap<>();
  private final Map<String, Integer> learnerDeltas = new HashMap<>();
  private final Map<Long, Integer> followerDeltas = new HashMap<>();

  private final Map<String, List<String>> draftedReplicas = new HashMap<>();

  Draft(AssignmentTable table) {
    this.table = table;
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

  /** Returns the replicas of some log whose primary is {@code server}; none if it has no log. */
  List<String> getReplicasLedBy(String server) {
    List<String> drafted = draftedReplicas.get(server);
    return drafted != null
        ? drafted
        : table.getIdsByPrimary(server).stream()
            .map(id -> table.get(id).members().replicas())
            .filter(replicas -> !replicas.isEmpty())
            .findFirst()
            .orElse(List.of());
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
    if (!assignment.members().replicas().isEmpty()) {
      draftedReplicas.put(assignment.primary(), assignment.members().replicas());
    }
  }

  private static boolean isPartition(Assignment assignment) {
    return assignment.isLog()
        && assignment.anchorId() == 0
        && assignment.id() > SliceItem.DEAD_LETTER_LOG_COUNT;
  }

  private void addCounts(Assignment assignment, int delta) {
    if (isPartition(assignment)) {
      partitionCounts.put(assignment.primary(), getPartitionCount(assignment.primary()) + delta);
    }
    primaryDeltas.merge(assignment.primary(), delta, Integer::sum);
    followerDeltas.merge(assignment.anchorId(), delta, Integer::sum);
    assignment.members().getServers().forEach(s -> memberDeltas.merge(s, delta, Integer::sum));
    assignment.members().learners().forEach(s -> learnerDeltas.merge(s, delta, Integer::sum));
  }
}
