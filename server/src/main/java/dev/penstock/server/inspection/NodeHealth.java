package dev.penstock.server.inspection;

import com.google.common.base.Suppliers;
import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.state.StateStore.TableUsage;
import dev.penstock.slice.SliceItem;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Names the worst problem of each node, for the console and the command line alike. */
public final class NodeHealth {
  /** A junction is reported once its ratio of outputs to inputs predicts this many lost outputs. */
  private static final int MIN_MISSING_OUTPUT_COUNT = 10;

  /**
   * Without an output since its start, a junction has no ratio, and this many inputs are an error.
   */
  private static final int MIN_UNEXPLAINED_INPUT_COUNT = 100;

  /** This many rejections in a row are an error, and fewer a warning. */
  private static final int MIN_REJECTION_COUNT = 3;

  private static final int MAX_BACKLOG_AGE_SECONDS = 10;

  private static final Pattern PAUSE_ERROR =
      Pattern.compile("Paused by an operator|An operator has paused this junction[^;]*");

  private record Problem(boolean isError, String label, String detail) {}

  private final ClusterSample sample;
  private final Set<String> serverNames;
  private final Set<String> downServers;
  private final Map<String, List<Inspector.Rejections>> rejectionsByIngestor;
  private final Predicate<String> mayReadRecords;
  private final Supplier<List<AuditRecord>> actions;

  /** The id of each node by the id of its log that has no majority. */
  private final Map<Long, String> stoppedLogs = new HashMap<>();

  /**
   * {@code mayReadRecords} accepts the pipelines whose values a problem may quote. {@code actions}
   * is called only if a node is paused.
   */
  public NodeHealth(
      ClusterView cluster,
      List<NodePlacement> allNodes,
      ClusterSample sample,
      Predicate<String> mayReadRecords,
      Supplier<List<AuditRecord>> actions) {
    this.actions = Suppliers.memoize(actions::get);
    this.mayReadRecords = mayReadRecords;
    this.sample = sample;
    serverNames =
        cluster.servers().stream().map(server -> server.info().name()).collect(Collectors.toSet());
    rejectionsByIngestor =
        sample.getStatuses().values().stream()
            .flatMap(status -> status.rejections().stream())
            .collect(Collectors.groupingBy(Inspector.Rejections::nodeId));
    downServers =
        cluster.servers().stream()
            .filter(server -> server.state() == ClusterView.State.DOWN)
            .map(server -> server.info().name())
            .collect(Collectors.toSet());
    Set<String> lostServers =
        cluster.servers().stream()
            .filter(ClusterView.Server::lost)
            .map(server -> server.info().name())
            .collect(Collectors.toSet());
    for (NodePlacement node : allNodes) {
      for (int i = 0; node.ownsLog() && i < node.instances().size(); i++) {
        List<String> replicas = node.instances().get(i).replicas();
        // If fewer than a majority are not declared lost, all of those form the quorum.
        long remainingCount = replicas.stream().filter(name -> !lostServers.contains(name)).count();
        long quorumCount = Math.clamp(remainingCount, 1, replicas.size() / 2 + 1);
        if (!replicas.isEmpty()
            && replicas.size() - findDownServers(replicas).size() < quorumCount) {
          stoppedLogs.put(node.nodeKey() + i, node.nodeId());
        }
      }
    }
  }

