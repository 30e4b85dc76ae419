package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.data.Batch;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.RetentionUsage;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.graph.Operation;
import dev.penstock.log.LogConfig;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An ingestor's delivered records under faults, moves and edits of its partitions. */
final class RetentionSimulationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int ROUND_COUNT = 8;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("simulation.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("retention.seedCount", 5));
  }

  /** At most one disk is empty or full at a time, so no acknowledged record may be missing. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryRecordOnEveryReplica(long seed) {
    Run run = new Run(seed, "'retention': '48h', ");

    for (int round = 0; round < ROUND_COUNT; round++) {
      run.sendRecords(60);
      run.injectFault();
      run.sendRecords(60);
      run.endFaults();
      run.waitUntilRetained();
    }

    assertThat(run.recordCountsByLogId.values().stream().mapToLong(Long::longValue).sum())
        .isGreaterThan(300);
  }

  @Test
  void keepsEveryRecordIfEachDiskIsReplacedOnceTheLastServerIsUp() {
    Run run = createRunWithSlowCopies();
    for (String server : run.listPartitions().getFirst().replicas()) {
      run.replaceDisk(server);
      run.waitForServer(server, status -> status.state() == ClusterView.State.UP);
    }

    assertThat(run.findMissingRecords()).isNull();
  }

  @Test
  void drainsTheLastCompleteReplicaOnlyAfterItIsCopied() {
    Run run = createRunWithSlowCopies();
    List<String> replicas = run.listPartitions().getFirst().replicas();
    run.replaceDisk(replicas.get(1));
    run.simulation.getServer(replicas.get(2)).kill();
    run.simulation.getServer(replicas.get(2)).getDisk().wipe();
    run.cluster.members.await(member ->
        member
            .control()
            .runCommand("operator", new AdminCommand.DrainServer(replicas.getFirst(), true)));
    run.waitForServer(replicas.getFirst(), status -> status.replicaCount() == 0);

    run.waitUntilRetained();
  }

  /** Returns a run whose history takes about 15 s to copy. */
  private static Run createRunWithSlowCopies() {
    LogConfig small = LogConfig.createSmall();
    Run run =
        new Run(
            1,
            "'retention': '48h', ",
            new LogConfig(small.storage(), small.chunkBytes(), small.windowBytes(), 16 << 10));
    run.sendRecords(500);
    run.simulation.runFor(Duration.ofSeconds(30));
    return run;
  }

  @Test
  void releasesAParentAfterTheRetentionOfItsDescendant() {
    Run run = new Run(1, "'retention': '20s', ");
    run.sendRecords(100);
    run.editIngestor("'retention': '20s', ", 2);
    run.editIngestor("'retention': '2m', ", 2);

    run.simulation.runFor(Duration.ofSeconds(90));
    assertThat(run.getLayouts()).hasSize(2);
    assertThat(run.findMissingRecords()).isNull();

    run.simulation.runFor(Duration.ofSeconds(40));
    assertThat(run.getLayouts()).singleElement().matches(FlowGraph.Layout::lacksParent);
  }

  @Test
  void countsTheRetentionOfAParentFromTheDeliveryOfItsBacklog() {
    Run run = new Run(1, "'retention': '30s', ");
    run.cluster.setPaused("p.out", true);
    run.sendRecords(100);
    run.editIngestor("'retention': '30s', ", 2);
    run.simulation.runFor(Duration.ofSeconds(40));

    run.cluster.setPaused("p.out", false);
    run.simulation.runFor(Duration.ofSeconds(20));

    assertThat(run.getLayouts()).hasSize(2);
    assertThat(run.findMissingRecords()).isNull();
  }

  @Test
  void deletesTheParentsOfADeletedIngestor() {
    Run run = new Run(1, "");
    long parentKey = run.cluster.getNode("p.in").nodeKey();
    run.editIngestor("", 2);
    assertThat(run.listUsages()).anyMatch(usage -> usage.logId() == parentKey);

    run.cluster.applyChange(List.of(Operation.delete("p.in"), Operation.delete("p.out")));

    assertThat(run.listUsages()).noneMatch(usage -> usage.logId() == parentKey);
  }

  @Test
  void reportsHowFarBackEachReplicaReaches() {
    Run run = new Run(1, "'retention': '20s', ");

    run.sendRecords(1200);

    assertThat(run.listUsages())
        .hasSize(3)
        .allSatisfy(usage -> {
          assertThat(Duration.ofNanos(usage.reachNanos()))
              .isBetween(Duration.ofSeconds(20), Duration.ofSeconds(30));
          assertThat(usage.isComplete()).isFalse();
          assertThat(usage.isEvicted()).isFalse();
        });
  }

  private static final class Run {
    final Simulation simulation;
    final ScriptedCluster cluster;
    final Map<Long, Long> recordCountsByLogId = new HashMap<>();
    private final RandomGenerator random;
    private final List<String> faults = new ArrayList<>();
    private List<Long> logIds = List.of();
    private long nextSequence;

    Run(long seed, String retention) {
      this(seed, retention, LogConfig.createSmall());
    }

    Run(long seed, String retention, LogConfig logConfig) {
      simulation = new Simulation(seed);
      random = simulation.getRandom();
      SimulatedCluster members = SimulatedCluster.createWithDefaultExecution(simulation, 5);
      members.logConfig = logConfig;
      cluster = new ScriptedCluster(members);
      cluster.applyChange(
          List.of(
              createIngestor(retention, 1),
              Operation.put(
                  "p.out",
                  "{\"kind\": \"emitter\", \"inputs\": [\"in\"], \"sink\": {\"destination\": 1}}")));
      readLogIds();
    }

    void editIngestor(String retention, int partitionCount) {
      cluster.applyChange(List.of(createIngestor(retention, partitionCount)));
      readLogIds();
    }

    /** Offers each record to every running server, of which at most the primary accepts it. */
    void sendRecords(int recordCount) {
      for (int index = 0; index < recordCount; index++) {
        byte[] key = new byte[700];
        random.nextBytes(key);
        AppendRequest request =
            new AppendRequest(
                logIds.get(random.nextInt(logIds.size())),
                "source",
                nextSequence++,
                -1,
                0,
                Batch.fromRows(
                    ScriptedCluster.SCHEMA,
                    List.of(List.of(Base64.getEncoder().encodeToString(key), 0L))));
        for (String server : cluster.members.dataServers) {
          if (simulation.getServer(server).isRunning()) {
            cluster.members.runOn(
                server,
                member -> member.dataPlane().getPartitions().append(request, this::countRecords));
          }
        }
        simulation.runFor(Duration.ofMillis(40));
      }
    }

    void replaceDisk(String name) {
      SimulatedServer server = simulation.getServer(name);
      server.kill();
      server.getDisk().wipe();
      waitForServer(name, status -> status.state() == ClusterView.State.DOWN);
      server.start();
      simulation.runFor(Duration.ofSeconds(2));
    }

    void waitForServer(String name, Predicate<ClusterView.Server> condition) {
      long deadlineNanos = simulation.getNowNanos() + TIMEOUT.toNanos();
      while (cluster.members.await(member -> member.control().getCluster()).servers().stream()
          .noneMatch(server -> server.info().name().equals(name) && condition.test(server))) {
        assertThat(simulation.getNowNanos()).as("server=%s", name).isLessThan(deadlineNanos);
        simulation.runFor(Duration.ofMillis(100));
      }
    }

    void injectFault() {
      List<FlowGraph.Partition> partitions = listPartitions();
      List<String> replicas = partitions.get(random.nextInt(partitions.size())).replicas();
      SimulatedServer server = simulation.getServer(replicas.get(random.nextInt(replicas.size())));
      int kind = random.nextInt(8);
      faults.add("kind=" + kind + ", server=" + server.getName());
      switch (kind) {
        case 0 -> server.killDuringDiskWrite();
        case 1 -> replicas.forEach(name -> simulation.getServer(name).cutPowerDuringDiskWrite());
        case 2 -> server.getDisk().setCapacityBytes(server.getDisk().getUsedBytes() / 2);
        case 3, 4 -> {
          server.kill();
          server.getDisk().wipe();
          // After this time, the replicas are rebuilt on other servers.
          simulation.runFor(Duration.ofSeconds(kind == 3 ? 0 : 40));
        }
        case 5 -> replicas.forEach(this::drainServer);
        default -> editIngestor("'retention': '48h', ", 1 + logIds.size() % 3);
      }
    }

    void endFaults() {
      simulation.getServers().forEach(server -> server.getDisk().setCapacityBytes(1L << 40));
      for (int attempt = 0; attempt < 3; attempt++) {
        simulation.startAll();
        simulation.runFor(Duration.ofSeconds(1));
      }
    }

    void waitUntilRetained() {
      long deadlineNanos = simulation.getNowNanos() + TIMEOUT.toNanos();
      String missing;
      while ((missing = findMissingRecords()) != null && simulation.getNowNanos() < deadlineNanos) {
        endFaults();
      }
      assertThat(missing).as(() -> "faults=%s, usages=%s".formatted(faults, listUsages())).isNull();
    }

    @Nullable String findMissingRecords() {
      List<FlowGraph.Partition> partitions = listPartitions();
      assertThat(partitions.stream().map(partition -> partition.log().logId()))
          .containsAll(recordCountsByLogId.keySet());
      for (FlowGraph.Partition partition : partitions) {
        long logId = partition.log().logId();
        for (String server : partition.replicas()) {
          long expectedCount = recordCountsByLogId.getOrDefault(logId, 0L);
          long count = countConsecutiveRecords(server, logId);
          if (count < expectedCount) {
            return "server=%s has %d of %d records of %s"
                .formatted(server, count, expectedCount, partition);
          }
        }
      }
      return null;
    }

    List<FlowGraph.Layout> getLayouts() {
      return cluster
          .members
          .await(member -> member.control().getNodeFlows("p.out"))
          .flows()
          .getFirst()
          .layouts();
    }

    List<RetentionUsage> listUsages() {
      return cluster.members.dataServers.stream()
          .flatMap(server -> cluster.members.getStatus(server).retentions().stream())
          .toList();
    }

    private long countConsecutiveRecords(String server, long logId) {
      Mark mark = Mark.START;
      for (Inspector.EntryPage page = readPage(server, logId, 0); page != null; ) {
        for (byte[] payload : page.payloads()) {
          StreamHeader header = EntryFormat.readHeader(payload);
          mark = header.previousPosition() == mark.position() ? header.mark() : mark;
        }
        page =
            page.nextOffset() < page.endOffset()
                ? readPage(server, logId, page.nextOffset())
                : null;
      }
      return mark.getRecordCount();
    }

    private Inspector.@Nullable EntryPage readPage(String server, long logId, long offset) {
      return cluster
          .members
          .await(member ->
              member
                  .inspector()
                  .readReplica(server, logId, offset, 1 << 20)
                  .handle((page, _) -> Optional.ofNullable(page)))
          .orElse(null);
    }

    private void drainServer(String server) {
      for (boolean isDraining : List.of(true, false)) {
        cluster.members.await(member ->
            member
                .control()
                .runCommand("operator", new AdminCommand.DrainServer(server, isDraining)));
        simulation.runFor(Duration.ofMillis(isDraining ? 1500 : 0));
      }
    }

    private void countRecords(AppendResult result) {
      if (result instanceof AppendResult.Accepted accepted) {
        recordCountsByLogId.merge(accepted.partitionId(), 1L, Long::sum);
      }
    }

    private List<FlowGraph.Partition> listPartitions() {
      return getLayouts().stream().flatMap(layout -> layout.partitions().stream()).toList();
    }

    private void readLogIds() {
      logIds =
          getLayouts().getLast().partitions().stream()
              .map(partition -> partition.log().logId())
              .toList();
    }

    private static Operation createIngestor(String retention, int partitionCount) {
      return Operation.put(
          "p.in",
          "{%s'partitions': %d, %s}"
              .formatted(retention, partitionCount, INGESTOR)
              .replace('\'', '"'));
    }
  }
}
