package dev.penstock.engine.execution;

import dev.penstock.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the bytes that the tasks of one pipeline on this server have in flight to logs, so that a
 * wide fan-out cannot fill the disk and network queues that all pipelines share. Lanes pass no
 * records from when the count reaches {@link #MAX_BYTES} until half of that is free. Used only on
 * the event loop.
 */
public final class WriteWindow {
  static final long MAX_BYTES = 8 << 20;

  /** The most that one task counts. It has its own limit, and never fills the window alone. */
  static final long MAX_TASK_BYTES = MAX_BYTES / 4;

  /** A task that completes no write for this long stops counting until it completes one. */
  static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The bytes that one task has in flight. */
  public final class Usage {
    private long inFlightBytes;
    private long countedBytes;
    private boolean hasProgressed;
    private boolean isStalled;
    private boolean isClosed;

    private Usage() {}

    public void addBytes(long sizeBytes) {
      hasProgressed |= inFlightBytes == 0;
      inFlightBytes += sizeBytes;
      updateCount();
    }

    public void releaseBytes(long sizeBytes) {
      inFlightBytes -= sizeBytes;
      hasProgressed = true;
      isStalled = false;
      updateCount();
    }

    /** Releases all bytes. Later calls have no effect. */
    public void close() {
      isClosed = true;
      usages.remove(this);
      updateCount();
    }

    private void checkProgress() {
      isStalled = inFlightBytes > 0 && !hasProgressed;
      hasProgressed = false;
      updateCount();
    }

    private void updateCount() {
      long previousBytes = countedBytes;
      countedBytes = isClosed || isStalled ? 0 : Math.min(inFlightBytes, MAX_TASK_BYTES);
      addTotalBytes(countedBytes - previousBytes);
    }
  }

  private final EventLoop loop;
  private final Set<Usage> usages = new LinkedHashSet<>();

  /** A lane keeps its index until it is admitted, so the longest waiting one is woken first. */
  private final Set<Runnable> waiters = new LinkedHashSet<>();

  private long totalBytes;
  private boolean isFull;
  private boolean isCheckScheduled;

  WriteWindow(EventLoop loop) {
    this.loop = loop;
  }

  public Usage openUsage() {
    Usage usage = new Usage();
    usages.add(usage);
    return usage;
  }

  /**
   * Returns whether a lane may pass records. Otherwise {@code wakeLane}, which must only schedule
   * the lane, runs when to ask again.
   */
  public boolean tryAdmit(Runnable wakeLane) {
    if (isFull) {
      waiters.add(wakeLane);
      return false;
    }
    removeWaiter(wakeLane);
    return true;
  }

  public void removeWaiter(Runnable wakeLane) {
    if (!waiters.isEmpty()) {
      waiters.remove(wakeLane);
    }
  }

  private void addTotalBytes(long deltaBytes) {
    totalBytes += deltaBytes;
    if (totalBytes >= MAX_BYTES) {
      isFull = true;
      scheduleStallCheck();
    } else if (isFull && totalBytes <= MAX_BYTES / 2) {
      isFull = false;
      waiters.forEach(Runnable::run);
    }
  }

  private void scheduleStallCheck() {
    if (isFull && !isCheckScheduled) {
      isCheckScheduled = true;
      loop.schedule(
          STALL_TIMEOUT_NANOS,
          () -> {
            usages.forEach(Usage::checkProgress);
            isCheckScheduled = false;
            scheduleStallCheck();
          });
    }
  }
}
