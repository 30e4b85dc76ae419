package dev.penstock.testing.simulator;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.graph.Operation;
import dev.penstock.server.replay.ReplayContext;
import dev.penstock.server.replay.ReplayPlanner;
import dev.penstock.server.response.HttpProblem;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import dev.penstock.testing.simulator.RepartitionSource.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * One seed of bad changes, their reverts or forward fixes, and replays, under load and faults. A
 * replay may be refused only for held rows, or for records that a full disk has evicted.
 * Afterwards, the sinks must satisfy {@link ReplayChecker}. After an eviction, the seed runs again
 * without full disks, so each seed checks its final values.
 */
final class ReplayRun {
  private static final Schema SCHEMA =
      Schema.of(
          new Field("key", FieldType.STRING, false),
          new Field("index", FieldType.INT, false),
          new Field("code", FieldType.STRING, false),
          new Field("time", FieldType.TIMESTAMP, false));
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int KEY_COUNT = 6;

  private static final Duration SINK_TIMEOUT = Duration.ofSeconds(60);

  /** The documented failures after which a replay can be resumed. */
  private static final Pattern RESUMABLE_ERROR =
      Pattern.compile("Cannot deliver to the sink|has a backlog that does not advance");

  private static final Pattern EVICTION_ERROR = Pattern.compile("log of p\\.in\\d no longer holds");

  /** A full disk has evicted records that a replay needs, and the replay has said so. */
  private static final class EvictionException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static final int MAX_ATTEMPT_COUNT = 20;

  /** Bounds the event times, which must stay within {@code correctFor}. */
  private static final int MAX_ROW_NUMBER = 600;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final FaultSchedule faults;
  private final boolean hasFaults;
  private final ReplayGraph graph;
  private final List<RepartitionSource> sources = new ArrayList<>();
  private final Map<String, Long> rowCountsByKey = new LinkedHashMap<>();
  private final List<String> actionLog = new ArrayList<>();
  private int runningSourceCount;
  private int changeCount;
  private int replayCount;
  private long badRevision;
  private boolean isStopped;
  private boolean isRepaired = true;

  private ReplayRun(long seed) {
    simulation = new Simulation(seed);
    random = simulation.getRandom();
    cluster = SimulatedCluster.createForRandomRun(simulation, random.nextInt(3, 6));
    faults = new FaultSchedule(cluster);
    hasFaults = random.nextInt(4) > 0;
    graph = new ReplayGraph(random, hasFaults);
  }

  /** Runs a seed, and throws an error that describes the run on any violation. */
  static ClusterRun.Summary runSeed(long seed) {
    ReplayRun run = new ReplayRun(seed);
    ClusterRun.Summary summary = runChecked(run);
    if (run.isRepaired) {
      return summary;
    }
    ReplayRun repetition = new ReplayRun(seed);
    repetition.faults.fillsDisks = false;
    return runChecked(repetition);
  }

