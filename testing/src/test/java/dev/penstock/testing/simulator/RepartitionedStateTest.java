package dev.penstock.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.client.protocol.Share;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.Batch;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Operation;
import dev.penstock.operator.state.StateStore;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Keyed state and open windows follow splits and merges, whichever server dies in whichever phase.
 */
final class RepartitionedStateTest {
  private static final int KEY_COUNT = 1500;
  private static final long MAX_STATE_BYTES = 16 << 20;
  private static final String COUNTER = "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}";

  private static final String WINDOW =
      "{'window': {'time': 'time', 'size': '60s', 'idleTimeout': '1h'}}";

  enum Phase {
    PREPARING(item -> item instanceof SliceItem.Preparation, 0),
    COMMITTED(item -> item instanceof SliceItem.PendingChange, 0),
    IMPORT_STARTING(Phase::isImporting, 2),
    IMPORTING(Phase::isImporting, 20),
    IMPORTED(Phase::isImporting, 150);

    @SuppressWarnings("ImmutableEnumChecker") // The predicates have no state.
    final Predicate<SliceItem> trigger;

    final int delayMillis;

    Phase(Predicate<SliceItem> trigger, int delayMillis) {
      this.trigger = trigger;
      this.delayMillis = delayMillis;
    }

    private static boolean isImporting(SliceItem item) {
      return item instanceof SliceItem.Task task && task.parent() != null;
    }
  }

  enum Victim {
    LEADER,
    PARENT,
    /** The first server that learns of the phase. */
    RECEIVER
  }

  private ScriptedCluster cluster;
  private int changeCount;
  private long nextSequence;

  static Stream<Arguments> listFaults() {
    return Arrays.stream(Phase.values())
        .flatMap(
            phase -> Arrays.stream(Victim.values()).map(victim -> Arguments.of(phase, victim)));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void countsEachRecordOnceAndKeepsWindowsWhole(Phase phase, Victim victim) {
    startCluster(phase.ordinal() * 3L + victim.ordinal());
    applyChange(
        putIngestor(1),
        putJunction("p.count", COUNTER + ", {'set': {'n': 'state.n'}}"),
        putJunction("p.window", WINDOW),
        putEmitter("count", 1),
        putEmitter("window", 2));
    appendRecords(0, KEY_COUNT, 0);

    // Two thirds of the keys skip a count, so that their state passes through it without a record.
    for (int partitionCount : List.of(8, 2, 3)) {
      killInPhase(phase, victim);
      applyChange(putIngestor(partitionCount));
      appendRecords(0, KEY_COUNT / 3, 1);
    }
    appendRecords(0, KEY_COUNT, 60);
    cluster.simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getNode("p.count").instances()).hasSize(3);
    Map<Object, List<Object>> counts = groupFirstDeliveries(1, fields -> fields.get("n"));
    Map<Object, List<Object>> windows =
        groupFirstDeliveries(
            2, fields -> List.of(fields.get("recordCount"), fields.get("partial")));
    for (int key = 0; key < KEY_COUNT; key++) {
      long recordCount = key < KEY_COUNT / 3 ? 4 : 1;
      assertThat(counts.get("key" + key))
          .isEqualTo(LongStream.rangeClosed(1, recordCount + 1).boxed().toList());
      assertThat(windows.get("key" + key)).containsExactly(List.of(recordCount, false));
    }
    assertThat(countStoredKeys("p.count")).as("the parents are released").isEqualTo(KEY_COUNT);
  }

