package dev.penstock.cli.graph;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.terminal.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code penstock plan}. */
@Command(
    description =
        "Show the diff, the scope and a preview of applying graph files, and change nothing.")
public final class PlanCommand extends FileChangeCommand {
  /** Differs from 1, a failure, and from 2, a usage error. */
  private static final int DIFF_EXIT_CODE = 3;

  @Option(
      names = "--exit-code",
      description = "Exit with 3 if the files differ from the cluster's graph.")
  private boolean reportsDiff;

  @Override
  int handlePlan(ApiClient api, Terminal terminal, ObjectNode request, JsonNode plan) {
    printPlan(terminal, plan);
    return reportsDiff && !plan.path("diff").isEmpty() ? DIFF_EXIT_CODE : 0;
  }
}
