package dev.penstock.operator.step;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The instants at which windows start and end: those whose local time is a multiple of {@code
 * stepNanos}. A local time that a clock change skips is a boundary at that change. One that it
 * repeats is a boundary twice only if a whole step fits in the repeated period, so a day has one
 * start, and a repeated hour has its own hourly window.
 *
 * @param stepCount the number of steps in a window
 * @param zone null for UTC
 */
record WindowBoundaries(long stepNanos, int stepCount, @Nullable ZoneRules zone) {
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

  /**
   * Returns {@code 2 * stepCount} consecutive boundaries. The windows that contain {@code
   * timeNanos} start at the first half and end at the second.
   */
  long[] listBoundaries(long timeNanos) {
    long[] boundaries = new long[2 * stepCount];
    boundaries[stepCount - 1] = findAtOrBefore(timeNanos);
    for (int i = stepCount - 2; i >= 0; i--) {
      boundaries[i] = findAtOrBefore(boundaries[i + 1] - 1);
    }
    for (int i = stepCount; i < boundaries.length; i++) {
      boundaries[i] = findAfter(boundaries[i - 1]);
    }
    return boundaries;
  }

  private long findAtOrBefore(long timeNanos) {
    return zone == null
        ? timeNanos - Math.floorMod(timeNanos, stepNanos)
        : Objects.requireNonNull(listNearby(zone, timeNanos).floor(timeNanos));
  }

  private long findAfter(long boundaryNanos) {
    return zone == null
        ? boundaryNanos + stepNanos
        : Objects.requireNonNull(listNearby(zone, boundaryNanos).higher(boundaryNanos));
  }

  /** Returns the boundaries on both sides of {@code timeNanos}, under each offset near it. */
  private NavigableSet<Long> listNearby(ZoneRules rules, long timeNanos) {
    NavigableSet<Long> boundaries = new TreeSet<>();
    for (int side = -1; side <= 1; side++) {
      ZoneOffset offset = rules.getOffset(Instant.ofEpochSecond(0, timeNanos + side * stepNanos));
      long localNanos = timeNanos + offset.getTotalSeconds() * SECOND;
      long floorNanos = localNanos - Math.floorMod(localNanos, stepNanos);
      addInstants(rules, floorNanos, boundaries);
      addInstants(rules, floorNanos + stepNanos, boundaries);
    }
    return boundaries;
  }

  private void addInstants(ZoneRules rules, long localNanos, NavigableSet<Long> instants) {
    LocalDateTime local =
        LocalDateTime.ofInstant(Instant.ofEpochSecond(0, localNanos), ZoneOffset.UTC);
    ZoneOffsetTransition transition = rules.getTransition(local);
    if (transition != null && transition.isGap()) {
      instants.add(transition.toEpochSecond() * SECOND);
      return;
    }
    instants.add(localNanos - rules.getOffset(local).getTotalSeconds() * SECOND);
    if (transition != null && stepNanos <= -transition.getDuration().toNanos()) {
      instants.add(localNanos - transition.getOffsetAfter().getTotalSeconds() * SECOND);
    }
  }
}
