package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record that a sink rejects has one dead letter, however often it is delivered or reported. */
final class RepeatedLetterTest {
  private final Simulation simulation = new Simulation(1);
  private final ScriptedCluster cluster =
      new ScriptedCluster(SimulatedCluster.createWithDefaultExecution(simulation, 3));
  private String letterServer;
  private String emitterServer;

  /** Returns at the moment at which the sink has rejected the second of two records. */
  @BeforeEach
  void rejectRecords() {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", INGESTOR),
            Operation.put(
                "p.clean",
                "{'kind': 'junction', 'inputs': ['in'], 'steps': [{'set': {'value': 13}}]}"
                    .replace('\'', '"'))));
    letterServer =
        cluster.members.await(member -> member.control().locateDeadLetters("p.clean")).primary();
    emitterServer = letterServer.equals("data-2") ? "data-3" : "data-2";
    cluster.applyChange(
        List.of(
            createNode(
                "p.out",
                emitterServer,
                "'kind': 'emitter', 'inputs': ['clean'], 'onReject': 'deadLetter', 'sink': {'destination': 1}")));
    cluster.appendRecords("p.in", List.of("first"));
    simulation.runFor(Duration.ofSeconds(2));
    cluster.members.stalledDestinations.add(1);
    cluster.appendRecords("p.in", List.of("second"));
    simulation.runFor(Duration.ofSeconds(1));
    cluster.members.stalledDestinations.clear();
    simulation.runUntil(() -> cluster.getOutputs().size() == 2, Duration.ofSeconds(10));
  }

  @Test
  void storesOneLetterIfItsRequestIsResent() {
    simulation.getTopology().partitionOneWay(List.of(letterServer), List.of(emitterServer));
    simulation.runFor(Duration.ofMillis(100));
    simulation.getTopology().heal();
    simulation.getTopology().resetSession(letterServer, emitterServer);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getOutputs()).hasSize(2);
    assertOneLetterForEachRecord();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesOneLetterIfASuccessorDeliversTheRecordAgain(boolean restartsLog) {
    simulation.getTopology().partitionOneWay(List.of(letterServer), List.of(emitterServer));
    simulation.runFor(Duration.ofMillis(100));
    simulation.getServer(emitterServer).kill();
    if (restartsLog) {
      simulation.getServer(letterServer).kill();
    }
    simulation.getTopology().heal();
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(cluster.getOutputs()).hasSizeGreaterThan(2);
    assertOneLetterForEachRecord();
  }

  @Test
  void storesOneLetterIfAPausedEmitterSendsItAfterItsSuccessorHasMovedOn() {
    simulation.getServer(emitterServer).pause();
    simulation.runFor(Duration.ofSeconds(10));
    for (String key : List.of("third", "fourth", "fifth")) {
      cluster.appendRecords("p.in", List.of(key));
      simulation.runFor(Duration.ofSeconds(2));
    }

    simulation.getServer(emitterServer).resume();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.members.readDeadLetters("p.out"))
        .extracting(RecordFailure::id)
        .hasSize(5)
        .doesNotHaveDuplicates();
  }

  @Test
  void storesOneLetterIfTheEmitterIsRenamedBeforeItsCursorCommits() {
    simulation.getTopology().partitionOneWay(List.of(letterServer), List.of(emitterServer));
    simulation.runFor(Duration.ofMillis(100));
    simulation.getServer(emitterServer).kill();
    simulation.getTopology().heal();
    cluster.members.stalledDestinations.add(1);
    simulation.startAll();
    cluster.applyChange(
        List.of(
            Operation.delete("p.out"),
            createNode(
                "p.renamed",
                emitterServer,
                "'kind': 'emitter', 'renamedFrom': 'out', 'inputs': ['clean'], 'onReject': 'deadLetter', 'sink': {'destination': 1}")));
    simulation.getServer(emitterServer).kill();
    simulation.startAll();
    cluster.members.stalledDestinations.clear();
    simulation.runFor(Duration.ofSeconds(15));

    List<String> ids =
        Stream.of("p.out", "p.renamed")
            .flatMap(nodeId -> cluster.members.readDeadLetters(nodeId).stream())
            .map(RecordFailure::id)
            .toList();
    assertThat(ids.stream().distinct()).hasSize(2);
    expectFailure("J28", () -> assertThat(ids).doesNotHaveDuplicates());
  }

  private void assertOneLetterForEachRecord() {
    assertThat(cluster.members.readDeadLetters("p.out"))
        .extracting(RecordFailure::id)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }
}
