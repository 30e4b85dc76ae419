package dev.penstock.log.storage;

/** Consecutive entries of one generation. Part of the disk and wire formats. */
public record EntryRange(long generation, long firstOffset, long endOffset) {}
