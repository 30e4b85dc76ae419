package dev.penstock.server.replay;

import com.google.common.collect.Maps;
import dev.penstock.graph.FlowNode;
import dev.penstock.server.response.BlockingRuntime;
import dev.penstock.server.response.Futures;
import dev.penstock.slice.Report;
import dev.penstock.slice.Report.WindowsSplit.KeptWindows;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reads what the live junction of a window has reported at a barrier. Blocks. */
final class BarrierReports {
  /** A junction reports shortly after the change is active. */
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private BarrierReports() {}

  /** Returns the reports of {@code boundary} once {@code isComplete}, or after the timeout. */
  static List<Report.WindowsSplit> awaitReports(
      ReplayContext context,
      StateHistory.Boundary boundary,
      Predicate<List<Report.WindowsSplit>> isComplete) {
    BlockingRuntime runtime = BlockingRuntime.getCurrent();
    long ageNanos = Math.abs(runtime.getEpochNanos() - boundary.timeNanos());
    long deadlineNanos = runtime.getMonotonicNanos() + REPORT_TIMEOUT_NANOS - ageNanos;
    List<Report.WindowsSplit> reports = readReports(context, boundary);
    while (!isComplete.test(reports) && runtime.getMonotonicNanos() - deadlineNanos < 0) {
      Futures.awaitDelay(POLL_INTERVAL);
      reports = readReports(context, boundary);
    }
    return reports;
  }

  /**
   * Returns the report of each log that the part with {@code ranges} rebuilds, or nothing if one of
   * the junction's is missing.
   */
  static List<KeptWindows> readKeptWindows(
      ReplayContext context, List<ReplayCursor.Range> ranges, StateHistory.Boundary boundary) {
    Map<Long, KeptWindows> keptByLogId =
        selectKeptWindows(
            awaitReports(context, boundary, reports -> !selectKeptWindows(reports).isEmpty()));
    return List.copyOf(
        Maps.filterKeys(keptByLogId, logId -> ReplayPlanner.rebuildsLog(context, ranges, logId))
            .values());
  }

  private static Map<Long, KeptWindows> selectKeptWindows(List<Report.WindowsSplit> reports) {
    Map<Long, KeptWindows> keptByLogId = new HashMap<>();
    reports.forEach(report -> keptByLogId.compute(report.logId(), (_, _) -> report.kept()));
    return Maps.filterValues(keptByLogId, kept -> kept.logCount() == keptByLogId.size());
  }

  private static List<Report.WindowsSplit> readReports(
      ReplayContext context, StateHistory.Boundary boundary) {
    long junctionKey = Objects.requireNonNull(boundary.stream()).nodeKey();
    return context.readHistory(boundary.revision(), 1).stream()
        .flatMap(change -> Stream.ofNullable(change.repairs()))
        .flatMap(List::stream)
        .flatMap(event -> Stream.ofNullable(event.split()))
        .filter(report -> FlowNode.getNodeKey(report.logId()) == junctionKey)
        .toList();
  }
}
