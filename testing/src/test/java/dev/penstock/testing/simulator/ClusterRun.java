package dev.penstock.testing.simulator;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.Inspector;
import dev.penstock.log.LogConfig;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One seed: a random graph under random changes and faults, then healing, convergence and checks.
 */
final class ClusterRun {
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(12);
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(90);
  private static final int OPERATOR_COUNT = 2;

  /** The size and trace of a run that passed. */
  record Summary(
      long traceHash, int readingCount, int outputCount, int changeCount, int faultCount) {}

  private final Simulation simulation;
  private final Set<Feature> features;
  private final SimulatedCluster cluster;
  private final SimulatedOperators operators;
  private final FaultSchedule faults;
  private String phase = "start";

  private ClusterRun(long seed, Set<Feature> addedFeatures) {
    simulation = new Simulation(seed);
    features = Feature.pickFeatures(simulation.getRandom());
    if (!features.contains(Feature.OVERLOAD) && !features.contains(Feature.WIDE_FAN_OUT)) {
      features.addAll(addedFeatures);
    }
    int dataServerCount =
        simulation.getRandom().nextInt(features.contains(Feature.ZONE_OUTAGE) ? 5 : 3, 7);
    if (features.contains(Feature.OVERLOAD)) {
      cluster = new SimulatedCluster(simulation, dataServerCount, Overload.LIMITS);
      cluster.logConfig = LogConfig.createDefault();
    } else if (features.contains(Feature.WIDE_FAN_OUT)) {
      cluster = new SimulatedCluster(simulation, dataServerCount, EngineLimits.DEFAULT);
    } else {
      cluster = SimulatedCluster.createForRandomRun(simulation, dataServerCount);
    }
    operators = new SimulatedOperators(cluster, features);
    faults = new FaultSchedule(cluster);
  }

  /** Runs a seed, and throws an error that describes the run on any violation. */
  static Summary runSeed(long seed) {
    return runWithFeatures(seed, Set.of());
  }

  static Summary runSeedWithRepartitioning(long seed) {
    return runWithFeatures(seed, Set.of(Feature.REPARTITIONING, Feature.REPLACEMENT_UNDER_LOAD));
  }

  /** Runs a seed in which each start of a data server has one to four shards. */
  static Summary runSeedWithShards(long seed) {
    ClusterRun run = new ClusterRun(seed, Set.of());
    run.cluster.maxShardCount = 4;
    return runAndDescribe(run);
  }

  private static Summary runWithFeatures(long seed, Set<Feature> addedFeatures) {
    return runAndDescribe(new ClusterRun(seed, addedFeatures));
  }

  private static Summary runAndDescribe(ClusterRun run) {
    try {
      return run.runPhases();
    } catch (RuntimeException | AssertionError e) {
      if (Boolean.getBoolean("simulation.printOutputs")) {
        run.cluster.history.outputs.forEach(System.out::println);
      }
      throw new AssertionError(
          "phase=%s: %s\nfeatures=%s\nfaults=%s\n%s"
              .formatted(
                  run.phase,
                  e instanceof AssertionError ? e.getMessage() : e,
                  run.features,
                  run.faults.getLog(),
                  run.describeChanges()),
          e);
    }
  }

  private Summary runPhases() {
    simulation.startAll();
    waitUntil("servers up", this::areServersUp);
    Overload overload =
        features.contains(Feature.OVERLOAD) ? new Overload(cluster, operators) : null;
    if (overload == null) {
      runChangesAndFaults();
    } else {
      overload.createGraph();
      waitUntil("first change", operators::areChangesFinished);
      phase = "overload";
      overload.applyAndRevert();
    }
    operators.stop();

    waitUntil("changes active", operators::areChangesFinished);
    operators.resumeRenamedNodes();
    waitUntil("nodes resumed", operators::areChangesFinished);
    waitUntil("readings acknowledged", operators::areSourcesFinished);
    operators.removeWindows();
    waitUntil("windows removed", operators::areChangesFinished);
    reviveSinks();
    waitUntil("changes retired", this::areChangesRetired);
    waitUntil("servers up again", this::areServersUp);
    waitUntil("backlogs empty", this::areBacklogsEmpty);
    readDeadLetters();

    phase = "check";
    RunHistory history = cluster.history;
    RunChecker.checkHistory(history);
    if (overload != null) {
      overload.checkLatencies();
    }
    return new Summary(
        simulation.getTraceHash(),
        history.readings.size(),
        history.outputs.size(),
        history.changes.size(),
        faults.getLog().size());
  }

  private void runChangesAndFaults() {
    operators.createGraph();
    waitUntil("first change", operators::areChangesFinished);

    phase = "faults";
    if (features.contains(Feature.ZONE_OUTAGE)) {
      new LastingFaults(cluster).failOneZone();
      return;
    }
    if (!features.contains(Feature.WIDE_FAN_OUT)) {
      IntStream.range(0, OPERATOR_COUNT).forEach(_ -> operators.startEditing());
    }
    if (features.contains(Feature.DEAD_SINKS)) {
      simulation.schedule(FAULT_PERIOD.dividedBy(3), this::killSinks);
    }
    if (features.contains(Feature.SLOW_SERVER)) {
      new LastingFaults(cluster).slowOneServer();
      return;
    }
    faults.start();
    simulation.runFor(FAULT_PERIOD);
    faults.heal();
  }

