package dev.penstock.testing.simulator;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Origin;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * One seed of totals by feeder, under changes, repartitionings and faults. The meters send one
 * second of event time after another, so every reading is punctual.
 */
final class RekeyRun {
  private static final Duration LOAD_DURATION = Duration.ofSeconds(10);
  private static final int MAX_PARTITION_COUNT = 6;

  /**
   * Feeders are new this often, so that windows depend on partitions that have not sent the key.
   */
  private static final int FEEDER_SECONDS = 2 * RekeyGraph.WINDOW_SECONDS;

  private static final int MAX_RELEASE_COUNT = 60;

  /** Three heartbeat intervals. */
  private static final Duration HOLDER_RELEASE_DURATION = Duration.ofMinutes(3);

  private final Simulation simulation;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final FaultSchedule faults;
  private final RekeyChecker checker = new RekeyChecker();
  private final RekeyHolder holder;
  private final int maxSendGapMillis;
  private final int maxChangeGapMillis;
  private final boolean hasChanges;
  private NodePlacement ingestor;
  private long seconds;
  private int pendingRequestCount;
  private boolean isChanging;
  private boolean isStopped;

  private RekeyRun(long seed, RekeyHolder holder) {
    this.holder = holder;
    simulation = new Simulation(seed);
    random = simulation.getRandom();
    cluster = SimulatedCluster.createForRandomRun(simulation, random.nextInt(3, 6));
    faults = new FaultSchedule(cluster);
    faults.stepsClocks = false;
    maxSendGapMillis = random.nextBoolean() ? 10 : 300;
    maxChangeGapMillis = 500 << random.nextInt(5);
    hasChanges = holder == RekeyHolder.NONE || random.nextInt(3) > 0;
  }

  /** Runs a seed, and throws an error that describes the run on any violation. */
  static ClusterRun.Summary runSeed(long seed) {
    return runSeed(seed, RekeyHolder.NONE);
  }

  /** As {@link #runSeed(long)}, with a window or a sort before the relay of the windows. */
  static ClusterRun.Summary runSeedWithHolder(long seed) {
    RekeyHolder[] holders = RekeyHolder.values();
    return runSeed(seed, holders[1 + Math.floorMod(seed, holders.length - 1)]);
  }

