package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Windows of 10 s per feeder, whose readings arrive through the three partitions of {@code p.in}.
 */
final class RekeyedWindowTest {
  private static final int RAW_DESTINATION = 1;
  private static final int WINDOW_DESTINATION = 2;
  private static final int COUNT_DESTINATION = 3;
  private static final Schema SCHEMA =
      Schema.of(
          new Field("meter", FieldType.STRING, false),
          new Field("feeder", FieldType.STRING, true),
          new Field("time", FieldType.TIMESTAMP, false));

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final Simulation simulation = cluster.simulation;
  private NodePlacement ingestor;
  private long nextSequence;

  @BeforeEach
  void createGraph() {
    cluster.applyChange(
        List.of(
            createNode(
                "p.in",
                "data-1",
                "'kind': 'ingestor', 'key': 'meter', 'partitions': 3, 'schema': {'meter': 'string', 'feeder': 'string?', 'time': 'timestamp'}"),
            createRelay(2),
            createNode(
                "p.raw",
                "data-2",
                "'kind': 'emitter', 'inputs': ['keyed'], 'sink': {'destination': 1}"),
            createNode(
                "p.load",
                "data-3",
                "'kind': 'junction', 'inputs': ['keyed'], 'steps': [{'window': {'time': 'time', 'size': '10s', 'idleTimeout': '30s'}}]"),
            createNode(
                "p.out",
                "data-3",
                "'kind': 'emitter', 'inputs': ['load'], 'sink': {'destination': 2}")));
    ingestor = cluster.getNode("p.in");
  }

  @Test
  void keepsIdsAndRevisionsAndFailsANullKey() {
    AppendResult.Accepted receipt = appendReadings(1, "f", 0);
    appendReadings(1, null, 0);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(listOutputs(RAW_DESTINATION))
        .singleElement()
        .satisfies(output -> {
          assertThat(output.id())
              .isEqualTo(Origin.getIdPrefix(receipt.partitionId()) + receipt.firstRecordNumber());
          assertThat(output.revision()).isEqualTo(receipt.revision());
        });
    assertThat(cluster.members.readDeadLetters("p.keyed"))
        .singleElement()
        .satisfies(
            letter -> assertThat(letter.error()).isEqualTo("key: the field 'feeder' is null"));
  }

  @Test
  void waitsForAPartitionThatLagsLongerThanTheIdleTimeout() {
    // The stalled sink and these readings fill both of the relay's logs for partition 1 only.
    cluster.members.stalledDestinations.add(RAW_DESTINATION);
    for (int feeder = 0; feeder < 4; feeder++) {
      appendReadings(1, "bulk".repeat(2200) + feeder, 0);
    }
    simulation.runFor(Duration.ofSeconds(1));
    for (int seconds = 0; seconds <= 60; seconds += 10) {
      appendReadings(0, "f", seconds);
      appendReadings(1, "f", seconds);
      simulation.runFor(Duration.ofSeconds(10));
    }
    assertThat(describeWindows()).isEmpty();

    cluster.members.stalledDestinations.clear();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(describeWindows()).containsExactly("0:2", "10:2", "20:2", "30:2", "40:2", "50:2");
  }

  @Test
  void waitsForTheOtherSharesOfABackfill() {
    for (int firstSeconds : List.of(0, 100)) {
      for (int partitionIndex = 0; partitionIndex < 2; partitionIndex++) {
        appendReadings(partitionIndex, "f", firstSeconds, firstSeconds + 10, firstSeconds + 20);
        simulation.runFor(Duration.ofSeconds(2));
      }
      simulation.runFor(Duration.ofSeconds(60));
    }

    assertThat(describeWindows())
        .containsExactly("0:2", "10:2", "20:2 partial", "100:2", "110:2", "120:2 partial");
    assertThat(listOutputs(WINDOW_DESTINATION))
        .as("One partition emits a key's windows, so that they stay in order")
        .allMatch(output -> output.id().startsWith(Origin.getIdPrefix(ingestor.nodeKey())));
  }

  @Test
  void stopsWaitingForAMeterWhoseClockIsFarBehind() {
    for (int seconds = 0; seconds <= 120; seconds += 10) {
      appendReadings(0, "f", 100_000 + seconds);
      appendReadings(1, "f", seconds);
      simulation.runFor(Duration.ofSeconds(10));
    }

    assertThat(describeWindows()).contains("100000:1 partial", "100100:1", "100110:1");
  }

