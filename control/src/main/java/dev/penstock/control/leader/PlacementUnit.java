package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.AssignmentTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Primaries on one server that move together: a log, or the tasks that read one input apart from
 * it, and the tasks that follow them.
 *
 * @param roots the assignments whose preferred server decides where the unit runs
 * @param primaryCost the cost on the primary's server, following tasks included
 * @param replicaCost the cost on each other replica; 0 without a log
 */
record PlacementUnit(List<Assignment> roots, long primaryCost, long replicaCost) {
  /** Divides the primaries on {@code server} into units. */
  static Collection<PlacementUnit> findUnits(
      AssignmentTable table, CostTable costs, String server) {
    Map<Long, List<Assignment>> rootsByKey = new TreeMap<>();
    for (long id : table.getIdsByPrimary(server)) {
      Assignment assignment = table.get(id);
      Assignment anchor = table.find(assignment.anchorId());
      if (anchor == null || !isFollowing(assignment, anchor)) {
        long key = assignment.isLog() ? id : -assignment.anchorId();
        rootsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(assignment);
      }
    }
    return rootsByKey.values().stream()
        .map(roots ->
            new PlacementUnit(
                roots,
                roots.stream().mapToLong(root -> sumCosts(table, costs, root)).sum(),
                costs.getReplicaCost(roots.getFirst().id())))
        .toList();
  }

  /** Returns whether {@code assignment} is a task that moves when {@code anchor} does. */
  private static boolean isFollowing(Assignment assignment, Assignment anchor) {
    return !assignment.isLog()
        && assignment.primary().equals(anchor.primary())
        && !assignment.primary().equals(assignment.preferred());
  }

  private static long sumCosts(AssignmentTable table, CostTable costs, Assignment root) {
    long cost = 0;
    List<Assignment> pending = new ArrayList<>(List.of(root));
    while (!pending.isEmpty()) {
      Assignment anchor = pending.removeLast();
      cost += costs.getPrimaryCost(anchor.id());
      for (long id : table.getFollowerIds(anchor.id())) {
        if (id != root.id() && isFollowing(table.get(id), anchor)) {
          pending.add(table.get(id));
        }
      }
    }
    return cost;
  }

  Assignment getFirstRoot() {
    return roots.getFirst();
  }

  /** Returns whether a move to {@code server} must first copy the unit's log there. */
  boolean needsCopy(String server) {
    return getFirstRoot().isLog() && !getFirstRoot().members().replicas().contains(server);
  }

  /** Returns the cost that a move takes from the primary's server, which keeps a replica. */
  long getRemovedCost() {
    return primaryCost - replicaCost;
  }

  /** Returns the cost that a move adds to {@code target}. */
  long getAddedCost(String target) {
    return needsCopy(target) ? primaryCost : primaryCost - replicaCost;
  }
}
