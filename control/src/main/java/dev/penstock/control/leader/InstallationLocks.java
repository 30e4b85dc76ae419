package dev.penstock.control.leader;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.Installations;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * While a replay installs its state, its junctions are reset and incomplete. So only that replay
 * may change them or let them run, until it is done or an operator has abandoned it.
 */
final class InstallationLocks {
  private final ControlState state;
  private final Installations installations;

  InstallationLocks(ControlState state) {
    this.state = state;
    installations = new Installations(state);
  }

  /** Returns why a change with {@code nodeIds} in scope must not commit now, or null. */
  @Nullable String findConflict(ChangeRequest request, List<String> nodeIds) {
    for (ReplayJob replay : state.getReplays().copyAll()) {
      if (request.id().equals(replay.getInstallationId())
          && (!replay.isInstalling() || replay.isAbandoned())) {
        return "Replay %s no longer holds its junctions".formatted(replay.id());
      }
    }
    for (ReplayJob replay : installations.listHolders()) {
      if (!request.id().equals(replay.getInstallationId())) {
        Set<String> lockedIds = installations.listJunctionIds(replay);
        lockedIds.add(replay.request().nodeId());
        lockedIds.retainAll(nodeIds);
        if (!lockedIds.isEmpty()) {
          return Installations.describeLock(replay, lockedIds);
        }
      }
    }
    return null;
  }

  /** Returns why {@code command} must not run now, or null. */
  @Nullable String findConflict(AdminCommand command) {
    if (!(command instanceof AdminCommand.EmitterCommand repair)
        || (command instanceof AdminCommand.PauseEmitter pause && pause.paused())) {
      return null;
    }
    return installations.listHolders().stream()
        .filter(replay -> installations.listJunctionIds(replay).contains(repair.nodeId()))
        .findFirst()
        .map(replay -> Installations.describeLock(replay, Set.of(repair.nodeId())))
        .orElse(null);
  }
}
