package dev.penstock.operator.state;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Describes an input partition whose clock was behind when it was connected. The junction may have
 * evicted the state for the ingest times of its first records.
 *
 * @param untilNanos those ingest times end here
 * @param lagNanos by how much the clock was behind that of the change's commit
 */
public record ClockLag(long untilNanos, long lagNanos) {
  /** Differs from the lengths of the other keys in the table of {@link StreamHistory}. */
  private static final int KEY_BYTES = Long.BYTES + 2;

  public static @Nullable ClockLag find(StateStore store, long partitionId) {
    StateTable table = ((PagedStateStore) store).findTable(StreamHistory.TABLE_NAME);
    int address = table == null ? StateTable.ABSENT : table.findAddress(createKey(partitionId));
    if (table == null || address == StateTable.ABSENT) {
      return null;
    }
    ByteReader input = new ByteReader(table.readValue(address), 0);
    return new ClockLag(input.readLong(), input.readLong());
  }

  public void write(StateStore store, long partitionId) {
    ByteWriter output = new ByteWriter(2 * Long.BYTES);
    output.writeLong(untilNanos);
    output.writeLong(lagNanos);
    StateTable table = ((PagedStateStore) store).openTable(StreamHistory.TABLE_NAME);
    byte[] key = createKey(partitionId);
    table.putEntry(table.findAddress(key), key, 0, output);
  }

  private static byte[] createKey(long partitionId) {
    return ByteBuffer.allocate(KEY_BYTES).putLong(partitionId).array();
  }
}
