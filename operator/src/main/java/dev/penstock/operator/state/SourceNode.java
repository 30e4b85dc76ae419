package dev.penstock.operator.state;

import dev.penstock.core.data.Keys;

/**
 * A node for whose partitions a window or sort tracks each key's event time: the start of an input
 * stream or, if {@code isRekeyed}, an ingestor behind a keyed relay.
 *
 * @param partitionCount the number of its partitions if one key can be in all of them; otherwise 1
 */
public record SourceNode(long nodeKey, int partitionCount, boolean isRekeyed) {
  public static int getPartitionIndex(long partitionId) {
    return (int) (partitionId % Keys.MAX_PARTITION_COUNT);
  }

  public static long getNodeKey(long partitionId) {
    return partitionId - getPartitionIndex(partitionId);
  }
}
