package dev.penstock.server.metrics;

import java.util.List;

/** The protocol of the metrics history. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface MetricsMessage {
  /**
   * One shard's activity in the interval that starts at {@code epochSeconds}.
   *
   * @param seriesKeys parallel to {@code nodeKeys}: the hash of each node's id
   * @param rows a {@link MetricTable} by node key, without idle nodes
   */
  record ShardSample(long epochSeconds, long[] nodeKeys, long[] seriesKeys, byte[] rows)
      implements MetricsMessage {}

  /** Asks a control server for a {@link SeriesAnswer}. */
  record SeriesQuery(long requestId, long seriesKey, int stepSeconds, long fromSeconds)
      implements MetricsMessage {}

  /** One node's points, oldest first. */
  record SeriesAnswer(long requestId, List<SeriesPoint> points) implements MetricsMessage {}
}
