package dev.penstock.server.api;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.Token;
import dev.penstock.control.protocol.Hashes;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeIds;
import dev.penstock.server.response.Documents;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The audited commands on servers and tokens. */
final class AdminEndpoints {
  private static final int MAX_BODY_BYTES = 256 * 1024;
  private static final int MAX_NAME_LENGTH = 200;
  private static final int DEFAULT_AUDIT_LIMIT = 100;
  private static final int MAX_AUDIT_LIMIT = 1000;

  private final ControlClient control;

  AdminEndpoints(ControlClient control) {
    this.control = control;
  }

  List<Endpoint> getEndpoints() {
    return List.of(
        createServerEndpoint("drain", name -> new AdminCommand.DrainServer(name, true)),
        createServerEndpoint("undrain", name -> new AdminCommand.DrainServer(name, false)),
        createServerEndpoint("decommission", AdminCommand.DecommissionServer::new),
        createServerEndpoint("declare-lost", AdminCommand.DeclareServerLost::new),
        Endpoint.post("/v1/nodes/{id}/move", Permission.ADMINISTER, this::movePrimary),
        Endpoint.post(
            "/v1/nodes/{id}/abandon-source",
            Permission.ADMINISTER,
            call ->
                runCommand(call, new AdminCommand.AbandonSource(call.context().pathParam("id")))),
        Endpoint.post(
            "/v1/cluster/rebalance",
            Permission.ADMINISTER,
            call -> runCommand(call, new AdminCommand.Rebalance())),
        Endpoint.post(
            "/v1/cluster/finalize-upgrade",
            Permission.ADMINISTER,
            call -> runCommand(call, new AdminCommand.FinalizeUpgrade())),
        Endpoint.post(
            "/v1/revisions/{revision}/force-activation",
            Permission.ADMINISTER,
            call ->
                runCommand(call, new AdminCommand.ForceActivation(call.getPathNumber("revision")))),
        Endpoint.get("/v1/audit", Permission.ADMINISTER, this::getAuditRecords),
        Endpoint.get("/v1/tokens", Permission.ADMINISTER, this::listTokens),
        Endpoint.post("/v1/tokens", Permission.ADMINISTER, this::createToken),
        new Endpoint(
            HandlerType.DELETE,
            "/v1/tokens/{name}",
            Permission.ADMINISTER,
            call ->
                runCommand(call, new AdminCommand.RevokeToken(call.context().pathParam("name")))));
  }

  private Endpoint createServerEndpoint(
      String action, Function<String, AdminCommand> createCommand) {
    return Endpoint.post(
        "/v1/servers/{name}/" + action,
        Permission.ADMINISTER,
        call -> runCommand(call, createCommand.apply(call.context().pathParam("name"))));
  }

  private void runCommand(Call call, AdminCommand command) throws IOException {
    new CommandRequest(control, call, call.readOptionalBody(MAX_BODY_BYTES))
        .runCommand(() -> command);
  }

  private void movePrimary(Call call) throws IOException {
    RequestObject body = call.readBody(MAX_BODY_BYTES, "id", "server", "instance");
    int instanceIndex =
        body.has("instance")
            ? (int) body.getNumber("instance", FlowNode.MAX_PARTITION_COUNT - 1)
            : 0;
    new CommandRequest(control, call, body)
        .runCommand(() ->
            new AdminCommand.MovePrimary(
                call.context().pathParam("id"),
                instanceIndex,
                body.getString("server", MAX_NAME_LENGTH)));
  }

  private void getAuditRecords(Call call) {
    ObjectNode document = Documents.createObject();
    ArrayNode records = document.putArray("records");
    for (AuditRecord record :
        awaitResult(control.getAuditRecords(call.getLimit(DEFAULT_AUDIT_LIMIT, MAX_AUDIT_LIMIT)))) {
      records.add(Documents.renderAuditRecord(record));
    }
    call.sendJson(document);
  }

  private void listTokens(Call call) {
    ObjectNode document = Documents.createObject();
    ArrayNode tokens = document.putArray("tokens");
    awaitResult(control.listTokens()).forEach(token -> tokens.add(renderToken(token)));
    call.sendJson(document);
  }

  private void createToken(Call call) throws IOException {
    RequestObject body = call.readBody(MAX_BODY_BYTES, "id", "name", "role", "scopes");
    String name =
        body.getValue(
                "name", value -> NodeIds.isValidName(value.stringValue("")), NodeIds.NAME_RULE)
            .stringValue();
    String roleName = body.getString("role", MAX_NAME_LENGTH);
    Token.Role role =
        Arrays.stream(Token.Role.values())
            .filter(candidate -> Documents.formatEnum(candidate).equals(roleName))
            .findFirst()
            .orElseThrow(() -> body.createProblem("role", "viewer, producer, operator or admin"));
    Token token = new Token(name, role, body.has("scopes") ? readScopes(body, role) : List.of());
    CommandRequest request = new CommandRequest(control, call, body);
    String secret = deriveSecret(call, request);
    request.commitCommand(() -> new AdminCommand.CreateToken(token, Hashes.computeSha256(secret)));
    call.sendJson(renderToken(token).put("secret", secret));
  }

  /**
   * Only a secret's hash is stored, so each attempt derives the secret from the caller's own. The
   * identity of a request without an id is random.
   */
  private static String deriveSecret(Call call, CommandRequest request) {
    String credential = Objects.requireNonNull(call.context().header("Authorization"));
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(credential.getBytes(StandardCharsets.UTF_8), mac.getAlgorithm()));
      byte[] bytes = mac.doFinal(request.getIdentity().getBytes(StandardCharsets.UTF_8));
      return "pst_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK lacks HmacSHA256", e);
    }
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

  private static ObjectNode renderToken(Token token) {
    ObjectNode document =
        Documents.createObject()
            .put("name", token.name())
            .put("role", Documents.formatEnum(token.role()));
    Documents.putStrings(document, "scopes", token.scopes());
    return document;
  }
}
