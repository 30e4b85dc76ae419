package dev.penstock.slice;

/**
 * Identifies one segment of one flow on one partition.
 *
 * @param nodeKey for a key-partitioned node, the task id of one instance
 */
public record CursorKey(long nodeKey, long partitionId, long openRevision) {}
