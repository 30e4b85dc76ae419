package dev.penstock.engine.clock;

import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.link.RepeatedRequest;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the head times of some partitions. Concurrent callers share one round of requests. Rounds
 * overlap, because a wait for the current one would double the latency at each node of a chain.
 */
public final class UpstreamHeads {
  /** A round starts again after this time, because one of its logs may have been deleted. */
  private static final long ROUND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The next round starts at most this much later for each partition that the last has asked. */
  private static final long ROUND_NANOS_PER_PARTITION = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int MAX_ROUND_COUNT = 16;

  private static final class Round {
    final Map<Long, RepeatedRequest> requests = new TreeMap<>();
    final List<Consumer<HeadTimes>> waiters = new ArrayList<>();
    HeadTimes times = HeadTimes.EMPTY;
  }

  private final LogLinks links;
  private final Supplier<Set<Long>> partitionIds;
  private final boolean asksSiblings;

  /** The unfinished rounds, oldest first. */
  private final Deque<Round> rounds = new ArrayDeque<>();

  /** The callers that came after the start of the last round. */
  private final List<Consumer<HeadTimes>> nextWaiters = new ArrayList<>();

  private EventLoop.@Nullable Timer timer;
  private long nextRoundNanos;

  public UpstreamHeads(LogLinks links, Supplier<Set<Long>> partitionIds, boolean asksSiblings) {
    this.links = links;
    this.partitionIds = partitionIds;
    this.asksSiblings = asksSiblings;
  }

  /** Calls {@code onHeads} with heads that cover every entry from before this call. */
  public void readHeads(Consumer<HeadTimes> onHeads) {
    nextWaiters.add(onHeads);
    if (rounds.isEmpty()) {
      startRound();
    } else if (nextWaiters.size() == 1 && rounds.size() < MAX_ROUND_COUNT) {
      setTimer(Math.max(0, nextRoundNanos - links.getLoop().getMonotonicNanos()), this::startRound);
    }
  }

  public void close() {
    while (!rounds.isEmpty()) {
      removeOldestRound(nextWaiters);
    }
    cancelTimer();
  }

  private void startRound() {
    Round round = new Round();
    rounds.add(round);
    round.waiters.addAll(nextWaiters);
    nextWaiters.clear();
    setTimer(ROUND_TIMEOUT_NANOS, this::restartRounds);
    for (long partitionId : new TreeSet<>(partitionIds.get())) {
      round.requests.put(
          partitionId,
          new RepeatedRequest(
              links,
              partitionId,
              id -> new LogRequest.ReadHead(partitionId, id, asksSiblings),
              head -> addHead(round, (LogResponse.Head) head)));
    }
    nextRoundNanos =
        links.getLoop().getMonotonicNanos() + round.requests.size() * ROUND_NANOS_PER_PARTITION;
    finishRoundIfComplete(round);
  }

  private void restartRounds() {
    close();
    startRound();
  }

  private void addHead(Round round, LogResponse.Head head) {
    round.requests.remove(head.logId());
    round.times = round.times.merge(new HeadTimes(head.floorNanos(), head.timeNanos()));
    finishRoundIfComplete(round);
  }

  /** A round also answers the callers of all earlier ones. */
  private void finishRoundIfComplete(Round round) {
    if (!round.requests.isEmpty()) {
      return;
    }
    List<Consumer<HeadTimes>> waiters = new ArrayList<>();
    while (rounds.contains(round)) {
      removeOldestRound(waiters);
    }
    if (rounds.isEmpty()) {
      cancelTimer();
      if (!nextWaiters.isEmpty()) {
        startRound();
      }
    }
    waiters.forEach(waiter -> waiter.accept(round.times));
  }

  private void removeOldestRound(List<Consumer<HeadTimes>> waiters) {
    Round oldest = rounds.removeFirst();
    oldest.requests.values().forEach(RepeatedRequest::cancel);
    waiters.addAll(oldest.waiters);
  }

  private void setTimer(long delayNanos, Runnable task) {
    cancelTimer();
    timer = links.getLoop().schedule(delayNanos, task);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
