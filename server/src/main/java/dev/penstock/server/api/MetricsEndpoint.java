package dev.penstock.server.api;

import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.RetentionUsage;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.Futures;
import dev.penstock.runtime.system.ResidentMemory;
import io.netty.util.internal.PlatformDependent;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleBinaryOperator;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** This server's own metrics in the Prometheus text format. It needs no control majority. */
final class MetricsEndpoint {
  /** Nodes beyond this number share the label {@code node="other"}. */
  static final int MAX_NODE_LABEL_COUNT = 1000;

  private final String serverName;
  private final ControlClient control;
  private final Inspector inspector;
  private final Map<RequestLabels, LongAdder> requestCounts = new ConcurrentHashMap<>();

  private record RequestLabels(String method, String path, int status) {}

  MetricsEndpoint(String serverName, ControlClient control, Inspector inspector) {
    this.serverName = serverName;
    this.control = control;
    this.inspector = inspector;
  }

  void countRequest(Endpoint endpoint, int status) {
    requestCounts
        .computeIfAbsent(
            new RequestLabels(endpoint.method().name(), endpoint.path(), status),
            _ -> new LongAdder())
        .increment();
  }

  void getMetrics(Call call) {
    StringBuilder text = new StringBuilder();
    appendProcessMetrics(text);
    Map<String, Double> requests = new TreeMap<>();
    requestCounts.forEach((labels, count) ->
        requests.put(
            "{method=\"%s\",path=\"%s\",status=\"%d\"}"
                .formatted(labels.method(), labels.path(), labels.status()),
            count.doubleValue()));
    appendFamily(text, "penstock_http_requests_total", "Requests to the HTTP API.", requests);
    appendFamily(
        text,
        "penstock_server_slow",
        "1 for each server that is too slow to hold primaries, reported by the leader.",
        readSlowServers());
    ServerInfo server = control.findServer(serverName);
    if (server != null && server.data()) {
      Inspector.ServerStatus status =
          Futures.awaitResult(inspector.getStatus(serverName, null, List.of()));
      appendTaskMetrics(new NodeMetrics<>(text, status.tasks(), Inspector.TaskStatus::nodeId));
      appendPipelineMetrics(text, status);
      appendRetentionMetrics(new NodeMetrics<>(text, status.retentions(), RetentionUsage::nodeId));
      appendLogMetrics(
          new NodeMetrics<>(
              text, status.logs(), log -> log.nodeId().isEmpty() ? "dead-letters" : log.nodeId()));
      new NodeMetrics<>(
              text,
              status.logs().stream()
                  .flatMap(log -> log.letterCountsByNode().entrySet().stream())
                  .toList(),
              Map.Entry::getKey)
          .append(
              "penstock_node_dead_letters",
              "Stored dead letters, reported by the primary of their log.",
              Map.Entry::getValue,
              Double::sum);
    }
    call.context().contentType("text/plain; version=0.0.4; charset=utf-8").result(text.toString());
  }

  /** Is empty on a server that is not the leader, or that loses the leadership meanwhile. */
  private Map<String, Double> readSlowServers() {
    if (!serverName.equals(control.getLeader())) {
      return Map.of();
    }
    Map<String, Double> samples = new TreeMap<>();
    List<ClusterView.Server> servers =
        control
            .getCluster()
            .thenApply(ClusterView::servers)
            .orTimeout(1, TimeUnit.SECONDS)
            .exceptionally(_ -> List.of())
            .join();
    for (ClusterView.Server server : servers) {
      if (server.slowness() != null) {
        samples.put(
            "{server=\"%s\",cause=\"%s\"}"
                .formatted(server.info().name(), Documents.formatEnum(server.slowness().cause())),
            1.0);
      }
    }
    return samples;
  }

