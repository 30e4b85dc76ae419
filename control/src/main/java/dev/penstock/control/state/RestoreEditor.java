package dev.penstock.control.state;

import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.RestoredInstance;
import dev.penstock.control.api.TrustPolicy;
import java.util.List;
import java.util.Map;

/** Starts and finishes the restore of a backup on behalf of one command. */
final class RestoreEditor {
  private final ControlState state;
  private final StateDelta delta;
  private final AssignmentEditor assignments;

  RestoreEditor(ControlState state, StateDelta delta, AssignmentEditor assignments) {
    this.state = state;
    this.delta = delta;
    this.assignments = assignments;
  }

  void startRestore(long restoreId) {
    if (state.history.getRevision() == 0) {
      state.restoreId = restoreId;
      List.copyOf(state.assignments.getAll())
          .forEach(log -> assignments.removeAssignment(log.id()));
    }
  }

  void finishRestore(Command.FinishRestore restore) {
    List<Assignment> placed =
        restore.instances().stream().map(RestoreEditor::toAssignment).toList();
    if (restore.restoreId() != state.restoreId
        || !placed.stream().allMatch(assignments::hasKnownServers)) {
      return;
    }
    byte[] archived = restore.state();
    if (archived != null) {
      addSnapshot(ArchivedSnapshot.decompress(archived));
      placed.forEach(assignments::updateAssignment);
      state.getNodes().forEach(node -> delta.nodeKeys().add(node.getKey()));
      state.flows.getAll().forEach(flow -> delta.flowIds().add(flow.id()));
      state.getPendingChanges().forEach(change -> delta.pendingRevisions().add(change.revision()));
      state
          .access
          .getTokensByHash()
          .values()
          .forEach(token -> delta.tokenNames().add(token.name()));
      state.access.addAuditRecord(
          restore.restoreId(),
          new AuditRecord(
              restore.epochNanos(),
              restore.author(),
              "restore a backup of revision " + state.history.getRevision()));
    }
    state.restoreId = 0;
  }

  /** The cluster keeps its own servers, certificates and administrator token. */
  private void addSnapshot(byte[] snapshot) {
    List<ServerRecord> servers = List.copyOf(state.getServers());
    List<String> adminHashes = state.access.listAdminHashes();
    TrustPolicy trust = state.access.getTrust();
    StoredSnapshot.restoreInto(state, snapshot);
    List.copyOf(state.getServers()).forEach(server -> state.removeServer(server.getName()));
    List.copyOf(state.assignments.getAll()).forEach(old -> state.assignments.put(old.id(), null));
    servers.forEach(state::putServer);
    state.access.setAdminHashes(adminHashes);
    state.access.setTrust(trust);
  }

  /** No replica is a founder, because each must show that it still has its imported entries. */
  private static Assignment toAssignment(RestoredInstance instance) {
    return new Assignment(
        instance.id(),
        1,
        instance.generation(),
        instance.primary(),
        new Assignment.Members(instance.replicas(), List.of(), List.of(), Map.of()),
        instance.preferred(),
        instance.anchorId());
  }
}
