package dev.penstock.server.api;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.HistoryFilter;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.GraphLimits;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.Operation;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.inspection.RetentionPlan;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.HttpProblem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Submits changes and reads their history. */
final class ChangeEndpoints {
  private static final int MAX_ID_LENGTH = 200;
  private static final int MAX_MESSAGE_LENGTH = 4096;
  private static final int DEFAULT_HISTORY_LIMIT = 50;
  private static final int MAX_HISTORY_LIMIT = 1000;

  private final ControlClient control;
  private final Inspector inspector;

  ChangeEndpoints(ClusterServices services) {

    inspector = services.inspector();
    control = services.control();
  }

  List<Endpoint> getEndpoints() {
    return List.of(
        Endpoint.post("/v1/changes", Permission.CHANGE, this::postChange)
            .withDryRunPermission(Permission.READ),
        Endpoint.get("/v1/changes", Permission.READ, this::getHistory),
        Endpoint.get("/v1/changes/{id}", Permission.READ, this::getChange));
  }

  private void postChange(Call call) throws IOException {
    call.allowParameters("dryRun", "planHash");
    ChangeRequest request = readRequest(call, call.getFlag("dryRun"));

    ChangeView change = awaitResult(control.submitChange(request));
    switch (change.state()) {
      case PLANNED -> {
        ObjectNode document =
            ChangeDocuments.renderChange(
                change,
                change.plan() == null
                    ? Map.of()
                    : StateEffectDocuments.readTables(change.plan(), control, inspector));
        RetentionPlan.putEffects(
            document,
            control,
            inspector,
            request.operations(),
            change.plan() == null ? List.of() : change.plan().diff(),
            change.plan() == null ? List.of() : change.plan().renames().values());
        if (change.plan() != null) {
          StateEffectDocuments.addPausedInputs(
              document.withArrayProperty("warnings"), change.plan());
        }
        call.sendJson(document);
      }
      case ACTIVE, RETIRED -> call.sendJson(ChangeDocuments.renderChange(change));
      case COMMITTED -> call.sendJson(202, ChangeDocuments.renderChange(change));
      case PREPARING ->
          throw new HttpProblem(
              503, "The change is still being prepared; repeat the request with the same id");
      case REFUSED -> {
        ChangeView.Refusal refusal = Objects.requireNonNull(change.refusal());
        HttpProblem problem =
            HttpProblem.of(
                HttpProblem.getStatus(refusal.code()), refusal.detail(), refusal.problems());
        problem.getBody().put("id", change.id()).put("state", "refused");
        throw problem;
      }
    }
  }

  /** Reads a change whose operations are all in the token's scope. */
  static ChangeRequest readRequest(Call call, boolean dryRun) throws IOException {
    RequestObject body =
        call.readBody(
            GraphLimits.MAX_FILE_BYTES,
            "id",
            "message",
            "baseRevision",
            "dependsOn",
            "planHash",
            "resetState",
            "keepWindows",
            "redirectBacklog",
            "allowReorder",
            "allowKeyMoves",
            "guard",
            "operations");
    String id =
        dryRun && !body.has("id")
            ? UUID.randomUUID().toString()
            : body.getString("id", MAX_ID_LENGTH);
    if (!id.matches("[^\\p{Cc}/]+")) {
      throw body.createProblem("id", "a non-empty string without '/' or control characters");
    }
    JsonNode elements =
        body.getValue(
            "operations",
            value ->
                value.isArray()
                    && !value.isEmpty()
                    && value.size() <= GraphLimits.MAX_OPERATION_COUNT,
            "a list of 1 to " + GraphLimits.MAX_OPERATION_COUNT + " operations");
    List<Operation> operations = new ArrayList<>();
    for (JsonNode element : elements) {
      operations.add(
          readOperation(
              call,
              new RequestObject(
                  "operations[" + operations.size() + "]",
                  element,
                  List.of("op", "node", "definition", "resetState", "renamedFrom"))));
    }
    if (body.getFlag("resetState")) {
      operations.add(new Operation.AllowStateReset());
    }
    if (body.getFlag("redirectBacklog")) {
      operations.add(new Operation.RedirectBacklog());
    }
    if (body.getFlag("keepWindows")) {
      operations.add(new Operation.KeepWindows());
    }
    return new ChangeRequest(
        id,
        call.token().name(),
        body.has("message") ? body.getString("message", MAX_MESSAGE_LENGTH) : "",
        body.has("baseRevision") ? body.getNumber("baseRevision", Long.MAX_VALUE) : null,
        readDependencies(body),
        body.has("planHash")
            ? body.getString("planHash", MAX_ID_LENGTH)
            : call.context().queryParam("planHash"),
        dryRun,
        operations,
        call.token().scopes(),
        !body.getFlag("allowReorder"),
        body.has("redirectBacklog") && !body.getFlag("redirectBacklog"),
        !body.getFlag("allowKeyMoves"),
        GuardDocuments.readGuard(body, call.token().scopes()));
  }

  private static List<String> readDependencies(RequestObject body) {
    if (!body.has("dependsOn")) {
      return List.of();
    }
    if (!body.has("baseRevision")) {
      throw body.createProblem("baseRevision", "the revision that 'dependsOn' refers to");
    }
    return body.getStrings("dependsOn", "a list of pipelines and node ids");
  }

  private static Operation readOperation(Call call, RequestObject element) {
    String op =
        element
            .getValue("op", value -> value.stringValue("").matches("put|delete"), "put or delete")
            .stringValue();
    String nodeId = element.getString("node", MAX_ID_LENGTH);
    call.requireScope(NodeIds.getPipeline(nodeId));
    if (op.equals("delete")) {
      if (element.has("definition")) {
        throw element.createProblem("definition", "none in a delete operation");
      }
      return Operation.delete(nodeId);
    }
    JsonNode definition = element.getValue("definition", JsonNode::isPojo, "an object");
    return new Operation.Put(
        nodeId,
        definition.toString(),
        element.getFlag("resetState"),
        element.has("renamedFrom")
            ? element
                .getValue(
                    "renamedFrom",
                    value ->
                        value.isString()
                            && (value.stringValue().isEmpty()
                                || NodeIds.isValidId(value.stringValue())),
                    "a node id or an empty string")
                .stringValue()
            : null);
  }

  private void getChange(Call call) {
    call.sendJson(
        ChangeDocuments.renderChange(
            awaitResult(control.getChange(call.context().pathParam("id")))));
  }

  private void getHistory(Call call) {
    call.allowParameters("before", "limit", "pipeline", "node", "search");
    long before = Objects.requireNonNullElse(call.findNumber("before"), Long.MAX_VALUE);
    int limit = call.getLimit(DEFAULT_HISTORY_LIMIT, MAX_HISTORY_LIMIT);
    ObjectNode document = Documents.createObject();
    ArrayNode changes = document.putArray("changes");
    HistoryFilter filter =
        new HistoryFilter(
            call.context().queryParams("pipeline"),
            call.context().queryParams("node"),
            Objects.requireNonNullElse(call.context().queryParam("search"), ""));
    awaitResult(
            filter.equals(HistoryFilter.ALL)
                ? control.getHistory(before, limit)
                : control.searchHistory(before, limit, filter))
        .forEach(change -> changes.add(ChangeDocuments.renderChange(change)));
    call.sendJson(document);
  }
}
