package dev.penstock.operator;

import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.core.data.RestoreGap;
import java.util.List;

/**
 * What a junction must know about the restores of its cluster.
 *
 * @param epoch tags the ids of outputs whose content a backup does not determine
 * @param gaps oldest first
 * @param hasInterleavedIngestors whether the junction reads, or since the restore has read, several
 *     ingestors of which none waits for the others
 */
public record RestoreContext(
    RestoreEpoch epoch, List<RestoreGap> gaps, boolean hasInterleavedIngestors) {
  public static final RestoreContext NONE = new RestoreContext(RestoreEpoch.NONE, List.of(), false);

  /** Returns the ingest time at which {@code durationNanos} outside the gaps have passed. */
  public long addUptime(long startNanos, long durationNanos) {
    long endNanos = startNanos + durationNanos;
    for (RestoreGap gap : gaps) {
      if (endNanos > gap.cutNanos()) {
        endNanos += Math.max(0, gap.restoreNanos() - Math.max(startNanos, gap.cutNanos()));
      }
    }
    return endNanos;
  }

  /** The inverse of {@link #addUptime}. */
  public long subtractUptime(long endNanos, long durationNanos) {
    long startNanos = endNanos - durationNanos;
    for (RestoreGap gap : gaps.reversed()) {
      if (startNanos < gap.restoreNanos()) {
        startNanos -= Math.max(0, Math.min(endNanos, gap.restoreNanos()) - gap.cutNanos());
      }
    }
    return startNanos;
  }

  /**
   * Returns whether a gap overlaps the ingest times from {@code startNanos} to {@code endNanos}.
   */
  public boolean hasGapBetween(long startNanos, long endNanos) {
    return gaps.stream()
        .anyMatch(gap -> startNanos < gap.restoreNanos() && endNanos > gap.cutNanos());
  }
}
