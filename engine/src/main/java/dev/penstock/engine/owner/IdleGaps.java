package dev.penstock.engine.owner;

import dev.penstock.core.data.Origin;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.state.CursorTable;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The ingest times of the records that followed a second without any, as far as this generation has
 * appended them. A cursor's mark has only the time of the entry before them.
 */
final class IdleGaps {
  private static final long MIN_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_GAP_COUNT = 64;

  private static final class StreamGaps {
    /** By the number of records that precede the gap. */
    final TreeMap<Long, Long> endNanosByRecordCount = new TreeMap<>();

    long lastRecordNanos;

    /** Every gap from this record count on is known. */
    long completeRecordCount;

    StreamGaps(long completeRecordCount) {
      this.completeRecordCount = completeRecordCount;
    }
  }

  private final CursorTable cursors;
  private final Map<Long, StreamGaps> gapsByPartitionId = new HashMap<>();

  IdleGaps(CursorTable cursors) {
    this.cursors = cursors;
  }

  /** Takes note of an entry with records that follows {@code previous}. */
  void addRecords(Origin origin, Mark previous) {
    StreamGaps gaps =
        gapsByPartitionId.computeIfAbsent(
            origin.partitionId(), _ -> new StreamGaps(previous.getRecordCount()));
    if (origin.ingestTimeNanos() - gaps.lastRecordNanos > MIN_GAP_NANOS) {
      TreeMap<Long, Long> ends = gaps.endNanosByRecordCount;
      ends.headMap(cursors.getSlowestMark(origin.partitionId()).orElse(previous).getRecordCount())
          .clear();
      if (ends.size() >= MAX_GAP_COUNT) {
        // A stalled cursor needs the oldest gaps, and one that keeps up needs the newest.
        gaps.completeRecordCount = ends.pollLastEntry().getKey() + 1;
      }
      ends.put(previous.getRecordCount(), origin.ingestTimeNanos());
    }
    gaps.lastRecordNanos = origin.ingestTimeNanos();
  }

  /** Returns whether {@link #getNextRecordNanos} is accurate to a second. */
  boolean coversRecord(long partitionId, long recordCount) {
    StreamGaps gaps = gapsByPartitionId.get(partitionId);
    return gaps != null
        && (recordCount >= gaps.completeRecordCount
            || gaps.endNanosByRecordCount.containsKey(recordCount));
  }

  /** Returns the ingest time of the first record after {@code mark}, or an earlier time. */
  long getNextRecordNanos(long partitionId, Mark mark) {
    StreamGaps gaps = gapsByPartitionId.get(partitionId);
    return gaps == null
        ? mark.ingestTimeNanos()
        : gaps.endNanosByRecordCount.getOrDefault(mark.getRecordCount(), mark.ingestTimeNanos());
  }
}
