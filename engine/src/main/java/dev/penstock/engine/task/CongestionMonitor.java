package dev.penstock.engine.task;

import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Asks a partition for fewer and larger entries while many of its lanes wait for the shard. Every
 * entry costs each lane one step whatever its size, so lanes that have fallen behind small entries
 * would otherwise stay behind. Used only on the event loop.
 */
final class CongestionMonitor {
  private static final int MIN_READY_LANE_COUNT = 16;

  /** A smaller fraction of a partition's lanes catches up without delaying the others. */
  private static final int MIN_READY_LANE_DIVISOR = 4;

  /** The requested interval is this fraction of the time that the congestion has lasted. */
  private static final int INTERVAL_DIVISOR = 4;

  private static final long CHECK_INTERVAL_NANOS = LogRequest.PaceEntries.DURATION_NANOS / 2;

  /** The lanes of one partition on this server. */
  final class PartitionLanes {
    private final Set<Lane> lanes = new LinkedHashSet<>();
    private int readyCount;
    private long congestionStartNanos;
    private boolean isCongested;
    private boolean isCheckScheduled;

    /** Counts lanes that have entered or left the scheduler's queues. */
    void addReadyLanes(int deltaCount) {
      readyCount += deltaCount;
      boolean wasCongested = isCongested;
      isCongested =
          readyCount >= Math.max(MIN_READY_LANE_COUNT, lanes.size() / MIN_READY_LANE_DIVISOR);
      if (isCongested && !wasCongested) {
        congestionStartNanos = loop.getMonotonicNanos();
        scheduleCheck();
      }
    }

    void removeLane(Lane lane) {
      if (lanes.remove(lane) && lanes.isEmpty()) {
        lanesByPartition.remove(lane.getPartitionId());
      }
    }

    private void scheduleCheck() {
      if (!isCheckScheduled) {
        isCheckScheduled = true;
        loop.schedule(CHECK_INTERVAL_NANOS, this::checkCongestion);
      }
    }

    private void checkCongestion() {
      isCheckScheduled = false;
      if (!isCongested) {
        return;
      }
      long durationNanos = loop.getMonotonicNanos() - congestionStartNanos;
      if (durationNanos >= CHECK_INTERVAL_NANOS) {
        lanes.stream()
            .filter(Lane::hasReaders)
            .findFirst()
            .ifPresent(lane -> lane.requestPacing(durationNanos / INTERVAL_DIVISOR));
      }
      scheduleCheck();
    }
  }

  private final EventLoop loop;
  private final Map<Long, PartitionLanes> lanesByPartition = new HashMap<>();

  CongestionMonitor(EventLoop loop) {
    this.loop = loop;
  }

  PartitionLanes addLane(long partitionId, Lane lane) {
    PartitionLanes group = lanesByPartition.computeIfAbsent(partitionId, _ -> new PartitionLanes());
    group.lanes.add(lane);
    return group;
  }
}
