package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No outcome depends on how records are batched, or on where a server divides a batch. */
final class BatchingTest {
  private static final String COUNTER =
      "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, {'set': {'n': 'state.n'}}";
  private static final List<String> KEYS =
      IntStream.range(0, 120).mapToObj(i -> "k".repeat(1 + i % 5)).toList();

  /** Each key's first deliveries at each destination, and the dead letters of each junction. */
  private record Results(Map<String, List<String>> outputs, Map<String, List<String>> letters) {}

  private static final Results UNBATCHED = runMixedGraph(0, EngineLimits.DEFAULT, 1, false);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void dividedBatchesHaveTheOutcomesOfSingleRecords(int seed) {
    assertThat(UNBATCHED.letters().values()).allMatch(letters -> letters.size() >= 24);
    assertThat(UNBATCHED.outputs()).hasSize(10);
    int batchSize = List.of(120, 40, 7).get(seed % 3);
    assertThat(runMixedGraph(seed, SimulatedCluster.SMALL_LIMITS, batchSize, seed > 3))
        .isEqualTo(UNBATCHED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void explodesEveryRecordOfALargeRequest(boolean isStateful) {
    ScriptedCluster cluster = createCluster(1, EngineLimits.DEFAULT);
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createJunction(
                "day", 2, "'in'", createExplode(96) + (isStateful ? ", " + COUNTER : "")),
            createJunction("last", 3, "'day'", "{'filter': 'copy == 95'}"),
            createEmitter("p.out", "data-4", "last", 1)));
    List<String> keys = IntStream.range(0, 8000).mapToObj(i -> "meter" + i).toList();
    cluster.appendRecords("p.in", keys);
    cluster.simulation.runFor(Duration.ofSeconds(20));
    assertThat(
            cluster.getOutputs().stream()
                .map(output -> output.fields().get("key"))
                .distinct()
                .toList())
        .isEqualTo(keys);
    assertThat(cluster.members.readDeadLetters("p.day")).isEmpty();
  }

  @Test
  void passesALargeRequestThroughDiamonds() {
    ScriptedCluster cluster = createCluster(1, EngineLimits.DEFAULT);
    List<Operation> nodes = createDiamonds(6);
    nodes.add(createJunction("count", 3, "'a5', 'b5'", COUNTER + ", {'filter': 'n % 64 == 0'}"));
    nodes.add(createEmitter("p.out", "data-4", "count", 1));
    cluster.applyChange(nodes);
    cluster.appendRecords("p.in", IntStream.range(0, 5000).mapToObj(_ -> "k").toList());
    cluster.simulation.runFor(Duration.ofSeconds(20));
    assertThat(
            cluster.getOutputs().stream()
                .map(output -> output.fields().get("n"))
                .distinct()
                .toList())
        .isEqualTo(IntStream.rangeClosed(1, 5000).mapToObj(i -> 64L * i).toList());
  }

  @Test
  void failsOnlyTheRecordThatMergesMultiplyBeyondTheLimit() {
    ScriptedCluster cluster = createCluster(1, EngineLimits.DEFAULT);
    List<Operation> nodes = createDiamonds(6);
    nodes.add(createEmitter("p.out", "data-4", "a5', 'b5", 1));
    cluster.applyChange(nodes);
    cluster.appendRecords("p.in", List.of("a", "k".repeat(1 << 20), "b"));
    cluster.simulation.runFor(Duration.ofSeconds(20));
    assertThat(cluster.getOutputs().stream().map(RunHistory.Output::id).distinct()).hasSize(128);
    assertThat(cluster.members.readDeadLetters("p.out"))
        .extracting(RecordFailure::error)
        .singleElement()
        .asString()
        .contains("the copies of the record exceed");
  }

