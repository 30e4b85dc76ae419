package dev.penstock.server.api;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.Guard;
import dev.penstock.core.Durations;
import dev.penstock.server.response.Documents;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads and renders the property {@code guard} of a change. */
final class GuardDocuments {
  private static final double DEFAULT_MAX_OUTPUT_DROP = 0.2;
  private static final long MAX_DURATION_NANOS = TimeUnit.HOURS.toNanos(24);

  private GuardDocuments() {}

  static @Nullable Guard readGuard(RequestObject body, List<String> scopes) {
    if (!body.has("guard")) {
      return null;
    }
    RequestObject guard =
        new RequestObject(
            "guard",
            body.getValue("guard", JsonNode::isObject, "an object with 'duration'"),
            List.of("duration", "maxOutputDrop"));
    String duration =
        guard
            .getValue(
                "duration",
                value ->
                    Durations.parseNanos(value.stringValue("")).stream()
                        .anyMatch(nanos -> nanos > 0 && nanos <= MAX_DURATION_NANOS),
                "a duration from 1ms to 24h, such as 10m")
            .stringValue();
    double maxOutputDrop =
        guard.has("maxOutputDrop")
            ? guard
                .getValue(
                    "maxOutputDrop",
                    value ->
                        value.isNumber()
                            && value.doubleValue(-1) >= 0
                            && value.doubleValue(-1) <= 1,
                    "a share from 0 to 1, such as 0.2")
                .doubleValue()
            : DEFAULT_MAX_OUTPUT_DROP;
    return Guard.createWatching(duration, maxOutputDrop, scopes);
  }

  static void putGuard(ObjectNode changeDocument, ChangeView change) {
    Guard guard = change.guard();
    if (guard == null) {
      return;
    }
    ObjectNode document =
        changeDocument
            .putObject("guard")
            .put("state", Documents.formatEnum(guard.state()))
            .put("duration", guard.duration())
            .put("maxOutputDrop", guard.maxOutputDrop());
    if (!guard.reason().isEmpty()) {
      document.put("reason", guard.reason());
    }
    if (change.activeNanos() != 0) {
      Documents.putTime(document, "endsAt", change.activeNanos() + guard.getDurationNanos());
    }
    if (guard.revertRevision() != 0) {
      document.put("revertRevision", guard.revertRevision());
    }
    ArrayNode emitters = document.put("records", guard.counts().recordCount()).putArray("emitters");
    for (Guard.OutputCounts counts : guard.counts().emitters()) {
      emitters
          .addObject()
          .put("node", counts.nodeId())
          .put("expectedOutputs", counts.expectedCount())
          .put("outputs", counts.actualCount());
    }
  }
}
