package dev.penstock.control.state;

import org.jspecify.annotations.Nullable;

/**
 * One stream's records as they pass through one other node.
 *
 * @param ingestorKey the key of an ingestor, or of a junction with a {@code window} or a {@code
 *     sort}
 */
public record FlowId(long nodeKey, long ingestorKey) implements Comparable<FlowId> {
  // The generated methods are several times slower without the optimizing compiler.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FlowId id && nodeKey == id.nodeKey && ingestorKey == id.ingestorKey;
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(nodeKey) + Long.hashCode(ingestorKey);
  }

  @Override
  public int compareTo(FlowId other) {
    int order = Long.compare(nodeKey, other.nodeKey);
    return order != 0 ? order : Long.compare(ingestorKey, other.ingestorKey);
  }
}
