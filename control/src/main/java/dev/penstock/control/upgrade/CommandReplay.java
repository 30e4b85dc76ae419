package dev.penstock.control.upgrade;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.CommandApplier;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.GraphEdit;
import dev.penstock.control.state.PlannedEdit;
import dev.penstock.control.state.StateDelta;
import dev.penstock.control.state.StorageFormat;
import dev.penstock.control.state.StoredSnapshot;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphDelta;
import dev.penstock.protocol.Release;
import java.util.List;
import java.util.Map;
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
    switch (command) {
      case Command.CommitChange commit -> applyCommit(state, command, commit);
      case Command.CommitSourceChange change -> applyCommit(state, command, change.commit());
      case Command.Administer administration -> applyAdminCommand(state, administration);
      case Command.RecordProgress progress -> {
        progress.retiredSegments().forEach(new RepairedIds(state)::addFormerSegment);
        CommandApplier.applyCommand(state, command);
      }
      default -> CommandApplier.applyCommand(state, command);
    }
  }

  private static void applyCommit(
      ControlState state, Command command, Command.CommitChange commit) {
    List<PlannedEdit> edits =
        commit.change().view().revision() == state.getHistory().getRevision() + 1
            ? List.of(planByIngestor(state.getGraph(), commit.delta()))
            : List.of();
    Runnable apply = () -> CommandApplier.applyCommand(state, new StateDelta(), command, edits);
    if (commit.redirectBacklog()) {
      new RepairedIds(state).runRepair(false, apply);
    } else {
      apply.run();
    }
  }

  /** The flows of those releases passed through windows and sorts. */
  private static PlannedEdit planByIngestor(Graph before, GraphDelta delta) {
    Graph.Transition transition = before.apply(delta);
    Graph after = transition.graph();
    return new PlannedEdit(
        before, delta, after, GraphEdit.derive(before, delta, after, transition.flowChanges()));
  }

  private static void applyAdminCommand(ControlState state, Command.Administer stored) {
    boolean isFirstLevel = state.getFeatureLevel() == 1;
    AdminCommand command = convertCommand(stored.command(), isFirstLevel);
    Runnable apply =
        () ->
            CommandApplier.applyCommand(
                state,
                new Command.Administer(
                    stored.commandId(),
                    stored.author(),
                    stored.epochNanos(),
                    command,
                    stored.keepsReceipts()));
    switch (command) {
      case AdminCommand.RedirectBacklog _ -> new RepairedIds(state).runRepair(false, apply);
      case AdminCommand.ReprocessBacklog _ -> new RepairedIds(state).runRepair(true, apply);
      default -> apply.run();
    }
    if (isFirstLevel && state.getFeatureLevel() > 1) {
      StateConverter.markSegmentsConsumed(state);
    }
  }

  /** Adds the properties that this release requires, and removes those that level 1 ignored. */
  private static AdminCommand convertCommand(AdminCommand command, boolean isFirstLevel) {
    return switch (command) {
      case AdminCommand.RedirectBacklog redirect ->
          new AdminCommand.RedirectBacklog(
              redirect.nodeId(),
              redirect.beforeRevision(),
              redirect.destination(),
              redirect.sinkJson(),
              isFirstLevel ? null : redirect.limits(),
              "");
      case AdminCommand.ReprocessBacklog reprocess ->
          new AdminCommand.ReprocessBacklog(
              reprocess.nodeId(),
              reprocess.beforeRevision(),
              isFirstLevel || reprocess.limits() == null ? null : reprocess.limits().withHold(0),
              reprocess.consumedNumbers(),
              reprocess.allowMixedRevisions(),
              reprocess.firstRevision(),
              true,
              "",
              Map.of());
      case AdminCommand.DiscardBacklog discard when isFirstLevel ->
          new AdminCommand.DiscardBacklog(
              discard.nodeId(), discard.beforeRevision(), discard.positions());
      default -> command;
    };
  }
}
