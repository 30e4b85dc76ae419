package dev.penstock.slice;

/** Identifies one segment of one flow on one partition. */
public record CursorKey(long nodeKey, long partitionId, long openRevision) {}
