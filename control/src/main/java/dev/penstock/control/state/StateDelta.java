package dev.penstock.control.state;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeSet;

/** The keys of what one command has changed. */
public record StateDelta(
    Set<String> servers,
    Set<Long> assignmentIds,
    Set<Long> nodeKeys,
    Set<FlowId> flowIds,
    Set<Long> pendingRevisions,
    Set<String> tokenHashes) {
  public StateDelta() {
    this(
        new TreeSet<>(),
        new TreeSet<>(),
        new TreeSet<>(),
        new TreeSet<>(),
        new TreeSet<>(),
        new LinkedHashSet<>());
  }
}
