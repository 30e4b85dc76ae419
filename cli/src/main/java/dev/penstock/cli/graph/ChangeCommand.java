package dev.penstock.cli.graph;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiCommand;
import dev.penstock.cli.api.ApiException;
import dev.penstock.cli.terminal.Terminal;
import dev.penstock.graph.GraphJson;
import java.io.IOException;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A command that plans a change, shows it, and commits exactly that plan. */
abstract class ChangeCommand extends ApiCommand {
  @Option(names = "--reset-state", description = "Discard the state that the change cannot keep.")
  private boolean resetState;

  @Option(
      names = "--keep-windows",
      description = "Leave open windows open where their own step is unchanged.")
  private boolean keepWindows;

  @Option(
      names = "--redirect-backlog",
      description =
          "Deliver the backlogs of the emitters that the change moves to their new sinks, in order; with =false, leave them. A new host or scheme needs one of the two.")
  private @Nullable Boolean redirectBacklog;

  @Option(
      names = "--allow-reorder",
      description = "Accept a drain of a sort, and paths both through and around one.")
  private boolean allowReorder;

  @Option(
      names = "--preview-timeout",
      paramLabel = "SECONDS",
      description = "The time limit of the preview on recent records; 0 skips it. Default: 10.")
  private int previewTimeoutSeconds = 10;

  /** Returns whether the command has {@code --force}. */
  boolean isForced() {
    return false;
  }

  /** Returns null unless the command has {@code --watch}. */
  @Nullable GuardOptions getGuardOptions() {
    return null;
  }

  /** Returns the plan of a request that has {@code operations}, and adds its id and flags. */
  final JsonNode planChange(ApiClient api, ObjectNode request) throws IOException {
    if (request.path("operations").isEmpty()) {
      ObjectNode unchanged = GraphJson.MAPPER.createObjectNode().put("state", "unchanged");
      unchanged.putArray("diff");
      ObjectNode scope = unchanged.putObject("scope");
      scope.putArray("gates");
      scope.putArray("pipelines");
      return unchanged;
    }
    request.put("id", UUID.randomUUID().toString()).put("resetState", resetState);
    if (redirectBacklog != null) {
      request.put("redirectBacklog", redirectBacklog);
    }
    if (allowReorder || isForced()) {
      request.put("allowReorder", true);
    }
    // The plan lists the key moves, and commitPlan decides whether they are accepted.
    request.put("allowKeyMoves", true);
    if (keepWindows) {
      request.put("keepWindows", true);
    }
    Optional.ofNullable(getGuardOptions()).ifPresent(guard -> guard.addToRequest(request));
    ObjectNode plan = api.post("/v1/changes?dryRun=true", request).asObject();
    if (previewTimeoutSeconds != 0 && !plan.path("scope").path("gates").isEmpty()) {
      plan.set("preview", requestPreview(api, request));
    }
    return plan;
  }

  /** Omits the preview from later plans, so that they are committed before the graph changes. */
  final void skipPreview() {
    previewTimeoutSeconds = 0;
  }

  /** Returns the preview, or a document that says why there is none. */
  private JsonNode requestPreview(ApiClient api, ObjectNode request) {
    try {
      return api.post("/v1/previews?timeoutMillis=" + previewTimeoutSeconds * 1000L, request);
    } catch (IOException e) {
      ObjectNode preview = GraphJson.MAPPER.createObjectNode().put("complete", false);
      preview.putArray("notes").add("The preview is unavailable: " + e.getMessage());
      return preview;
    }
  }

  final void printPlan(Terminal terminal, JsonNode plan) {
    if (isJson()) {
      terminal.printJson(plan);
    } else if (plan.path("diff").isEmpty()) {
      terminal.printLine("No changes.");
    } else {
      ChangePrinter.printPlan(plan, terminal::printLine);
      PreviewPrinter.printPreview(plan.path("preview"), terminal::printLine);
    }
  }

  static boolean isOrderConflict(ApiException e) {
    return e.getStatus() == 409
        && String.valueOf(e.getMessage()).contains("allowReorder=true (--force)");
  }

  /**
   * Shows {@code plan}, asks, and commits it. Every retry has the same id. Returns the exit code.
   */
  final int commitPlan(
      ApiClient api, Terminal terminal, ObjectNode request, JsonNode plan, CommitOptions options)
      throws IOException {
    if (plan.path("diff").isEmpty()) {
      printPlan(terminal, plan);
      return 0;
    }
    if (!isForced() && !plan.path("keyMoves").isEmpty()) {
      printPlan(terminal, plan);
      throw new IOException(
          "Nothing was changed, because "
              + StateEffectPrinter.formatKeyMove(plan.path("keyMoves").path(0))
              + ". Select the keys inside one junction, or pass --force to commit anyway");
    }
    if (!isForced()) {
      request.remove("allowKeyMoves");
    }
    if (!isJson()) {
      printPlan(terminal, plan);
    } else if (!options.confirmation.isConfirmed()) {
      ChangePrinter.printPlan(plan, terminal::printError);
      PreviewPrinter.printPreview(plan.path("preview"), terminal::printError);
    }
    options.confirmation.requireConfirmation(terminal, "Commit this change?");
    request.put("planHash", plan.path("planHash").asString());
    if (options.message != null) {
      request.put("message", options.message);
    }
    JsonNode change;
    try {
      change = api.post("/v1/changes", request);
    } catch (ApiException e) {
      throw e;
    } catch (IOException e) {
      throw new IOException(
          e.getMessage()
              + "\nThe outcome is unknown; look it up with: penstock history --id "
              + request.path("id").asString(),
          e);
    }
    if (!isJson()) {
      boolean isActive = !change.path("state").asString().equals("committed");
      terminal.printLine(
          "Revision "
              + change.path("revision")
              + (isActive
                  ? " is active."
                  : " is committed, and becomes active when its partitions are available."));
    }
    GuardOptions guard = getGuardOptions();
    if (guard != null) {
      change = guard.waitForOutcome(api, terminal, change);
    }
    String guardState = change.at("/guard/state").asString("");
    if (isJson()) {
      terminal.printJson(change);
    } else if (change.path("guard").has("reason")) {
      terminal.printLine(GuardOptions.formatGuard(change.path("guard")));
      if (guardState.equals("reverted")) {
        terminal.printLine(
            "To repair its outputs: penstock replay EMITTER --from-revision %s --before-revision %s --rebuild-state"
                .formatted(change.path("revision"), change.at("/guard/revertRevision")));
      }
    }
    return guardState.equals("reverted") || guardState.equals("failed") ? 1 : 0;
  }
}
