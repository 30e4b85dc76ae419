package dev.penstock.server.api;

import static dev.penstock.server.response.Futures.awaitResult;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.Token;
import dev.penstock.control.protocol.Hashes;
import dev.penstock.core.data.FieldBinding;
import dev.penstock.graph.NodeIds;
import dev.penstock.server.response.Documents;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Creates, lists and revokes tokens. */
final class TokenEndpoints {
  private static final int MAX_BODY_BYTES = 256 << 10;
  private static final int MAX_LIST_BODY_BYTES = 8 << 20;
  private static final int MAX_TEXT_LENGTH = 200;
  private static final String NAME_LIST = "a list of one or more strings of 1 to 64 characters";

  private final ControlClient control;

  TokenEndpoints(ControlClient control) {
    this.control = control;
  }

  List<Endpoint> getEndpoints() {
    return List.of(
        Endpoint.get("/v1/tokens", Permission.ADMINISTER, this::listTokens),
        Endpoint.post("/v1/tokens", Permission.ADMINISTER, this::createToken),
        Endpoint.post("/v1/token-batches", Permission.ADMINISTER, this::createBoundTokens),
        Endpoint.post("/v1/token-revocations", Permission.ADMINISTER, this::revokeTokens),
        new Endpoint(
            HandlerType.DELETE, "/v1/tokens/{name}", Permission.ADMINISTER, this::revokeToken));
  }

  private void listTokens(Call call) {
    ObjectNode document = Documents.createObject();
    ArrayNode tokens = document.putArray("tokens");
    awaitResult(control.listTokens()).forEach(token -> tokens.add(renderToken(token)));
    call.sendJson(document);
  }

  private void createToken(Call call) throws IOException {
    RequestObject body =
        call.readBody(
            MAX_BODY_BYTES, "id", "name", "role", "scopes", "expiresAt", "bindField", "bindValue");
    String name =
        body.getValue(
                "name", value -> NodeIds.isValidName(value.stringValue("")), NodeIds.NAME_RULE)
            .stringValue();
    String value = body.has("bindValue") ? body.getString("bindValue", MAX_TEXT_LENGTH) : name;
    Token token =
        readToken(body, name, body.has("bindField") || body.has("bindValue") ? value : null);
    CommandRequest request = new CommandRequest(control, call, body);
    String secret = formatSecret(deriveKey(call, request));
    request.commitCommand(() -> new AdminCommand.CreateToken(token, Hashes.computeSha256(secret)));
    call.sendJson(renderToken(token).put("secret", secret));
  }

  private void createBoundTokens(Call call) throws IOException {
    RequestObject body =
        call.readBody(
            MAX_LIST_BODY_BYTES,
            "id",
            "prefix",
            "role",
            "scopes",
            "expiresAt",
            "bindField",
            "values");
    String prefix = body.has("prefix") ? body.getString("prefix", MAX_TEXT_LENGTH) : "";
    Token template = readToken(body, prefix, "");
    List<String> values = readNames(body, "values");
    CommandRequest request = new CommandRequest(control, call, body);
    HashFunction hmac = Hashing.hmacSha256(deriveKey(call, request));
    ObjectNode document = Documents.createObject();
    ArrayNode tokens = document.putArray("tokens");
    List<String> hashes = new ArrayList<>();
    for (String value : values) {
      String secret = formatSecret(hmac.hashString(value, StandardCharsets.UTF_8).asBytes());
      hashes.add(Hashes.computeSha256(secret));
      tokens.addObject().put("name", prefix + value).put("secret", secret);
    }
    request.commitCommand(() -> new AdminCommand.CreateBoundTokens(template, values, hashes));
    call.sendJson(document);
  }

  private void revokeToken(Call call) throws IOException {
    new CommandRequest(control, call, call.readOptionalBody(MAX_BODY_BYTES))
        .runCommand(() -> new AdminCommand.RevokeToken(call.context().pathParam("name")));
  }

