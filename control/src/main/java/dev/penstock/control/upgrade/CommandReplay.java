package dev.penstock.control.upgrade;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.CommandApplier;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.StorageFormat;
import dev.penstock.control.state.StoredSnapshot;
import dev.penstock.protocol.Release;
import org.jspecify.annotations.Nullable;

/** Applies the commands that a release before 0.4.0 has logged, with that release's result. */
public final class CommandReplay {
  /**
   * The state as release 0.1.0 built it, which restarted no task on a repeated resume. Release
   * 0.2.0 did so also in its replay, and the commands that follow depend on it. So the first
   * registration of a later release decides which state continues.
   */
  private @Nullable ControlState firstReleaseState;

  /** Returns the state after the entry {@code bytes}, which is normally {@code state}. */
  public ControlState applyEntry(ControlState state, byte[] bytes) {
    LogEntry entry = StorageFormat.decode(LogEntry.class, bytes);
    ControlState selected = followFirstRelease(state, entry.command());
    selected.getAppliedEntries().addEntry(entry.term(), entry.sequence());
    applyCommand(selected, entry.command());
    return selected;
  }

  /** Returns the state that the release which wrote the last entry had. */
  public ControlState selectFinalState(ControlState state) {
    return firstReleaseState == null ? state : firstReleaseState;
  }

  private ControlState followFirstRelease(ControlState state, Command command) {
    AdminCommand.PauseEmitter pause =
        command instanceof Command.Administer administration
                && administration.command() instanceof AdminCommand.PauseEmitter found
            ? found
            : null;
    if (firstReleaseState == null
        && pause != null
        && state.getServers().stream()
            .allMatch(server -> server.info().release().equals(Release.UNRECORDED))) {
      firstReleaseState = StoredSnapshot.copyState(state);
    }
    ControlState original = firstReleaseState;
    if (original == null) {
      return state;
    }
    if (command instanceof Command.RegisterServer registration
        && !registration.info().release().equals(Release.UNRECORDED)) {
      firstReleaseState = null;
      return registration.keepsOriginalState() ? original : state;
    }
    if (pause == null
        || pause.paused()
        || original.findNodes(pause.nodeId()).stream().anyMatch(node -> node.repair().paused())) {
      applyCommand(original, command);
    }
    return state;
  }

  private static void applyCommand(ControlState state, Command command) {
    int featureLevel = state.getFeatureLevel();
    CommandApplier.applyCommand(state, command);
    if (featureLevel == 1 && state.getFeatureLevel() > 1) {
      StateConverter.markSegmentsConsumed(state);
    }
  }
}
