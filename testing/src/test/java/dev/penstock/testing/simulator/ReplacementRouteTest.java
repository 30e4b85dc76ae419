package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.IngestorLocation;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An ingestor takes records while its successor copies the receipts. */
final class ReplacementRouteTest {
  private static final int PRODUCER_COUNT = 110_000;
  private static final Duration DELAY = Duration.ofMillis(50);
  private static final Operation SUCCESSOR =
      createNode("p.in", "data-2", INGESTOR + ", 'partitions': 2");

  private final ScriptedCluster cluster =
      new ScriptedCluster(new SimulatedCluster(new Simulation(1), 3, EngineLimits.DEFAULT));
  private final IngestorLocation predecessor;

  ReplacementRouteTest() {
    cluster.applyChange(List.of(createNode("p.in", "data-1", INGESTOR)));
    predecessor = locateIngestor();
    assertThat(appendRecord(predecessor, "first")).isInstanceOf(AppendResult.Accepted.class);
  }

  @Test
  void namesTheReplacedIngestorUntilItsBarrierIsReleased() {
    startPrefetch(List.of(Operation.delete("p.in"), SUCCESSOR));

    IngestorLocation during = locateIngestor();
    assertThat(during.nodeKey()).isEqualTo(predecessor.nodeKey());
    assertThat(appendRecord(during, "second")).isInstanceOf(AppendResult.Accepted.class);

    cluster.simulation.runFor(Duration.ofSeconds(10));
    IngestorLocation after = locateIngestor();
    assertThat(after.nodeKey()).isNotEqualTo(predecessor.nodeKey());
    assertThat(after.revision()).isGreaterThan(during.revision());
  }

  @Test
  void namesTheSuccessorOfAnIngestorThatWasDeletedEarlier() {
    cluster.applyChange(List.of(Operation.delete("p.in")));
    startPrefetch(List.of(SUCCESSOR));

    assertThat(locateIngestor().nodeKey()).isNotEqualTo(predecessor.nodeKey());
  }

  /**
   * The round trips of 27 pages outlast the leader's wait, and only the last ones are in the pause.
   */
  @Test
  void continuesAPrefetchThatHasOutlastedTheLeadersWait() {
    List<AppendResult> receipts = new ArrayList<>();
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      sendRecord(predecessor, "site" + index, receipts);
      if (index % 100 == 99) {
        int expectedCount = index + 1;
        cluster.simulation.runUntil(() -> receipts.size() == expectedCount, Duration.ofSeconds(10));
      }
    }
    assertThat(receipts.stream().filter(AppendResult.Accepted.class::isInstance).count())
        .isEqualTo(PRODUCER_COUNT);
    List<Long> barrierNanos = new ArrayList<>();
    cluster.members.sliceListener =
        (_, item) -> {
          if (item instanceof SliceItem.PendingChange change) {
            cluster.simulation.getTopology().setDelay(DELAY, DELAY.plusMillis(1));
            if (!change.isPrefetch()) {
              barrierNanos.add(cluster.simulation.getNowNanos());
            }
          }
        };
    submitChange(List.of(Operation.delete("p.in"), createNode("p.in", "data-2", INGESTOR)));
    cluster.simulation.runUntil(() -> !barrierNanos.isEmpty(), Duration.ofSeconds(10));

    AppendResult retried = null;
    for (int attempt = 0; attempt < 20 && !(retried instanceof AppendResult.Accepted); attempt++) {
      retried = appendRecord(locateIngestor(), "site" + (PRODUCER_COUNT - 1));
    }
    assertThat(((AppendResult.Accepted) retried).firstRecordNumber()).isEqualTo(PRODUCER_COUNT);
    assertThat(Duration.ofNanos(cluster.simulation.getNowNanos() - barrierNanos.getFirst()))
        .isLessThan(DELAY.multipliedBy(2 * 20));
  }

  /** A short partition between the two primaries makes the prefetch outlast a lookup. */
  private void startPrefetch(List<Operation> operations) {
    List<SliceItem> prefetches = new ArrayList<>();
    cluster.members.sliceListener =
        (_, item) -> {
          if (item instanceof SliceItem.PendingChange change && change.isPrefetch()) {
            prefetches.add(item);
            cluster.simulation.getTopology().partition(List.of("data-1"), List.of("data-2"));
          }
        };
    submitChange(operations);
    cluster.simulation.runUntil(() -> !prefetches.isEmpty(), Duration.ofSeconds(10));
    cluster.simulation.schedule(Duration.ofMillis(200), cluster.simulation.getTopology()::heal);
  }

  private void submitChange(List<Operation> operations) {
    ChangeRequest request =
        new ChangeRequest("last", "operator", "", null, null, false, operations);
    cluster.members.runOn(
        "data-1",
        member -> {
          var _ = member.control().submitChange(request);
        });
  }

  private IngestorLocation locateIngestor() {
    return cluster.members.await(member -> member.control().locateIngestor("p.in"));
  }

  private AppendResult appendRecord(IngestorLocation location, String producerId) {
    List<AppendResult> results = new ArrayList<>();
    sendRecord(location, producerId, results);
    cluster.simulation.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(10));
    return results.getFirst();
  }

  private void sendRecord(
      IngestorLocation location, String producerId, List<AppendResult> results) {
    AppendRequest request =
        new AppendRequest(
            location.nodeKey(),
            Partitions.HTTP_PRODUCER_PREFIX + producerId,
            0,
            -1,
            0,
            ScriptedCluster.createBatch(List.of("k")));
    cluster.members.runOn(
        location.primaries().getFirst().name(),
        member -> member.dataPlane().getPartitions().append(request, results::add));
  }
}
