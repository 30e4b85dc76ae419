package dev.penstock.server.metrics;

/** The resolutions at which the history is stored. */
enum Resolution {
  /** Its step is the sampling interval. */
  FINE(10, 3600),
  COARSE(120, MetricsHistory.MAX_RANGE_SECONDS);

  final int stepSeconds;
  final int retentionSeconds;

  Resolution(int stepSeconds, int retentionSeconds) {
    this.stepSeconds = stepSeconds;
    this.retentionSeconds = retentionSeconds;
  }

  /** Returns the start of the step that contains {@code epochSeconds}. */
  long alignTime(long epochSeconds) {
    return epochSeconds - Math.floorMod(epochSeconds, stepSeconds);
  }
}
