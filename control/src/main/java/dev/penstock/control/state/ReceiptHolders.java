package dev.penstock.control.state;

import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The deleted ingestors whose logs are kept for their receipts. The next ingestor of the same name
 * copies those, so that a retry is not appended again after a deletion is reverted.
 */
public final class ReceiptHolders {
  /** An ingestor that was deleted at {@code deletedNanos}, in epoch nanoseconds. */
  public record ReceiptHolder(String nodeId, long ingestorKey, long deletedNanos) {}

  private final Map<String, ReceiptHolder> holdersById = new LinkedHashMap<>();

  /** Returns the holders, oldest first. */
  public Collection<ReceiptHolder> getAll() {
    return Collections.unmodifiableCollection(holdersById.values());
  }

  public boolean contains(NodeRecord node) {
    ReceiptHolder holder = holdersById.get(node.definition().nodeId());
    return holder != null && holder.ingestorKey() == node.getKey();
  }

  /** Returns the holders that have the name of an ingestor which {@code edit} creates. */
  List<Long> findPredecessorKeys(GraphEdit edit) {
    return edit.nodes().stream()
        .filter(node -> node.node().kind() == NodeKind.INGESTOR)
        .map(node -> holdersById.get(node.node().nodeId()))
        .filter(Objects::nonNull)
        .map(ReceiptHolder::ingestorKey)
        .toList();
  }

  /**
   * Adds a node that has just been removed, if it is an ingestor without a successor in {@code
   * graph}.
   */
  void addIfNotReplaced(NodeRecord node, Graph graph, long deletedNanos) {
    GraphNode successor = graph.findNode(node.definition().nodeId());
    if (node.isIngestor() && (successor == null || successor.kind() != NodeKind.INGESTOR)) {
      add(new ReceiptHolder(node.definition().nodeId(), node.getKey(), deletedNanos));
    }
  }

  void add(ReceiptHolder holder) {
    holdersById.put(holder.nodeId(), holder);
  }

  void remove(NodeRecord node) {
    if (contains(node)) {
      holdersById.remove(node.definition().nodeId());
    }
  }
}