  @Test
  void movesEachFeedersStateWhenTheRelayIsRepartitioned() {
    cluster.applyChange(createCounter());
    List<String> expected = new ArrayList<>();
    int roundCount = 0;
    for (int partitionCount : List.of(3, 1, 4, 2)) {
      cluster.applyChange(List.of(createRelay(partitionCount)));
      assertThat(cluster.getNode("p.counter").instances()).hasSize(partitionCount);
      for (int partitionIndex = 0; partitionIndex < 3; partitionIndex++) {
        roundCount++;
        for (int feeder = 0; feeder < 8; feeder++) {
          appendReadings(partitionIndex, "f" + feeder, 0);
          expected.add("f" + feeder + ":" + roundCount);
        }
      }
    }
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(listOutputs(COUNT_DESTINATION))
        .extracting(output -> output.fields().get("feeder") + ":" + output.fields().get("n"))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void keepsTheStateOfARepartitionedJunctionWhenItsConsumerDiscardsEverything() {
    cluster.applyChange(createCounter());
    runCommand(new AdminCommand.PauseEmitter("p.counter", true));
    appendReadings(0, "f", 0, 0);
    cluster.applyChange(List.of(createRelay(3)));

    runCommand(cluster.createWholeDiscard("p.counts", "p.in"));
    runCommand(new AdminCommand.PauseEmitter("p.counter", false));
    appendReadings(0, "f", 0);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(listOutputs(COUNT_DESTINATION))
        .extracting(output -> output.fields().get("n"))
        .containsExactly(3L);
  }

  @Test
  void appendsNothingWhileNoWindowIsOpen() {
    appendReadings(0, "f", 0);
    simulation.runFor(Duration.ofSeconds(45));
    assertThat(describeWindows()).containsExactly("0:1 partial");
    long endOffset = readRelayEndOffset();

    simulation.runFor(Duration.ofSeconds(60));

    assertThat(readRelayEndOffset()).isEqualTo(endOffset);
  }

  private static List<Operation> createCounter() {
    return List.of(
        createNode(
            "p.counter",
            "data-3",
            "'kind': 'junction', 'inputs': ['keyed'], 'steps': [{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, {'set': {'n': 'state.n'}}]"),
        createNode(
            "p.counts",
            "data-3",
            "'kind': 'emitter', 'inputs': ['counter'], 'sink': {'destination': 3}"));
  }

  private static Operation createRelay(int partitionCount) {
    return createNode(
        "p.keyed",
        "data-2",
        "'kind': 'relay', 'inputs': ['in'], 'key': 'feeder', 'maxBacklog': '8KiB', 'partitions': "
            + partitionCount);
  }

  private void runCommand(AdminCommand command) {
    cluster.members.await(
        member -> member.control().runCommand("operator", command).thenApply(_ -> true));
    simulation.runFor(Duration.ofSeconds(2));
  }

  private long readRelayEndOffset() {
    NodePlacement relay = cluster.getNode("p.keyed");
    String primary = relay.instances().getFirst().primary();
    return cluster
        .members
        .await(member -> member.inspector().readEntries(primary, relay.nodeKey(), 0, 0))
        .endOffset();
  }

  private AppendResult.Accepted appendReadings(int partitionIndex, String feeder, int... seconds) {
    List<List<Object>> rows =
        Arrays.stream(seconds)
            .mapToObj(time ->
                Arrays.<Object>asList("m" + partitionIndex, feeder, TimeUnit.SECONDS.toNanos(time)))
            .toList();
    AppendRequest request =
        new AppendRequest(
            ingestor.nodeKey() + partitionIndex,
            "source",
            nextSequence++,
            -1,
            0,
            Batch.fromRows(SCHEMA, rows));
    List<AppendResult> results = new ArrayList<>();
    cluster.members.runOn(
        ingestor.instances().get(partitionIndex).primary(),
        member -> member.dataPlane().getPartitions().append(request, results::add));
    simulation.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(10));
    return (AppendResult.Accepted) results.getFirst();
  }

  /** Returns the start in seconds and the record count of each window of the feeder {@code f}. */
  private List<String> describeWindows() {
    return listOutputs(WINDOW_DESTINATION).stream()
        .map(RunHistory.Output::fields)
        .filter(fields -> fields.get("feeder").equals("f"))
        .map(fields ->
            TimeUnit.NANOSECONDS.toSeconds((Long) fields.get("windowStart"))
                + ":"
                + fields.get("recordCount")
                + ((Boolean) fields.get("partial") ? " partial" : ""))
        .toList();
  }

  private List<RunHistory.Output> listOutputs(int destination) {
    return cluster.getOutputs().stream()
        .filter(output -> output.destination() == destination)
        .toList();
  }
}
