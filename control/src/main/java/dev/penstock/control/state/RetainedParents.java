package dev.penstock.control.state;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.Retention;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The partitions that an ingestor had before an edit of their count, which stay for replays. */
public final class RetainedParents {
  private RetainedParents() {}

  /** Returns the ingestor in the graph that descends from {@code node}, or null. */
  public static @Nullable GraphNode findDescendant(ControlState state, NodeRecord node) {
    GraphNode current =
        node.removed() && node.isIngestor()
            ? state.graph.findNode(node.definition().nodeId())
            : null;
    return current != null && current.formerKeys().contains(node.getKey()) ? current : null;
  }

  /** Returns the node's definition, for a parent with its descendant's {@code retention}. */
  public static String getDefinitionJson(ControlState state, NodeRecord node) {
    GraphNode current = findDescendant(state, node);
    return current == null
        ? node.definition().definitionJson()
        : Retention.copySetting(current.definitionJson(), node.definition().definitionJson());
  }

  /** Returns the layouts of an ingestor that still have logs, oldest first. */
  public static List<FlowGraph.Layout> listLayouts(ControlState state, long ingestorKey) {
    return Stream.concat(
            state.getNode(ingestorKey).definition().formerKeys().reversed().stream(),
            Stream.of(ingestorKey))
        .flatMap(key -> Stream.ofNullable(state.findNode(key)))
        .map(node -> createLayout(state, node))
        .toList();
  }

  private static FlowGraph.Layout createLayout(ControlState state, NodeRecord node) {
    long parentKey = node.definition().getParentKey();
    return new FlowGraph.Layout(
        state.getInstances(node.getKey()).stream()
            .map(log -> new FlowGraph.Partition(log.getLocation(), log.members().replicas()))
            .toList(),
        parentKey != 0 && state.findNode(parentKey) == null);
  }
}