  private static ClusterRun.Summary runChecked(ReplayRun run) {
    try {
      return run.runPhases();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "job=%s, faultCount=%d: %s\nfaults=%s\n%s"
              .formatted(
                  run.graph.job,
                  run.faults.getLog().size(),
                  e,
                  run.faults.getLog(),
                  String.join("\n", run.actionLog)),
          e);
    } finally {
      run.cluster.abortThreads();
    }
  }

  private ClusterRun.Summary runPhases() {
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(5));
    graph.addCleanRevision(applyChange(graph.createNodes()), false);
    for (String ingestorId : graph.listIngestorIds()) {
      sources.add(new RepartitionSource(cluster, ingestorId, "source" + sources.size(), SCHEMA));
    }
    runningSourceCount = sources.size();
    IntStream.range(0, sources.size()).forEach(this::sendBatch);
    if (hasFaults) {
      faults.start();
    }
    runUnlessEvicted(this::runRepairs);
    runLoad();
    isStopped = true;
    faults.heal();
    simulation.runUntil(() -> runningSourceCount == 0, TIMEOUT);
    alignClocks();
    sendFinalRows();
    if (isRepaired && graph.job.keepsWrongState()) {
      runUnlessEvicted(() ->
          RunChecker.requireEqual(
              "The last replay is exact", true, runReplay(0, badRevision, Long.MAX_VALUE)));
    }
    for (int stageIndex = 0; stageIndex < graph.job.stages.size(); stageIndex++) {
      checkSink(stageIndex);
    }
    return new ClusterRun.Summary(
        simulation.getTraceHash(),
        sources.stream().mapToInt(source -> source.idsByRow.size()).sum(),
        cluster.history.outputs.size(),
        changeCount,
        faults.getLog().size());
  }

  private void runUnlessEvicted(Runnable replays) {
    try {
      replays.run();
    } catch (EvictionException _) {
      isRepaired = false;
      cluster.deadDestinations.clear();
    }
  }

  private void runRepairs() {
    if (graph.addsLastStageLater) {
      int stageIndex = graph.job.stages.size() - 1;
      runLoad();
      applyChange(graph.createStage(stageIndex));
      RunChecker.requireEqual(
          "The first replay is exact", true, runReplay(stageIndex, 1, Long.MAX_VALUE));
    }
    for (int round = graph.job.keepsWrongState() ? 1 : random.nextInt(1, 3); round > 0; round--) {
      editStatefulJunctions();
      repairBadChange();
    }
  }

  /** Makes correct edits, whose records a later warm-up must give the steps that they had. */
  private void editStatefulJunctions() {
    EditedTotal total = graph.editedTotal;
    for (int count = total == null ? 0 : random.nextInt(1, 4);
        total != null && count > 0;
        count--) {
      runLoad();
      total.editSteps(count > 1);
      total.addRevision(applyChange(graph.createStage(0)));
    }
  }

  private void repairBadChange() {
    runLoad();
    badRevision = applyChange(List.of(graph.createBadChange()));
    graph.addCleanRevision(badRevision, true);
    // The emitters then have a backlog with wrong values when the replay starts.
    List<Integer> destinations = IntStream.range(0, graph.job.stages.size()).boxed().toList();
    boolean stallsSinks = random.nextInt(4) == 0;
    if (stallsSinks) {
      cluster.deadDestinations.addAll(destinations);
    }
    runLoad();
    long revertRevision = applyChange(List.of(graph.createFix(badRevision)));
    graph.addCleanRevision(revertRevision, false);
    runLoad();
    if (graph.editedTotal != null && random.nextInt(3) == 0 && graph.editedTotal.renameTotal()) {
      graph.editedTotal.addRevision(applyChange(graph.createStage(0)));
      runLoad();
    }
    if (graph.job == ReplayGraph.Job.KEPT_WINDOW && random.nextBoolean()) {
      sendClosingRows();
    }
    simulation.schedule(Duration.ofMillis(random.nextInt(3000)), cluster.deadDestinations::clear);
    List<Integer> stageIndexes = new ArrayList<>(destinations);
    if (random.nextInt(4) == 0) {
      stageIndexes.add(random.nextInt(destinations.size()));
    }
    Collections.shuffle(stageIndexes, new Random(random.nextLong()));
    boolean hasEnd = !graph.job.installsState;
    for (int stageIndex : stageIndexes) {
      long beforeRevision = hasEnd && random.nextBoolean() ? revertRevision : Long.MAX_VALUE;
      for (int attemptCount = 1;
          !runReplay(stageIndex, badRevision, beforeRevision);
          attemptCount++) {
        RunChecker.requireEqual(
            "Only held rows permit another attempt",
            true,
            graph.job.holdsRange() && attemptCount < MAX_ATTEMPT_COUNT);
        alignClocks();
        sendClosingRows();
        simulation.runFor(Duration.ofSeconds(1));
      }
    }
  }

  private void runLoad() {
    simulation.runFor(Duration.ofMillis(random.nextInt(1000)));
    if (!graph.job.hasPlainWindow() && random.nextInt(6) == 0) {
      applyChange(List.of(graph.createRepartitioning()));
    }
  }

  /** Returns false if the replay is refused before its first delivery. */
  private boolean runReplay(int stageIndex, long fromRevision, long beforeRevision) {
    String replayId = "replay-" + ++replayCount;
    long recordsPerSecond =
        random.nextBoolean() ? ReplayRequest.UNLIMITED : random.nextInt(400, 2000);

    ReplayJob planned =
        callBlocking(member -> {
          NodeFlows flows =
              awaitResult(member.control().getNodeFlows(ReplayGraph.getEmitterId(stageIndex)));
          ReplayRequest request =
              new ReplayRequest(
                  flows.node().nodeId(),
                  flows.revision(),
                  fromRevision,
                  0,
                  beforeRevision,
                  false,
                  recordsPerSecond,
                  fromRevision == 1 ? "" : null,
                  Map.of(),
                  graph.job != ReplayGraph.Job.STATELESS,
                  ReplayRequest.UNLIMITED,
                  graph.job.installsState,
                  List.of());
          return ReplayPlanner.planReplay(
              replayId,
              "operator",
              new ReplayContext(member.services(), flows, request, Duration.ZERO));
        });
    logAction(planned.request());
    int correctionCount = cluster.history.correctionIndexes.cardinality();
    ReplayJob replay = cluster.await(member -> member.control().getJobs().startReplay(planned));
    for (long deadlineNanos = simulation.getNowNanos() + TIMEOUT.toNanos();
        replay.state() != ReplayJob.State.DONE && !replay.isRefused(); ) {
      List<String> errors = listErrors(replay);
      if (simulation.getNowNanos() > deadlineNanos
          || (replay.state() == ReplayJob.State.FAILED
              && (faults.getLog().isEmpty()
                  || !errors.stream().allMatch(RESUMABLE_ERROR.asPredicate())))) {
        throw new AssertionError("The replay has not finished: " + replay);
      }
      simulation.runFor(Duration.ofMillis(200));
      String requestId = Long.toString(simulation.getNowNanos());
      if (!graph.job.installsState && random.nextInt(10) == 0) {
        cluster.runOn(
            cluster.pickDataServer(),
            member -> {
              var _ =
                  member
                      .control()
                      .getJobs()
                      .setReplayRunning(requestId, "operator", replayId, false);
            });
      }
      if (replay.state() == ReplayJob.State.FAILED || replay.state() == ReplayJob.State.CANCELLED) {
        logAction("resume after " + errors);
        replay =
            cluster.await(member ->
                member
                    .control()
                    .getJobs()
                    .setReplayRunning("resume " + requestId, "operator", replayId, true));
      } else {
        replay = cluster.await(member -> member.control().getJobs().getReplay(replayId));
      }
    }
    logAction(replay);
    RunChecker.requireEqual(
        "Only held rows permit a refusal: " + listErrors(replay),
        true,
        listErrors(replay).stream().allMatch(error -> error.contains("Replay again once")));
    for (ReplayPart part : replay.parts()) {
      RunChecker.requireEqual("Failures of " + replayId, List.of(), part.counts().samples());
      // A bad change only drops or alters records, but a dropped one lets its duplicate pass.
      if (graph.job != ReplayGraph.Job.DEDUPLICATE) {
        RunChecker.requireEqual(
            "Surplus outputs of " + replayId, List.of(), part.counts().surplusIds());
      }
    }
    RunChecker.requireEqual(
        "Without allowPartial, only a refused replay is inexact",
        !replay.isRefused(),
        replay.hasNoGaps());
    if (replay.isRefused()) {
      RunChecker.requireEqual(
          "Deliveries of a refused replay",
          correctionCount,
          cluster.history.correctionIndexes.cardinality());
    }
    return !replay.isRefused();
  }

  private List<String> listErrors(ReplayJob replay) {
    List<String> errors =
        replay.parts().stream().map(ReplayPart::error).filter(Objects::nonNull).toList();
    errors.forEach(this::checkEviction);
    return errors;
  }

  /** Ends the replays of the run if {@code error} names an eviction that a fault explains. */
  private void checkEviction(String error) {
    if (EVICTION_ERROR.matcher(error).find()
        && faults.getLog().stream().anyMatch(fault -> fault.contains("fill disk"))) {
      logAction(error);
      throw new EvictionException();
    }
  }

  /** Repeats {@code call} on a thread of a random server while it fails with status 503. */
  private <T> T callBlocking(Function<SimulatedCluster.Member, T> call) {
    for (long deadlineNanos = simulation.getNowNanos() + TIMEOUT.toNanos();
        simulation.getNowNanos() < deadlineNanos; ) {
      List<CompletableFuture<T>> results = new ArrayList<>();
      cluster.runOn(
          cluster.pickDataServer(),
          member -> results.add(member.threads().startTask(() -> call.apply(member))));
      if (simulation.tryRunUntil(
          () -> !results.isEmpty() && results.getFirst().isDone(), Duration.ofSeconds(5))) {
        if (!results.getFirst().isCompletedExceptionally()) {
          return results.getFirst().resultNow();
        }
        Throwable failure = results.getFirst().exceptionNow();
        if (!(failure instanceof HttpProblem problem) || problem.getStatus() != 503) {
          checkEviction(failure.toString());
          throw new AssertionError("The replay is refused: " + failure, failure);
        }
        simulation.runFor(Duration.ofMillis(200));
      }
    }
    throw new AssertionError("No server has planned the replay");
  }

  private long applyChange(List<Operation> operations) {
    logAction(operations);
    List<Long> revisions = new ArrayList<>();
    cluster.submitUntilActive(
        new ChangeRequest("change-" + ++changeCount, "operator", "", null, null, false, operations),
        view -> revisions.add(view.revision()));
    simulation.runUntil(() -> !revisions.isEmpty(), TIMEOUT);
    return revisions.getFirst();
  }

  private void sendBatch(int sourceIndex) {
    List<Row> rows = new ArrayList<>();
    for (int count = random.nextInt(1, 8); count > 0; count--) {
      // Low indexes are far more frequent.
      String key = "key%d-%d".formatted(sourceIndex, random.nextInt(1 + random.nextInt(KEY_COUNT)));
      if (graph.job != ReplayGraph.Job.BILLING
          || rowCountsByKey.getOrDefault(key, 0L) < MAX_ROW_NUMBER) {
        rows.add(graph.createRow(key, rowCountsByKey.merge(key, 1L, Long::sum)));
      }
    }
    sources
        .get(sourceIndex)
        .sendRows(
            rows,
            () ->
                simulation.schedule(
                    Duration.ofMillis(random.nextInt(100)),
                    () -> {
                      if (isStopped) {
                        runningSourceCount--;
                      } else {
                        sendBatch(sourceIndex);
                      }
                    }));
  }

  /** A window of several ingestors also waits for a clock that a fault has set back. */
  private void alignClocks() {
    long latestNanos =
        simulation.getServers().stream()
            .mapToLong(SimulatedServer::getClockOffsetNanos)
            .max()
            .orElseThrow();
    simulation
        .getServers()
        .forEach(server ->
            server.stepClock(Duration.ofNanos(latestNanos - server.getClockOffsetNanos())));
    simulation.skipTime(Duration.ofHours(2));
  }

  /** Makes every key complete its open window. */
  private void sendClosingRows() {
    isStopped = true;
    simulation.runUntil(() -> runningSourceCount == 0, TIMEOUT);
    sendFinalRows();
    isStopped = false;
    runningSourceCount = sources.size();
    IntStream.range(0, sources.size()).forEach(this::sendBatch);
  }

  /**
   * Sends for each key a record that is later than its open window, and one that ends an interval
   * there.
   */
  private void sendFinalRows() {
    for (RepartitionSource source : sources) {
      runningSourceCount++;
      source.sendRows(
          source.idsByRow.keySet().stream()
              .map(row -> (String) row.key())
              .distinct()
              .map(key -> graph.createRow(key, rowCountsByKey.merge(key, 40L, Long::sum)))
              .toList(),
          () -> runningSourceCount--);
    }
    simulation.runUntil(() -> runningSourceCount == 0, TIMEOUT);
  }

  /** Unless the sink {@code isRepaired}, only the replayed outputs must be right. */
  private void checkSink(int stageIndex) {
    ReplayChecker checker =
        new ReplayChecker(cluster.history, graph, stageIndex, sources, isRepaired);
    // A redelivery of a wrong value could follow the right one.
    simulation.runFor(Duration.ofSeconds(5));
    for (int seconds = 0;
        seconds < SINK_TIMEOUT.toSeconds() && checker.findViolation() != null;
        seconds += 5) {
      simulation.runFor(Duration.ofSeconds(5));
    }
    String violation = checker.findViolation();
    if (violation != null) {
      throw new AssertionError(violation + ", taskErrors=" + cluster.listTaskErrors());
    }
  }

  private void logAction(Object action) {
    actionLog.add(simulation.getNowNanos() / 1_000_000 + " ms: " + action);
  }
}
