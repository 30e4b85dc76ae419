package dev.penstock.server.backup;

import java.util.List;

/** What a data server does for a backup or a restore. Each is a call of the log module. */
sealed interface BackupStep {
  record RenewBackup() implements BackupStep {}

  record CutLogs(long maxHoldNanos) implements BackupStep {}

  record ResumeCommits() implements BackupStep {}

  record ReadEntries(long logId, long offset) implements BackupStep {}

  record FinishLog(long logId) implements BackupStep {}

  record EndBackup() implements BackupStep {}

  record StartImport() implements BackupStep {}

  record ImportEntries(long logId, long generation, long offset, List<byte[]> payloads)
      implements BackupStep {}

  record CheckImport() implements BackupStep {}

  record DiscardImport() implements BackupStep {}
}
