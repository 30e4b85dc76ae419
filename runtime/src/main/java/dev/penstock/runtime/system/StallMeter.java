package dev.penstock.runtime.system;

import dev.penstock.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Measures the time in which a nearly idle loop could not run, from the lateness of its timers. It
 * covers stops that the kernel's scheduler does not account for, such as those by a hypervisor or a
 * signal. Used only on that loop.
 */
final class StallMeter {
  private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
  private static final long COARSE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A timer misses the part of a stall before its deadline, so stalls shorten the interval. */
  private static final long FINE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final long FINE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private long stalledNanos;
  private long deadlineNanos;
  private long fineEndNanos;

  StallMeter(EventLoop loop) {
    this.loop = loop;
    deadlineNanos = loop.getMonotonicNanos();
    fineEndNanos = deadlineNanos;
    loop.execute(this::handleTimer);
  }

  long getStalledNanos() {
    return stalledNanos;
  }

  private void handleTimer() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - deadlineNanos >= MIN_STALL_NANOS) {
      stalledNanos += nowNanos - deadlineNanos;
      fineEndNanos = nowNanos + FINE_PERIOD_NANOS;
    }
    long intervalNanos = nowNanos - fineEndNanos < 0 ? FINE_INTERVAL_NANOS : COARSE_INTERVAL_NANOS;
    deadlineNanos = nowNanos + intervalNanos;
    loop.schedule(intervalNanos, this::handleTimer);
  }
}
