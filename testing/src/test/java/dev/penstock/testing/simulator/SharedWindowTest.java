package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A junction that holds records of one key from {@code p.a} and from {@code p.b}, which can lag.
 */
final class SharedWindowTest {
  private static final String WINDOW =
      "{'window': {'time': 'time', 'size': '60s', 'idleTimeout': '1h'}}";

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @Test
  void completesAWindowOnlyWithTheRecordsThatLagInsideTheGraph() {
    startGraph(WINDOW);
    stallInputB();
    cluster.appendTimes("p.b", 1, 2, 61);
    cluster.appendTimes("p.a", 3, 62);
    cluster.simulation.runFor(Duration.ofMinutes(2));
    assertThat(getValues("recordCount")).isEmpty();

    cluster.members.stalledDestinations.clear();
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(getValues("recordCount")).containsExactly(3L);
    assertThat(getValues("partial")).containsExactly(false);
  }

  @Test
  void completesAWindowPromptlyBesideAnIdleIngestor() {
    startGraph(WINDOW);
    cluster.appendTimes("p.a", 3, 62);
    cluster.simulation.runFor(Duration.ofSeconds(1));

    assertThat(getValues("partial")).containsExactly(false);
  }

  @Test
  void sortsTheRecordsOfALaggingInputAmongTheOthers() {
    startGraph("{'sort': {'time': 'time', 'lateness': '5s'}}, {'set': {'second': 'int(time)'}}");
    stallInputB();
    cluster.appendTimes("p.b", 20, 40);
    cluster.appendTimes("p.a", 10, 30, 50);
    cluster.simulation.runFor(Duration.ofMinutes(1));

    cluster.members.stalledDestinations.clear();
    cluster.simulation.runFor(Duration.ofSeconds(20));

    assertThat(getValues("second")).containsExactlyInAnyOrder(10L, 20L, 30L, 40L, 50L);
    assertThat(cluster.getOutputs())
        .filteredOn(output -> output.destination() == 1)
        .allSatisfy(output ->
            assertThat(output.fields().get("second"))
                .isEqualTo(10 * (Long) output.fields().get("index")));
  }

  private void startGraph(String steps) {
    String counter =
        "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, {'set': {'index': 'state.n'}}";
    cluster.applyChange(
        List.of(
            createNode("p.a", "data-1", ScriptedCluster.INGESTOR),
            createNode("p.b", "data-2", ScriptedCluster.INGESTOR),
            createNode(
                "p.relay",
                "data-2",
                "'kind': 'relay', 'durability': 'replicated', 'maxBacklog': '64KiB', 'inputs': ['b']"),
            createNode(
                "p.copy",
                "data-2",
                "'kind': 'emitter', 'inputs': ['relay'], 'sink': {'destination': 2}"),
            createNode(
                "p.junction",
                "data-3",
                "'kind': 'junction', 'inputs': ['a', 'relay'], 'steps': [{'filter': 'size(key) == 1'}, "
                    + steps
                    + ", "
                    + counter
                    + "]"),
            createNode(
                "p.out",
                "data-3",
                "'kind': 'emitter', 'inputs': ['junction'], 'sink': {'destination': 1}")));
  }

  /** Fills the log of the relay behind {@code p.b}. */
  private void stallInputB() {
    cluster.members.stalledDestinations.add(2);
    cluster.appendRecords("p.b", Collections.nCopies(20_000, "padding"));
    cluster.simulation.runFor(Duration.ofSeconds(1));
  }

  private List<Object> getValues(String field) {
    return cluster.getOutputs().stream()
        .filter(output -> output.destination() == 1)
        .map(output -> output.fields().get(field))
        .toList();
  }
}
