package dev.penstock.server.replay;

import dev.penstock.graph.FlowNode;
import dev.penstock.server.response.BlockingRuntime;
import dev.penstock.server.response.Futures;
import dev.penstock.slice.Report;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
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
   * Returns how many windows that opened from {@code firstRevision} on were open at {@code
   * boundary}, or nothing unless each log of the junction has reported.
   */
  static OptionalLong countKeptWindows(
      ReplayContext context, StateHistory.Boundary boundary, long firstRevision) {
    return sumCounts(
        awaitReports(context, boundary, reports -> sumCounts(reports, firstRevision).isPresent()),
        firstRevision);
  }

  private static OptionalLong sumCounts(List<Report.WindowsSplit> reports, long firstRevision) {
    Map<Long, Report.WindowsSplit.KeptWindows> keptByLogId = new HashMap<>();
    reports.forEach(report -> keptByLogId.compute(report.logId(), (_, _) -> report.kept()));
    if (keptByLogId.values().stream().noneMatch(kept -> kept.logCount() == keptByLogId.size())) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        keptByLogId.values().stream()
            .flatMap(kept -> kept.countsByRevision().entrySet().stream())
            .filter(count -> count.getKey() >= firstRevision)
            .mapToLong(Map.Entry::getValue)
            .sum());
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
