package dev.penstock.operator.state;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keys that one partition's sweep has found, and that another partition must examine. They are not
 * replicated, and are dropped beyond a limit, because a later sweep finds them again. Not
 * thread-safe.
 */
public final class DeferredKeys {
  private static final long MAX_BYTES = 4 << 20;
  private static final int KEY_OVERHEAD_BYTES = 128;

  private final Map<Long, SequencedSet<ByteBuffer>> keysByPartition = new HashMap<>();
  private long sizeBytes;

  public void addKey(long partitionId, byte[] key) {
    if (sizeBytes < MAX_BYTES
        && keysByPartition
            .computeIfAbsent(partitionId, _ -> new LinkedHashSet<>())
            .add(ByteBuffer.wrap(key))) {
      sizeBytes += KEY_OVERHEAD_BYTES + key.length;
    }
  }

  /** Removes and returns the partition's oldest key, or returns null. */
  @SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
  public byte @Nullable [] pollKey(long partitionId) {
    SequencedSet<ByteBuffer> keys = keysByPartition.get(partitionId);
    if (keys == null) {
      return null;
    }
    byte[] key = keys.removeFirst().array();
    sizeBytes -= KEY_OVERHEAD_BYTES + key.length;
    if (keys.isEmpty()) {
      keysByPartition.remove(partitionId);
    }
    return key;
  }

  /** Drops all keys if some belong to a partition that is not in {@code partitionIds}. */
  public void clearIfStale(Set<Long> partitionIds) {
    if (!partitionIds.containsAll(keysByPartition.keySet())) {
      keysByPartition.clear();
      sizeBytes = 0;
    }
  }
}
