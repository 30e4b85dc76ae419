package dev.penstock.cli.admin;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiCommand;
import dev.penstock.cli.terminal.Terminal;
import dev.penstock.core.Durations;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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
      description = "Create a token, or one for each value in a file. A secret is shown only once.")
  static final class Create extends ApiCommand {
    @Parameters(
        arity = "0..1",
        paramLabel = "NAME",
        description = "The name that the history shows.")
    private @Nullable String name;

    @Mixin private TokenList list = new TokenList();

    @Option(
        names = "--bind-value",
        paramLabel = "VALUE",
        description = "The value of FIELD for one token. Default: NAME.")
    private @Nullable String boundValue;

    @Option(
        names = "--expires",
        paramLabel = "DURATION",
        description = "The lifetime, such as 90d. Default: unlimited.")
    private @Nullable String lifetime;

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
      ObjectNode request =
          ApiClient.createCommandBody().put("role", role).put("bindField", list.getField());
      if (lifetime != null) {
        request.put("expiresAt", computeExpiry(lifetime).toString());
      }
      ArrayNode array = request.putArray("scopes");
      // Empty elements must reach the server, which refuses them, because no scopes means no limit.
      scopes.stream().flatMap(scope -> Stream.of(scope.split(",", -1))).forEach(array::add);
      if (list.isSelected(name)) {
        return createTokens(api, terminal, request);
      }
      JsonNode token =
          api.post("/v1/tokens", request.put("name", name).put("bindValue", boundValue));
      if (isJson()) {
        terminal.printJson(token);
      } else {
        terminal.printLine(token.path("secret").asString());
      }
      return 0;
    }

    private int createTokens(ApiClient api, Terminal terminal, ObjectNode request)
        throws IOException {
      if (boundValue != null) {
        throw new IllegalArgumentException("--bind-value and --from exclude each other");
      }
      list.readValues().forEach(request.put("prefix", list.getPrefix()).putArray("values")::add);
      return printList(
          terminal, api.post("/v1/token-batches", request), "tokens", List.of("name", "secret"));
    }

    private static Instant computeExpiry(String lifetime) {
      long nanos = Durations.parseNanos(lifetime).orElse(0);
      if (nanos <= 0) {
        throw new IllegalArgumentException(
            "--expires must be a positive duration such as 90d: found '" + lifetime + "'");
      }
      return Instant.now().plusNanos(nanos).truncatedTo(ChronoUnit.MILLIS);
    }
  }

  @Command(name = "list", description = "List the tokens.")
  static final class ListTokens extends ApiCommand {
    @Override
    protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
      return printList(
          terminal,
          api.get("/v1/tokens"),
          "tokens",
          List.of("name", "role", "scopes", "bindField", "bindValue", "expiresAt"));
    }
  }

  @Command(name = "revoke", description = "Revoke a token, or those of a file, on every server.")
  static final class Revoke extends AuditedCommand {
    @Parameters(arity = "0..1", paramLabel = "NAME", description = "The token's name.")
    private @Nullable String name;

    @Mixin private TokenList list = new TokenList();

    @Override
    Request createRequest() throws IOException {
      if (list.isSelected(name)) {
        ObjectNode body = ApiClient.createCommandBody();
        ArrayNode names = body.putArray("names");
        list.readValues().forEach(value -> names.add(list.getPrefix() + value));
        return new Request(
            "Revoke " + names.size() + " tokens?", "POST", "/v1/token-revocations", body);
      }
      return new Request(
          "Revoke the token " + name + "?",
          "DELETE",
          "/v1/tokens/" + ApiClient.encode(Objects.requireNonNull(name)),
          ApiClient.createCommandBody());
    }
  }
}
