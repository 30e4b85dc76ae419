package dev.penstock.log.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * When one replica released the entries that it had spilled as a backlog. The time in such a file's
 * name precedes their delivery, from which their retention counts.
 */
final class ReleaseTimes {
  /** Every state record of the log holds the list. */
  private static final int MAX_PERIOD_COUNT = 16;

  /** The length of a period is this fraction of the retention, by which it can delay an expiry. */
  private static final int PERIOD_DIVISOR = 8;

  private static final long BEST_EFFORT_PERIOD_NANOS = TimeUnit.HOURS.toNanos(1);

  /** Oldest first. */
  private final List<ReleasePeriod> periods;

  ReleaseTimes(List<ReleasePeriod> storedPeriods) {
    periods = new ArrayList<>(storedPeriods);
  }

  List<ReleasePeriod> copyPeriods() {
    return List.copyOf(periods);
  }

  void addRelease(long firstOffset, long endOffset, long nowNanos, LogPolicy policy) {
    long periodNanos =
        policy.isBestEffort() ? BEST_EFFORT_PERIOD_NANOS : policy.retentionNanos() / PERIOD_DIVISOR;
    ReleasePeriod release = new ReleasePeriod(firstOffset, endOffset, nowNanos, nowNanos);
    boolean extendsLast =
        !periods.isEmpty() && nowNanos - periods.getLast().startNanos() <= periodNanos;
    periods.add(extendsLast ? periods.removeLast().merge(release) : release);
    if (periods.size() > MAX_PERIOD_COUNT) {
      periods.addFirst(periods.removeFirst().merge(periods.removeFirst()));
    }
  }

  /** Returns the latest time at which an entry of {@code file} can have been released, or 0. */
  long findTimeNanos(SpillFile file) {
    long timeNanos = 0;
    for (ReleasePeriod period : periods) {
      if (period.firstOffset() < file.getEndOffset() && file.firstOffset < period.endOffset()) {
        timeNanos = Math.max(timeNanos, period.endNanos());
      }
    }
    return timeNanos;
  }

  void removeBefore(long offset) {
    periods.removeIf(period -> period.endOffset() <= offset);
  }
}
