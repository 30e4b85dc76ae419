package dev.penstock.server.backup;

import dev.penstock.core.data.Origin;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.state.LogState;
import java.util.List;
import java.util.random.RandomGenerator;

/** Follows the entries of an ingestor's partition to its last record number. */
final class PartitionHead {
  /** A cluster that was never restored takes its numbers from the clock, and stays below this. */
  private static final long FIRST_RESTORED_NUMBER = 1L << 62;

  /** A restored cluster would need thousands of failovers to cover this distance. */
  private static final long MIN_JUMP = 1L << 53;

  /** The random part of a jump is at most this fraction of the numbers that are left. */
  private static final int JUMP_DIVISOR = 8;

  private final long partitionId;
  private StateUpdate.StreamState stream;

  PartitionHead(long partitionId) {
    this.partitionId = partitionId;
    stream = new LogState().getStream(partitionId);
  }

  void readEntry(byte[] payload) {
    if (EntryFormat.readPartitionId(payload) == partitionId) {
      stream = stream.withHead(EntryFormat.readHeader(payload).mark());
    }
    for (StateUpdate update : EntryFormat.readUpdates(payload)) {
      if (update instanceof StateUpdate.StreamState latest && latest.partitionId() == partitionId) {
        stream = latest;
      }
    }
  }

  String getNextRecordId() {
    return Origin.getIdPrefix(partitionId) + stream.head().nextRecordNumber();
  }

  long getRecordCount() {
    return stream.head().getRecordCount();
  }

  /**
   * Returns an entry after which the partition's record numbers differ from those of the original
   * cluster, which may still run, and from those of other restores of the same backup.
   */
  byte[] createNumberJump(long generation, RandomGenerator random) {
    Mark head = stream.head();
    long base = Math.max(FIRST_RESTORED_NUMBER, head.nextRecordNumber());
    long range = (Long.MAX_VALUE - base) / JUMP_DIVISOR;
    long number = base + Math.min(MIN_JUMP, range) + random.nextLong(range);
    Mark jumped =
        new Mark(
            head.position(),
            head.nextOffset(),
            number,
            head.byteCount(),
            head.ingestTimeNanos(),
            number - head.getRecordCount());
    return EntryFormat.encode(generation, List.of(stream.withHead(jumped)));
  }
}
