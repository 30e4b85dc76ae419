package dev.penstock.log.storage;

import java.util.List;

/**
 * The stored form of {@link RetainedEntries}.
 *
 * @param ranges the retained entries, ascending; any stored copy of one is valid
 * @param expiredOffset the entries below it have expired
 * @param evictedOffset the entries below it were dropped for lack of space
 * @param evictedNanos the time of the newest file that was dropped for lack of space, or 0
 * @param releasePeriods see {@link ReleaseTimes}
 */
public record RetentionState(
    LogPolicy policy,
    List<EntryRange> ranges,
    long expiredOffset,
    long evictedOffset,
    long evictedNanos,
    List<ReleasePeriod> releasePeriods) {
  static final RetentionState NONE =
      new RetentionState(LogPolicy.NONE, List.of(), 0, 0, 0, List.of());
}
