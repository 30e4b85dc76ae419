package dev.penstock.log;

import dev.penstock.runtime.EventLoop;
import java.util.ArrayDeque;

/**
 * Decides when a server writes and sends the entries that all its logs have appended: once in each
 * cycle of the loop, or at once for what a change or a recovery waits for. Used only on the event
 * loop.
 */
final class FlushScheduler {
  /** How long commit and release offsets wait for entries to travel with. */
  private static final long LAZY_DELAY_NANOS = 20_000_000;

  private final EventLoop loop;
  private final Runnable flushAction;
  private final ArrayDeque<Runnable> actionsBeforeFlush = new ArrayDeque<>();
  private final ArrayDeque<Runnable> lazyActions = new ArrayDeque<>(); private boolean isRequested;
  private boolean isImmediate;
  private boolean isLazy;

  FlushScheduler(EventLoop loop, Runnable flushAction) {
    this.loop = loop;
    this.flushAction = flushAction;
  }

  /** Flushes once the cycle's input is handled. */
  void requestFlush() {
    if (!isRequested && !isImmediate) {
      isRequested = true;
      loop.runAfterInput(() -> {
        isRequested = false;
        flush();
      });
    }
  }

  void runBeforeFlush(Runnable action) {
    actionsBeforeFlush.add(action);
    requestFlush();
  }

  /** Flushes after the queued loop tasks. */
  void requestImmediateFlush() {
    if (!isImmediate) {
      isImmediate = true;
      loop.execute(this::flush);
    }
  }

  void runBeforeLazyFlush(Runnable action) { lazyActions.add(action); requestLazyFlush(); }

void requestLazyFlush() {
    if (!isLazy) {
      isLazy = true;
      loop.schedule(
          LAZY_DELAY_NANOS,
          () -> {
            isLazy = false; actionsBeforeFlush.addAll(lazyActions); lazyActions.clear();
            requestFlush();
          });
    }
  }

  private void flush() {
    // What the actions append joins this flush instead of scheduling another.
    isImmediate = true;
    while (!actionsBeforeFlush.isEmpty()) {
      actionsBeforeFlush.remove().run();
    }
    isImmediate = false;
    flushAction.run();
  }
}
