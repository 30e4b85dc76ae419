package dev.penstock.engine.task;

import dev.penstock.runtime.EventLoop;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Repeats heartbeat requests until streams without a clock have reached the time of the request. A
 * keyed relay or a junction answers with the time that it has confirmed so far, so one request can
 * advance the time through only one node of a chain.
 */
final class HeartbeatRetries {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The delay grows with the wait, because an input may be unreachable or have a slow clock. */
  private static final int WAIT_DIVISOR = 4;

  private final EventLoop loop;
  private final Collection<Lane> lanes;
  private final LongUnaryOperator progress;
  private final Map<Long, Long> expectedTimesByPartitionId = new HashMap<>();
  private EventLoop.@Nullable Timer timer;
  private long requestNanos;

  /** {@code progress} returns the ingest time up to which a partition has been read. */
  HeartbeatRetries(EventLoop loop, Collection<Lane> lanes, LongUnaryOperator progress) {
    this.loop = loop;
    this.lanes = lanes;
    this.progress = progress;
  }

  /** Takes note that {@code partitionId} has just been asked for {@code timeNanos}. */
  void expectTime(long partitionId, long timeNanos) {
    expectedTimesByPartitionId.put(partitionId, timeNanos);
    requestNanos = loop.getMonotonicNanos();
    setTimer(MIN_DELAY_NANOS);
  }

  /** Ends all retries. */
  void cancel() {
    expectedTimesByPartitionId.clear();
    cancelTimer();
  }

  private void setTimer(long delayNanos) {
    cancelTimer();
    timer = loop.schedule(delayNanos, this::repeatRequests);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void repeatRequests() {
    List<Lane> laggingLanes = lanes.stream().filter(this::isLagging).toList();
    if (laggingLanes.isEmpty()) {
      cancel();
      return;
    }
    laggingLanes.forEach(Lane::requestHeartbeat);
    setTimer(Math.max(MIN_DELAY_NANOS, (loop.getMonotonicNanos() - requestNanos) / WAIT_DIVISOR));
  }

  private boolean isLagging(Lane lane) {
    long partitionId = lane.getPartitionId();
    return lane.hasInput()
        && progress.applyAsLong(partitionId)
            < expectedTimesByPartitionId.getOrDefault(partitionId, 0L);
  }
}
