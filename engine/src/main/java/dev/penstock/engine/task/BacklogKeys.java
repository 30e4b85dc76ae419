package dev.penstock.engine.task;

import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.execution.Scheduler;
import dev.penstock.engine.feed.KeyScan;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.protocol.RecordKeys;
import dev.penstock.engine.state.LogState;
import dev.penstock.engine.transfer.RemainingInput;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which records share no state with the backlog of a junction's lane. State is per key, so
 * a record whose key that backlog lacks has the same result before and after it.
 */
final class BacklogKeys implements RemainingInput {
  /** A lane that is not paused mostly finishes its backlog sooner. */
  private static final long SCAN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Wait(long startNanos, long revision) {}

  private final TaskContext context;
  private final long taskId;
  private final LogState state;
  private final Collection<Lane> lanes;
  private final Scheduler.Share share;
  private final Runnable onScanned;
  private final Map<Long, Wait> waitsByPartitionId = new HashMap<>();
  private final Map<Long, KeyScan> scansByPartitionId = new TreeMap<>();

  BacklogKeys(
      TaskContext context,
      ServingLog log,
      Collection<Lane> lanes,
      Scheduler.Share share,
      Runnable onScanned) {
    this.context = context;
    this.lanes = lanes;
    this.share = share;
    this.onScanned = onScanned;
    taskId = log.getLogId();
    state = log.getWriter().getState();
  }

  @Override
  public boolean hasInput() {
    return lanes.stream().anyMatch(Lane::hasInput);
  }

  @Override
  public boolean isIndependentOf(RecordKeys keys) {
    boolean isIndependent = true;
    for (Lane lane : lanes) {
      if (lane.hasInput()) {
        List<SliceItem.Segment> segments = lane.listUnfinishedSegments();
        isIndependent &=
            !segments.isEmpty()
                && lane.isDisconnected()
                && (hasEndedInputAt(segments.getLast().closeRevision())
                    || !needsHorizon(lane, segments.getLast().closeRevision(), null))
                && isIndependentOf(lane, segments.getLast().closeRevision(), keys);
      }
    }
    return isIndependent;
  }

  /**
   * Returns whether the records of {@code lane} from before {@code revision} are known to share no
   * state with {@code keys}. Until they are scanned, the caller must ask again periodically.
   */
  boolean isIndependentOf(Lane lane, long revision, RecordKeys keys) {
    // A window or a sort can update the state of any key that it holds.
    boolean hasOwnStream = state.getStream(taskId).barrierRevision() > 0;
    KeyScan scan =
        !hasOwnStream && separatesStateByKey(lane, revision, keys)
            ? findScan(lane, revision)
            : null;
    return scan != null && scan.excludesKeys(revision, keys);
  }

  /**
   * Returns whether {@code later} could read entries that have expired in the segments of {@code
   * lane} before {@code revision}. Only a lane that closes such a segment records that expiry.
   *
   * @param later null if it is unknown
   */
  boolean needsHorizon(Lane lane, long revision, @Nullable Program later) {
    for (SliceItem.Segment segment : lane.listUnfinishedSegments()) {
      if (segment.openRevision() < revision) {
        Program program = context.programs().find(segment.signature(), onScanned);
        if (program == null || program.mayExpireStateBefore(later)) {
          return true;
        }
      }
      if (segment.omittedRevision() != 0) {
        return true;
      }
    }
    return false;
  }

  private boolean hasEndedInputAt(long revision) {
    return state.getStreams().stream()
        .anyMatch(stream -> stream.openRevision() == 0 && stream.barrierRevision() >= revision);
  }

  /** Drops the keys of the backlogs that have ended. */
  void onLanesChanged() {
    if (waitsByPartitionId.isEmpty()) {
      return;
    }
    Set<Long> partitionIds =
        lanes.stream().filter(Lane::hasInput).map(Lane::getPartitionId).collect(Collectors.toSet());
    waitsByPartitionId
        .entrySet()
        .removeIf(wait -> {
          StreamState stream = state.getStream(wait.getKey());
          long revision = wait.getValue().revision;
          boolean hasEnded =
              !partitionIds.contains(wait.getKey())
                  || (stream.barrierRevision() >= revision
                      && !stream.head().holdsRowsBefore(revision));
          KeyScan scan = hasEnded ? scansByPartitionId.remove(wait.getKey()) : null;
          if (scan != null) {
            scan.close();
          }
          return hasEnded;
        });
  }

  void close() {
    scansByPartitionId.values().forEach(KeyScan::close);
  }

  /** Two programs with a {@code deduplicate} must both compare the key, in the same field. */
  private boolean separatesStateByKey(Lane lane, long revision, RecordKeys keys) {
    String field = keys.stateKeyField();
    if ("".equals(field)) {
      return true;
    }
    for (SliceItem.Segment segment : lane.listUnfinishedSegments()) {
      if (segment.omittedRevision() != 0) {
        return false;
      }
      if (segment.openRevision() < revision) {
        Program program = context.programs().find(segment.signature(), onScanned);
        String other = program == null ? null : program.findStateKeyField();
        if (other == null || !(other.isEmpty() || other.equals(field))) {
          return false;
        }
      }
    }
    return true;
  }

  private @Nullable KeyScan findScan(Lane lane, long revision) {
    long partitionId = lane.getPartitionId();
    long nowNanos = context.loop().getMonotonicNanos();
    Wait wait =
        waitsByPartitionId.merge(
            partitionId,
            new Wait(nowNanos, revision),
            (first, _) -> new Wait(first.startNanos, Math.max(first.revision, revision)));
    return scansByPartitionId.computeIfAbsent(
        partitionId,
        _ -> {
          Mark start =
              lane.isPaused() || nowNanos - wait.startNanos >= SCAN_DELAY_NANOS
                  ? findStart(lane)
                  : null;
          return start == null
              ? null
              : new KeyScan(context.feeds(), taskId, partitionId, start, share, onScanned);
        });
  }

  /** Returns a mark in the partition's log up to which this log has the lane's records. */
  private @Nullable Mark findStart(Lane lane) {
    long position = state.getStream(lane.getPartitionId()).head().position();
    Mark read = lane.findPartitionLogMark();
    if (read != null && read.position() <= position) {
      return read;
    }
    long offset = Mark.getEntryOffset(position);
    return position == Mark.getPosition(offset) ? new Mark(position, offset + 1, 0, 0, 0, 0) : null;
  }
}
