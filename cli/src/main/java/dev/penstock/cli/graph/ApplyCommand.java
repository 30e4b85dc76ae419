package dev.penstock.cli.graph;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.terminal.Terminal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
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
          "Commit although keys move without their state, an ingestor with a retention is deleted, or the preview is incomplete, fails on records that pass today or drops most outputs of a sink. Implies --allow-reorder.")
  private boolean force;

  @ArgGroup(exclusive = false)
  private @Nullable GuardOptions guard;

  @Override
  int handlePlan(ApiClient api, Terminal terminal, ObjectNode request, JsonNode plan)
      throws IOException {
    List<String> refusals = new ArrayList<>();
    plan.path("preview").path("refusals").forEach(refusal -> refusals.add(refusal.asString()));
    if (!plan.path("preview").path("complete").asBoolean(true) && affectsExistingIngestor(plan)) {
      refusals.add(
          "not all recent records in scope were checked (divide the change, or raise --preview-timeout)");
    }
    if (!force && !refusals.isEmpty()) {
      printPlan(terminal, plan);
      throw new IOException(
          refusals.stream()
              .collect(
                  Collectors.joining(
                      "; ",
                      "Nothing was changed, because in the preview ",
                      ". Pass --force to commit anyway")));
    }
    if (!force && !plan.path("deletedHistories").isEmpty()) {
      printPlan(terminal, plan);
      throw new IOException(
          "Nothing was changed, because after the deletion of "
              + plan.path("deletedHistories").path(0).asString()
              + " no replay reads the records within its retention. Pass --force to commit anyway");
    }
    return commitPlan(api, terminal, request, plan, options);
  }

  @Override
  @Nullable GuardOptions getGuardOptions() {
    return guard;
  }

  @Override
  boolean isForced() {
    return force;
  }

  private static boolean affectsExistingIngestor(JsonNode plan) {
    Set<JsonNode> addedIds =
        plan.path("diff")
            .valueStream()
            .filter(node -> node.path("action").asString().equals("add"))
            .map(node -> node.path("node"))
            .collect(Collectors.toSet());
    return !plan.at("/scope/gates")
        .valueStream()
        .flatMap(gate -> gate.path("ingestors").valueStream())
        .allMatch(addedIds::contains);
  }
}
