package dev.penstock.server.api;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.ControlClient;
import dev.penstock.graph.FlowNode;
import dev.penstock.server.response.Documents;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The audited commands on servers and nodes. */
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
        Endpoint.get("/v1/audit", Permission.ADMINISTER, this::getAuditRecords));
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
}
