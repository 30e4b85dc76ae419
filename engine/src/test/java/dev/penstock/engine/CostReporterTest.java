package dev.penstock.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.penstock.simulation.Simulation;
import dev.penstock.slice.Cost;
import dev.penstock.slice.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CostReporterTest {
  private final Simulation simulation = new Simulation(1);
  private final Map<Long, Cost> samples = new HashMap<>();
  private final List<Report> reports = new ArrayList<>();
  private CostReporter reporter;

  CostReporterTest() {
    simulation.addServer(
        "server", process -> reporter = new CostReporter(process, () -> samples.entrySet().stream().map(entry -> Map.of(entry.getKey(), entry.getValue())).toList().iterator(), reports::add));
    simulation.startAll();
  }

  @Test
  void reportsAChangeButNotNoise() {
    for (int second = 0; second < 60; second++) {
      runWithCost(second % 2 == 0 ? 195 : 205, 1);
    }
    assertThat(reports).hasSize(1);

    runWithCost(400, 10);
    assertThat(getReportedNanos(reports)).isCloseTo(400_000_000, withinPercentage(10));
    List<Report> collected = new ArrayList<>();
    reporter.collectReports(collected);
    assertThat(getReportedNanos(collected)).isEqualTo(getReportedNanos(reports));
  }

  @Test
  void reportsAnIdlePrimaryOnceAndIgnoresItsCatchingUp() {
    runWithCost(900, 2);
    runWithCost(0, 60);
    assertThat(reports).containsExactly(new Report.CostsChanged(Map.of(7L, Cost.ZERO)));
  }

  private void runWithCost(long millis, int seconds) {
    samples.put(7L, new Cost(millis * 1_000_000, 0, 0));
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  private static long getReportedNanos(List<Report> reports) {
    return ((Report.CostsChanged) reports.getLast()).costsById().get(7L).primaryNanos();
  }
}
