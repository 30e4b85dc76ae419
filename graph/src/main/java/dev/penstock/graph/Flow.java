package dev.penstock.graph;

import dev.penstock.core.data.KeyFields;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One ingestor's records as they pass through one node, in one graph. In {@link
 * Graph#getStreamFlows}, a junction that starts a stream counts as an ingestor. Immutable.
 */
public final class Flow {
  private final long ingestorKey;
  private final String ingestorId;
  private final FlowNode node;
  private final List<Link> links;
  private final List<Long> inputLogKeys;

  /**
   * The {@link #inputLogKeys} of a consumer that has no other input. Retained segments share it.
   */
  private final List<Long> outputLogKeys;

  private final int depth;

  /** Computed on first use. Concurrent callers compute equal values. */
  private @Nullable KeyFields keyFields;

  /** The upstream end of an edge. Compared by the identity of {@code source}. */
  record Link(Flow source, @Nullable String route) {}

  Flow(long ingestorKey, String ingestorId, FlowNode node, List<Link> links) {
    this.ingestorKey = ingestorKey;
    this.ingestorId = ingestorId;
    this.node = node;
    this.links = List.copyOf(links);
    int maxDepth = 0;
    for (Link link : links) {
      maxDepth = Math.max(maxDepth, link.source().depth + 1);
    }
    this.inputLogKeys =
        links.size() == 1
            ? links.getFirst().source().outputLogKeys
            : links.stream()
                .flatMap(link -> link.source().outputLogKeys.stream())
                .distinct()
                .toList();
    this.outputLogKeys = node.ownsLog() ? List.of(node.nodeKey()) : inputLogKeys;
    this.depth = maxDepth;
  }

  /** Returns the flow at which the stream of a junction with the flows {@code inputs} starts. */
  static Flow createRoot(FlowNode node, Collection<Flow> inputs) {
    Flow root = new Flow(node.nodeKey(), node.nodeId(), node, List.of());
    root.keyFields =
        KeyTracing.findKeyFields(
            node, inputs.stream().flatMap(flow -> flow.links.stream()).toList());
    return root;
  }

  public long getIngestorKey() {
    return ingestorKey;
  }

  public String getIngestorId() {
    return ingestorId;
  }

  public FlowNode getNode() {
    return node;
  }

  /** Returns the node keys of the nearest log owners upstream, in {@code inputs} order. */
  public List<Long> getInputLogKeys() {
    return inputLogKeys;
  }

  /** Returns the upstream flows, one for each element of {@link FlowNode#inputs}. */
  public List<Flow> getInputs() {
    return links.stream().map(Link::source).toList();
  }

  /** Returns whether the filters and routes upstream certainly depend on nothing but the key. */
  public boolean selectsWholeKeys() {
    return KeyTracing.selectsWholeKeys(this, new HashSet<>());
  }

  List<Link> getLinks() {
    return links;
  }

  KeyFields getKeyFields() {
    KeyFields known = keyFields;
    if (known == null) {
      known = KeyTracing.findKeyFields(node, links);
      keyFields = known;
    }
    return known;
  }

  int getDepth() {
    return depth;
  }
}
