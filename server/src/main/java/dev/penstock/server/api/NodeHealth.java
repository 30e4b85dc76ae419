package dev.penstock.server.api;

import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.SliceItem;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Names the worst problem of each node, for the console and the command line alike. */
final class NodeHealth {
  /** A junction is reported once its ratio of outputs to inputs predicts this many lost outputs. */
  private static final int MIN_MISSING_OUTPUT_COUNT = 10;

  /**
   * Without an output since its start, a junction has no ratio, and this many inputs are an error.
   */
  private static final int MIN_UNEXPLAINED_INPUT_COUNT = 100;

  private static final int MAX_BACKLOG_AGE_SECONDS = 10;

  private record Problem(boolean isError, String label, String detail) {}

  private final ClusterSample sample;
  private final Set<String> downServers;

  NodeHealth(ClusterView cluster, ClusterSample sample) {
    this.sample = sample;
    downServers =
        cluster.servers().stream()
            .filter(server -> server.state() == ClusterView.State.DOWN)
            .map(server -> server.info().name())
            .collect(Collectors.toSet());
  }

  /** Adds {@code problem} to the {@code status} of {@code node}, if it has one. */
  void putProblem(ObjectNode status, NodePlacement node) {
    Problem problem = findError(node, status);
    problem = problem == null ? findWarning(node, status) : problem;
    if (problem != null) {
      status
          .putObject("problem")
          .put("severity", problem.isError() ? "error" : "warning")
          .put("label", problem.label())
          .put("detail", problem.detail());
    }
  }

  private @Nullable Problem findError(NodePlacement node, JsonNode status) {
    String outage = findOutage(node);
    if (outage != null) {
      return new Problem(
          true,
          "stopped",
          "Stopped, because "
              + outage
              + (status.has("error") ? ". " + status.path("error").asString() : ""));
    }
    if (status.has("error")) {
      return new Problem(true, "error", status.path("error").asString());
    }
    long inputCount = status.path("inputRecordsSinceOutput").asLong();
    long outputCount = status.path("outputRecords").asLong();
    double missingCount =
        outputCount == 0
            ? inputCount * (double) MIN_MISSING_OUTPUT_COUNT / MIN_UNEXPLAINED_INPUT_COUNT
            : inputCount
                * (double) outputCount
                / Math.max(1, status.path("inputRecords").asLong() - inputCount);
    return missingCount >= MIN_MISSING_OUTPUT_COUNT ? findSilence(node, status, true) : null;
  }

  private @Nullable Problem findWarning(NodePlacement node, JsonNode status) {
    if (status.path("outputRecords").asLong() == 0
        && status.path("inputRecordsSinceOutput").asLong() >= MIN_MISSING_OUTPUT_COUNT) {
      Problem silence = findSilence(node, status, false);
      if (silence != null) {
        return silence;
      }
    }
    double ageSeconds = status.path("backlogAgeSeconds").asDouble();
    if (ageSeconds > MAX_BACKLOG_AGE_SECONDS) {
      return new Problem(
          false, "lagging", "Its backlog is %d s old".formatted(Math.round(ageSeconds)));
    }
    if (status.has("warning")) {
      return new Problem(false, "warning", status.path("warning").asString());
    }
    return status.path("backlogComplete").asBoolean()
        ? null
        : new Problem(false, "unknown", "One of its logs does not report its status");
  }

  /** Returns why an instance of the node cannot work until a server returns. */
  private @Nullable String findOutage(NodePlacement node) {
    for (NodePlacement.Instance instance : node.instances()) {
      List<String> downReplicas =
          instance.replicas().stream().filter(downServers::contains).toList();
      if (node.ownsLog()
          && 2 * downReplicas.size() >= instance.replicas().size()
          && !downReplicas.isEmpty()) {
        return "its log has no majority: the servers " + downReplicas + " are down";
      }
      if (downServers.contains(instance.primary())) {
        return "its primary " + instance.primary() + " is down";
      }
    }
    for (SliceItem.Location log : node.inputLogs()) {
      if (downServers.contains(log.primary())) {
        return "it reads a log whose primary " + log.primary() + " is down";
      }
    }
    return null;
  }

  private @Nullable Problem findSilence(NodePlacement node, JsonNode status, boolean isError) {
    if (node.kind() != NodeKind.JUNCTION || holdsRecords(node)) {
      return null;
    }
    long inputCount = status.path("inputRecordsSinceOutput").asLong();
    return new Problem(
        isError,
        "no output",
        "It %s every record: no output for the last %d records"
            .formatted(
                status.path("failureCount").asLong() >= inputCount ? "fails on" : "drops",
                inputCount));
  }

  /** Returns whether the junction has open windows, whose records are not dropped. */
  private boolean holdsRecords(NodePlacement node) {
    Inspector.LogUsage log = sample.findLog(node.instances().getFirst().primary(), node.nodeKey());
    return log != null
        && log.tables().stream().anyMatch(table -> !table.openWindowCounts().isEmpty());
  }
}
