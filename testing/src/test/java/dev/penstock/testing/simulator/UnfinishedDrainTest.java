package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sort reaches a barrier while its backlog is full. */
final class UnfinishedDrainTest {
  private static final List<String> HELD_KEYS =
      IntStream.range(0, 20).mapToObj(i -> "held" + i).toList();

  private static final String COUNTER = "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}";

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @Test
  void releasesNoRecordAtAnEditUpstream() {
    createGraph();
    editUpstream();

    resumeDelivery();

    assertHeldKeysAreSorted();
  }

  @Test
  void releasesNoRecordAtAnEditUpstreamAfterFailover() {
    createGraph();
    editUpstream();
    String primary = getSortPrimary();
    cluster.simulation.getServer(primary).kill();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(getSortPrimary()).isNotEqualTo(primary);

    resumeDelivery();

    assertHeldKeysAreSorted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesADrainOnceItsBacklogHasSpace(boolean failsOver) {
    createGraph();
    cluster.applyChange(
        List.of(
            createNode(
                "p.window",
                "data-1",
                "'kind': 'junction', 'inputs': ['sort'], 'steps': [{'window': {'time': 'time', 'size': '1h', 'idleTimeout': '8s'}}, %s]"
                    .formatted(COUNTER)),
            createEmitter("p.totals", "data-2", "window", 3)));
    editUpstream();
    if (failsOver) {
      cluster.simulation.getServer(getSortPrimary()).kill();
    }

    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(countBulkTotals()).as("behind the full log of a paused emitter").isLessThan(20_000);

    cluster.setPaused("p.out", false);
    cluster.simulation.runFor(Duration.ofSeconds(2));

    // Each round trip frees at most maxBacklog, so the duration depends on the number of keys.
    for (long count = countBulkTotals(); count < 20_000; count = countBulkTotals()) {
      cluster.simulation.runFor(Duration.ofSeconds(1));
      assertThat(countBulkTotals()).isGreaterThanOrEqualTo(Math.min(20_000, count + 1200));
    }
    assertThat(countBulkTotals()).isEqualTo(20_000);
  }

  private long countBulkTotals() {
    return cluster.getOutputs().stream()
        .filter(output -> output.destination() == 3)
        .map(output -> String.valueOf(output.fields().get("key")))
        .filter(key -> !HELD_KEYS.contains(key))
        .distinct()
        .count();
  }

  @Test
  void drainsEachKeyInOrderBehindItsBacklog() {
    createGraph();
    // The edit splits this window before its state, and so drains the sort.
    cluster.applyChange(
        List.of(
            createJunction(
                "window", "'sort'", "{'window': {'time': 'time', 'size': '1h'}}, " + COUNTER)));
    appendBulkKeys();
    appendTimes("p.a", 0, 100);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.setPaused("p.out", true);
    for (long time = 200; time <= 400; time += 100) {
      appendTimes("p.a", time);
      cluster.simulation.runFor(Duration.ofSeconds(2));
    }
    appendTimes("p.b", 401);

    cluster.setPaused("p.left", true);
    cluster.applyChange(List.of(createSort("61s")));
    cluster.setPaused("p.left", false);
    cluster.setPaused("p.out", false);
    cluster.simulation.runFor(Duration.ofSeconds(10));

    for (String key : HELD_KEYS) {
      assertThat(listReleasedSeconds(key))
          .as(key)
          .containsExactly(0L, 100L, 200L, 300L, 400L, 401L);
    }
  }

  private static Operation createSort(String lateness) {
    return createNode(
        "p.sort",
        "data-3",
        "'kind': 'junction', 'maxBacklog': '64KiB', 'inputs': ['left', 'b', 'c'], 'steps': [{'sort': {'time': 'time', 'lateness': '%s', 'idleTimeout': '1h'}}]"
            .formatted(lateness));
  }

  private void createGraph() {
    cluster.applyChange(
        List.of(
            createNode("p.a", "data-1", INGESTOR),
            createNode("p.b", "data-2", INGESTOR),
            createNode("p.c", "data-2", INGESTOR),
            createJunction("left", "'a'", ""),
            createSort("60s"),
            createEmitter("p.out", "data-2", "sort", 1)));
  }

  private void appendBulkKeys() {
    for (int batch = 0; batch < 20; batch++) {
      cluster.appendRecords(
          "p.a",
          IntStream.range(batch * 1000, (batch + 1) * 1000).mapToObj(i -> "key" + i).toList());
    }
  }

  /** Holds more than maxBacklog, and then sends a barrier through p.a and another through p.b. */
  private void editUpstream() {
    appendBulkKeys();
    appendTimes("p.b", 0, 100);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    appendTimes("p.c", 101);

    cluster.setPaused("p.out", true);
    cluster.applyChange(List.of(createJunction("left", "'a'", "{'filter': true}")));
    cluster.applyChange(List.of(createEmitter("p.other", "data-2", "b", 2)));
  }

  private void resumeDelivery() {
    cluster.setPaused("p.out", false);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    appendTimes("p.b", 90, 200);
    appendTimes("p.c", 200);
    cluster.simulation.runFor(Duration.ofSeconds(5));
  }

  private void assertHeldKeysAreSorted() {
    for (String key : HELD_KEYS) {
      assertThat(listReleasedSeconds(key)).as(key).containsExactly(0L, 90L, 100L, 101L);
    }
  }

  /** Returns the event times of the key's outputs at p.out. */
  private List<Long> listReleasedSeconds(String key) {
    return cluster.getOutputs().stream()
        .filter(output -> output.destination() == 1 && key.equals(output.fields().get("key")))
        .map(output -> (Long) Objects.requireNonNull(output.fields().get("time")))
        .map(TimeUnit.NANOSECONDS::toSeconds)
        .toList();
  }

  private String getSortPrimary() {
    return cluster.getNode("p.sort").instances().getFirst().primary();
  }

  private void appendTimes(String nodeId, long... seconds) {
    for (long time : seconds) {
      List<List<Object>> rows =
          HELD_KEYS.stream()
              .map(key -> List.<Object>of(key, TimeUnit.SECONDS.toNanos(time)))
              .toList();
      cluster.submitBatch(cluster.getNode(nodeId), Batch.fromRows(ScriptedCluster.SCHEMA, rows));
    }
  }
}
