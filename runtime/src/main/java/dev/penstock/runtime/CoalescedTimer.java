package dev.penstock.runtime;

/**
 * Runs a task once for all requests that are made before it is due. Used only on the event loop.
 */
public final class CoalescedTimer {
  private final EventLoop loop;
  private final Runnable task;
  private boolean isScheduled;

  public CoalescedTimer(EventLoop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  /** Schedules the task after {@code delayNanos}, unless it is already scheduled. */
  public void scheduleTask(long delayNanos) {
    if (!isScheduled) {
      isScheduled = true;
      loop.schedule(delayNanos, this::runTask);
    }
  }

  private void runTask() {
    isScheduled = false;
    task.run();
  }
}
