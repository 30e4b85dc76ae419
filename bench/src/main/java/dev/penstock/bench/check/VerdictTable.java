package dev.penstock.bench.check;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.history.Promise;
import dev.penstock.bench.history.Violations;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Renders a verdict for a terminal. */
public final class VerdictTable {
  private static final int MAX_TIMING_EXAMPLE_COUNT = 3;

  private static final int MAX_SLOW_WINDOW_COUNT = 5;
  private final StringBuilder text = new StringBuilder();

  private VerdictTable() {}

  public static String formatVerdict(Verdict verdict, boolean enforceTiming) {
    VerdictTable table = new VerdictTable();
    table.appendPromises(verdict);
    table.appendDistributions(verdict);
    table.appendSlowWindows("Slowest changes", verdict.changes().slowest());
    table.appendSlowWindows("Slowest half seconds", verdict.slowWindows());
    table.appendContainment(verdict.containment());
    table.appendOverloads(verdict.overloads());
    table.appendTotals(verdict);
    table.appendTrends(verdict.trends());
    table.appendLine("");
    table.appendLine(
        "Verdict for %s: %s"
            .formatted(verdict.workload(), verdict.passes(enforceTiming) ? "PASS" : "FAIL"));
    return table.text.toString();
  }

  private void appendPromises(Verdict verdict) {
    for (Promise promise : Promise.values()) {
      List<Violations.Group> groups =
          verdict.violations().stream().filter(group -> group.promise() == promise).toList();
      String result =
          groups.stream()
              .map(group ->
                  (group.timing() ? "time bound exceeded" : "VIOLATED")
                      + " ("
                      + group.count()
                      + ")")
              .collect(Collectors.joining(", "));
      appendLine(
          "%-4s %-18s %s".formatted(promise, promise.getTitle(), groups.isEmpty() ? "ok" : result));
      for (Violations.Group group : groups) {
        group.examples().stream()
            .limit(group.timing() ? MAX_TIMING_EXAMPLE_COUNT : Long.MAX_VALUE)
            .forEach(example -> appendLine("       " + example));
      }
    }
  }

  private void appendDistributions(Verdict verdict) {
    appendLine("");
    appendLine(
        "%-32s %12s %9s %9s %9s %9s"
            .formatted("Milliseconds", "count", "p50", "p90", "p99", "max"));
    appendRow("Latency", verdict.latency());
    appendRow("Change stall", verdict.changes().stall());
    verdict.changes().stallByKind().forEach((kind, stall) -> appendRow("  " + kind, stall));
    appendRow("Change stall of earlier flows", verdict.changes().comparableStall());
    appendRow("Control stall", verdict.changes().controlStall());
    appendRow("Raw maximum in change window", verdict.changes().rawMaximum());
    appendRow("Raw maximum with no change", verdict.changes().quietMaximum());
    appendRow("Change stall during a fault", verdict.changes().stallDuringFault());
    appendRow("Submission to active", verdict.changes().activation());
    appendRow("Outside scope: p99 increase", verdict.isolation().p99Increase());
    appendRow("Outside scope: max increase", verdict.isolation().maxIncrease());
    appendLine("");
  }

  private void appendSlowWindows(String title, List<SlowWindow> windows) {
    if (windows.isEmpty()) {
      return;
    }
    appendLine("%-32s %8s %10s  %s".formatted(title, "at s", "latency ms", "delays ms"));
    for (SlowWindow window : windows.stream().limit(MAX_SLOW_WINDOW_COUNT).toList()) {
      appendLine(
          "%-32s %8.2f %10.0f  %s"
              .formatted(
                  window.ingestor() + " " + window.changeKind(),
                  window.atSeconds(),
                  window.latency(),
                  window.causes().stream()
                      .map(cause ->
                          "%s %s %.0f".formatted(cause.process(), cause.stage(), cause.duration()))
                      .collect(Collectors.joining(", "))));
    }
    appendLine("");
  }

  private void appendContainment(List<Verdict.Containment> kinds) {
    if (kinds.isEmpty()) {
      return;
    }
    String format = "%-16s %8s %8s %12s %9s %9s %10s  %s";
    appendLine(
        format.formatted(
            "Costly pipeline",
            "accepted",
            "refused",
            "records",
            "delay ms",
            "undo ms",
            "release ms",
            "not up"));
    for (Verdict.Containment kind : kinds) {
      appendLine(
          format.formatted(
              kind.kind(),
              kind.acceptedCount(),
              kind.refusedCount(),
              "%,d".formatted(kind.recordCount()),
              formatMillis(kind.delay()),
              formatMillis(kind.undoTime()),
              formatMillis(kind.releaseTime()),
              kind.faultedServers().isEmpty() ? "-" : String.join(" ", kind.faultedServers())));
    }
    appendLine("");
  }

