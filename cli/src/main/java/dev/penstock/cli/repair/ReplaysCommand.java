package dev.penstock.cli.repair;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiCommand;
import dev.penstock.cli.terminal.Terminal;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code penstock replays}. */
@Command(description = "List the recent replays, follow one until it ends, or cancel one.")
public final class ReplaysCommand extends ApiCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int POLLS_PER_LINE = 10;

  @Parameters(arity = "0..1", paramLabel = "ID", description = "Follow the replay with this id.")
  private @Nullable String replayId;

  @Option(names = "--cancel", paramLabel = "ID", description = "Stop the replay with this id.")
  private @Nullable String cancelledId;

  @Override
  protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
    if (cancelledId == null && replayId != null) {
      JsonNode replay = api.get(getPath(replayId));
      replay.path("notes").forEach(note -> terminal.printError(note.asString()));
      return followReplay(api, terminal, replay, isJson());
    }
    printReplays(
        terminal,
        cancelledId == null
            ? api.get("/v1/replays")
            : api.post(getPath(cancelledId) + "/cancel", ApiClient.createCommandBody()),
        isJson());
    return 0;
  }

  static String getPath(String replayId) {
    return "/v1/replays/" + ApiClient.encode(replayId);
  }

  /** Prints one replay, or a list of them. */
  static void printReplays(Terminal terminal, JsonNode document, boolean isJson) {
    if (isJson) {
      terminal.printJson(document);
      return;
    }
    terminal.printTable(
        List.of("ID", "EMITTER", "STATE", "RECORDS", "REMAINING", "OUTPUTS", "FAILURES", "ERROR"),
        (document.has("replays") ? document.path("replays").valueStream() : Stream.of(document))
            .map(replay ->
                Stream.of(
                        "id",
                        "node",
                        "state",
                        "records",
                        "remainingRecords",
                        "outputs",
                        "failures",
                        "error")
                    .map(name -> replay.path(name).asString(""))
                    .toList())
            .toList());
  }

  /** Prints progress until the replay has ended, and returns the exit code. */
  static int followReplay(ApiClient api, Terminal terminal, JsonNode started, boolean isJson)
      throws IOException {
    String id = started.path("id").asString();
    JsonNode replay = started;
    for (int pollCount = 1; replay.path("state").asString().equals("running"); pollCount++) {
      if (pollCount == POLLS_PER_LINE) {
        terminal.printError(
            "The replay continues if this command ends. To stop it: penstock replays --cancel "
                + id);
      }
      if (pollCount % POLLS_PER_LINE == 0) {
        long readCount = replay.path("records").asLong() + replay.path("warmUpRecords").asLong();
        terminal.printError(
            "%d of %d record(s), phase=%s"
                .formatted(
                    readCount,
                    readCount + replay.path("remainingRecords").asLong(),
                    replay.path("phase").asString()));
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      replay = api.get(getPath(id));
    }
    replay
        .path("notes")
        .valueStream()
        .skip(started.path("notes").size())
        .forEach(note -> terminal.printError(note.asString()));
    if (!replay.path("state").asString().equals("done")) {
      throw new IOException(
          replay.path("error").asString("The replay was cancelled")
              + (replay.path("refused").asBoolean(false)
                  ? "\nNothing was delivered or installed."
                  : "\nTo continue: penstock replay --resume " + id));
    }
    if (replay.has("installedRevision") && !isJson) {
      terminal.printLine(
          "The rebuilt state is in use from revision " + replay.path("installedRevision") + ".");
    }
    return ReplayTotals.printTotals(terminal, replay, isJson);
  }
}
