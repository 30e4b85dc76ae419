package dev.penstock.core;

/**
 * Maps a log or task id to a shard. The low 10 bits of an id are its index in its node, and the
 * next 8 are the node's <em>slot</em>. Nodes with one slot run on one shard, index by index. The
 * mapping also selects a log's write-ahead log, so it is part of the stored format.
 */
public final class ShardSlots {
  private static final int INDEX_BIT_COUNT = 10;
  private static final long INDEX_MASK = (1L << INDEX_BIT_COUNT) - 1;
  private static final long SLOT_MASK = 0xFFL << INDEX_BIT_COUNT;

  private ShardSlots() {}

  /** Returns the index of the shard that runs {@code id} on a server with {@code shardCount}. */
  public static int selectShard(long id, int shardCount) {
    return (int) (((id & SLOT_MASK) >>> INDEX_BIT_COUNT) + (id & INDEX_MASK)) % shardCount;
  }

  /** Returns {@code nodeKey} with the slot of {@code otherKey}. */
  public static long copySlot(long nodeKey, long otherKey) {
    return (nodeKey & ~SLOT_MASK) | (otherKey & SLOT_MASK);
  }
}
