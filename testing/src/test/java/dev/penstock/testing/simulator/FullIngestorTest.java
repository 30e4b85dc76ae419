package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Keys;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An ingestor reaches {@code maxBacklog} while a sink that has left a sort waits for its rows. */
final class FullIngestorTest {
  private static final String SORT =
      "{'sort': {'time': 'time', 'lateness': '60s', 'idleTimeout': '40s', 'maxHoldTime': '40s'}}";
  private static final List<String> HELD_KEYS =
      IntStream.range(0, 1000).mapToObj(index -> "held" + index).toList();

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private int acceptedCount;

  @ParameterizedTest
  @CsvSource({
    "1, in, sort",
    "3, in, sort",
    "1, in, relay",
    "1, in, second",
    "1, filter, sort",
    "1, relay, sort"
  })
  void releasesTheHeldRecords(int partitionCount, String sortInput, String sinkInput) {
    List<Operation> nodes = new ArrayList<>(createGraph(partitionCount, sortInput, sinkInput));
    switch (sortInput.equals("in") ? sinkInput : sortInput) {
      case "relay" ->
          nodes.add(
              createNode(
                  "p.relay",
                  "data-8",
                  "'kind': 'relay', 'key': 'key', 'partitions': 3, 'inputs': ['%s']"
                      .formatted(sortInput.equals("in") ? "sort" : "in")));
      case "second" -> nodes.add(createJunction("second", "'sort'", SORT));
      case "filter" -> nodes.add(createJunction("filter", "'in'", "{'filter': 'size(key) > 0'}"));
      default -> {}
    }
    cluster.applyChange(nodes);
    fillIngestorBehindSort();

    cluster.simulation.runFor(Duration.ofSeconds(sinkInput.equals("second") ? 100 : 50));

    assertDrained();
  }

  /** The two steps have the heartbeat intervals 1 s and 3 s. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void doesNotCountTheFullPeriodAsSilence(int partitionCount) {
    List<Operation> nodes = new ArrayList<>(createGraph(partitionCount, "in", "sort"));
    nodes.add(createJunction("short", "'in'", "{'silence': {'after': '8s'}}"));
    nodes.add(createJunction("long", "'in'", "{'silence': {'after': '24s'}}"));
    nodes.add(createEmitter("short-alerts", "short:silent", 3));
    nodes.add(createEmitter("long-alerts", "long:silent", 4));
    cluster.applyChange(nodes);
    fillIngestorBehindSort();

    cluster.simulation.runUntil(() -> countOutputs(1) == acceptedCount, Duration.ofSeconds(60));
    cluster.simulation.runFor(Duration.ofSeconds(1));

    assertDrained();
    assertThat(countOutputs(3)).isZero();
    assertThat(countOutputs(4)).isZero();
    cluster.simulation.runFor(Duration.ofSeconds(35));
    assertThat(countOutputs(3)).isGreaterThanOrEqualTo(HELD_KEYS.size());
    assertThat(countOutputs(4)).isGreaterThanOrEqualTo(HELD_KEYS.size());
  }

  /** The heartbeat interval of this step is 60 s. */
  @Test
  void releasesTheHeldRecordsInTimeBesideALongSilence() {
    List<Operation> nodes = new ArrayList<>(createGraph(1, "in", "sort"));
    nodes.add(createJunction("long", "'in'", "{'silence': {'after': '10m'}}"));
    cluster.applyChange(nodes);
    fillIngestorBehindSort();

    cluster.simulation.runFor(Duration.ofSeconds(50));

    assertDrained();
  }

  /** The ingestor is full for 40 s, of which no part may shorten the wait of 24 s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsNoPartOfTheFullPeriodOfASinglePartition(boolean failsOver) {
    List<Operation> nodes = new ArrayList<>(createGraph(1, "in", "sort"));
    nodes.add(createJunction("long", "'in'", "{'silence': {'after': '24s'}}"));
    nodes.add(createEmitter("long-alerts", "long:silent", 4));
    cluster.applyChange(nodes);
    fillIngestorBehindSort();
    cluster.simulation.runFor(Duration.ofSeconds(20));
    if (failsOver) {
      cluster.simulation.getServer("data-1").restart();
    }

    cluster.simulation.runUntil(() -> countOutputs(1) == acceptedCount, Duration.ofSeconds(25));
    cluster.simulation.runFor(Duration.ofSeconds(21));

    assertThat(countOutputs(4)).isZero();
    cluster.simulation.runFor(Duration.ofSeconds(12));
    assertThat(countOutputs(4)).isEqualTo(HELD_KEYS.size() + 1);
  }

  private static List<Operation> createGraph(
      int partitionCount, String sortInput, String sinkInput) {
    return List.of(
        createNode(
            "p.in",
            "data-1",
            ScriptedCluster.INGESTOR + ", 'maxBacklog': '1MiB', 'partitions': " + partitionCount),
        createJunction("sort", "'" + sortInput + "'", SORT),
        createEmitter("archive", "sort", 2),
        createEmitter("out", sinkInput, 1));
  }

  private void fillIngestorBehindSort() {
    HELD_KEYS.stream()
        .collect(Collectors.groupingBy(this::selectPartition))
        .values()
        .forEach(keys -> assertThat(submitKeys(keys)).isInstanceOf(AppendResult.Accepted.class));
    cluster.applyChange(List.of(createEmitter("out", "in", 1)));
    List<String> largeKeys = Collections.nCopies(300, "x".repeat(4000));
    assertThat(submitKeys(largeKeys)).isInstanceOf(AppendResult.Accepted.class);
    assertThat(submitKeys(largeKeys)).isInstanceOf(AppendResult.Refused.class);
    assertThat(countOutputs(1)).isZero();
  }

  private int selectPartition(String key) {
    return Keys.selectPartition(
        ScriptedCluster.createBatch(List.of(key)).columns().getFirst(),
        0,
        cluster.getNode("p.in").instances().size());
  }

  private void assertDrained() {
    assertThat(countOutputs(1)).isEqualTo(acceptedCount);
    assertThat(submitKeys(List.of("x".repeat(4000)))).isInstanceOf(AppendResult.Accepted.class);
  }

  /** The {@code keys} must belong to one partition. */
  private AppendResult submitKeys(List<String> keys) {
    AppendResult result =
        cluster.submitToKeyPartition(cluster.getNode("p.in"), ScriptedCluster.createBatch(keys));
    acceptedCount += result instanceof AppendResult.Accepted ? keys.size() : 0;
    return result;
  }

  private long countOutputs(int destination) {
    return cluster.getOutputs().stream()
        .filter(output -> output.destination() == destination)
        .count();
  }

  private static Operation createEmitter(String name, String input, int destination) {
    return SequencedCluster.createEmitter("p." + name, "data-2", input, destination);
  }
}
