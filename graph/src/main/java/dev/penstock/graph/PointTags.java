package dev.penstock.graph;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.Formats;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Checks the {@code tags} of a line protocol emitter. A field's type does not tell whether it
 * identifies a reading, like a channel, or is a value that a correction replaces.
 */
final class PointTags {
  private static final Set<FieldType> TAG_TYPES =
      Set.of(FieldType.STRING, FieldType.INT, FieldType.BOOL);
  private static final List<String> WINDOW_FIELDS = List.of("recordCount", "partial");

  /** Stands for the timestamp of a line whose schema has no event time. */
  private static final String INGEST_TIME = "_ingestTime";

  private PointTags() {}

  /**
   * Reports the problems of {@code emitter} in {@code graph}, whose last version is {@code old} in
   * {@code oldGraph}.
   */
  static void checkEmitter(
      Graph graph,
      GraphNode emitter,
      Graph oldGraph,
      @Nullable GraphNode old,
      List<NodeProblem> problems) {
    if (!writesPoints(emitter)) {
      return;
    }
    Consumer<String> report = text -> problems.add(new NodeProblem(emitter.nodeId(), "tags", text));
    Schema schema = emitter.inputSchema();
    for (String name : emitter.getLogic().tags()) {
      int index = schema.indexOf(name);
      if (index < 0 && (old == null || !old.getLogic().tags().contains(name))) {
        List<String> names = schema.fields().stream().map(Field::name).toList();
        report.accept(
            "Unknown field '%s'%s".formatted(name, Suggestions.formatChoices(name, names)));
      } else if (index >= 0 && !TAG_TYPES.contains(schema.getField(index).type())) {
        report.accept(
            "Field '%s' has type %s, but a tag must be a string, an int or a bool"
                .formatted(name, schema.getField(index).getTypeName()));
      }
    }
    GraphNode oldWriter = old != null && writesPoints(old) ? old : null;
    if (oldWriter != null) {
      checkTimeField(graph, emitter, oldWriter.inputSchema(), problems);
    }
    // An emitter's first 'tags' decides on all the fields that it has then.
    if (hasTags(emitter) && (oldWriter == null || !hasTags(oldWriter))) {
      return;
    }
    Set<String> gainedNames = findAmbiguousFields(schema);
    if (oldWriter != null) {
      Set<String> decidedNames = findAmbiguousFields(oldWriter.inputSchema());
      oldWriter.keyFields().forEach(key -> decidedNames.remove(key.name()));
      gainedNames.removeAll(decidedNames);
    }
    emitter.getLogic().tags().forEach(gainedNames::remove);
    readDefinition(emitter)
        .path("valueFields")
        .forEach(name -> gainedNames.remove(name.asString()));
    emitter.keyFields().forEach(key -> gainedNames.remove(key.name()));
    Collection<Flow> flows = graph.getFlows(emitter.nodeId()).values();
    if (!gainedNames.isEmpty()) {
      // Behind a window, the series has no former key.
      flows.stream()
          .filter(flow -> !flow.getKeyFields().followsWindow() || listKeyedRelays(flow).isEmpty())
          .forEach(flow -> flow.getKeyFields().names().forEach(gainedNames::remove));
      gainedNames.removeAll(findWindowFields(graph, emitter));
    }
    if (!gainedNames.isEmpty()) {
      report.accept(
          "Records that differ only in %s would be one InfluxDB point; list the fields that distinguish readings in 'tags', %s"
              .formatted(
                  gainedNames,
                  hasTags(emitter)
                      ? "and the others in 'valueFields'"
                      : "or set 'tags: []' if none does"));
    } else if (!hasTags(emitter)
        && (oldWriter == null
            || !oldWriter.keyFields().equals(emitter.keyFields())
            || !oldWriter.inputSchema().equals(schema))
        && flows.stream().anyMatch(PointTags::lacksFormerKey)) {
      report.accept(
          "No field holds the key from before a keyed relay, so the records of different former keys would be one InfluxDB point; keep that field, or list the fields that distinguish readings in 'tags'");
    } else if (oldWriter != null
        && hasTags(emitter)
        && Stream.of("tags", "valueFields")
            .allMatch(name ->
                readDefinition(emitter).path(name).equals(readDefinition(oldWriter).path(name)))
        && flows.stream().anyMatch(PointTags::lacksFormerKey)
        && oldGraph.getFlows(oldWriter.nodeId()).values().stream()
            .noneMatch(PointTags::lacksFormerKey)) {
      report.accept(
          "No field holds the key from before a keyed relay any longer, so the records of different former keys would be one InfluxDB point; keep that field, or confirm the series by an edit of 'tags' or 'valueFields' in this change");
    }
  }

