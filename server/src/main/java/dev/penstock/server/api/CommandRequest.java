package dev.penstock.server.api;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ControlClient;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.HttpProblem;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * One attempt of an operator's command. The attempts that have the same token, call and body, with
 * an {@code id} in it, commit at most once.
 */
final class CommandRequest {
  static final int MAX_ID_LENGTH = 200;
  private static final int MAX_DETAIL_LENGTH = 500;
  private static final Set<Integer> FINAL_STATUSES = Set.of(400, 404, 409);

  private final ControlClient control;
  private final Call call;
  private final boolean hasId;
  private final String identity;

  CommandRequest(ControlClient control, Call call, RequestObject body) {
    this.control = control;
    this.call = call;
    hasId = body.has("id");
    identity =
        String.join(
            "\n",
            call.context().req().getMethod(),
            call.context().path(),
            hasId ? body.getString("id", MAX_ID_LENGTH) : UUID.randomUUID().toString(),
            body.formatCanonically());
  }

  /** Returns a text that exactly the attempts of this command share. */
  String getIdentity() {
    return identity;
  }

  boolean isCommitted() {
    return hasId && awaitResult(control.hasCommand(identity, call.token().name()));
  }

  /** Returns once this attempt or another one has committed. {@code createCommand} may refuse. */
  void commitCommand(Supplier<AdminCommand> createCommand) {
    try {
      awaitResult(control.runCommandOnce(identity, call.token().name(), createCommand.get()));
    } catch (HttpProblem problem) {
      // The effect of an earlier attempt can be the reason to refuse this one.
      if (!hasId || recordRefusal(problem)) {
        throw problem;
      }
    }
  }

  /**
   * Makes a refusal that depends on the cluster's state final for all attempts. Returns false if
   * one of them has committed.
   */
  private boolean recordRefusal(HttpProblem problem) {
    if (!FINAL_STATUSES.contains(problem.getStatus())) {
      return !isCommitted();
    }
    String detail = problem.getBody().path("detail").asString();
    try {
      awaitResult(
          control.runCommandOnce(
              identity,
              call.token().name(),
              new AdminCommand.RecordRefusal(
                  detail.substring(0, Math.min(detail.length(), MAX_DETAIL_LENGTH)))));
      return false;
    } catch (HttpProblem outcome) {
      if (outcome.getStatus() != 409) {
        throw outcome;
      }
      return true;
    }
  }

  /** Like {@link #commitCommand}, and answers the call. */
  void runCommand(Supplier<AdminCommand> createCommand) {
    runCommand(createCommand, () -> {});
  }

  /** Runs {@code onCommit} between the commit and the answer. */
  void runCommand(Supplier<AdminCommand> createCommand, Runnable onCommit) {
    commitCommand(createCommand);
    onCommit.run();
    call.sendJson(Documents.createObject().put("committed", true));
  }
}
