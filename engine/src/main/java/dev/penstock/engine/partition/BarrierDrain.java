package dev.penstock.engine.partition;

import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Barrier;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * A barrier that changes the schema of an ingestor with several partitions, or deletes it, while it
 * waits in one partition. That partition gives no new verdict meanwhile, and appends the barrier
 * once every partition's verdicts have all their shares appended, or after a timeout. The timeout
 * does not apply to the shares of a source, which have no client to answer.
 */
final class BarrierDrain {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long EXPIRED_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  final Barrier barrier;
  final Runnable onDurable;

  private final EventLoop loop;
  private EventLoop.Timer timeout = () -> {};
  private EventLoop.Timer poll = () -> {};

  BarrierDrain(EventLoop loop, Barrier barrier, Runnable onDurable) {
    this.loop = loop;
    this.barrier = barrier;
    this.onDurable = onDurable;
  }

  /** Runs {@code action} once {@code isDrained} holds, unless the drain is closed first. */
  void runWhenDrained(BooleanSupplier isDrained, Runnable action) {
    if (isDrained.getAsBoolean()) {
      action.run();
    } else {
      poll = loop.schedule(POLL_NANOS, () -> runWhenDrained(isDrained, action));
    }
  }

  /** Runs {@code action} once {@code delayNanos} has passed and {@code mayExpire} holds. */
  void runAfterTimeout(long delayNanos, BooleanSupplier mayExpire, Runnable action) {
    timeout =
        loop.schedule(
            delayNanos,
            () -> {
              if (mayExpire.getAsBoolean()) {
                action.run();
              } else {
                runAfterTimeout(EXPIRED_POLL_NANOS, mayExpire, action);
              }
            });
  }

  void close() {
    timeout.cancel();
    poll.cancel();
  }
}
