package dev.penstock.engine.clock;

/**
 * The earliest and the latest ingest time among the last committed entries of ingestors'
 * partitions.
 */
public record HeadTimes(long earliestNanos, long latestNanos) {
  /** Those of no partition. */
  static final HeadTimes EMPTY = new HeadTimes(Long.MAX_VALUE, 0);

  HeadTimes merge(HeadTimes other) {
    return new HeadTimes(
        Math.min(earliestNanos, other.earliestNanos), Math.max(latestNanos, other.latestNanos));
  }
}
