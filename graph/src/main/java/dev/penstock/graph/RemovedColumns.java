package dev.penstock.graph;

import static dev.penstock.core.connector.SinkConnection.FORMER_FIELDS_PROPERTY;
import static dev.penstock.core.connector.SinkConnection.FORMER_KEYS_PROPERTY;
import static dev.penstock.core.connector.SinkConnection.FORMER_RESETS_PROPERTY;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Requires a decision for each field that a PostgreSQL emitter loses: a correction either resets
 * its column, or keeps it for another program.
 */
final class RemovedColumns {
  private static final int MAX_FORMER_KEY_COUNT = 16;

  private RemovedColumns() {}

  static void checkEmitter(GraphNode emitter, @Nullable GraphNode old, List<NodeProblem> problems) {
    if (old == null || old.inputSchema().equals(emitter.inputSchema())) {
      return;
    }
    List<String> names =
        readSink(emitter).path(FORMER_FIELDS_PROPERTY).propertyNames().stream()
            .filter(name -> old.inputSchema().indexOf(name) >= 0)
            .toList();
    if (!names.isEmpty()) {
      problems.add(
          new NodeProblem(
              emitter.nodeId(),
              "sink.resetColumns",
              "The emitter loses the fields %s; list each in the sink's 'resetColumns' if a correction must reset its column, or else in 'keepColumns'"
                  .formatted(names)));
    }
  }

  /**
   * Returns {@code sink} with the removed fields for which it has no decision. A revert is accepted
   * with those, and a correction then reports their values.
   */
  static JsonNode addUndecidedFields(JsonNode sink, Schema schema, @Nullable GraphNode old) {
    if (old == null || !sink.path("type").asString("").equals("postgres")) {
      return sink;
    }
    JsonNode oldSink = readSink(old);
    JsonNode resetColumns = sink.path("resetColumns");
    if (Stream.of("type", "table", "resetColumns")
            .anyMatch(name -> !sink.path(name).equals(oldSink.path(name)))
        || (resetColumns.isArray() && resetColumns.isEmpty())) {
      return sink;
    }
    ObjectNode undecided = oldSink.withObjectProperty(FORMER_FIELDS_PROPERTY);
    old.inputSchema().fields().forEach(field -> undecided.put(field.name(), true));
    undecided.remove(schema.fields().stream().map(Field::name).toList());
    resetColumns.forEach(name -> undecided.remove(name.asString()));
    sink.path("keepColumns").forEach(name -> undecided.remove(name.asString()));
    return undecided.isEmpty()
        ? sink
        : sink.asObject().deepCopy().set(FORMER_FIELDS_PROPERTY, undecided);
  }

  /** Returns {@code sink} with the former reset columns for which the emitter has a field again. */
  static JsonNode addFormerResets(JsonNode sink, Schema schema, @Nullable GraphNode old) {
    if (old == null || !sink.has("upsertKey")) {
      return sink;
    }
    JsonNode oldSink = readSink(old);
    ObjectNode resets = oldSink.withObjectProperty(FORMER_RESETS_PROPERTY);
    oldSink.path("resetColumns").forEach(name -> resets.put(name.asString(), true));
    resets.retain(schema.fields().stream().map(Field::name).toList());
    Stream.of("resetColumns", "keepColumns")
        .flatMap(property -> sink.path(property).valueStream())
        .forEach(name -> resets.remove(name.asString()));
    return resets.isEmpty() || !sink.path("table").equals(oldSink.path("table"))
        ? sink
        : sink.asObject().deepCopy().set(FORMER_RESETS_PROPERTY, resets);
  }

  /** Returns {@code sink} with the values of {@code upsertKey} that a backlog may need. */
  static JsonNode addFormerKeys(JsonNode sink, @Nullable GraphNode old) {
    if (old == null || !sink.has("upsertKey")) {
      return sink;
    }
    JsonNode oldSink = readSink(old);
    // The empty key stands for _id.
    JsonNode oldKey =
        oldSink.has("upsertKey") ? oldSink.path("upsertKey") : GraphJson.MAPPER.createArrayNode();
    List<JsonNode> keys =
        Stream.concat(Stream.of(oldKey), oldSink.path(FORMER_KEYS_PROPERTY).valueStream())
            .filter(key -> key.isArray() && !key.equals(sink.path("upsertKey")))
            .distinct()
            .limit(MAX_FORMER_KEY_COUNT)
            .toList();
    if (keys.isEmpty() || !sink.path("table").equals(oldSink.path("table"))) {
      return sink;
    }
    ObjectNode result = sink.asObject().deepCopy();
    result.putArray(FORMER_KEYS_PROPERTY).addAll(keys);
    return result;
  }

  private static JsonNode readSink(GraphNode node) {
    GraphNode.Sink sink = node.sink();
    return GraphJson.MAPPER.readTree(sink == null ? "{}" : sink.sinkJson());
  }
}
