package dev.penstock.graph;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The executed flows of a node that has a {@code window} or a {@code sort}, or is downstream of
 * one. Those of any other node are its flows by ingestor.
 *
 * @param inputs by stream key
 * @param root the flow at which the node's own stream starts, if it holds records
 */
record StreamFlows(Map<Long, Flow> inputs, @Nullable Flow root) {
  /** Returns the flows that the node's consumers read, by stream key. */
  Map<Long, Flow> getOutputs() {
    return root == null ? inputs : Map.of(root.getIngestorKey(), root);
  }
}
