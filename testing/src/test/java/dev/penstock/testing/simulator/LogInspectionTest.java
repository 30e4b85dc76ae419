package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the servers report about a log with one record that waits for a stalled sink. */
final class LogInspectionTest {
  private final ScriptedCluster cluster = createCluster();

  private static ScriptedCluster createCluster() {
    SimulatedCluster members = SimulatedCluster.createWithDefaultExecution(new Simulation(1), 3);
    members.simulation.getServer("data-1").getDisk().setCapacityBytes(4L << 30);
    return new ScriptedCluster(members);
  }

  @BeforeEach
  void appendAfterSilence() {
    cluster.applyChange(
        List.of(
            ScriptedCluster.createNode(
                "p.in", "data-1", ScriptedCluster.INGESTOR + ", 'maxBacklog': '8GiB'"),
            createEmitter("p.out", "data-2", "in", 1)));
    cluster.members.stalledDestinations.add(1);
    cluster.simulation.runFor(Duration.ofSeconds(30));
    cluster.appendRecords("p.in", List.of("k"));
    cluster.simulation.runFor(Duration.ofSeconds(2));
  }

  @Test
  void measuresTheAgeFromTheFirstWaitingRecord() {
    assertThat(Duration.ofNanos(getUsage().backlogs().getFirst().ageNanos()))
        .isBetween(Duration.ofSeconds(2), Duration.ofSeconds(4));
  }

  @Test
  void measuresTheAgeFromTheFirstWaitingRecordAfterAFailover() {
    cluster.simulation.getServer("data-1").kill();
    cluster.simulation.runFor(Duration.ofSeconds(10));

    Duration age = Duration.ofNanos(getUsage().backlogs().getFirst().ageNanos());

    assertThat(age).isBetween(Duration.ofSeconds(12), Duration.ofSeconds(14));
  }

  @Test
  void measuresTheAgeOfASecondBacklogAfterManyIdlePeriods() {
    cluster.applyChange(List.of(createEmitter("p.copy", "data-2", "in", 2)));
    for (int index = 0; index < 72; index++) {
      cluster.simulation.runFor(Duration.ofSeconds(10));
      if (index == 70) {
        cluster.members.stalledDestinations.add(2);
      }
      cluster.appendRecords("p.in", List.of("k"));
    }
    cluster.simulation.runFor(Duration.ofSeconds(3));

    long copyKey = cluster.getNode("p.copy").nodeKey();
    Inspector.Backlog backlog =
        getUsage().backlogs().stream()
            .filter(other -> other.cursor().nodeKey() == copyKey)
            .findFirst()
            .orElseThrow();
    assertThat(Duration.ofNanos(backlog.ageNanos()))
        .isBetween(Duration.ofSeconds(13), Duration.ofSeconds(15));
  }

  @Test
  void limitsTheReportedBacklogToTheDisk() {
    assertThat(getUsage().maxBacklogBytes()).isBetween(1L, 4L << 30);
  }

  @Test
  void readsCommittedEntriesFromAFollower() {
    NodePlacement node = cluster.getNode("p.in");
    for (String server : node.instances().getFirst().replicas()) {
      Inspector.EntryPage page =
          cluster.members.await(
              member -> member.inspector().readReplica(server, node.nodeKey(), 0, 1 << 20));

      assertThat(EntryFormat.readHeader(page.payloads().getLast()).mark().nextRecordNumber())
          .isEqualTo(1);
    }
  }

  private Inspector.LogUsage getUsage() {
    String primary = cluster.getNode("p.in").instances().getFirst().primary();
    return cluster
        .members
        .await(member -> member.inspector().getStatus(primary, "p.in"))
        .logs()
        .getFirst();
  }
}
