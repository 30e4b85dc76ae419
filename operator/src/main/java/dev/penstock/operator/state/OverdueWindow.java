package dev.penstock.operator.state;

/**
 * A window that has waited for longer than its {@code idleTimeout}, for the node's status.
 *
 * @param streamRevision the stream's revision when the wait was last seen
 */
@SuppressWarnings("ArrayRecordComponent")
public record OverdueWindow(byte[] key, long streamRevision, String description) {}
