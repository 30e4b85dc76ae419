package dev.penstock.server.backup;

import dev.penstock.log.LogCut;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between a data server and the server that runs a backup or a restore. */
sealed interface BackupMessage {
  /** {@code operationId} is the id of the backup or the restore. */
  record Request(long requestId, long operationId, BackupStep step) implements BackupMessage {}

  /** {@code isBusy} means that the step had no effect, and may succeed later. */
  record Reply(
      long requestId,
      List<LogCut> cuts,
      List<byte[]> payloads,
      boolean isBusy,
      @Nullable String error)
      implements BackupMessage {}
}
