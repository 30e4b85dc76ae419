package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.FeederCluster.createIngestor;
import static dev.penstock.testing.simulator.FeederCluster.createRelay;
import static dev.penstock.testing.simulator.FeederCluster.createTotals;
import static dev.penstock.testing.simulator.FeederCluster.findMeter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.graph.Operation;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The wait of a window for another partition ends, although the key is never idle. */
final class WindowWaitTest {
  private static final String FIRST_METER = findMeter(0, 2);
  private static final String SECOND_METER = findMeter(1, 2);

  private final FeederCluster feeder = new FeederCluster();

  @BeforeEach
  void startGraph() {
    feeder.startGraph(
        createIngestor("a", "meter", ", 'partitions': 2"),
        createRelay("'a'"),
        createTotals("'byFeeder'", "10s"));
  }

  @Test
  void completesAWindowThatOnlyAnIdleSourceHasPassed() {
    feeder.sendMinutes("a", SECOND_METER, 0);
    feeder.sendMinutes("a", FIRST_METER, 20, 21, 22);
    for (long minute = 1; minute < 15; minute++) {
      feeder.sendMinutes("a", SECOND_METER, minute);
    }
    for (long minute = 21; minute < 26; minute++) {
      feeder.sendMinutes("a", SECOND_METER, minute);
    }

    assertThat(feeder.listWindows()).contains("14 1 false", "20 1 false", "21 2 false");
  }

  @Test
  void namesTheSourceOfAnOverdueWindowUntilItHasCaughtUp() {
    feeder.sendMinutes("a", SECOND_METER, 0);
    for (long minute = 1; minute < 20; minute++) {
      feeder.sendMinutes("a", FIRST_METER, 100 + minute);
      feeder.sendMinutes("a", SECOND_METER, minute);
    }
    assertThat(findWarning())
        .contains("key=f", "partitionId=" + (feeder.cluster.getNode("p.a").nodeKey() + 1));

    feeder.sendMinutes("a", SECOND_METER, 200);
    feeder.sendMinutes("a", FIRST_METER, 200);
    assertThat(feeder.awaitWindows()).contains("119 1 false");
    assertThat(findWarning()).isNull();
  }

  @Test
  void completesAWindowPromptlyOnAServerWhoseClockIsBehind() {
    Operation.Put totals = (Operation.Put) createTotals("'b', 'c'", "1h");
    feeder.applyChange(
        Operation.delete("p.byFeeder"),
        Operation.delete("p.a"),
        createIngestor("b", "feeder", ""),
        createIngestor("c", "feeder", ""),
        new Operation.Put(totals.nodeId(), totals.definitionJson(), true));
    feeder.cluster.simulation.getServer("data-3").stepClock(Duration.ofMinutes(-30));
    feeder.sendMinutes("b", "m", 0, 1);

    assertThat(feeder.awaitWindows()).hasSize(1);
  }

  private String findWarning() {
    return feeder
        .cluster
        .members
        .await(member -> member.inspector().getStatus("data-3", "p.totals"))
        .tasks()
        .getFirst()
        .warning();
  }

  @Test
  void doesNotWaitForASourceWhoseRowsAreLate() {
    for (long minute = 100; minute < 125; minute++) {
      feeder.sendMinutes("a", FIRST_METER, minute);
      feeder.sendMinutes("a", SECOND_METER, minute < 105 ? minute : minute - 105);
    }

    assertThat(feeder.listWindows()).contains("104 2 false", "105 1 false", "122 1 false");
  }

  @Test
  void marksTheWindowsPartialThatLackASourceWhoseClockStandsStill() {
    for (long minute = 100; minute < 125; minute++) {
      feeder.sendMinutes("a", FIRST_METER, minute);
      feeder.sendMinutes("a", SECOND_METER, Math.min(minute, 104));
    }

    assertThat(feeder.listWindows()).contains("103 2 false", "105 1 true", "122 1 false");
  }
}
