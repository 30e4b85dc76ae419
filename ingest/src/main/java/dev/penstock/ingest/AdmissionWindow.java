package dev.penstock.ingest;

import dev.penstock.runtime.DelayWindow;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Admits one pipeline's requests on one server, before they are decoded. It bounds the bytes that
 * are admitted and unanswered with a {@link DelayWindow}. So an overloaded pipeline waits here, and
 * not in the threads, disks and links that it shares with others.
 *
 * <p>A request counts with its size as sent, or with a quarter of its decoded size if that is more.
 * Until it is decoded, the pipeline's recent requests predict that size. Thread-safe.
 */
final class AdmissionWindow {
  private static final long MIN_WINDOW_BYTES = 1 << 20;
  private static final long MAX_WINDOW_BYTES = 32 << 20;

  /** Ordinary records expand by up to this factor when they are decoded. */
  private static final int ORDINARY_EXPANSION = 4;

  /** One request's claim on the window. */
  abstract static class Ticket {
    private final long sizeBytes;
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
  private final SequencedSet<Ticket> waiting = new LinkedHashSet<>();
  private final DelayWindow window;
  private long admittedBytes;

  /** The predicted charge for each byte as sent. It rises at once, and halves with each request. */
  private volatile long chargeFactor = 1;

  AdmissionWindow(LongSupplier clock) {
    this.clock = clock;
    window =
        new DelayWindow(
            MIN_WINDOW_BYTES, 2 * MIN_WINDOW_BYTES, MAX_WINDOW_BYTES, clock.getAsLong());
  }

  /** Creates a window that never changes its size. */
  AdmissionWindow(LongSupplier clock, long sizeBytes) {
    this.clock = clock;
    window = new DelayWindow(sizeBytes, sizeBytes, sizeBytes, clock.getAsLong());
  }

  /** Returns true if the request is admitted now, and otherwise queues it. */
  synchronized boolean tryAdmit(Ticket ticket) {
    if (waiting.isEmpty() && admittedBytes < window.getLimitBytes()) {
      admit(ticket);
      return true;
    }
    window.markFull();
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
        window.recordLatency(ticket.admittedNanos, clock.getAsLong());
      }
      if (waiting.isEmpty()) {
        return;
      }
      admitted = new ArrayList<>();
      while (!waiting.isEmpty() && admittedBytes < window.getLimitBytes()) {
        admitted.add(waiting.removeFirst());
        admit(admitted.getLast());
      }
      if (!waiting.isEmpty()) {
        window.markFull();
      }
    }
    admitted.forEach(Ticket::onAdmitted);
  }

  synchronized int getWaitingCount() {
    return waiting.size();
  }

  private void admit(Ticket ticket) {
    ticket.chargedBytes = ticket.sizeBytes * chargeFactor;
    admittedBytes += ticket.chargedBytes;
    ticket.isAdmitted = true;
    ticket.admittedNanos = clock.getAsLong();
  }
}
