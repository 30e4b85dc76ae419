package dev.penstock.engine.clock;

import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the latest head time of some partitions. Concurrent callers share one round of requests.
 */
public final class UpstreamHeads {
  /** A round starts again after this time, because one of its logs may have been deleted. */
  private static final long ROUND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final LogLinks links;
  private final Supplier<Set<Long>> partitionIds;
  private final boolean asksSiblings;
  private final Map<Long, HeadRequest> requests = new TreeMap<>();

  /** The callers that the current round answers, and those that came after its start. */
  private final List<LongConsumer> coveredWaiters = new ArrayList<>();

  private final List<LongConsumer> nextWaiters = new ArrayList<>();
  private EventLoop.@Nullable Timer timer;
  private long latestNanos;

  public UpstreamHeads(LogLinks links, Supplier<Set<Long>> partitionIds, boolean asksSiblings) {
    this.links = links;
    this.partitionIds = partitionIds;
    this.asksSiblings = asksSiblings;
  }

  /** Calls {@code onLatestTime} with a time that no entry from before this call exceeds. */
  public void readLatestTime(LongConsumer onLatestTime) {
    nextWaiters.add(onLatestTime);
    if (timer == null) {
      startRound();
    }
  }

  public void close() {
    requests.values().forEach(HeadRequest::cancel);
    requests.clear();
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void startRound() {
    close();
    coveredWaiters.addAll(nextWaiters);
    nextWaiters.clear();
    latestNanos = 0;
    timer = links.getLoop().schedule(ROUND_TIMEOUT_NANOS, this::startRound);
    for (long partitionId : new TreeSet<>(partitionIds.get())) {
      requests.put(partitionId, new HeadRequest(links, partitionId, asksSiblings, this::onHead));
    }
    finishRoundIfComplete();
  }

  private void onHead(LogResponse.Head head) {
    requests.remove(head.logId());
    latestNanos = Math.max(latestNanos, head.timeNanos());
    finishRoundIfComplete();
  }

  private void finishRoundIfComplete() {
    if (requests.isEmpty()) {
      close();
      coveredWaiters.forEach(waiter -> waiter.accept(latestNanos));
      coveredWaiters.clear();
      if (!nextWaiters.isEmpty()) {
        startRound();
      }
    }
  }
}