  private void revokeTokens(Call call) throws IOException {
    RequestObject body = call.readBody(MAX_LIST_BODY_BYTES, "id", "names");
    List<String> names = readNames(body, "names");
    new CommandRequest(control, call, body).runCommand(() -> new AdminCommand.RevokeTokens(names));
  }

  private static List<String> readNames(RequestObject body, String property) {
    List<String> names = body.getStrings(property, NAME_LIST);
    if (names.isEmpty() || names.stream().anyMatch(name -> name.isEmpty() || name.length() > 64)) {
      throw body.createProblem(property, NAME_LIST);
    }
    return names;
  }

  /** The token has a binding unless {@code boundValue} is null. */
  private static Token readToken(RequestObject body, String name, @Nullable String boundValue) {
    String roleName = body.getString("role", MAX_TEXT_LENGTH);
    Token.Role role =
        Arrays.stream(Token.Role.values())
            .filter(candidate -> Documents.formatEnum(candidate).equals(roleName))
            .findFirst()
            .orElseThrow(() -> body.createProblem("role", "viewer, producer, operator or admin"));
    FieldBinding binding = null;
    if (boundValue != null) {
      binding = new FieldBinding(body.getString("bindField", MAX_TEXT_LENGTH), boundValue);
      if (binding.field().isEmpty()) {
        throw body.createProblem("bindField", "the name of a field");
      }
      if (role != Token.Role.PRODUCER) {
        throw body.createProblem("role", "producer for a token with bindField");
      }
    }
    return new Token(
        name,
        role,
        body.has("scopes") ? readScopes(body, role) : List.of(),
        body.has("expiresAt") ? readExpiry(body) : 0,
        binding);
  }

  private static long readExpiry(RequestObject body) {
    try {
      Instant time = Instant.parse(body.getString("expiresAt", MAX_TEXT_LENGTH));
      if (time.isAfter(Instant.now())) {
        return Duration.between(Instant.EPOCH, time).toNanos();
      }
    } catch (DateTimeParseException | ArithmeticException _) {
      // Refused below, like a time in the past.
    }
    throw body.createProblem(
        "expiresAt", "an RFC 3339 time in the future and before the year 2262");
  }

  private static List<String> readScopes(RequestObject body, Token.Role role) {
    List<String> scopes =
        body.getValue("scopes", JsonNode::isArray, "a list of strings")
            .valueStream()
            .map(scope -> scope.stringValue(""))
            .toList();
    boolean isValid =
        switch (role) {
          case PRODUCER -> scopes.stream().allMatch(NodeIds::isValidId);
          case OPERATOR -> scopes.stream().allMatch(NodeIds::isValidName);
          case VIEWER, ADMIN -> scopes.isEmpty();
        };
    if (!isValid) {
      throw body.createProblem(
          "scopes",
          "ingestor ids for a producer, pipeline names for an operator, and none for other roles");
    }
    return scopes;
  }

  /**
   * Only a secret's hash is stored, so each attempt derives the secret from the caller's own. The
   * identity of a request without an id is random.
   */
  private static byte[] deriveKey(Call call, CommandRequest request) {
    String credential = Objects.requireNonNull(call.context().header("Authorization"));
    return Hashing.hmacSha256(credential.getBytes(StandardCharsets.UTF_8))
        .hashString(request.getIdentity(), StandardCharsets.UTF_8)
        .asBytes();
  }

  private static String formatSecret(byte[] bytes) {
    return "pst_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  private static ObjectNode renderToken(Token token) {
    ObjectNode document =
        Documents.createObject()
            .put("name", token.name())
            .put("role", Documents.formatEnum(token.role()));
    Documents.putStrings(document, "scopes", token.scopes());
    Documents.putTime(document, "expiresAt", token.expiresNanos());
    if (token.binding() != null) {
      document.put("bindField", token.binding().field()).put("bindValue", token.binding().value());
    }
    return document;
  }
}
