package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The window {@code p.minutes} relates its ingestors across new connections and failovers. */
final class CausalCutTest {
  private static final String MINUTE =
      "{'window': {'time': 'time', 'size': '60s', 'idleTimeout': '1h', 'onChange': 'keep'}}";
  private static final String COUNTER = "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}";

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  /** {@code p.count} lags, and is an input of {@code mergingName}. */
  @ParameterizedTest
  @CsvSource({"first, 1", "first, 3", "second, 1", "second, 3", "minutes, 1"})
  void awaitsALaggingInputAfterARelayGainsAnIngestorWithASlowClock(
      String mergingName, int partitionCount) {
    cluster.simulation.getServer("data-2").stepClock(Duration.ofSeconds(-10));
    Map<String, String> extraInputs = Map.of(mergingName, ", 'count'");
    String firstInputs = "'idle'" + extraInputs.getOrDefault("first", "");
    cluster.applyChange(
        List.of(
            createNode("p.a", "data-1", INGESTOR),
            createNode("p.idle", "data-1", INGESTOR),
            createJunction("count", "'a'", COUNTER),
            createRelay("first", firstInputs, partitionCount),
            createRelay(
                "second", "'first'" + extraInputs.getOrDefault("second", ""), partitionCount),
            createJunction("minutes", "'second'" + extraInputs.getOrDefault("minutes", ""), MINUTE),
            createEmitter("p.out", "data-3", "minutes", 1)));
    // The key has a complete window, and then no source that a later window would wait for.
    cluster.appendTimes("p.idle", 0, 60);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.applyChange(
        List.of(
            createNode("p.slow", "data-2", INGESTOR),
            createRelay("first", firstInputs + ", 'slow'", partitionCount)));
    cluster.appendTimes("p.idle", 1200);
    cluster.setPaused("p.count", true);

    cluster.appendTimes("p.a", 1801, 1860);
    cluster.appendTimes("p.slow", 1802, 1860);
    cluster.appendTimes("p.idle", 1860);
    // Each node that merges partitions waits for the difference between the clocks.
    cluster.simulation.runFor(Duration.ofSeconds(40));
    cluster.setPaused("p.count", false);
    cluster.simulation.runFor(Duration.ofSeconds(30));

    assertThat(awaitOutputs("recordCount")).containsExactly(1L, 1L, 1L, 2L);
  }

  @ParameterizedTest
  @CsvSource({"p.minutes, false", "p.minutes, true", "p.relay, false", "p.relay, true"})
  void completesTheWindowsOfABacklogBeforeItsEnd(String mergingId, boolean failsOver) {
    List<Operation> operations =
        new ArrayList<>(
            List.of(
                createNode("p.a", "data-1", INGESTOR),
                createNode("p.b", "data-2", INGESTOR),
                createJunction("left", "'a'", ""),
                createJunction("right", "'b'", ""),
                createJunction("label", "'minutes'", "{'set': {'label': 1}}"),
                createEmitter("p.out", "data-2", "label", 1)));
    if (mergingId.equals("p.relay")) {
      operations.add(createRelay("relay", "'left', 'right'", 2));
    }
    operations.add(
        createJunction(
            "minutes", mergingId.equals("p.relay") ? "'relay'" : "'left', 'right'", MINUTE));
    cluster.applyChange(operations);
    appendToBoth(0);
    cluster.setPaused("p.left", true);
    cluster.setPaused("p.right", true);
    appendToBoth(60);
    appendToBoth(61);
    appendToBoth(62);
    cluster.applyChange(List.of(createJunction("label", "'minutes'", "{'set': {'label': 2}}")));
    appendToBoth(120);
    if (failsOver) {
      cluster.simulation.getServer("data-3").kill();
      cluster.simulation.runFor(Duration.ofSeconds(10));
    }
    cluster.setPaused("p.left", false);
    cluster.setPaused("p.right", false);

    assertThat(awaitOutputs("label")).containsExactly(1L, 2L);
  }

  @Test
  void marksAWindowPartialThatGainsRecordsBehindAnIdleRelay() {
    String router =
        "'kind': 'junction', 'inputs': ['a'], 'routes': [{'name': 'early', 'when': '%s'}]";
    String steps = MINUTE.replace("'onChange': 'keep'", "'maxClockSkew': '5s'");
    cluster.applyChange(
        List.of(
            createNode("p.a", "data-1", INGESTOR + ", 'partitions': 2"),
            createNode("p.router", "data-3", router.formatted("true")),
            createJunction("other", "'router:early'", steps),
            createRelay("relay", "'router:default'", 1),
            createJunction("minutes", "'relay'", steps),
            createEmitter("p.out", "data-2", "minutes", 1)));
    // The epoch of the simulation is a full minute.
    cluster.simulation.runFor(Duration.ofMinutes(3));
    long startSeconds = 1_800_000_180;
    cluster.appendTimes("p.a", startSeconds);
    cluster.applyChange(List.of(createNode("p.router", "data-3", router.formatted("false"))));
    cluster.appendTimes("p.a", startSeconds + 1);
    cluster.simulation.runFor(Duration.ofSeconds(60));
    cluster.appendTimes("p.a", startSeconds + 60);

    assertThat(awaitOutputs("partial")).containsExactly(true);
  }

  private void appendToBoth(long seconds) {
    cluster.appendTimes("p.a", seconds);
    cluster.appendTimes("p.b", seconds);
    cluster.simulation.runFor(Duration.ofSeconds(35));
  }

  private static Operation createRelay(String name, String inputs, int partitionCount) {
    return createNode(
        "p." + name,
        "data-3",
        "'kind': 'relay', 'key': 'key', 'partitions': %d, 'inputs': [%s]"
            .formatted(partitionCount, inputs));
  }

  private List<Object> awaitOutputs(String field) {
    cluster.simulation.runFor(Duration.ofSeconds(10));
    return cluster.getOutputs().stream().map(output -> output.fields().get(field)).toList();
  }
}
