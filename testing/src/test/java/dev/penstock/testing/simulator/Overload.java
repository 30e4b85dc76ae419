package dev.penstock.testing.simulator;

import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.ExecutionLimits;
import dev.penstock.simulation.SimulatedShard;
import dev.penstock.simulation.Simulation;
import dev.penstock.testing.simulator.NodeSpec.Input;
import dev.penstock.testing.simulator.NodeSpec.Template;
import dev.penstock.testing.simulator.StepSpec.StepType;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * A change gives one pipeline more work than its server can do, and is reverted. Another pipeline
 * on that server must stay within P12. The server is slow, so that little real work overloads it.
 */
final class Overload {
  static final String SERVER = "data-1";

  private static final long COST_FACTOR = 500;

  /** Divides the limit of the shard's cost, so that it stands for the same simulated time. */
  static final EngineLimits LIMITS =
      SimulatedCluster.replaceExecution(
          EngineLimits.DEFAULT,
          new ExecutionLimits(
              ExecutionLimits.DEFAULT.batchLimit(),
              ExecutionLimits.DEFAULT.maxShardCost() / COST_FACTOR,
              2));

  private static final Duration OVERLOAD_PERIOD = Duration.ofSeconds(2);
  private static final Duration MAX_REVERT_DURATION = Duration.ofSeconds(5);
  private static final Duration MAX_ADDED_LATENCY = Duration.ofMillis(100);

  // The remainder of an index by 3 selects the node's pipeline.
  private static final int BYSTANDER_INGESTOR = 0;
  private static final int BYSTANDER_EMITTER = 10_002;
  private static final int COSTLY_INGESTOR = 1;
  private static final int FIRST_COSTLY_JUNCTION = 1000;
  private static final int COSTLY_EMITTER = 10_000;

  private final SimulatedCluster cluster;
  private final SimulatedOperators operators;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final Map<Integer, NodeSpec> baseGraph = new TreeMap<>();
  private long startNanos;

  Overload(SimulatedCluster cluster, SimulatedOperators operators) {
    this.cluster = cluster;
    this.operators = operators;
    simulation = cluster.simulation;
    random = simulation.getRandom();
  }

  void createGraph() {
    for (int index : List.of(BYSTANDER_INGESTOR, COSTLY_INGESTOR)) {
      baseGraph.put(index, new NodeSpec(index, Template.INGESTOR, List.of(), 0, 0, SERVER));
    }
    StepType type = random.nextBoolean() ? StepType.FILTER : StepType.COUNTER;
    addJunction(baseGraph, 1002, BYSTANDER_INGESTOR, List.of(new StepSpec(type, 0)));
    addEmitter(baseGraph, BYSTANDER_EMITTER, 1002);
    operators.submitRequiredGraph(baseGraph);
  }

  /** Returns once the revert is active. The costly nodes may still have a backlog. */
  void applyAndRevert() {
    SimulatedShard shard = simulation.getServer(SERVER).getShard();
    shard.setCostFactor(COST_FACTOR);
    List<NodePlacement.Instance> instances = getBystanderInstances();
    simulation.runFor(Duration.ofSeconds(2));
    startNanos = simulation.getNowNanos();
    operators.submitRequiredGraph(createCostlyGraph());
    simulation.runUntil(operators::areChangesFinished, MAX_REVERT_DURATION);
    simulation.runFor(OVERLOAD_PERIOD);
    operators.submitRequiredGraph(baseGraph);
    if (!simulation.tryRunUntil(operators::areChangesFinished, MAX_REVERT_DURATION)) {
      throw new AssertionError("P12: the revert is not active after " + MAX_REVERT_DURATION);
    }
    simulation.runFor(OVERLOAD_PERIOD);
    RunChecker.requireEqual("P12: the bystander's primary", instances, getBystanderInstances());
  }

  /** Compares the bystander's latencies with those before the change. */
  void checkLatencies() {
    Map<String, Long> sendNanos = new HashMap<>();
    cluster.history.readings.forEach(reading -> sendNanos.put(reading.id, reading.firstSendNanos));
    long baselineNanos = 0;
    for (RunHistory.Output output : cluster.history.outputs) {
      if (output.destination() != BYSTANDER_EMITTER) {
        continue;
      }
      long latencyNanos = output.timeNanos() - sendNanos.get(output.id());
      if (output.timeNanos() < startNanos) {
        baselineNanos = Math.max(baselineNanos, latencyNanos);
      } else if (latencyNanos > baselineNanos + MAX_ADDED_LATENCY.toNanos()) {
        throw new AssertionError(
            "P12: latencyMillis=%d, baselineMillis=%d for %s"
                .formatted(latencyNanos / 1_000_000, baselineNanos / 1_000_000, output));
      }
    }
  }

  /** Adds many siblings, a long chain or a wide {@code explode}. */
  private Map<Integer, NodeSpec> createCostlyGraph() {
    Map<Integer, NodeSpec> graph = new TreeMap<>(baseGraph);
    int shape = random.nextInt(3);
    int junctionCount = shape == 2 ? 4 : random.nextInt(60, 150);
    int lastIndex = COSTLY_INGESTOR;
    for (int i = 0; i < junctionCount; i++) {
      int index = FIRST_COSTLY_JUNCTION + 3 * i;
      List<StepSpec> steps =
          shape == 2
              ? List.of(new StepSpec(StepType.EXPLODE, 200), new StepSpec(StepType.DEDUPLICATE, 0))
              : List.of(
                  new StepSpec(random.nextInt(20) == 0 ? StepType.COUNTER : StepType.FILTER, 0));
      addJunction(graph, index, shape == 1 ? lastIndex : COSTLY_INGESTOR, steps);
      lastIndex = index;
    }
    addEmitter(graph, COSTLY_EMITTER, lastIndex);
    return graph;
  }

  private List<NodePlacement.Instance> getBystanderInstances() {
    return cluster
        .await(member -> member.control().getNode(NodeSpec.getNodeId(BYSTANDER_INGESTOR)))
        .instances();
  }

  private static void addJunction(
      Map<Integer, NodeSpec> graph, int index, int inputIndex, List<StepSpec> steps) {
    List<Input> inputs = List.of(new Input(inputIndex, ""));
    graph.put(index, new NodeSpec(index, Template.JUNCTION, inputs, 0, 0, SERVER).withSteps(steps));
  }

  private static void addEmitter(Map<Integer, NodeSpec> graph, int index, int inputIndex) {
    List<Input> inputs = List.of(new Input(inputIndex, ""));
    graph.put(index, new NodeSpec(index, Template.EMITTER, inputs, 0, index, SERVER));
  }
}
