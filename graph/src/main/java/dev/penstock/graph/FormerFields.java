package dev.penstock.graph;

import static dev.penstock.core.connector.SinkConnection.FORMER_FIELDS_PROPERTY;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Records the revisions in which a PostgreSQL emitter has had each field, so that a correction
 * resets only the columns that the record's revision has written.
 */
final class FormerFields {
  /** Every revision writes this column, so its entry has the first known revision. */
  private static final String ID_COLUMN = "_id";

  private FormerFields() {}

  /**
   * Returns {@code sink} for the emitter version that has {@code schema} from {@code revision}.
   *
   * @param old the previous version, if it has the same destination
   */
  static JsonNode addToSink(JsonNode sink, @Nullable GraphNode old, Schema schema, long revision) {
    if (!sink.path("type").asString("").equals("postgres")) {
      return sink;
    }
    ObjectNode bounds;
    if (old == null) {
      bounds = GraphJson.MAPPER.createObjectNode();
      bounds.putArray(ID_COLUMN).add(revision);
    } else {
      bounds = updateBounds(old, schema, revision);
    }
    return bounds.isEmpty() ? sink : sink.asObject().deepCopy().set(FORMER_FIELDS_PROPERTY, bounds);
  }

  private static ObjectNode updateBounds(GraphNode old, Schema schema, long revision) {
    ObjectNode bounds =
        GraphJson.MAPPER
            .readTree(Objects.requireNonNull(old.sink()).sinkJson())
            .withObjectProperty(FORMER_FIELDS_PROPERTY);
    long firstRevision = bounds.path(ID_COLUMN).path(0).asLong(revision - 1);
    for (Field field : old.inputSchema().fields()) {
      if (schema.indexOf(field.name()) < 0) {
        bounds.putIfAbsent(field.name(), bounds.arrayNode().add(firstRevision));
        bounds.withArrayProperty(field.name()).add(revision);
      }
    }
    for (Field field : schema.fields()) {
      if (old.inputSchema().indexOf(field.name()) < 0) {
        bounds.withArrayProperty(field.name()).add(revision);
      }
    }
    if (!bounds.isEmpty()) {
      bounds.putArray(ID_COLUMN).add(firstRevision);
    }
    return bounds;
  }
}
