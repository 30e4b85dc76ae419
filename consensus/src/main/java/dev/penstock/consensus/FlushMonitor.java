package dev.penstock.consensus;

import java.util.concurrent.TimeUnit;

/** Detects that a leader's proposals do not reach its disk. Used only on the event loop. */
final class FlushMonitor {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private int unsubmittedCount;
  private long submittedIndex = -1;
  private long flushIndex = -1;
  private boolean wasWaiting;
  private long progressNanos;

  void startSubmission() {
    unsubmittedCount++;
  }

  /** {@code lastIndex} is the end of the log after the submission, or -1 if that has failed. */
  void finishSubmission(long lastIndex) {
    unsubmittedCount--;
    submittedIndex = lastIndex;
  }

  /** Call it periodically. A later leader may truncate the log, so a follower waits for nothing. */
  boolean isStalled(boolean isLeader, long newFlushIndex, long nowNanos) {
    if (!isLeader) {
      submittedIndex = -1;
    }
    boolean isWaiting = isLeader && (unsubmittedCount > 0 || newFlushIndex < submittedIndex);
    if (!isWaiting || !wasWaiting || newFlushIndex != flushIndex) {
      progressNanos = nowNanos;
    }
    wasWaiting = isWaiting;
    flushIndex = newFlushIndex;
    return nowNanos - progressNanos >= TIMEOUT_NANOS;
  }
}
