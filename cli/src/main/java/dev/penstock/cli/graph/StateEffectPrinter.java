package dev.penstock.cli.graph;

import java.util.function.Consumer;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Formats what a change does to state, open windows and instances. */
final class StateEffectPrinter {
  private StateEffectPrinter() {}

  /** Prints a line for each effect, and then an empty line if there was any. */
  static void printEffects(JsonNode change, Consumer<String> printer) {
    change.path("discards").forEach(discard -> printer.accept(formatDiscard(discard)));
    change
        .path("keyMoves")
        .forEach(move -> printer.accept("Warning: " + formatKeyMove(move) + "."));
    change.path("warnings").forEach(text -> printer.accept("Warning: " + text.asString() + "."));
    boolean isPlanned = change.path("state").asString("").equals("planned");
    change
        .path("windows")
        .forEach(
            windows -> printer.accept(formatWindows(windows, isPlanned) + formatWait(windows)));
    change.path("instances").forEach(node -> printer.accept(formatInstances(node)));
    if (!change.path("discards").isEmpty()
        || !change.path("warnings").isEmpty()
        || !change.path("instances").isEmpty()
        || !change.path("windows").isEmpty()
        || !change.path("keyMoves").isEmpty()) {
      printer.accept("");
    }
  }

  static String formatKeyMove(JsonNode move) {
    return "keys can move from %s to %s without their state"
        .formatted(move.path("from").asString(), move.path("to").asString());
  }

  private static String formatInstances(JsonNode node) {
    int before = node.path("before").asInt();
    int after = node.path("after").asInt();
    return "Instances: %s gets %d%s%s."
        .formatted(
            node.path("node").asString(),
            after,
            before == 0 || before == after ? "" : " instead of " + before,
            node.has("reason") ? ", because " + node.path("reason").asString() : "");
  }

  private static String formatDiscard(JsonNode discard) {
    return "Discards state: %s loses %s%s, because %s. A revert does not restore it."
        .formatted(
            discard.path("node").asString(),
            joinNames(discard.path("state")),
            discard.has("keys") ? " (" + discard.path("keys") + " key(s))" : "",
            switch (discard.path("reason").asString()) {
              case "nodeRemoved" -> "the junction is removed";
              case "nodeReplaced" -> "the junction is replaced";
              case "stepRemoved" -> "no step has it any more";
              default -> "the state is reset";
            });
  }

  private static String formatWindows(JsonNode windows, boolean isPlanned) {
    String effect = windows.path("effect").asString();
    String noun = effect.matches("drain|hold") ? "held record" : "open window";
    String subject =
        (windows.has("count") ? windows.path("count") + " " + noun + "(s)" : "the " + noun + "s")
            + " of "
            + windows.path("node").asString();
    return switch (effect) {
      case "split" ->
          "Splits windows: %s are emitted as partial, and their later records follow in a second part.%s"
              .formatted(
                  subject,
                  isPlanned ? " --keep-windows avoids that if their step is unchanged." : "");
      case "reroute" ->
          "Reroutes windows: %s stay open and go to the sinks of the new revision, which changes what %s receive(s)."
              .formatted(subject, joinNames(windows.path("emitters")));
      case "drain" ->
          "Drains a sort: %s are released at once, and older records that arrive later pass out of order."
              .formatted(subject);
      case "hold" ->
          "Keeps sorting: %s stay, and go to the sinks of their own revision.".formatted(subject);
      default ->
          "Keeps windows: %s stay open and are emitted under the new revision.".formatted(subject);
    };
  }

  private static String formatWait(JsonNode windows) {
    if (windows.has("waitMillis")) {
      return " Its inputs waited %d ms."
          .formatted(Math.round(windows.path("waitMillis").asDouble()));
    }
    return windows.has("estimatedWaitMillis")
        ? " Its inputs wait about %s ms.".formatted(windows.path("estimatedWaitMillis"))
        : "";
  }

  private static String joinNames(JsonNode names) {
    return names.valueStream().map(JsonNode::asString).collect(Collectors.joining(", "));
  }
}
