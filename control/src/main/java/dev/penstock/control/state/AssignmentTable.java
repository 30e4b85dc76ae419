package dev.penstock.control.state;

import dev.penstock.core.data.RestoreEpoch;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The assignments, with the indexes that keep placement and failover proportional to their work.
 */
public final class AssignmentTable {
  private final UpdateRecorder recorder;
  private final Map<Long, Assignment> byId = new LinkedHashMap<>();
  private final SetIndex<String, Long> idsByPrimary = new SetIndex<>();
  private final SetIndex<String, Long> idsByMember = new SetIndex<>();
  private final SetIndex<String, Long> idsByLearner = new SetIndex<>();
  private final SetIndex<Long, Long> idsByAnchor = new SetIndex<>();

  AssignmentTable(UpdateRecorder recorder) {
    this.recorder = recorder;
  }

  public @Nullable Assignment find(long id) {
    return byId.get(id);
  }

  public Assignment get(long id) {
    return Objects.requireNonNull(byId.get(id), () -> "No assignment: id=" + id);
  }

  public Collection<Assignment> getAll() {
    return Collections.unmodifiableCollection(byId.values());
  }

  /** Every assignment has the same epoch, because a new one inherits it. */
  public RestoreEpoch getRestoreEpoch() {
    return byId.isEmpty()
        ? RestoreEpoch.NONE
        : RestoreEpoch.fromGeneration(byId.values().iterator().next().generation());
  }

  public Set<Long> getIdsByPrimary(String server) {
    return idsByPrimary.get(server);
  }

  /** Returns the logs of which {@code server} holds a copy. */
  public Set<Long> getIdsByMember(String server) {
    return idsByMember.get(server);
  }

  public Set<Long> getIdsByLearner(String server) {
    return idsByLearner.get(server);
  }

  public Set<Long> getFollowerIds(long anchorId) {
    return idsByAnchor.get(anchorId);
  }

  /** Stores {@code assignment} under {@code id}, or removes that id for null. */
  void put(long id, @Nullable Assignment assignment) {
    recorder.recordUpdate(() -> new TableUpdate.SetAssignment(id, assignment));
    Assignment previous = assignment == null ? byId.remove(id) : byId.put(id, assignment);
    if (previous != null) {
      updateIndexes(previous, false);
    }
    if (assignment != null) {
      updateIndexes(assignment, true);
    }
  }

  private void updateIndexes(Assignment assignment, boolean present) {
    long id = assignment.id();
    idsByPrimary.update(assignment.primary(), id, present);
    assignment.members().getServers().forEach(server -> idsByMember.update(server, id, present));
    assignment.members().learners().forEach(server -> idsByLearner.update(server, id, present));
    if (assignment.anchorId() != 0) {
      idsByAnchor.update(assignment.anchorId(), id, present);
    }
  }
}
