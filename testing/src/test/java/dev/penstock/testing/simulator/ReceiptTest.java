package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.Batch;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.ExecutionLimits;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.engine.entry.EncodedShare;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What partitions remember of their producers, for how long, and in how much memory. */
final class ReceiptTest {
  private static final Batch BATCH =
      Batch.fromRows(ScriptedCluster.SCHEMA, List.of(List.of("a", 0L)));
  private static final Batch EMPTY = Batch.fromRows(ScriptedCluster.SCHEMA, List.of());
  private static final EngineLimits LIMITS =
      new EngineLimits(
          1 << 20, 24 << 20, 96 << 20, 160 << 10, 2 << 20, 8 << 10, ExecutionLimits.DEFAULT);

  private final ScriptedCluster cluster =
      new ScriptedCluster(new SimulatedCluster(new Simulation(1), 3, LIMITS));

  @Test
  void refusesARejectedRequestThatHasLeftTheWindowOfRejections() {
    cluster.applyChange(List.of(createIngestor("p.in", "")));
    NodePlacement node = cluster.getNode("p.in");
    for (int sequence = 0; sequence < 40; sequence++) {
      AppendRequest report =
          new AppendRequest(
              node.nodeKey(), Partitions.REJECTION_PREFIX + "h:site", sequence, -1, 0, EMPTY);
      assertThat(getReason(sendRequest(node, report))).isEqualTo(Reason.REJECTED);
    }

    assertThat(getReason(sendRequest("p.in", "h:site", 0))).isEqualTo(Reason.SEQUENCE_TOO_OLD);
    assertThat(getReason(sendRequest("p.in", "h:site", 39))).isEqualTo(Reason.REJECTED);
    assertThat(sendRequest("p.in", "h:site", 40)).isInstanceOf(AppendResult.Accepted.class);
  }

  @Test
  void acceptsACorrectedBodyAfterManyRejectionsUnlessTheSchemaHasChanged() {
    cluster.applyChange(List.of(createIngestor("p.in", "")));
    NodePlacement node = cluster.getNode("p.in");
    for (int contentHash = 1; contentHash <= 40; contentHash++) {
      for (String producerId : List.of("h:a", "h:b")) {
        sendRequest(
            node,
            new AppendRequest(
                node.nodeKey(),
                Partitions.REJECTION_PREFIX + producerId,
                0,
                -1,
                contentHash,
                EMPTY));
      }
    }
    assertThat(sendRequest("p.in", "h:a", 0)).isInstanceOf(AppendResult.Accepted.class);

    cluster.applyChange(
        List.of(
            createNode(
                "p.in",
                "data-1",
                ScriptedCluster.INGESTOR.replace(
                    "'schema': {", "'schema': {'site': 'string?', "))));
    assertThat(
            getReason(
                sendRequest(node, new AppendRequest(node.nodeKey(), "h:b", 0, -1, 20, BATCH))))
        .isEqualTo(Reason.SEQUENCE_TOO_OLD);
  }

  @Test
  void sendsNoRowsToAFullPartitionUntilItHasSpace() {
    cluster.applyChange(
        List.of(
            Operation.put(
                "p.in",
                ("{" + ScriptedCluster.INGESTOR + ", 'partitions': 3, 'maxBacklog': '64KiB'}")
                    .replace('\'', '"')),
            SequencedCluster.createEmitter("p.out", "data-2", "in", 1)));
    cluster.members.stalledDestinations.add(1);
    NodePlacement node = cluster.getNode("p.in");
    assertThat(node.instances().get(1).primary())
        .isNotEqualTo(node.instances().getFirst().primary());
    Batch large = Batch.fromRows(ScriptedCluster.SCHEMA, List.of(List.of("x".repeat(100_000), 0L)));
    sendRequest(node, new AppendRequest(node.nodeKey(), "h:first", 0, -1, 0, large));
    // A follower that is still writing this entry refuses its own partition's requests outright.
    cluster.simulation.runFor(Duration.ofSeconds(1));
    List<EncodedShare> shares = List.of(new EncodedShare(node.nodeKey(), BatchCodec.encode(large)));
    AppendRequest spanning =
        new AppendRequest(node.nodeKey() + 1, "h:second", 0, -1, 0, EMPTY, 0, shares);
    AppendResult refusal = sendRequest(node, spanning);
    assertThat(getReason(refusal)).isEqualTo(Reason.BACKPRESSURE);
    assertThat(((AppendResult.Refused) refusal).detail()).contains("maxBacklog");
    cluster.simulation.runFor(Duration.ofSeconds(5));

    cluster.simulation.getTopology().takeMaxMessageBytes();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.simulation.getTopology().takeMaxMessageBytes()).isLessThan(10_000);

