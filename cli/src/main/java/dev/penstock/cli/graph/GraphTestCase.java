package dev.penstock.cli.graph;

import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.FormatException;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.Suggestions;
import dev.penstock.operator.Junction;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One element of a test file's {@code tests}: input records, and what nodes must make of them. */
final class GraphTestCase {
  private static final List<String> PROPERTIES =
      List.of("name", "inputs", "outputs", "deadLetters");
  private static final String INGEST_TIME = "_ingestTime";

  /** So late that no event time of a test exceeds a window's {@code maxClockSkew}. */
  private static final Instant DEFAULT_INGEST_TIME = Instant.parse("2200-01-01T00:00:00Z");

  private final Graph graph;
  private final JsonNode definition;
  private final List<String> problems = new ArrayList<>();

  private record Input(GraphNode ingestor, JsonNode record, long ingestTimeNanos, String path) {}

  GraphTestCase(Graph graph, JsonNode definition) {
    this.graph = graph;
    this.definition = definition;
  }

  /** Runs the case once, and returns its mismatches and the defects of its definition. */
  List<String> findProblems(Function<FlowNode, Junction> junctions) {
    checkStructure();
    List<Input> inputs = problems.isEmpty() ? readInputs() : List.of();
    try (OfflineRun run = new OfflineRun(graph, junctions)) {
      for (Input input : inputs) {
        try {
          run.ingestRecord(input.ingestor(), input.record(), input.ingestTimeNanos());
        } catch (FormatException e) {
          problems.add(input.path() + ": " + e.getMessage());
        }
      }
      if (problems.isEmpty()) {
        run.flushWindows();
        compareResults(run);
      }
    }
    return problems;
  }

  private void checkStructure() {
    for (Map.Entry<String, JsonNode> property : definition.properties()) {
      String name = property.getKey();
      if (!PROPERTIES.contains(name)) {
        problems.add(
            "Unknown property '" + name + "'" + Suggestions.formatChoices(name, PROPERTIES));
      } else if (!name.equals("name") && !isMapOfRecordLists(property.getValue())) {
        problems.add(name + ": Expected a map of node ids to lists of records");
      }
    }
    if (definition.path("inputs").isEmpty()
        || (definition.path("outputs").isEmpty() && definition.path("deadLetters").isEmpty())) {
      problems.add("A test needs 'inputs', and 'outputs' or 'deadLetters'");
    }
  }

  private static boolean isMapOfRecordLists(JsonNode value) {
    return value.isObject()
        && value
            .valueStream()
            .allMatch(list -> list.isArray() && list.valueStream().allMatch(JsonNode::isObject));
  }

  /** Returns the records in the order of their ingest times, and then of the file. */
  private List<Input> readInputs() {
    List<Input> inputs = new ArrayList<>();
    for (Map.Entry<String, JsonNode> entry : definition.path("inputs").properties()) {
      GraphNode ingestor = findNode("inputs", entry.getKey());
      if (ingestor == null) {
        continue;
      }
      if (ingestor.kind() != NodeKind.INGESTOR) {
        problems.add("inputs: Node '" + entry.getKey() + "' is not an ingestor");
        continue;
      }
      String time = DEFAULT_INGEST_TIME.toString();
      for (int i = 0; i < entry.getValue().size(); i++) {
        ObjectNode record = entry.getValue().get(i).asObject().deepCopy();
        String path = "inputs." + entry.getKey() + "[" + i + "]";
        JsonNode timeValue = record.remove(INGEST_TIME);
        time = timeValue == null ? time : timeValue.stringValue(timeValue.toString());
        try {
          inputs.add(
              new Input(
                  ingestor,
                  record,
                  ChronoUnit.NANOS.between(Instant.EPOCH, Instant.parse(time)),
                  path));
        } catch (DateTimeException | ArithmeticException _) {
          problems.add(
              path
                  + ": Expected an RFC 3339 time before 2262 in "
                  + INGEST_TIME
                  + ", but found "
                  + time);
        }
      }
    }
    inputs.sort(Comparator.comparingLong(Input::ingestTimeNanos));
    return inputs;
  }

  private void compareResults(OfflineRun run) {
    definition
        .path("outputs")
        .forEachEntry((reference, expected) -> {
          String[] parts = reference.split(":", 2);
          String route = parts.length == 2 ? parts[1] : null;
          GraphNode node = findNode("outputs", parts[0]);
          if (node != null && route != null && !node.routeNames().contains(route)) {
            problems.add(
                "outputs: Node '%s' has no route '%s'; its routes are %s"
                    .formatted(parts[0], route, node.routeNames()));
          } else if (node != null) {
            compareRecords(
                "outputs." + reference, node.outputSchema(), expected, run.getRecords(node, route));
          }
        });
    definition
        .path("deadLetters")
        .propertyNames()
        .forEach(nodeId -> findNode("deadLetters", nodeId));
    for (GraphNode node : graph.getNodes()) {
      compareRecords(
          "deadLetters." + node.nodeId(),
          node.inputSchema(),
          definition.path("deadLetters").path(node.nodeId()),
          run.getDeadLetters(node));
    }
  }

  /** Reports the first record that differs. */
  private void compareRecords(
      String path, Schema schema, JsonNode expected, List<JsonNode> actual) {
    for (int i = 0; i < Math.max(expected.size(), actual.size()); i++) {
      if (i >= expected.size()
          || i >= actual.size()
          || !matchesRecord(schema, expected.get(i), actual.get(i))) {
        problems.add(
            "%s[%d]: Expected %s, but found %s"
                .formatted(
                    path,
                    i,
                    i < expected.size() ? expected.get(i) : "no record",
                    i < actual.size() ? actual.get(i) : "no record"));
        return;
      }
    }
  }

  private static boolean matchesRecord(Schema schema, JsonNode expected, JsonNode actual) {
    return expected
        .propertyStream()
        .allMatch(field -> {
          int index = schema.indexOf(field.getKey());
          JsonNode value = actual.path(field.getKey());
          return index >= 0
              ? matchesValue(schema.getField(index).type(), field.getValue(), value)
              : !value.isMissingNode() && matchesValue(inferType(value), field.getValue(), value);
        });
  }

  /** A dead letter from a step after a window has fields that the junction's input lacks. */
  private static FieldType inferType(JsonNode value) {
    if (value.isFloatingPointNumber()) {
      return FieldType.DOUBLE;
    }
    return value.asString("").matches("[-\\d]{10}T[:.\\d]+Z")
        ? FieldType.TIMESTAMP
        : FieldType.STRING;
  }

  private static boolean matchesValue(FieldType type, JsonNode expected, JsonNode actual) {
    if (expected.isNumber() && actual.isNumber()) {
      return type == FieldType.DOUBLE
          ? expected.asDouble() == actual.asDouble()
          : expected.decimalValue().compareTo(actual.decimalValue()) == 0;
    }
    if (type == FieldType.TIMESTAMP && expected.isString() && actual.isString()) {
      try {
        return Instant.parse(expected.asString()).equals(Instant.parse(actual.asString()));
      } catch (DateTimeException _) {
        return false;
      }
    }
    return expected.equals(actual) || (expected.isNull() && actual.isMissingNode());
  }

  private @Nullable GraphNode findNode(String property, String nodeId) {
    GraphNode node = graph.findNode(nodeId);
    if (node == null) {
      List<String> nodeIds = graph.getNodes().stream().map(GraphNode::nodeId).toList();
      problems.add(
          property
              + ": Node '"
              + nodeId
              + "' does not exist"
              + Suggestions.formatSuggestion(nodeId, nodeIds));
    }
    return node;
  }
}
