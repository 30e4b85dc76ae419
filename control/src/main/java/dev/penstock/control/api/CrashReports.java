package dev.penstock.control.api;

import dev.penstock.graph.NodeIds;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Pauses a node that has crashed or hung a server twice, so that a failover does not hand it to a
 * third. The reports are audit records, and resuming the node starts their count again.
 */
public final class CrashReports {
  private static final int MAX_REPORT_COUNT = 2;
  private static final int SEARCHED_RECORD_COUNT = 1000;
  private static final String OUT_OF_MEMORY_PREFIX = "out of memory while running ";
  private static final long OUT_OF_MEMORY_WINDOW_NANOS = TimeUnit.HOURS.toNanos(1);

  private CrashReports() {}

  /** Records that {@code server} has crashed or hung while it ran {@code nodeId}. */
  public static CompletableFuture<?> reportCrash(
      ControlClient control, String server, String nodeId) {
    String action = "crash or hang while running " + nodeId;
    return addReport(control, server, action)
        .thenCompose(records ->
            countReports(records, action, nodeId) < MAX_REPORT_COUNT
                ? CompletableFuture.completedFuture(null)
                : control.runCommand(server, new AdminCommand.PauseEmitter(nodeId, true)));
  }

  /**
   * Records that {@code server} has run out of memory while {@code nodeId} allocated most of it.
   * The result fails only if nothing was recorded, so that a retry cannot count twice.
   */
  public static CompletableFuture<?> reportOutOfMemory(
      ControlClient control, String server, String nodeId) {
    return control
        .getAuditRecords(1)
        .thenCompose(_ ->
            addReport(control, server, OUT_OF_MEMORY_PREFIX + nodeId)
                .thenAccept(records ->
                    pauseAllocators(control, server, NodeIds.getPipeline(nodeId), records))
                .exceptionally(_ -> null));
  }

  /**
   * A report can be a coincidence, and the reports of one cause can name different nodes of its
   * pipeline.
   */
  private static void pauseAllocators(
      ControlClient control, String server, String pipeline, List<AuditRecord> records) {
    List<String> nodeIds =
        records.stream()
            .takeWhile(record ->
                records.getFirst().epochNanos() - record.epochNanos() < OUT_OF_MEMORY_WINDOW_NANOS)
            .map(AuditRecord::action)
            .takeWhile(text -> !text.startsWith("resume " + pipeline + "."))
            .filter(text -> text.startsWith(OUT_OF_MEMORY_PREFIX + pipeline + "."))
            .map(text -> text.substring(OUT_OF_MEMORY_PREFIX.length()))
            .toList();
    if (nodeIds.size() >= MAX_REPORT_COUNT) {
      for (String nodeId : new TreeSet<>(nodeIds.subList(0, MAX_REPORT_COUNT))) {
        var _ = control.runCommand(server, new AdminCommand.PauseEmitter(nodeId, true));
      }
    }
  }

  /** Records {@code action}, and returns the audit records, newest first. */
  private static CompletableFuture<List<AuditRecord>> addReport(
      ControlClient control, String server, String action) {
    return control
        .runCommand(server, new AdminCommand.RecordAction(action))
        .thenCompose(_ -> control.getAuditRecords(SEARCHED_RECORD_COUNT))
        .thenApply(records ->
            records.stream()
                .sorted(Comparator.comparingLong(AuditRecord::epochNanos).reversed())
                .toList());
  }

  private static long countReports(List<AuditRecord> records, String action, String nodeId) {
    return records.stream()
        .map(AuditRecord::action)
        .takeWhile(text -> !text.equals("resume " + nodeId))
        .filter(action::equals)
        .count();
  }
}
