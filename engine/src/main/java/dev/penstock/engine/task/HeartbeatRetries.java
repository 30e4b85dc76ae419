package dev.penstock.engine.task;

import dev.penstock.engine.clock.HeadTimes;
import dev.penstock.engine.clock.UpstreamHeads;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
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
  private final Supplier<List<Lane>> lanes;
  private final ToLongFunction<Lane> progress;
  private final UpstreamHeads heads;
  private EventLoop.@Nullable Timer timer;
  private long requestNanos;
  private long expectedNanos;
  private boolean awaitsHeads;

  /**
   * Creates an instance that sends nothing before {@link #start}.
   *
   * @param lanes returns the lanes that read a stream without a clock
   * @param progress returns the ingest time up to which a lane has read
   */
  HeartbeatRetries(LogLinks links, Supplier<List<Lane>> lanes, ToLongFunction<Lane> progress) {
    this.lanes = lanes;
    this.progress = progress;
    loop = links.getLoop();
    heads =
        new UpstreamHeads(
            links,
            () -> lanes.get().stream().map(Lane::getPartitionId).collect(Collectors.toSet()),
            false);
  }

  /** Takes note that the lanes have just been asked for heartbeats. */
  void start() {
    if (!lanes.get().isEmpty()) {
      requestNanos = loop.getMonotonicNanos();
      expectedNanos = loop.getEpochNanos();
      setTimer(MIN_DELAY_NANOS, this::readHeads);
    }
  }

  /** Ends the retries until the next {@link #start}. */
  void stop() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  void close() {
    stop();
    heads.close();
  }

  /** The ingestors have appended their heartbeats by now, and their clocks may be ahead. */
  private void readHeads() {
    if (!awaitsHeads) {
      awaitsHeads = true;
      heads.readHeads(this::onHeads);
    }
    repeatRequests();
  }

  private void onHeads(HeadTimes times) {
    awaitsHeads = false;
    if (times.earliestNanos() != Long.MAX_VALUE) {
      expectedNanos = Math.max(expectedNanos, times.earliestNanos());
    }
  }

  private void repeatRequests() {
    List<Lane> laggingLanes =
        lanes.get().stream().filter(lane -> progress.applyAsLong(lane) < expectedNanos).toList();
    laggingLanes.forEach(Lane::requestHeartbeat);
    if (awaitsHeads || !laggingLanes.isEmpty()) {
      setTimer(
          Math.max(MIN_DELAY_NANOS, (loop.getMonotonicNanos() - requestNanos) / WAIT_DIVISOR),
          this::repeatRequests);
    }
  }

  private void setTimer(long delayNanos, Runnable task) {
    stop();
    timer = loop.schedule(delayNanos, task);
  }
}
