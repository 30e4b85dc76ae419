package dev.penstock.bench.history;

import org.jspecify.annotations.Nullable;

/**
 * The life of one costly pipeline, from its creation until the cluster has released it.
 *
 * @param outcome of its last costly change
 * @param detail the reason of a refusal, and any other error that the API returned
 * @param recordCount the records that its ingestor acknowledged
 * @param undoNanos how long its revert or deletion took to be active; null if it never was
 * @param releaseNanos how long its nodes remained after the deletion; null if they still remain
 */
public record Episode(
    String kind,
    String pipeline,
    String parameters,
    ControlHistory.Outcome outcome,
    String detail,
    long recordCount,
    long startNanos,
    long endNanos,
    @Nullable Long undoNanos,
    @Nullable Long releaseNanos) {
  public String describeResult() {
    return "%s, outcome=%s, recordCount=%d, undoTime=%s, releaseTime=%s%s"
        .formatted(
            parameters,
            outcome,
            recordCount,
            formatSeconds(undoNanos),
            formatSeconds(releaseNanos),
            detail.isEmpty() ? "" : ", detail=" + detail);
  }

  private static String formatSeconds(@Nullable Long nanos) {
    return nanos == null ? "never" : "%.1fs".formatted(nanos / 1e9);
  }
}
