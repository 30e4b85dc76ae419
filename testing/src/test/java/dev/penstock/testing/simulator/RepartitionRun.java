package dev.penstock.testing.simulator;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.core.data.FieldType;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.SliceItem;
import dev.penstock.testing.simulator.RepartitionSource.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seed of splits and merges of partitions and of keyed state, under load. It has the whole
 * fault model, or kills at the steps of each change, or no fault. With a restore, the load
 * continues on a second cluster, and the sinks keep what they had received at the backup's cut.
 */
final class RepartitionRun {
  private static final int LOAD_MILLIS = 6000;
  private static final long FINAL_TIME_NANOS = TimeUnit.DAYS.toNanos(1);

  private enum Job {
    COUNTERS,
    CORRECTIONS,
    OUTAGES
  }

  private final boolean hasRestore;
  private final RandomGenerator random;
  private final RepartitionGraph graph;
  private final @Nullable CorrectionScenario corrections;
  private final @Nullable OutageScenario outages;
  private final int keyCount;
  private final List<RepartitionSource> sources = new ArrayList<>();
  private final Map<Object, Long> rowCountsByKey = new LinkedHashMap<>();
  private final List<String> actionLog = new ArrayList<>();
  private final Set<String> originalIds = new HashSet<>();

  /** The revisions of the original cluster whose records may get a restore tag. */
  private final Set<Long> taggedRevisions = new HashSet<>();

  private Simulation simulation;
  private SimulatedCluster cluster;
  private FaultSchedule faults;
  private Duration clockStepBeforeRestore = Duration.ZERO;
  private int runningClientCount;
  private int changeCount;
  private boolean isKilling;
  private boolean isStopped;

  private RepartitionRun(long seed, Job job, boolean hasRestore) {
    this.hasRestore = hasRestore;
    createCluster(seed);
    random = simulation.getRandom();
    graph = new RepartitionGraph(random, job != Job.COUNTERS);
    corrections = job == Job.CORRECTIONS ? new CorrectionScenario(random) : null;
    outages =
        job == Job.OUTAGES ? new OutageScenario(random, graph.listIngestorIds().size()) : null;
    keyCount = random.nextBoolean() ? 8 : 200;
  }

  /** Runs a seed, and throws an error that describes the run on any violation. */
  static ClusterRun.Summary runSeed(long seed) {
    return executeRun(new RepartitionRun(seed, Job.COUNTERS, false));
  }

  static ClusterRun.Summary runSeedWithCorrections(long seed) {
    return executeRun(new RepartitionRun(seed, Job.CORRECTIONS, false));
  }

  static ClusterRun.Summary runSeedWithOutages(long seed) {
    return executeRun(new RepartitionRun(seed, Job.OUTAGES, false));
  }

  static ClusterRun.Summary runSeedWithRestore(long seed) {
    return executeRun(
        new RepartitionRun(seed, Job.values()[Math.floorMod(seed, Job.values().length)], true));
  }

