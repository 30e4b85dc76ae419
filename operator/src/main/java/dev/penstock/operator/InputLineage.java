package dev.penstock.operator;

/** Relates the partitions that a window waits for to those that continue them. Immutable. */
public interface InputLineage {
  /** The lineage of inputs that never change. */
  InputLineage NONE = new InputLineage() {};

  /** Returns whether {@code laterId} belongs to a later partition count of the same node. */
  default boolean precedes(long partitionId, long laterId) {
    return false;
  }

  /** Returns whether the junction reads partitions that {@code partitionId} precedes. */
  default boolean hasSuccessor(long partitionId) {
    return false;
  }

  /**
   * Returns when the partition's ingestor, which the junction does not read directly, ceased to be
   * upstream of it, or {@link Long#MAX_VALUE}.
   */
  default long getDisconnectionNanos(long partitionId) {
    return Long.MAX_VALUE;
  }
}
