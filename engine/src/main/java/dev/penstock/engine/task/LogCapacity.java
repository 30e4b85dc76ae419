package dev.penstock.engine.task;

import dev.penstock.engine.owner.ServingLog;
import dev.penstock.runtime.CoalescedTimer;
import dev.penstock.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a task's log has space, and wakes the task periodically while it lacks a resource.
 */
final class LogCapacity {
  private static final long FULL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long SHORTAGE_REPORT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LIMIT_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final String DISK_SHORTAGE =
      "The log has used its share of the disk; end its consumers' backlog or add disk space";

  private final EventLoop loop;
  private final ServingLog log;
  private final CoalescedTimer retryTimer;
  private long suspensionEndNanos;

  /** Why the task last had to wait, and when. */
  private @Nullable String shortage;

  private long shortageNanos;

  LogCapacity(EventLoop loop, ServingLog log, Runnable wakeTask) {
    this.loop = loop;
    this.log = log;
    retryTimer = new CoalescedTimer(loop, wakeTask);
    suspensionEndNanos = loop.getMonotonicNanos();
  }

  /** Returns whether the task may append rows to the stream {@code partitionId}. */
  boolean admitsRows(long partitionId) {
    if (log.isLogFull() && !log.mayUseDiskReserve(partitionId)) {
      retryTimer.scheduleTask(FULL_RETRY_NANOS);
      if (log.getWriter().getLog().isOutOfSpace()) {
        reportShortage(DISK_SHORTAGE);
      }
      return false;
    }
    // The backlog can belong to a segment that waits for the rows which are still held.
    if (log.isBacklogFull(partitionId) && !delaysHeldRows(partitionId)) {
      retryTimer.scheduleTask(RETRY_NANOS);
      return false;
    }
    return true;
  }

  /**
   * Returns whether rows of an older revision wait for entries of the stream {@code partitionId}.
   */
  boolean delaysHeldRows(long partitionId) {
    return log.getWriter().getState().getStream(partitionId).holdsOlderRows()
        || loop.getMonotonicNanos() - suspensionEndNanos < 0;
  }

  void suspendBacklogLimit() {
    suspensionEndNanos = loop.getMonotonicNanos() + LIMIT_SUSPENSION_NANOS;
  }

  /** Makes {@code reason} the task's error, and arranges for a retry. */
  void reportShortage(String reason) {
    shortage = reason;
    shortageNanos = loop.getMonotonicNanos();
    retryTimer.scheduleTask(RETRY_NANOS);
  }

  @Nullable String getError() {
    return shortage != null && loop.getMonotonicNanos() - shortageNanos < SHORTAGE_REPORT_NANOS
        ? shortage
        : null;
  }
}
