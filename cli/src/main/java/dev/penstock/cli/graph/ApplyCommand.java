package dev.penstock.cli.graph;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.terminal.Terminal;
import java.io.IOException;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code penstock apply}. */
@Command(description = "Replace the pipelines that graph files name, as one change.")
public final class ApplyCommand extends FileChangeCommand {
  @Mixin private CommitOptions options = new CommitOptions();

  @Option(
      names = "--force",
      description =
          "Commit although the preview fails on records that pass today, silences a sink or may reorder keys.")
  private boolean force;

  @Override
  int handlePlan(ApiClient api, Terminal terminal, ObjectNode request, JsonNode plan)
      throws IOException {
    JsonNode refusals = plan.path("preview").path("refusals");
    if (!force && !refusals.isEmpty()) {
      printPlan(terminal, plan);
      throw new IOException(
          refusals
              .valueStream()
              .map(JsonNode::asString)
              .collect(
                  Collectors.joining(
                      "; ",
                      "Nothing was changed, because in the preview ",
                      ". Pass --force to commit anyway")));
    }
    commitPlan(api, terminal, request, plan, options, force);
    return 0;
  }
}
