package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.graph.Operation;
import dev.penstock.testing.simulator.RunHistory.Output;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@code p.window} emits the windows of many keys together, and the stateful {@code p.next} reads
 * them.
 */
final class ManyDueKeysTest {
  private static final int KEY_COUNT = 300;

  /** Makes a field of 128 KiB. */
  private static final String EXPANSION =
      "{'set': {'text': 'key'}}"
          + ", {'set': {'text': 'text + text + text + text + text + text + text + text'}}"
              .repeat(5);

  private static final String COUNTER =
      "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, {'set': {'n': 'state.n'}}, {'drop': ['text']}";
  private static final String LARGE_STATE =
      EXPANSION + ", {'state': {'last': {'initial': 'key', 'update': 'text'}}}, " + COUNTER;
  private static final String PASS = "{'filter': true}";

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @Test
  void countsEveryWindowThatAChangeSplits() {
    openWindows("1h", PASS, LARGE_STATE);
    cluster.applyChange(List.of(createWindow("2h")));
    assertEachKeyIsCountedOnce();
  }

  @Test
  void countsEveryIdleWindowWhileRecordsArrive() {
    openWindows("2s", PASS, LARGE_STATE);
    for (int i = 0; i < 40; i++) {
      cluster.appendRecords("p.in", List.of("busy"));
      cluster.simulation.runFor(Duration.ofMillis(100));
    }
    assertEachKeyIsCountedOnce();
  }

  @Test
  void countsEveryWindowThatAStatelessJunctionExpands() {
    openWindows("2s", EXPANSION, COUNTER);
    assertEachKeyIsCountedOnce();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void continuesAmongTheWindowsOfOneEntryAfterAFailover(int outputCount) {
    openWindows("2s", PASS, LARGE_STATE);
    cluster.simulation.runUntil(
        () -> cluster.getOutputs().size() >= outputCount, Duration.ofSeconds(30));
    assertThat(cluster.getOutputs()).hasSizeLessThan(KEY_COUNT);
    cluster.simulation.getServer("data-3").cutPower();
    assertEachKeyIsCountedOnce();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, KEY_COUNT})
  void keepsTheOrderOfAKeyWhoseWindowsPassADividingJunctionOrBypassIt(int failoverOutputCount) {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createRankingSort(),
            createNode(
                "p.next",
                "data-3",
                "'kind': 'junction', 'inputs': ['window:second'], 'steps': [" + LARGE_STATE + "]"),
            createNode(
                "p.out",
                "data-4",
                "'kind': 'emitter', 'inputs': ['window:default', 'next'], 'sink': {'destination': 1}"),
            createNode(
                "p.merge",
                "data-5",
                "'kind': 'junction', 'inputs': ['window:default', 'next'], 'steps': ["
                    + LARGE_STATE.replace("'update': 'text'", "'update': 'text + text + text'")
                    + "]"),
            createNode(
                "p.merged",
                "data-4",
                "'kind': 'emitter', 'inputs': ['merge'], 'sink': {'destination': 2}")));
    appendKeys();
    appendKeys();
    appendKeys();
    cluster.simulation.runUntil(
        () -> getRows(2).size() >= failoverOutputCount, Duration.ofSeconds(30));
    cluster.simulation.getServer("data-5").cutPower();
    cluster.simulation.runFor(Duration.ofSeconds(20));

    Map<Object, Object> firstRanksByKey = new HashMap<>();
    getRows(1)
        .forEach(fields -> firstRanksByKey.putIfAbsent(fields.get("key"), fields.get("rank")));
    assertThat(Set.copyOf(firstRanksByKey.values())).containsOnly(1L);
    assertThat(getRows(1)).hasSize(3 * KEY_COUNT);
    assertThat(getRows(2))
        .hasSize(3 * KEY_COUNT)
        .allMatch(fields -> fields.get("n").equals(fields.get("rank")));
  }

  @Test
  void keepsTheOrderOfAKeyWhoseWindowsPassTwoDividingJunctions() {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createRankingSort(),
            createNode(
                "p.filter",
                "data-5",
                "'kind': 'junction', 'inputs': ['window:second'], 'steps': [{'filter': 'int(key) < 1200'}, {'state': {'seen': {'initial': 0, 'update': 1}}}]"),
            createNode(
                "p.left",
                "data-3",
                "'kind': 'junction', 'inputs': ['filter'], 'steps': [" + LARGE_STATE + "]"),
            createNode(
                "p.right",
                "data-5",
                "'kind': 'junction', 'inputs': ['window:default'], 'steps': [" + LARGE_STATE + "]"),
            createNode(
                "p.out",
                "data-4",
                "'kind': 'emitter', 'inputs': ['left', 'right'], 'sink': {'destination': 1}")));
    appendKeys();
    appendKeys();
    appendKeys();
    cluster.simulation.runFor(Duration.ofSeconds(20));

    assertThat(getRows(1)).hasSize(2 * KEY_COUNT + 200);
    Map<Object, String> ranksByKey = new HashMap<>();
    getRows(1)
        .forEach(fields ->
            ranksByKey.merge(
                fields.get("key"), String.valueOf(fields.get("rank")), String::concat));
    assertThat(Set.copyOf(ranksByKey.values())).containsOnly("123", "13");
  }

  private static Operation createRankingSort() {
    return createNode(
        "p.window",
        "data-2",
        "'kind': 'junction', 'inputs': ['in'], 'steps': [{'sort': {'time': 'time', 'lateness': '2s'}}, {'state': {'rank': {'initial': 0, 'update': 'state.rank + 1'}}}, {'set': {'rank': 'state.rank'}}], 'routes': [{'name': 'second', 'when': 'rank == 2'}]");
  }

  private List<Map<String, Object>> getRows(int destination) {
    return cluster.getOutputs().stream()
        .filter(output -> output.destination() == destination)
        .map(Output::fields)
        .distinct()
        .toList();
  }

  private void openWindows(String idleTimeout, String statelessSteps, String statefulSteps) {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createWindow(idleTimeout),
            createNode(
                "p.between",
                "data-2",
                "'kind': 'junction', 'inputs': ['window'], 'steps': [" + statelessSteps + "]"),
            createNode(
                "p.next",
                "data-3",
                "'kind': 'junction', 'inputs': ['between'], 'steps': [" + statefulSteps + "]"),
            createNode(
                "p.out",
                "data-4",
                "'kind': 'emitter', 'inputs': ['next'], 'sink': {'destination': 1}")));
    appendKeys();
  }

  private void appendKeys() {
    cluster.appendRecords(
        "p.in", IntStream.range(1000, 1000 + KEY_COUNT).mapToObj(Integer::toString).toList());
  }

  private static Operation createWindow(String idleTimeout) {
    return createNode(
        "p.window",
        "data-2",
        "'kind': 'junction', 'inputs': ['in'], 'steps': [{'window': {'time': 'time', 'size': '1s', 'idleTimeout': '"
            + idleTimeout
            + "'}}]");
  }

  private void assertEachKeyIsCountedOnce() {
    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.members.readDeadLetters("p.next").size()).isZero();
    List<Map<String, Object>> rows =
        cluster.getOutputs().stream()
            .map(Output::fields)
            .filter(fields -> !"busy".equals(fields.get("key")))
            .distinct()
            .toList();
    assertThat(rows).extracting(fields -> fields.get("n")).hasSize(KEY_COUNT).containsOnly(1L);
  }
}
