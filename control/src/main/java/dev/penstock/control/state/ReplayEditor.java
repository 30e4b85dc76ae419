package dev.penstock.control.state;

import com.google.common.collect.Sets;
import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.RepairEvent;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Applies the commands of replays. An installation holds its junctions exactly while its part is in
 * the phase {@code INSTALLING}, so the hold is fenced like any report.
 */
final class ReplayEditor {
  private final ControlState state;
  private final BacklogEditor backlogs;

  ReplayEditor(ControlState state, BacklogEditor backlogs) {
    this.state = state;
    this.backlogs = backlogs;
  }

  void switchReplay(Command.SwitchReplay command) {
    ReplayJob replay = state.replays.findReplay(command.replayId());
    if (replay == null
        || state.access.hasCommand(command.commandId())
        || new Installations(state).findSwitchConflict(replay, command.isRunning()) != null) {
      return;
    }
    boolean mayHaveReset = new Installations(state).mayHaveReset(replay);
    state.replays.switchReplay(command, state.history.getRevision(), mayHaveReset);
    if (Objects.requireNonNull(state.replays.findReplay(replay.id())).isAbandoned()
        && !replay.isAbandoned()
        && !mayHaveReset) {
      setHold(replay, false);
    }
    state.access.addAuditRecord(
        command.commandId(),
        new AuditRecord(
            command.epochNanos(),
            command.author(),
            "%s replay %s of %s"
                .formatted(
                    command.isRunning() ? "resume" : "cancel",
                    replay.id(),
                    replay.request().nodeId()),
            false));
  }

  void advanceReplay(Command.AdvanceReplay command) {
    ReplayJob before = state.replays.findReplay(command.job().replayId());
    if (before == null || !before.isRunning(command.job())) {
      return;
    }
    ReplayPart part = command.part();
    if (part.phase() == ReplayPart.Phase.INSTALLING && !before.isInstalling()) {
      String conflict = new Installations(state).findInstallationConflict(before, false);
      if (conflict != null) {
        part = before.parts().get(command.job().partIndex()).withError(conflict);
      }
    }
    ReplayJob replay = state.replays.advanceReplay(command.job(), part, command.epochNanos());
    updateHold(before, replay);
    if (replay.hasState() && replay.isVerified() && !before.isVerified()) {
      recordEvent(RepairEvent.Kind.REPLAY_STARTED, replay, command.epochNanos());
    }
    if (replay.hasState() && replay.isApplied() && !before.isApplied()) {
      recordEvent(RepairEvent.Kind.REPLAY_APPLIED, replay, command.epochNanos());
    }
  }

  /** Makes an operator's pause outlast the hold of an installation. */
  void recordPause(String nodeId) {
    for (ReplayJob replay : state.replays.listInstalling()) {
      if (new Installations(state).listJunctionIds(replay).contains(nodeId)
          && !replay.pausedNodeIds().contains(nodeId)) {
        setPausedNodeIds(replay, Sets.union(Set.copyOf(replay.pausedNodeIds()), Set.of(nodeId)));
      }
    }
  }

  private void updateHold(ReplayJob before, ReplayJob replay) {
    if (!before.isInstalling() && !replay.isInstalling()) {
      return;
    }
    Set<String> junctionIds = new Installations(state).listJunctionIds(replay);
    if (!before.isInstalling()) {
      setPausedNodeIds(replay, Sets.filter(junctionIds, this::isPaused));
    }
    setHold(replay, replay.isInstalling());
  }

  private void setHold(ReplayJob replay, boolean isHeld) {
    for (String nodeId : new Installations(state).listJunctionIds(replay)) {
      if (isHeld
          ? !isPaused(nodeId)
          : isPaused(nodeId) && !replay.pausedNodeIds().contains(nodeId)) {
        backlogs.runCommand(new AdminCommand.PauseEmitter(nodeId, isHeld));
      }
    }
  }

  private boolean isPaused(String nodeId) {
    return Objects.requireNonNull(state.findNode(nodeId)).repair().paused();
  }

  private void setPausedNodeIds(ReplayJob replay, Set<String> nodeIds) {
    List<String> sortedIds = nodeIds.stream().sorted().toList();
    state.replays.setReplay(replay.id(), replay.withPausedNodeIds(sortedIds));
  }

  private void recordEvent(RepairEvent.Kind kind, ReplayJob replay, long epochNanos) {
    state.history.addRepair(
        replay.request().revision(), RepairEvent.fromReplay(kind, replay, epochNanos));
  }
}
