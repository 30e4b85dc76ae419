package dev.penstock.graph;

import dev.penstock.core.data.Field;
import dev.penstock.operator.state.StateTable;
import java.util.List;

/**
 * The keys that one flow's records have at a node's output.
 *
 * @param key the key of state and windows
 * @param sinkKey the key by which sinks order the records
 * @param isRekeyed whether a keyed relay is upstream, or is the node itself, so that a key can
 *     arrive through every partition
 * @param hasRekeyedWindows whether the records include windows of such keys
 */
record FlowKeys(Field key, Field sinkKey, boolean isRekeyed, boolean hasRekeyedWindows) {
  /** Of inputs with different keys it follows the first, and {@link RelayKeys} checks the rest. */
  static FlowKeys derive(GraphNode node, List<Flow.Link> links) {
    if (links.isEmpty()) {
      Field key = node.keyFields().getFirst();
      return new FlowKeys(key, key, false, false);
    }
    FlowKeys first = links.getFirst().source().getKeys();
    boolean isKeyedRelay = RelayKeys.isKeyedRelay(node);
    boolean isRekeyed = isKeyedRelay;
    boolean hasRekeyedWindows = false;
    for (Flow.Link link : links) {
      isRekeyed |= link.source().getKeys().isRekeyed;
      hasRekeyedWindows |= link.source().getKeys().hasRekeyedWindows;
    }
    if (!isRekeyed) {
      return first;
    }
    Field key = isKeyedRelay ? node.keyFields().getFirst() : first.key;
    return hasWindows(node)
        ? new FlowKeys(key, key, true, true)
        : new FlowKeys(key, first.sinkKey, true, hasRekeyedWindows);
  }

  /** Returns whether {@code node} has a {@code window} or a {@code sort}. */
  static boolean hasWindows(GraphNode node) {
    return node.state() != null && node.state().layouts().containsValue(StateTable.WINDOW_LAYOUT);
  }
}
