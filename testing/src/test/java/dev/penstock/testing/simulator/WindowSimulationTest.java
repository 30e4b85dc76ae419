package dev.penstock.testing.simulator;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.core.data.Batch;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random changes and faults with what the graphs of {@link ClusterSimulationTest} lack: keys that
 * several ingestors share, flushes of several steps, full backlogs, and a window behind another.
 */
final class WindowSimulationTest {
  private static final String INGESTOR = "'maxBacklog': '256KiB', " + ScriptedCluster.INGESTOR;

  private final Map<Object, Long> sentCounts = new HashMap<>();
  private Simulation simulation;
  private SimulatedCluster cluster;
  private RandomGenerator random;
  private int keyCount;
  private int remainingChangeCount;
  private int runningClientCount;
  private boolean isStopped;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("simulation.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seedCount", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void countsEachRecordInExactlyOneWindow(long seed) {
    simulation = new Simulation(seed);
    random = simulation.getRandom();
    keyCount = random.nextBoolean() ? 20 : 10_000;
    remainingChangeCount = pick(List.of(2, 5, 100));
    cluster = SimulatedCluster.createForRandomRun(simulation, 4);
    ScriptedCluster script = new ScriptedCluster(cluster);
    script.applyChange(
        List.of(
            putNode("p.a", "'partitions': 2, " + INGESTOR),
            putNode("p.b", INGESTOR),
            putFilter(),
            putFirstWindow(),
            putSecondWindow(),
            putNode("p.out1", "'kind': 'emitter', 'inputs': ['first'], 'sink': {'destination': 1}"),
            putNode(
                "p.out2", "'kind': 'emitter', 'inputs': ['second'], 'sink': {'destination': 2}")));
    long firstKey = script.getNode("p.a").nodeKey();
    List<Long> partitionIds = List.of(firstKey, firstKey + 1, script.getNode("p.b").nodeKey());
    runningClientCount = partitionIds.size() + 1;
    partitionIds.forEach(partitionId -> sendNextBatch(partitionId, 0));
    scheduleWithin(3000, this::submitNextChange);
    toggleNextStall();

    FaultSchedule faults = new FaultSchedule(cluster);
    faults.start();
    simulation.runFor(Duration.ofSeconds(12));
    isStopped = true;
    faults.heal();
    simulation.runUntil(() -> runningClientCount == 0, Duration.ofMinutes(2));
    // Every key becomes idle. A further change could hide a lost window by emitting it.
    for (int windowIndex = 0; windowIndex < 2; windowIndex++) {
      simulation.skipTime(Duration.ofDays(3));
      simulation.runFor(Duration.ofMinutes(3));
    }

    assertThat(sumTotals(1)).isEqualTo(sentCounts);
    assertThat(sumTotals(2)).isEqualTo(sentCounts);
    cluster.history.outputs.stream()
        .filter(output -> !output.id().endsWith("/late"))
        .collect(
            groupingBy(output ->
                List.of(
                    output.destination(),
                    output.fields().get("key"),
                    output.fields().get("windowStart"),
                    output.fields().get("windowEnd"))))
        .values()
        .forEach(WindowSimulationTest::checkCompleteWindow);
  }

  /**
   * Only late records, which a later revision may not recognize as late, can follow a complete
   * window.
   */
  private static void checkCompleteWindow(List<RunHistory.Output> parts) {
    for (RunHistory.Output complete : parts) {
      if (complete.fields().get("partial").equals(false)) {
        assertThat(parts)
            .as("the parts of the interval of %s", complete)
            .allMatch(part ->
                part.id().equals(complete.id())
                    || (part.revision() > complete.revision()
                        && part.fields().get("partial").equals(true)));
      }
    }
  }

  private Map<Object, Long> sumTotals(int destination) {
    Map<String, Map<String, Object>> fieldsById = new HashMap<>();
    for (RunHistory.Output output : cluster.history.outputs) {
      if (output.destination() == destination) {
        assertThat(fieldsById.computeIfAbsent(output.id(), _ -> output.fields()))
            .as(output.id())
            .isEqualTo(output.fields());
      }
    }
    return fieldsById.values().stream()
        .collect(groupingBy(row -> row.get("key"), summingLong(row -> (Long) row.get("total"))));
  }

  private void sendNextBatch(long partitionId, long sequence) {
    if (isStopped) {
      runningClientCount--;
      return;
    }
    List<List<Object>> rows = new ArrayList<>();
    for (int count = random.nextInt(1, keyCount / 3); count > 0; count--) {
      String key = "k" + (2L * random.nextInt(keyCount / 2) + partitionId % 2);
      sentCounts.merge(key, 1L, Long::sum);
      rows.add(List.of(key, simulation.getNowNanos() - random.nextLong(2_000_000_000)));
    }
    Batch batch = Batch.fromRows(ScriptedCluster.SCHEMA, rows);
    sendUntilAccepted(
        new AppendRequest(partitionId, "source", sequence, -1, 0, batch), new ArrayList<>());
  }

  private void sendUntilAccepted(AppendRequest request, List<AppendResult> results) {
    if (results.stream().anyMatch(AppendResult.Accepted.class::isInstance)) {
      sendNextBatch(request.partitionId(), request.sequence() + 1);
      return;
    }
    for (String server : cluster.dataServers) {
      cluster.runOn(
          server, member -> member.dataPlane().getPartitions().append(request, results::add));
    }
    scheduleWithin(400, () -> sendUntilAccepted(request, results));
  }

  private void submitNextChange() {
    if (isStopped || remainingChangeCount-- == 0) {
      runningClientCount--;
      return;
    }
    Operation edit =
        remainingChangeCount == 0
            ? putFilter()
            : pick(List.of(putFilter(), putFirstWindow(), putSecondWindow()));
    ChangeRequest request =
        new ChangeRequest(
            "edit" + remainingChangeCount, "operator", "", null, null, false, List.of(edit));
    cluster.<ChangeView>call(
        member -> member.control().submitChange(request),
        _ -> scheduleWithin(pick(List.of(10, 1500)), this::submitNextChange));
  }

  private void toggleNextStall() {
    if (!isStopped) {
      int destination = random.nextInt(1, 3);
      if (!cluster.stalledDestinations.remove(destination)) {
        cluster.stalledDestinations.add(destination);
      }
      scheduleWithin(2000, this::toggleNextStall);
    }
  }

  private Operation putFilter() {
    return putNode(
        "p.filter",
        "'kind': 'junction', 'inputs': ['a'], 'steps': [{'filter': 'size(key) > -%d'}]"
            .formatted(remainingChangeCount + 1));
  }

  private Operation putFirstWindow() {
    return putWindow("p.first", pick(List.of("'filter', 'b'", "'b', 'a'")), "0 + 1");
  }

  private Operation putSecondWindow() {
    return putWindow("p.second", "'first'", "recordCount");
  }

  private Operation putWindow(String nodeId, String inputs, String summand) {
    String definition =
        ("{'kind': 'junction', 'inputs': [%s], 'maxBacklog': '%s', 'steps': [{'window': {'time': 'time',"
                + " 'size': '%s', 'lateness': '%dms', 'idleTimeout': '%s', 'aggregates': {'total': {'sum': '%s'}}}}]}")
            .formatted(
                inputs,
                pick(List.of("64KiB", "64MiB")),
                pick(List.of("1s", "1h")),
                random.nextInt(1000, 1004),
                pick(List.of("1s", "1d")),
                summand);
    return new Operation.Put(nodeId, definition.replace('\'', '"'), random.nextInt(5) == 0);
  }

  private static Operation putNode(String nodeId, String properties) {
    return Operation.put(nodeId, ("{" + properties + "}").replace('\'', '"'));
  }

  private void scheduleWithin(int maxDelayMillis, Runnable action) {
    simulation.schedule(Duration.ofMillis(random.nextInt(1, maxDelayMillis)), action);
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
