package dev.penstock.engine.partition;

import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Barrier;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * A barrier that changes the schema of an ingestor with several partitions, or deletes it, while it
 * waits in one partition. That partition gives no new verdict meanwhile, and appends the barrier
 * once every partition's verdicts have all their shares appended, or after a timeout.
 */
final class BarrierDrain {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  final Barrier barrier;
  final Runnable onDurable;

  private final EventLoop loop;
  private final EventLoop.Timer timeout;
  private EventLoop.Timer poll = () -> {};

  BarrierDrain(EventLoop loop, Barrier barrier, Runnable onDurable, Runnable onTimeout) {
    this.loop = loop;
    this.barrier = barrier;
    this.onDurable = onDurable;
    timeout = loop.schedule(OpenVerdicts.TIMEOUT_NANOS, onTimeout);
  }

  /** Runs {@code action} once {@code isDrained} holds, unless the drain is closed first. */
  void runWhenDrained(BooleanSupplier isDrained, Runnable action) {
    if (isDrained.getAsBoolean()) {
      action.run();
    } else {
      poll = loop.schedule(POLL_NANOS, () -> runWhenDrained(isDrained, action));
    }
  }

  void close() {
    timeout.cancel();
    poll.cancel();
  }
}