  private static ClusterRun.Summary executeRun(RepartitionRun run) {
    try {
      return run.runPhases();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "%s\nfaults=%s\n%s".formatted(e, run.faults.getLog(), String.join("\n", run.actionLog)),
          e);
    }
  }

  private void createCluster(long seed) {
    simulation = new Simulation(seed);
    cluster = SimulatedCluster.createForRandomRun(simulation, simulation.getRandom().nextInt(3, 6));
    faults = new FaultSchedule(cluster);
    if (hasRestore) {
      cluster.backups = new SimulatedBackups(cluster, actionLog);
      cluster.maxShardCount = simulation.getRandom().nextInt(4) == 0 ? 3 : 1;
    }
  }

  private ClusterRun.Summary runPhases() {
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(5));
    runningClientCount++;
    List<Operation> nodes = graph.createNodes();
    if (corrections != null) {
      nodes.addAll(corrections.createNodes());
    }
    if (outages != null) {
      nodes.addAll(outages.createNodes());
    }
    submitChange(nodes, () -> runningClientCount--);
    waitForClients();
    for (String ingestorId : graph.listIngestorIds()) {
      for (int i = 0; i < 2; i++) {
        sources.add(
            new RepartitionSource(cluster, ingestorId, "source" + sources.size(), graph.schema));
      }
    }
    if (hasRestore) {
      restoreArchive(backUpUnderLoad());
    }
    startLoad();
    simulation.runFor(Duration.ofMillis(LOAD_MILLIS));
    stopLoad();
    sendFinalRows();
    checkResults();
    if (corrections != null) {
      checkCorrections(corrections.computeIntervals(sources));
    }
    if (outages != null) {
      checkOutages(outages);
    }
    return new ClusterRun.Summary(
        simulation.getTraceHash(),
        sources.stream().mapToInt(source -> source.idsByRow.size()).sum(),
        cluster.history.outputs.size(),
        changeCount,
        faults.getLog().size() + actionLog.size() - changeCount);
  }

  private void startLoad() {
    isStopped = false;
    runningClientCount = sources.size() + 1;
    IntStream.range(0, sources.size()).forEach(index -> sendBatch(index, keyCount));
    scheduleChange();
    switch (random.nextInt(5)) {
      case 0 -> {}
      case 1, 2 -> faults.start();
      default -> cluster.sliceListener = this::killAtStep;
    }
  }

  private void stopLoad() {
    isStopped = true;
    simulation.runUntil(() -> !isKilling, StreamCluster.CONVERGENCE_TIMEOUT);
    faults.heal();
    waitForClients();
  }

  /** Returns one of the backups that succeed under load, or else one from afterwards. */
  private SimulatedBackups.Archive backUpUnderLoad() {
    startLoad();
    simulation.schedule(Duration.ofMillis(LOAD_MILLIS), () -> isStopped = true);
    List<SimulatedBackups.Archive> archives = new ArrayList<>();
    while (!isStopped) {
      Optional.ofNullable(cluster.backups.tryBackUp()).ifPresent(archives::add);
    }
    stopLoad();
    return archives.isEmpty()
        ? SimulatedBackups.repeatCall("backup", cluster.backups::tryBackUp)
        : archives.get(random.nextInt(archives.size()));
  }

  /** Replaces the cluster, and sends again what the backup lacks. */
  private void restoreArchive(SimulatedBackups.Archive archive) {
    actionLog.add("Faults of the original: " + faults.getLog());
    clockStepBeforeRestore = getTotalClockStep();
    sources.forEach(source -> originalIds.addAll(source.idsByRow.values()));
    Duration elapsed = Duration.ofNanos(simulation.getNowNanos());
    createCluster(random.nextLong());
    cluster.history.outputs.addAll(archive.earlierOutputs());
    simulation.getServers().forEach(server -> server.stepClock(elapsed));
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(5));
    Set<String> nextIds = cluster.backups.restoreUnderFaults(archive);
    for (RepartitionSource source : sources) {
      List<Row> rows = source.moveToCluster(cluster, nextIds, archive.revision());
      for (List<Row> batch : Lists.partition(rows, 100)) {
        runningClientCount++;
        source.sendRows(batch, () -> runningClientCount--);
        waitForClients();
      }
      RunChecker.requireEqual(
          "Ids that both clusters have assigned",
          List.of(),
          rows.stream().map(source.idsByRow::get).filter(originalIds::contains).toList());
    }
  }

  private void sendBatch(int sourceIndex, int rowCount) {
    List<Row> rows = new ArrayList<>();
    while (rows.size() < rowCount) {
      // Low indexes are far more frequent.
      long keyIndex =
          (long) random.nextInt(1 + random.nextInt(keyCount)) * sources.size() + sourceIndex;
      Object key =
          graph.schema.getField(0).type() == FieldType.INT ? (Object) keyIndex : "key" + keyIndex;
      long count = rowCountsByKey.getOrDefault(key, 0L);
      boolean isRepeated = count > 0 && random.nextInt(4) == 0;
      long number =
          isRepeated ? 1 + random.nextLong(count) : rowCountsByKey.merge(key, 1L, Long::sum);
      rows.add(createRow(key, number));
    }
    sources
        .get(sourceIndex)
        .sendRows(
            rows, () -> scheduleClient(60, () -> sendBatch(sourceIndex, random.nextInt(1, 16))));
  }

  private Row createRow(Object key, long number) {
    if (outages != null) {
      return new Row(key, number, OutageScenario.getTimeNanos(number));
    }
    return new Row(
        key, number, corrections == null ? 0 : CorrectionScenario.getTimeNanos(key, number));
  }

  /** These read every key's state, and close its window. */
  private void sendFinalRows() {
    for (RepartitionSource source : sources) {
      runningClientCount++;
      source.sendRows(
          source.idsByRow.keySet().stream()
              .map(Row::key)
              .distinct()
              .flatMap(key ->
                  Stream.of(
                      createRow(key, 1),
                      new Row(key, rowCountsByKey.get(key) + 1, FINAL_TIME_NANOS)))
              .toList(),
          () -> runningClientCount--);
    }
    waitForClients();
  }

  private void scheduleChange() {
    scheduleClient(
        random.nextBoolean() ? 20 : 2000,
        () ->
            submitChange(
                corrections != null && random.nextInt(3) == 0
                    ? corrections.createEdit()
                    : outages != null && random.nextInt(3) == 0
                        ? outages.createEdit()
                        : graph.createEdit(),
                this::scheduleChange));
  }

  private void submitChange(List<Operation> operations, Runnable onActive) {
    logAction(operations);
    boolean allowsTags = originalIds.isEmpty() && graph.dependsOnPartitionOrder();
    cluster.submitUntilActive(
        new ChangeRequest("change-" + ++changeCount, "operator", "", null, null, false, operations),
        view -> {
          if (allowsTags) {
            taggedRevisions.add(view.revision());
          }
          onActive.run();
        });
  }

  private void scheduleClient(int maxDelayMillis, Runnable action) {
    simulation.schedule(
        Duration.ofMillis(random.nextInt(maxDelayMillis)),
        () -> {
          if (isStopped) {
            runningClientCount--;
          } else {
            action.run();
          }
        });
  }

  /**
   * Kills the server or the leader soon after a preparation, a prefetch, a barrier or an import
   * starts.
   */
  private void killAtStep(String server, SliceItem item) {
    boolean isStep =
        item instanceof SliceItem.Preparation
            || item instanceof SliceItem.PendingChange
            || (item instanceof SliceItem.Task task
                && (task.exportsState() || task.stateParent() != null));
    if (!isStep || isKilling || isStopped || random.nextInt(30) > 0) {
      return;
    }
    isKilling = true;
    String leader = simulation.getLeaderName();
    SimulatedServer victim =
        simulation.getServer(leader != null && random.nextInt(5) == 0 ? leader : server);
    simulation.schedule(
        Duration.ofMillis(random.nextInt(1 << random.nextInt(8))),
        () -> {
          logAction("kill " + victim.getName());
          victim.kill();
          simulation.schedule(
              Duration.ofMillis(random.nextInt(1500)),
              () -> {
                victim.start();
                isKilling = false;
              });
        });
  }

  private void logAction(Object action) {
    actionLog.add(simulation.getNowNanos() / 1_000_000 + " ms: " + action);
  }

  private void waitForClients() {
    simulation.runUntil(() -> runningClientCount == 0, StreamCluster.CONVERGENCE_TIMEOUT);
  }

  private void checkResults() {
    long rowCount = sources.stream().mapToLong(source -> source.idsByRow.size()).sum();
    for (int seconds = 0;
        seconds < StreamCluster.CONVERGENCE_TIMEOUT.toSeconds()
            && (listFirstDeliveries(RepartitionGraph.RECORD_SINK).size() < rowCount
                || !listFormerNodeIds().isEmpty());
        seconds++) {
      simulation.runFor(Duration.ofSeconds(1));
    }
    Map<Object, List<List<Object>>> expected = new LinkedHashMap<>();
    sources.forEach(source ->
        source.idsByRow.forEach((row, id) ->
            expected
                .computeIfAbsent(row.key(), _ -> new ArrayList<>())
                .add(List.of(id, row.number(), row.number(), row.number()))));
    checkSink(
        RepartitionGraph.RECORD_SINK,
        expected,
        output ->
            List.of(
                removeRestoreTag(output),
                output.fields().get("index"),
                output.fields().get("first"),
                output.fields().get("second")));
    RunChecker.requireEqual("Nodes with logs of a former count", List.of(), listFormerNodeIds());
    if (graph.hasWindow) {
      // With several ingestors, a window waits until its key is idle in the others.
      for (int i = 0;
          i < 60
              && listFirstDeliveries(RepartitionGraph.WINDOW_SINK).size()
                  < 2 * rowCountsByKey.size();
          i++) {
        simulation.skipTime(Duration.ofDays(8));
        simulation.runFor(Duration.ofSeconds(5));
      }
      // The idle timeout closes the window of the final row, which is therefore partial.
      expected.replaceAll(
          (key, _) -> List.of(List.of(rowCountsByKey.get(key), false), List.of(1L, true)));
      checkSink(
          RepartitionGraph.WINDOW_SINK,
          expected,
          output -> List.of(output.fields().get("recordCount"), output.fields().get("partial")));
    }
  }

  /**
   * Only a record of the backup may have a tag, and only if in its revision several ingestors meet,
   * or a {@code deduplicate} over several partitions ignores the key.
   */
  private String removeRestoreTag(RunHistory.Output output) {
    String recordId = output.id().replaceFirst("/@\\w+$", "");
    return taggedRevisions.contains(output.revision()) && originalIds.contains(recordId)
        ? recordId
        : output.id();
  }

  private void checkCorrections(Map<Object, List<Map<String, Object>>> intervalsByKey) {
    Supplier<List<List<Object>>> unfinishedWindows =
        () ->
            CorrectionScenario.checkTotals(
                intervalsByKey, listFirstDeliveries(CorrectionScenario.TOTAL_SINK));
    // The last windows wait for their idle timeout, and a fault can have set a clock back.
    for (int i = 0; i < 60 && !unfinishedWindows.get().isEmpty(); i++) {
      simulation.skipTime(Duration.ofDays(8));
      simulation.runFor(Duration.ofSeconds(5));
    }
    simulation.runFor(Duration.ofSeconds(1));
    checkSink(
        CorrectionScenario.INTERVAL_SINK,
        intervalsByKey,
        output -> new TreeMap<>(Maps.filterValues(output.fields(), Objects::nonNull)));
    RunChecker.requireEqual("Windows without a final version", List.of(), unfinishedWindows.get());
  }

  /** The ingest times of a stepped clock stay in the state that a backup restores. */
  private Duration getTotalClockStep() {
    return clockStepBeforeRestore.plus(faults.getTotalClockStep());
  }

  private void checkOutages(OutageScenario scenario) {
    Map<Object, List<List<Object>>> alerts = scenario.computeAlerts(sources);
    Map<Object, List<List<Object>>> sessions = scenario.computeSessions(sources);
    int sessionCount = sessions.values().stream().mapToInt(List::size).sum();
    boolean hasClockStep = !getTotalClockStep().isZero();
    // A fault can have caused an outage that does not count as silence.
    for (int i = 0;
        i < 40
            && (listFirstDeliveries(OutageScenario.SILENCE_SINK).size() < alerts.size()
                || (!hasClockStep
                    && listFirstDeliveries(OutageScenario.SESSION_SINK).size() < sessionCount));
        i++) {
      simulation.runFor(OutageScenario.TIMEOUT.dividedBy(6));
    }
    checkSink(
        OutageScenario.SILENCE_SINK,
        alerts,
        output -> OutageScenario.describeAlert(output.fields()));
    if (!hasClockStep) {
      checkSink(
          OutageScenario.SESSION_SINK,
          sessions,
          output -> OutageScenario.describeSession(output.fields()));
      return;
    }
    // A step while a server is down can make the idle timeout split a session. A step delays that
    // timeout by the difference of the clocks, and by as much again behind the keyed relay.
    long firstStepNanos = clockStepBeforeRestore.isZero() ? faults.getFirstClockStepNanos() : 0;
    Supplier<List<Object>> incompleteKeys =
        () ->
            scenario.checkSessionParts(
                sources, listFirstDeliveries(OutageScenario.SESSION_SINK), firstStepNanos);
    simulation.skipTime(getTotalClockStep().multipliedBy(2));
    for (int i = 0; i < 12 && !incompleteKeys.get().isEmpty(); i++) {
      simulation.runFor(OutageScenario.TIMEOUT.dividedBy(6));
    }
    RunChecker.requireEqual("Keys whose sessions lack records", List.of(), incompleteKeys.get());
  }

  private <T> void checkSink(
      int sink, Map<Object, List<T>> expectedByKey, Function<RunHistory.Output, T> projection) {
    Map<Object, List<T>> actual =
        listFirstDeliveries(sink).stream()
            .collect(
                Collectors.groupingBy(
                    output -> output.fields().get("key"),
                    Collectors.mapping(projection, Collectors.toList())));
    List<String> errors = cluster.listTaskErrors();
    for (Object key : Sets.union(expectedByKey.keySet(), actual.keySet())) {
      RunChecker.requireEqual(
          "sink=%d, key=%s, errors=%s".formatted(sink, key, errors),
          expectedByKey.getOrDefault(key, List.of()),
          actual.get(key));
    }
  }

  /** Omits only exact repetitions. */
  private List<RunHistory.Output> listFirstDeliveries(int sink) {
    Set<List<Object>> seen = new HashSet<>();
    return cluster.history.outputs.stream()
        .filter(output ->
            output.destination() == sink && seen.add(List.of(output.id(), output.fields())))
        .toList();
  }

  private List<String> listFormerNodeIds() {
    return cluster.dataServers.stream()
        .flatMap(server -> cluster.getStatus(server).tasks().stream())
        .collect(
            Collectors.groupingBy(
                Inspector.TaskStatus::nodeId,
                TreeMap::new,
                Collectors.mapping(task -> FlowNode.getNodeKey(task.taskId()), Collectors.toSet())))
        .entrySet()
        .stream()
        .filter(node -> node.getValue().size() > 1)
        .map(Map.Entry::getKey)
        .toList();
  }
}
