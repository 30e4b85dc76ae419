package dev.penstock.control.api;

import java.util.List;

/**
 * The control state of a backup.
 *
 * @param snapshot compressed
 * @param tableHashes the lookup tables that it refers to
 */
@SuppressWarnings("ArrayRecordComponent")
public record ArchivedState(byte[] snapshot, List<String> tableHashes) {}
