package dev.penstock.engine.partition;

import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.entry.Receipt;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.protocol.OutboxMessage;
import dev.penstock.engine.state.ProducerTable;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Removes the receipts of one partition's idle producers. The receipts of a share outlive those of
 * its verdict, whose partition may send the share again or answer a retry. Used only on the event
 * loop.
 */
final class ProducerExpiry {
  private static final int MAX_STEP_WINDOW_COUNT = 1024;

  /** Sources that have waited through an outage have this long to retry before any expiry. */
  private static final long MAX_GRACE_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final long MIN_RENEWAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final LogWriter writer;
  private final ReceiptClock clock;
  private final ShareExchange exchange;
  private final ShareOutbox outbox;
  private final Supplier<IngestorSettings> settings;
  private final ProducerTable producers;
  private final long partitionId;
  private final long servingSinceNanos;
  private String previousOldestId = "";

  ProducerExpiry(
      LogWriter writer,
      EventLoop loop,
      ReceiptClock clock,
      ShareExchange exchange,
      ShareOutbox outbox,
      Supplier<IngestorSettings> settings) {
    this.writer = writer;
    this.clock = clock;
    this.exchange = exchange;
    this.outbox = outbox;
    this.settings = settings;
    this.loop = loop;
    producers = writer.getState().getPartition().getProducers();
    partitionId = writer.getLog().getLogId();
    servingSinceNanos = loop.getMonotonicNanos();
  }

  /** Records a use of the producer's receipts that adds none, such as a retry. */
  void renewWindow(String producerId) {
    if (producers.isIdle(producerId, clock.getNowNanos() - MIN_RENEWAL_INTERVAL_NANOS)) {
      writer.appendUpdates(List.of(createRenewal(producerId)), false);
    }
  }

  /** Returns whether {@code epochNanos} of the wall clock is longer ago than the expiry. */
  boolean hasExpired(long epochNanos) {
    return loop.getEpochNanos() - epochNanos > settings.get().producerExpiryNanos();
  }

  /** Removes some of the idle producers, and returns whether another call may remove more. */
  boolean removeExpired() {
    if (isInGracePeriod()) {
      return false;
    }
    List<String> idleIds =
        producers.listIdleWindowIds(getExpiryEpochNanos(), MAX_STEP_WINDOW_COUNT);
    Map<Long, List<String>> idsByPartition = new TreeMap<>();
    for (String id : idleIds) {
      idsByPartition.computeIfAbsent(findVerdictPartitionId(id), _ -> new ArrayList<>()).add(id);
    }
    idsByPartition.forEach((verdictPartitionId, ids) -> {
      if (verdictPartitionId == partitionId) {
        applyDecision(decideExpiry(partitionId, ids));
      } else {
        exchange.sendMessage(
            verdictPartitionId,
            new OutboxMessage.ExpiryQuery(partitionId, verdictPartitionId, ids));
      }
    });
    boolean hasMore =
        idleIds.size() == MAX_STEP_WINDOW_COUNT && !idleIds.getFirst().equals(previousOldestId);
    previousOldestId = hasMore ? idleIds.getFirst() : "";
    return hasMore;
  }

  /**
   * Answers after the commit, so that no successor has a request that this partition calls
   * delivered.
   */
  void answerQuery(OutboxMessage.ExpiryQuery query) {
    if (!isInGracePeriod() && writer.getState().getPartition().getDeletedRevision() == 0) {
      OutboxMessage.ExpiryDecision decision = decideExpiry(query.senderId(), query.producerIds());
      applyDecision(decision);
      writer.runAfterCommit(() -> exchange.sendMessage(query.senderId(), decision));
    }
  }

  /** Removes or renews those of the decision's producers that are still idle here. */
  void applyDecision(OutboxMessage.ExpiryDecision decision) {
    long expiryEpochNanos = getExpiryEpochNanos();
    List<StateUpdate> updates = new ArrayList<>();
    decision.expiredIds().stream()
        .filter(id -> producers.isIdle(id, expiryEpochNanos))
        .forEach(id -> updates.add(new StateUpdate.ProducerWindow(id, 0, List.of())));
    decision.activeIds().stream()
        .filter(id -> producers.isIdle(id, expiryEpochNanos))
        .forEach(id -> updates.add(createRenewal(id)));
    if (!updates.isEmpty()) {
      writer.appendUpdates(updates, false);
    }
  }

  private OutboxMessage.ExpiryDecision decideExpiry(long senderId, List<String> producerIds) {
    List<String> expiredIds = new ArrayList<>();
    List<String> activeIds = new ArrayList<>();
    for (String id : producerIds) {
      boolean isActive =
          id.equals(StateUpdate.UnsentRequest.SOURCE_PRODUCER_ID)
              || outbox.hasRequests(id)
              || (producers.getRequestCount(id) > 0
                  && !producers.isIdle(id, getExpiryEpochNanos()));
      (isActive ? activeIds : expiredIds).add(id);
    }
    return new OutboxMessage.ExpiryDecision(senderId, expiredIds, activeIds);
  }

  private long findVerdictPartitionId(String windowId) {
    Receipt last = producers.findLastReceipt(windowId);
    boolean isShare =
        last != null
            && last.verdictOffset() > 0
            && !windowId.equals(StateUpdate.UnsentRequest.SOURCE_PRODUCER_ID);
    return isShare
        ? FlowNode.getNodeKey(partitionId)
            + Partitions.selectVerdictIndex(windowId, settings.get().layout().partitionCount())
        : partitionId;
  }

  private StateUpdate createRenewal(String windowId) {
    return new StateUpdate.ProducerWindow(
        windowId, clock.getNowNanos(), producers.listReceipts(windowId));
  }

  /** A window's last use may be later than the recorded one by the interval between renewals. */
  private long getExpiryEpochNanos() {
    return clock.getNowNanos() - settings.get().producerExpiryNanos() - MIN_RENEWAL_INTERVAL_NANOS;
  }

  private boolean isInGracePeriod() {
    return loop.getMonotonicNanos() - servingSinceNanos
        < Math.min(settings.get().producerExpiryNanos(), MAX_GRACE_NANOS);
  }
}
