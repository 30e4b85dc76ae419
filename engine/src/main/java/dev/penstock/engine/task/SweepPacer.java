package dev.penstock.engine.task;

import dev.penstock.engine.state.LogState;
import dev.penstock.runtime.CoalescedTimer;
import dev.penstock.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Limits the sweep of old parts to the rate of a stream's consumers, because new windows queue
 * behind the parts that it has appended. Steps are small and spaced, so that this queue stays
 * short.
 */
final class SweepPacer {
  private static final long MAX_UNREAD_BYTES = 512 << 10;

  /** A consumer that is this far behind has stalled or lags anyway, and slows no other. */
  private static final long IGNORED_UNREAD_BYTES = 4 << 20;

  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final int SMALL_STEP_ROW_COUNT = 256;

  /** The pause after a step is this multiple of its duration, within the following bounds. */
  private static final int PAUSE_FACTOR = 2;

  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final EventLoop loop;
  private final LogState state;
  private final long partitionId;
  private final CoalescedTimer retryTimer;
  private long lastStepNanos;
  private long pauseEndNanos;

  SweepPacer(EventLoop loop, LogState state, long partitionId, Runnable retry) {
    this.loop = loop;
    this.state = state;
    this.partitionId = partitionId;
    retryTimer = new CoalescedTimer(loop, retry);
    lastStepNanos = loop.getMonotonicNanos();
    pauseEndNanos = lastStepNanos;
  }

  /**
   * Returns how many rows a step may have now. With 0, {@code retry} runs when to ask again. A step
   * that a busy consumer has delayed for {@link #MAX_DELAY_NANOS} gets {@code maxRowCount}.
   */
  int admitStep(int maxRowCount) {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - pauseEndNanos < 0) {
      retryTimer.scheduleTask(pauseEndNanos - nowNanos);
      return 0;
    }
    boolean isBusy = hasBusyConsumer();
    if (isBusy && nowNanos - lastStepNanos < MAX_DELAY_NANOS) {
      retryTimer.scheduleTask(RETRY_NANOS);
      return 0;
    }
    lastStepNanos = nowNanos;
    return isBusy ? maxRowCount : SMALL_STEP_ROW_COUNT;
  }

  /** Starts the pause after the step that was admitted last. */
  void finishStep() {
    long nowNanos = loop.getMonotonicNanos();
    pauseEndNanos =
        nowNanos
            + Math.clamp(
                PAUSE_FACTOR * (nowNanos - lastStepNanos), MIN_PAUSE_NANOS, MAX_PAUSE_NANOS);
  }

  private boolean hasBusyConsumer() {
    long headBytes = state.getStream(partitionId).head().byteCount();
    return state.getCursors().listPartitionCursors(partitionId).stream()
        .mapToLong(cursor -> headBytes - cursor.mark().byteCount())
        .anyMatch(
            unreadBytes -> unreadBytes > MAX_UNREAD_BYTES && unreadBytes < IGNORED_UNREAD_BYTES);
  }
}