  @Test
  void explodesEveryWindowThatAChangeEmits() {
    ScriptedCluster cluster = createCluster(1, EngineLimits.DEFAULT);
    String window = "{'window': {'time': 'time', 'size': '1h'}}, ";
    String last = createExplode(96) + ", {'filter': 'copy == 95'}";
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createJunction("edited", 1, "'in'", "{'filter': 'true'}"),
            createJunction("both", 2, "'edited'", window + createExplode(96)),
            createJunction("filtered", 2, "'both'", "{'filter': 'copy == 95'}"),
            createJunction("windows", 3, "'edited'", window + "{'filter': 'true'}"),
            createJunction("exploded", 3, "'windows'", last),
            createJunction("counted", 5, "'windows'", COUNTER + ", " + last),
            createEmitter("p.first", "data-4", "filtered", 1),
            createEmitter("p.second", "data-4", "exploded", 2),
            createEmitter("p.third", "data-4", "counted", 3)));
    cluster.appendRecords("p.in", IntStream.range(0, 4000).mapToObj(i -> "meter" + i).toList());
    cluster.applyChange(List.of(createJunction("edited", 1, "'in'", "{'filter': '1 > 0'}")));
    cluster.simulation.runFor(Duration.ofSeconds(20));
    assertThat(collectOutputs(cluster).values()).hasSize(3 * 4000).allMatch(ids -> ids.size() == 1);
  }

  private static Results runMixedGraph(
      long seed, EngineLimits limits, int batchSize, boolean hasFaults) {
    ScriptedCluster cluster = createCluster(seed, limits);
    String failure = ", {'filter': '1 / (size(key) - copy - 1) > -9'}";
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createJunction("wide", 2, "'in'", createExplode(2) + failure),
            createJunction("count", 3, "'in'", createExplode(3) + ", " + COUNTER + failure),
            createNode(
                "p.copy",
                "data-4",
                "'kind': 'relay', 'durability': 'replicated', 'inputs': ['wide']"),
            createJunction("all", 5, "'count', 'in', 'copy'", COUNTER),
            createEmitter("p.merged", "data-6", "copy', 'in', 'count", 1),
            createEmitter("p.counted", "data-6", "all", 2)));
    for (int start = 0; start < KEYS.size(); start += batchSize) {
      cluster.appendRecords("p.in", KEYS.subList(start, Math.min(KEYS.size(), start + batchSize)));
    }
    if (hasFaults) {
      cluster.simulation.runFor(Duration.ofMillis(seed));
      cluster.simulation.getServer("data-" + (2 + seed % 5)).cutPower();
    }
    cluster.simulation.runFor(Duration.ofSeconds(20));
    Map<String, List<String>> letters = new TreeMap<>();
    for (String nodeId : List.of("p.wide", "p.count")) {
      letters.put(
          nodeId,
          cluster.members.readDeadLetters(nodeId).stream().map(RecordFailure::dataJson).toList());
    }
    return new Results(collectOutputs(cluster), letters);
  }

  private static Map<String, List<String>> collectOutputs(ScriptedCluster cluster) {
    Map<String, List<String>> outputs = new TreeMap<>();
    Set<String> seen = new HashSet<>();
    for (RunHistory.Output output : cluster.getOutputs()) {
      if (seen.add(output.destination() + " " + output.id())) {
        outputs
            .computeIfAbsent(
                output.destination() + " " + output.fields().get("key"), _ -> new ArrayList<>())
            .add(output.id().replaceFirst("^[^/]*", "") + " " + new TreeMap<>(output.fields()));
      }
    }
    return outputs;
  }

  private static ScriptedCluster createCluster(long seed, EngineLimits limits) {
    return new ScriptedCluster(new SimulatedCluster(new Simulation(seed), 6, limits));
  }

  /** Returns an ingestor and levels of two relays, each of which reads both of the level before. */
  private static List<Operation> createDiamonds(int levelCount) {
    List<Operation> nodes = new ArrayList<>();
    nodes.add(createNode("p.in", "data-1", ScriptedCluster.INGESTOR));
    for (int level = 0; level < levelCount; level++) {
      String inputs = level == 0 ? "'in'" : "'a%d', 'b%d'".formatted(level - 1, level - 1);
      for (String side : List.of("p.a", "p.b")) {
        nodes.add(
            createNode(side + level, "data-2", "'kind': 'relay', 'inputs': [" + inputs + "]"));
      }
    }
    return nodes;
  }

  private static Operation createJunction(String name, int server, String inputs, String steps) {
    return createNode(
        "p." + name,
        "data-" + server,
        "'kind': 'junction', 'inputs': [%s], 'steps': [%s]".formatted(inputs, steps));
  }

  private static String createExplode(int count) {
    return "{'explode': {'values': '%s', 'as': 'copy'}}"
        .formatted(IntStream.range(0, count).boxed().toList());
  }
}