  private static ClusterRun.Summary runSeed(long seed, RekeyHolder holder) {
    RekeyRun run = new RekeyRun(seed, holder);
    try {
      return run.runPhases();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "%s\ngraphs=%s\nfaults=%s".formatted(e, run.checker.graphs, run.faults.getLog()), e);
    }
  }

  private ClusterRun.Summary runPhases() {
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(5));
    submitGraph(new RekeyGraph(pickCount(), pickCount(), pickCount(), 0, 0, holder));
    simulation.runUntil(() -> !isChanging, StreamCluster.CONVERGENCE_TIMEOUT);
    scheduleWithin(maxSendGapMillis, this::sendReadings);
    if (random.nextInt(4) > 0) {
      faults.start();
      scheduleStall();
    }
    simulation.runFor(LOAD_DURATION);
    isStopped = true;
    faults.heal();
    simulation.runUntil(
        () -> pendingRequestCount == 0 && !isChanging, StreamCluster.CONVERGENCE_TIMEOUT);
    if (holder != RekeyHolder.NONE) {
      releaseHolder();
    }
    releaseAndCheck();
    return new ClusterRun.Summary(
        simulation.getTraceHash(),
        checker.readingsById.size(),
        cluster.history.outputs.size(),
        checker.graphs.size(),
        faults.getLog().size());
  }

  /** Makes the meters idle, but not the feeders, whose windows must wait for the meters' last. */
  private void releaseHolder() {
    simulation.runFor(Duration.ofSeconds(10));
    simulation.skipTime(Duration.ofHours(2));
    simulation.runFor(HOLDER_RELEASE_DURATION);
  }

  /** Makes every key idle, until the outputs are right and every change has retired. */
  private void releaseAndCheck() {
    for (int count = 1; ; count++) {
      simulation.runFor(Duration.ofSeconds(5));
      try {
        List<ChangeView> changes =
            cluster.await(member -> member.control().getHistory(Long.MAX_VALUE, 1000));
        for (ChangeView change : changes) {
          if (change.state() != ChangeView.State.RETIRED) {
            throw new AssertionError(
                "revision=%d does not retire: errors=%s"
                    .formatted(change.revision(), cluster.listTaskErrors()));
          }
        }
        // An earlier step would make keys idle between the readings that are still on their way.
        simulation.skipTime(Duration.ofHours(25));
        checker.checkOutputs(cluster.history.outputs, cluster.readDeadLetters(RekeyGraph.RELAY_ID));
        return;
      } catch (AssertionError e) {
        if (count == MAX_RELEASE_COUNT) {
          throw e;
        }
      }
    }
  }

  private void sendReadings() {
    scheduleWithin(maxSendGapMillis, this::sendReadings);
    if (pendingRequestCount > 0 || ingestor == null) {
      return;
    }
    seconds++;
    Map<Long, List<List<Object>>> rowsByPartitionId = new TreeMap<>();
    for (long meter = 0; meter < RekeyChecker.METER_COUNT; meter++) {
      if (random.nextInt(3) == 0) {
        String feeder = random.nextInt(20) == 0 ? null : meter % 3 + "-" + seconds / FEEDER_SECONDS;
        int index =
            Keys.selectPartition(
                new LongColumn(new long[] {meter}, null), 0, ingestor.instances().size());
        rowsByPartitionId
            .computeIfAbsent(ingestor.nodeKey() + index, _ -> new ArrayList<>())
            .add(
                Arrays.asList(
                    meter,
                    feeder,
                    TimeUnit.SECONDS.toNanos(seconds),
                    RekeyChecker.computeMask(meter, seconds)));
      }
    }
    rowsByPartitionId.forEach(this::appendRows);
  }

  private void appendRows(long partitionId, List<List<Object>> rows) {
    pendingRequestCount++;
    cluster.appendUntilAccepted(
        new AppendRequest(
            partitionId,
            "site" + partitionId,
            seconds,
            -1,
            0,
            Batch.fromRows(RekeyGraph.SCHEMA, rows)),
        receipt -> {
          long recordNumber = receipt.firstRecordNumber();
          for (List<Object> row : rows) {
            String id = Origin.getIdPrefix(partitionId) + recordNumber++;
            checker.readingsById.put(
                id,
                new RekeyChecker.Reading(
                    id, receipt.revision(), (Long) row.get(0), (String) row.get(1), seconds));
          }
          pendingRequestCount--;
        });
  }

  private void editGraph() {
    RekeyGraph base = checker.graphs.getLast();
    RekeyGraph graph =
        new RekeyGraph(
            random.nextInt(5) == 0 ? pickCount() : base.ingestorCount(),
            random.nextInt(4) == 0 ? pickCount() : base.feederCount(),
            random.nextInt(4) == 0 ? pickCount() : base.meterCount(),
            base.inputVersion() + (random.nextInt(4) == 0 ? 1 : 0),
            base.outputVersion() + random.nextInt(2),
            holder);
    if (graph.equals(base)) {
      editGraph();
    } else {
      ingestor = graph.ingestorCount() == base.ingestorCount() ? ingestor : null;
      submitGraph(graph);
    }
  }

  private void submitGraph(RekeyGraph graph) {
    isChanging = true;
    if (ingestor == null && pendingRequestCount > 0) {
      simulation.schedule(Duration.ofMillis(1), () -> submitGraph(graph));
      return;
    }
    checker.graphs.add(graph);
    cluster.submitUntilActive(
        new ChangeRequest(
            "change" + checker.graphs.size(),
            "operator",
            "",
            null,
            null,
            false,
            graph.listOperations()),
        _ ->
            cluster.call(
                member -> member.control().getNode(RekeyGraph.INGESTOR_ID),
                placement -> {
                  ingestor = placement;
                  isChanging = false;
                  if (hasChanges) {
                    scheduleWithin(
                        random.nextInt(4) == 0 ? 20 : maxChangeGapMillis, this::editGraph);
                  }
                }));
  }

  private int pickCount() {
    return random.nextInt(MAX_PARTITION_COUNT) + 1;
  }

  private void scheduleStall() {
    scheduleWithin(
        3000,
        () -> {
          int sink = random.nextInt(RekeyGraph.WINDOW_SINK) + 1;
          cluster.stalledDestinations.add(sink);
          scheduleWithin(5000, () -> cluster.stalledDestinations.remove(sink));
          scheduleStall();
        });
  }

  /** Schedules {@code action}, which is omitted if the load has stopped by then. */
  private void scheduleWithin(int maxDelayMillis, Runnable action) {
    simulation.schedule(
        Duration.ofMillis(random.nextInt(1, maxDelayMillis)),
        () -> {
          if (!isStopped) {
            action.run();
          }
        });
  }
}
