package dev.penstock.engine.clock;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Bounds the difference between one partition's ingest time and the local monotonic time. */
public final class ClockOffset {
  private static final int MAX_STEP_COUNT = 16;

  /** By the monotonic time of each forward step, the upper bound before it. Both ascend. */
  private final NavigableMap<Long, Long> offsetsBeforeSteps = new TreeMap<>();

  /** The bounds before each forward step, by the lowest ingest time that can follow it. */
  private final NavigableMap<Long, ClockOffset> earlierOffsets = new TreeMap<>();

  private long minNanos;
  private long maxNanos;
  private long readingNanos;

  /** The partition had {@code timeNanos} between the two monotonic times. */
  public ClockOffset(long timeNanos, long sentNanos, long receivedNanos) {
    minNanos = timeNanos - receivedNanos;
    maxNanos = timeNanos - sentNanos;
    readingNanos = receivedNanos;
  }

  private ClockOffset(ClockOffset original) {
    minNanos = original.minNanos;
    maxNanos = original.maxNanos;
    readingNanos = original.readingNanos;
  }

  /** Returns the bounds that applied when the partition had the ingest time {@code timeNanos}. */
  ClockOffset getOffsetAt(long timeNanos) {
    Map.Entry<Long, ClockOffset> earlier = earlierOffsets.higherEntry(timeNanos);
    return earlier == null ? this : earlier.getValue();
  }

  /**
   * Narrows the bounds by a later reading, or replaces them if the offset has changed. Returns
   * whether the clock has stepped forward.
   */
  public boolean addReading(ClockOffset next) {
    boolean hasStepped = next.minNanos - maxNanos > ClockLeads.TOLERANCE_NANOS;
    if (hasStepped) {
      earlierOffsets.put(readingNanos + next.minNanos, new ClockOffset(this));
      if (earlierOffsets.size() > MAX_STEP_COUNT) {
        earlierOffsets.pollFirstEntry();
      }
      offsetsBeforeSteps.values().removeIf(offsetNanos -> offsetNanos >= maxNanos);
      offsetsBeforeSteps.put(next.readingNanos, maxNanos);
      if (offsetsBeforeSteps.size() > MAX_STEP_COUNT) {
        long lowestNanos = offsetsBeforeSteps.pollFirstEntry().getValue();
        offsetsBeforeSteps.put(offsetsBeforeSteps.firstKey(), lowestNanos);
      }
      maxNanos = next.maxNanos;
    } else {
      maxNanos = Math.clamp(maxNanos, next.minNanos, next.maxNanos);
    }
    long decayNanos = (next.readingNanos - readingNanos) / ClockLeads.DECAY_DIVISOR;
    minNanos = Math.clamp(minNanos - decayNanos, next.minNanos, maxNanos);
    readingNanos = next.readingNanos;
    return hasStepped;
  }

  /** Returns the monotonic time at which the partition had the ingest time {@code timeNanos}. */
  private long toMonotonicNanos(long timeNanos) {
    return timeNanos - minNanos;
  }

  /** Returns an upper bound on the lowest offset that the partition has had since that time. */
  long getLowestNanos(long sinceMonotonicNanos) {
    Map.Entry<Long, Long> step = offsetsBeforeSteps.higherEntry(sinceMonotonicNanos);
    return step == null ? maxNanos : Math.min(maxNanos, step.getValue());
  }

  /**
   * Returns the ingest time {@code timeNanos} without its lead over the slowest of {@code bases}.
   */
  public long subtractLead(long timeNanos, List<ClockOffset> bases) {
    long baseNanos = minNanos;
    for (ClockOffset base : bases) {
      baseNanos = Math.min(baseNanos, base.getLowestNanos(toMonotonicNanos(timeNanos)));
    }
    long leadNanos = minNanos - baseNanos;
    if (timeNanos == 0 || leadNanos <= ClockLeads.TOLERANCE_NANOS) {
      return timeNanos;
    }
    // A lead decays, so it was greater at an entry that lags.
    long lagNanos = Math.max(0, readingNanos - toMonotonicNanos(timeNanos));
    return timeNanos - leadNanos - lagNanos / (ClockLeads.DECAY_DIVISOR - 1);
  }

  /** Returns those of {@code offsets} that can be the lowest since some time. */
  public static List<ClockOffset> selectBases(Collection<ClockOffset> offsets) {
    return Stream.concat(
            offsets.stream().filter(offset -> !offset.offsetsBeforeSteps.isEmpty()),
            offsets.stream().min(Comparator.comparingLong(offset -> offset.maxNanos)).stream())
        .toList();
  }
}
