package dev.penstock.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.log.storage.OffsetRanges;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks that no committed entry is lost, and that all replicas return the same entries. */
final class HistoryChecker {
  private final Map<Long, TreeMap<Long, byte[]>> entries = new HashMap<>();
  private final Map<Long, TreeMap<Long, Long>> commitOffsetsByGeneration = new HashMap<>();
  private final Map<Long, OffsetRanges> releasedOffsets = new HashMap<>();

  void recordEntry(long logId, long offset, byte[] payload) {
    byte[] known =
        entries.computeIfAbsent(logId, _ -> new TreeMap<>()).putIfAbsent(offset, payload);
    if (known != null && !Arrays.equals(known, payload)) {
      throw new AssertionError("Committed entries differ: logId=" + logId + ", offset=" + offset);
    }
  }

  void recordCommit(long logId, long generation, long commitOffset) {
    getCommitOffsets(logId).merge(generation, commitOffset, Math::max);
  }

  void recordRelease(long logId, OffsetRanges offsets) {
    releasedOffsets.merge(logId, offsets, OffsetRanges::addAll);
  }

  void checkServing(long logId, long generation, long commitOffset) {
    for (long earlierOffset : getCommitOffsets(logId).headMap(generation).values()) {
      assertThat(commitOffset)
          .as("commitOffset of logId=%d, generation=%d", logId, generation)
          .isGreaterThan(earlierOffset);
    }
  }

  void checkReleased(long logId, long startOffset, long endOffset) {
    assertThat(endOffset)
        .as("skipped offset of logId=%d", logId)
        .isLessThanOrEqualTo(
            releasedOffsets.getOrDefault(logId, OffsetRanges.EMPTY).findNextAbsent(startOffset));
  }

  /** Forgets the history of a log whose loss an operator has accepted. */
  void forgetLog(long logId) {
    entries.remove(logId);
    commitOffsetsByGeneration.remove(logId);
  }

  int countEntries() {
    return entries.values().stream().mapToInt(Map::size).sum();
  }

  private NavigableMap<Long, Long> getCommitOffsets(long logId) {
    return commitOffsetsByGeneration.computeIfAbsent(logId, _ -> new TreeMap<>());
  }
}
