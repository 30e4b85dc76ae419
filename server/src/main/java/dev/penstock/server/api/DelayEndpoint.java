package dev.penstock.server.api;

import dev.penstock.runtime.system.DelayLog;
import dev.penstock.server.response.Documents;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Lists what has recently delayed records on this server. */
record DelayEndpoint(String serverName) {
  private static final int MAX_LIMIT = 10_000;

  Endpoint getEndpoint() {
    return Endpoint.get("/v1/delays", Permission.READ, this::getDelays);
  }

  private void getDelays(Call call) {
    call.allowParameters("limit");
    ObjectNode document = Documents.createObject().put("server", serverName);
    ArrayNode delays = document.putArray("delays");
    DelayLog.PROCESS.listDelays().stream()
        .sorted((first, second) -> Long.signum(second.endNanos() - first.endNanos()))
        .limit(call.getLimit(100, MAX_LIMIT))
        .forEach(delay ->
            delays
                .addObject()
                .put("stage", delay.stage().getLabel())
                .put("subject", delay.subject())
                .put("endNanos", delay.endNanos())
                .put("durationNanos", delay.durationNanos()));
    call.sendJson(document.put("nowNanos", System.nanoTime()));
  }
}
