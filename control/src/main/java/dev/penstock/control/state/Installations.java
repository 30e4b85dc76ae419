package dev.penstock.control.state;

import dev.penstock.control.api.ReplayJob;
import dev.penstock.graph.GraphNode;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which junctions the replays with {@code installState} hold, and which of those may run. */
public final class Installations {
  private final ControlState state;

  public Installations(ControlState state) {
    this.state = state;
  }

  /**
   * Returns why {@code replay} must not install its state now, or null. With {@code
   * includesRunning}, an installation also counts while it builds its state or delivers.
   */
  public @Nullable String findInstallationConflict(ReplayJob replay, boolean includesRunning) {
    if (!replay.request().installState()) {
      return null;
    }
    Stream<ReplayJob> running =
        state.getReplays().listRunning().stream()
            .filter(other -> includesRunning && other.request().installState());
    for (ReplayJob other : Stream.concat(listHolders().stream(), running).toList()) {
      Set<String> sharedIds = listJunctionIds(replay);
      sharedIds.retainAll(listJunctionIds(other));
      if (!other.id().equals(replay.id()) && !sharedIds.isEmpty()) {
        return describeLock(other, sharedIds);
      }
    }
    return null;
  }

  /** Returns why {@code replay} must not be resumed, or cancelled, or null. */
  public @Nullable String findSwitchConflict(ReplayJob replay, boolean isRunning) {
    if (replay.state() == ReplayJob.State.DONE) {
      return null;
    }
    if (!isRunning) {
      return replay.isInstalling() && replay.state() == ReplayJob.State.RUNNING
          ? "The replay is installing its state, and cannot be cancelled: id=" + replay.id()
          : null;
    }
    if (replay.isAbandoned() || replay.isRefused()) {
      return "%s, so start a new replay: id=%s"
          .formatted(
              replay.isRefused() ? "The replay was refused" : "The installation was cancelled",
              replay.id());
    }
    return replay.state() == ReplayJob.State.RUNNING || replay.isInstalling()
        ? null
        : findInstallationConflict(replay, true);
  }

  /** Returns false if the live junctions still have their own state. */
  boolean mayHaveReset(ReplayJob replay) {
    ChangeRecord reset = state.getHistory().find(replay.getInstallationId());
    return reset == null
        ? state.getHistory().getOldestRevision() > replay.request().revision()
        : reset.view().refusal() == null;
  }

  /** Returns whether a change is the reset of an installation that was cancelled meanwhile. */
  boolean isAbandonedReset(String changeId) {
    return state.getReplays().copyAll().stream()
        .anyMatch(replay -> replay.isAbandoned() && replay.getInstallationId().equals(changeId));
  }

  /** A replay whose reset was refused has changed nothing. */
  public List<ReplayJob> listHolders() {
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
  public Set<String> listJunctionIds(ReplayJob replay) {
    Set<String> junctionIds = new TreeSet<>();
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

  public static String describeLock(ReplayJob replay, Set<String> nodeIds) {
    return "Replay %s is installing state, and has locked %s; %s"
        .formatted(
            replay.id(),
            nodeIds,
            replay.state() == ReplayJob.State.RUNNING
                ? "try again when it is done"
                : replay.isCancelling()
                    ? "it has failed, so resume it, or cancel it again to leave the state incomplete"
                    : "it has failed, so resume or cancel it");
  }
}
