package dev.penstock.graph;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the {@code tags} of a line protocol emitter. A field's type does not tell whether it
 * identifies a reading, like a channel, or is a value that a correction replaces.
 */
final class PointTags {
  private static final Set<FieldType> TAG_TYPES =
      Set.of(FieldType.STRING, FieldType.INT, FieldType.BOOL);
  private static final List<String> WINDOW_FIELDS = List.of("recordCount", "partial");

  private PointTags() {}

  /**
   * Reports the problems of {@code emitter} in {@code graph}, whose last version is {@code old}.
   */
  static void checkEmitter(
      Graph graph, GraphNode emitter, @Nullable GraphNode old, List<NodeProblem> problems) {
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
    if (GraphJson.MAPPER.readTree(emitter.definitionJson()).hasNonNull("tags")) {
      return;
    }
    Set<String> gainedNames = findAmbiguousFields(schema);
    if (old != null && writesPoints(old)) {
      gainedNames.removeAll(findAmbiguousFields(old.inputSchema()));
    }
    if (!gainedNames.isEmpty()) {
      graph
          .getFlows(emitter.nodeId())
          .values()
          .forEach(flow -> flow.getKeyFields().names().forEach(gainedNames::remove));
      gainedNames.removeAll(findWindowFields(graph, emitter));
    }
    if (!gainedNames.isEmpty()) {
      report.accept(
          "Records that differ only in %s would be one InfluxDB point; list the fields that distinguish readings in 'tags', or set 'tags: []' if none does"
              .formatted(gainedNames));
    }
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
