package dev.penstock.control.agent;

import dev.penstock.control.api.ArchivedState;
import dev.penstock.control.api.BackupClient;
import dev.penstock.control.api.CapturedState;
import dev.penstock.control.api.RestoredInstance;
import dev.penstock.control.protocol.Call;
import dev.penstock.control.protocol.Result;
import dev.penstock.core.data.RestoreGap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The {@link BackupClient} of one agent. Thread-safe. */
record AgentBackupClient(AgentClient client) implements BackupClient {
  @Override
  public CompletableFuture<CapturedState> captureState(long backupId) {
    return client.sendCall(
        new Call.CaptureState(backupId), Result.Captured.class, Result.Captured::state);
  }

  @Override
  public CompletableFuture<ArchivedState> readCapturedState(long backupId) {
    return client.sendCall(
        new Call.ReadCapturedState(backupId), Result.Archived.class, Result.Archived::state);
  }

  @Override
  public CompletableFuture<List<RestoredInstance>> startRestore(long restoreId, byte[] snapshot) {
    return client.sendCall(
        new Call.StartRestore(restoreId, snapshot),
        Result.RestorePlan.class,
        Result.RestorePlan::instances);
  }

  @Override
  public CompletableFuture<Void> finishRestore(
      long restoreId,
      String author,
      byte[] snapshot,
      List<RestoredInstance> instances,
      RestoreGap gap) {
    return sendCommand(new Call.FinishRestore(restoreId, author, snapshot, instances, gap));
  }

  @Override
  public CompletableFuture<Void> abandonRestore(long restoreId) {
    return sendCommand(new Call.AbandonRestore(restoreId));
  }

  private CompletableFuture<Void> sendCommand(Call call) {
    return client.sendCall(call, Result.Done.class, done -> done).thenRun(() -> {});
  }
}
