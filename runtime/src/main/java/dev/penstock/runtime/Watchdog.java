package dev.penstock.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Tells a hung event loop from a busy one. A busy loop still finishes tasks, so its {@link
 * EventLoop#getBusyNanos} advances. Runs on another loop, and counts that loop's checks instead of
 * time, so that a pause of the whole process is no hang.
 */
public final class Watchdog {
  /** How long one task may run before its loop counts as hung. */
  public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final EventLoop supervisor;
  private final EventLoop watched;
  private final Consumer<Boolean> listener;
  private long lastBusyNanos = -1;
  private long stalledNanos;

  /** {@code listener} gets true when {@code watched} hangs, and false when it resumes. */
  public Watchdog(EventLoop supervisor, EventLoop watched, Consumer<Boolean> listener) {
    this.supervisor = supervisor;
    this.watched = watched;
    this.listener = listener;
  }

  /** Checks now and periodically. Called on the supervisor's loop. */
  public void checkProgress() {
    boolean wasHung = stalledNanos >= TIMEOUT_NANOS;
    long busyNanos = watched.getBusyNanos();
    if (busyNanos == lastBusyNanos) {
      stalledNanos += CHECK_INTERVAL_NANOS;
    } else {
      stalledNanos = 0;
      lastBusyNanos = busyNanos;
      // An idle loop must show progress too.
      watched.execute(() -> {});
    }
    if (wasHung != (stalledNanos >= TIMEOUT_NANOS)) {
      listener.accept(!wasHung);
    }
    supervisor.schedule(CHECK_INTERVAL_NANOS, this::checkProgress);
  }
}
