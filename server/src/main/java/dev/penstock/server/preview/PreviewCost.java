package dev.penstock.server.preview;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.data.Records;
import dev.penstock.engine.api.Inspector;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RecordMerger;
import dev.penstock.operator.WorkMeter;
import dev.penstock.server.inspection.ClusterSample;
import dev.penstock.server.response.Documents;
import dev.penstock.slice.SliceItem;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Measures what a candidate's steps cost on recent records, and compares that with the rate at
 * which records arrive. Confined to one thread.
 */
final class PreviewCost {
  /** Below this cost of a record, ingestion limits the rate before the steps do. */
  private static final double MIN_RELEVANT_NANOS = 5000;

  /** A candidate is refused only if it costs this many times as much as the current graph. */
  private static final double MIN_INCREASE_FACTOR = 1.2;

  /**
   * Code that is not compiled yet is slow, so the time counts only up to this multiple of the
   * estimate.
   */
  private static final int MAX_NANOS_PER_COST = 2;

  /** A longer evaluation has mostly run compiled code, so all of its time counts. */
  private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long RATE_INTERVAL_MILLIS = 250;
  private static final long RECENT_SECONDS = 60;

  /** An evaluation of sampled records. */
  interface Evaluation<T> {
    T evaluateSample() throws TimeoutException;
  }

  /**
   * The result of an evaluation, which is null if it reached a limit, and its time for each record
   * that it started.
   */
  record Measured<T>(@Nullable T result, double nanosPerRecord) {}

  private final Inspector inspector;
  private final long deadlineNanos;
  private final ArrayNode costs = Documents.createObject().arrayNode();
  private final ArrayNode refusals = costs.arrayNode();

  private long startedRecordCount;

  PreviewCost(Inspector inspector, long deadlineNanos) {
    this.inspector = inspector;
    this.deadlineNanos = deadlineNanos;
  }

  /** Runs {@code evaluation}, and stops it at the deadline, also inside a record. */
  <T> Measured<T> measureEvaluation(Evaluation<T> evaluation) {
    startedRecordCount = 0;
    long startNanos = System.nanoTime();
    WorkMeter meter = new WorkMeter(_ -> System.nanoTime() - deadlineNanos > 0);
    T result;
    try {
      result =
          meter.<@Nullable T>runMetered(() -> {
            try {
              return evaluation.evaluateSample();
            } catch (TimeoutException _) {
              return null;
            }
          });
    } catch (WorkMeter.StoppedException _) {
      result = null;
    }
    long elapsedNanos = System.nanoTime() - startNanos;
    long nanos =
        elapsedNanos > WARM_UP_NANOS
            ? elapsedNanos
            : Math.min(elapsedNanos, MAX_NANOS_PER_COST * meter.getCost());
    return new Measured<>(result, (double) nanos / Math.max(1, startedRecordCount));
  }

  /**
   * Passes {@code records} to the running evaluation, in parts no larger than all earlier ones
   * together. If it is stopped, it has then finished at least half of the records that it started.
   */
  void evaluateRecords(Records records, Consumer<Records> evaluation) {
    Junction.Output all = new Junction.Output(records, null, List.of());
    for (int from = 0, to; from < records.getRowCount(); from = to) {
      to = (int) Math.min(records.getRowCount(), from + Math.max(1, startedRecordCount));
      startedRecordCount += to - from;
      evaluation.accept(RecordMerger.selectRange(all, from, to, 0).records());
    }
  }

  /**
   * Adds the costs of one ingestor's {@code sample}. That of an unfinished evaluation is a lower
   * bound.
   */
  void addCosts(FlowGraph current, List<Records> sample, Measured<?> before, Measured<?> after) {
    if (sample.isEmpty()) {
      return;
    }
    String nodeId = current.getIngestor().nodeId();
    double nanosPerRecord = after.nanosPerRecord();
    ObjectNode entry =
        costs
            .addObject()
            .put("node", nodeId)
            .put("beforeSecondsPerRecord", before.nanosPerRecord() / 1e9)
            .put("afterSecondsPerRecord", nanosPerRecord / 1e9);
    if (nanosPerRecord < MIN_RELEVANT_NANOS
        || nanosPerRecord < MIN_INCREASE_FACTOR * before.nanosPerRecord()) {
      return;
    }
    List<SliceItem.Location> partitions = current.getLogs(current.getIngestor().nodeKey());
    double rate = Math.max(measureRate(partitions), computeRecentRate(sample));
    double coreCount = rate * nanosPerRecord / 1e9;
    entry.put("recordsPerSecond", rate).put("requiredCores", coreCount);
    // The records of one partition are evaluated in order.
    if (coreCount > partitions.size()) {
      refusals.add(
          String.format(
              Locale.ROOT,
              "The steps behind %s could not keep up: %.3f ms for each of %.1f records a second needs %.1f cores, and its partitions can use %d",
              nodeId,
              nanosPerRecord / 1e6,
              rate,
              coreCount,
              partitions.size()));
    }
  }

  /** Adds the property {@code costs}, and extends {@code refusals}. */
  void putResults(ObjectNode document) {
    document.set("costs", costs).withArrayProperty("refusals").addAll(refusals);
  }

  private double measureRate(List<SliceItem.Location> partitions) {
    ClusterSample earlier = sampleServers(partitions);
    awaitResult(
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, RATE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
    ClusterSample later = sampleServers(partitions);
    double rate = 0;
    for (SliceItem.Location partition : partitions) {
      Inspector.LogUsage start = earlier.findLog(partition.primary(), partition.logId());
      Inspector.LogUsage end = later.findLog(partition.primary(), partition.logId());
      if (start != null && end != null) {
        rate +=
            (end.recordCount() - start.recordCount())
                / later.getSecondsSince(earlier, partition.primary());
      }
    }
    return rate;
  }

  private ClusterSample sampleServers(List<SliceItem.Location> partitions) {
    return new ClusterSample(
        inspector, partitions.stream().map(SliceItem.Location::primary), List.of());
  }

  /** Covers a source that sends too seldom for {@link #measureRate}. */
  private static double computeRecentRate(List<Records> sample) {
    long startNanos =
        TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis())
            - TimeUnit.SECONDS.toNanos(RECENT_SECONDS);
    return (double)
            sample.stream()
                .filter(records -> records.origin().ingestTimeNanos() > startNanos)
                .mapToLong(Records::getRowCount)
                .sum()
        / RECENT_SECONDS;
  }
}
