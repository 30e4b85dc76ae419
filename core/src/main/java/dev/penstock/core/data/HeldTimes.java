package dev.penstock.core.data;

/**
 * The event times that are still to come in a stream. They cover the rows of an entry, and all that
 * a {@code window} or {@code sort} upstream holds of the records up to the entry's ingest time.
 *
 * @param spans the intervals of those windows, and the times of those sorted records
 * @param ends the {@code windowEnd} of those windows, and the times of those sorted records
 */
public record HeldTimes(TimeRanges spans, TimeRanges ends) {
  public static final HeldTimes NONE = new HeldTimes(TimeRanges.NONE, TimeRanges.NONE);
  public static final HeldTimes UNKNOWN = new HeldTimes(TimeRanges.ALL, TimeRanges.ALL);

  public boolean isEmpty() {
    return spans.isEmpty() && ends.isEmpty();
  }

  public HeldTimes addAll(HeldTimes other) {
    return other.isEmpty()
        ? this
        : new HeldTimes(spans.addAll(other.spans), ends.addAll(other.ends));
  }
}
