package dev.penstock.log.storage;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The blocks that were decompressed last, for readers that take a part at a time. Thread-safe. */
final class BlockCache {
  private static final int MAX_BLOCK_COUNT = 64;

  private record Item(SpillFile file, BlockFormat.Block block) {}

  private final ArrayDeque<Item> items = new ArrayDeque<>();
  private final long maxBytes;
  private long sizeBytes;

  BlockCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized BlockFormat.@Nullable Block findBlock(SpillFile file, long offset) {
    for (Item item : items) {
      if (item.file.equals(file) && item.block.contains(offset)) {
        return item.block;
      }
    }
    return null;
  }

  synchronized void putBlock(SpillFile file, BlockFormat.Block block) {
    if (block.payloads().size() > 1 && block.payloadBytes() <= maxBytes) {
      items.addFirst(new Item(file, block));
      sizeBytes += block.payloadBytes();
    }
    while (sizeBytes > maxBytes || items.size() > MAX_BLOCK_COUNT) {
      sizeBytes -= items.removeLast().block.payloadBytes();
    }
  }
}
