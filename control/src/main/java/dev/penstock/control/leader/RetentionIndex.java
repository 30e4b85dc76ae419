package dev.penstock.control.leader;

import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.FlowId;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.StateDelta;
import dev.penstock.core.Durations;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.GraphNode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * How long each node's logs retain their entries. A stateful junction's outputs cannot be computed
 * again, so it takes the longest {@code retention} of its ingestors.
 */
final class RetentionIndex {
  private final ControlState state;

  /** The value of each ingestor on which a published item may depend. */
  private final Map<Long, Long> nanosByIngestorKey = new HashMap<>();

  RetentionIndex(ControlState state) {
    this.state = state;
  }

  /** Returns 0 if the node retains nothing. A parent follows the node that has replaced it. */
  long getRetentionNanos(NodeRecord node) {
    GraphNode current =
        node.removed() ? state.getGraph().findNode(node.definition().nodeId()) : null;
    return getOwnNanos(
        current != null && current.getRootKey() == node.definition().getRootKey()
            ? state.getNode(current.nodeKey())
            : node);
  }

  private long getOwnNanos(NodeRecord node) {
    if (node.isIngestor()) {
      return getIngestorNanos(node.getKey());
    }
    return node.definition().state() == null
        ? 0
        : state.getFlows().getIdsByNode(node.getKey()).stream()
            .mapToLong(flow -> getIngestorNanos(flow.ingestorKey()))
            .max()
            .orElse(0);
  }

  /** Passes the keys of the nodes whose retention may have changed with that of an ingestor. */
  void applyDelta(StateDelta delta, LongConsumer onChanged) {
    for (FlowId flow : delta.flowIds()) {
      if (nanosByIngestorKey.getOrDefault(flow.ingestorKey(), 0L) > 0) {
        onChanged.accept(flow.nodeKey());
      }
    }
    for (long nodeKey : delta.nodeKeys()) {
      Long previousNanos = nanosByIngestorKey.remove(nodeKey);
      if (previousNanos != null && previousNanos != getIngestorNanos(nodeKey)) {
        notifyWithParents(nodeKey, onChanged);
        state
            .getFlows()
            .getIdsByIngestor(nodeKey)
            .forEach(flow -> notifyWithParents(flow.nodeKey(), onChanged));
      }
    }
  }

  private void notifyWithParents(long nodeKey, LongConsumer onChanged) {
    NodeRecord node = state.findNode(nodeKey);
    if (node != null) {
      onChanged.accept(nodeKey);
      state
          .getParents()
          .getByRoot(node.definition().getRootKey())
          .forEach(parent -> onChanged.accept(parent.nodeKey()));
    }
  }

  private long getIngestorNanos(long ingestorKey) {
    NodeRecord ingestor = state.findNode(ingestorKey);
    return ingestor == null
        ? 0
        : nanosByIngestorKey.computeIfAbsent(
            ingestorKey,
            _ ->
                Durations.parseNanos(
                        GraphJson.MAPPER
                            .readTree(ingestor.definition().definitionJson())
                            .path("retention")
                            .asString(""))
                    .orElse(0));
  }
}
