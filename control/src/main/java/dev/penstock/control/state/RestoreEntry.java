package dev.penstock.control.state;

import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.RestoredInstance;
import dev.penstock.control.protocol.Call;
import java.util.List;
import java.util.stream.Stream;

/**
 * The consensus entry that replaces the state of a reserved cluster with that of a backup. The
 * cluster keeps its servers, its identity and its own credentials.
 */
public record RestoreEntry(Call.FinishRestore call, long epochNanos) {
  /** The first byte of the stored form, which no other kind of entry has. */
  public static final byte VERSION = 4;

  public static RestoreEntry decode(byte[] bytes) {
    return StorageFormat.decode(RestoreEntry.class, VERSION, bytes);
  }

  public byte[] encode() {
    return StorageFormat.encode(RestoreEntry.class, VERSION, this);
  }

  /** Returns false if the reservation has ended, or a chosen server has been decommissioned. */
  public boolean isApplicable(ControlState current) {
    return current.getRestoreId() == call.restoreId()
        && call.instances().stream()
            .flatMap(instance ->
                Stream.concat(Stream.of(instance.primary()), instance.replicas().stream()))
            .allMatch(server -> current.findServer(server) != null);
  }

  /** Returns the state that follows {@code current}, to which this entry is applicable. */
  public ControlState buildState(ControlState current) {
    ControlState state = StoredSnapshot.restoreState(ArchivedSnapshot.decompress(call.snapshot()));
    state.setIdentity(current.featureLevel, current.historyId);
    // No decision that was computed before this entry has this base.
    state.decisionSequence = call.restoreId();
    state.appliedEntries.rangesByTerm.clear();
    state.appliedEntries.rangesByTerm.putAll(current.appliedEntries.rangesByTerm);
    List.copyOf(state.getServers()).forEach(server -> state.removeServer(server.getName()));
    current.getServers().forEach(state::putServer);
    call.instances()
        .forEach(instance -> state.assignments.put(instance.id(), createAssignment(instance)));
    // A replay reads delivered records, which no backup has.
    for (ReplayJob replay : state.replays.listRunning()) {
      state.replays.setReplay(replay.id(), replay.withState(ReplayJob.State.CANCELLED, epochNanos));
    }
    RestoreEditor.addRestore(state, call.gap());
    state.access.adoptCredentials(current.access);
    state.access.addAuditRecord(
        call.restoreId(),
        new AuditRecord(
            epochNanos,
            call.author(),
            "restore a backup of revision " + state.history.getRevision(),
            false));
    return state;
  }

  /** No replica is a founder, because each must show that it still has its imported entries. */
  private static Assignment createAssignment(RestoredInstance instance) {
    return Assignment.create(
            instance.id(),
            instance.primary(),
            instance.replicas(),
            instance.preferred(),
            instance.anchorId())
        .withGeneration(instance.generation());
  }
}
