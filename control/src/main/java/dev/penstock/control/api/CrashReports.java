package dev.penstock.control.api;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Pauses a node that has crashed or hung a server twice, so that a failover does not hand it to a
 * third. The reports are audit records, and resuming the node starts their count again.
 */
public final class CrashReports {
  private static final int MAX_REPORT_COUNT = 2;
  private static final int SEARCHED_RECORD_COUNT = 1000;

  private CrashReports() {}

  /** Records that {@code server} has crashed or hung while it ran {@code nodeId}. */
  public static CompletableFuture<?> reportCrash(
      ControlClient control, String server, String nodeId) {
    String action = "crash or hang while running " + nodeId;
    return control
        .runCommand(server, new AdminCommand.RecordAction(action))
        .thenCompose(_ -> control.getAuditRecords(SEARCHED_RECORD_COUNT))
        .thenCompose(records ->
            countReports(records, action, nodeId) < MAX_REPORT_COUNT
                ? CompletableFuture.completedFuture(null)
                : control.runCommand(server, new AdminCommand.PauseEmitter(nodeId, true)));
  }

  private static long countReports(List<AuditRecord> records, String action, String nodeId) {
    return records.stream()
        .sorted(Comparator.comparingLong(AuditRecord::epochNanos).reversed())
        .map(AuditRecord::action)
        .takeWhile(text -> !text.equals("resume " + nodeId))
        .filter(action::equals)
        .count();
  }
}
