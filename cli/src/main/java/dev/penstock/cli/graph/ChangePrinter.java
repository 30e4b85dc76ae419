package dev.penstock.cli.graph;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Formats the API's change documents as text. */
final class ChangePrinter {
  private static final int MAX_LISTED_INGESTOR_COUNT = 8;

  private ChangePrinter() {}

  /**
   * Prints the effects on state and backlogs, the diff with removals first, and the scope, line by
   * line.
   */
  static void printPlan(JsonNode change, Consumer<String> printer) {
    StateEffectPrinter.printEffects(change, printer);
    PreviewPrinter.printBacklogs(change.path("preview"), printer);
    Map<String, JsonNode> renamedNodes = new HashMap<>();
    change
        .path("diff")
        .valueStream()
        .filter(node -> node.has("renamedTo"))
        .forEach(node -> renamedNodes.put(node.path("renamedTo").asString(), node));
    change
        .path("diff")
        .valueStream()
        .filter(node -> !node.has("renamedTo"))
        .sorted(
            Comparator.comparing(node -> !node.path("action").asString().matches("remove|replace")))
        .forEach(node ->
            printNode(
                renamedNodes.getOrDefault(node.path("node").asString(), node), node, printer));
    printer.accept("");
    JsonNode gates = change.path("scope").path("gates");
    if (gates.isEmpty()) {
      printer.accept("Scope: no flow is gated.");
      return;
    }
    printer.accept(
        "Scope: %d node(s) in %d pipeline(s). No other flow is gated."
            .formatted(gates.size(), change.path("scope").path("pipelines").size()));
    for (JsonNode gate : gates) {
      JsonNode ingestors = gate.path("ingestors");
      int omittedCount = ingestors.size() - MAX_LISTED_INGESTOR_COUNT;
      printer.accept(
          "  "
              + gate.path("node").asString()
              + "  from "
              + ingestors
                  .valueStream()
                  .limit(MAX_LISTED_INGESTOR_COUNT)
                  .map(JsonNode::asString)
                  .collect(Collectors.joining(", "))
              + (omittedCount > 0 ? " and " + omittedCount + " more" : ""));
    }
  }

  /** Returns the strings of a JSON array, separated by commas. */
  static String joinStrings(JsonNode array) {
    return array.valueStream().map(JsonNode::asString).collect(Collectors.joining(","));
  }

  /** {@code old} and {@code node} are the same element of the diff unless the node is renamed. */
  private static void printNode(JsonNode old, JsonNode node, Consumer<String> printer) {
    printer.accept(
        (old.has("renamedTo")
                ? "rename " + old.path("node").asString() + " to "
                : node.path("action").asString() + " ")
            + node.path("node").asString()
            + (old.path("resetState").asBoolean() ? "  (its state is discarded)" : ""));
    Set<String> properties = new LinkedHashSet<>(old.path("before").propertyNames());
    properties.addAll(node.path("after").propertyNames());
    for (String property : properties) {
      printProperty(
          property, old.path("before").path(property), node.path("after").path(property), printer);
    }
  }

  /** Prints a changed property; of a list, the part between its equal first and last elements. */
  private static void printProperty(
      String property, JsonNode before, JsonNode after, Consumer<String> printer) {
    if (before.toString().equals(after.toString())) {
      return;
    }
    List<String> removed = formatElements(before);
    List<String> added = formatElements(after);
    int start = 0;
    int removedEnd = removed.size();
    int addedEnd = added.size();
    while (start < Math.min(removedEnd, addedEnd) && removed.get(start).equals(added.get(start))) {
      start++;
    }
    while (start < Math.min(removedEnd, addedEnd)
        && removed.get(removedEnd - 1).equals(added.get(addedEnd - 1))) {
      removedEnd--;
      addedEnd--;
    }
    for (int i = start; i < removedEnd; i++) {
      printer.accept(
          "  - " + property + (before.isArray() ? "[" + i + "]" : "") + ": " + removed.get(i));
    }
    for (int i = start; i < addedEnd; i++) {
      printer.accept(
          "  + " + property + (after.isArray() ? "[" + i + "]" : "") + ": " + added.get(i));
    }
  }

  private static List<String> formatElements(JsonNode value) {
    if (value.isMissingNode()) {
      return List.of();
    }
    return value.isArray()
        ? value.valueStream().map(JsonNode::toString).toList()
        : List.of(value.toString());
  }
}
