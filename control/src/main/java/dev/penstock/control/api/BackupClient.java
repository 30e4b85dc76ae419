package dev.penstock.control.api;

import dev.penstock.core.data.RestoreGap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The control plane's part of backups and restores. Its calls behave like {@link ControlClient}'s.
 */
public interface BackupClient {
  /** Makes the leader keep a copy of its state, without encoding it. Linearizable. */
  CompletableFuture<CapturedState> captureState(long backupId);

  /** Returns that copy, or fails if the leader has changed. */
  CompletableFuture<ArchivedState> readCapturedState(long backupId);

  /**
   * Reserves a cluster without revisions for a restore, and places the instances of {@code
   * snapshot}. It replaces an earlier reservation.
   */
  CompletableFuture<List<RestoredInstance>> startRestore(long restoreId, byte[] snapshot);

  /** Commits {@code snapshot}, whose logs the replicas of {@code instances} have imported. */
  CompletableFuture<Void> finishRestore(
      long restoreId,
      String author,
      byte[] snapshot,
      List<RestoredInstance> instances,
      RestoreGap gap);

  /** Ends the reservation, if {@code restoreId} has it. */
  CompletableFuture<Void> abandonRestore(long restoreId);
}
