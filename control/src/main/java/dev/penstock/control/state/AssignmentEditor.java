package dev.penstock.control.state;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Writes assignments on behalf of one command. */
final class AssignmentEditor {
  private final ControlState state;
  private final StateDelta delta;

  AssignmentEditor(ControlState state, StateDelta delta) {
    this.state = state;
    this.delta = delta;
  }

  /** Returns false if a server was decommissioned after the leader chose it. */
  boolean hasKnownServers(Assignment assignment) {
    return state.findServer(assignment.primary()) != null
        && assignment.members().getServers().stream()
            .allMatch(name -> state.findServer(name) != null);
  }

  /** Adds an assignment, whose replicas become founders in their registered incarnations. */
  void addAssignment(Assignment assignment) {
    List<String> replicas = assignment.members().replicas();
    Map<String, Long> founders = new TreeMap<>();
    replicas.forEach(name -> founders.put(name, state.getServer(name).incarnation()));
    updateAssignment(
        assignment.withMembers(
            new Assignment.Members(replicas, List.of(), List.of(), founders, 0)));
  }

  void updateAssignment(Assignment assignment) {
    state.assignments.put(assignment.id(), assignment.withNextVersion());
    delta.assignmentIds().add(assignment.id());
  }

  void removeAssignment(long id) {
    state.assignments.put(id, null);
    delta.assignmentIds().add(id);
  }
}
