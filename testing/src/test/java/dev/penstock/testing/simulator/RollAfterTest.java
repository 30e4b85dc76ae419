package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static java.util.stream.LongStream.empty;
import static java.util.stream.LongStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An emitter whose sink writes nothing before a flush, with a {@code rollAfter} of one minute. */
final class RollAfterTest {
  private final SequencedCluster cluster = new SequencedCluster(1);

  @Test
  void rollsAllPartitionsWhenTheOldestRecordIsDueAndReportsNoLagBefore() {
    startWithHeldRecords();
    cluster.simulation.runFor(Duration.ofSeconds(35));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(1, empty());
    assertThat(listBacklogs())
        .allMatch(backlog -> backlog.ageNanos() == 0)
        .map(Inspector.Backlog::recordCount)
        .as("10 records per key, with 1, 2 and 3 keys hashed to the partitions")
        .containsExactly(10L, 20L, 30L);

    cluster.assertDeliveries(1, range(0, 10));
    assertThat(listBacklogs()).allMatch(backlog -> backlog.recordCount() == 0);
  }

  @Test
  void reportsTheLagOfAStalledSinkAfterRollAfter() {
    cluster.stalledDestinations.add(1);
    startWithHeldRecords();
    cluster.simulation.runFor(Duration.ofSeconds(70));
    assertThat(listBacklogs())
        .map(backlog -> Duration.ofNanos(backlog.ageNanos()).toSeconds())
        .containsOnly(20L);
  }

  @Test
  void keepsTheRecordsAndTheirDeadlineThroughAFailover() {
    startWithHeldRecords();
    cluster.simulation.runFor(Duration.ofSeconds(35));
    cluster.simulation.getServer("data-5").kill();
    cluster.assertDeliveries(1, empty());
    cluster.assertDeliveries(1, range(0, 5));
  }

  @Test
  void drainsAServerBeforeRollAfter() {
    startWithHeldRecords();
    cluster.runCommand(new AdminCommand.DrainServer("data-5", true));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.scripted.getNode("p.out").instances())
        .noneMatch(instance -> instance.primary().equals("data-5"));
    cluster.simulation.runFor(Duration.ofSeconds(35));
    cluster.assertDeliveries(1, range(0, 5));
  }

  @Test
  void rollsForASuccessorAtTheSameSink() {
    startWithHeldRecords();
    cluster.applyChange(Operation.delete("p.in"), createIngestor("p.in", 2));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(1, range(0, 5));
    cluster.applyChange(Operation.delete("p.out"));
    cluster.assertDeliveries(1, range(0, 10));
  }

  @Test
  void rollsWhenThePartitionCountChanges() {
    startWithHeldRecords();
    cluster.applyChange(createIngestor("p.in", 2));
    cluster.assertDeliveries(1, range(0, 5));
  }

  @Test
  void rollsAtAPauseAndAtAnEditOfTheSinkButNotForAnotherConsumer() {
    startWithHeldRecords();
    cluster.applyChange(SequencedCluster.createEmitter("p.other", "data-5", "in", 2));
    cluster.assertDeliveries(1, empty());
    cluster.applyChange(createEmitter("in", 3600));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(1, range(0, 5));
    cluster.scripted.setPaused("p.out", true);
    cluster.assertDeliveries(1, range(0, 10));
  }

  @Test
  void rollsBeforeOneHeldRecordFillsTheLog() {
    cluster.applyChange(
        createLimitedIngestor("64KiB"),
        ScriptedCluster.createNode(
            "p.rare",
            "data-5",
            "'kind': 'junction', 'inputs': ['in'], 'steps': [{'filter': 'size(key) == 1'}]"),
        createEmitter("rare", 3600));
    cluster.scripted.appendRecords("p.in", List.of("k"));
    for (int i = 0; i < 100; i++) {
      cluster.scripted.appendRecords(
          "p.in",
          IntStream.range(0, 100)
              .mapToObj(row -> Long.toHexString((row + 1) * 0x9E3779B97F4A7C15L))
              .toList());
      cluster.simulation.runFor(Duration.ofMillis(50));
    }
    assertThat(cluster.scripted.getOutputs()).hasSize(1);
  }

  @Test
  void rollsWhenALoweredMaxBacklogMakesTheLogFull() {
    cluster.applyChange(createLimitedIngestor("64MiB"), createEmitter("in", 3600));
    List<String> keys =
        range(1, 1001).mapToObj(row -> Long.toHexString(row * 0x9E3779B97F4A7C15L)).toList();
    for (int i = 0; i < 8; i++) {
      cluster.scripted.appendRecords("p.in", keys);
    }
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.scripted.getOutputs()).isEmpty();

    cluster.applyChange(createLimitedIngestor("64KiB"));
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.scripted.getOutputs()).hasSize(8000);

    cluster.scripted.appendRecords("p.in", List.of("k"));
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(listBacklogs()).map(Inspector.Backlog::recordCount).containsExactly(1L);
  }

  private static Operation createLimitedIngestor(String maxBacklog) {
    return ScriptedCluster.createNode(
        "p.in", "data-1", ScriptedCluster.INGESTOR + ", 'maxBacklog': '%s'".formatted(maxBacklog));
  }

  private void startWithHeldRecords() {
    cluster.applyChange(createIngestor("p.in", 3), createEmitter("in", 60));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(1, empty());
  }

  private List<Inspector.Backlog> listBacklogs() {
    Inspector.ServerStatus status =
        cluster.scripted.members.await(
            member -> member.inspector().getStatus("data-1", "p.in", List.of()));
    return status.logs().stream().flatMap(log -> log.backlogs().stream()).toList();
  }

  private static Operation createEmitter(String input, int rollAfterSeconds) {
    return ScriptedCluster.createNode(
        "p.out",
        "data-5",
        "'kind': 'emitter', 'inputs': ['%s'], 'sink': {'destination': 1, 'rollAfterSeconds': %d}"
            .formatted(input, rollAfterSeconds));
  }
}
