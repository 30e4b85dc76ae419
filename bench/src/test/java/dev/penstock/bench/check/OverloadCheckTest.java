package dev.penstock.bench.check;

import static dev.penstock.bench.check.ScriptedRun.MILLISECOND;
import static dev.penstock.bench.check.ScriptedRun.OTHER;
import static dev.penstock.bench.check.ScriptedRun.START;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.bench.history.ControlHistory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The overload lasts from 1 s to 4 s of a {@link ScriptedRun}, whose latency is otherwise 5 ms. */
class OverloadCheckTest {
  private final ScriptedRun run = new ScriptedRun();

  @Test
  void reportsGoodputDelayAndRecovery() {
    addOverload();
    run.goodputBySecond.putAll(Map.of(1L, 100L, 2L, 20L, 3L, 60L));
    run.findOutput(OTHER, 2, 100).latencyNanos = 55 * MILLISECOND;
    run.findOutput(OTHER, 2, 209).latencyNanos = 200 * MILLISECOND;

    Verdict verdict = run.checkHistory();

    assertThat(verdict.violations()).isEmpty();
    Double otherP99 = verdict.overloads().getFirst().otherP99();
    assertThat(otherP99).isBetween(5.0, 5.1);
    assertThat(verdict.overloads())
        .containsExactly(
            new Verdict.Overload("a", 1, 1000, 60, 20, otherP99, 50.0, 200, List.of()));
  }

  @Test
  void catchesDelayOfAnotherPipeline() {
    addOverload();
    run.findOutput(OTHER, 2, 100).latencyNanos = 125 * MILLISECOND;

    assertThat(listViolations()).singleElement().asString().contains("another pipeline by 120 ms");
  }

  @Test
  void catchesMoreDownServersThanScheduledFaults() {
    addOverload("data-1");
    assertThat(listViolations()).singleElement().asString().contains("declared down");

    run.faults.add(
        new ControlHistory.Fault(
            "pause", "data-1", START + 2000 * MILLISECOND, START + 3000 * MILLISECOND));
    assertThat(listViolations()).isEmpty();
  }

  private void addOverload(String... downServers) {
    run.overloads.add(
        new ControlHistory.Overload(
            "a",
            START + 1000 * MILLISECOND,
            START + 4000 * MILLISECOND,
            3000,
            List.of(downServers)));
  }

  private List<String> listViolations() {
    return run.checkHistory().violations().stream()
        .flatMap(group -> group.examples().stream())
        .toList();
  }
}
