package dev.penstock.cli.graph;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiException;
import dev.penstock.cli.terminal.Terminal;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The commands that commit a change which the server drafts from the history. */
public abstract class UndoCommand extends ChangeCommand {
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final String action;

  @Mixin private CommitOptions options = new CommitOptions();

  @Parameters(paramLabel = "REVISION", description = "A revision, as listed by 'history'.")
  private long revision;

  @Option(names = "--dry-run", description = "Show the plan, and change nothing.")
  private boolean dryRun;

  @Option(
      names = "--force",
      description =
          "Commit although the change may reorder keys, or move them without their state.")
  private boolean force;

  private UndoCommand(String action) {
    this.action = action;
  }

  /** {@code penstock rollback}. */
  @Command(description = "Restore the whole graph of a revision, as a new revision.")
  public static final class Rollback extends UndoCommand {
    public Rollback() {
      super("rollback");
    }
  }

  /** {@code penstock revert}. */
  @Command(description = "Undo the change that created a revision, and keep later changes.")
  public static final class Revert extends UndoCommand {
    public Revert() {
      super("revert");
    }
  }

  @Override
  protected final int runCommand(ApiClient api, Terminal terminal) throws IOException {
    for (int attempt = 1; ; attempt++) {
      ObjectNode request = api.get("/v1/revisions/" + revision + "/" + action).asObject();
      try {
        JsonNode plan = planChange(api, request);
        if (dryRun) {
          printPlan(terminal, plan);
        } else {
          commitPlan(api, terminal, request, plan, options);
        }
        return 0;
      } catch (ApiException e) {
        // 409: another change committed after the draft was made, so it misses its target.
        if (e.getStatus() != 409 || isOrderConflict(e) || attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        terminal.printError(e.getMessage() + " Nothing was committed. Planning again.");
        if (options.confirmation.isConfirmed()) {
          skipPreview();
        }
      }
    }
  }

  @Override
  boolean isForced() {
    return force;
  }
}
