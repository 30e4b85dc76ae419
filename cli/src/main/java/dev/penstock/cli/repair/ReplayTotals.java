package dev.penstock.cli.repair;

import dev.penstock.cli.terminal.Terminal;
import dev.penstock.graph.GraphJson;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The sums of a replay's steps. */
final class ReplayTotals {
  private static final int MAX_SAMPLE_COUNT = 5;
  private static final List<String> COUNT_NAMES = List.of("records", "outputs", "failures");

  private final ObjectNode document = GraphJson.MAPPER.createObjectNode();
  private final ArrayNode samples;

  ReplayTotals() {
    COUNT_NAMES.forEach(name -> document.put(name, 0L));
    samples = document.putArray("failureSamples");
  }

  long getRecordCount() {
    return document.path("records").asLong();
  }

  void addStep(JsonNode step) {
    COUNT_NAMES.forEach(
        name -> document.put(name, document.path(name).asLong() + step.path(name).asLong()));
    step.path("failureSamples")
        .valueStream()
        .limit(MAX_SAMPLE_COUNT - samples.size())
        .forEach(samples::add);
  }

  /** Prints the totals, and returns the exit code: 1 if a record failed. */
  int printTotals(Terminal terminal, boolean isJson) {
    return printTotals(terminal, document, isJson);
  }

  static int printTotals(Terminal terminal, JsonNode document, boolean isJson) {
    if (isJson) {
      terminal.printJson(document);
    } else {
      terminal.printLine(
          "Replayed %s record(s): %s output(s) delivered, %s failure(s)."
              .formatted(
                  document.path("records"), document.path("outputs"), document.path("failures")));
      document
          .path("failureSamples")
          .forEach(sample ->
              terminal.printLine(
                  "  "
                      + sample.path("id").asString()
                      + " at "
                      + sample.path("node").asString()
                      + ": "
                      + sample.path("error").asString()));
    }
    return document.path("failures").asLong() == 0 ? 0 : 1;
  }
}
