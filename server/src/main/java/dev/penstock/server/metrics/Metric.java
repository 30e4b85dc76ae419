package dev.penstock.server.metrics;

/** The columns of a {@link MetricTable}. Their indexes are stored and exchanged. */
enum Metric {
  INPUT_RATE(0, false),
  OUTPUT_RATE(1, false),
  FAILURE_RATE(2, false),
  BACKLOG_RECORDS(3, false),
  BACKLOG_AGE_SECONDS(4, true),
  /** The mean latency in seconds, multiplied by {@link #OUTPUT_RATE}. */
  WEIGHTED_LATENCY(5, false),
  MAX_LATENCY_SECONDS(6, true);

  private static final Metric[] ALL = values();
  static final int COUNT = ALL.length;

  final int index;
  private final boolean isMaximum;

  Metric(int index, boolean isMaximum) {
    this.index = index;
    this.isMaximum = isMaximum;
  }

  /** Combines {@code source} into {@code target}, by the sum or the maximum of each column. */
  static void mergeRow(float[] target, float[] source) {
    for (Metric metric : ALL) {
      int i = metric.index;
      target[i] = metric.isMaximum ? Math.max(target[i], source[i]) : target[i] + source[i];
    }
  }
}
