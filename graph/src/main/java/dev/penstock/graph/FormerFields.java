package dev.penstock.graph;

import static dev.penstock.core.connector.SinkConnection.FORMER_FIELDS_PROPERTY;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Records the revisions in which a PostgreSQL emitter has had each field, so that a correction
 * resets only the columns that the record's revision has written.
 */
public final class FormerFields {
  /** Every revision writes this column, so its entry has the known revisions of the table's use. */
  private static final String ID_COLUMN = "_id";

  /**
   * Holds the bounds of the tables that the emitter has left, oldest first. No column is unnamed.
   */
  private static final String FORMER_TABLES_KEY = "";

  private static final int MAX_FORMER_TABLE_COUNT = 8;

  private FormerFields() {}

  /**
   * Returns {@code sink} for the emitter version that has {@code schema} from {@code revision}.
   *
   * @param old the previous version, or the node that it replaces
   * @param removedJson the result of {@link #describeRemovals} for the node's id, if there is one
   */
  static JsonNode addToSink(
      JsonNode sink,
      String destination,
      @Nullable GraphNode old,
      @Nullable String removedJson,
      Schema schema,
      long revision) {
    String table = findTable(sink, destination);
    ObjectNode tables = GraphJson.MAPPER.createObjectNode();
    String oldTable = null;
    if (old != null && old.sink() != null) {
      oldTable = collectTables(old, table, schema, revision, tables);
    } else if (removedJson != null) {
      tables.setAll(GraphJson.MAPPER.readTree(removedJson).asObject());
    }
    ObjectNode bounds = table == null ? tables.objectNode() : removeObject(tables, table);
    if (table != null && !table.equals(oldTable)) {
      if (!bounds.isEmpty()) {
        updateBounds(bounds, Schema.of(), schema, revision);
      }
      bounds.withArrayProperty(ID_COLUMN).add(revision);
    }
    if (tables.size() > MAX_FORMER_TABLE_COUNT) {
      tables.remove(tables.propertyNames().iterator().next());
    }
    if (!tables.isEmpty()) {
      bounds.set(FORMER_TABLES_KEY, tables);
    }
    return bounds.isEmpty() ? sink : sink.asObject().deepCopy().set(FORMER_FIELDS_PROPERTY, bounds);
  }

  /** Returns, by node id, the bounds of each table of the emitters that {@code delta} removes. */
  public static Map<String, String> describeRemovals(Graph graph, GraphDelta delta, long revision) {
    Map<String, String> jsonByNodeId = new TreeMap<>();
    for (String nodeId : delta.removedNodeIds()) {
      GraphNode old = graph.findNode(nodeId);
      if (old != null && old.sink() != null) {
        ObjectNode tables = GraphJson.MAPPER.createObjectNode();
        collectTables(old, null, Schema.of(), revision, tables);
        if (!tables.isEmpty()) {
          jsonByNodeId.put(nodeId, tables.toString());
        }
      }
    }
    return jsonByNodeId;
  }

  /**
   * Adds the updated bounds of each table of {@code old} to {@code tables}, and returns its latest
   * table.
   */
  private static @Nullable String collectTables(
      GraphNode old, @Nullable String newTable, Schema schema, long revision, ObjectNode tables) {
    GraphNode.Sink previous = Objects.requireNonNull(old.sink());
    JsonNode oldSink = GraphJson.MAPPER.readTree(previous.sinkJson());
    ObjectNode bounds = oldSink.withObjectProperty(FORMER_FIELDS_PROPERTY);
    tables.setAll(removeObject(bounds, FORMER_TABLES_KEY));
    String oldTable = findTable(oldSink, previous.destination());
    if (oldTable != null) {
      updateBounds(bounds, old.inputSchema(), oldTable.equals(newTable) ? schema : null, revision);
      tables.set(oldTable, bounds);
    }
    return oldTable;
  }

  /** Returns {@code destination} without its scheme, or null for another type of sink. */
  private static @Nullable String findTable(JsonNode sink, String destination) {
    return sink.path("type").asString("").equals("postgres")
        ? destination.replaceFirst("^[a-z+]+://", "")
        : null;
  }

  private static ObjectNode removeObject(ObjectNode parent, String name) {
    return parent.remove(name) instanceof ObjectNode removed ? removed : parent.objectNode();
  }

  /** A null {@code schema} ends the use of the table. */
  private static void updateBounds(
      ObjectNode bounds, Schema oldSchema, @Nullable Schema schema, long revision) {
    long firstRevision = bounds.path(ID_COLUMN).path(0).asLong(revision - 1);
    Schema newSchema = Objects.requireNonNullElse(schema, Schema.of());
    for (Field field : oldSchema.fields()) {
      if (newSchema.indexOf(field.name()) < 0) {
        bounds.putIfAbsent(field.name(), bounds.arrayNode().add(firstRevision));
        bounds.withArrayProperty(field.name()).add(revision);
      }
    }
    for (Field field : newSchema.fields()) {
      if (oldSchema.indexOf(field.name()) < 0) {
        bounds.withArrayProperty(field.name()).add(revision);
      }
    }
    if (!bounds.isEmpty()) {
      bounds.putIfAbsent(ID_COLUMN, bounds.arrayNode().add(firstRevision));
      if (schema == null) {
        bounds.withArrayProperty(ID_COLUMN).add(revision);
      }
    }
  }
}
