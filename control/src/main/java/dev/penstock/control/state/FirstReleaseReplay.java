package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.protocol.Release;
import org.jspecify.annotations.Nullable;

/**
 * Replays the commands of release 0.1.0 a second time, as that release applied them. It restarted
 * no task on a repeated resume. Release 0.2.0 did so also in its replay, and the commands that
 * follow depend on it. So the first registration of a later release decides which state continues.
 */
public final class FirstReleaseReplay {
  private @Nullable ControlState original;

  /** Returns the state to which {@code command} applies, which is normally {@code state}. */
  public ControlState selectState(ControlState state, Command command) {
    if (original == null
        && command instanceof Command.Administer administration
        && administration.command() instanceof AdminCommand.PauseEmitter
        && state.getServers().stream()
            .allMatch(server -> server.info().release().equals(Release.UNRECORDED))) {
      original = StoredSnapshot.restoreState(StoredSnapshot.captureState(state).get());
      original.restartsOnResume = false;
    }
    ControlState candidate = original;
    if (candidate == null) {
      return state;
    }
    if (command instanceof Command.RegisterServer registration
        && !registration.info().release().equals(Release.UNRECORDED)) {
      original = null;
      candidate.restartsOnResume = true;
      return registration.keepsOriginalState() ? candidate : state;
    }
    CommandApplier.applyCommand(candidate, command);
    return state;
  }

  /** Returns the state that a snapshot must hold. */
  public ControlState selectSnapshotState(ControlState state) {
    return original == null ? state : original;
  }
}
