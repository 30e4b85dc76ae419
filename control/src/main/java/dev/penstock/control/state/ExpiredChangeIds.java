package dev.penstock.control.state;

import dev.penstock.control.protocol.Hashes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * The ids of the committed changes that have left the history, as 64-bit fingerprints. A new id
 * matches one of a million fingerprints with a probability of 6e-14, and is then refused.
 */
final class ExpiredChangeIds {
  static final int BLOCK_SIZE = 16_384;

  /** The newest {@code MAX_BLOCK_COUNT * BLOCK_SIZE} ids are always present. */
  static final int MAX_BLOCK_COUNT = 64;

  /** Full blocks, oldest first. Each is sorted and immutable, so snapshots share them. */
  private final Deque<long[]> fullBlocks = new ArrayDeque<>();

  private long[] openBlock = new long[BLOCK_SIZE];
  private int openCount;

  boolean contains(String changeId) {
    long fingerprint = computeFingerprint(changeId);
    for (int index = 0; index < openCount; index++) {
      if (openBlock[index] == fingerprint) {
        return true;
      }
    }
    return fullBlocks.stream().anyMatch(block -> Arrays.binarySearch(block, fingerprint) >= 0);
  }

  void add(String changeId) {
    addFingerprint(computeFingerprint(changeId));
  }

  /** Returns what {@link #restoreBlocks} takes. */
  List<long[]> copyBlocks() {
    List<long[]> blocks = new ArrayList<>(fullBlocks);
    blocks.add(Arrays.copyOf(openBlock, openCount));
    return blocks;
  }

  void restoreBlocks(List<long[]> blocks) {
    blocks.stream().flatMapToLong(Arrays::stream).forEach(this::addFingerprint);
  }

  private void addFingerprint(long fingerprint) {
    openBlock[openCount++] = fingerprint;
    if (openCount == BLOCK_SIZE) {
      Arrays.sort(openBlock);
      fullBlocks.addLast(openBlock);
      openBlock = new long[BLOCK_SIZE];
      openCount = 0;
      if (fullBlocks.size() > MAX_BLOCK_COUNT) {
        fullBlocks.removeFirst();
      }
    }
  }

  private static long computeFingerprint(String changeId) {
    return Hashes.computeFingerprint(changeId.getBytes(StandardCharsets.UTF_8));
  }
}
