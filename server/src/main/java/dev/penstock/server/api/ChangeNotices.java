package dev.penstock.server.api;

import dev.penstock.core.Durations;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.PlanSummary;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.MissingNode;

/** The property {@code notices} of a change: the effects on an ingestor that its diff implies. */
final class ChangeNotices {
  private final ArrayNode notices;
  private final PlanSummary.NodeDiff node;
  private final @Nullable String renamedTo;
  private final JsonNode before;
  private final JsonNode after;

  private ChangeNotices(ArrayNode notices, PlanSummary.NodeDiff node, @Nullable String renamedTo) {
    this.notices = notices;
    this.node = node;
    this.renamedTo = renamedTo;
    before = parseIngestor(node.beforeJson());
    after = parseIngestor(before.isMissingNode() ? null : node.afterJson());
  }

  /** Adds the notices of {@code node}, whose new id is {@code renamedTo} if it has one. */
  static void addNotices(ArrayNode notices, PlanSummary.NodeDiff node, @Nullable String renamedTo) {
    ChangeNotices effects = new ChangeNotices(notices, node, renamedTo);
    if (!effects.before.isMissingNode()) {
      effects.checkRetention();
      effects.checkProducers();
      effects.checkPartitions();
    }
  }

  /** The text search avoids parsing the other definitions of a large change. */
  private static JsonNode parseIngestor(@Nullable String json) {
    JsonNode definition =
        json != null && json.contains("\"ingestor\"")
            ? GraphJson.MAPPER.readTree(json)
            : MissingNode.getInstance();
    return definition.path("kind").asString("").equals("ingestor")
        ? definition
        : MissingNode.getInstance();
  }

  private void checkRetention() {
    boolean isEdit = node.action() == PlanSummary.Action.EDIT;
    String oldRetention = before.path("retention").asString("0s");
    String newRetention = isEdit ? after.path("retention").asString("0s") : "0s";
    if (Durations.parseNanos(newRetention).orElse(0)
        >= Durations.parseNanos(oldRetention).orElse(0)) {
      return;
    }
    String cause =
        isEdit
            ? "keeps delivered records for %s instead of %s".formatted(newRetention, oldRetention)
            : "loses the delivered records of up to %s, because it is %s"
                .formatted(oldRetention, describeRemoval());
    addNotice(
        "retention",
        "Deletes retained records: %s %s. A revert does not restore them."
            .formatted(node.node(), cause));
  }

  private String describeRemoval() {
    if (renamedTo != null) {
      return "renamed";
    }
    return node.action() == PlanSummary.Action.REPLACE ? "replaced" : "removed";
  }

  private void checkProducers() {
    if (after.isMissingNode() && !before.has("source")) {
      addNotice(
          "producers",
          "Refuses producers: %s no longer accepts records.%s"
              .formatted(
                  node.node(), renamedTo == null ? "" : " They must send to " + renamedTo + "."));
    }
  }

  private void checkPartitions() {
    int oldCount = before.path("partitions").asInt(1);
    int newCount = after.path("partitions").asInt(1);
    if (node.action() == PlanSummary.Action.EDIT && oldCount != newCount) {
      addNotice(
          "partitions",
          ("Repartitions: %s goes from %d to %d partition(s), and each key keeps its order. A backlog"
                  + " from before the change can no longer be reprocessed, and native clients of"
                  + " version 0.1.0 must open a new producer.")
              .formatted(node.node(), oldCount, newCount));
    }
  }

  private void addNotice(String subject, String detail) {
    notices.addObject().put("node", node.node()).put("subject", subject).put("detail", detail);
  }
}
