package dev.penstock.connectors.mqtt;

import java.util.Map;

/**
 * Counts the session losses that a removed source has found. Its connection creates an empty
 * session, which hides the loss from the next source. Both counts only rise, because a hand-over
 * keeps the greater of two positions. Not thread-safe.
 */
final class SessionLosses {
  private final String foundName;
  private final String reportedName;
  private final long foundCount;
  private long reportedCount;

  SessionLosses(MqttSource source, Map<String, Long> positions) {
    foundName = "mqtt-found-losses\n" + source.hashSession();
    reportedName = "mqtt-reported-losses\n" + source.hashSession();
    foundCount = positions.getOrDefault(foundName, 0L);
    reportedCount = positions.getOrDefault(reportedName, 0L);
  }

  boolean hasUnreportedLoss() {
    return foundCount > reportedCount;
  }

  /** Returns the positions that make the next source report a loss. */
  Map<String, Long> createLossPositions() {
    return Map.of(foundName, reportedCount + 1);
  }

  void markReported() {
    reportedCount = foundCount;
  }

  Map<String, Long> getReportedPositions() {
    return reportedCount == 0 ? Map.of() : Map.of(reportedName, reportedCount);
  }
}
