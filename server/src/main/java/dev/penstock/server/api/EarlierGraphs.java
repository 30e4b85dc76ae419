package dev.penstock.server.api;

import static dev.penstock.server.api.Futures.awaitResult;

import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.HistoryFilter;
import dev.penstock.graph.FlowTopology;
import dev.penstock.graph.GraphNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads and caches the definitions of earlier revisions. Blocks; confined to one thread. */
final class EarlierGraphs {
  private static final int MAX_GRAPH_COUNT = 8;

  private final ControlClient control;
  private final Map<Long, Map<String, String>> definitionsByRevision = new HashMap<>();

  EarlierGraphs(ControlClient control) {
    this.control = control;
  }

  /** Returns whether the history still has every change after {@code revision}. */
  boolean isRetained(long revision) {
    return !awaitResult(control.searchHistory(revision + 2, 1, HistoryFilter.ALL)).isEmpty();
  }

  FlowTopology readTopology(String ingestorId, long revision) {
    return new FlowTopology(ingestorId, id -> readInputs(id, revision));
  }

  List<GraphNode.Edge> readInputs(String nodeId, long revision) {
    return readDefinition(nodeId, revision)
        .path("inputs")
        .valueStream()
        .map(input -> GraphNode.Edge.parseReference(input.asString(), nodeId))
        .toList();
  }

  /** Returns an empty object if the revision lacks the node. */
  JsonNode readDefinition(String nodeId, long revision) {
    return JsonMapper.shared().readTree(readDefinitions(revision).getOrDefault(nodeId, "{}"));
  }

  Map<String, String> readDefinitions(long revision) {
    Map<String, String> definitions = definitionsByRevision.get(revision);
    if (definitions == null) {
      if (definitionsByRevision.size() == MAX_GRAPH_COUNT) {
        definitionsByRevision.clear();
      }
      definitions = awaitResult(control.getGraph(revision)).definitionJsonByNodeId();
      definitionsByRevision.put(revision, definitions);
    }
    return definitions;
  }
}
