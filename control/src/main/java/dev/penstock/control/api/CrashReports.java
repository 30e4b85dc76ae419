package dev.penstock.control.api;

import java.util.concurrent.TimeUnit;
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
    return recordReport(control, server, nodeId, "crash or hang while running " + nodeId, Long.MAX_VALUE);
  }

  /**
   * Records that {@code server} has run out of memory while {@code nodeId} allocated most of it.
   * That can be a coincidence, so only reports within an hour count.
   */
  public static CompletableFuture<?> reportOutOfMemory(ControlClient control, String server, String nodeId) {
    // Only a failure of the query is passed on, because a repeated report could count twice.
    return control.listNodes().thenCompose(nodes ->
        nodes.stream().noneMatch(node -> node.nodeId().equals(nodeId))
            ? CompletableFuture.completedFuture(null)
            : recordReport(control, server, nodeId, "out of memory while running " + nodeId, TimeUnit.HOURS.toNanos(1)).exceptionally(_ -> null));
  }

  private static CompletableFuture<?> recordReport(ControlClient control, String server, String nodeId, String action, long maxSpanNanos) {
    return control
        .runCommand(server, new AdminCommand.RecordAction(action))
        .thenCompose(_ -> control.getAuditRecords(SEARCHED_RECORD_COUNT))
        .thenCompose(records ->
            countReports(records, action, nodeId, maxSpanNanos) < MAX_REPORT_COUNT
                ? CompletableFuture.completedFuture(null)
                : control.runCommand(server, new AdminCommand.PauseEmitter(nodeId, true)));
  }

  private static long countReports(List<AuditRecord> records, String action, String nodeId, long maxSpanNanos) {
    List<AuditRecord> reports = records.stream()
        .sorted(Comparator.comparingLong(AuditRecord::epochNanos).reversed())
        .takeWhile(record -> !record.action().equals("resume " + nodeId))
        .filter(record -> record.action().equals(action))
        .toList();
    return reports.stream().filter(report -> reports.getFirst().epochNanos() - report.epochNanos() <= maxSpanNanos).count();
  }
}
