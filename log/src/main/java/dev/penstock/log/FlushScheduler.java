package dev.penstock.log;

import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a server writes and sends the entries that all its logs have appended. An idle
 * server flushes at once; a busy one is held to an average of one frame per {@link
 * LogConfig#frameIntervalNanos}, and to one flush per commit latency: on slow or overloaded
 * machines more frames cost more processor time than they save in delay. A saturated event loop
 * lengthens the interval further ({@link OverloadInterval}). Used only on the event loop.
 */
final class FlushScheduler {
  /** How many frames an idle server may send without delay. */
  private static final int BURST_FRAME_COUNT = 6;

  /** Bounds the delay on a server with many peers. */
  private static final int MAX_CHARGED_FRAME_COUNT = 8;

  /** How long commit and release offsets wait for entries to travel with. */
  private static final long LAZY_DELAY_NANOS = 20_000_000;

  /** Bounds the delay that a slow disk or peer can add to the other logs. */
  private static final long MAX_FLUSH_INTERVAL_NANOS = 8_000_000;

  private static final int LATENCY_SMOOTHING_SAMPLE_COUNT = 32;

  private static final long FIXED_NANOS = Long.getLong("experiment.flushNanos", 0);

  private final EventLoop loop;
  private final LogConfig config;
  private final IntSupplier flushAction;
  private final OverloadInterval overloadInterval;
  private EventLoop.@Nullable Timer timer;
  private long timerDeadlineNanos;
  private long nextFlushNanos;
  private long pendingBytes;
  private boolean isImmediate;
  private long commitLatencyNanos;
  private List<Runnable> actionsBeforeFlush = new ArrayList<>();

  /** {@code flushAction} returns the number of peers that it sent to. */
  FlushScheduler(EventLoop loop, LogConfig config, IntSupplier flushAction) {
    this.loop = loop;
    this.config = config;
    this.flushAction = flushAction;
    this.overloadInterval = new OverloadInterval(loop);
    this.nextFlushNanos = loop.getMonotonicNanos() - getBurstNanos();
  }

  /** Schedules the flush of an appended entry. A full chunk gains nothing from waiting. */
  void requestFlush(int byteCount) {
    pendingBytes += byteCount;
    if (pendingBytes >= config.chunkBytes() || nextFlushNanos - loop.getMonotonicNanos() <= 0) {
      requestImmediateFlush();
    } else {
      flushAt(nextFlushNanos);
    }
  }

  void runBeforeFlush(Runnable action) {
    actionsBeforeFlush.add(action);
    requestFlush(0);
  }

  void recordCommitLatency(long latencyNanos) {
    long sampleNanos = Math.min(latencyNanos, MAX_FLUSH_INTERVAL_NANOS);
    commitLatencyNanos += (sampleNanos - commitLatencyNanos) / LATENCY_SMOOTHING_SAMPLE_COUNT;
  }

  /** Flushes after the queued loop tasks. */
  void requestImmediateFlush() {
    if (!isImmediate) {
      isImmediate = true;
      cancelTimer();
      loop.execute(this::flush);
    }
  }

  void requestLazyFlush() {
    flushAt(loop.getMonotonicNanos() + LAZY_DELAY_NANOS);
  }

  private void flushAt(long deadlineNanos) {
    if (!isImmediate && (timer == null || deadlineNanos - timerDeadlineNanos < 0)) {
      cancelTimer();
      timerDeadlineNanos = deadlineNanos;
      timer = loop.schedule(Math.max(0, deadlineNanos - loop.getMonotonicNanos()), this::flush);
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void flush() {
    timer = null;
    // What the actions append joins this flush instead of scheduling another.
    isImmediate = true;
    long overloadNanos = overloadInterval.recordFlush(actionsBeforeFlush.size());
    while (!actionsBeforeFlush.isEmpty()) {
      List<Runnable> actions = actionsBeforeFlush;
      actionsBeforeFlush = new ArrayList<>();
      actions.forEach(Runnable::run);
    }
    isImmediate = false;
    pendingBytes = 0;
    int frameCount = Math.clamp(flushAction.getAsInt(), 1, MAX_CHARGED_FRAME_COUNT);
    long costNanos =
        Math.max(
            frameCount * config.frameIntervalNanos(), Math.max(commitLatencyNanos, overloadNanos));
    costNanos = FIXED_NANOS > 0 ? FIXED_NANOS : costNanos;
    long nowNanos = loop.getMonotonicNanos();
    nextFlushNanos =
        nowNanos + costNanos + Math.clamp(nextFlushNanos - nowNanos, -getBurstNanos(), 0);
  }

  private long getBurstNanos() {
    return BURST_FRAME_COUNT * config.frameIntervalNanos();
  }
}
