package dev.penstock.engine.partition;

import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.link.RepeatedRequest;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Measures for how long a partition, or all of its ingestor, have accepted requests. Partition 0
 * asks the others, and they ask partition 0, so the messages are linear in their count. Only
 * durations are exchanged, so their clocks need not agree.
 */
final class AvailabilityMonitor {
  private static final long MIN_ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A partition that takes longer to respond counts as unavailable. */
  private static final long ROUND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LogLinks links;
  private final EventLoop loop;
  private final long partitionId;
  private final Map<Long, RepeatedRequest> requests = new TreeMap<>();
  private List<LongConsumer> waiters = List.of();
  private List<LongConsumer> nextWaiters = new ArrayList<>();
  private EventLoop.Timer timer = () -> {};
  private int partitionCount;

  // These times are monotonic.
  private long ownSinceNanos;
  private long othersSinceNanos;
  private long roundStartNanos;
  private long lastTimeoutNanos;

  AvailabilityMonitor(LogLinks links, long partitionId) {
    this.links = links;
    this.partitionId = partitionId;
    loop = links.getLoop();
    ownSinceNanos = loop.getMonotonicNanos();
    lastTimeoutNanos = ownSinceNanos;
    roundStartNanos = ownSinceNanos - MIN_ROUND_INTERVAL_NANOS;
  }

  /** Notes that the partition cannot accept a request now. */
  void markUnavailable() {
    ownSinceNanos = loop.getMonotonicNanos();
  }

  /**
   * Passes the duration to {@code callback}. It is measured after this call.
   *
   * @param askedCount see {@link LogRequest.ReadAvailability#partitionCount}
   */
  void readDuration(int askedCount, LongConsumer callback) {
    if (askedCount == 1) {
      callback.accept(loop.getMonotonicNanos() - ownSinceNanos);
      return;
    }
    partitionCount = askedCount;
    nextWaiters.add(callback);
    if (waiters.isEmpty() && nextWaiters.size() == 1) {
      scheduleRound();
    }
  }

  void close() {
    timer.cancel();
    requests.values().forEach(RepeatedRequest::cancel);
    requests.clear();
  }

  private void scheduleRound() {
    timer =
        loop.schedule(
            Math.max(0, roundStartNanos + MIN_ROUND_INTERVAL_NANOS - loop.getMonotonicNanos()),
            this::startRound);
  }

  private void startRound() {
    waiters = nextWaiters;
    nextWaiters = new ArrayList<>();
    roundStartNanos = loop.getMonotonicNanos();
    othersSinceNanos = lastTimeoutNanos;
    timer = loop.schedule(ROUND_TIMEOUT_NANOS, this::finishRound);
    long firstId = FlowNode.getNodeKey(partitionId);
    if (partitionId == firstId) {
      for (int index = 1; index < partitionCount; index++) {
        sendRequest(firstId + index, 1);
      }
    } else {
      sendRequest(firstId, partitionCount);
    }
  }

  private void sendRequest(long logId, int askedCount) {
    requests.put(
        logId,
        new RepeatedRequest(
            links,
            logId,
            id -> new LogRequest.ReadAvailability(logId, id, askedCount),
            response -> addResponse((LogResponse.Availability) response)));
  }

  private void addResponse(LogResponse.Availability response) {
    requests.remove(response.logId());
    othersSinceNanos =
        Math.max(othersSinceNanos, loop.getMonotonicNanos() - response.durationNanos());
    if (requests.isEmpty()) {
      finishRound();
    }
  }

  private void finishRound() {
    long nowNanos = loop.getMonotonicNanos();
    if (!requests.isEmpty() || nowNanos - roundStartNanos >= ROUND_TIMEOUT_NANOS) {
      lastTimeoutNanos = nowNanos;
      othersSinceNanos = nowNanos;
    }
    close();
    long durationNanos = nowNanos - Math.max(ownSinceNanos, othersSinceNanos);
    waiters.forEach(waiter -> waiter.accept(durationNanos));
    waiters = List.of();
    if (!nextWaiters.isEmpty()) {
      scheduleRound();
    }
  }
}
