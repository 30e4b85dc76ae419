package dev.penstock.engine.task;

import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.state.LogState;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Aligns the barriers of a stateful junction's partitions, which share its state. A segment starts
 * only when every partition has passed its barriers in scope up to that revision, so no record sees
 * state that later logic has written. Like a predecessor, an awaited segment has closed by the
 * revision at which the waiting one opens, so waits cannot form a cycle.
 */
final class BarrierAlignment {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final LogState state;
  private final Collection<Lane> lanes;
  private final Runnable wakeLanes;

  /** The earliest barrier that a partition has yet to pass, or {@link Long#MAX_VALUE}. */
  private long pendingRevision;

  private long pendingPartitionId;
  private boolean isStale = true;

  /** Set while a lane waits. */
  private EventLoop.@Nullable Timer timer;

  /** The lowest opening revision of a segment that waits. */
  private long waitingRevision = Long.MAX_VALUE;

  private long waitStartNanos;

  BarrierAlignment(EventLoop loop, LogState state, Collection<Lane> lanes, Runnable wakeLanes) {
    this.loop = loop;
    this.state = state;
    this.lanes = lanes;
    this.wakeLanes = wakeLanes;
  }

  /** Returns whether a segment may start. Otherwise it wakes the lanes when to ask again. */
  boolean admitsSegment(long openRevision) {
    if (isStale) {
      scanLanes();
    }
    if (openRevision < pendingRevision) {
      return true;
    }
    waitingRevision = Math.min(waitingRevision, openRevision);
    if (timer == null) {
      waitStartNanos = loop.getMonotonicNanos();
      scheduleCheck(RETRY_NANOS);
    }
    return false;
  }

  /** Call it when a lane passes a barrier, and when the slice changes. */
  void onLanesChanged() {
    if (timer != null && !isStale) {
      scheduleCheck(0);
    }
    isStale = true;
  }

  @Nullable String getError() {
    return timer == null || loop.getMonotonicNanos() - waitStartNanos < REPORT_DELAY_NANOS
        ? null
        : "Later records wait until a lagging input has finished its backlog from before revision=%d: partitionId=%d"
            .formatted(pendingRevision, pendingPartitionId);
  }

  void close() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void scheduleCheck(long delayNanos) {
    close();
    timer = loop.schedule(delayNanos, this::checkWaitingLanes);
  }

  private void checkWaitingLanes() {
    scanLanes();
    if (pendingRevision <= waitingRevision) {
      scheduleCheck(RETRY_NANOS);
    } else {
      timer = null;
      waitingRevision = Long.MAX_VALUE;
      wakeLanes.run();
    }
  }

  private void scanLanes() {
    isStale = false;
    pendingRevision = Long.MAX_VALUE;
    for (Lane lane : lanes) {
      long revision = findPendingRevision(lane);
      if (revision < pendingRevision) {
        pendingRevision = revision;
        pendingPartitionId = lane.getPartitionId();
      }
    }
  }

  private long findPendingRevision(Lane lane) {
    StreamState stream = state.getStream(lane.getPartitionId());
    List<SliceItem.Segment> segments = lane.listUnfinishedSegments();
    LongStream revisions = segments.stream().mapToLong(SliceItem.Segment::alignedRevision);
    if (lane.isInSegment(stream.openRevision())
        && segments.stream()
            .noneMatch(known -> known.closed() && known.openRevision() == stream.openRevision())) {
      // Another partition's barrier can arrive before the slice.
      revisions =
          LongStream.concat(
              revisions, LongStream.of(stream.requiredRevision(), stream.keptRevision()));
    }
    return revisions
        .filter(revision -> revision > stream.barrierRevision())
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
