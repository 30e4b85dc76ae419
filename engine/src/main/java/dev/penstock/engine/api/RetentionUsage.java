package dev.penstock.engine.api;

/**
 * What one replica of an ingestor's partition retains.
 *
 * @param retentionNanos the ingestor's {@code retention}, or -1 without one
 * @param reachNanos the age of the oldest entry from which the replica has all; 0 if it has none
 * @param isComplete whether the partition has no record before that entry
 * @param sizeBytes the files that only retention keeps
 * @param capacityBytes the server's space for all ingestors with a {@code retention}
 * @param storedRatio the bytes on disk for one byte of entries; 0 before the first file
 * @param isEvicted whether entries within the {@code retention} were dropped for lack of space
 * @param isBackfilling whether the replica is still copying entries from its peers
 */
public record RetentionUsage(
    long logId,
    String nodeId,
    long retentionNanos,
    long reachNanos,
    boolean isComplete,
    long sizeBytes,
    long capacityBytes,
    double storedRatio,
    boolean isEvicted,
    boolean isBackfilling) {}
