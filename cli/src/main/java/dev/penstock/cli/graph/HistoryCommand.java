package dev.penstock.cli.graph;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiCommand;
import dev.penstock.cli.terminal.Terminal;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code penstock history}. */
@Command(description = "List the committed changes, newest first, or show one in full.")
public final class HistoryCommand extends ApiCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "REVISION",
      description = "Show the change that created this revision.")
  private @Nullable Long revision;

  @Option(names = "--id", paramLabel = "ID", description = "Show the change with this id.")
  private @Nullable String changeId;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "How many changes to list. Default: 50.")
  private int limit = 50;

  @Option(names = "--before", paramLabel = "REVISION", description = "List only earlier changes.")
  private @Nullable Long before;

  @Option(
      names = "--pipeline",
      paramLabel = "NAME",
      description = "List only changes that edited or gated a node of this pipeline. Repeatable.")
  private List<String> pipelines = new ArrayList<>();

  @Option(
      names = "--node",
      paramLabel = "NODE",
      description = "List only changes that edited this node. Repeatable.")
  private List<String> nodeIds = new ArrayList<>();

  @Option(
      names = "--search",
      paramLabel = "WORDS",
      description = "List only changes whose message, author, id or edited nodes have these words.")
  private @Nullable String searchText;

  @Override
  protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
    String path = createListPath();
    if (changeId != null) {
      path = "/v1/changes/" + ApiClient.encode(changeId);
    } else if (revision != null) {
      path = "/v1/revisions/" + revision;
    }
    JsonNode document = api.get(path);
    if (isJson()) {
      terminal.printJson(document);
    } else if (document.has("changes")) {
      printChanges(terminal, document.path("changes").valueStream());
    } else {
      printDetails(terminal, document);
    }
    return 0;
  }

  private String createListPath() {
    StringBuilder path = new StringBuilder("/v1/changes?limit=" + limit);
    Map.of(
            "before",
            Stream.ofNullable(before),
            "pipeline",
            pipelines.stream(),
            "node",
            nodeIds.stream(),
            "search",
            Stream.ofNullable(searchText))
        .forEach((name, values) ->
            values.forEach(value ->
                path.append('&')
                    .append(name)
                    .append('=')
                    .append(ApiClient.encode(value.toString()))));
    return path.toString();
  }

  /** A change that is not active holds up its scope, and one that drains has gates left to pass. */
  private static String formatPause(JsonNode change) {
    return change.has("waitingMillis")
        ? Math.round(change.path("waitingMillis").asDouble() / 1000) + "s, ongoing"
        : String.format(Locale.ROOT, "%.1fms", change.path("maxPauseMillis").asDouble())
            + (change.path("state").asString().equals("active") ? ", draining" : "");
  }

  private static void printChanges(Terminal terminal, Stream<JsonNode> changes) {
    terminal.printTable(
        List.of("REVISION", "COMMITTED", "AUTHOR", "STATE", "EDITS", "GATES", "PAUSE", "MESSAGE"),
        changes
            .map(change ->
                List.of(
                    change.path("revision").asString(),
                    change.has("committedAt")
                        ? Instant.parse(change.path("committedAt").asString())
                            .truncatedTo(ChronoUnit.SECONDS)
                            .toString()
                        : "-",
                    change.path("author").asString(),
                    change.path("state").asString()
                        + (change.has("guard")
                            ? ", guard " + change.at("/guard/state").asString()
                            : ""),
                    Integer.toString(change.path("diff").size()),
                    Integer.toString(change.path("scope").path("gates").size()),
                    formatPause(change),
                    change.path("message").asString()))
            .toList());
  }

  private static void printDetails(Terminal terminal, JsonNode change) {
    printChanges(terminal, Stream.of(change));
    terminal.printLine("");
    if (change.has("detail")) {
      terminal.printLines(change.path("detail").asString());
      return;
    }
    if (change.has("guard")) {
      terminal.printLine(GuardOptions.formatGuard(change.path("guard")));
      terminal.printLine("");
    }
    ChangePrinter.printPlan(change, terminal::printLine);
    if (!change.path("gateTimes").isEmpty()) {
      terminal.printLine("");
      terminal.printTable(
          List.of("GATE", "PARTITION", "CLOSED", "DRAINED", "REOPENED"),
          change
              .path("gateTimes")
              .valueStream()
              .map(gate ->
                  Stream.of("node", "partition", "closedAt", "drainedAt", "reopenedAt")
                      .map(name -> gate.path(name).asString("-"))
                      .toList())
              .toList());
    }
  }
}
