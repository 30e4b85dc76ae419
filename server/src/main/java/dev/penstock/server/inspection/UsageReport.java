package dev.penstock.server.inspection;

import dev.penstock.engine.api.Inspector;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What each pipeline and each shard has used between two samples of the cluster. */
public final class UsageReport {
  private static final class Totals {
    double shardCores;
    double workerCores;
    double throttledRatio;
    long stateBytes;
    long tableBytes;
    long waitingRequestCount;
  }

  private UsageReport() {}

  /** Adds {@code pipelines}, with only those in {@code names}, and {@code shards}. */
  public static void putUsage(
      ObjectNode document, Set<String> names, ClusterSample earlier, ClusterSample sample) {
    Map<String, Totals> totals = new TreeMap<>();
    names.forEach(name -> totals.put(name, new Totals()));
    ArrayNode shards = document.putArray("shards");
    Map<String, Inspector.ServerStatus> earlierStatuses = earlier.getStatuses();
    sample
        .getStatuses()
        .forEach((server, status) -> {
          Inspector.ShardLoad shard = status.shard();
          if (shard != null) {
            shards
                .addObject()
                .put("server", server)
                .put("utilization", roundValue(shard.utilization()))
                .put("longestCycleSeconds", shard.longestCycleNanos() / 1e9);
            shard
                .waitingRequestCounts()
                .forEach((name, count) ->
                    totals.getOrDefault(name, new Totals()).waitingRequestCount += count);
          }
          Inspector.ServerStatus before = earlierStatuses.get(server);
          if (before != null) {
            addPipelines(totals, before, status, sample.getSecondsSince(earlier, server));
          }
        });
    ArrayNode pipelines = document.putArray("pipelines");
    totals.forEach((name, total) ->
        pipelines
            .addObject()
            .put("name", name)
            .put("shardCores", roundValue(total.shardCores))
            .put("workerCores", roundValue(total.workerCores))
            .put("throttledRatio", roundValue(Math.min(1, total.throttledRatio)))
            .put("waitingRequests", total.waitingRequestCount)
            .put("stateBytes", total.stateBytes)
            .put("tableBytes", total.tableBytes));
  }

  private static void addPipelines(
      Map<String, Totals> totals,
      Inspector.ServerStatus before,
      Inspector.ServerStatus after,
      double seconds) {
    Map<String, Inspector.PipelineUsage> earlier =
        before.pipelines().stream()
            .collect(Collectors.toMap(Inspector.PipelineUsage::pipeline, usage -> usage));
    for (Inspector.PipelineUsage usage : after.pipelines()) {
      Totals total = totals.get(usage.pipeline());
      if (total != null) {
        Inspector.PipelineUsage start = earlier.getOrDefault(usage.pipeline(), usage);
        total.shardCores +=
            computeRatio(Inspector.PipelineUsage::shardNanos, start, usage, seconds);
        total.workerCores +=
            computeRatio(Inspector.PipelineUsage::workerNanos, start, usage, seconds);
        total.throttledRatio =
            Math.max(
                total.throttledRatio,
                computeRatio(Inspector.PipelineUsage::throttledNanos, start, usage, seconds));
        total.stateBytes += usage.stateBytes();
        total.tableBytes += usage.tableBytes();
      }
    }
  }

  private static double computeRatio(
      ToLongFunction<Inspector.PipelineUsage> counter,
      Inspector.PipelineUsage start,
      Inspector.PipelineUsage end,
      double seconds) {
    return Math.max(0, counter.applyAsLong(end) - counter.applyAsLong(start)) / 1e9 / seconds;
  }

  private static double roundValue(double value) {
    return Math.round(value * 1000) / 1000.0;
  }
}
