package dev.penstock.server.replay;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.operator.InputLineage;
import dev.penstock.operator.state.SourceChange;
import dev.penstock.operator.state.SourceNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a replayed window stop waiting for a partition once the key has arrived from its successors.
 */
record LayoutLineage(NodeFlows flows) implements InputLineage {
  @Override
  public @Nullable SourceChange findRepartitioning(long nodeKey, boolean isRekeyed) {
    for (FlowGraph flow : flows.flows()) {
      for (int index = 1; index < flow.layouts().size(); index++) {
        SourceNode parent = createNode(flow, index - 1, isRekeyed);
        if (parent.nodeKey() == nodeKey) {
          return new SourceChange(parent, false, List.of(createNode(flow, index, isRekeyed)));
        }
      }
    }
    return null;
  }

  private static SourceNode createNode(FlowGraph flow, int layoutIndex, boolean isRekeyed) {
    List<FlowGraph.Partition> partitions = flow.layouts().get(layoutIndex).partitions();
    return new SourceNode(
        SourceNode.getNodeKey(partitions.getFirst().log().logId()),
        isRekeyed ? partitions.size() : 1,
        isRekeyed);
  }
}
