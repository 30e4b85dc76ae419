package dev.penstock.control.state;

import dev.penstock.control.protocol.Hashes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The ids of the committed changes that have left the history, as 64-bit fingerprints. A new id
 * matches one of a million fingerprints with a probability of 6e-14, and is then refused. Older
 * fingerprints move to a Bloom filter of 8 MiB, so no id is ever forgotten.
 */
final class ExpiredChangeIds {
  static final int BLOCK_SIZE = 16_384;

  /** The newest {@code MAX_BLOCK_COUNT * BLOCK_SIZE} ids are always present. */
  static final int MAX_BLOCK_COUNT = 64;

  private static final int FILTER_BIT_COUNT = 1 << 26;
  private static final int FILTER_PROBE_COUNT = 7;

  /** Full blocks, oldest first. Each is sorted and immutable, so snapshots share them. */
  private final Deque<long[]> fullBlocks = new ArrayDeque<>();

  /** The Bloom filter, or empty while no block has moved there. Snapshots share it. */
  private long[] filter = new long[0];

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

  /** Returns true for every id that has left the blocks, and for a growing share of others. */
  boolean mayHaveContained(String changeId) {
    return filter.length > 0
        && computeProbes(computeFingerprint(changeId))
            .allMatch(bit -> (filter[bit / Long.SIZE] & (1L << bit)) != 0);
  }

  /** The caller must not modify the result. */
  long[] getFilter() {
    return filter;
  }

  void restoreFilter(long[] storedFilter) {
    filter = storedFilter;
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
        addToFilter(fullBlocks.removeFirst());
      }
    }
  }

  private void addToFilter(long[] block) {
    long[] copy = Arrays.copyOf(filter, FILTER_BIT_COUNT / Long.SIZE);
    for (long fingerprint : block) {
      computeProbes(fingerprint).forEach(bit -> copy[bit / Long.SIZE] |= 1L << bit);
    }
    filter = copy;
  }

  private static IntStream computeProbes(long fingerprint) {
    int stride = (int) (fingerprint >>> 32) | 1;
    return IntStream.range(0, FILTER_PROBE_COUNT)
        .map(index -> ((int) fingerprint + index * stride) & (FILTER_BIT_COUNT - 1));
  }

  private static long computeFingerprint(String changeId) {
    return Hashes.computeFingerprint(changeId.getBytes(StandardCharsets.UTF_8));
  }
}
