package dev.penstock.testing.simulator;

/**
 * Steps that hold a meter's readings before they are re-keyed for the windows of a {@link
 * RekeyGraph}. Each meter releases them at its own pace, so they leave out of order across meters.
 */
enum RekeyHolder {
  NONE("", 0),
  SORT("{'sort': {'time': 'time', 'lateness': '2s', 'idleTimeout': '1h'}}", 0),
  WINDOW(formatWindow("time"), 0),
  WINDOW_BY_LATER_TIME(formatWindow("windowEnd + duration(\\'6s\\')"), 8),
  WINDOW_BY_EARLIER_TIME(formatWindow("windowStart - duration(\\'8s\\')"), -8);

  final String steps;

  /** How far the steps move a reading's window. */
  final long shiftSeconds;

  RekeyHolder(String steps, long shiftSeconds) {
    this.steps = steps;
    this.shiftSeconds = shiftSeconds;
  }

  private static String formatWindow(String timeExpression) {
    return """
    {'window': {'time': 'time', 'size': '2s', 'idleTimeout': '1h', 'aggregates': {'mask': {'sum': 'mask'}}}},
    {'set': {'time': '%s'}}, {'drop': ['windowStart', 'windowEnd', 'recordCount', 'partial']}
    """
        .formatted(timeExpression);
  }
}
