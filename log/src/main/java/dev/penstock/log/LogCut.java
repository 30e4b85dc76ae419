package dev.penstock.log;

import dev.penstock.log.storage.OffsetRanges;

/**
 * The entries of one log that a backup holds: {@code [startOffset, endOffset)}, except {@code
 * releasedRanges}. Replaying them gives the log's state.
 *
 * @param generation the generation that was serving
 */
public record LogCut(
    long logId, long generation, long startOffset, long endOffset, OffsetRanges releasedRanges) {
  /** Returns the first offset from {@code offset} on that the backup holds, or the end offset. */
  public long findHeldOffset(long offset) {
    return releasedRanges.findNextAbsent(offset);
  }
}
