package dev.penstock.engine.clock;

import dev.penstock.core.data.Origin;
import dev.penstock.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Estimates how far each partition's ingest time is ahead, from entries that seem to come from the
 * future. Such a partition would otherwise appear to be read further than it is. The estimate only
 * lowers progress, so a wrong one can delay a window but not complete it early.
 */
public final class ClockLeads {
  static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * An ingest time that is ahead of its server's clock loses a hundredth of the time that passes.
   */
  static final int DECAY_DIVISOR = 100;

  /**
   * At the ingest time {@code timeNanos}, that was at least {@code offsetNanos} after the monotonic
   * time.
   */
  private record Sample(long timeNanos, long offsetNanos) {}

  private final EventLoop loop;
  private final Map<Long, Sample> samples = new HashMap<>();

  /** The offset of a correct clock. */
  private long baseOffsetNanos;

  /** How far the fastest partition is ahead of the local clock. */
  private long maxLeadNanos;

  public ClockLeads(EventLoop loop) {
    this.loop = loop;
  }

  public void observeEntry(Origin origin) {
    long timeNanos = origin.ingestTimeNanos();
    samples.merge(
        origin.partitionId(),
        new Sample(timeNanos, timeNanos - loop.getMonotonicNanos()),
        (previous, next) ->
            new Sample(
                timeNanos,
                Math.max(
                    next.offsetNanos,
                    previous.offsetNanos - (timeNanos - previous.timeNanos) / DECAY_DIVISOR)));
  }

  /** If all of {@code partitionIds} are ahead, the local clock counts as behind. */
  public void updateBase(Set<Long> partitionIds) {
    samples.keySet().retainAll(partitionIds);
    long localNanos = loop.getEpochNanos() - loop.getMonotonicNanos();
    baseOffsetNanos =
        Math.max(
            localNanos,
            samples.values().stream().mapToLong(Sample::offsetNanos).min().orElse(localNanos));
    maxLeadNanos =
        samples.values().stream().mapToLong(Sample::offsetNanos).reduce(localNanos, Math::max)
            - localNanos;
  }

  /**
   * Returns the local time at which the fastest partition has the ingest time {@code timeNanos}.
   */
  public long toLocalTime(long timeNanos) {
    return maxLeadNanos > TOLERANCE_NANOS ? timeNanos - maxLeadNanos : timeNanos;
  }

  /** Returns the partition's ingest time {@code timeNanos} without its lead. */
  public long correctTime(long partitionId, long timeNanos) {
    Sample sample = samples.get(partitionId);
    long leadNanos = sample == null ? 0 : sample.offsetNanos - baseOffsetNanos;
    return leadNanos > TOLERANCE_NANOS ? timeNanos - leadNanos : timeNanos;
  }
}
