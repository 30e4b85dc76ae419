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

  /**
   * Returns whether a gap overlaps the ingest times from {@code startNanos} to {@code endNanos}.
   */
  public boolean hasGapBetween(long startNanos, long endNanos) {
    return gaps.stream()
        .anyMatch(gap -> startNanos < gap.restoreNanos() && endNanos > gap.cutNanos());
  }
}
