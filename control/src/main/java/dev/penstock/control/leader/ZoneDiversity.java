package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.ServerRecord;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the logs that have two replicas in one zone and none in a zone with a stable server. */
final class ZoneDiversity {
  private final ControlState state;
  private final ServerHealth health;
  private Set<String> stableZones = Set.of();

  ZoneDiversity(ControlState state, ServerHealth health) {
    this.state = state;
    this.health = health;
  }

  /**
   * Updates the set of zones with a stable server. If it has a new zone, returns the ids of the
   * logs that can gain a zone; otherwise it reads no assignment and returns none.
   */
  List<Long> refreshZones() {
    Set<String> previousZones = stableZones;
    stableZones =
        state.getServers().stream()
            .filter(server -> health.isStable(server.getName(), 0))
            .map(ServerRecord::getZone)
            .collect(Collectors.toSet());
    if (previousZones.containsAll(stableZones)) {
      return List.of();
    }
    return state.getAssignments().getAll().stream()
        .filter(assignment -> assignment.isLog() && canGainZone(assignment))
        .map(Assignment::id)
        .toList();
  }

  /** Returns whether another replica of {@code log} is in the zone of {@code replica}. */
  boolean sharesZone(Assignment log, String replica) {
    String zone = state.getServer(replica).getZone();
    return log.members().replicas().stream()
        .anyMatch(other -> !other.equals(replica) && state.getServer(other).getZone().equals(zone));
  }

  boolean canGainZone(Assignment log) {
    List<String> replicas = log.members().replicas();
    Set<String> zones =
        replicas.stream()
            .map(server -> state.getServer(server).getZone())
            .collect(Collectors.toSet());
    return zones.size() < replicas.size() && !zones.containsAll(stableZones);
  }
}
