package dev.penstock.connectors.mqtt;

import java.util.concurrent.TimeUnit;

/** Tells whether a broker may have had to queue messages for one connection lately. Thread-safe. */
final class LagTracker {
  /** The broker updates its count of drops every 10 s by default. */
  private static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** In MQTT 3.1.1, Mosquitto queues what exceeds max_inflight_messages, which is 20 by default. */
  private static final int VERSION_3_WINDOW_SIZE = 20;

  private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int windowSize;
  private int unacknowledgedCount;
  private long progressNanos;
  private long lagNanos;

  LagTracker(boolean isVersion5) {
    windowSize = isVersion5 ? Integer.MAX_VALUE : VERSION_3_WINDOW_SIZE;
  }

  /** Notes that the source has just connected, or has left messages with the broker. */
  synchronized void recordLag() {
    lagNanos = System.nanoTime();
  }

  synchronized void recordReception() {
    if (unacknowledgedCount++ == 0) {
      progressNanos = System.nanoTime();
    }
  }

  synchronized void recordAcknowledgements(int count) {
    updateLag();
    unacknowledgedCount -= count;
    progressNanos = System.nanoTime();
  }

  synchronized boolean hasRecentLag() {
    updateLag();
    return System.nanoTime() - lagNanos < REPORT_DELAY_NANOS;
  }

  private void updateLag() {
    if (unacknowledgedCount >= windowSize
        || (unacknowledgedCount > 0 && System.nanoTime() - progressNanos > MAX_STALL_NANOS)) {
      recordLag();
    }
  }
}
