package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stateful junction with the inputs {@code p.slow} and {@code p.fast}. */
final class LaggingInputTest {

  private static final String WINDOW =
      "{'window': {'time': 'time', 'size': '1s', 'idleTimeout': '5s'}}";

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final Simulation simulation = cluster.simulation;
  private int keyCount;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void keepsTheEntriesThatAnUnreachableInputNeeds(int relayCount) {
    startGraph("{'deduplicate': {'fields': ['key'], 'within': '5s'}}", relayCount);
    sendSecondRecordLate();
    assertThat(getOutputs("repeated")).hasSize(1);
    assertThat(getOutputs("last")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void keepsTheWindowsOfAnUnreachableInputOpen(int relayCount) {
    startGraph(WINDOW, relayCount);
    sendSecondRecordLate();
    assertThat(getOutputs("repeated"))
        .extracting(fields -> fields.get("recordCount"))
        .containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void emitsWindowsWhenEveryInputIsSilentAndThenStopsHeartbeats(int relayCount) {
    startGraph(WINDOW, relayCount);
    appendRecord("p.slow", "repeated");
    simulation.runFor(Duration.ofSeconds(4));
    assertThat(getOutputs("repeated")).isEmpty();
    simulation.runFor(Duration.ofSeconds(4));
    assertThat(getOutputs("repeated"))
        .singleElement()
        .satisfies(fields -> assertThat(fields).containsEntry("partial", true));
    long position = cluster.getHeadPosition("p.slow");
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getHeadPosition("p.slow")).isEqualTo(position);
  }

  @Test
  void emitsTheWindowsOfAnIdleInput() {
    startGraph(WINDOW, 0);
    appendRecord("p.slow", "repeated");
    runFastInput();
    assertThat(getOutputs("repeated")).hasSize(1);
  }

  @Test
  void keepsTheEntriesThatALaggingInputNeedsUnderItsOwnRevision() {
    String step = "{'deduplicate': {'fields': ['key'], 'within': '%s'}}";
    startGraph(step.replace("%s", "1h"), 0);
    appendRecord("p.slow", "repeated");
    simulation.runFor(Duration.ofSeconds(30));
    cluster.members.stalledDestinations.add(1);
    // These records fill the junction's backlog for p.slow only.
    cluster.appendRecords(
        "p.slow", IntStream.range(0, 20_000).mapToObj(index -> "bulk" + index).toList());
    simulation.runFor(Duration.ofSeconds(1));

    appendRecord("p.slow", "repeated");
    appendRecord("p.slow", "last");
    cluster.applyChange(List.of(createJunction("slow", step.replace("%s", "1s"))));
    runFastInput();
    assertThat(getOutputs("last")).isEmpty();
    cluster.members.stalledDestinations.clear();
    runFastInput();

    assertThat(getOutputs("repeated")).hasSize(1);
    assertThat(getOutputs("last")).hasSize(1);
  }

  private void sendSecondRecordLate() {
    appendRecord("p.slow", "repeated");
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getTopology().partition(List.of("data-1"), List.of("data-3"));
    appendRecord("p.slow", "repeated");
    appendRecord("p.slow", "last");
    // Without a majority of its replicas, the partition cannot fail over.
    List<String> replicas =
        new ArrayList<>(cluster.getNode("p.slow").instances().getFirst().replicas());
    replicas.removeAll(List.of("data-1", "data-2", "data-3"));
    simulation.getTopology().isolate("data-1");
    simulation.getTopology().isolate(replicas.getFirst());
    runFastInput();
    simulation.getTopology().heal();
    runFastInput();
  }

  private void runFastInput() {
    for (int i = 0; i < 200; i++) {
      appendRecord("p.fast", "key" + keyCount++);
      simulation.runFor(Duration.ofMillis(200));
    }
  }

  /** {@code relayCount} replicated relays lie between {@code p.slow} and the junction. */
  private void startGraph(String step, int relayCount) {
    List<Operation> operations = new ArrayList<>();
    String input = "slow";
    for (int i = 0; i < relayCount; i++) {
      operations.add(
          createNode(
              "p.relay" + i,
              "data-3",
              "'kind': 'relay', 'durability': 'replicated', 'inputs': ['" + input + "']"));
      input = "relay" + i;
    }
    Collections.addAll(
        operations,
        createNode("p.slow", "data-1", ScriptedCluster.INGESTOR),
        createNode("p.fast", "data-2", ScriptedCluster.INGESTOR),
        createJunction(input, step),
        createNode(
            "p.out",
            "data-3",
            "'kind': 'emitter', 'inputs': ['merge'], 'sink': {'destination': 1}"));
    cluster.applyChange(operations);
  }

  private static Operation createJunction(String input, String step) {
    return createNode(
        "p.merge",
        "data-3",
        "'kind': 'junction', 'maxBacklog': '128KiB', 'inputs': ['"
            + input
            + "', 'fast'], 'steps': ["
            + step
            + "]");
  }

  private void appendRecord(String nodeId, String key) {
    cluster.appendRecords(nodeId, List.of(key));
  }

  private List<Map<String, Object>> getOutputs(String key) {
    return cluster.getOutputs().stream()
        .map(RunHistory.Output::fields)
        .filter(fields -> key.equals(fields.get("key")))
        .toList();
  }
}
