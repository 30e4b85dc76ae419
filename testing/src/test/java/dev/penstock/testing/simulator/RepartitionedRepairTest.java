package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.graph.Operation;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pauses and repairs of a junction whose former instances still have a backlog. */
final class RepartitionedRepairTest {
  private final SequencedCluster cluster = new SequencedCluster(1);

  @BeforeEach
  void repartitionPausedJunction() {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createCounter("p.count", 1, ""),
        createEmitter("p.out", "data-3", "count", 1));
    cluster.appendRecords("p.in", 2);
    cluster.scripted.setPaused("p.count", true);
    cluster.appendRecords("p.in", 2);
    cluster.applyChange(createIngestor("p.in", 3));
    cluster.appendRecords("p.in", 2);
  }

  @Test
  void resumesFormerInstancesUnderANewName() {
    cluster.applyChange(
        Operation.delete("p.count"),
        createCounter("p.total", 1, ", 'renamedFrom': 'count'"),
        createEmitter("p.out", "data-3", "total", 1));

    cluster.scripted.setPaused("p.total", false);

    cluster.assertField(1, "total", LongStream.rangeClosed(1, 6));
  }

  @Test
  void refusesAReprocessThatWouldOmitFormerPartitions() {
    cluster.applyChange(createCounter("p.count", 10, ""));

    assertThat(reprocessBacklog()).contains("from before revision 2 are in former partitions");
  }

  @Test
  void reprocessesTheBacklogOfFormerPartitions() {
    cluster.applyChange(createCounter("p.count", 10, ""));

    String error = reprocessBacklog();
    cluster.scripted.setPaused("p.count", false);

    expectFailure(
        "D10",
        () -> {
          assertThat(error).isEmpty();
          cluster.assertField(1, "total", LongStream.of(1, 2, 12, 22, 32, 42));
        });
  }

  @Test
  void countsTheRecordsThatOnlyAConsumerDiscards() {
    cluster.runCommand(cluster.scripted.createWholeDiscard("p.out", "p.in"));

    cluster.scripted.setPaused("p.count", false);

    cluster.assertField(1, "total", LongStream.of(1, 2, 5, 6));
  }

  /** Returns the error of the command, or an empty string. */
  private String reprocessBacklog() {
    AdminCommand command = new AdminCommand.ReprocessBacklog("p.count", Long.MAX_VALUE);
    return cluster.scripted.members.await(member ->
        member
            .control()
            .runCommand("operator", command)
            .handle((_, error) -> Objects.toString(error, "")));
  }

  private static Operation createCounter(String nodeId, int increment, String properties) {
    return createNode(
        nodeId,
        "data-2",
        "'kind': 'junction', 'inputs': ['in'], 'steps': [{'state': {'total': {'initial': '0', 'update': 'state.total + %d'}}}, {'set': {'total': 'state.total'}}]%s"
            .formatted(increment, properties));
  }
}
