package dev.penstock.graph;

import static dev.penstock.core.connector.SinkConnection.UNSHARED_FIELDS_PROPERTY;

import dev.penstock.core.data.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Tells each emitter with {@code upsertKey} which of its columns another one does not write. */
final class SharedRows {
  private SharedRows() {}

  /** Returns the emitters of {@code graph} whose sinks need an update after {@code delta}. */
  static List<GraphNode> updateEmitters(Graph graph, GraphDelta delta) {
    Set<String> tables =
        delta.upserts().stream()
            .filter(SharedRows::hasUpsertKey)
            .map(SharedRows::getTable)
            .collect(Collectors.toSet());
    if (tables.isEmpty()) {
      return List.of();
    }
    Map<String, List<GraphNode>> emittersByTable =
        graph.getNodes().stream()
            .filter(node -> node.sink() != null && tables.contains(getTable(node)))
            .filter(SharedRows::hasUpsertKey)
            .collect(Collectors.groupingBy(SharedRows::getTable));
    List<GraphNode> updated = new ArrayList<>();
    for (String table : tables.stream().sorted().toList()) {
      List<GraphNode> emitters = emittersByTable.getOrDefault(table, List.of());
      Map<String, Long> writerCounts =
          emitters.stream()
              .flatMap(emitter -> emitter.inputSchema().fields().stream())
              .collect(Collectors.groupingBy(Field::name, Collectors.counting()));
      for (GraphNode emitter : emitters) {
        GraphNode.Sink sink = Objects.requireNonNull(emitter.sink());
        ObjectNode stored = GraphJson.MAPPER.readTree(sink.sinkJson()).asObject();
        ObjectNode expected = stored.deepCopy().without(UNSHARED_FIELDS_PROPERTY);
        emitter.inputSchema().fields().stream()
            .map(Field::name)
            .filter(name -> writerCounts.getOrDefault(name, 0L) < emitters.size())
            .forEach(name -> expected.withObjectProperty(UNSHARED_FIELDS_PROPERTY).put(name, true));
        if (!expected.equals(stored)) {
          updated.add(
              emitter.withSink(
                  new GraphNode.Sink(
                      expected.toString(), sink.destination(), sink.suffixedIngestorKeys())));
        }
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

  private static String getTable(GraphNode emitter) {
    return IdSuffixes.getScope(Objects.requireNonNull(emitter.sink()).destination());
  }
}
