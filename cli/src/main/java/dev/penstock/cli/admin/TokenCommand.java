package dev.penstock.cli.admin;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiCommand;
import dev.penstock.cli.terminal.Terminal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code penstock token}. */
@Command(
    description = "Create, list and revoke access tokens.",
    subcommands = {
      TokenCommand.Create.class,
      TokenCommand.ListTokens.class,
      TokenCommand.Revoke.class
    })
public final class TokenCommand {
  @Command(
      name = "create",
      description = "Create a token and print its secret, which is shown only once.")
  static final class Create extends ApiCommand {
    @Parameters(paramLabel = "NAME", description = "The name that the history shows.")
    private String name = "";

    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE",
        description = "viewer, producer, operator or admin.")
    private String role = "";

    @Option(
        names = "--scope",
        paramLabel = "SCOPE",
        description = "A producer's ingestor or an operator's pipeline. Repeatable. Default: all.")
    private List<String> scopes = new ArrayList<>();

    @Override
    protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
      ObjectNode request = ApiClient.createCommandBody().put("name", name).put("role", role);
      ArrayNode array = request.putArray("scopes");
      // Empty elements must reach the server, which refuses them, because no scopes means no limit.
      scopes.stream().flatMap(scope -> Stream.of(scope.split(",", -1))).forEach(array::add);
      JsonNode token = api.post("/v1/tokens", request);
      if (isJson()) {
        terminal.printJson(token);
      } else {
        terminal.printLine(token.path("secret").asString());
      }
      return 0;
    }
  }

  @Command(name = "list", description = "List the tokens.")
  static final class ListTokens extends ApiCommand {
    @Override
    protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
      return printList(
          terminal, api.get("/v1/tokens"), "tokens", List.of("name", "role", "scopes"));
    }
  }

  @Command(name = "revoke", description = "Revoke a token on every server.")
  static final class Revoke extends AuditedCommand {
    @Parameters(paramLabel = "NAME", description = "The token's name.")
    private String name = "";

    @Override
    Request createRequest() {
      return new Request(
          "Revoke the token " + name + "?",
          "DELETE",
          "/v1/tokens/" + ApiClient.encode(name),
          ApiClient.createCommandBody());
    }
  }
}
