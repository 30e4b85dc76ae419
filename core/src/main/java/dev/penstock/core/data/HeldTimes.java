package dev.penstock.core.data;

/**
 * The event times that are still to come in a stream. They cover the rows of an entry, and all that
 * a {@code window} or {@code sort} upstream holds of the records up to the entry's ingest time.
 *
 * @param spans the intervals of those windows, and the times of those sorted records
 * @param ends the {@code windowEnd} of those windows, and the times of those sorted records
 * @param isRekeyed whether a keyed relay is the last stream, so any key can get any of these rows
 */
public record HeldTimes(TimeRanges spans, TimeRanges ends, boolean isRekeyed) {
  public static final HeldTimes NONE = new HeldTimes(TimeRanges.NONE, TimeRanges.NONE, false);
  public static final HeldTimes UNKNOWN = new HeldTimes(TimeRanges.ALL, TimeRanges.ALL, false);

  public boolean isEmpty() {
    return spans.isEmpty() && ends.isEmpty();
  }

  /** Returns the union, which is not {@link #isRekeyed} unless {@code other} is empty. */
  public HeldTimes addAll(HeldTimes other) {
    return other.isEmpty()
        ? this
        : new HeldTimes(spans.addAll(other.spans), ends.addAll(other.ends), false);
  }

  public HeldTimes markRekeyed() {
    return isEmpty() ? NONE : new HeldTimes(spans, ends, true);
  }
}
