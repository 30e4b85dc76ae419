package dev.penstock.runtime;

/**
 * Runs a task on request, at most once in an interval. The requests within an interval share one
 * run at its end. Used only on the event loop.
 */
public final class ThrottledTask {
  private final EventLoop loop;
  private final long intervalNanos;
  private final Runnable task;
  private long nextRunNanos;
  private boolean isScheduled;

  public ThrottledTask(EventLoop loop, long intervalNanos, Runnable task) {
    this.loop = loop;
    this.intervalNanos = intervalNanos;
    this.task = task;
    nextRunNanos = loop.getMonotonicNanos();
  }

  public void requestRun() {
    if (isScheduled) {
      return;
    }
    long delayNanos = nextRunNanos - loop.getMonotonicNanos();
    if (delayNanos > 0) {
      isScheduled = true;
      loop.schedule(delayNanos, this::runTask);
    } else {
      runTask();
    }
  }

  private void runTask() {
    isScheduled = false;
    nextRunNanos = loop.getMonotonicNanos() + intervalNanos;
    task.run();
  }
}
