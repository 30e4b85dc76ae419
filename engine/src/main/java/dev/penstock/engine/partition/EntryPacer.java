package dev.penstock.engine.partition;

import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Spaces a partition's entries by the longest interval that a congested server asks for. */
final class EntryPacer {
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private long intervalNanos;
  private long expiryNanos;
  private long lastEntryNanos;

  EntryPacer(EventLoop loop) {
    this.loop = loop;
    expiryNanos = loop.getMonotonicNanos();
    lastEntryNanos = expiryNanos;
  }

  void requestInterval(long requestedNanos) {
    long nowNanos = loop.getMonotonicNanos();
    if (requestedNanos >= intervalNanos || nowNanos - expiryNanos >= 0) {
      intervalNanos = Math.min(requestedNanos, MAX_INTERVAL_NANOS);
      expiryNanos = nowNanos + LogRequest.PaceEntries.DURATION_NANOS;
    }
  }

  void recordEntry() {
    lastEntryNanos = loop.getMonotonicNanos();
  }

  /** Returns the time until the next entry is due, which is not positive if it is due now. */
  long getDelayNanos() {
    long nowNanos = loop.getMonotonicNanos();
    return Math.min(expiryNanos - nowNanos, lastEntryNanos + intervalNanos - nowNanos);
  }
}
