package dev.penstock.cli.admin;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiCommand;
import dev.penstock.cli.terminal.ConfirmationOption;
import dev.penstock.cli.terminal.Terminal;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A command that asks, and then commits one administrative request. */
abstract class AuditedCommand extends ApiCommand {
  @Mixin private ConfirmationOption confirmation = new ConfirmationOption();

  /** An HTTP request, and the question to ask before it. */
  record Request(String question, String method, String path, ObjectNode body) {
    static Request post(String question, String path) {
      return new Request(question, "POST", path, ApiClient.createCommandBody());
    }
  }

  abstract Request createRequest() throws IOException;

  @Override
  protected final int runCommand(ApiClient api, Terminal terminal) throws IOException {
    Request request = createRequest();
    confirmation.requireConfirmation(terminal, request.question());
    JsonNode result =
        api.send(
            request.method(),
            request.path(),
            Map.of("Content-Type", "application/json"),
            request.body().toString().getBytes(StandardCharsets.UTF_8));
    if (isJson()) {
      terminal.printJson(result);
    } else {
      terminal.printLine("Committed.");
    }
    return 0;
  }
}