  /** Adds {@code problem} to the {@code status} of {@code node}, if it has one. */
  public void putProblem(ObjectNode status, NodePlacement node) {
    Problem problem = findError(node, status);
    problem = problem == null ? findRejections(node, status) : problem;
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
      return describeError(node, status.path("error").asString());
    }
    long inputCount = status.path("inputRecordsSinceOutput").asLong();
    long outputCount =
        status.path("outputRecords").asLong() - sumBaselines(node, Inspector.Baseline::outputCount);
    long earlierInputCount =
        status.path("inputRecords").asLong()
            - inputCount
            - sumBaselines(node, Inspector.Baseline::inputCount);
    double missingCount =
        outputCount == 0
            ? inputCount * (double) MIN_MISSING_OUTPUT_COUNT / MIN_UNEXPLAINED_INPUT_COUNT
            : inputCount * (double) outputCount / Math.max(1, earlierInputCount);
    return missingCount >= MIN_MISSING_OUTPUT_COUNT ? findSilence(node, status, true) : null;
  }

  /** An operator's pause is intended, so it is only a warning. A server's follows a crash. */
  private Problem describeError(NodePlacement node, String error) {
    if (PAUSE_ERROR.matcher(error).matches()) {
      String action = "pause " + node.nodeId();
      for (AuditRecord record : actions.get()) {
        if (record.action().equals(action)) {
          return new Problem(
              serverNames.contains(record.author()),
              "paused",
              "Paused by %s at %s"
                  .formatted(
                      record.author(), Instant.ofEpochSecond(record.epochNanos() / 1_000_000_000)));
        }
      }
    }
    return new Problem(true, "error", error);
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
    for (int i = 0; i < node.instances().size(); i++) {
      NodePlacement.Instance instance = node.instances().get(i);
      if (stoppedLogs.containsKey(node.nodeKey() + i)) {
        return "its log has no majority: the servers "
            + findDownServers(instance.replicas())
            + " are down";
      }
      if (downServers.contains(instance.primary())) {
        return "its primary " + instance.primary() + " is down";
      }
    }
    for (SliceItem.Location log : node.inputLogs()) {
      if (stoppedLogs.containsKey(log.logId())) {
        return "it reads " + stoppedLogs.get(log.logId()) + ", whose log has no majority";
      }
      if (downServers.contains(log.primary())) {
        return "it reads a log whose primary " + log.primary() + " is down";
      }
    }
    return null;
  }

  private List<String> findDownServers(List<String> servers) {
    return servers.stream().filter(downServers::contains).sorted().toList();
  }

  /** The problem is an error if the ingestor accepts nothing else. */
  private @Nullable Problem findRejections(NodePlacement node, JsonNode status) {
    List<Inspector.Rejections> entries =
        node.removed() ? List.of() : rejectionsByIngestor.get(node.nodeId());
    if (entries == null || entries.isEmpty()) {
      return null;
    }
    boolean isError =
        status.path("inputRecordsPerSecond").asLong() == 0
            && entries.stream().allMatch(entry -> entry.consecutiveCount() > 0)
            && entries.stream().mapToLong(Inspector.Rejections::consecutiveCount).sum()
                >= MIN_REJECTION_COUNT;
    return new Problem(
        isError,
        "rejecting",
        "It has %srejected %d recent request(s) as invalid%s"
            .formatted(
                isError ? "stopped accepting records, and " : "",
                entries.stream().mapToLong(Inspector.Rejections::count).sum(),
                mayReadRecords.test(NodeIds.getPipeline(node.nodeId()))
                    ? ": " + entries.getFirst().error()
                    : ""));
  }

  private @Nullable Problem findSilence(NodePlacement node, JsonNode status, boolean isError) {
    if (node.kind() != NodeKind.JUNCTION || holdsRecords(node)) {
      return null;
    }
    long inputCount = status.path("inputRecordsSinceOutput").asLong();
    // Dropped records can come in runs, which the ratio of outputs to inputs does not predict.
    if (inputCount <= 2 * sumBaselines(node, Inspector.Baseline::longestGapCount)
        || sumBaselines(node, baseline -> baseline.hasRecentOutput() ? 1 : 0) > 0) {
      return null;
    }
    long failureCount =
        sample.listTasksSinceOutput(node).stream()
            .mapToLong(task ->
                task.failureCount()
                    - (task.baseline() == null ? 0 : task.baseline().failureCount()))
            .sum();
    return new Problem(
        isError,
        "no output",
        failureCount > 0 && failureCount < inputCount
            ? "It drops every record that does not fail: no output for the last %d records, of which %d failed"
                .formatted(inputCount, failureCount)
            : "It %s every record: no output for the last %d records"
                .formatted(failureCount > 0 ? "fails on" : "drops", inputCount));
  }

  private long sumBaselines(NodePlacement node, ToLongFunction<Inspector.Baseline> getCount) {
    return sample.listTasks(node).stream()
        .flatMap(task -> Stream.ofNullable(task.baseline()))
        .mapToLong(getCount)
        .sum();
  }

  /** Returns whether the junction has open windows, whose records are not dropped. */
  private boolean holdsRecords(NodePlacement node) {
    List<TableUsage> tables = sample.sumTables(node);
    return tables != null && tables.stream().anyMatch(table -> !table.openWindowCounts().isEmpty());
  }
}
