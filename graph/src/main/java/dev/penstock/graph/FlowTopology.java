package dev.penstock.graph;

import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The edges that one ingestor's records pass in one revision, without the logic of the nodes. */
public final class FlowTopology {
  private final String ingestorId;
  private final Function<String, List<GraphNode.Edge>> inputLookup;
  private final Map<String, @Nullable Flow> flowsByNodeId = new HashMap<>();
  private final OverlapAnalysis overlaps = new OverlapAnalysis();

  /** {@code inputLookup} returns no edges for an unknown node id. */
  public FlowTopology(String ingestorId, Function<String, List<GraphNode.Edge>> inputLookup) {
    this.ingestorId = ingestorId;
    this.inputLookup = inputLookup;
  }

  /**
   * Returns what the input {@code edge} of a node appends to ids, or null if no record passes it.
   */
  public @Nullable String findMergeSuffix(String nodeId, GraphNode.Edge edge) {
    List<GraphNode.Edge> inputs = inputLookup.apply(nodeId);
    if (!inputs.contains(edge) || findFlow(edge.nodeId()) == null) {
      return null;
    }
    return overlapsAnother(edge, inputs) ? "/" + edge.formatReference() : "";
  }

  /**
   * Returns the inputs of {@code node} with the merge suffixes of an earlier revision, as far as
   * those keep its outputs distinct.
   *
   * @param edges the inputs as this topology names them
   * @param earlierSuffixes for each input, null if the earlier revision lacks it
   */
  public List<FlowNode.Input> restoreMergeSuffixes(
      FlowNode node, List<GraphNode.Edge> edges, List<@Nullable String> earlierSuffixes) {
    List<GraphNode.Edge> plainEdges = new ArrayList<>();
    for (int i = 0; i < edges.size(); i++) {
      if ("".equals(earlierSuffixes.get(i))) {
        plainEdges.add(edges.get(i));
      }
    }
    List<FlowNode.Input> inputs = new ArrayList<>();
    for (int i = 0; i < edges.size(); i++) {
      FlowNode.Input input = node.inputs().get(i);
      String current = node.getMergeSuffix(input);
      String suffix = earlierSuffixes.get(i);
      if (suffix == null) {
        // A record on a plain input can have the same suffix from a merge upstream.
        suffix =
            current.isEmpty() || plainEdges.isEmpty() ? current : current + "/" + node.nodeId();
      } else if (suffix.isEmpty()
          && !current.isEmpty()
          && overlapsAnother(edges.get(i), plainEdges)) {
        suffix = current;
      }
      inputs.add(
          new FlowNode.Input(
              input.signature(),
              input.route(),
              suffix + input.idSuffix().substring(current.length())));
    }
    return inputs;
  }

  public boolean canReach(String nodeId) {
    return findFlow(nodeId) != null;
  }

  /** Returns whether copies of one record can reach both nodes. */
  public boolean canReachBoth(String firstId, String secondId) {
    Flow first = findFlow(firstId);
    Flow second = findFlow(secondId);
    return first != null && second != null && overlaps.canReachBoth(first, second);
  }

  private boolean overlapsAnother(GraphNode.Edge edge, List<GraphNode.Edge> edges) {
    List<Flow.Link> links = createLinks(edges);
    return createLinks(List.of(edge)).stream()
        .anyMatch(link -> overlaps.overlapsSibling(links, links.indexOf(link)));
  }

  private List<Flow.Link> createLinks(List<GraphNode.Edge> edges) {
    List<Flow.Link> links = new ArrayList<>();
    for (GraphNode.Edge edge : edges) {
      Flow source = findFlow(edge.nodeId());
      if (source != null) {
        links.add(new Flow.Link(source, edge.route()));
      }
    }
    return links;
  }

  private @Nullable Flow findFlow(String nodeId) {
    if (!flowsByNodeId.containsKey(nodeId)) {
      List<Flow.Link> links = createLinks(inputLookup.apply(nodeId));
      FlowNode node =
          new FlowNode(
              "",
              flowsByNodeId.size(),
              nodeId,
              NodeKind.RELAY,
              "{}",
              Schema.of(),
              Schema.of(),
              List.of(),
              List.of(),
              false,
              0,
              null,
              null);
      flowsByNodeId.put(
          nodeId,
          links.isEmpty() && !nodeId.equals(ingestorId)
              ? null
              : new Flow(0, ingestorId, node, links));
    }
    return flowsByNodeId.get(nodeId);
  }
}
