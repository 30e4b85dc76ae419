package dev.penstock.server.metrics;

import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/** Reads the recent rates, backlogs and latencies of nodes. Thread-safe. */
public interface MetricsHistory {
  int MAX_RANGE_SECONDS = 24 * 3600;

  /** Returns the document of the last {@code rangeSeconds}. Fails if no control server answers. */
  CompletableFuture<ObjectNode> readSeries(String nodeId, long rangeSeconds);
}
