package dev.penstock.graph;

import static dev.penstock.core.connector.SinkConnection.UNSHARED_FIELDS_PROPERTY;

import dev.penstock.core.data.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Tells each emitter with {@code upsertKey} whether it shares its table, and which columns only it
 * writes.
 */
final class SharedRows {
  private SharedRows() {}

  /** Returns the emitters of {@code graph} whose sinks need an update after {@code delta}. */
  static List<GraphNode> updateEmitters(Graph graph, GraphDelta delta) {
    List<GraphNode> edited = delta.upserts().stream().filter(SharedRows::hasUpsertKey).toList();
    if (edited.isEmpty()) {
      return List.of();
    }
    List<GraphNode> emitters =
        graph.getNodes().stream()
            .filter(node -> node.sink() != null)
            .filter(Destinations.matchAny(edited, Destinations::listSystemKeys))
            .filter(SharedRows::hasUpsertKey)
            .toList();
    List<GraphNode> updated = new ArrayList<>();
    for (GraphNode emitter : emitters) {
      List<GraphNode> others =
          emitters.stream()
              .filter(other -> other.nodeKey() != emitter.nodeKey())
              .filter(Destinations.matchAny(List.of(emitter), Destinations::listSystemKeys))
              .toList();
      GraphNode.Sink sink = Objects.requireNonNull(emitter.sink());
      ObjectNode stored = GraphJson.MAPPER.readTree(sink.sinkJson()).asObject();
      ObjectNode expected = stored.deepCopy().without(UNSHARED_FIELDS_PROPERTY);
      if (!others.isEmpty()) {
        ObjectNode fields = expected.putObject(UNSHARED_FIELDS_PROPERTY);
        emitter.inputSchema().fields().stream()
            .map(Field::name)
            .filter(
                name -> others.stream().allMatch(other -> other.inputSchema().indexOf(name) < 0))
            .forEach(name -> fields.put(name, true));
      }
      if (!expected.equals(stored)) {
        updated.add(
            emitter.withSink(
                new GraphNode.Sink(
                    expected.toString(), sink.destination(), sink.suffixedIngestorKeys())));
      }
    }
    return updated;
  }

  /** Returns {@code sink} with the fields that {@code old} has, so that it can equal its sink. */
  static JsonNode retainFields(JsonNode sink, GraphNode old) {
    JsonNode fields =
        GraphJson.MAPPER
            .readTree(Objects.requireNonNull(old.sink()).sinkJson())
            .get(UNSHARED_FIELDS_PROPERTY);
    return fields == null || !sink.has("upsertKey")
        ? sink
        : sink.asObject().deepCopy().set(UNSHARED_FIELDS_PROPERTY, fields);
  }

  private static boolean hasUpsertKey(GraphNode node) {
    return node.sink() != null
        && GraphJson.MAPPER.readTree(node.sink().sinkJson()).has("upsertKey");
  }
}
