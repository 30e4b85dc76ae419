package dev.penstock.control.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a data server has found so far for the guard of {@code revision}.
 *
 * @param checkedNanos the {@link Job.WatchChange#requestNanos} up to which the records are within
 *     the limits; 0 if that is undecided
 * @param violation why the change must be reverted
 * @param error why some records could not be compared
 * @param inconclusiveReason why the guard can neither revert the change nor let it pass
 * @param baselines those for {@link Guard#baselines} that the emitters' counters have shown
 */
public record GuardSample(
    long revision,
    long checkedNanos,
    Guard.Counts counts,
    @Nullable String violation,
    @Nullable String error,
    @Nullable String inconclusiveReason,
    Map<Long, Guard.SinkCounts> baselines) {}
