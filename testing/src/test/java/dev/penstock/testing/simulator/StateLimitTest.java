package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.ExecutionLimits;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Three servers with 1 MiB for state each, so that every server has a replica of every junction.
 * Their disks take no state unless a test lets them.
 */
final class StateLimitTest {
  private static final String COUNTER =
      "[{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, {'set': {'n': 'state.n'}}]";
  private static final String LEFT = "'kind': 'junction', 'inputs': ['in'], 'steps': []";

  private final ScriptedCluster cluster = createCluster();

  private static ScriptedCluster createCluster() {
    SimulatedCluster members =
        new SimulatedCluster(
            new Simulation(1),
            3,
            new EngineLimits(
                1 << 20, 1 << 20, 1 << 20, 160 << 10, 1 << 20, 8 << 10, ExecutionLimits.DEFAULT));
    members.logConfig = members.logConfig.withoutCompression();
    members.stateDisks.isReadOnly = true;
    return new ScriptedCluster(members);
  }

  @Test
  void largeJunctionsWaitTogetherWhileASmallOneContinues() {
    startPipelines(List.of("data-1", "data-1", "data-1"));
    appendKeys("p0", 0, 10_000);
    appendKeys("p1", 0, 10_000);
    appendKeys("p2", 0, 10);

    assertThat(countOutputs("p0")).isEqualTo(10_000);
    assertThat(countOutputs("p1")).isLessThan(10_000);
    assertThat(countOutputs("p2")).isEqualTo(10);
    assertThat(
            cluster
                .members
                .await(member -> member.inspector().getStatus("data-1", "p1.count"))
                .tasks())
        .extracting(Inspector.TaskStatus::error)
        .singleElement()
        .asString()
        .contains("maxBytes=1048576");
  }

  @Test
  void onlyTheLargestPipelineWaitsAndItsDeletionReleasesTheMemory() {
    startPipelines(List.of("data-1", "data-1"));
    appendKeys("p1", 0, 1500);
    appendKeys("p0", 0, 16_000);
    appendKeys("p1", 0, 1500);
    assertThat(findError("p0")).contains("pipeline 'p0'");
    assertThat(countOutputs("p0")).isLessThan(16_000);
    assertThat(countOutputs("p1")).isEqualTo(3000);

    // The stalled sink keeps the junction's log, but not its state.
    cluster.members.stalledDestinations.add(0);
    cluster.applyChange(List.of(Operation.delete("p0.out"), Operation.delete("p0.count")));
    appendKeys("p1", 0, 10_000);
    cluster.members.stalledDestinations.clear();
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(countOutputs("p1")).isEqualTo(13_000);
    assertThat(countOutputs("p0")).isEqualTo(16_000);
  }

  @Test
  void aWaitingJunctionEvictsWhatHasExpiredAndReleasesItsMemory() {
    startPipelines(List.of("data-1", "data-1"));
    cluster.applyChange(
        List.of(
            createNode(
                "p0.count",
                "data-1",
                "'kind': 'junction', 'inputs': ['in'], 'steps': "
                    + COUNTER.replace("'initial'", "'expireAfter': '60s', 'initial'"))));
    appendKeys("p0", 0, 16_000);
    assertThat(findError("p0")).isNotNull();

    cluster.simulation.runFor(Duration.ofMinutes(3));
    assertThat(findError("p0")).isNull();
    assertThat(countOutputs("p0")).isEqualTo(16_000);
    appendKeys("p1", 0, 12_000);
    assertThat(countOutputs("p1")).isEqualTo(12_000);
  }

