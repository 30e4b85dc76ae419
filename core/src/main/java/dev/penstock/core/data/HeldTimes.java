package dev.penstock.core.data;

/**
 * The event times that are still to come in a stream. They cover the rows of an entry, and all that
 * a {@code window} or {@code sort} upstream holds of the records up to the entry's ingest time.
 *
 * @param spans the intervals of those windows, and the times of those sorted records
 * @param ends the {@code windowEnd} of those windows, and the times of those sorted records
 * @param oldestArrivalNanos a lower bound of the ingest times at which those sorted records reached
 *     their {@code sort}, or 0 if there is none
 * @param clockStepEndNanos the end of the latest forward step of a clock upstream, or 0. While the
 *     stream's time is before it, a row's ingest time can include a step that the stream lacks
 */
public record HeldTimes(
    TimeRanges spans, TimeRanges ends, long oldestArrivalNanos, long clockStepEndNanos) {
  public static final HeldTimes NONE = new HeldTimes(TimeRanges.NONE, TimeRanges.NONE);
  public static final HeldTimes UNKNOWN = new HeldTimes(TimeRanges.ALL, TimeRanges.ALL, 1);

  public HeldTimes(TimeRanges spans, TimeRanges ends) {
    this(spans, ends, 0);
  }

  public HeldTimes(TimeRanges spans, TimeRanges ends, long oldestArrivalNanos) {
    this(spans, ends, oldestArrivalNanos, 0);
  }

  public boolean isEmpty() {
    return spans.isEmpty() && ends.isEmpty();
  }

  public HeldTimes addAll(HeldTimes other) {
    return other.isEmpty()
        ? this
        : new HeldTimes(
                spans.addAll(other.spans),
                ends.addAll(other.ends),
                oldestArrivalNanos,
                clockStepEndNanos)
            .addArrival(other.oldestArrivalNanos)
            .addClockStep(other.clockStepEndNanos);
  }

  /** Raises {@link #clockStepEndNanos} to {@code endNanos}, unless no row is held. */
  public HeldTimes addClockStep(long endNanos) {
    return isEmpty() || endNanos <= clockStepEndNanos
        ? this
        : new HeldTimes(spans, ends, oldestArrivalNanos, endNanos);
  }

  /** Returns whether it has a sorted record that arrived at or before {@code ingestTimeNanos}. */
  public boolean hasArrivalUntil(long ingestTimeNanos) {
    return oldestArrivalNanos != 0 && oldestArrivalNanos <= ingestTimeNanos;
  }

  /** An {@code arrivalNanos} of 0 adds nothing. */
  public HeldTimes addArrival(long arrivalNanos) {
    return arrivalNanos == 0 || hasArrivalUntil(arrivalNanos)
        ? this
        : new HeldTimes(spans, ends, arrivalNanos, clockStepEndNanos);
  }
}
