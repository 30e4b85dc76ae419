package dev.penstock.cli.repair;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.terminal.ConfirmationOption;
import dev.penstock.cli.terminal.Terminal;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code penstock replay}. */
@Command(
    description =
        "Run an emitter's retained input under the current revision, and deliver it with the same ids.")
public final class ReplayCommand extends NodeCommand {
  static final class Start {
    @Option(
        names = "--from-revision",
        paramLabel = "N",
        description = "The records whose revision is N or higher.")
    @Nullable Long revision;

    @Option(
        names = "--from-time",
        paramLabel = "TIME",
        description = "The records accepted since this RFC 3339 time.")
    @Nullable String time;
  }

  @ArgGroup(multiplicity = "1")
  private Start start = new Start();

  @Mixin private IdSuffixOption idSuffix = new IdSuffixOption();

  @Mixin private InputSuffixOption inputSuffixes = new InputSuffixOption();

  @Mixin private ConfirmationOption confirmation = new ConfirmationOption();

  @Option(
      names = "--before-revision",
      paramLabel = "N",
      description = "Only the records whose revision is below N.")
  private @Nullable Long beforeRevision;

  @Option(
      names = "--allow-partial",
      description = "Replay the rest if the log no longer holds the start.")
  private boolean allowPartial;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "The most records per second. Default: 50000.")
  private @Nullable Long recordsPerSecond;

  @Option(
      names = "--resume",
      paramLabel = "NEXT",
      description = "Continue a replay that failed, with the value that it printed.")
  private @Nullable String next;

  @Override
  protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
    ObjectNode body =
        ApiClient.createCommandBody()
            .put("fromRevision", start.revision)
            .put("fromTime", start.time)
            .put("beforeRevision", beforeRevision)
            .put("allowPartial", allowPartial)
            .put("recordsPerSecond", recordsPerSecond)
            .put("next", next);
    idSuffix.addToBody(body);
    inputSuffixes.addToBody(body);
    JsonNode step = api.post(getPath("replay?dryRun=true"), body);
    printNotes(terminal, step);
    long totalCount = step.path("remainingRecords").asLong();
    confirmation.requireConfirmation(
        terminal,
        "Replay %s record(s) under revision %s? The sink of %s may receive ids that it already has."
            .formatted(totalCount, step.path("revision"), nodeId));
    body.set("revision", step.path("revision"));
    ReplayTotals totals = new ReplayTotals();
    while (step.has("next")) {
      String position = step.path("next").asString();
      try {
        step = api.post(getPath("replay"), body.put("next", position));
      } catch (IOException e) {
        throw new IOException(
            e.getMessage() + "\nTo continue, repeat the command with --resume " + position, e);
      }
      printNotes(terminal, step);
      totals.addStep(step);
      if (step.has("next")) {
        terminal.printError(totals.getRecordCount() + " of " + totalCount + " record(s)");
      }
    }
    return totals.printTotals(terminal, isJson());
  }

  private static void printNotes(Terminal terminal, JsonNode step) {
    step.path("notes").forEach(note -> terminal.printError(note.asString()));
  }
}