  private void appendProcessMetrics(StringBuilder text) {
    String leader = control.getLeader();
    Runtime runtime = Runtime.getRuntime();
    appendValue(
        text,
        "penstock_ready",
        "1 once this server has joined the cluster.",
        control.isReady() ? 1 : 0);
    appendValue(
        text,
        "penstock_has_leader",
        "1 while this server reaches a leader.",
        leader == null ? 0 : 1);
    appendValue(
        text,
        "penstock_is_leader",
        "1 while this server is the leader.",
        serverName.equals(leader) ? 1 : 0);
    appendValue(
        text,
        "penstock_heap_used_bytes",
        "Used heap memory.",
        (double) (runtime.totalMemory() - runtime.freeMemory()));
    appendValue(text, "penstock_heap_max_bytes", "The heap's limit.", (double) runtime.maxMemory());
    appendValue(
        text,
        "penstock_direct_memory_bytes",
        "Memory of direct buffers.",
        (double) Math.max(0, PlatformDependent.usedDirectMemory())
            + ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(pool -> pool.getName().equals("direct"))
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum());
    appendValue(
        text,
        "penstock_gc_seconds_total",
        "Time in garbage collections.",
        ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(collector -> Math.max(0, collector.getCollectionTime()))
                .sum()
            / 1e3);
    appendValue(
        text,
        "process_cpu_seconds_total",
        "CPU time of this process.",
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3);
ResidentMemory.readBytes(ProcessHandle.current()).ifPresent(byteCount -> appendValue(text, "process_resident_memory_bytes", "Resident memory of this process.", (double) byteCount)); }

  private static void appendTaskMetrics(NodeMetrics<Inspector.TaskStatus> tasks) {
    tasks.append(
        "penstock_node_input_records_total",
        "Records that a node has read.",
        Inspector.TaskStatus::inputCount,
        Double::sum);
    tasks.append(
        "penstock_node_source_records_total",
        "Records of its streams that an emitter or log owner has passed, whether or not they reached it.",
        Inspector.TaskStatus::sourceCount,
        Double::sum);
    tasks.append(
        "penstock_node_revision",
        "The latest revision that had a node in scope.",
        Inspector.TaskStatus::revision,
        Math::max);
    tasks.append(
        "penstock_node_output_records_total",
        "Records that a node has output.",
        Inspector.TaskStatus::outputCount,
        Double::sum);
    tasks.append(
        "penstock_node_failed_records_total",
        "Records sent to the dead-letter log.",
        Inspector.TaskStatus::failureCount,
        Double::sum);
    tasks.append(
        "penstock_node_duplicates_total",
        "Messages and readings that a source has dropped as repetitions.",
        Inspector.TaskStatus::duplicateCount,
        Double::sum);
    tasks.append(
        "penstock_node_reordered_records_total",
        "Records that a sort has passed on after a newer one of their key.",
        Inspector.TaskStatus::reorderedCount,
        Double::sum);
    tasks.append(
        "penstock_node_warning",
        "1 while a node warns of a risk or loss at an external system.",
        task -> task.warning() == null ? 0 : 1,
        Math::max);
    tasks.append(
        "penstock_node_error",
        "1 while a node reports an error.",
        task -> task.error() == null ? 0 : 1,
        Math::max);
  }

  private static void appendPipelineMetrics(StringBuilder text, Inspector.ServerStatus status) {
    NodeMetrics<Inspector.PipelineUsage> pipelines =
        new NodeMetrics<>(text, "pipeline", status.pipelines(), Inspector.PipelineUsage::pipeline);
    pipelines.append(
        "penstock_pipeline_shard_seconds_total",
        "Time of a pipeline's tasks on the shard.",
        usage -> usage.shardNanos() / 1e9,
        Double::sum);
    pipelines.append(
        "penstock_pipeline_worker_seconds_total",
        "Time of a pipeline's steps on workers.",
        usage -> usage.workerNanos() / 1e9,
        Double::sum);
    pipelines.append(
        "penstock_pipeline_throttled_seconds_total",
        "Time that a pipeline's unfinished work has waited for its turn.",
        usage -> usage.throttledNanos() / 1e9,
        Double::sum);
    pipelines.append(
        "penstock_pipeline_state_bytes",
        "Keyed state of a pipeline's primaries.",
        Inspector.PipelineUsage::stateBytes,
        Double::sum);
    pipelines.append(
        "penstock_pipeline_table_bytes",
        "A pipeline's loaded lookup tables.",
        Inspector.PipelineUsage::tableBytes,
        Double::sum);
    Inspector.ShardLoad shard = status.shard();
    if (shard != null) {
      new NodeMetrics<>(
              text,
              "pipeline",
              List.copyOf(shard.waitingRequestCounts().entrySet()),
              Map.Entry::getKey)
          .append(
              "penstock_pipeline_waiting_requests",
              "Requests that wait for admission.",
              Map.Entry::getValue,
              Double::sum);
      appendValue(
          text,
          "penstock_shard_utilization",
          "The share of time that the shard works.",
          shard.utilization());
      appendValue(
          text,
          "penstock_shard_longest_cycle_seconds",
          "The shard's longest recent work without reading its sockets.",
          shard.longestCycleNanos() / 1e9);
    }
  }

