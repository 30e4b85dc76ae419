package dev.penstock.cli.graph;

import java.util.Locale;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Formats the API's preview documents as text. */
final class PreviewPrinter {
  private static final int MAX_SAMPLED_SINK_COUNT = 5;

  private PreviewPrinter() {}

  /** Prints the counts, samples and notes, line by line. */
  static void printPreview(JsonNode preview, Consumer<String> printer) {
    if (preview.isMissingNode()) {
      return;
    }
    printer.accept("");
    long recordCount =
        preview
            .path("ingestors")
            .valueStream()
            .mapToLong(ingestor -> ingestor.path("records").asLong())
            .sum();
    if (recordCount > 0) {
      printer.accept("Preview on " + recordCount + " recent record(s):");
      printSinks(preview.path("sinks"), printer);
      preview.path("errors").forEach(errors -> printErrors(errors, printer));
    } else if (preview.path("complete").asBoolean()) {
      printer.accept("Preview: the flows in scope have no recent records.");
    }
    for (JsonNode cost : preview.path("costs")) {
      if (cost.has("requiredCores")) {
        printer.accept(
            String.format(
                Locale.ROOT,
                "Cost: the steps behind %s take %.3f ms for a record instead of %.3f ms, which is %.2f cores at the current rate.",
                cost.path("node").asString(),
                cost.path("afterSecondsPerRecord").asDouble() * 1000,
                cost.path("beforeSecondsPerRecord").asDouble() * 1000,
                cost.path("requiredCores").asDouble()));
      }
    }
    preview.path("notes").forEach(note -> printer.accept("Note: " + note.asString()));
    preview.path("warnings").forEach(warning -> printer.accept("Warning: " + warning.asString()));
    preview.path("refusals").forEach(refusal -> printer.accept("Warning: " + refusal.asString()));
  }

  /** Prints a line for each backlog in scope, and then an empty line if there was any. */
  static void printBacklogs(JsonNode preview, Consumer<String> printer) {
    preview.path("backlogs").forEach(backlog -> printBacklog(backlog, printer));
    if (!preview.path("backlogs").isEmpty()) {
      printer.accept("");
    }
  }

  private static void printBacklog(JsonNode backlog, Consumer<String> printer) {
    boolean isRedirected = backlog.path("redirected").asBoolean(false);
    boolean isMoved = backlog.path("moved").asBoolean(false);
    printer.accept(
        "Backlog: %s will finish %s record(s) under the old logic%s, the oldest from %s s ago."
            .formatted(
                backlog.path("node").asString(),
                backlog.path("records"),
                isRedirected ? " at the new sink" : isMoved ? " at the old sink" : "",
                Math.round(backlog.path("ageSeconds").asDouble())));
    if (backlog.has("destination")) {
      printer.accept(
          "  They stay at %s even with --redirect-backlog, because the new sink may have later records."
              .formatted(backlog.path("destination").asString()));
    }
    if (isMoved && !isRedirected) {
      if (backlog.has("error")) {
        printer.accept("  The old sink is failing: " + backlog.path("error").asString());
      }
      printer.accept(
          "  Pass --redirect-backlog to deliver them to the new sink instead, before its new records.");
    }
  }

  private static void printSinks(JsonNode sinks, Consumer<String> printer) {
    int sampledCount = 0;
    for (JsonNode sink : sinks) {
      printer.accept(
          "  %s: %s -> %s output(s); %s"
              .formatted(
                  sink.path("node").asString(),
                  sink.path("before"),
                  sink.path("after"),
                  sink.path("removed").asBoolean()
                      ? "the emitter is removed"
                      : "%s added, %s dropped, %s changed"
                          .formatted(
                              sink.path("added"), sink.path("dropped"), sink.path("changed"))));
      if (!sink.path("newIngestors").isEmpty()) {
        printer.accept(
            "    It also receives from "
                + ChangePrinter.joinStrings(sink.path("newIngestors"))
                + ", which is new and has no records to preview.");
      }
      if (!sink.path("removed").asBoolean()
          && !sink.path("samples").isEmpty()
          && sampledCount++ < MAX_SAMPLED_SINK_COUNT) {
        for (JsonNode sample : sink.path("samples")) {
          if (sample.has("before")) {
            printer.accept("    - " + sample.path("id").asString() + " " + sample.path("before"));
          }
          if (sample.has("after")) {
            printer.accept("    + " + sample.path("id").asString() + " " + sample.path("after"));
          }
        }
      }
    }
  }

  private static void printErrors(JsonNode errors, Consumer<String> printer) {
    printer.accept(
        "  %s: %s -> %s error(s); %s new"
            .formatted(
                errors.path("node").asString(),
                errors.path("before"),
                errors.path("after"),
                errors.path("new")));
    for (JsonNode sample : errors.path("samples")) {
      printer.accept(
          "    ! "
              + sample.path("id").asString()
              + " "
              + sample.path("data")
              + " "
              + sample.path("error").asString());
    }
  }
}
