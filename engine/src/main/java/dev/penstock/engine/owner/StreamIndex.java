package dev.penstock.engine.owner;

import dev.penstock.engine.entry.EntryFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Remembers the partition and size of the entries that lagging subscriptions have read, so that
 * those of other partitions skip them. Without it, a log with n partitions would be read n times.
 */
final class StreamIndex {
  private static final int BLOCK_ENTRY_COUNT = 256;
  private static final int MAX_BLOCK_COUNT = 4096;

  /** A read goes on while at least this fraction of its bytes belongs to its partition. */
  private static final int MIN_SHARE_DIVISOR = 8;

  /** A size of 0 marks an unknown entry. */
  private static final class Block {
    final long[] partitionIds = new long[BLOCK_ENTRY_COUNT];
    final int[] sizes = new int[BLOCK_ENTRY_COUNT];
  }

  private static final Block UNKNOWN = new Block();

  /** In the order of their last use. */
  private final LinkedHashMap<Long, Block> blocks = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<Long, List<Runnable>> waitersByScannedBlock = new HashMap<>();

  /**
   * Returns the first offset from {@code startOffset} on that is unknown or belongs to the
   * partition.
   */
  long skipOtherPartitions(long partitionId, long startOffset) {
    long offset = startOffset;
    Block block = getBlock(offset);
    while (block.sizes[getIndex(offset)] != 0
        && block.partitionIds[getIndex(offset)] != partitionId) {
      offset++;
      block = getIndex(offset) == 0 ? getBlock(offset) : block;
    }
    return offset;
  }

  /**
   * Returns how much of {@code maxBytes} to read from an entry of the partition, or 0 at an unknown
   * one.
   */
  int computeReadBytes(long partitionId, long startOffset, int maxBytes) {
    long ownBytes = 0;
    long totalBytes = 0;
    long readBytes = 0;
    for (long offset = startOffset;
        totalBytes < maxBytes && totalBytes <= ownBytes * MIN_SHARE_DIVISOR;
        offset++) {
      Block block = getBlock(offset);
      int sizeBytes = block.sizes[getIndex(offset)];
      if (sizeBytes == 0) {
        break;
      }
      totalBytes += sizeBytes;
      if (block.partitionIds[getIndex(offset)] == partitionId) {
        ownBytes += sizeBytes;
        readBytes = totalBytes;
      }
    }
    return (int) Math.min(readBytes, maxBytes);
  }

  /**
   * Returns whether the caller may read the unknown entries at {@code offset}, and must then call
   * {@link #finishScan}. Otherwise {@code waiter} runs after the scan that is in progress nearby.
   */
  boolean tryStartScan(long offset, Runnable waiter) {
    List<Runnable> waiters =
        waitersByScannedBlock.putIfAbsent(offset / BLOCK_ENTRY_COUNT, new ArrayList<>());
    if (waiters != null) {
      waiters.add(waiter);
    }
    return waiters == null;
  }

  /** Adds the entries from {@code startOffset} on, and returns the waiters. */
  List<Runnable> finishScan(long startOffset, List<byte[]> payloads) {
    long offset = startOffset;
    for (byte[] payload : payloads) {
      Block block = blocks.computeIfAbsent(offset / BLOCK_ENTRY_COUNT, _ -> new Block());
      block.partitionIds[getIndex(offset)] = EntryFormat.readPartitionId(payload);
      block.sizes[getIndex(offset++)] = payload.length;
    }
    while (blocks.size() > MAX_BLOCK_COUNT) {
      blocks.pollFirstEntry();
    }
    return Objects.requireNonNull(waitersByScannedBlock.remove(startOffset / BLOCK_ENTRY_COUNT));
  }

  /** Forgets the least recently used blocks while they are below {@code releaseOffset}. */
  void releaseBlocks(long releaseOffset) {
    while (!blocks.isEmpty() && blocks.firstEntry().getKey() < releaseOffset / BLOCK_ENTRY_COUNT) {
      blocks.pollFirstEntry();
    }
  }

  private Block getBlock(long offset) {
    return blocks.getOrDefault(offset / BLOCK_ENTRY_COUNT, UNKNOWN);
  }

  private static int getIndex(long offset) {
    return (int) (offset % BLOCK_ENTRY_COUNT);
  }
}
