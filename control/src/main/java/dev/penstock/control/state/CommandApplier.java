package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.TrustPolicy;
import dev.penstock.graph.FlowNode;
import dev.penstock.protocol.Release;
import dev.penstock.slice.SliceItem;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Decides the effect of one command, and writes it to the leader's {@link SpeculativeState}. */
public final class CommandApplier {
  private final ControlState state;
  private final StateDelta delta;
  private final AssignmentEditor assignments;
  private final RevisionEditor revisions;

  private CommandApplier(ControlState state, StateDelta delta) {
    this.state = state;
    this.delta = delta;
    this.assignments = new AssignmentEditor(state, delta);

    this.revisions = new RevisionEditor(state, delta, assignments);
  }

  /** Applies {@code command} and returns what it has changed. */
  public static StateDelta applyCommand(ControlState state, Command command) {
    StateDelta delta = new StateDelta();
    applyCommand(state, delta, command, List.of());
    return delta;
  }

  /** Has the same result with any {@code plannedEdits}, which only save time. */
  public static void applyCommand(
      ControlState state, StateDelta delta, Command command, List<PlannedEdit> plannedEdits) {
    CommandApplier applier = new CommandApplier(state, delta);
    switch (command) {
      case Command.RegisterServer registration -> applier.registerServer(registration);
      case Command.Reassign reassignment -> applier.applyReassignment(reassignment);
      case Command.CommitChange commit -> applier.commitChange(commit, List.of(), plannedEdits);
      case Command.CommitSourceChange change ->
          applier.commitChange(change.commit(), change.edits(), plannedEdits);
      case Command.ReleaseSource release -> applier.revisions.releaseSource(release.source());
      case Command.ReleaseParents(List<Long> keys) ->
          keys.forEach(key -> applier.revisions.releaseNode(key, true));
      case Command.ReleaseState(List<Long> keys) -> keys.forEach(applier.revisions::releaseState);
      case Command.ReleaseReceipts(List<Long> keys) ->
          keys.forEach(applier.revisions::releaseReceipts);
      case Command.ReserveCluster(long restoreId) -> applier.reserveCluster(restoreId);
      case Command.CancelReservation(long restoreId) -> {
        if (state.getRestoreId() == restoreId) {
          state.setRestoreId(0);
        }
      }
      case Command.RecordColdRestore restore ->
          RestoreEditor.recordColdRestore(state, applier.assignments, restore);
      case Command.UpdateGuard(long revision, var guard) ->
          Guards.updateGuard(state.history, revision, guard);
      case Command.AddReplay addition -> state.replays.addReplay(addition);
      case Command.SwitchReplay change -> applier.createReplayEditor().switchReplay(change);
      case Command.AdvanceReplay progress -> applier.createReplayEditor().advanceReplay(progress);
      case Command.RecordLoss loss -> applier.recordLoss(loss);
      case Command.RefuseChange refusal -> applier.refuseChange(refusal.change());
      case Command.RecordProgress progress -> applier.recordProgress(progress);
      case Command.Administer administration -> applier.applyAdminCommand(administration);
    }
    // A change that was prepared before a restore began makes that restore fail.
    if (state.getRestoreId() != 0 && state.history.getRevision() > 0) {
      state.setRestoreId(0);
    }
  }

  /** Commits a change if the partitions that must be idle still are, and keeps them so. */
  private void commitChange(
      Command.CommitChange commit, List<SourceEdit> sourceEdits, List<PlannedEdit> plannedEdits) {
    Map<Long, Long> generations = commit.idleGenerationsByPartitionId();
    for (Map.Entry<Long, Long> idle : generations.entrySet()) {
      Assignment partition = state.assignments.find(idle.getKey());
      if (partition == null || partition.generation() != idle.getValue()) {
        return;
      }
    }
    long revision = state.history.getRevision() + 1;
    revisions.commitChange(commit, sourceEdits, plannedEdits);
    PendingRecord change = state.findPendingChange(revision);
    if (change != null && !generations.isEmpty()) {
      state.addPendingChange(
          change.withIdleKeys(
              generations.keySet().stream()
                  .map(FlowNode::getNodeKey)
                  .distinct()
                  .sorted()
                  .toList()));
    }
  }

  private void reserveCluster(long restoreId) {
    if (state.history.getRevision() == 0) {
      state.setRestoreId(restoreId);
      List.copyOf(state.assignments.getAll())
          .forEach(log -> assignments.removeAssignment(log.id()));
    }
  }

  private void registerServer(Command.RegisterServer registration) {
    Release release = registration.info().release();
    if (!FeatureLevels.mayRegister(state, release)) {
      return;
    }
    if (state.getServers().isEmpty()) {
      state.setIdentity(
          Math.max(state.featureLevel, release.maxFeatureLevel()),
          state.historyId == 0 ? registration.historyId() : state.historyId);
    }
    String name = registration.info().name();
    ServerRecord previous = state.findServer(name);
    boolean draining = previous != null && previous.draining();
    putServer(
        new ServerRecord(registration.info(), registration.incarnation(), true, draining, false));
    if (previous != null && previous.incarnation() != registration.incarnation()) {
      Set<Long> ids = new LinkedHashSet<>(state.assignments.getIdsByPrimary(name));
      if (previous.info().getShardCount() != registration.info().getShardCount()) {
        // A replica keeps one address for a whole generation.
        ids.addAll(state.assignments.getIdsByMember(name));
      }
      for (long id : ids) {
        Assignment assignment = state.assignments.get(id);
        assignments.updateAssignment(assignment.withPrimary(assignment.primary()));
      }
    }
  }

