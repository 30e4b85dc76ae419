package dev.penstock.testing.simulator;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One seed of a window or {@code sort} whose keys arrive through several partitioned ingestors,
 * while operators pause, edit and repair some of its inputs. One request is in flight at a time,
 * and no clock steps, so the order of ingest times is known and every record is punctual.
 */
final class SharedKeyRun {
  /** A power of two. A key's event times are permuted within blocks of this length. */
  static final int LATENESS_SECONDS = 4;

  private static final Duration LOAD_PERIOD = Duration.ofSeconds(15);
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(5);

  /** Without a fault, a command has reached every task after this time. */
  private static final Duration PROPAGATION_DELAY = Duration.ofMillis(500);

  private static final Schema SCHEMA =
      Schema.of(
          new Field("key", FieldType.STRING, false),
          new Field("time", FieldType.TIMESTAMP, false),
          new Field("seconds", FieldType.INT, false),
          new Field("mask", FieldType.INT, false));

  private final Simulation simulation;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final SharedKeyGraph graph;
  private final SharedKeyChecker checker;
  private final List<String> actionLog = new ArrayList<>();
  private final List<Long> firstPartitionIds = new ArrayList<>();
  private final long[] sentCountsByKey;
  private final int disorderMask;
  private final boolean hasRepairs;
  private int inputCount;
  private int killCount;
  private int runningClientCount;
  private boolean isStopped;

  /** Changes and repairs run one at a time, so that each knows its revision. */
  private boolean isEditing;

  private SharedKeyRun(long seed) {
    simulation = new Simulation(seed);
    random = simulation.getRandom();
    cluster = SimulatedCluster.createForRandomRun(simulation, 4);
    graph = new SharedKeyGraph(random);
    checker = new SharedKeyChecker(graph.getMergeSeconds(), graph.hasShortIdleTimeout);
    sentCountsByKey = new long[1 << random.nextInt(6)];
    hasRepairs = random.nextInt(3) == 0;
    // A sort fails the predecessors of a record that it has released because the key was idle.
    disorderMask =
        (graph.hasSort && graph.hasShortIdleTimeout) || random.nextBoolean()
            ? 0
            : random.nextInt(1, LATENESS_SECONDS);
  }

  /** Runs a seed, and throws an error that describes the run on any violation. */
  static ClusterRun.Summary runSeed(long seed) {
    SharedKeyRun run = new SharedKeyRun(seed);
    try {
      return run.runPhases();
    } catch (RuntimeException | AssertionError e) {
      if (Boolean.getBoolean("simulation.printOutputs")) {
        run.cluster.history.outputs.forEach(System.out::println);
      }
      throw new AssertionError(
          "%s\nkeyCount=%d, disorderMask=%d\n%s"
              .formatted(
                  e instanceof AssertionError ? e.getMessage() : e,
                  run.sentCountsByKey.length,
                  run.disorderMask,
                  String.join("\n", run.actionLog)),
          e);
    }
  }

  private ClusterRun.Summary runPhases() {
    ScriptedCluster script = new ScriptedCluster(cluster);
    submitChange(graph.createNodes(), () -> {});
    simulation.runUntil(() -> !checker.changesByRevision.isEmpty(), CONVERGENCE_TIMEOUT);
    for (int index = 0; index < graph.partitionCounts.size(); index++) {
      firstPartitionIds.add(script.getNode("p.in" + index).nodeKey());
    }
    runningClientCount = firstPartitionIds.size() + 2;
    for (int index = 0; index < firstPartitionIds.size(); index++) {
      schedulePause(index);
    }
    sendNextBatch(0);
    scheduleChanges(random.nextInt(4) == 0 ? 20 : random.nextInt(4));
    if (random.nextInt(4) == 0) {
      scheduleWithin(10_000, this::restartServer);
    }
    simulation.runFor(LOAD_PERIOD);
    isStopped = true;
    simulation.runUntil(() -> runningClientCount == 0, CONVERGENCE_TIMEOUT);

    RunChecker.requireEqual("P1: dead letters of punctual records", List.of(), awaitResults());
    cluster.history.outputs.forEach(checker::checkOutput);
    checker.checkResults();
    return new ClusterRun.Summary(
        simulation.getTraceHash(),
        inputCount,
        cluster.history.outputs.size(),
        checker.changesByRevision.size(),
        killCount);
  }

