package dev.penstock.engine.clock;

import dev.penstock.core.Backoff;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.link.RepeatedRequest;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Relates the progress of a task's input partitions by causality, so their clocks may differ by any
 * amount.
 *
 * <p>The <i>floor</i> is a time that all partitions have committed, so every entry up to it exists.
 * A <i>cut</i> is a partition's head, requested after a floor was known. A lane that has passed the
 * cut has read every record that its partition had acknowledged before any entry up to that floor.
 */
public final class InputCuts {
  /** Cuts are also taken while the lanes stand still, so that their backlog has some. */
  private static final Backoff INTERVAL = Backoff.ofMillis(1_000, 30_000);

  /** The time that requested heartbeats usually need to raise the floor. */
  private static final long HEARTBEAT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** A round over many partitions is made less often. */
  private static final long ROUND_NANOS_PER_INPUT = TimeUnit.MILLISECONDS.toNanos(2);

  /**
   * How far a lane has read its partition.
   *
   * @param connectedNanos the time of the barrier that has connected it, or 0 before that
   */
  public record Progress(
      long partitionId, long timeNanos, long nextRecordNumber, long connectedNanos) {}

  private final LogLinks links;
  private final Supplier<List<Progress>> lanes;
  private final LongSupplier floor;
  private final Runnable onCut;
  private final CutWriter writer;
  private final Map<Long, CutInput> inputs = new TreeMap<>();
  private EventLoop.@Nullable Timer timer;
  private long timerNanos;
  private long nextRoundNanos;
  private long intervalNanos = INTERVAL.minNanos();
  private boolean isRestored;

  /**
   * Creates an instance that sends nothing before {@link #updateInputs}.
   *
   * @param lanes returns no element while the task compares no times
   * @param floor returns the lowest {@link #getFloorNanos} of all tasks that can share a key
   */
  public InputCuts(
      LogLinks links,
      LogWriter log,
      Supplier<List<Progress>> lanes,
      LongSupplier floor,
      Runnable onCut) {
    this.links = links;
    this.lanes = lanes;
    this.floor = floor;
    this.onCut = onCut;
    writer = new CutWriter(links.getLoop(), log);
    nextRoundNanos = links.getLoop().getMonotonicNanos();
  }

  /** Starts to take cuts of the new lanes, and stops for those that have ended. */
  public void updateInputs() {
    List<Progress> current = lanes.get();
    if (!isRestored && !current.isEmpty()) {
      restoreCuts();
    }
    Set<Long> endedIds = new TreeSet<>(inputs.keySet());
    long maxFloorNanos = Long.MAX_VALUE;
    for (Progress lane : current) {
      CutInput input = inputs.computeIfAbsent(lane.partitionId, _ -> new CutInput());
      if (!endedIds.remove(lane.partitionId)) {
        scheduleRound(0);
      }
      if (lane.connectedNanos != 0 && lane.connectedNanos != input.connectedNanos) {
        // Earlier floors did not cover this partition, whose clock may be behind them.
        maxFloorNanos = Math.min(maxFloorNanos, lane.connectedNanos);
      }
      input.connectedNanos = lane.connectedNanos;
    }
    endedIds.forEach(id -> Objects.requireNonNull(inputs.remove(id)).cancelRequest());
    if (maxFloorNanos != Long.MAX_VALUE) {
      lowerFloors(maxFloorNanos);
    }
  }

  /**
   * Confirms no time until new cuts have been taken. Call it before the first row of an ingestor
   * that is no input of the task itself, because the earlier floors may be ahead of its clock.
   */
  public void discardCuts() {
    updateInputs();
    isRestored = true;
    for (CutInput input : inputs.values()) {
      input.cancelRequest();
      input.cuts.clear();
      input.head = null;
    }
    lowerFloors(0);
    scheduleRound(0);
  }

  /** Takes cuts once the heartbeats that the caller has just requested should have arrived. */
  public void requestCuts() {
    if (!inputs.isEmpty()) {
      scheduleRound(HEARTBEAT_DELAY_NANOS);
    }
  }