  @Test
  void processesRecordsBeforeTheStateIsCopiedAlsoAfterASecondChange() {
    int keyCount = 400_000;
    startCluster(1);
    applyChange(
        putIngestor(1),
        putJunction("p.count", COUNTER + ", {'filter': 'state.n > 1'}"),
        putEmitter("count", 1));
    for (int firstKey = 0; firstKey < keyCount; firstKey += 20_000) {
      appendRecords(firstKey, firstKey + 20_000, 0);
    }
    cluster.simulation.runFor(Duration.ofSeconds(5));

    applyChange(putIngestor(4));
    applyChange(putIngestor(2));
    appendRecords(0, 100, 0);
    cluster.simulation.runUntil(() -> cluster.getOutputs().size() == 100, Duration.ofSeconds(10));

    long nodeKey = cluster.getNode("p.count").nodeKey();
    assertThat(countStoredKeys("p.count", logId -> FlowNode.getNodeKey(logId) == nodeKey))
        .isBetween(100L, keyCount / 2L);
    cluster.simulation.runFor(Duration.ofSeconds(20));
    assertThat(countStoredKeys("p.count")).isEqualTo(keyCount);
  }

  @Test
  void keepsADeferredSplitOfWindows() {
    int keyCount = 9000;
    startCluster(1);
    Operation putWindow =
        putNode("p.window", "'kind': 'junction', 'inputs': ['tag'], 'steps': [" + WINDOW + "]");
    applyChange(
        putIngestor(1),
        putJunction("p.tag", "{'set': {'tag': 1}}"),
        putWindow,
        putEmitter("window", 1));
    appendRecords(0, keyCount, 0);
    applyChange(putJunction("p.tag", "{'set': {'tag': 2}}"));
    applyChange(putIngestor(2));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    assertThat(cluster.getOutputs()).isEmpty();

    appendRecords(0, 10, 1);
    appendRecords(0, 10, 60);
    cluster.simulation.runFor(Duration.ofSeconds(2));

    assertThat(
            groupFirstDeliveries(1, fields -> List.of(fields.get("tag"), fields.get("recordCount")))
                .values())
        .hasSize(10)
        .containsOnly(List.of(List.of(1L, 1L), List.of(2L, 1L)));
  }

  @Test
  void splitsAStateThatFillsItsServer() {
    EngineLimits limits = EngineLimits.DEFAULT;
    cluster =
        new ScriptedCluster(
            new SimulatedCluster(
                new Simulation(1),
                3,
                new EngineLimits(
                    limits.subscriptionWindowBytes(),
                    limits.retainedFeedBytes(),
                    limits.sinkWindowBytes(),
                    limits.sliceBytes(),
                    MAX_STATE_BYTES,
                    limits.storeWorkerBytes(),
                    limits.execution())));
    applyChange(
        putIngestor(1),
        putJunction("p.count", COUNTER + ", {'filter': 'state.n > 1'}"),
        putEmitter("count", 1));
    String server = cluster.getNode("p.count").instances().getFirst().primary();
    int keyCount = 0;
    for (; getStateBytes(server) < MAX_STATE_BYTES * 0.95; keyCount += 5000) {
      appendRecords(keyCount, keyCount + 5000, 0);
      cluster.simulation.runFor(Duration.ofMillis(100));
    }

    applyChange(putIngestor(3));
    appendRecords(0, 1000, 0);
    cluster.simulation.runFor(Duration.ofSeconds(30));

    assertThat(groupFirstDeliveries(1, fields -> fields.get("key"))).hasSize(1000);
    assertThat(countStoredKeys("p.count")).isEqualTo(keyCount);
  }

  private long getStateBytes(String server) {
    return cluster
        .members
        .await(member -> member.inspector().getStatus(server, null))
        .pipelines()
        .stream()
        .mapToLong(Inspector.PipelineUsage::stateBytes)
        .sum();
  }

  private void startCluster(long seed) {
    cluster =
        new ScriptedCluster(new SimulatedCluster(new Simulation(seed), 5, EngineLimits.DEFAULT));
  }

  private void killInPhase(Phase phase, Victim victim) {
    Simulation simulation = cluster.simulation;
    String parent = cluster.getNode("p.count").instances().getFirst().primary();
    cluster.members.sliceListener =
        (receiver, item) -> {
          String name =
              switch (victim) {
                case LEADER -> simulation.getLeaderName();
                case PARENT -> parent;
                case RECEIVER -> receiver;
              };
          if (name != null && phase.trigger.test(item)) {
            cluster.members.sliceListener = (_, _) -> {};
            simulation.schedule(
                Duration.ofMillis(phase.delayMillis), simulation.getServer(name)::kill);
            simulation.schedule(Duration.ofSeconds(2), simulation::startAll);
          }
        };
  }