  /**
   * Makes every key idle, and returns the dead letters. A final change could hide a withheld record
   * by releasing it.
   */
  private List<RecordFailure> awaitResults() {
    long deadlineNanos = simulation.getNowNanos() + CONVERGENCE_TIMEOUT.toNanos();
    List<RecordFailure> letters;
    do {
      simulation.skipTime(Duration.ofHours(2));
      simulation.runFor(Duration.ofSeconds(5));
      letters = cluster.readDeadLetters("p.merge");
    } while (letters.size() + countDeliveredInputs() < inputCount
        && simulation.getNowNanos() < deadlineNanos);
    return letters;
  }

  private int countDeliveredInputs() {
    return cluster.history.outputs.stream()
        .map(output -> Map.entry(output.id(), (Long) output.fields().get("mask")))
        .distinct()
        .mapToInt(entry -> Long.bitCount(entry.getValue()))
        .sum();
  }

  private void sendNextBatch(long sequence) {
    if (isStopped) {
      runningClientCount--;
      return;
    }
    int ingestorIndex = random.nextInt(firstPartitionIds.size());
    List<List<Object>> rows = new ArrayList<>();
    int keyIndex = pickKeyIndex();
    long partitionId = getPartitionId(ingestorIndex, keyIndex);
    for (int count = random.nextInt(1, random.nextInt(10) == 0 ? 60 : 6); count > 0; count--) {
      if (getPartitionId(ingestorIndex, keyIndex) == partitionId) {
        long seconds = sentCountsByKey[keyIndex]++ ^ disorderMask;
        rows.add(
            List.of(
                "k" + keyIndex,
                TimeUnit.SECONDS.toNanos(seconds),
                seconds,
                SharedKeyChecker.getMask(seconds)));
      }
      keyIndex = pickKeyIndex();
    }
    inputCount += rows.size();
    AppendRequest request =
        new AppendRequest(partitionId, "source", sequence, -1, 0, Batch.fromRows(SCHEMA, rows));
    long sendNanos = simulation.getNowNanos();
    cluster.appendUntilAccepted(
        request,
        receipt -> {
          for (int row = 0; row < rows.size(); row++) {
            checker.addInput(
                new SharedKeyChecker.Input(
                    ingestorIndex,
                    (String) rows.get(row).get(0),
                    (Long) rows.get(row).get(2),
                    Origin.getIdPrefix(partitionId) + (receipt.firstRecordNumber() + row),
                    receipt.revision(),
                    sendNanos,
                    simulation.getNowNanos()));
          }
          sendNextBatch(sequence + 1);
        });
  }

  /** Prefers low indexes, so that the partitions of a paused input have uneven backlogs. */
  private int pickKeyIndex() {
    return random.nextInt(1 + random.nextInt(sentCountsByKey.length));
  }

  private long getPartitionId(int ingestorIndex, int keyIndex) {
    Batch keys =
        Batch.fromRows(Schema.of(SCHEMA.getField(0)), List.of(List.<Object>of("k" + keyIndex)));
    return firstPartitionIds.get(ingestorIndex)
        + Keys.selectPartition(
            keys.columns().getFirst(), 0, graph.partitionCounts.get(ingestorIndex));
  }

  private void schedulePause(int ingestorIndex) {
    scheduleWithin(
        8000,
        () -> {
          if (isStopped) {
            runningClientCount--;
          } else {
            setPaused(ingestorIndex, true, () -> scheduleResume(ingestorIndex));
          }
        });
  }

