package dev.penstock.bench.history;

import java.util.List;

/**
 * The delays that one server or load process has recorded. Times are on the coordinator's clock.
 *
 * @param pipelines those with a replica or a task on the server at the end of the run; empty for a
 *     load process, which takes part in all
 */
public record DelayHistory(
    String process, boolean isServer, List<String> pipelines, List<Delay> delays) {
  /** One delay, as {@code GET /v1/delays} reports it. */
  public record Delay(String stage, String subject, long startNanos, long endNanos) {}
}
