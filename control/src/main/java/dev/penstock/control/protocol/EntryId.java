package dev.penstock.control.protocol;

/**
 * Identifies an entry of the consensus log. A leader starts its sequence at a random number, so a
 * state that was restored from a backup reuses terms, but no ids.
 */
public record EntryId(long term, long sequence) {}
