package dev.penstock.graph;

import static dev.penstock.core.connector.SinkConnection.FORMER_FIELDS_PROPERTY;

import dev.penstock.core.data.Schema;
import java.util.Objects;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Records the fields that a PostgreSQL emitter no longer writes, whose columns a correction resets.
 */
final class FormerFields {
  private FormerFields() {}

  /**
   * Returns {@code sink} for the version of {@code old} that has {@code schema} from {@code
   * revision}.
   */
  static JsonNode addToSink(JsonNode sink, GraphNode old, Schema schema, long revision) {
    if (!sink.path("type").asString("").equals("postgres")) {
      return sink;
    }
    ObjectNode revisions =
        GraphJson.MAPPER
            .readTree(Objects.requireNonNull(old.sink()).sinkJson())
            .withObjectProperty(FORMER_FIELDS_PROPERTY);
    old.inputSchema().fields().forEach(field -> revisions.put(field.name(), revision));
    schema.fields().forEach(field -> revisions.remove(field.name()));
    return revisions.isEmpty()
        ? sink
        : sink.asObject().deepCopy().set(FORMER_FIELDS_PROPERTY, revisions);
  }
}
