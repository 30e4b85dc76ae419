package dev.penstock.operator.step;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The durations of a {@code window} or {@code sort} step.
 *
 * @param boundaries null for {@code sort}, which holds each record in a window of one nanosecond
 * @param maxHoldNanos {@link Long#MAX_VALUE} for {@code window}
 */
record WindowTiming(
    @Nullable WindowBoundaries boundaries,
    long sizeNanos,
    long latenessNanos,
    long idleNanos,
    long maxSkewNanos,
    long expiryNanos,
    long maxHoldNanos) {
  /** Bounds the windows that one key has open. */
  private static final int MAX_STEP_COUNT = 1000;

  private static final long DAY_NANOS = TimeUnit.DAYS.toNanos(1);

  static WindowTiming parseWindow(Property step, Compilation compilation) {
    long size = compilation.parseDuration(step.getChild("size")::getDurationNanos);
    Property slideProperty = step.getChild("slide");
    long slide = compilation.parseDuration(() -> slideProperty.getDurationNanos(size));
    Property latenessProperty = step.getChild("lateness");
    long lateness =
        latenessProperty.isPresent()
            ? compilation.parseDuration(latenessProperty::getNonNegativeNanos)
            : 0;
    // An invalid duration is 1, and has its own problem.
    boolean isValid = size > 1 && slide > 1;
    String stepName = slideProperty.isPresent() ? "slide" : "size";
    if (isValid && (size % slide != 0 || size / slide > MAX_STEP_COUNT)) {
      compilation.addProblem(
          slideProperty, "Expected 'size' divided by an integer from 1 to " + MAX_STEP_COUNT);
    }
    if (isValid && Math.ceilDiv(lateness, slide) > MAX_STEP_COUNT) {
      compilation.addProblem(
          latenessProperty, "Expected at most " + MAX_STEP_COUNT + " times '" + stepName + "'");
    }
    Property zoneProperty = step.getChild("timeZone");
    ZoneRules zone = compilation.<ZoneRules>collectProblems(() -> parseZone(zoneProperty));
    if (isValid && zone != null && DAY_NANOS % slide != 0 && slide % DAY_NANOS != 0) {
      compilation.addProblem(
          step.getChild(stepName), "With 'timeZone', expected whole days or a divisor of 24h");
    }
    return parseTimeouts(
        step,
        compilation,
        new WindowBoundaries(slide, Math.clamp(size / slide, 1, MAX_STEP_COUNT), zone),
        size,
        lateness,
        Math.max(2 * size + lateness, TimeUnit.MINUTES.toNanos(1)));
  }

  static WindowTiming parseSort(Property step, Compilation compilation) {
    long lateness = compilation.parseDuration(step.getChild("lateness")::getDurationNanos);
    return parseTimeouts(step, compilation, null, 1, lateness, lateness);
  }

  boolean isSort() {
    return boundaries == null;
  }

  /** Returns the first event time that is too far ahead of {@code ingestTimeNanos}. */
  long getEventTimeLimitNanos(long ingestTimeNanos) {
    return ingestTimeNanos + maxSkewNanos + 1;
  }

  /** Returns whether no window of {@code timeNanos} would end outside the range of timestamps. */
  boolean isInRange(long timeNanos) {
    long marginNanos = sizeNanos + latenessNanos;
    if (boundaries != null && boundaries.zone() != null) {
      marginNanos += boundaries.stepNanos() + 2 * DAY_NANOS;
    }
    return timeNanos > Long.MIN_VALUE + marginNanos && timeNanos <= Long.MAX_VALUE - marginNanos;
  }

  /** A window that starts before the result may lack records that a split {@code window} had. */
  long getSplitUntilNanos(OpenWindow window) {
    return boundaries == null || boundaries.stepCount() == 1
        ? window.endNanos
        : window.startNanos + boundaries.stepNanos();
  }

  private static WindowTiming parseTimeouts(
      Property step,
      Compilation compilation,
      @Nullable WindowBoundaries boundaries,
      long size,
      long lateness,
      long defaultIdle) {
    long idle =
        compilation.parseDuration(() -> step.getChild("idleTimeout").getDurationNanos(defaultIdle));
    long skew =
        compilation.parseDuration(
            () -> step.getChild("maxClockSkew").getDurationNanos(TimeUnit.MINUTES.toNanos(10)));
    long expiry =
        compilation.parseDuration(
            () -> step.getChild("expireAfter").getDurationNanos(TimeUnit.DAYS.toNanos(30)));
    // No record of a key whose event time follows ingest time needs longer than the default.
    long maxHold =
        boundaries != null
            ? Long.MAX_VALUE
            : compilation.parseDuration(
                () -> step.getChild("maxHoldTime").getDurationNanos(lateness + idle + skew));
    return new WindowTiming(
        boundaries, size, lateness, idle, skew, Math.max(expiry, idle), maxHold);
  }

  private static @Nullable ZoneRules parseZone(Property property) {
    try {
      return property.isPresent() ? ZoneId.of(property.getText()).getRules() : null;
    } catch (DateTimeException _) {
      throw property.createError(
          "Unknown time zone '"
              + property.getText()
              + "': expected one such as Europe/Paris or +05:30");
    }
  }
}
