package dev.penstock.operator.state;

import dev.penstock.core.data.Keys;

/**
 * Assigns the keys of state tables to partitions, as an ingestor assigns the records of those keys.
 *
 * @param hasFixedWidthKey whether a key of 8 bytes is the value of a fixed-width column
 */
public record KeyPartitioning(int partitionCount, boolean hasFixedWidthKey) {
  public int selectPartition(byte[] key) {
    long hash =
        hasFixedWidthKey && key.length == Long.BYTES
            ? Keys.hashValue(ByteReader.readLong(key, 0))
            : Keys.hashBytes(key, 0, key.length);
    return (int) Long.remainderUnsigned(hash, partitionCount);
  }
}