  private void applyReassignment(Command.Reassign reassignment) {
    reassignment
        .downIncarnations()
        .forEach((name, incarnation) -> {
          ServerRecord server = state.findServer(name);
          if (server != null && server.up() && server.incarnation() == incarnation) {
            putServer(
                new ServerRecord(server.info(), incarnation, false, server.draining(), false));
          }
        });
    for (Assignment assignment : reassignment.assignments()) {
      if (!assignments.hasKnownServers(assignment)) {
        continue;
      }
      Assignment current = state.assignments.find(assignment.id());
      if (current == null
          && assignment.id() <= SliceItem.DEAD_LETTER_LOG_COUNT
          && state.getRestoreId() == 0) {
        assignments.addAssignment(assignment);
      } else if (current != null && current.version() == assignment.version()) {
        assignments.updateAssignment(assignment);
      }
    }
  }

  private void recordLoss(Command.RecordLoss loss) {
    Assignment log = state.assignments.find(loss.logId());
    if (log != null && log.generation() == loss.generation()) {
      new LossEditor(state, delta, assignments).recordLosses(List.of(log.id()));
    }
  }

  private void refuseChange(ChangeRecord change) {
    if (!state.history.isIdTaken(change.view().id())) {
      state.history.add(change);
    }
  }

  private void recordProgress(Command.RecordProgress progress) {
    progress.activeNanosByRevision().forEach(revisions::activateRevision);
    revisions.retireSegments(progress.retiredSegments());
    progress.gateTimes().forEach(state.history::addGateTime);
    progress.splits().forEach(state.history::addSplit);
  }

  private void applyAdminCommand(Command.Administer administration) {
    AdminCommand command = administration.command();
    if (state.access.hasCommand(administration.commandId())
        || AdminValidator.findFailure(state, command) != null) {
      return;
    }
    String action = runAdminCommand(administration);
    state.access.addAuditRecord(
        administration.commandId(),
        new AuditRecord(
            administration.epochNanos(),
            administration.author(),
            action,
            command instanceof AdminCommand.RecordRefusal));
  }

  /** Returns the text of the audit record. */
  private String runAdminCommand(Command.Administer administration) {
    AdminCommand command = administration.command();
    long commandId = administration.commandId();
    long epochNanos = administration.epochNanos();
    return switch (command) {
      case AdminCommand.DrainServer(String name, boolean draining) -> {
        ServerRecord old = state.getServer(name);
        putServer(new ServerRecord(old.info(), old.incarnation(), old.up(), draining, old.lost()));
        yield (draining ? "drain server " : "stop draining server ") + name;
      }
      case AdminCommand.DeclareServerLost(String name, List<Long> stoppedLogIds) -> {
        ServerRecord old = state.getServer(name);
        LossEditor losses = new LossEditor(state, delta, assignments);
        if (old.up()) {
          losses.acceptDamagedReplicas(name, stoppedLogIds);
        } else {
          putServer(new ServerRecord(old.info(), old.incarnation(), false, old.draining(), true));
          losses.recordLosses(stoppedLogIds);
        }
        yield "declare server " + name + " lost";
      }
      case AdminCommand.DecommissionServer(String name) -> {
        state.removeServer(name);
        delta.servers().add(name);
        yield "decommission server " + name;
      }
      case AdminCommand.MovePrimary(String nodeId, int instanceIndex, String server) -> {
        long id = Objects.requireNonNull(state.findNode(nodeId)).getKey() + instanceIndex;
        assignments.updateAssignment(state.assignments.get(id).withPreferred(server));
        yield "move instance " + instanceIndex + " of " + nodeId + " to " + server;
      }
      case AdminCommand.Rebalance _ -> "rebalance";
      case AdminCommand.FinalizeUpgrade _ -> {
        state.setIdentity(FeatureLevels.findNewestLevel(state), state.historyId);
        state.getServers().forEach(server -> delta.servers().add(server.getName()));
        yield "finalize the upgrade at feature level " + state.featureLevel;
      }
      case AdminCommand.RecordAction(String action) -> action;
      case AdminCommand.RecordRefusal(String detail) -> detail;
      case AdminCommand.EmitterCommand repair -> {
        if (repair instanceof AdminCommand.PauseEmitter pause && pause.paused()) {
          createReplayEditor().recordPause(pause.nodeId());
        }
        BacklogEditor backlogs = new BacklogEditor(state, delta, assignments, revisions, commandId);
        backlogs.recordEvent(repair, epochNanos);
        yield backlogs.runCommand(repair);
      }
      case AdminCommand.ForceActivation(long revision) -> {
        revisions.forceActivation(revision, epochNanos, administration.keepsReceipts());
        yield "force activation of revision " + revision;
      }
      case AdminCommand.AbandonSource(String nodeId) -> {
        state.removedSources.findByNodeId(nodeId).forEach(revisions::releaseSource);
        yield "abandon the removed source of " + nodeId;
      }
      case AdminCommand.ExtendTrust(TrustPolicy addition) -> {
        state.access.extendTrust(addition);
        yield "trust %d further authorities, and revoke the certificates %s"
            .formatted(addition.authorities().size(), addition.revokedFingerprints());
      }
      case AdminCommand.TokenCommand edit -> TokenCommands.runCommand(state.access, delta, edit);
    };
  }

  private ReplayEditor createReplayEditor() {
    return new ReplayEditor(state, new BacklogEditor(state, delta, assignments, revisions, 0));
  }

  private void putServer(ServerRecord server) {
    state.putServer(server);
    delta.servers().add(server.getName());
  }
}
