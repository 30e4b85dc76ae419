package dev.penstock.log.storage;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Everything about a replica except its payloads. Part of the disk and wire formats.
 *
 * @param sealedGeneration the replica accepts nothing from the primary of an older generation
 * @param releasedRanges the released entries above {@code releaseOffset}; null if there are none
 * @param deferredEndOffset missing entries below it were skipped for lack of space
 * @param retention null on the wire, and for a log without a policy
 */
public record LogState(
    long sealedGeneration,
    long startOffset,
    long releaseOffset,
    long commitOffset,
    long endOffset,
    GenerationHistory history,
    @Nullable OffsetRanges releasedRanges,
    long deferredEndOffset,
    @Nullable RetentionState retention) {
  static final LogState EMPTY =
      new LogState(-1, 0, 0, 0, 0, GenerationHistory.EMPTY, null, 0, null);

  RetentionState getRetention() {
    return Objects.requireNonNullElse(retention, RetentionState.NONE);
  }

  /** Compares by the generation of the last entry, then by the end offset. */
  public boolean isAheadOf(LogState other) {
    int order = Long.compare(history.getLastGeneration(), other.history.getLastGeneration());
    return order > 0 || (order == 0 && endOffset > other.endOffset);
  }

  /** Returns this state with the release offset of {@code other}, within their common prefix. */
  public LogState mergeReleaseOffset(LogState other) {
    long offset = Math.max(releaseOffset, Math.min(other.releaseOffset, findCommonOffset(other)));
    return new LogState(
        sealedGeneration,
        startOffset,
        offset,
        Math.max(commitOffset, offset),
        endOffset,
        history,
        releasedRanges,
        deferredEndOffset,
        retention);
  }

  /** Returns the end of the longest prefix that both logs are known to share. */
  public long findCommonOffset(LogState other) {
    long[] generations = history.generations();
    for (int index = generations.length - 1; index >= 0; index--) {
      long otherEnd = other.history.getEndOf(generations[index], other.endOffset);
      if (otherEnd > 0) {
        return Math.min(otherEnd, history.getEndOf(generations[index], endOffset));
      }
    }
    return 0;
  }
}
