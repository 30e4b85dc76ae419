package dev.penstock.cli.graph;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.terminal.Terminal;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The options that give a change a guard, as a picocli group. */
final class GuardOptions {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Option(
      names = "--watch",
      required = true,
      paramLabel = "DURATION",
      description =
          "Let the cluster revert the change if outputs fall or new failures appear within this time, such as 10m.")
  private String duration = "";

  @Option(
      names = "--max-output-drop",
      paramLabel = "SHARE",
      description = "The share of its outputs that an emitter may lose. Default: 0.2.")
  private @Nullable Double maxOutputDrop;

  @Option(names = "--detach", description = "Return without waiting for the guard's outcome.")
  private boolean detach;

  /** Returns a line about the property {@code guard} of a change. */
  static String formatGuard(JsonNode guard) {
    String reason = guard.path("reason").asString("");
    return switch (guard.path("state").asString()) {
      case "watching" ->
          "The guard watches the change for %s, and has compared %s record(s)."
              .formatted(guard.path("duration").asString(), guard.path("records"));
      case "reverted" ->
          "The guard reverted the change in revision %s: %s."
              .formatted(guard.path("revertRevision"), reason);
      case String state -> "The guard %s: %s.".formatted(state, reason);
    };
  }

  void addToRequest(ObjectNode request) {
    request.putObject("guard").put("duration", duration).put("maxOutputDrop", maxOutputDrop);
  }

  /** Returns the change once its guard has ended, or at once with {@code --detach}. */
  JsonNode waitForOutcome(ApiClient api, Terminal terminal, JsonNode committed) throws IOException {
    terminal.printError(
        "The cluster watches revision %s for %s, also if this command ends. See: penstock history %1$s"
            .formatted(committed.path("revision"), duration));
    JsonNode change = committed;
    while (!detach && change.at("/guard/state").asString().equals("watching")) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      change = api.get("/v1/revisions/" + committed.path("revision"));
    }
    return change;
  }
}