  private void killSinks() {
    cluster.history.getGraphs().getLast().values().stream()
        .filter(node -> node.template() == NodeSpec.Template.EMITTER)
        .filter(_ -> simulation.getRandom().nextBoolean())
        .forEach(node -> cluster.deadDestinations.add(node.destination()));
  }

  /** No healthy sink waits for a dead one (P9, P11). */
  private void reviveSinks() {
    if (!cluster.deadDestinations.isEmpty()) {
      phase = "healthy sinks served";
      long deadlineNanos = simulation.getNowNanos() + CONVERGENCE_TIMEOUT.toNanos();
      String missing;
      do {
        simulation.runFor(Duration.ofSeconds(5));
        missing = RunChecker.findMissingOutput(cluster.history, cluster.deadDestinations);
      } while (missing != null && simulation.getNowNanos() < deadlineNanos);
      if (missing != null) {
        throw new AssertionError(
            "P11: while destinations=%s are dead, %s\n%s"
                .formatted(cluster.deadDestinations, missing, describeCluster()));
      }
      cluster.deadDestinations.clear();
    }
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    phase = description;
    long deadlineNanos = simulation.getNowNanos() + CONVERGENCE_TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (simulation.getNowNanos() > deadlineNanos) {
        throw new AssertionError(
            "No convergence within " + CONVERGENCE_TIMEOUT + "\n" + describeCluster());
      }
      simulation.runFor(Duration.ofMillis(200));
    }
  }

  private boolean areServersUp() {
    List<ClusterView.Server> servers =
        cluster.await(member -> member.control().getCluster()).servers();
    return servers.size() == simulation.getServers().size()
        && servers.stream().allMatch(server -> server.state() == ClusterView.State.UP);
  }

  private List<ChangeView> getHistory() {
    return cluster.await(member -> member.control().getHistory(Long.MAX_VALUE, 1000));
  }

  private boolean areChangesRetired() {
    return getHistory().stream().allMatch(change -> change.state() == ChangeView.State.RETIRED);
  }

  private boolean areBacklogsEmpty() {
    Set<Long> unseenLogIds = new HashSet<>();
    for (NodePlacement node : cluster.await(member -> member.control().listNodes())) {
      for (int i = 0; node.ownsLog() && i < node.instances().size(); i++) {
        unseenLogIds.add(node.nodeKey() + i);
      }
    }
    // Records move between logs during a scan, so two scans must agree.
    List<Inspector.LogUsage> first = getLogUsages();
    simulation.runFor(Duration.ofSeconds(1));
    List<Inspector.LogUsage> second = getLogUsages();
    second.forEach(usage -> unseenLogIds.remove(usage.logId()));
    return unseenLogIds.isEmpty()
        && Stream.concat(first.stream(), second.stream())
            .allMatch(usage -> usage.backlogBytes() == 0);
  }

  private List<Inspector.LogUsage> getLogUsages() {
    return cluster.dataServers.stream()
        .flatMap(server -> cluster.getStatus(server).logs().stream())
        .toList();
  }

  private void readDeadLetters() {
    phase = "dead letters";
    for (String nodeId :
        cluster.history.getGraphs().stream()
            .flatMap(graph -> graph.values().stream())
            .filter(node -> node.isJunction() || node.isEmitter())
            .map(NodeSpec::getNodeId)
            .distinct()
            .toList()) {
      List<RecordFailure> letters =
          cluster.history.deadLetters.computeIfAbsent(
              NodeSpec.getIndex(nodeId), _ -> new ArrayList<>());
      // A renamed node can write a dead letter under each of its names.
      Set<RecordFailure> otherNameLetters = new HashSet<>(letters);
      List<RecordFailure> stored = cluster.readDeadLetters(nodeId);
      if (cluster.history.outputs.stream()
          .anyMatch(output -> NodeSpec.getIndex(output.nodeId()) == NodeSpec.getIndex(nodeId))) {
        DeadLetterChecker.requireDistinctLetters(stored);
      }
      stored.stream().filter(letter -> !otherNameLetters.contains(letter)).forEach(letters::add);
    }
  }

  private String describeChanges() {
    return Stream.concat(
            cluster.history.changes.entrySet().stream()
                .map(entry ->
                    "revision=%d at %d ms: %s"
                        .formatted(
                            entry.getKey(),
                            entry.getValue().activeNanos() / 1_000_000,
                            entry.getValue().spec())),
            Stream.of(cluster.history.repairs, cluster.history.reprocesses, cluster.history.pauses)
                .flatMap(List::stream)
                .map(String::valueOf))
        .collect(Collectors.joining("\n"));
  }

  private String describeCluster() {
    List<Object> lines =
        new ArrayList<>(cluster.await(member -> member.control().getCluster()).servers());
    getHistory().stream()
        .filter(change -> change.state() != ChangeView.State.RETIRED)
        .forEach(change -> lines.add(change.revision() + " " + change.state()));
    lines.addAll(cluster.await(member -> member.control().listNodes()));
    getLogUsages().stream().filter(usage -> usage.backlogBytes() > 0).forEach(lines::add);
    lines.addAll(cluster.listTaskErrors());
    return lines.stream().map(String::valueOf).collect(Collectors.joining("\n"));
  }
}
