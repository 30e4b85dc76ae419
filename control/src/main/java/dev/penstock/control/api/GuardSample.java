package dev.penstock.control.api;

import org.jspecify.annotations.Nullable;

/**
 * What a data server has found so far for the guard of {@code revision}.
 *
 * @param checkedNanos the {@link Job.WatchChange#requestNanos} up to which the records are within
 *     the limits; 0 if that is undecided
 * @param violation why the change must be reverted
 * @param error why some records could not be compared
 */
public record GuardSample(
    long revision,
    long checkedNanos,
    Guard.Counts counts,
    @Nullable String violation,
    @Nullable String error) {}
