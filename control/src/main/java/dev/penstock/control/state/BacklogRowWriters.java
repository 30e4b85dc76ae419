package dev.penstock.control.state;

import dev.penstock.core.data.Schema;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.SharedRows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Applies {@link SharedRows} to the sinks that have left the graph and still have a backlog: those
 * of removed emitters, and the former ones of moved emitters.
 */
final class BacklogRowWriters {
  private static final int MIN_FEATURE_LEVEL = 4;

  private BacklogRowWriters() {}

  /** Returns the records to store, once {@code state} has the nodes and flows of {@code edit}. */
  static List<NodeRecord> findUpdatedNodes(ControlState state, GraphEdit edit) {
    if (state.getFeatureLevel() < MIN_FEATURE_LEVEL) {
      return List.of();
    }
    List<GraphNode> emitters =
        Stream.concat(
                edit.nodes().stream().map(node -> node.node().nodeKey()),
                edit.flows().stream().map(flow -> flow.id().nodeKey()))
            .distinct()
            .flatMap(key -> Stream.ofNullable(state.graph.findNodeByKey(key)))
            .filter(node -> node.sink() != null)
            .toList();
    if (emitters.isEmpty()) {
      return List.of();
    }
    List<NodeRecord> updated = new ArrayList<>();
    for (NodeRecord node : state.getNodes()) {
      if (node.sinkJsonByDestination().size() > (node.removed() ? 0 : 1)) {
        String current = Objects.requireNonNull(node.definition().sink()).destination();
        Map<String, String> sinks = new TreeMap<>(node.sinkJsonByDestination());
        sinks.replaceAll((destination, json) ->
            node.removed() || !destination.equals(current)
                ? updateSink(
                    state,
                    node.getKey(),
                    new GraphNode.Sink(json, destination, List.of()),
                    emitters)
                : json);
        if (!sinks.equals(node.sinkJsonByDestination())) {
          updated.add(node.withSinks(sinks));
        }
      }
    }
    return updated;
  }

  private static String updateSink(
      ControlState state, long nodeKey, GraphNode.Sink sink, List<GraphNode> emitters) {
    List<GraphNode> others = SharedRows.selectRowWriters(sink, emitters);
    if (others.isEmpty()) {
      return sink.sinkJson();
    }
    Set<Schema> schemas = new LinkedHashSet<>();
    Set<Long> ingestorKeys = new HashSet<>();
    for (FlowId id : state.flows.getIdsByNode(nodeKey)) {
      for (FlowRecord.Segment segment : state.flows.get(id).segments()) {
        if (sink.destination().equals(segment.version().destination())) {
          schemas.add(state.flows.getProgram(segment.version().signature()).inputSchema());
          ingestorKeys.add(id.ingestorKey());
        }
      }
    }
    return SharedRows.addRowWriters(
        state.graph, sink.sinkJson(), List.copyOf(schemas), ingestorKeys, others);
  }
}