  @Test
  void aBacklogEvictsItsStateWhileANewInputWaitsForIt() {
    startPipelines(List.of("data-1"));
    String junction =
        "'kind': 'junction', 'inputs': ['in'], 'steps': "
            + COUNTER.replace("'initial'", "'expireAfter': '1s', 'initial'");
    cluster.applyChange(List.of(createNode("p0.count", "data-1", junction)));
    cluster.setPaused("p0.count", true);
    for (int index = 0; index < 120; index++) {
      cluster.appendRecords("p0.in", List.of(index + "x".repeat(30_000)));
      cluster.simulation.runFor(Duration.ofSeconds(2));
    }

    cluster.applyChange(
        List.of(
            createNode("p0.added", "data-2", ScriptedCluster.INGESTOR),
            createNode(
                "p0.count",
                "data-1",
                junction.replace("['in']", "['in', 'added']").replace("+ 1", "+ 2"))));
    cluster.setPaused("p0.count", false);
    cluster.simulation.runFor(Duration.ofSeconds(60));

    assertThat(countOutputs("p0")).isEqualTo(120);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void aWaitingOwnerReleasesTheMemoryThatALaggingInputOfASortNeeds(
      boolean waitsAtBarrier, boolean editsDownstream) {
    startSort("1s");
    List<List<String>> batches =
        Lists.partition(IntStream.range(0, 2000).mapToObj(i -> i + "x".repeat(100)).toList(), 100);
    appendBatches("p0.in", batches);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(countOutputs("p0")).isEqualTo(2000);

    cluster.setPaused("p0.right", true);
    for (int index = 0; index < 3 * batches.size(); index++) {
      List<List<String>> next = List.of(batches.get(index % batches.size()));
      appendBatches("p0.lagging", next);
      if (!waitsAtBarrier) {
        appendBatches("p0.in", next);
      }
    }
    if (editsDownstream) {
      cluster.applyChange(
          List.of(
              createNode(
                  "p0.other", "data-2", "'kind': 'junction', 'inputs': ['count'], 'steps': []"),
              SequencedCluster.createEmitter("p0.out", "data-2", "other", 0)));
    } else if (waitsAtBarrier) {
      cluster.applyChange(
          List.of(createNode("p0.left", "data-2", LEFT.replace("[]", "[{'filter': true}]"))));
    }
    cluster.setPaused("p0.right", false);
    cluster.simulation.runFor(Duration.ofSeconds(30));

    assertThat(countDistinctOutputs("p0")).isEqualTo(waitsAtBarrier ? 8000 : 14_000);
  }

  @Test
  void aLeadingInputOfASortLeavesMemoryForTheLaggingOne() {
    startSort("10s");
    cluster.setPaused("p0.right", true);
    for (int index = 0; index < 120; index++) {
      appendBatches("p0.in", List.of(createLargeKeys(index % 60, 20)));
      appendBatches("p0.lagging", List.of(createLargeKeys(60 + index % 10, 100)));
    }
    assertThat(findError("p0")).isNotNull();

    cluster.setPaused("p0.right", false);
    cluster.simulation.runFor(Duration.ofSeconds(60));

    assertThat(countDistinctOutputs("p0")).isEqualTo(14_400);
    assertThat(findError("p0")).isNull();
  }

  private static List<String> createLargeKeys(int group, int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(i -> group + "." + i + "x".repeat(100)).toList();
  }

  private void startSort(String idleTimeout) {
    startPipelines(List.of("data-1"));
    cluster.applyChange(
        List.of(
            createNode("p0.lagging", "data-2", ScriptedCluster.INGESTOR),
            createNode("p0.left", "data-2", LEFT),
            createNode("p0.right", "data-2", LEFT.replace("'in'", "'lagging'")),
            createNode(
                "p0.count",
                "data-1",
                "'kind': 'junction', 'inputs': ['left', 'right'], 'steps': [{'set': {'padding': '"
                    + "key + ".repeat(3)
                    + "key'}}, {'sort': {'time': 'time', 'lateness': '1h', 'idleTimeout': '"
                    + idleTimeout
                    + "'}}]"),
            new Operation.AllowStateReset()));
  }

  private void appendBatches(String nodeId, List<List<String>> batches) {
    for (List<String> keys : batches) {
      cluster.appendRecords(nodeId, keys);
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private void fillPassHistory() {
    startPipelines(List.of("data-1"));
    cluster.applyChange(
        List.of(
            createNode("p0.lagging", "data-2", ScriptedCluster.INGESTOR),
            createNode(
                "p0.filter",
                "data-2",
                "'kind': 'junction', 'inputs': ['lagging'], 'steps': [{'filter': 'size(key) > 0'}]"),
            createNode(
                "p0.count",
                "data-1",
                "'kind': 'junction', 'inputs': ['in', 'filter'], 'steps': "
                    + COUNTER.replace(
                        "[", "[{'deduplicate': {'fields': ['key'], 'within': '100ms'}}, "))));
    cluster.setPaused("p0.filter", true);
    cluster.appendRecords("p0.lagging", List.of("other"));
    List<String> keys = IntStream.range(0, 500).mapToObj(i -> "key" + i).toList();
    for (int round = 0; round < 50; round++) {
      cluster.appendRecords("p0.in", keys);
      cluster.simulation.runFor(Duration.ofMillis(200));
    }
    cluster.simulation.runFor(Duration.ofSeconds(10));
  }

  @Test
  void aLaggingInputStopsNoOtherInputOfADeduplicate() {
    cluster.members.stateDisks.isReadOnly = false;
    fillPassHistory();
    assertThat(countOutputs("p0")).isEqualTo(25_000);
  }

  @Test
  void aLaggingInputReleasesThePassHistoryThatHasFilledTheMemory() {
    fillPassHistory();
    assertThat(findError("p0")).contains("exceeds its share");

    cluster.setPaused("p0.filter", false);
    cluster.simulation.runFor(Duration.ofSeconds(30));

    assertThat(countOutputs("p0")).isEqualTo(25_001);
    assertThat(findError("p0")).isNull();
  }

  @Test
  void aFailoverThatDoesNotFitEndsWhenTheJunctionIsRemovedAndDiscarded() {
    startPipelines(List.of("data-1", "data-2", "data-3"));
    for (String pipeline : List.of("p0", "p1", "p2")) {
      appendKeys(pipeline, 0, 10_000);
    }
    cluster.simulation.getServer("data-1").kill();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    appendKeys("p0", 0, 10);
    assertThat(countDistinctOutputs("p0")).isEqualTo(10_000);

    cluster.applyChange(List.of(Operation.delete("p0.out"), Operation.delete("p0.count")));
    AdminCommand discard = cluster.createWholeDiscard("p0.out", "p0.in");
    cluster.members.call(member -> member.control().runCommand("operator", discard), _ -> {});
    cluster.simulation.runFor(Duration.ofSeconds(10));
    appendKeys("p1", 0, 10);
    appendKeys("p2", 0, 10);

    List<NodePlacement> nodes = cluster.members.await(member -> member.control().listNodes());
    assertThat(nodes).extracting(NodePlacement::nodeId).doesNotContain("p0.count", "p0.out");
    assertThat(countDistinctOutputs("p1")).isEqualTo(10_010);
    assertThat(countDistinctOutputs("p2")).isEqualTo(10_010);
  }

  @Test
  void aJunctionReturnsToItsPinnedServerOnlyOnceItFitsThere() {
    pinJunctionToAFullServer();
    long generation = cluster.getNode("p1.count").instances().getFirst().generation();

    // A new leader knows of no earlier shortage.
    for (String server : SimulatedCluster.CONTROL_SERVERS) {
      cluster.simulation.getServer(server).restart();
      cluster.simulation.runFor(Duration.ofSeconds(15));
    }
    assertThat(cluster.getNode("p1.count").instances().getFirst().generation())
        .isEqualTo(generation);

    cluster.applyChange(List.of(Operation.delete("p0.out"), Operation.delete("p0.count")));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    appendKeys("p1", 0, 10);
    assertThat(cluster.getNode("p1.count").instances().getFirst().primary()).isEqualTo("data-1");
    assertThat(countDistinctOutputs("p1")).isEqualTo(14_010);
  }

  @Test
  void aPrimaryWithoutMemoryForItsStateIsReplacedByAnotherReplica() {
    pinJunctionToAFullServer();
    appendKeys("p0", 0, 10);
    appendKeys("p1", 0, 10);

    assertThat(countDistinctOutputs("p1")).isEqualTo(14_010);
    assertThat(countDistinctOutputs("p0")).isEqualTo(14_010);
    assertThat(cluster.getOutputs().getLast().fields()).containsEntry("n", 2L);
  }

  @Test
  void aFailoverThatFitsNowhereShowsAnErrorAndContinuesWhenMemoryIsReleased() {
    startPipelines(List.of("data-1", "data-2", "data-3"));
    for (String pipeline : List.of("p0", "p1", "p2")) {
      appendKeys(pipeline, 0, 14_000);
    }
    cluster.simulation.getServer("data-3").kill();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    for (String pipeline : List.of("p0", "p1", "p2")) {
      appendKeys(pipeline, 0, 10);
    }
    assertThat(findError("p2")).contains("cannot load the junction's state", "maxBytes=1048576");
    assertThat(countDistinctOutputs("p0")).isEqualTo(14_010);
    assertThat(countDistinctOutputs("p1")).isEqualTo(14_010);

    cluster.applyChange(
        Stream.of("p0.out", "p0.count", "p1.out", "p1.count")
            .<Operation>map(Operation::delete)
            .toList());
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(countDistinctOutputs("p2")).isEqualTo(14_010);
    assertThat(findError("p2")).isNull();
  }

  @Test
  void aStandbyThatDiscardedItsStateRebuildsItOnFailover() {
    startPipelines(List.of("data-1", "data-2", "data-3"));
    appendKeys("p1", 0, 5000);
    appendKeys("p2", 0, 5000);
    appendKeys("p0", 0, 10_000);
    cluster.simulation.getServer("data-1").kill();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    appendKeys("p0", 9000, 10_000);

    assertThat(
            cluster.getOutputs().stream()
                .filter(output -> Objects.equals(output.fields().get("n"), 2L)))
        .hasSize(1000);
  }

  @Test
  void aJunctionWhoseLogFillsTheDiskReleasesItAndContinues() {
    for (int i = 1; i <= 3; i++) {
      cluster.simulation.getServer("data-" + i).getDisk().setCapacityBytes(2 << 20);
    }
    startPipelines(List.of("data-1"));
    NodePlacement ingestor = cluster.getNode("p0.in");
    int acceptedCount = 0;
    for (int attempt = 0; attempt < 500 && acceptedCount < 120_000; attempt++) {
      int first = acceptedCount % 10_000;
      List<String> keys = IntStream.range(first, first + 500).mapToObj(i -> "key" + i).toList();
      if (cluster.submitRecords(ingestor, keys) instanceof AppendResult.Accepted) {
        acceptedCount += keys.size();
      }
      cluster.simulation.runFor(Duration.ofMillis(200));
    }
    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertThat(countOutputs("p0")).isEqualTo(120_000);
  }

  @Test
  void aJunctionWhoseStateExceedsItsShareOfTheDiskConsumesItsBacklog() {
    cluster.members.logConfig = cluster.members.logConfig.withDiskBudgetBytes(2 << 20);
    cluster.members.dataServers.forEach(server -> cluster.simulation.getServer(server).kill());
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    startPipelines(List.of("data-1", "data-1", "data-1", "data-1"));
    appendKeys("p0", 0, 10_000);
    cluster.members.stalledDestinations.addAll(List.of(0, 1, 2, 3));
    int acceptedCount = 10_000;
    List<String> keys = IntStream.range(0, 500).mapToObj(i -> "key" + i).toList();
    for (int round = 0; round < 100; round++) {
      for (int index = 0; index < 4; index++) {
        AppendResult result = cluster.submitRecords(cluster.getNode("p" + index + ".in"), keys);
        acceptedCount += index == 0 && result instanceof AppendResult.Accepted ? keys.size() : 0;
      }
      cluster.simulation.runFor(Duration.ofMillis(200));
    }
    String error = findError("p0");

    cluster.members.stalledDestinations.remove(0);
    cluster.simulation.runFor(Duration.ofSeconds(60));

    assertThat(countDistinctOutputs("p0")).isEqualTo(acceptedCount);
    assertThat(error).contains("share of the disk");
    assertThat(findError("p0")).isNull();
  }

  private void pinJunctionToAFullServer() {
    startPipelines(List.of("data-1", "data-2"));
    appendKeys("p0", 0, 14_000);
    appendKeys("p1", 0, 14_000);
    cluster.applyChange(
        List.of(
            createNode(
                "p1.count",
                "data-1",
                "'kind': 'junction', 'inputs': ['in'], 'steps': " + COUNTER)));
    cluster.simulation.runFor(Duration.ofSeconds(10));
  }

  private void startPipelines(List<String> servers) {
    List<Operation> operations = new ArrayList<>();
    for (int i = 0; i < servers.size(); i++) {
      operations.add(createNode("p" + i + ".in", "data-2", ScriptedCluster.INGESTOR));
      operations.add(
          createNode(
              "p" + i + ".count",
              servers.get(i),
              "'kind': 'junction', 'inputs': ['in'], 'steps': " + COUNTER));
      operations.add(
          createNode(
              "p" + i + ".out",
              "data-2",
              "'kind': 'emitter', 'inputs': ['count'], 'sink': {'destination': " + i + "}"));
    }
    cluster.applyChange(operations);
  }

  private void appendKeys(String pipeline, int from, int to) {
    for (int first = from; first < to; first += 500) {
      cluster.appendRecords(
          pipeline + ".in",
          IntStream.range(first, Math.min(first + 500, to)).mapToObj(i -> "key" + i).toList());
      cluster.simulation.runFor(Duration.ofMillis(200));
    }
    cluster.simulation.runFor(Duration.ofSeconds(2));
  }

  private @Nullable String findError(String pipeline) {
    String primary = cluster.getNode(pipeline + ".count").instances().getFirst().primary();
    Inspector.ServerStatus status =
        cluster.members.await(member -> member.inspector().getStatus(primary, pipeline + ".count"));
    return status.tasks().getFirst().error();
  }

  private long countDistinctOutputs(String pipeline) {
    return cluster.getOutputs().stream()
        .filter(output -> output.nodeId().equals(pipeline + ".out"))
        .map(RunHistory.Output::id)
        .distinct()
        .count();
  }

  private long countOutputs(String pipeline) {
    return cluster.getOutputs().stream()
        .filter(output -> output.destination() == pipeline.charAt(1) - '0')
        .count();
  }
}
