package dev.penstock.engine.entry;

/** How an ingestor assigns records to its partitions. */
public record PartitionLayout(String keyField, int partitionCount) {
  /** Returns whether {@code other} gives every record the same partition index. */
  public boolean isEquivalentTo(PartitionLayout other) {
    return partitionCount == other.partitionCount
        && (partitionCount == 1 || keyField.equals(other.keyField));
  }
}
