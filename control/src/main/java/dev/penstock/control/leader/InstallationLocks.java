package dev.penstock.control.leader;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.state.ChangeRecord;
import dev.penstock.control.state.ControlState;
import dev.penstock.graph.GraphNode;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * While a replay installs its state, its junctions are reset and incomplete. So only that replay
 * may change them or let them run, until it is done or an operator has abandoned it.
 */
final class InstallationLocks {
  private final ControlState state;

  InstallationLocks(ControlState state) {
    this.state = state;
  }

  /** Returns why a change with {@code nodeIds} in scope must not commit now, or null. */
  @Nullable String findConflict(ChangeRequest request, List<String> nodeIds) {
    for (ReplayJob replay : listHolders()) {
      if (!request.id().equals(replay.getInstallationId())) {
        Set<String> lockedIds = listJunctionIds(replay);
        lockedIds.add(replay.request().nodeId());
        lockedIds.retainAll(nodeIds);
        if (!lockedIds.isEmpty()) {
          return describeLock(replay, lockedIds);
        }
      }
    }
    return null;
  }

  /** Returns why {@code author} must not run {@code command} now, or null. */
  @Nullable String findConflict(String author, AdminCommand command) {
    if (!(command instanceof AdminCommand.EmitterCommand repair)
        || (command instanceof AdminCommand.PauseEmitter pause && pause.paused())) {
      return null;
    }
    return listHolders().stream()
        .filter(replay -> !author.equals(replay.getInstallationAuthor()))
        .filter(replay -> listJunctionIds(replay).contains(repair.nodeId()))
        .findFirst()
        .map(replay -> describeLock(replay, Set.of(repair.nodeId())))
        .orElse(null);
  }

  /** A replay whose reset was refused has changed nothing. */
  private List<ReplayJob> listHolders() {
    return state.getReplays().listInstalling().stream()
        .filter(replay -> {
          ChangeRecord reset = state.getHistory().find(replay.getInstallationId());
          return reset == null || reset.view().refusal() == null;
        })
        .toList();
  }

  /**
   * Returns the junctions with keyed state or {@code correctFor} upstream of the replay's emitter.
   */
  private Set<String> listJunctionIds(ReplayJob replay) {
    Set<String> junctionIds = new HashSet<>();
    Set<String> visitedIds = new HashSet<>();
    Queue<String> queue = new ArrayDeque<>(List.of(replay.request().nodeId()));
    while (!queue.isEmpty()) {
      GraphNode node = state.getGraph().findNode(queue.remove());
      if (node != null && visitedIds.add(node.nodeId())) {
        node.inputs().forEach(input -> queue.add(input.nodeId()));
        if (node.getLogic().hasKeyedState() || node.getLogic().correctsWindows()) {
          junctionIds.add(node.nodeId());
        }
      }
    }
    return junctionIds;
  }

  private static String describeLock(ReplayJob replay, Set<String> nodeIds) {
    return "Replay %s is installing state, and has locked %s; %s"
        .formatted(
            replay.id(),
            nodeIds,
            replay.state() == ReplayJob.State.RUNNING
                ? "try again when it is done"
                : "it has failed, so resume it, or cancel it to leave the state incomplete");
  }
}