  private void scheduleResume(int ingestorIndex) {
    long heldNanos = simulation.getNowNanos() + PROPAGATION_DELAY.toNanos();
    Runnable resume = () -> setPaused(ingestorIndex, false, () -> schedulePause(ingestorIndex));
    scheduleWithin(
        5000,
        () -> {
          if (!hasRepairs || isEditing || random.nextBoolean()) {
            resume.run();
            return;
          }
          isEditing = true;
          submitChange(
              graph.editInput(ingestorIndex),
              () -> repairBacklog(ingestorIndex, heldNanos, resume));
        });
  }

  private void setPaused(int ingestorIndex, boolean isPaused, Runnable onDone) {
    runCommand(
        new AdminCommand.PauseEmitter("p.input" + ingestorIndex, isPaused), _ -> onDone.run());
  }

  /** Discards or reprocesses the backlog of a paused junction that has just been edited. */
  private void repairBacklog(int ingestorIndex, long heldNanos, Runnable onDone) {
    String nodeId = "p.input" + ingestorIndex;
    long revision = checker.changesByRevision.lastKey();
    boolean isDiscard = random.nextBoolean();
    boolean isStateful = graph.hasStatefulInput(ingestorIndex);
    Map<Long, Long> startPositions = new TreeMap<>();
    for (int index = 0; !isStateful && index < graph.partitionCounts.get(ingestorIndex); index++) {
      startPositions.put(firstPartitionIds.get(ingestorIndex) + index, -1L);
    }
    runCommand(
        isDiscard
            ? new AdminCommand.DiscardBacklog(
                nodeId, revision, Map.of(), false, null, startPositions)
            : new AdminCommand.ReprocessBacklog(nodeId, revision, null, Map.of(), true, 0, true),
        isCommitted -> {
          // The consumer of a stateless junction may keep its earlier logic.
          boolean isCertain = isCommitted && killCount == 0 && (isDiscard || isStateful);
          checker.repairs.add(
              new SharedKeyChecker.Repair(
                  ingestorIndex, revision, isDiscard, isCertain ? heldNanos : Long.MAX_VALUE));
          isEditing = false;
          simulation.schedule(PROPAGATION_DELAY, onDone);
        });
  }

  /** Passes false to {@code onOutcome} if {@code command} is refused. */
  private void runCommand(AdminCommand command, Consumer<Boolean> onOutcome) {
    SimulatedRepairs.runCommand(cluster, logAction(command), command, onOutcome);
  }

  private void scheduleChanges(int changeCount) {
    if (isStopped || changeCount == 0) {
      runningClientCount--;
      return;
    }
    scheduleWithin(
        changeCount > 3 ? 1500 : 7000,
        () -> {
          if (isEditing) {
            scheduleChanges(changeCount);
            return;
          }
          isEditing = true;
          submitChange(
              graph.editNodes(),
              () -> {
                isEditing = false;
                scheduleChanges(changeCount - 1);
              });
        });
  }

  private void submitChange(List<Operation> operations, Runnable onActive) {
    long submitNanos = simulation.getNowNanos();
    cluster.submitUntilActive(
        new ChangeRequest(logAction(operations), "operator", "", null, null, false, operations),
        view -> {
          checker.changesByRevision.put(
              view.revision(),
              new SharedKeyChecker.Change(
                  submitNanos,
                  simulation.getNowNanos(),
                  graph.getVersions(),
                  graph.tariff,
                  graph.destination));
          onActive.run();
        });
  }

  private void restartServer() {
    SimulatedServer server = simulation.getServer(cluster.pickDataServer());
    logAction("kill " + server.getName());
    killCount++;
    server.kill();
    scheduleWithin(5000, server::start);
  }

  /** Returns a request id for {@code action}. */
  private String logAction(Object action) {
    actionLog.add(simulation.getNowNanos() / 1_000_000 + " ms: " + action);
    return "action-" + actionLog.size();
  }

  private void scheduleWithin(int maxDelayMillis, Runnable action) {
    simulation.schedule(Duration.ofMillis(random.nextInt(1, maxDelayMillis)), action);
  }
}