  /**
   * The order of the fields selects a line's timestamp, so a date of installation could become it
   * and merge all readings of a key. A window's bound, a first field {@code time}, and a new field
   * that replaces the former one need no decision.
   */
  private static void checkTimeField(
      Graph graph, GraphNode emitter, Schema oldSchema, List<NodeProblem> problems) {
    Schema schema = emitter.inputSchema();
    String name = findTimeName(schema);
    String oldName = findTimeName(oldSchema);
    boolean isReplacement =
        oldName.equals(INGEST_TIME)
            ? name.equals("time")
            : schema.indexOf(oldName) < 0 && oldSchema.indexOf(name) < 0;
    List<String> valueNames =
        readDefinition(emitter).path("valueFields").valueStream().map(JsonNode::asString).toList();
    if (name.equals(oldName)
        || name.equals(INGEST_TIME)
        || isReplacement
        || (valueNames.contains(oldName) && !valueNames.contains(name))
        || graph.getFlows(emitter.nodeId()).values().stream()
            .allMatch(flow -> flow.getKeyFields().windowBoundNames().contains(name))) {
      return;
    }
    problems.add(
        new NodeProblem(
            emitter.nodeId(),
            "valueFields",
            "The timestamp of the InfluxDB points would be '%1$s' instead of '%2$s', so records with equal '%1$s' would be one point; make '%1$s' optional or put it behind the required timestamp of the readings, or confirm it by listing '%2$s' and not '%1$s' in 'valueFields'"
                .formatted(name, oldName)));
  }

  private static String findTimeName(Schema schema) {
    int index = Formats.findPointTimeField("influx", schema);
    return index < 0 ? INGEST_TIME : schema.getField(index).name();
  }

  private static boolean hasTags(GraphNode emitter) {
    return readDefinition(emitter).hasNonNull("tags");
  }

  private static JsonNode readDefinition(GraphNode node) {
    return GraphJson.MAPPER.readTree(node.definitionJson());
  }

  /**
   * Returns whether a relay has replaced the key, and no other key's field reaches {@code flow}.
   */
  private static boolean lacksFormerKey(Flow flow) {
    return listKeyedRelays(flow).stream()
        .anyMatch(relay -> {
          String key = Objects.requireNonNull(relay.getNode().getLogic().relayKey());
          return !KeyTracing.mergeInputs(relay.getLinks()).names().contains(key)
              && flow.getKeyFields().names().stream().allMatch(key::equals);
        });
  }

  /** Returns the keyed relays that reach {@code flow} without passing a window. */
  private static List<Flow> listKeyedRelays(Flow flow) {
    return Streams.stream(
            Traverser.<Flow>forGraph(
                    node -> node.getNode().getLogic().hasWindow() ? List.of() : node.getInputs())
                .breadthFirst(flow))
        .filter(node -> node.getNode().getLogic().relayKey() != null)
        .toList();
  }

  private static boolean writesPoints(GraphNode node) {
    return node.kind() == NodeKind.EMITTER && node.getLogic().format().equals("influx");
  }

  /** A required string is always a tag. */
  private static Set<String> findAmbiguousFields(Schema schema) {
    Set<String> names = new TreeSet<>();
    for (Field field : schema.fields()) {
      if (TAG_TYPES.contains(field.type())
          && (field.type() != FieldType.STRING || field.optional())) {
        names.add(field.name());
      }
    }
    return names;
  }

  /** Returns the fields that the windows upstream of {@code emitter} compute. */
  private static Set<String> findWindowFields(Graph graph, GraphNode emitter) {
    Set<String> names = new HashSet<>();
    Set<String> visitedIds = new HashSet<>();
    Deque<GraphNode> pending = new ArrayDeque<>(List.of(emitter));
    while (!pending.isEmpty()) {
      GraphNode node = pending.remove();
      NodeLogic.HoldingStep step = node.getLogic().holdingStep();
      if (step != null && !step.isSort()) {
        names.addAll(WINDOW_FIELDS);
        names.addAll(step.properties().path("aggregates").propertyNames());
      }
      for (GraphNode.Edge input : node.inputs()) {
        if (visitedIds.add(input.nodeId())) {
          pending.add(Objects.requireNonNull(graph.findNode(input.nodeId())));
        }
      }
    }
    return names;
  }
}