  /** Returns a time that the partitions of all connected lanes have committed. */
  public long getFloorNanos() {
    long floorNanos = Long.MAX_VALUE;
    for (Progress lane : lanes.get()) {
      CutInput input = inputs.get(lane.partitionId);
      if (lane.connectedNanos != 0) {
        floorNanos = Math.min(floorNanos, input == null ? 0 : input.getFloorNanos(lane));
      }
    }
    return floorNanos;
  }

  /**
   * Returns a time that only a cut which is yet to be requested can confirm, or {@link
   * Long#MAX_VALUE} if the cuts of an earlier primary are not known yet.
   */
  public long getNextCutNanos() {
    return isRestored
        ? inputs.values().stream().mapToLong(CutInput::getMaxFloorNanos).max().orElse(0) + 1
        : Long.MAX_VALUE;
  }

  /** Returns the floor of the last cut that {@code lane} has passed, or 0. */
  public long getConfirmedNanos(Progress lane) {
    CutInput input = inputs.get(lane.partitionId);
    return input == null ? 0 : input.passCuts(lane);
  }

  public void close() {
    inputs.values().forEach(CutInput::cancelRequest);
    inputs.clear();
    if (timer != null) {
      timer.cancel();
    }
  }

  private void restoreCuts() {
    isRestored = true;
    StateUpdate.StoredCuts stored = writer.readCuts();
    stored
        .connectionTimesByInputId()
        .forEach((id, timeNanos) ->
            inputs.computeIfAbsent(id, _ -> new CutInput()).connectedNanos = timeNanos);
    stored
        .cuts()
        .forEach(cut -> inputs.computeIfAbsent(cut.inputId(), _ -> new CutInput()).cuts.add(cut));
    scheduleRound(0);
  }

  private void lowerFloors(long maxNanos) {
    inputs.values().forEach(input -> input.lowerFloors(maxNanos));
    writer.onFloorsLowered(inputs);
  }

  private void scheduleRound(long delayNanos) {
    long nowNanos = links.getLoop().getMonotonicNanos();
    long dueNanos = nowNanos + Math.max(delayNanos, nextRoundNanos - nowNanos);
    if (timer != null) {
      if (timerNanos - dueNanos <= 0) {
        return;
      }
      timer.cancel();
    }
    timerNanos = dueNanos;
    timer = links.getLoop().schedule(dueNanos - nowNanos, this::runRound);
  }

  private void runRound() {
    updateInputs();
    timer = null;
    nextRoundNanos =
        links.getLoop().getMonotonicNanos()
            + Math.min(inputs.size() * ROUND_NANOS_PER_INPUT, INTERVAL.minNanos());
    long knownNanos = floor.getAsLong();
    long floorNanos = knownNanos == Long.MAX_VALUE ? 0 : knownNanos;
    lanes.get().forEach(this::getConfirmedNanos);
    writer.appendDueCuts(inputs);
    inputs.forEach((partitionId, input) -> {
      if (input.request == null) {
        input.requestFloorNanos = floorNanos;
        input.request =
            new RepeatedRequest(
                links,
                partitionId,
                id -> new LogRequest.ReadHead(partitionId, id, false),
                head -> addCut(input, (LogResponse.Head) head));
      }
    });
    if (!inputs.isEmpty()) {
      intervalNanos = INTERVAL.getNextDelayNanos(intervalNanos);
      scheduleRound(intervalNanos);
    }
  }

  private void addCut(CutInput input, LogResponse.Head head) {
    LogResponse.Head previous = input.head;
    input.addCut(head);
    if (previous == null || head.floorNanos() > previous.floorNanos()) {
      intervalNanos = INTERVAL.minNanos();
      scheduleRound(previous == null ? HEARTBEAT_DELAY_NANOS : intervalNanos);
    }
    onCut.run();
  }
}