  private void appendOverloads(List<Verdict.Overload> overloads) {
    if (overloads.isEmpty()) {
      return;
    }
    String format = "%-12s %6s %12s %12s %12s %7s %9s %12s  %s";
    appendLine(
        format.formatted(
            "Overload",
            "at s",
            "offered/s",
            "goodput/s",
            "worst second",
            "p99 ms",
            "delay ms",
            "recovery ms",
            "declared down"));
    for (Verdict.Overload overload : overloads) {
      appendLine(
          format.formatted(
              overload.pipeline(),
              "%.0f".formatted(overload.atSeconds()),
              "%,.0f".formatted(overload.offeredRate()),
              "%,.0f".formatted(overload.goodput()),
              "%,.0f".formatted(overload.minGoodput()),
              overload.otherP99() == null ? "-" : formatMillis(overload.otherP99()),
              overload.delay() == null ? "-" : formatMillis(overload.delay()),
              formatMillis(overload.recoveryTime()),
              overload.downServers().isEmpty() ? "-" : String.join(" ", overload.downServers())));
    }
    appendLine("");
  }

  private static String formatMillis(@Nullable Double millis) {
    return millis == null ? "never" : "%.0f".formatted(millis);
  }

  private void appendTotals(Verdict verdict) {
    appendLine(
        "Readings: %,d (%,.0f/s). Outputs: %,d. Duplicates: %,d (%,d too old to compare)."
            .formatted(
                verdict.readingCount(),
                verdict.readingsPerSecond(),
                verdict.outputCount(),
                verdict.duplicateCount(),
                verdict.unverifiedCount()));
    ControlHistory.Usage usage = verdict.usage();
    if (usage != null && usage.readingCount() == 0) {
      appendLine("Servers: largest RSS %,d MiB.".formatted(usage.maxResidentBytes() >> 20));
    } else if (usage != null) {
      appendLine(
          "Servers: %,.0f readings per CPU-second, largest RSS %,d MiB."
              .formatted(verdict.readingsPerCpuSecond(), usage.maxResidentBytes() >> 20));
    }
    for (Verdict.FaultStall fault : verdict.faults()) {
      appendLine(
          "Fault at %.1f s: %s of %s, failover stall %.0f ms (raw maximum %.0f ms)."
              .formatted(
                  fault.atSeconds(),
                  fault.kind(),
                  fault.server(),
                  fault.stall(),
                  fault.rawMaximum()));
    }
    if (verdict.maxExcludedLatency() > 0) {
      appendLine(
          "Slow and stalled sinks, backfilling sites and windows: maximum latency %.0f ms."
              .formatted(verdict.maxExcludedLatency()));
    }
    if (verdict.clockError() > 0) {
      appendLine("Clock error: at most %.2f ms.".formatted(verdict.clockError()));
    }
  }

  private void appendTrends(List<Trend> trends) {
    if (!trends.isEmpty()) {
      appendLine("");
      appendLine(
          "Medians of %d equal periods, on the server with the most growth:"
              .formatted(Trend.PERIOD_COUNT));
    }
    for (Trend trend : trends) {
      String medians =
          trend.medians().stream()
              .map(median -> median == null ? "%9s".formatted("-") : "%,9.1f".formatted(median))
              .collect(Collectors.joining());
      appendLine(
          "%-22s %-10s %s  %s"
              .formatted(
                  trend.resource().getTitle(),
                  trend.server(),
                  medians,
                  trend.flat() == null ? "too few samples" : trend.flat() ? "flat" : "GROWS"));
    }
  }

  private void appendRow(String label, Distribution row) {
    if (row.count() > 0) {
      appendLine(
          "%-32s %,12d %9.1f %9.1f %9.1f %9.1f"
              .formatted(label, row.count(), row.p50(), row.p90(), row.p99(), row.max()));
    }
  }

  /** Messages quote delivered records, whose control characters must not reach the terminal. */
  private void appendLine(String line) {
    text.append(line.replaceAll("\\p{Cc}", "?")).append('\n');
  }
}
