package dev.penstock.operator.step;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import dev.penstock.core.data.HeldTimes;
import dev.penstock.core.data.TimeRanges;
import dev.penstock.operator.Holder;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The durations of a {@code window}, {@code sort} or {@code silence} step.
 *
 * @param boundaries null for {@code sort}, which holds each record in a window of one nanosecond
 * @param sizeNanos the {@code gap} of a session
 * @param maxHoldNanos {@link Long#MAX_VALUE} for {@code window}
 * @param correctionNanos {@code correctFor}, or 0
 */
record WindowTiming(
    Kind kind,
    @Nullable WindowBoundaries boundaries,
    long sizeNanos,
    long latenessNanos,
    long idleNanos,
    long maxSkewNanos,
    long expiryNanos,
    long maxHoldNanos,
    long correctionNanos) {
  enum Kind {
    FIXED,
    SESSION,
    SORT,
    /** A key's last record is a window that only the idle timeout emits. */
    SILENCE
  }

  /** Bounds the windows that one key has open. */
  private static final int MAX_STEP_COUNT = 1000;

  private static final long DAY_NANOS = TimeUnit.DAYS.toNanos(1);

  static WindowTiming parseWindow(Property step, Compilation compilation) {
    boolean isSession = step.getChild("gap").isPresent();
    for (String name : List.of("size", "slide", "timeZone", "correctFor")) {
      if (isSession && step.getChild(name).isPresent()) {
        compilation.addProblem(
            step.getChild(name), "A window with 'gap' cannot have '" + name + "'");
      }
    }
    String sizeName = isSession ? "gap" : "size";
    long size = compilation.parseDuration(step.getChild(sizeName)::getDurationNanos);
    Property slideProperty = step.getChild("slide");
    long slide = compilation.parseDuration(() -> slideProperty.getDurationNanos(size));
    Property latenessProperty = step.getChild("lateness");
    long lateness =
        latenessProperty.isPresent()
            ? compilation.parseDuration(latenessProperty::getNonNegativeNanos)
            : 0;
    // An invalid duration is 1, and has its own problem.
    boolean isValid = size > 1 && slide > 1;
    String stepName = slideProperty.isPresent() ? "slide" : sizeName;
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
        isSession ? Kind.SESSION : Kind.FIXED,
        step,
        compilation,
        new WindowBoundaries(slide, Math.clamp(size / slide, 1, MAX_STEP_COUNT), zone),
        size,
        lateness,
        Math.max(2 * size + lateness, TimeUnit.MINUTES.toNanos(1)));
  }

  static WindowTiming parseSort(Property step, Compilation compilation) {
    long lateness = compilation.parseDuration(step.getChild("lateness")::getDurationNanos);
    return parseTimeouts(Kind.SORT, step, compilation, null, 1, lateness, lateness);
  }

  static WindowTiming parseSilence(Property step, Compilation compilation) {
    long after = compilation.parseDuration(step.getChild("after")::getDurationNanos);
    return parseTimeouts(Kind.SILENCE, step, compilation, null, 1, 0, after);
  }

  boolean hasCorrections() {
    return correctionNanos != 0;
  }

  /** Returns a number that differs between windows, and increases with their start. */
  long getWindowIndex(long startNanos) {
    return Math.floorDiv(startNanos, getIndexUnitNanos());
  }

  /**
   * Returns a duration that the starts of two windows are at least apart. Clocks change by quarters
   * of an hour.
   */
  long getIndexUnitNanos() {
    WindowBoundaries rule = Objects.requireNonNull(boundaries);
    return rule.zone() == null
        ? rule.stepNanos()
        : LongMath.gcd(rule.stepNanos(), TimeUnit.MINUTES.toNanos(15));
  }

  /** Returns an upper bound on the length of a window, also across clock changes. */
  long getMaxSizeNanos() {
    return sizeNanos + (Objects.requireNonNull(boundaries).zone() == null ? 0 : DAY_NANOS);
  }

  boolean isSort() {
    return kind == Kind.SORT;
  }

  boolean isSilence() {
    return kind == Kind.SILENCE;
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
    return timeNanos > Long.MIN_VALUE + marginNanos
        && timeNanos <= Long.MAX_VALUE - marginNanos - (kind == Kind.SESSION ? 1 : 0);
  }

  /** Returns the times of the outputs that records with the event times {@code times} cause. */
  HeldTimes getOutputTimes(TimeRanges times) {
    WindowBoundaries rule = boundaries;
    if (rule == null || times.isEmpty()) {
      return new HeldTimes(times, times);
    }
    if (kind == Kind.SESSION) {
      LongUnaryOperator addGap = nanos -> LongMath.saturatedAdd(nanos, sizeNanos);
      return new HeldTimes(
          times.mapBounds(nanos -> nanos, addGap), times.mapBounds(addGap, addGap));
    }
    int lastIndex = 2 * rule.stepCount() - 1;
    return new HeldTimes(
        times.mapBounds(
            nanos -> getBoundary(rule, nanos, 0, 0),
            nanos -> getBoundary(rule, nanos, lastIndex, -1)),
        times.mapBounds(
            nanos -> getBoundary(rule, nanos, rule.stepCount(), 0),
            nanos -> getBoundary(rule, nanos, lastIndex, 0)));
  }

  private long getBoundary(WindowBoundaries rule, long timeNanos, int index, long addedNanos) {
    return isInRange(timeNanos) ? rule.listBoundaries(timeNanos)[index] + addedNanos : timeNanos;
  }

  /** A window that starts before the result may lack records that a split {@code window} had. */
  long getSplitUntilNanos(OpenWindow window) {
    return boundaries == null || boundaries.stepCount() == 1
        ? window.endNanos
        : window.startNanos + boundaries.stepNanos();
  }

  private static WindowTiming parseTimeouts(
      Kind kind,
      Property step,
      Compilation compilation,
      @Nullable WindowBoundaries boundaries,
      long size,
      long lateness,
      long defaultIdle) {
    long idle =
        compilation.parseDuration(() -> step.getChild("idleTimeout").getDurationNanos(defaultIdle));
    long skew =
        compilation.parseDuration(() ->
            step.getChild("maxClockSkew").getDurationNanos(Holder.DEFAULT_MAX_CLOCK_SKEW_NANOS));
    long correction =
        boundaries == null
            ? 0
            : compilation.parseDuration(() -> step.getChild("correctFor").getDurationNanos(0));
    // A key that returns after its expiry would emit a first version of windows that it has had.
    long defaultExpiry = correction == 0 ? TimeUnit.DAYS.toNanos(30) : Long.MAX_VALUE;
    long expiry =
        compilation.parseDuration(
            () -> step.getChild("expireAfter").getDurationNanos(defaultExpiry));
    // No record of a key whose event time follows ingest time needs longer than the default.
    long maxHold =
        kind != Kind.SORT
            ? Long.MAX_VALUE
            : compilation.parseDuration(
                () -> step.getChild("maxHoldTime").getDurationNanos(lateness + idle + skew));
    return new WindowTiming(
        kind,
        boundaries,
        size,
        lateness,
        idle,
        skew,
        Longs.max(expiry, idle, correction),
        maxHold,
        correction);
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
