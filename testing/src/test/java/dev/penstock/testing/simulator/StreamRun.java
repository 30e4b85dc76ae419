package dev.penstock.testing.simulator;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One seed of a sequence of changes around sorts, windows and state, under load and faults. Every
 * reading is punctual, and is recognizable in each output that contains it.
 */
final class StreamRun {
  private static final int LOAD_MILLIS = 10_000;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final Set<StreamFeature> features;
  private final SimulatedCluster cluster;
  private final FaultSchedule faults;
  private final StreamEditGenerator generator;
  private final StreamCluster clients;
  private final long[] sentCountsByMeter = new long[StreamGraph.METER_COUNT];
  private final int disorderMask;
  private final int maxSendGapMillis;
  private int runningClientCount;
  private int pendingRequestCount;
  private boolean areSourcesSuspended;
  private boolean isStopped;

  private StreamRun(long seed, Set<StreamFeature> requiredFeatures) {
    simulation = new Simulation(seed);
    random = simulation.getRandom();
    features = StreamFeature.pickFeatures(random);
    features.addAll(requiredFeatures);
    cluster = SimulatedCluster.createForRandomRun(simulation, random.nextInt(3, 6));
    cluster.history.hasRollingSinks = features.contains(StreamFeature.ROLLING_SINKS);
    faults = new FaultSchedule(cluster);
    faults.stepsClocks = !features.contains(StreamFeature.SHARED_KEYS);
    generator = new StreamEditGenerator(random, cluster.dataServers, features);
    clients = new StreamCluster(cluster, features, generator.createGraph());
    disorderMask =
        features.contains(StreamFeature.DISORDER)
            ? random.nextInt(1, StreamNode.LATENESS_SECONDS)
            : 0;
    maxSendGapMillis = random.nextBoolean() ? 10 : 400;
  }

  /** Runs a seed, and throws an error that describes the run on any violation. */
  static ClusterRun.Summary runSeed(long seed) {
    return runSeed(seed, Set.of());
  }

  private static ClusterRun.Summary runSeed(long seed, Set<StreamFeature> requiredFeatures) {
    StreamRun run = new StreamRun(seed, requiredFeatures);
    try {
      return run.runPhases();
    } catch (RuntimeException | AssertionError e) {
      if (Boolean.getBoolean("simulation.printOutputs")) {
        run.clients.history.readings.forEach(System.out::println);
        run.cluster.history.outputs.forEach(System.out::println);
      }
      throw new AssertionError(
          "%s\nfeatures=%s\nfaults=%s\n%s"
              .formatted(
                  e instanceof AssertionError ? e.getMessage() : e,
                  run.features,
                  run.faults.getLog(),
                  String.join("\n", run.clients.actionLog)),
          e);
    }
  }

  static ClusterRun.Summary runSeedWithKeyedRelays(long seed) {
    return runSeed(seed, Set.of(StreamFeature.KEYED_RELAYS));
  }

  static ClusterRun.Summary runSeedWithRollingSinks(long seed) {
    return runSeed(seed, Set.of(StreamFeature.ROLLING_SINKS));
  }

  static ClusterRun.Summary runSeedWithSwaps(long seed) {
    return runSeed(
        seed,
        seed % 2 == 0
            ? Set.of(StreamFeature.SWAPS)
            : Set.of(StreamFeature.SWAPS, StreamFeature.KEYED_RELAYS));
  }

  private ClusterRun.Summary runPhases() {
    int ingestorCount = getGraph().listIngestorIndexes().size();
    runningClientCount = ingestorCount + 1;
    IntStream.range(0, ingestorCount).forEach(index -> scheduleRequest(index, ingestorCount));
    int changeCount = 1 << random.nextInt(5);
    scheduleChanges(changeCount, LOAD_MILLIS / changeCount);
    pollRetirements();
    if (features.contains(StreamFeature.PAUSES)) {
      runningClientCount++;
      schedulePause();
    }
    if (features.contains(StreamFeature.FAULTS)) {
      runningClientCount++;
      scheduleStall();
      faults.start();
    }
    simulation.runFor(Duration.ofMillis(LOAD_MILLIS));
    isStopped = true;
    faults.heal();
    simulation.runUntil(() -> runningClientCount == 0, StreamCluster.CONVERGENCE_TIMEOUT);
    clients.history.firstClockStepNanos = faults.getFirstClockStepNanos();
    clients.releaseAndCheck();
    return new ClusterRun.Summary(
        simulation.getTraceHash(),
        clients.history.readings.size(),
        cluster.history.outputs.size(),
        (int) clients.history.getLastRevision(),
        faults.getLog().size());
  }

