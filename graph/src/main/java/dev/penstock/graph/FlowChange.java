package dev.penstock.graph;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A flow in scope. A node that gets a new identity has one removal and one addition.
 *
 * @param oldNode null if the flow is added
 * @param newNode null if the flow is removed
 * @param inputLogKeys the node keys of the nearest log owners upstream of {@code newNode}
 */
public record FlowChange(
    long ingestorKey,
    String ingestorId,
    long nodeKey,
    String nodeId,
    @Nullable FlowNode oldNode,
    @Nullable FlowNode newNode,
    List<Long> inputLogKeys) {
  /** Returns the change between two versions of one flow, or null if their signatures are equal. */
  static @Nullable FlowChange compareFlows(@Nullable Flow oldFlow, @Nullable Flow newFlow) {
    Flow flow = newFlow == null ? oldFlow : newFlow;
    if (flow == null
        || (oldFlow != null
            && newFlow != null
            && oldFlow.getNode().signature().equals(newFlow.getNode().signature()))) {
      return null;
    }
    return new FlowChange(
        flow.getIngestorKey(),
        flow.getIngestorId(),
        flow.getNode().nodeKey(),
        flow.getNode().nodeId(),
        oldFlow == null ? null : oldFlow.getNode(),
        newFlow == null ? null : newFlow.getNode(),
        newFlow == null ? List.of() : newFlow.getInputLogKeys());
  }
}
