package dev.penstock.engine.task;

import com.google.common.math.LongMath;
import dev.penstock.engine.clock.InputCuts;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.owner.StateAccount;
import dev.penstock.engine.state.LogState;
import dev.penstock.operator.Holder;
import dev.penstock.operator.Junction;
import dev.penstock.runtime.EventLoop;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Asks a junction's idle partitions for heartbeats, which are entries without records, while the
 * junction has state that depends on time.
 */
final class HeartbeatScheduler {
  private static final int OVERDUE_DIVISOR = 8;
  static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Each heartbeat costs two log entries, so a round over many partitions is made less often. */
  private static final long ROUND_NANOS_PER_LANE = TimeUnit.MILLISECONDS.toNanos(2);

  private final EventLoop loop;
  private final LogState state;
  private final StateAccount account;
  private final long ownStreamId;
  private final Collection<Lane> lanes;
  private final InputCuts cuts;
  private final HeartbeatRetries retries;

  /** Each partition's next record number when heartbeats were last requested. */
  private Map<Long, Long> recordNumbers = Map.of();

  /** The partitions whose latest heartbeat emitted windows. They do not wait for the next round. */
  private final Set<Long> sweepingPartitionIds = new HashSet<>();

  /** The ingest time that a window waits for, or {@link Long#MAX_VALUE}. */
  private long dueNanos = Long.MAX_VALUE;

  /** When {@link #timer} fires, in monotonic time. */
  private long timerNanos;

  /**
   * Limits the interval, and doubles with each round. Only a sweep shows a new primary the windows
   * that its predecessor has deferred.
   */
  private long maxIntervalNanos;

  private long nextRoundNanos;
  private long stateId;
  private EventLoop.@Nullable Timer timer;

  private @Nullable Junction junction;

  /** {@code progress} returns the ingest time up to which a lane has read. */
  HeartbeatScheduler(
      LogLinks links,
      ServingLog log,
      Collection<Lane> lanes,
      InputCuts cuts,
      ToLongFunction<Lane> progress) {
    this.lanes = lanes;
    this.cuts = cuts;
    loop = links.getLoop();
    state = log.getWriter().getState();
    account = log.getStateAccount();
    ownStreamId = log.getLogId();
    nextRoundNanos = loop.getMonotonicNanos();
    maxIntervalNanos =
        state.getStream(ownStreamId).barrierRevision() > 0 ? MIN_INTERVAL_NANOS : Long.MAX_VALUE;
    retries = new HeartbeatRetries(links, this::listClocklessLanes, progress);
  }

  /** Requests heartbeats for the state {@code currentStateId}, until that needs no more. */
  void start(Junction current, long currentStateId) {
    junction = current;
    stateId = currentStateId;
    if (timer == null) {
      scheduleRequests(current);
    }
  }

  /** Call it when a lane reaches or passes a barrier. */
  void onLanesChanged() {
    if (timer != null
        && timerNanos - loop.getMonotonicNanos() > MIN_INTERVAL_NANOS
        && state.getStream(ownStreamId).holdsOlderRows()) {
      setTimer(MIN_INTERVAL_NANOS);
    }
  }

  /** Requests heartbeats early if a window waits for every partition to reach {@code timeNanos}. */
  void requestTime(long timeNanos) {
    dueNanos = timeNanos;
    if (timeNanos != Long.MAX_VALUE
        && timer != null
        && getDueDelayNanos() < timerNanos - loop.getMonotonicNanos()) {
      setTimer(getDueDelayNanos());
    }
  }

  /**
   * Requests the next heartbeats early, because the last one emitted windows and more may be due.
   */
  void continueSweep(long partitionId) {
    sweepingPartitionIds.add(partitionId);
    setTimer(SWEEP_INTERVAL_NANOS);
  }

  void close() {
    cancelTimer();
    retries.close();
  }

  static long getIntervalNanos(Junction current) {
    return Junction.getHeartbeatIntervalNanos(current.getTimeoutNanos());
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private List<Lane> listClocklessLanes() {
    return lanes.stream()
        .filter(lane -> lane.hasInput() && !state.getStream(lane.getPartitionId()).hasClock())
        .toList();
  }

  private boolean holdsRecords(Junction current) {
    Holder holder = current.getHolder();
    return holder != null
        && holder.holdsRecords(new Junction.StateContext(state.getStore(), stateId, 0));
  }

  private void scheduleRequests(Junction current) {
    // Only a request lets a full log upstream pass what releases the rows of an older revision.
    long intervalNanos =
        state.getStream(ownStreamId).holdsOlderRows()
            ? MIN_INTERVAL_NANOS
            : Math.min(maxIntervalNanos, getIntervalNanos(current));
    setTimer(
        dueNanos == Long.MAX_VALUE ? intervalNanos : Math.min(intervalNanos, getDueDelayNanos()));
  }

  /** Backs off while a window is overdue, because an input may be unreachable. */
  private long getDueDelayNanos() {
    long remainingNanos = dueNanos - loop.getEpochNanos();
    return remainingNanos > 0
        ? Math.max(remainingNanos, SWEEP_INTERVAL_NANOS)
        : Math.clamp(-remainingNanos / OVERDUE_DIVISOR, SWEEP_INTERVAL_NANOS, MIN_INTERVAL_NANOS);
  }

  private void setTimer(long delayNanos) {
    cancelTimer();
    timerNanos = loop.getMonotonicNanos() + delayNanos;
    timer = loop.schedule(delayNanos, this::requestHeartbeats);
  }

  private void requestHeartbeats() {
    timer = null;
    long delayNanos = nextRoundNanos - loop.getMonotonicNanos();
    if (delayNanos > 0) {
      lanes.stream()
          .filter(lane -> sweepingPartitionIds.contains(lane.getPartitionId()))
          .forEach(Lane::requestHeartbeat);
      setTimer(delayNanos);
    } else {
      startRound();
    }
    sweepingPartitionIds.clear();
  }

  /** Requests a heartbeat from every idle partition. */
  private void startRound() {
    nextRoundNanos =
        loop.getMonotonicNanos()
            + Math.min(lanes.size() * ROUND_NANOS_PER_LANE, MIN_INTERVAL_NANOS);
    Map<Long, Long> previous = recordNumbers;
    recordNumbers = new HashMap<>();
    for (Lane lane : lanes) {
      recordNumbers.put(
          lane.getPartitionId(), state.getStream(lane.getPartitionId()).head().nextRecordNumber());
    }
    retries.stop();
    // Without new records the state does not grow, so only open windows and a large state need the
    // time.
    if (junction == null
        || (recordNumbers.equals(previous)
            && !account.isLarge()
            && !state.getStoreTasks().isLent()
            && !holdsRecords(junction))) {
      return;
    }
    for (Lane lane : lanes) {
      long partitionId = lane.getPartitionId();
      if (!state.getStream(partitionId).hasClock()
          || Objects.equals(recordNumbers.get(partitionId), previous.get(partitionId))) {
        lane.requestHeartbeat();
      }
    }
    if (junction.hasWindow()) {
      retries.start();
    }
    cuts.requestCuts();
    maxIntervalNanos = LongMath.saturatedMultiply(maxIntervalNanos, 2);
    scheduleRequests(junction);
  }
}
