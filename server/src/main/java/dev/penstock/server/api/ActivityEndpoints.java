package dev.penstock.server.api;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ControlClient;
import dev.penstock.graph.NodeIds;
import dev.penstock.server.inspection.OperatorActions;
import dev.penstock.server.metrics.MetricsHistory;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.HttpProblem;
import java.util.List;
import java.util.Objects;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads what has happened recently: the metrics of a node, and the actions of operators. */
record ActivityEndpoints(ControlClient control, MetricsHistory history) {
  private static final long DEFAULT_RANGE_SECONDS = 3600;
  private static final int DEFAULT_ACTION_LIMIT = 100;

  List<Endpoint> getEndpoints() {
    return List.of(
        Endpoint.get("/v1/nodes/{id}/metrics", Permission.READ, this::getSeries),
        Endpoint.get("/v1/actions", Permission.READ, this::listActions));
  }

  private void getSeries(Call call) {
    call.allowParameters("seconds");
    String nodeId = call.context().pathParam("id");
    if (!NodeIds.isValidId(nodeId)) {
      throw new HttpProblem(
          400, "Expected a node id of the form pipeline.node, but found " + nodeId);
    }
    long seconds = Objects.requireNonNullElse(call.findNumber("seconds"), DEFAULT_RANGE_SECONDS);
    if (seconds < 1 || seconds > MetricsHistory.MAX_RANGE_SECONDS) {
      throw new HttpProblem(
          400,
          "Expected seconds from 1 to %d, but found %d"
              .formatted(MetricsHistory.MAX_RANGE_SECONDS, seconds));
    }
    call.sendJson(awaitResult(history.readSeries(nodeId, seconds)));
  }

  private void listActions(Call call) {
    call.allowParameters("limit");
    int limit = call.getLimit(DEFAULT_ACTION_LIMIT, OperatorActions.SEARCHED_RECORD_COUNT);
    ObjectNode document = Documents.createObject();
    ArrayNode records = document.putArray("records");
    OperatorActions.listActions(control).stream()
        .limit(limit)
        .forEach(record -> records.add(Documents.renderAuditRecord(record)));
    call.sendJson(document);
  }
}
