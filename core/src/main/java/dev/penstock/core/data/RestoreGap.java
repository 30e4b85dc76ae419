package dev.penstock.core.data;

/**
 * The period between a backup's cut and its restore, in nanoseconds since the epoch. The restored
 * cluster lacks what the original has accepted in it.
 *
 * @param originalClusterId empty if the backup is from before release 0.5.0
 */
public record RestoreGap(long cutNanos, long restoreNanos, String originalClusterId) {}
