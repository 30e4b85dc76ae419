package dev.penstock.engine.execution;

import dev.penstock.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Shares the shard among pipelines by deficit round robin over measured time, so that many lanes or
 * a long backlog earn a pipeline no more time than one lane. Lanes that have just been woken come
 * first, and finish before the loop accepts more input: overload then merges requests upstream
 * instead of building a backlog here. Lanes with a backlog share a short period of each loop
 * iteration, so that they delay little else. Used only on the event loop.
 */
public final class Scheduler {
  private static final long MAX_RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MIN_BACKLOG_RUN_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final long QUANTUM_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  /** A longer turn was probably a pause of the whole process. */
  private static final long MAX_CHARGE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Ends a quantum even if the clock does not advance. */
  private static final long MIN_CHARGE_NANOS = TimeUnit.MICROSECONDS.toNanos(1);

  private static final int MAX_TURN_POLL_COUNT = 32;
  private static final int MAX_RUN_TURN_COUNT = 1024;

  /** Work that advances in short steps. */
  public interface Pollable {
    /** Makes at most one step of progress, and returns whether it must be polled again. */
    boolean poll();

    /** Returns whether it keeps the priority of a live lane although it has a backlog. */
    boolean isNew(long nowNanos);
  }

  /** One pipeline's part of the shard. */
  public final class Share {
    private final PipelineAccount account;
    private final LaneQueue live = new LaneQueue(this, liveQueues);
    private final LaneQueue backlog = new LaneQueue(this, backlogQueues);
    private final WriteWindow writeWindow = new WriteWindow(loop);
    private int userCount;

    /** When the backlog started to wait for its next turn. */
    private long backlogWaitStartNanos;

    private Share(String pipeline) {
      account = new PipelineAccount(pipeline);
    }

    public PipelineAccount getAccount() {
      return account;
    }

    public WriteWindow getWriteWindow() {
      return writeWindow;
    }

    /** Arranges for {@code lane}, which is not waiting for a turn, to be polled. */
    public void addLane(Pollable lane) {
      live.addLane(lane);
      if (!isScheduled) {
        isScheduled = true;
        loop.execute(Scheduler.this::runLanes);
      }
    }

    /** Ends one use that {@link #openShare} started. */
    public void close() {
      if (--userCount == 0) {
        shares.remove(account.getPipeline());
      }
    }
  }

  /** The ready lanes of one pipeline at one priority. */
  private static final class LaneQueue {
    final Share share;
    final ArrayDeque<LaneQueue> round;
    final ArrayDeque<Pollable> lanes = new ArrayDeque<>();
    long deficitNanos;
    boolean isInRound;

    LaneQueue(Share share, ArrayDeque<LaneQueue> round) {
      this.share = share;
      this.round = round;
    }

    void addLane(Pollable lane) {
      lanes.add(lane);
      if (!isInRound) {
        isInRound = true;
        deficitNanos = Math.min(deficitNanos, 0) + QUANTUM_NANOS;
        round.add(this);
      }
    }
  }

  private final EventLoop loop;
  private final Map<String, Share> shares = new TreeMap<>();
  private final ArrayDeque<LaneQueue> liveQueues = new ArrayDeque<>();
  private final ArrayDeque<LaneQueue> backlogQueues = new ArrayDeque<>();
  private final AtomicReference<@Nullable Pollable> runningLane = new AtomicReference<>();
  private boolean isScheduled;

  public Scheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the share of {@code pipeline}, which exists until each caller has closed it. */
  public Share openShare(String pipeline) {
    Share share = shares.computeIfAbsent(pipeline, Share::new);
    share.userCount++;
    return share;
  }

  public List<PipelineAccount> getAccounts() {
    return shares.values().stream().map(Share::getAccount).toList();
  }

  /** Returns the lane that is being polled, or whose poll has thrown. Thread-safe. */
  public @Nullable Pollable findRunningLane() {
    return runningLane.getAcquire();
  }

  private void runLanes() {
    long liveNanos = runRound(liveQueues, MAX_RUN_NANOS);
    // A backlog gets twice the live lanes' time, so that it shrinks on a busy server too.
    runRound(backlogQueues, Math.clamp(2 * liveNanos, MIN_BACKLOG_RUN_NANOS, MAX_RUN_NANOS));
    isScheduled = !liveQueues.isEmpty() || !backlogQueues.isEmpty();
    if (isScheduled) {
      // A timer, unlike a queued task, lets the loop poll its sockets first.
      loop.schedule(0, this::runLanes);
    }
  }

  /** Gives turns to the queues of {@code round} for about {@code maxNanos}. Returns the time. */
  private long runRound(ArrayDeque<LaneQueue> round, long maxNanos) {
    long startNanos = loop.getMonotonicNanos();
    long nowNanos = startNanos;
    for (int turnCount = 0;
        !round.isEmpty() && turnCount < MAX_RUN_TURN_COUNT && nowNanos - startNanos < maxNanos;
        turnCount++) {
      while (round.getFirst().deficitNanos <= 0) {
        round.getFirst().deficitNanos += QUANTUM_NANOS;
        round.add(round.remove());
      }
      LaneQueue queue = round.getFirst();
      nowNanos = runTurn(queue, nowNanos);
      if (queue.lanes.isEmpty()) {
        round.remove().isInRound = false;
      }
    }
    return nowNanos - startNanos;
  }

  /** Polls the first lane of {@code queue} for about one quantum, and returns the time after it. */
  private long runTurn(LaneQueue queue, long startNanos) {
    Share share = queue.share;
    Pollable lane = queue.lanes.remove();
    long nowNanos;
    int pollCount = 0;
    boolean isReady;
    runningLane.setRelease(lane);
    do {
      isReady = lane.poll();
      nowNanos = loop.getMonotonicNanos();
    } while (isReady && ++pollCount < MAX_TURN_POLL_COUNT && nowNanos - startNanos < QUANTUM_NANOS);
    runningLane.setRelease(null);
    queue.deficitNanos -= Math.clamp(nowNanos - startNanos, MIN_CHARGE_NANOS, MAX_CHARGE_NANOS);
    share.account.addShardNanos(nowNanos - startNanos);
    boolean isBacklog = queue.equals(share.backlog);
    if (isBacklog) {
      share.account.addThrottledNanos(startNanos - share.backlogWaitStartNanos);
    }
    if (isBacklog || !share.backlog.isInRound) {
      share.backlogWaitStartNanos = nowNanos;
    }
    if (isReady) {
      (lane.isNew(nowNanos) ? share.live : share.backlog).addLane(lane);
    }
    return nowNanos;
  }
}
