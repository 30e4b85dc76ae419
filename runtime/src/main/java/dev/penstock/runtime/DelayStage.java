package dev.penstock.runtime;

import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Something that can delay records. A delay is recorded from its stage's threshold. */
public enum DelayStage {
  /** The garbage collector stopped the loop. */
  COLLECTION(5),
  /** The loop had work, and other threads had the processors. */
  DESCHEDULED(5),
  /** The loop was stopped otherwise: by the hypervisor, a signal, a page fault or a lock. */
  SUSPENDED(5),
  /** The loop computed without a pause for its sockets. */
  COMPUTATION(8),
  /** A write and sync of the write-ahead log. */
  SYNC(10),
  /** A log had uncommitted entries and committed none. */
  COMMIT(25),
  /** A change held a flow. */
  GATE(10),
  /** A sink had deliveries and acknowledged none. */
  SINK(30),
  /** A sampling period in which the machine retransmitted TCP segments. */
  RETRANSMISSION(0),
  /** A load generator sent readings after their scheduled time. */
  LATE_SEND(10),
  /** A load generator waited for the acknowledgement of a request. */
  ACKNOWLEDGEMENT(30);

  private final long thresholdNanos;

  DelayStage(long thresholdMillis) {
    thresholdNanos = TimeUnit.MILLISECONDS.toNanos(thresholdMillis);
  }

  public long getThresholdNanos() {
    return thresholdNanos;
  }

  /** Returns the name that the API and reports use. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
