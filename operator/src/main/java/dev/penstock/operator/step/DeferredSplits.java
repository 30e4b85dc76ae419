package dev.penstock.operator.step;

import com.google.common.primitives.Longs;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.OpenWindowCounts;
import dev.penstock.operator.state.StateTable;
import org.jspecify.annotations.Nullable;

/**
 * For each partition, the latest revision that has split its windows without emitting them. A key's
 * entry holds the revision that it was written under, so a lower one shows that its windows are
 * split. The revisions are the times of entries in the horizon table. Valid for one batch.
 */
final class DeferredSplits {
  /** Fewer open keys are emitted at the barrier, which takes about 10 ms. */
  static final int MIN_OPEN_KEY_COUNT = 8192;

  private final @Nullable StateTable table;
  private long cachedPartitionId = -1;
  private long cachedRevision;

  DeferredSplits(StateDeclaration declaration, Junction.StateContext state) {
    this(declaration.findHorizonTable(state));
  }

  DeferredSplits(@Nullable StateTable horizonTable) {
    table = horizonTable;
  }

  /** Splits the windows of the partition's keys, and of those that several partitions supply. */
  static void addSplit(
      StateDeclaration declaration, Junction.StateContext state, long partitionId, long revision) {
    StateTable table = declaration.openHorizonTable(state);
    for (long id : new long[] {partitionId, OpenWindowCounts.SEVERAL_PARTITIONS}) {
      byte[] key = Longs.toByteArray(id);
      int address = table.findAddress(key);
      if (address == StateTable.ABSENT || table.getTimeNanos(address) < revision) {
        table.putEntry(address, key, revision, new ByteWriter(0));
      }
    }
  }

  /** Returns the latest revision that has split the windows of {@code entry}'s partition, or 0. */
  long getRevision(KeyWindows entry) {
    long partitionId =
        entry.singlePartition ? entry.partitionId : OpenWindowCounts.SEVERAL_PARTITIONS;
    if (table != null && partitionId != cachedPartitionId) {
      int address = table.findAddress(Longs.toByteArray(partitionId));
      cachedPartitionId = partitionId;
      cachedRevision = address == StateTable.ABSENT ? 0 : table.getTimeNanos(address);
    }
    return cachedRevision;
  }
}
