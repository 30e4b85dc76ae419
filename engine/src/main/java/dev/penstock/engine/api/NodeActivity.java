package dev.penstock.engine.api;

import org.jspecify.annotations.Nullable;

/**
 * What one task or log contributes to a node's metrics. The counts and latencies are those since
 * the previous sample.
 *
 * @param nodeId null for a backlog in an input log, which knows its consumers only by key
 * @param latencySumSeconds the sum, over delivered records, of the time from ingest to delivery
 */
public record NodeActivity(
    long nodeKey,
    @Nullable String nodeId,
    long inputCount,
    long outputCount,
    long failureCount,
    double latencySumSeconds,
    long maxLatencyNanos,
    long backlogRecordCount,
    long backlogAgeNanos) {}