  /** Returns as soon as the change is active. */
  private void applyChange(Operation... operations) {
    ChangeRequest request =
        new ChangeRequest(
            "change" + changeCount++, "operator", "", null, null, false, List.of(operations));
    ChangeView change;
    do {
      change = cluster.members.await(member -> member.control().submitChange(request));
      assertThat(change.refusal()).isNull();
    } while (change.state() != ChangeView.State.ACTIVE
        && change.state() != ChangeView.State.RETIRED);
  }

  /** Appends one record for each of the keys {@code [firstKey, endKey)}. */
  private void appendRecords(int firstKey, int endKey, long timeSeconds) {
    Batch batch =
        Batch.fromRows(
            ScriptedCluster.SCHEMA,
            IntStream.range(firstKey, endKey)
                .mapToObj(
                    key -> List.<Object>of("key" + key, TimeUnit.SECONDS.toNanos(timeSeconds)))
                .toList());
    NodePlacement ingestor = cluster.getNode("p.in");
    for (Share share : Share.splitBatch(batch, "key", ingestor.instances().size())) {
      AppendRequest request =
          new AppendRequest(
              ingestor.nodeKey() + share.partitionIndex(),
              "source",
              nextSequence++,
              -1,
              0,
              share.batch());
      List<AppendResult> results = new ArrayList<>();
      for (int attempt = 0;
          results.stream().noneMatch(AppendResult.Accepted.class::isInstance);
          attempt++) {
        assertThat(attempt).as("attempts, with results=%s", results).isLessThan(10_000);
        if (attempt % 100 == 0) {
          cluster.members.runOn(
              cluster.getNode("p.in").instances().get(share.partitionIndex()).primary(),
              member -> member.dataPlane().getPartitions().append(request, results::add));
        }
        cluster.simulation.runFor(Duration.ofMillis(2));
      }
    }
  }

  private Map<Object, List<Object>> groupFirstDeliveries(
      int destination, Function<Map<String, Object>, Object> getValue) {
    Set<String> ids = new HashSet<>();
    return cluster.getOutputs().stream()
        .filter(output -> output.destination() == destination && ids.add(output.id()))
        .map(RunHistory.Output::fields)
        .collect(
            Collectors.groupingBy(
                fields -> fields.get("key"), Collectors.mapping(getValue, Collectors.toList())));
  }

  private long countStoredKeys(String nodeId) {
    return countStoredKeys(nodeId, _ -> true);
  }

  private long countStoredKeys(String nodeId, LongPredicate logFilter) {
    return cluster.members.dataServers.stream()
        .flatMap(server ->
            cluster
                .members
                .await(member -> member.inspector().getStatus(server, nodeId))
                .logs()
                .stream())
        .filter(log -> logFilter.test(log.logId()))
        .flatMap(log -> log.tables().stream())
        .mapToLong(StateStore.TableUsage::keyCount)
        .sum();
  }

  private static Operation putIngestor(int partitionCount) {
    return putNode("p.in", ScriptedCluster.INGESTOR + ", 'partitions': " + partitionCount);
  }

  private static Operation putJunction(String nodeId, String steps) {
    return putNode(nodeId, "'kind': 'junction', 'inputs': ['in'], 'steps': [" + steps + "]");
  }

  private static Operation putEmitter(String input, int destination) {
    return putNode(
        "p.out" + destination,
        "'kind': 'emitter', 'inputs': ['%s'], 'sink': {'destination': %d}"
            .formatted(input, destination));
  }

  private static Operation putNode(String nodeId, String properties) {
    return Operation.put(nodeId, ("{" + properties + "}").replace('\'', '"'));
  }
}
