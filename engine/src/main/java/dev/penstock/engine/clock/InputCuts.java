package dev.penstock.engine.clock;

import dev.penstock.core.Backoff;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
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

  /** Beyond this many cuts of one partition, every second one is dropped. */
  private static final int MAX_CUT_COUNT = 1024;

  /**
   * How far a lane has read its partition.
   *
   * @param connectedNanos the time of the barrier that has connected it, or 0 before that
   */
  public record Progress(
      long partitionId, long timeNanos, long nextRecordNumber, long connectedNanos) {}

  private record Cut(long floorNanos, LogResponse.Head head) {}

  private static final class Input {
    final List<Cut> cuts = new ArrayList<>();
    @Nullable HeadRequest request;
    long requestFloorNanos;
    long headNanos;
    long connectedNanos;
    long confirmedNanos;
    boolean hasResponded;
  }

  private final LogLinks links;
  private final Supplier<List<Progress>> lanes;
  private final LongSupplier floor;
  private final Runnable onCut;
  private final Map<Long, Input> inputs = new TreeMap<>();
  private EventLoop.@Nullable Timer timer;
  private long timerNanos;
  private long nextRoundNanos;
  private long intervalNanos = INTERVAL.minNanos();
  private long lastFloorNanos;

  /**
   * Creates an instance that sends nothing before {@link #updateInputs}.
   *
   * @param lanes returns no element while the task compares no times
   * @param floor returns the lowest {@link #getFloorNanos} of all tasks that can share a key
   */
  public InputCuts(
      LogLinks links, Supplier<List<Progress>> lanes, LongSupplier floor, Runnable onCut) {
    this.links = links;
    this.lanes = lanes;
    this.floor = floor;
    this.onCut = onCut;
    nextRoundNanos = links.getLoop().getMonotonicNanos();
  }

  /** Starts to take cuts of the new lanes, and stops for those that have ended. */
  public void updateInputs() {
    Set<Long> endedIds = new TreeSet<>(inputs.keySet());
    for (Progress lane : lanes.get()) {
      Input input = inputs.computeIfAbsent(lane.partitionId, _ -> new Input());
      if (!endedIds.remove(lane.partitionId)) {
        scheduleRound(0);
      }
      if (lane.connectedNanos != 0 && lane.connectedNanos != input.connectedNanos) {
        // Earlier floors did not cover this partition, whose clock may be behind them.
        lowerFloors(lane.connectedNanos);
      }
      input.connectedNanos = lane.connectedNanos;
    }
    endedIds.forEach(this::removeInput);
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
      Input input = inputs.get(lane.partitionId);
      if (lane.connectedNanos != 0) {
        floorNanos =
            Math.min(floorNanos, Math.max(lane.timeNanos, input == null ? 0 : input.headNanos));
      }
    }
    return floorNanos;
  }

  /** Returns the floor of the last cut that {@code lane} has passed, or 0. */
  public long getConfirmedNanos(Progress lane) {
    Input input = inputs.get(lane.partitionId);
    if (input == null) {
      return 0;
    }
    while (!input.cuts.isEmpty() && hasPassed(lane, input.cuts.getFirst().head)) {
      input.confirmedNanos = Math.max(input.confirmedNanos, input.cuts.removeFirst().floorNanos);
    }
    return input.confirmedNanos;
  }

  public void close() {
    List.copyOf(inputs.keySet()).forEach(this::removeInput);
    if (timer != null) {
      timer.cancel();
    }
  }

  private static boolean hasPassed(Progress lane, LogResponse.Head head) {
    return lane.nextRecordNumber >= head.nextRecordNumber() || lane.timeNanos > head.timeNanos();
  }

  private void removeInput(long partitionId) {
    HeadRequest request = Objects.requireNonNull(inputs.remove(partitionId)).request;
    if (request != null) {
      request.cancel();
    }
  }

  private void lowerFloors(long maxNanos) {
    for (Input input : inputs.values()) {
      input.confirmedNanos = Math.min(input.confirmedNanos, maxNanos);
      input.requestFloorNanos = Math.min(input.requestFloorNanos, maxNanos);
      input.cuts.replaceAll(cut -> new Cut(Math.min(cut.floorNanos, maxNanos), cut.head));
    }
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
    if (floorNanos != 0 && floorNanos < lastFloorNanos) {
      // Another task has connected a partition whose clock is behind.
      lowerFloors(floorNanos);
    }
    lastFloorNanos = floorNanos == 0 ? lastFloorNanos : floorNanos;
    inputs.forEach((partitionId, input) -> {
      if (input.request == null) {
        input.requestFloorNanos = floorNanos;
        input.request = new HeadRequest(links, partitionId, false, head -> addCut(input, head));
      }
    });
    if (!inputs.isEmpty()) {
      intervalNanos = INTERVAL.getNextDelayNanos(intervalNanos);
      scheduleRound(intervalNanos);
    }
  }

  private void addCut(Input input, LogResponse.Head head) {
    input.request = null;
    List<Cut> cuts = input.cuts;
    if (!cuts.isEmpty() && cuts.getLast().head.timeNanos() == head.timeNanos()) {
      input.requestFloorNanos = Math.max(input.requestFloorNanos, cuts.removeLast().floorNanos);
    }
    for (int index = cuts.size() < MAX_CUT_COUNT ? 0 : cuts.size() - 1; index > 0; index -= 2) {
      cuts.remove(index);
    }
    cuts.add(new Cut(input.requestFloorNanos, head));
    long previousNanos = input.headNanos;
    // The floor of a stream without a clock decreases if it gains an input whose clock is behind.
    input.headNanos = head.floorNanos() == Long.MAX_VALUE ? 0 : head.floorNanos();
    if (input.headNanos > previousNanos) {
      intervalNanos = INTERVAL.minNanos();
      scheduleRound(input.hasResponded ? intervalNanos : HEARTBEAT_DELAY_NANOS);
    }
    input.hasResponded = true;
    onCut.run();
  }
}