  /** A source has the meters that are congruent to its index, and one request in flight. */
  private void scheduleRequest(int sourceIndex, int sourceCount) {
    scheduleClient(
        maxSendGapMillis,
        () -> {
          if (areSourcesSuspended) {
            scheduleRequest(sourceIndex, sourceCount);
            return;
          }
          pendingRequestCount++;
          int ingestorIndex =
              features.contains(StreamFeature.SHARED_KEYS)
                  ? random.nextInt(sourceCount)
                  : sourceIndex;
          List<StreamCluster.Sample> samples = new ArrayList<>();
          for (int count = random.nextInt(1, random.nextInt(10) == 0 ? 40 : 8);
              count > 0;
              count--) {
            int meter =
                sourceIndex + sourceCount * random.nextInt(StreamGraph.METER_COUNT / sourceCount);
            if (samples.isEmpty()
                || clients.getPartitionId(ingestorIndex, meter)
                    == clients.getPartitionId(ingestorIndex, samples.getFirst().meter())) {
              // The offset makes the permuted blocks span the boundaries of windows.
              long seconds =
                  (sentCountsByMeter[meter]++ ^ disorderMask) + StreamNode.LATENESS_SECONDS / 2;
              samples.add(new StreamCluster.Sample(meter, seconds));
            }
          }
          clients.sendSamples(
              "source" + sourceIndex,
              ingestorIndex,
              samples,
              () -> {
                pendingRequestCount--;
                scheduleRequest(sourceIndex, sourceCount);
              });
        });
  }

  private void scheduleChanges(int changeCount, int maxGapMillis) {
    if (changeCount == 0) {
      runningClientCount--;
      return;
    }
    scheduleClient(
        clients.history.getLastRevision() > 1 && random.nextInt(4) == 0 ? 20 : maxGapMillis,
        () -> submitChange(() -> scheduleChanges(changeCount - 1, maxGapMillis)));
  }

  private void submitChange(Runnable onActive) {
    StreamNode node = pickNode();
    List<StreamGraph> graphs = clients.history.graphs;
    if (features.contains(StreamFeature.REDIRECTS) && hasOwnSink(node)) {
      clients.submitRedirect(node, onActive);
    } else if (features.contains(StreamFeature.RENAMES)
        && !node.inputs().isEmpty()
        && random.nextInt(3) == 0) {
      clients.submitRename(node, onActive);
    } else {
      submitGraph(generator.editGraph(graphs.subList(1, graphs.size())), onActive);
    }
  }

  /** Returns whether {@code emitter} and its sink have had only each other, without a gap. */
  private boolean hasOwnSink(StreamNode emitter) {
    return emitter.isEmitter()
        && clients.history.graphs.stream()
            .map(graph ->
                graph.findNodes(node ->
                    node.isEmitter()
                        && (node.index() == emitter.index()
                            || node.parameter() == emitter.parameter())))
            .dropWhile(List::isEmpty)
            .allMatch(nodes ->
                nodes.size() == 1
                    && nodes.getFirst().index() == emitter.index()
                    && nodes.getFirst().parameter() == emitter.parameter());
  }

  private void submitGraph(StreamGraph graph, Runnable onActive) {
    areSourcesSuspended =
        graph.nodes.values().stream()
            .anyMatch(node -> node.replacesIngestor(getGraph().nodes.get(node.index())));
    if (areSourcesSuspended && pendingRequestCount > 0) {
      scheduleWithin(10, () -> submitGraph(graph, onActive));
      return;
    }
    clients.submitGraph(
        graph,
        features.contains(StreamFeature.KEPT_WINDOWS) && random.nextBoolean(),
        () -> {
          areSourcesSuspended = false;
          onActive.run();
        });
  }

  private void pollRetirements() {
    if (!isStopped) {
      clients.readRetirements(
          () -> simulation.schedule(Duration.ofMillis(100), this::pollRetirements));
    }
  }

  private void schedulePause() {
    scheduleClient(
        3000,
        () -> {
          String nodeId = clients.names.getNodeId(pickNode().index());
          setPaused(
              nodeId,
              true,
              () -> scheduleWithin(3000, () -> setPaused(nodeId, false, this::schedulePause)));
        });
  }

  private void setPaused(String nodeId, boolean isPaused, Runnable onDone) {
    AdminCommand command = new AdminCommand.PauseEmitter(nodeId, isPaused);
    SimulatedRepairs.runCommand(cluster, clients.logAction(command), command, _ -> onDone.run());
  }

  private void scheduleStall() {
    scheduleClient(
        1500,
        () -> {
          StreamNode node = pickNode();
          if (node.isEmitter()) {
            cluster.stalledDestinations.add(node.parameter());
            scheduleWithin(3000, () -> cluster.stalledDestinations.remove(node.parameter()));
          }
          scheduleStall();
        });
  }

  private StreamGraph getGraph() {
    return clients.history.graphs.getLast();
  }

  private StreamNode pickNode() {
    List<StreamNode> nodes = List.copyOf(getGraph().nodes.values());
    return nodes.get(random.nextInt(nodes.size()));
  }

  /** Schedules the next action of a client, which ends instead if the load has stopped. */
  private void scheduleClient(int maxDelayMillis, Runnable action) {
    scheduleWithin(
        maxDelayMillis,
        () -> {
          if (isStopped) {
            runningClientCount--;
          } else {
            action.run();
          }
        });
  }

  private void scheduleWithin(int maxDelayMillis, Runnable action) {
    simulation.schedule(Duration.ofMillis(random.nextInt(1, maxDelayMillis)), action);
  }
}
