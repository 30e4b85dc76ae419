package dev.penstock.core.format;

/** The timestamps so far of one series, which decide the repeated hour. Not thread-safe. */
final class SeriesClock {
  private static final long NONE = Long.MIN_VALUE;

  private long previousNanos = NONE;
  private long minStepNanos = Long.MAX_VALUE;

  /** Returns the occurrence, {@code first} or {@code second}, that the next row means. */
  long selectOccurrence(long first, long second) throws InvalidValueException {
    if (previousNanos == NONE) {
      throw new InvalidValueException(
          "no earlier CSV row of its series precedes it; set the option repeatedHour to first or second");
    }
    // A time that equals the previous one is the next reading only in a series of hourly readings.
    if (previousNanos == second || (previousNanos == first && minStepNanos < second - first)) {
      throw new InvalidValueException(
          "the previous row of its series has the same time; if a series has several rows per time,"
              + " list the fields that distinguish them in the option series, such as series=meter,channel");
    }
    return previousNanos < first ? first : second;
  }

  void advanceTo(long nanos) throws InvalidValueException {
    if (nanos < previousNanos) {
      throw new InvalidValueException(
          "earlier than the previous row of its series, which contradicts repeatedHour=ordered");
    }
    if (previousNanos != NONE && nanos - previousNanos >= 0) {
      minStepNanos = Math.min(minStepNanos, nanos - previousNanos);
    }
    previousNanos = nanos;
  }

  SeriesClock createCopy() {
    SeriesClock copy = new SeriesClock();
    copy.previousNanos = previousNanos;
    copy.minStepNanos = minStepNanos;
    return copy;
  }
}