    cluster.members.stalledDestinations.clear();
    cluster.simulation.runFor(Duration.ofSeconds(2));
    assertThat(cluster.getOutputs()).hasSize(2);
    assertThat(sendRequest(node, spanning)).isNotInstanceOf(AppendResult.Refused.class);
  }

  @Test
  void boundsTheSharesOfAllPartitionsThatWaitForAFullOne() {
    cluster.applyChange(
        List.of(
            createIngestor("p.in", ", 'partitions': 16, 'maxBacklog': '1MiB'"),
            createNode(
                "p.out",
                "data-2",
                "'kind': 'emitter', 'inputs': ['in'], 'sink': {'destination': 1}")));
    cluster.members.stalledDestinations.add(1);
    NodePlacement node = cluster.getNode("p.in");
    Batch large = Batch.fromRows(ScriptedCluster.SCHEMA, List.of(List.of("x".repeat(500_000), 0L)));
    List<EncodedShare> shares = List.of(new EncodedShare(node.nodeKey(), BatchCodec.encode(large)));
    List<AppendResult> results = new ArrayList<>();
    for (int index = 1; index < 16; index++) {
      results.add(
          sendRequest(
              node,
              new AppendRequest(node.nodeKey() + index, "h:" + index, 0, -1, 0, EMPTY, 0, shares)));
      cluster.simulation.runFor(Duration.ofMillis(300));
    }

    assertThat(results.getLast()).isInstanceOf(AppendResult.Refused.class);
    AppendRequest lookup = new AppendRequest(node.nodeKey() + 15, "h:15", 0, -1, 0, null);
    assertThat(getReason(sendRequest(node, lookup))).isEqualTo(Reason.NOT_FOUND);
  }

  @Test
  void deliversEveryShareOfAProducerThatOnlyOnePartitionHasForgotten() {
    String ingestor = ScriptedCluster.INGESTOR + ", 'partitions': 2, 'producerExpiry': '5m'";
    cluster.applyChange(
        List.of(
            Operation.put("p.in", ("{" + ingestor + "}").replace('\'', '"')),
            createNode(
                "p.out",
                "data-1",
                "'kind': 'emitter', 'inputs': ['in'], 'sink': {'destination': 1}")));
    NodePlacement node = cluster.getNode("p.in");
    String verdictServer = node.instances().getFirst().primary();
    assertThat(node.instances().getLast().primary()).isNotEqualTo(verdictServer);
    cluster.simulation.runFor(Duration.ofMinutes(5));
    List<EncodedShare> shares =
        List.of(new EncodedShare(node.nodeKey() + 1, BatchCodec.encode(BATCH)));
    sendRequest(node, new AppendRequest(node.nodeKey(), "h:site", 500, -1, 1, BATCH, 0, shares));
    // A failover delays the expiry in the partition of the share.
    cluster.simulation.runFor(Duration.ofMinutes(3));
    cluster.simulation.getServer(node.instances().getLast().primary()).restart();
    cluster.simulation.runFor(Duration.ofMinutes(3));
    node = cluster.getNode("p.in");

    for (int sequence = 0; sequence < 2; sequence++) {
      assertThat(
              sendRequest(
                  node,
                  new AppendRequest(node.nodeKey(), "h:site", sequence, -1, 2, BATCH, 0, shares)))
          .isInstanceOfSatisfying(
              AppendResult.AcceptedShares.class,
              accepted -> assertThat(accepted.others()).hasSize(1));
    }
    cluster.simulation.runFor(Duration.ofSeconds(2));

    assertThat(cluster.getOutputs().stream().map(RunHistory.Output::id).distinct()).hasSize(6);
  }

  @Test
  void keepsTheReceiptsOfAProducerThatOnlyRetries() {
    cluster.applyChange(List.of(createIngestor("p.in", ", 'producerExpiry': '1m'")));
    AppendResult first = sendRequest("p.in", "h:site", 0);

    for (int retry = 0; retry < 5; retry++) {
      cluster.simulation.runFor(Duration.ofSeconds(40));
      assertThat(sendRequest("p.in", "h:site", 0)).isEqualTo(first);
    }
  }

  @Test
  void keepsTheReceiptOfAShareWhileAnotherShareWaitsForAFullPartition() {
    cluster.applyChange(
        List.of(
            createIngestor(
                "p.in", ", 'partitions': 3, 'producerExpiry': '1m', 'maxBacklog': '1MiB'"),
            createNode(
                "p.out",
                "data-2",
                "'kind': 'emitter', 'inputs': ['in'], 'sink': {'destination': 1}")));
    cluster.members.stalledDestinations.add(1);
    NodePlacement node = cluster.getNode("p.in");
    Batch large = Batch.fromRows(ScriptedCluster.SCHEMA, List.of(List.of("x".repeat(30_000), 0L)));
    for (int sequence = 0; sequence < 50; sequence++) {
      sendRequest(node, new AppendRequest(node.nodeKey() + 2, "h:flood", sequence, -1, 0, large));
      cluster.simulation.runFor(Duration.ofMillis(100));
    }
    String producerId =
        Stream.of("h:a", "h:b", "h:c")
            .filter(id -> Partitions.selectVerdictIndex(id, 3) == 0)
            .findAny()
            .orElseThrow();
    byte[] rows = BatchCodec.encode(BATCH);
    AppendRequest request =
        new AppendRequest(
            node.nodeKey(),
            producerId,
            0,
            -1,
            0,
            BATCH,
            0,
            List.of(
                new EncodedShare(node.nodeKey() + 1, rows),
                new EncodedShare(node.nodeKey() + 2, rows)));
    assertThat(getReason(sendRequest(node, request))).isEqualTo(Reason.BACKPRESSURE);

    cluster.simulation.runFor(Duration.ofMinutes(2));
    cluster.simulation.getServer("data-1").kill();
    cluster.simulation.getServer("data-1").start();
    cluster.simulation.runFor(Duration.ofMinutes(2));
    cluster.members.stalledDestinations.clear();
    cluster.simulation.runFor(Duration.ofSeconds(30));

    assertThat(sendRequest(cluster.getNode("p.in"), request))
        .isInstanceOf(AppendResult.Accepted.class);
    cluster.simulation.runFor(Duration.ofMinutes(3));
    assertThat(
            cluster.getOutputs().stream()
                .filter(output -> output.fields().get("key").equals("a"))
                .map(RunHistory.Output::id)
                .distinct())
        .hasSize(3);
    AppendRequest lookup = new AppendRequest(node.nodeKey() + 1, producerId, 0, -1, 0, null);
    assertThat(getReason(sendRequest(cluster.getNode("p.in"), lookup))).isEqualTo(Reason.NOT_FOUND);
  }

  @Test
  void keepsARecentReceiptDuringAForwardClockStep() {
    cluster.applyChange(List.of(createIngestor("p.in", ", 'producerExpiry': '1m'")));
    cluster.simulation.runFor(Duration.ofMinutes(1));
    AppendResult first = sendRequest("p.in", "h:site", 0);

    cluster.simulation.getServer("data-1").stepClock(Duration.ofHours(1));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    AppendResult retry = sendRequest("p.in", "h:site", 0);

    assertThat(retry).isEqualTo(first);
  }

  @Test
  void keepsARecentReceiptAfterAFailoverToAClockThatIsAhead() {
    cluster.applyChange(List.of(createIngestor("p.in", ", 'producerExpiry': '1h'")));
    AppendResult first = sendRequest("p.in", "h:site", 0);

    cluster.simulation.getServers().forEach(server -> server.stepClock(Duration.ofDays(1)));
    sendRequest("p.in", "h:other", 0);
    cluster.simulation.getServer("data-1").kill();
    cluster.simulation.runFor(Duration.ofMinutes(11));

    assertThat(sendRequest("p.in", "h:site", 0)).isEqualTo(first);
  }

  @Test
  void refusesOnlyTheNewProducersOfThePipelineThatHasTooMany() {
    cluster.applyChange(
        List.of(
            createIngestor("flood.in", ", 'producerExpiry': '10m'"),
            createIngestor("other.in", "")));
    NodePlacement flood = cluster.getNode("flood.in");
    AppendResult first = sendRequest("flood.in", "h:first", 0);
    int producerCount = 0;
    AppendResult result = first;
    while (result instanceof AppendResult.Accepted && producerCount < 5000) {
      String producerId = "h:" + "x".repeat(190) + producerCount++;
      result = sendRequest(flood, new AppendRequest(flood.nodeKey(), producerId, 0, -1, 0, EMPTY));
    }

    assertThat(producerCount).isBetween(500, 1200);
    assertThat(getReason(result)).isEqualTo(Reason.BACKPRESSURE);
    assertThat(((AppendResult.Refused) result).detail())
        .contains("Pipeline flood", "producerExpiry");
    assertThat(sendRequest("flood.in", "h:first", 0)).isEqualTo(first);
    AppendResult next = sendRequest("flood.in", "h:first", 1);
    assertThat(sendRequest("flood.in", "h:first", 1))
        .isInstanceOf(AppendResult.Accepted.class)
        .isEqualTo(next);
    assertThat(sendRequest("other.in", "h:new", 0)).isInstanceOf(AppendResult.Accepted.class);

    cluster.simulation.runFor(Duration.ofMinutes(11));
    assertThat(sendRequest("flood.in", "h:new", 0)).isInstanceOf(AppendResult.Accepted.class);
  }

  @Test
  void holdsOneRetryOfEachRequestWhileTheLogHasNoQuorum() {
    cluster.applyChange(List.of(createIngestor("p.in", "")));
    NodePlacement node = cluster.getNode("p.in");
    List<String> followers = List.of("data-2", "data-3");
    followers.forEach(name -> cluster.simulation.getServer(name).pause());
    List<AppendResult> retries = new ArrayList<>();
    List<AppendResult> lookups = new ArrayList<>();
    for (int index = 0; index < 10_000; index++) {
      submitRequest(node, new AppendRequest(node.nodeKey(), "h:site", 0, -1, 0, BATCH), retries);
      submitRequest(node, new AppendRequest(node.nodeKey(), "h:" + index, 0, -1, 0, null), lookups);
    }
    cluster.simulation.runFor(Duration.ofMillis(100));

    // The first attempt and the latest one wait.
    assertThat(retries).hasSize(9998).allMatch(result -> getReason(result) == Reason.INTERRUPTED);
    assertThat(lookups)
        .hasSizeGreaterThan(5000)
        .allMatch(result -> getReason(result) == Reason.BACKPRESSURE);

    followers.forEach(name -> cluster.simulation.getServer(name).resume());
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(lookups).hasSize(10_000);
    assertThat(retries.getLast())
        .isInstanceOf(AppendResult.Accepted.class)
        .isEqualTo(retries.get(9998));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keepsReceiptsThroughAForcedReplacement(int partitionCount) {
    cluster.applyChange(List.of(createIngestor("p.in", "")));
    long firstKey = cluster.getNode("p.in").nodeKey();
    sendRequest("p.in", "h:site", 0);

    forceSecondRevision(
        Operation.delete("p.in"), createIngestor("p.in", ", 'partitions': " + partitionCount));

    assertRetryHasFirstReceipt(firstKey);
  }

  @Test
  void keepsReceiptsThroughAForcedDeletion() {
    cluster.applyChange(List.of(createIngestor("p.in", "")));
    long firstKey = cluster.getNode("p.in").nodeKey();
    sendRequest("p.in", "h:site", 0);

    forceSecondRevision(Operation.delete("p.in"));
    cluster.applyChange(List.of(createIngestor("p.in", "")));

    assertRetryHasFirstReceipt(firstKey);
  }

  private void assertRetryHasFirstReceipt(long firstKey) {
    NodePlacement node = cluster.getNode("p.in");
    assertThat(node.nodeKey()).isNotEqualTo(firstKey);
    long partitionId =
        node.nodeKey() + Partitions.selectVerdictIndex("h:site", node.instances().size());
    AppendResult retry =
        sendRequest(node, new AppendRequest(partitionId, "h:site", 0, -1, 0, BATCH));
    AppendResult.Accepted verdict =
        retry instanceof AppendResult.AcceptedShares shares
            ? shares.verdict()
            : (AppendResult.Accepted) retry;
    assertThat(verdict.partitionId()).isEqualTo(firstKey);
    assertThat(sendRequest(node, new AppendRequest(partitionId, "h:site", 1, -1, 0, BATCH)))
        .isInstanceOfSatisfying(
            AppendResult.Accepted.class, next -> assertThat(next.revision()).isGreaterThan(1));
  }

  /**
   * Stops the data servers between the change's commit and its barriers, and then restarts them.
   */
  private void forceSecondRevision(Operation... operations) {
    Simulation simulation = cluster.simulation;
    List<String> servers = cluster.members.dataServers;
    cluster.members.sliceListener =
        (_, item) -> {
          if (item instanceof SliceItem.PendingChange) {
            simulation.schedule(
                Duration.ZERO,
                () -> servers.forEach(name -> simulation.getServer(name).cutPower()));
          }
        };
    ChangeRequest request =
        new ChangeRequest("forced", "operator", "", null, null, false, List.of(operations));
    cluster.members.runOn(
        "control-1",
        member -> {
          var _ = member.control().submitChange(request);
        });
    simulation.runFor(Duration.ofSeconds(2));
    cluster.members.sliceListener = (_, _) -> {};
    cluster.members.runOn(
        "control-1",
        member -> {
          var _ = member.control().runCommand("operator", new AdminCommand.ForceActivation(2));
        });
    simulation.runFor(Duration.ofSeconds(2));
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(20));
    List<AuditRecord> audit = cluster.members.await(member -> member.control().getAuditRecords(10));
    assertThat(audit).hasSize(1);
  }

  private static Operation createIngestor(String nodeId, String properties) {
    return createNode(nodeId, "data-1", ScriptedCluster.INGESTOR + properties);
  }

  private static Reason getReason(AppendResult result) {
    return ((AppendResult.Refused) result).reason();
  }

  private AppendResult sendRequest(String nodeId, String producerId, long sequence) {
    NodePlacement node = cluster.getNode(nodeId);
    return sendRequest(node, new AppendRequest(node.nodeKey(), producerId, sequence, -1, 0, BATCH));
  }

  private AppendResult sendRequest(NodePlacement node, AppendRequest request) {
    List<AppendResult> results = new ArrayList<>();
    submitRequest(node, request, results);
    cluster.simulation.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(10));
    return results.getFirst();
  }

  private void submitRequest(
      NodePlacement node, AppendRequest request, List<AppendResult> results) {
    cluster.members.runOn(
        node.instances().get((int) (request.partitionId() - node.nodeKey())).primary(),
        member -> member.dataPlane().getPartitions().append(request, results::add));
  }
}
