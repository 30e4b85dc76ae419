package dev.penstock.engine.task;

import dev.penstock.operator.expression.MacroCache;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Runs ready lanes in turn. Lanes that have just been woken come first, and finish before the loop
 * accepts more input: overload then merges requests upstream instead of building a backlog here.
 * Lanes with a backlog share a short period of each loop iteration, so that they delay little else.
 */
final class Scheduler {
  private static final long MAX_LIVE_RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MIN_BACKLOG_RUN_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final long MAX_TURN_NANOS = TimeUnit.MICROSECONDS.toNanos(250);
  private static final int MAX_TURN_POLL_COUNT = 32;
  private static final int MAX_RUN_TURN_COUNT = 1024;
  private static final long MACRO_CACHE_SHARING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final EventLoop loop;
  private final ArrayDeque<Lane> liveLanes = new ArrayDeque<>();
  private final ArrayDeque<Lane> backlogLanes = new ArrayDeque<>();
  private final Map<NextStep, MacroCache> macroCaches = new HashMap<>();
  private boolean isScheduled;

  private record NextStep(long partitionId, long position) {}

  Scheduler(EventLoop loop) {
    this.loop = loop;
  }

  void add(Lane lane) {
    liveLanes.add(lane);
    if (!isScheduled) {
      isScheduled = true;
      loop.execute(this::runLanes);
    }
  }

  /** Returns the cache that another lane at this position has shared, or a new one. */
  MacroCache getMacroCache(long partitionId, long position) {
    MacroCache shared = macroCaches.get(new NextStep(partitionId, position));
    return shared != null ? shared : new MacroCache();
  }

  /** Spares the other consumers of a stateless node from repeating its turns. */
  void shareMacroCache(long partitionId, long position, MacroCache cache) {
    if (macroCaches.put(new NextStep(partitionId, position), cache) == null) {
      loop.schedule(
          MACRO_CACHE_SHARING_NANOS, () -> macroCaches.remove(new NextStep(partitionId, position)));
    }
  }

  private void runLanes() {
    long liveNanos = runTurns(liveLanes, MAX_LIVE_RUN_NANOS);
    // A backlog gets twice the live lanes' time, so that it shrinks on a busy server too.
    runTurns(backlogLanes, Math.max(MIN_BACKLOG_RUN_NANOS, 2 * liveNanos));
    isScheduled = !liveLanes.isEmpty() || !backlogLanes.isEmpty();
    if (isScheduled) {
      // A timer, unlike a queued task, lets the loop poll its sockets first.
      loop.schedule(0, this::runLanes);
    }
  }

  /** Gives turns to {@code lanes} for about {@code maxNanos}, and returns the time taken. */
  private long runTurns(ArrayDeque<Lane> lanes, long maxNanos) {
    long startNanos = loop.getMonotonicNanos();
    long nowNanos = startNanos;
    for (int turnCount = 0;
        !lanes.isEmpty() && turnCount < MAX_RUN_TURN_COUNT && nowNanos - startNanos < maxNanos;
        turnCount++) {
      Lane lane = lanes.remove();
      long turnStartNanos = nowNanos;
      int pollCount = 0;
      boolean isReady;
      do {
        isReady = lane.poll();
        nowNanos = loop.getMonotonicNanos();
      } while (isReady
          && ++pollCount < MAX_TURN_POLL_COUNT
          && nowNanos - turnStartNanos < MAX_TURN_NANOS);
      if (isReady) {
        (lane.isNew(nowNanos) ? liveLanes : backlogLanes).add(lane);
      }
    }
    return nowNanos - startNanos;
  }
}
