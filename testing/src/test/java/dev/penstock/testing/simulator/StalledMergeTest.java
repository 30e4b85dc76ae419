package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An emitter's lane that waits for one of two logs keeps no feed budget from its other lanes. */
final class StalledMergeTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(
          new SimulatedCluster(new Simulation(1), 3, SimulatedCluster.SMALL_LIMITS));

  @BeforeEach
  void createGraph() {
    cluster.applyChange(
        List.of(
            createNode("p.stalled", "data-1", INGESTOR),
            createNode("p.healthy", "data-1", INGESTOR),
            createNode(
                "p.branch",
                "data-2",
                "'kind': 'junction', 'inputs': ['stalled'], 'steps': [{'filter': 'false'},"
                    + " {'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}]"),
            createNode(
                "p.out",
                "data-3",
                "'kind': 'emitter', 'inputs': ['stalled', 'branch', 'healthy'], 'sink': {'destination': 1}")));
  }

  @Test
  void borrowsForALargeEntryOnlyWhenEveryLogHasIt() {
    cluster.setPaused("p.branch", true);
    appendLargeRecord("p.stalled");

    appendLargeRecord("p.healthy");

    assertThat(cluster.getOutputs()).hasSize(1);
    cluster.setPaused("p.branch", false);
    assertThat(cluster.getOutputs()).hasSize(2);
  }

  @Test
  void repaysTheLoanOfALargeEntryBeforeReadingTheNextOne() {
    cluster.setPaused("p.out", true);
    appendLargeRecord("p.stalled");
    cluster.setPaused("p.branch", true);
    cluster.appendRecords("p.stalled", List.of("k"));
    cluster.setPaused("p.out", false);

    appendLargeRecord("p.healthy");

    assertThat(cluster.getOutputs()).hasSize(2);
    cluster.setPaused("p.branch", false);
    assertThat(cluster.getOutputs()).hasSize(3);
  }

  private void appendLargeRecord(String nodeId) {
    byte[] noise = new byte[(int) SimulatedCluster.SMALL_LIMITS.retainedFeedBytes()];
    new Random(1).nextBytes(noise);
    cluster.appendRecords(nodeId, List.of(HexFormat.of().formatHex(noise)));
    cluster.simulation.runFor(Duration.ofMillis(250));
  }
}
