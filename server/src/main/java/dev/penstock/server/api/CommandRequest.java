package dev.penstock.server.api;

import static dev.penstock.server.api.Futures.awaitResult;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ControlClient;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * One attempt of an operator's command. The attempts that have the same token, call and body, with
 * an {@code id} in it, commit at most once.
 */
final class CommandRequest {
  static final int MAX_ID_LENGTH = 200;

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
    AdminCommand command;
    try {
      command = createCommand.get();
    } catch (HttpProblem problem) {
      // The effect of an earlier attempt can be the reason to refuse this one.
      if (isCommitted()) {
        return;
      }
      throw problem;
    }
    awaitResult(control.runCommandOnce(identity, call.token().name(), command));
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
