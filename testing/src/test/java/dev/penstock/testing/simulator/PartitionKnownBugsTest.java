package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.api.Partitions.AppendResult;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs in a partition's backlog and ingest time. */
final class PartitionKnownBugsTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @Test
  void countsOnlyUndeliveredRecordsAsBacklog() {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", INGESTOR + ", 'maxBacklog': '1MiB'"),
            createEmitter("p.out", "data-2", "in", 1)));
    cluster.members.stalledDestinations.add(1);
    cluster.appendRecords("p.in", List.of("old"));
    cluster.applyChange(List.of(createEmitter("p.out", "data-2", "in", 2)));

    for (int index = 0; index < 50; index++) {
      cluster.submitRecords(cluster.getNode("p.in"), List.of("x".repeat(30_000)));
      cluster.simulation.runFor(Duration.ofMillis(200));
    }
    AppendResult result = cluster.submitRecords(cluster.getNode("p.in"), List.of("new"));

    expectFailure("history-7", () -> assertThat(result).isInstanceOf(AppendResult.Accepted.class));
  }
}
