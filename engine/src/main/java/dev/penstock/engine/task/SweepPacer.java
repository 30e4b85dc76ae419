package dev.penstock.engine.task;

import dev.penstock.engine.state.LogState;
import dev.penstock.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Limits the sweep of old parts to the rate of a stream's consumers, because new windows queue
 * behind the parts that it has appended.
 */
final class SweepPacer {
  private static final long MAX_UNREAD_BYTES = 512 << 10;

  /** A consumer that is this far behind has stalled or lags anyway, and slows no other. */
  private static final long IGNORED_UNREAD_BYTES = 4 << 20;

  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final EventLoop loop;
  private final LogState state;
  private final long partitionId;
  private final Runnable retry;
  private long lastStepNanos;
  private boolean isRetryScheduled;

  SweepPacer(EventLoop loop, LogState state, long partitionId, Runnable retry) {
    this.loop = loop;
    this.state = state;
    this.partitionId = partitionId;
    this.retry = retry;
    lastStepNanos = loop.getMonotonicNanos();
  }

  /** Returns whether a step may run now. Otherwise {@code retry} runs when to ask again. */
  boolean admitsStep() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - lastStepNanos >= MAX_DELAY_NANOS || !hasBusyConsumer()) {
      lastStepNanos = nowNanos;
      return true;
    }
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      loop.schedule(
          RETRY_NANOS,
          () -> {
            isRetryScheduled = false;
            retry.run();
          });
    }
    return false;
  }

  private boolean hasBusyConsumer() {
    long headBytes = state.getStream(partitionId).head().byteCount();
    return state.getCursors().listPartitionCursors(partitionId).stream()
        .mapToLong(cursor -> headBytes - cursor.mark().byteCount())
        .anyMatch(
            unreadBytes -> unreadBytes > MAX_UNREAD_BYTES && unreadBytes < IGNORED_UNREAD_BYTES);
  }
}
