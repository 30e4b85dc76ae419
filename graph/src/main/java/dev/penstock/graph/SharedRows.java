package dev.penstock.graph;

import static dev.penstock.core.connector.SinkConnection.FORMER_UNSHARED_PROPERTY;
import static dev.penstock.core.connector.SinkConnection.ROW_WRITERS_PROPERTY;
import static dev.penstock.core.connector.SinkConnection.UNSHARED_FIELDS_PROPERTY;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Tells each emitter with {@code upsertKey} whether it shares its table, and which of its columns
 * another emitter of that table does not write, and which ids that emitter has. A backlog can be of
 * any earlier revision, so no such column or emitter is forgotten.
 */
public final class SharedRows {
  private SharedRows() {}

  /**
   * Returns the emitters whose sinks need an update after the {@code transition} of {@code delta}.
   */
  static List<GraphNode> updateEmitters(Graph.Transition transition, GraphDelta delta) {
    Graph graph = transition.graph();
    Stream<GraphNode> emittersInScope =
        transition.flowChanges().stream()
            .filter(change -> change.newNode() != null && change.newNode().destination() != null)
            .map(FlowChange::nodeKey)
            .distinct()
            .map(graph::getNodeByKey);
    List<GraphNode> edited =
        Stream.concat(delta.upserts().stream(), emittersInScope)
            .filter(SharedRows::hasUpsertKey)
            .toList();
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
    Map<Flow, Set<String>> endingsByFlow = new HashMap<>();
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
        findUnsharedNames(emitter.inputSchema(), others).forEach(name -> fields.put(name, true));
      }
      stored.path(UNSHARED_FIELDS_PROPERTY).propertyNames().stream()
          .filter(name -> !expected.path(UNSHARED_FIELDS_PROPERTY).has(name))
          .forEach(name -> expected.withObjectProperty(FORMER_UNSHARED_PROPERTY).put(name, true));
      Set<Long> ingestorKeys = graph.getFlows(emitter.nodeId()).keySet();
      others.forEach(other -> addRowWriter(graph, ingestorKeys, other, expected, endingsByFlow));
      if (!expected.equals(stored)) {
        updated.add(
            emitter.withSink(
                new GraphNode.Sink(
                    expected.toString(), sink.destination(), sink.suffixedIngestorKeys())));
      }
    }
    return updated;
  }

  /** Returns those of {@code emitters} that may upsert the rows that {@code sink} upserts. */
  public static List<GraphNode> selectRowWriters(GraphNode.Sink sink, List<GraphNode> emitters) {
    String scope = IdSuffixes.getScope(sink.destination());
    return emitters.stream()
        .filter(other -> getIdScope(other).equals(scope) && hasUpsertKey(other))
        .filter(other -> mayShareTable(sink, Objects.requireNonNull(other.sink())))
        .filter(_ -> GraphJson.MAPPER.readTree(sink.sinkJson()).has("upsertKey"))
        .toList();
  }

  /**
   * Returns the {@code sinkJson} of a backlog with {@code schemas} and {@code ingestorKeys}, whose
   * emitter has left the table, with the fields and ids of the {@code others} in {@code graph}.
   */
  public static String addRowWriters(
      Graph graph,
      String sinkJson,
      List<Schema> schemas,
      Set<Long> ingestorKeys,
      List<GraphNode> others) {
    ObjectNode sink = GraphJson.MAPPER.readTree(sinkJson).asObject();
    schemas.stream()
        .flatMap(schema -> findUnsharedNames(schema, others))
        // A mark would let the backlog overwrite the newer value of a successor.
        .filter(name -> others.stream().allMatch(other -> other.inputSchema().indexOf(name) < 0))
        .forEach(name -> sink.withObjectProperty(FORMER_UNSHARED_PROPERTY).put(name, true));
    Map<Flow, Set<String>> endingsByFlow = new HashMap<>();
    others.forEach(other -> addRowWriter(graph, ingestorKeys, other, sink, endingsByFlow));
    return sink.toString();
  }

  private static Stream<String> findUnsharedNames(Schema schema, List<GraphNode> others) {
    return schema.fields().stream()
        .map(Field::name)
        .filter(name -> others.stream().anyMatch(other -> other.inputSchema().indexOf(name) < 0));
  }

  /**
   * Adds the ids of {@code other} and the unshared fields that it lacks to the {@code sink} of an
   * emitter with {@code ingestorKeys}.
   */
  private static void addRowWriter(
      Graph graph,
      Set<Long> ingestorKeys,
      GraphNode other,
      ObjectNode sink,
      Map<Flow, Set<String>> endingsByFlow) {
    List<String> missingNames =
        Stream.of(UNSHARED_FIELDS_PROPERTY, FORMER_UNSHARED_PROPERTY)
            .flatMap(property -> sink.path(property).propertyNames().stream())
            .filter(name -> other.inputSchema().indexOf(name) < 0)
            .toList();
    for (Flow flow : graph.getFlows(other.nodeId()).values()) {
      String ingestorKey = Long.toString(flow.getIngestorKey());
      if (ingestorKeys.contains(flow.getIngestorKey())
          || sink.path(ROW_WRITERS_PROPERTY).has(ingestorKey)) {
        ObjectNode writers =
            sink.withObjectProperty(ROW_WRITERS_PROPERTY).withObjectProperty(ingestorKey);
        for (String ending : findEndings(flow, endingsByFlow)) {
          ObjectNode missing = writers.withObjectProperty(ending);
          missingNames.forEach(name -> missing.put(name, true));
        }
      }
    }
  }

  /** Returns the last assigned suffix of each path of {@code flow}, which is empty without one. */
  private static Set<String> findEndings(Flow flow, Map<Flow, Set<String>> endingsByFlow) {
    Set<String> endings = endingsByFlow.get(flow);
    if (endings == null) {
      List<Flow> sources = flow.getInputs();
      endings = new TreeSet<>(sources.isEmpty() ? Set.of("") : Set.of());
      for (int index = 0; index < sources.size(); index++) {
        String suffix = flow.getNode().inputs().get(index).idSuffix();
        endings.addAll(
            suffix.isEmpty()
                ? findEndings(sources.get(index), endingsByFlow)
                : Set.of(suffix.substring(suffix.lastIndexOf('/'))));
      }
      endingsByFlow.put(flow, endings);
    }
    return endings;
  }

  /** Returns {@code sink} with the fields that {@code old} has, so that it can equal its sink. */
  static JsonNode retainFields(JsonNode sink, GraphNode old) {
    ObjectNode fields =
        readSink(old)
            .asObject()
            .retain(UNSHARED_FIELDS_PROPERTY, FORMER_UNSHARED_PROPERTY, ROW_WRITERS_PROPERTY);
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