  private static void appendRetentionMetrics(NodeMetrics<RetentionUsage> replicas) {
    replicas.append(
        "penstock_retention_reach_seconds",
        "How far back the shortest of an ingestor's replicas here reaches.",
        usage -> usage.reachNanos() / 1e9,
        // A partition without entries has no reach.
        (first, second) -> first == 0 || second == 0 ? first + second : Math.min(first, second));
    replicas.append(
        "penstock_retention_bytes",
        "Disk space of an ingestor's delivered records.",
        RetentionUsage::sizeBytes,
        Double::sum);
    replicas.append(
        "penstock_retention_evicted",
        "1 while records within an ingestor's retention are missing for lack of space.",
        usage -> usage.isEvicted() ? 1 : 0,
        Math::max);
    replicas.append(
        "penstock_retention_backfilling",
        "1 while a replica copies delivered records from its peers.",
        usage -> usage.isBackfilling() ? 1 : 0,
        Math::max);
  }

  private static void appendLogMetrics(NodeMetrics<Inspector.LogUsage> logs) {
    logs.append(
        "penstock_log_records_total",
        "Records appended to a node's logs.",
        Inspector.LogUsage::recordCount,
        Double::sum);
    logs.append(
        "penstock_log_backlog_bytes",
        "Bytes that the slowest consumers pin.",
        Inspector.LogUsage::backlogBytes,
        Double::sum);
    logs.append(
        "penstock_log_backlog_ratio",
        "The fullest log's backlog divided by its limit.",
        log -> log.backlogBytes() / (double) Math.max(1, log.maxBacklogBytes()),
        Math::max);
    logs.append(
        "penstock_log_backlog_age_seconds",
        "The age of the oldest unfinished record.",
        log -> log.backlogs().stream().mapToLong(Inspector.Backlog::ageNanos).max().orElse(0) / 1e9,
        Math::max);
  }

  /**
   * Writes metrics with one sample per node or pipeline, whose names need no escaping as labels.
   */
  private record NodeMetrics<T>(
      StringBuilder text, String label, List<T> items, Function<T, String> getNodeId) {
    NodeMetrics(StringBuilder text, List<T> items, Function<T, String> getNodeId) {
      this(text, "node", items, getNodeId);
    }

    void append(
        String name, String help, ToDoubleFunction<T> getValue, DoubleBinaryOperator combine) {
      Set<String> labelledIds =
          items.stream()
              .map(getNodeId)
              .distinct()
              .sorted()
              .limit(MAX_NODE_LABEL_COUNT)
              .collect(Collectors.toSet());
      Map<String, Double> samples = new TreeMap<>();
      for (T item : items) {
        String nodeId = getNodeId.apply(item);
        samples.merge(
            "{" + label + "=\"" + (labelledIds.contains(nodeId) ? nodeId : "other") + "\"}",
            getValue.applyAsDouble(item),
            combine::applyAsDouble);
      }
      appendFamily(text, name, help, samples);
    }
  }

  private static void appendValue(StringBuilder text, String name, String help, double value) {
    appendFamily(text, name, help, Map.of("", value));
  }

  private static void appendFamily(
      StringBuilder text, String name, String help, Map<String, Double> valuesByLabels) {
    text.append("# HELP ").append(name).append(' ').append(help).append('\n');
    text.append("# TYPE ").append(name).append(name.endsWith("_total") ? " counter\n" : " gauge\n");
    valuesByLabels.forEach(
        (labels, value) -> text.append(name).append(labels).append(' ').append(value).append('\n'));
  }
}
