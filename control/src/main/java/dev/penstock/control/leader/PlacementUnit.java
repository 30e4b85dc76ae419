package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.AssignmentTable;
import dev.penstock.control.state.ControlState;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import tools.jackson.databind.json.JsonMapper;

/**
 * Primaries on one server that move together: a log, or the tasks that read one input apart from
 * it, and the tasks that follow them.
 *
 * @param roots the assignments whose preferred server decides where the unit runs
 * @param ids the roots and the tasks that follow them
 * @param primaryCost the cost on the primary's server, following tasks included
 * @param replicaCost the cost on each other replica; 0 without a log
 */
record PlacementUnit(List<Assignment> roots, List<Long> ids, long primaryCost, long replicaCost) {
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
    List<PlacementUnit> units = new ArrayList<>();
    for (List<Assignment> roots : rootsByKey.values()) {
      List<Long> ids = collectIds(table, roots);
      units.add(
          new PlacementUnit(
              roots,
              ids,
              ids.stream().mapToLong(costs::getPrimaryCost).sum(),
              costs.getReplicaCost(roots.getFirst().id())));
    }
    return units;
  }

  /** Returns whether {@code assignment} is a task that moves when {@code anchor} does. */
  private static boolean isFollowing(Assignment assignment, Assignment anchor) {
    return !assignment.isLog()
        && assignment.primary().equals(anchor.primary())
        && !assignment.primary().equals(assignment.preferred());
  }

  private static List<Long> collectIds(AssignmentTable table, List<Assignment> roots) {
    Set<Long> ids = new LinkedHashSet<>();
    List<Assignment> pending = new ArrayList<>(roots);
    while (!pending.isEmpty()) {
      Assignment anchor = pending.removeLast();
      if (ids.add(anchor.id())) {
        pending.addAll(listFollowers(table, anchor));
      }
    }
    return List.copyOf(ids);
  }

  private static List<Assignment> listFollowers(AssignmentTable table, Assignment anchor) {
    return table.getFollowerIds(anchor.id()).stream()
        .map(table::get)
        .filter(follower -> isFollowing(follower, anchor))
        .toList();
  }

  /** Returns what can move without closing a sink's connection: the unit, only its log, or none. */
  Optional<PlacementUnit> excludeEmitters(ControlState state, CostTable costs) {
    if (ids.stream()
        .map(id -> state.getNode(FlowNode.getNodeKey(id)).definition().kind())
        .noneMatch(NodeKind.EMITTER::equals)) {
      return Optional.of(this);
    }
    long rootId = getFirstRoot().id();
    return getFirstRoot().isLog()
        ? Optional.of(
            new PlacementUnit(roots, List.of(rootId), costs.getPrimaryCost(rootId), replicaCost))
        : Optional.empty();
  }

  /** Returns the tasks that follow the first root and are not part of the unit. */
  List<Assignment> listExcludedFollowers(AssignmentTable table) {
    return listFollowers(table, getFirstRoot()).stream()
        .filter(follower -> !ids.contains(follower.id()))
        .toList();
  }

  /**
   * Returns whether a successor would pause the flow for long, or could miss messages: it would
   * have to load a lookup table, or to subscribe to an external source.
   */
  boolean hasSlowStart(ControlState state) {
    return ids.stream()
        .map(id -> state.getNode(FlowNode.getNodeKey(id)).definition().definitionJson())
        .map(JsonMapper.shared()::readTree)
        .anyMatch(json ->
            json.has("source")
                || json.path("steps").valueStream().anyMatch(step -> step.has("lookup")));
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
