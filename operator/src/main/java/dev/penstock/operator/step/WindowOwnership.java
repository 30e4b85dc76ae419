package dev.penstock.operator.step;

import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.KeyPartitioning;
import dev.penstock.operator.state.StateTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a key's windows to the partition that has the key after a change of the partition count.
 */
public final class WindowOwnership {
  private WindowOwnership() {}

  /** Returns the window entry {@code value} as if all its records had come from one ingestor. */
  public static byte[] assignEntry(
      @Nullable StateTable horizonTable,
      byte[] key,
      byte[] value,
      long ingestorKey,
      int partitionCount) {
    // A deferred split is recorded under the former partition, so it must take effect here.
    KeyWindows entry =
        KeyWindows.decodeEntry(value, null, Long.MAX_VALUE, new DeferredSplits(horizonTable));
    long partitionId =
        ingestorKey + new KeyPartitioning(partitionCount, entry.fixedWidthKey).selectPartition(key);
    // A key without windows can be that of a former input. If partitions share keys later, this
    // one would emit the key's windows without ever supplying it, at its own revisions.
    if (!entry.windows.isEmpty()) {
      entry.partitionId = partitionId;
    }
    entry.singlePartition = true;
    KeyProgress progress = entry.progress;
    if (progress != null) {
      entry.progress = new KeyProgress(progress.firstNanos);
      for (KeyProgress.Source source : progress.sources) {
        entry.progress.advanceSource(partitionId, source.watermarkNanos, source.lastNanos);
      }
    }
    ByteWriter output = new ByteWriter(value.length + Long.BYTES);
    entry.writeEntry(output, new ByteWriter(0), List.of());
    return output.toByteArray();
  }
}
