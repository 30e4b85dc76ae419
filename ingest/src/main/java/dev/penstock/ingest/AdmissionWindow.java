package dev.penstock.ingest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Admits one pipeline's requests on one server, before they are decoded. It bounds the bytes that
 * are admitted and unanswered, by their queueing delay: the window shrinks while even the fastest
 * request of an interval is slow, and otherwise grows when it is full. So an overloaded pipeline
 * waits here, and not in the threads, disks and links that it shares with others.
 *
 * <p>A request counts with its size as sent, or with a quarter of its decoded size if that is more.
 * Until it is decoded, the pipeline's recent requests predict that size. Thread-safe.
 */
final class AdmissionWindow {
  private static final long MIN_WINDOW_BYTES = 1 << 20;
  private static final long INITIAL_WINDOW_BYTES = 2 << 20;
  private static final long MAX_WINDOW_BYTES = 32 << 20;
  private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The lowest latency of this and the previous period stands for the path without queues. */
  private static final long BASE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Ordinary records expand by up to this factor when they are decoded. */
  private static final int ORDINARY_EXPANSION = 4;

  /** One request's claim on the window. */
  abstract static class Ticket {
    private final long sizeBytes;
    private long finishTag;
    private long arrivalNumber;
    private long chargedBytes;
    private long admittedNanos;
    private boolean isAdmitted;

    Ticket(long sizeBytes) {
      this.sizeBytes = sizeBytes;
    }

    /** Runs on any thread, when a request that had to wait is admitted. */
    abstract void onAdmitted();
  }

  private final LongSupplier clock;
  private final boolean sharesByBytes;
  private final SequencedSet<Ticket> waiting =
      new TreeSet<>(
          Comparator.<Ticket>comparingLong(ticket -> ticket.finishTag)
              .thenComparingLong(ticket -> ticket.arrivalNumber));
  private long admittedTag;
  private long arrivalCount;
  private long windowBytes;
  private long admittedBytes;

  /** The predicted charge for each byte as sent. It rises at once, and halves with each request. */
  private volatile long chargeFactor = 1;

  private long intervalStartNanos;
  private long intervalLatencyNanos = Long.MAX_VALUE;
  private boolean wasFull;
  private boolean isProbing;
  private long periodStartNanos;
  private long periodLatencyNanos = Long.MAX_VALUE;
  private long previousPeriodLatencyNanos = Long.MAX_VALUE;

  AdmissionWindow(LongSupplier clock) {
    this(clock, INITIAL_WINDOW_BYTES, false);
  }

  private AdmissionWindow(LongSupplier clock, long initialBytes, boolean sharesByBytes) {
    this.sharesByBytes = sharesByBytes;
    this.clock = clock;
    windowBytes = initialBytes;
    intervalStartNanos = clock.getAsLong();
    periodStartNanos = intervalStartNanos;
  }

  /**
   * Creates a window that keeps its size for as long as no durable request is released. Its waiting
   * connections get equal bytes, by self-clocked fair queueing, so a live source's small request
   * passes the large ones of a backfill.
   */
  static AdmissionWindow createFairWindow(long sizeBytes) {
    return new AdmissionWindow(System::nanoTime, sizeBytes, true);
  }

  /** Returns true if the request is admitted now, and otherwise queues it. */
  synchronized boolean tryAdmit(Ticket ticket) {
    if (waiting.isEmpty() && admittedBytes < getLimitBytes()) {
      admit(ticket);
      return true;
    }
    wasFull = true;
    ticket.finishTag = sharesByBytes ? admittedTag + ticket.sizeBytes : 0;
    ticket.arrivalNumber = ++arrivalCount;
    waiting.add(ticket);
    return false;
  }

  /** Corrects an admitted request's charge by its decoded size, or by a lower bound on that. */
  void recordDecodedSize(Ticket ticket, long decodedBytes) {
    long chargedBytes = Math.max(ticket.sizeBytes, decodedBytes / ORDINARY_EXPANSION);
    if (chargedBytes == ticket.sizeBytes && chargeFactor == 1) {
      return;
    }
    synchronized (this) {
      chargeFactor = Math.max(chargedBytes / ticket.sizeBytes, chargeFactor / 2);
      if (ticket.isAdmitted && chargedBytes > ticket.chargedBytes) {
        admittedBytes += chargedBytes - ticket.chargedBytes;
        ticket.chargedBytes = chargedBytes;
      }
    }
  }

  /** Withdraws a request, and returns whether it was still waiting. */
  synchronized boolean tryWithdraw(Ticket ticket) {
    return waiting.remove(ticket);
  }

  /**
   * Ends a request's claim, if it has one.
   *
   * @param isDurable whether it was committed, so that its latency measures the whole path
   */
  void release(Ticket ticket, boolean isDurable) {
    List<Ticket> admitted;
    synchronized (this) {
      if (!ticket.isAdmitted) {
        return;
      }
      ticket.isAdmitted = false;
      admittedBytes -= ticket.chargedBytes;
      if (isDurable) {
        recordLatency(ticket.admittedNanos);
      }
      if (waiting.isEmpty()) {
        return;
      }
      admitted = new ArrayList<>();
      while (!waiting.isEmpty() && admittedBytes < getLimitBytes()) {
        admitted.add(waiting.removeFirst());
        admittedTag = admitted.getLast().finishTag;
        admit(admitted.getLast());
      }
      wasFull |= !waiting.isEmpty();
    }
    admitted.forEach(Ticket::onAdmitted);
  }

  synchronized int getWaitingCount() {
    return waiting.size();
  }

  /** Each period starts with an interval that drains the queue, or the base would rise with it. */
  private long getLimitBytes() {
    return isProbing ? Math.max(MIN_WINDOW_BYTES, windowBytes / 4) : windowBytes;
  }

  private void admit(Ticket ticket) {
    ticket.chargedBytes = ticket.sizeBytes * chargeFactor;
    admittedBytes += ticket.chargedBytes;
    ticket.isAdmitted = true;
    ticket.admittedNanos = clock.getAsLong();
  }

  private void recordLatency(long admittedNanos) {
    // A request that was admitted before the last adjustment says nothing about its effect.
    if (admittedNanos - intervalStartNanos < 0) {
      return;
    }
    long nowNanos = clock.getAsLong();
    intervalLatencyNanos = Math.min(intervalLatencyNanos, nowNanos - admittedNanos);
    if (nowNanos - intervalStartNanos < INTERVAL_NANOS) {
      return;
    }
    periodLatencyNanos = Math.min(periodLatencyNanos, intervalLatencyNanos);
    long baseNanos = Math.min(periodLatencyNanos, previousPeriodLatencyNanos);
    if (intervalLatencyNanos - baseNanos > TARGET_DELAY_NANOS) {
      windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes * 3 / 4);
    } else if (wasFull && !isProbing) {
      windowBytes = Math.min(MAX_WINDOW_BYTES, windowBytes * 9 / 8);
    }
    intervalStartNanos = nowNanos;
    intervalLatencyNanos = Long.MAX_VALUE;
    wasFull = false;
    isProbing = nowNanos - periodStartNanos >= BASE_PERIOD_NANOS;
    if (isProbing) {
      periodStartNanos = nowNanos;
      previousPeriodLatencyNanos = periodLatencyNanos;
      periodLatencyNanos = Long.MAX_VALUE;
    }
  }
}
