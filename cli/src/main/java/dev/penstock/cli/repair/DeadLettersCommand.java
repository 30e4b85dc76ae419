package dev.penstock.cli.repair;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.terminal.ConfirmationOption;
import dev.penstock.cli.terminal.Terminal;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code penstock dead-letters}. */
@Command(
    description = "List, replay or purge the records on which a node failed.",
    subcommands = {
      DeadLettersCommand.ListLetters.class,
      DeadLettersCommand.Replay.class,
      DeadLettersCommand.Purge.class
    })
public final class DeadLettersCommand {
  private static JsonNode readPage(ApiClient api, String nodeId, String after) throws IOException {
    return api.get(
        "/v1/dead-letters?node=" + ApiClient.encode(nodeId) + "&after=" + ApiClient.encode(after));
  }

  @Command(name = "list", description = "List a page of a node's dead letters, oldest first.")
  static final class ListLetters extends NodeCommand {
    @Option(names = "--after", paramLabel = "NEXT", description = "Continue after an earlier page.")
    private String after = "0";

    @Override
    protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
      JsonNode page = readPage(api, nodeId, after);
      printList(terminal, page, "records", List.of("id", "revision", "error", "data"));
      if (!isJson() && !page.path("records").isEmpty()) {
        terminal.printError("For any later ones, pass --after " + page.path("next").asString());
      }
      return 0;
    }
  }

  @Command(
      name = "replay",
      description = "Run a node's dead letters through it again, under the current revision.")
  static final class Replay extends NodeCommand {
    @Mixin private IdSuffixOption idSuffix = new IdSuffixOption();

    @Mixin private InputSuffixOption inputSuffixes = new InputSuffixOption();

    @Mixin private ConfirmationOption confirmation = new ConfirmationOption();

    @Option(
        names = "--purge",
        description = "Purge the replayed dead letters if none of them fails.")
    private boolean purge;

    @Override
    protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
      confirmation.requireConfirmation(
          terminal,
          (purge ? "Replay and purge" : "Replay") + " the dead letters of " + nodeId + "?");
      ObjectNode body = ApiClient.createCommandBody();
      idSuffix.addToBody(body);
      inputSuffixes.addToBody(body);
      ReplayTotals totals = new ReplayTotals();
      JsonNode step = api.post(getPath("dead-letters/replay"), body);
      while (step.path("records").asLong() > 0) {
        totals.addStep(step);
        terminal.printError(totals.getRecordCount() + " record(s)");
        step = api.post(getPath("dead-letters/replay"), body.set("after", step.path("next")));
      }
      int exitCode = totals.printTotals(terminal, isJson());
      if (purge && exitCode == 0) {
        api.post(
            getPath("dead-letters/purge"),
            ApiClient.createCommandBody().set("before", step.path("next")));
      } else if (purge) {
        terminal.printError("Nothing was purged, because a record failed.");
      }
      return exitCode;
    }
  }

  @Command(name = "purge", description = "Delete a node's dead letters.")
  static final class Purge extends NodeCommand {
    /** Selects an empty page, which is available also if a letter is unreadable. */
    private static final String AFTER_ALL = "9".repeat(18);

    @Mixin private ConfirmationOption confirmation = new ConfirmationOption();

    @Option(
        names = "--before",
        paramLabel = "NEXT",
        description = "Only up to the end of the page that gave this value.")
    private @Nullable String before;

    @Override
    protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
      // Letters that are written while the question is open are not part of the command.
      String end =
          before != null ? before : readPage(api, nodeId, AFTER_ALL).path("end").stringValue(null);
      confirmation.requireConfirmation(
          terminal,
          "Delete "
              + (before == null ? "all dead letters" : "the dead letters before " + before)
              + " of "
              + nodeId
              + "?");
      ObjectNode body = ApiClient.createCommandBody().put("before", end);
      return printResult(terminal, api.post(getPath("dead-letters/purge"), body));
    }
  }
}
