package dev.penstock.log;

/**
 * The entries of one log that a backup holds: {@code [startOffset, endOffset)}. Replaying them
 * gives the log's state.
 *
 * @param generation the generation that was serving
 */
public record LogCut(long logId, long generation, long startOffset, long endOffset) {}
