package dev.penstock.graph;

import static dev.penstock.core.connector.SinkConnection.FORMER_UNSHARED_PROPERTY;
import static dev.penstock.core.connector.SinkConnection.UNSHARED_FIELDS_PROPERTY;

import dev.penstock.core.data.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Tells each emitter with {@code upsertKey} whether it shares its table, and which of its columns
 * another emitter of that table does not write. A backlog can be of any earlier revision, so no
 * such column is forgotten.
 */
public final class SharedRows {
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
            .filter(Destinations.matchAny(edited, node -> List.of(getIdScope(node))))
            .filter(SharedRows::hasUpsertKey)
            .toList();
    List<GraphNode> updated = new ArrayList<>();
    for (GraphNode emitter : emitters) {
      List<GraphNode> others =
          emitters.stream()
              .filter(other -> other.nodeKey() != emitter.nodeKey())
              .filter(other ->
                  mayShareTable(
                      Objects.requireNonNull(emitter.sink()), Objects.requireNonNull(other.sink())))
              .toList();
      GraphNode.Sink sink = Objects.requireNonNull(emitter.sink());
      ObjectNode stored = readSink(emitter).asObject();
      ObjectNode expected = stored.deepCopy().without(UNSHARED_FIELDS_PROPERTY);
      if (!others.isEmpty()) {
        ObjectNode fields = expected.putObject(UNSHARED_FIELDS_PROPERTY);
        emitter.inputSchema().fields().stream()
            .map(Field::name)
            .filter(
                name -> others.stream().anyMatch(other -> other.inputSchema().indexOf(name) < 0))
            .forEach(name -> fields.put(name, true));
      }
      stored.path(UNSHARED_FIELDS_PROPERTY).propertyNames().stream()
          .filter(name -> !expected.path(UNSHARED_FIELDS_PROPERTY).has(name))
          .forEach(name -> expected.withObjectProperty(FORMER_UNSHARED_PROPERTY).put(name, true));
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
    ObjectNode fields =
        readSink(old).asObject().retain(UNSHARED_FIELDS_PROPERTY, FORMER_UNSHARED_PROPERTY);
    return fields.isEmpty() || !sink.has("upsertKey")
        ? sink
        : sink.asObject().deepCopy().setAll(fields);
  }

  /** An address can have aliases, and the search path can lead to any schema. */
  public static boolean mayShareTable(GraphNode.Sink sink, GraphNode.Sink other) {
    JsonNode schema = GraphJson.MAPPER.readTree(sink.sinkJson()).get("schema");
    JsonNode otherSchema = GraphJson.MAPPER.readTree(other.sinkJson()).get("schema");
    return IdSuffixes.getScope(sink.destination()).equals(IdSuffixes.getScope(other.destination()))
        && (schema == null || otherSchema == null || schema.equals(otherSchema));
  }

  private static String getIdScope(GraphNode emitter) {
    return IdSuffixes.getScope(Objects.requireNonNull(emitter.sink()).destination());
  }

  private static JsonNode readSink(GraphNode emitter) {
    return GraphJson.MAPPER.readTree(Objects.requireNonNull(emitter.sink()).sinkJson());
  }

  private static boolean hasUpsertKey(GraphNode node) {
    return node.sink() != null && readSink(node).has("upsertKey");
  }
}
