package dev.penstock.server.metrics;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.penstock.engine.api.NodeActivity;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Converts a shard's activity to the message that the control servers store. */
final class ShardSamples {
  private static final float[] IDLE_ROW = new float[Metric.COUNT];

  private ShardSamples() {}

  static long computeSeriesKey(String nodeId) {
    return Hashing.farmHashFingerprint64().hashString(nodeId, StandardCharsets.UTF_8).asLong();
  }

  /** {@code elapsedSeconds} is the time in which the counts of {@code activities} accrued. */
  static MetricsMessage.ShardSample createSample(
      long epochSeconds, double elapsedSeconds, List<NodeActivity> activities) {
    Map<Long, Long> seriesKeys = new LinkedHashMap<>();
    MetricTable table = new MetricTable();
    for (NodeActivity activity : activities) {
      String nodeId = activity.nodeId();
      if (nodeId != null) {
        seriesKeys.computeIfAbsent(activity.nodeKey(), _ -> computeSeriesKey(nodeId));
      }
      float[] row = new float[Metric.COUNT];
      row[Metric.INPUT_RATE.index] = (float) (activity.inputCount() / elapsedSeconds);
      row[Metric.OUTPUT_RATE.index] = (float) (activity.outputCount() / elapsedSeconds);
      row[Metric.FAILURE_RATE.index] = (float) (activity.failureCount() / elapsedSeconds);
      row[Metric.BACKLOG_RECORDS.index] = (float) activity.backlogRecordCount();
      row[Metric.BACKLOG_AGE_SECONDS.index] = (float) (activity.backlogAgeNanos() / 1e9);
      row[Metric.WEIGHTED_LATENCY.index] = (float) (activity.latencySumSeconds() / elapsedSeconds);
      row[Metric.MAX_LATENCY_SECONDS.index] = (float) (activity.maxLatencyNanos() / 1e9);
      if (!Arrays.equals(row, IDLE_ROW)) {
        table.addRow(activity.nodeKey(), row);
      }
    }
    return new MetricsMessage.ShardSample(
        epochSeconds,
        Longs.toArray(seriesKeys.keySet()),
        Longs.toArray(seriesKeys.values()),
        table.encodeRows());
  }
}
