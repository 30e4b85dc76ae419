package dev.penstock.graph;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The id suffixes that the flows of a new graph had before the change. It goes by names, so that a
 * node or an ingestor with a new identity keeps its suffixes.
 */
final class FormerSuffixes {
  private final Graph oldGraph;
  private final Renames renames;

  /** For each old node id, the flows from the streams of junctions and relays by ingestor key. */
  private final Map<String, ListMultimap<Long, Flow>> streamFlowsByNodeId = new HashMap<>();

  FormerSuffixes(Graph oldGraph, Renames renames) {
    this.oldGraph = oldGraph;
    this.renames = renames;
  }

  /** Returns whether the node can have had any suffix. */
  boolean mayHaveSuffixes(String nodeId) {
    GraphNode old = oldGraph.findNode(getOldId(nodeId));
    return old != null && (old.idSuffixes() == null || !old.idSuffixes().byIngestor().isEmpty());
  }

  @Nullable Flow findOldFlow(Flow flow) {
    GraphNode ingestor = oldGraph.findNode(getOldId(flow.getIngestorId()));
    return ingestor == null
        ? null
        : oldGraph.getFlows(getOldId(flow.getNode().nodeId())).get(ingestor.nodeKey());
  }

  /** Returns whether the flow's records came in the stream of a junction or a relay. */
  boolean wasInStream(Flow flow) {
    return listOldFlows(flow).size() > 1;
  }

  /** Returns the suffixes of the flow's former inputs, by their new references. */
  Map<String, String> findInputSuffixes(Flow flow) {
    Map<String, String> suffixesByReference = new HashMap<>();
    for (Flow old : listOldFlows(flow)) {
      FlowSuffixes oldSuffixes = FlowSuffixes.of(old);
      for (Flow.Link link : old.getLinks()) {
        String oldId = link.source().getNode().nodeId();
        String newId = renames.getNewId(oldId);
        if (oldId.equals(getOldId(newId))) {
          suffixesByReference.putIfAbsent(
              new GraphNode.Edge(newId, link.route()).formatReference(),
              oldSuffixes.getInputSuffix(link));
        }
      }
    }
    return suffixesByReference;
  }

  /** Returns what the emitter has appended, or null if it did not have the flow. */
  @Nullable String findEmitterSuffix(Flow flow) {
    List<Flow> oldFlows = listOldFlows(flow);
    return oldFlows.isEmpty() ? null : oldFlows.getFirst().getNode().getEmitterSuffix();
  }

  boolean hasDeclaredSuffix(Flow flow) {
    GraphNode old = oldGraph.findNode(getOldId(flow.getNode().nodeId()));
    return old != null && old.findDeclaredSuffix() != null;
  }

  /**
   * Returns the old flows by stream that carried the records, and then the one by ingestor. Their
   * suffixes can differ in a graph of release 0.4.0, and those by stream have reached the sinks.
   */
  private List<Flow> listOldFlows(Flow flow) {
    Flow old = findOldFlow(flow);
    if (old == null || !oldGraph.streams.containsKey(old.getNode().nodeKey())) {
      return old == null ? List.of() : List.of(old);
    }
    List<Flow> flows =
        new ArrayList<>(
            streamFlowsByNodeId
                .computeIfAbsent(old.getNode().nodeId(), this::indexStreamFlows)
                .get(old.getIngestorKey()));
    flows.add(old);
    return flows;
  }

  private ListMultimap<Long, Flow> indexStreamFlows(String oldId) {
    ListMultimap<Long, Flow> flowsByIngestor = ArrayListMultimap.create();
    for (Flow flow : oldGraph.getStreamFlows(oldId).values()) {
      if (oldGraph.startsStream(flow.getIngestorKey())) {
        oldGraph
            .getFlows(flow.getIngestorId())
            .keySet()
            .forEach(key -> flowsByIngestor.put(key, flow));
      }
    }
    return flowsByIngestor;
  }

  /** Returns an empty string for a new node that takes the id of a renamed one. */
  private String getOldId(String nodeId) {
    return renames
        .getOldIds()
        .getOrDefault(nodeId, renames.getNewId(nodeId).equals(nodeId) ? nodeId : "");
  }
}
