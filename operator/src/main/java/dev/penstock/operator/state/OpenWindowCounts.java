package dev.penstock.operator.state;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Counts a table's open windows by the partition that they come from. It reads the header that
 * every value of a window table starts with: a version byte, the number of windows, a byte of
 * flags, two longs, and the id of a partition. One thread writes, and any may read.
 */
public final class OpenWindowCounts {
  /** The flag of a value whose windows all come from the partition in its header. */
  public static final int SINGLE_PARTITION_FLAG = 2;

  /** Stands for the partition of a key whose windows come from several. */
  public static final long SEVERAL_PARTITIONS = 0;

  private final Map<Long, AtomicLong> counts = new ConcurrentHashMap<>();

  // Consecutive writes mostly belong to one partition.
  private long lastPartitionId = -1;
  private AtomicLong lastCount = new AtomicLong();

  /** Adds the windows of the value at {@code offset} if {@code sign} is 1, or subtracts them. */
  void addWindows(UnsafeBuffer page, int offset, int sign) {
    long windowCount = readVarint(page, offset + 1);
    int flagsOffset = offset + 2;
    while (page.getByte(flagsOffset - 1) < 0) {
      flagsOffset++;
    }
    long partitionId =
        (page.getByte(flagsOffset) & SINGLE_PARTITION_FLAG) == 0
            ? SEVERAL_PARTITIONS
            : readVarint(page, flagsOffset + 1 + 2 * Long.BYTES);
    if (partitionId != lastPartitionId) {
      if (lastCount.getPlain() == 0) {
        counts.remove(lastPartitionId);
      }
      lastPartitionId = partitionId;
      lastCount = counts.computeIfAbsent(partitionId, _ -> new AtomicLong());
    }
    lastCount.setRelease(lastCount.getPlain() + sign * windowCount);
  }

  Map<Long, Long> copyCounts() {
    Map<Long, Long> copy = new HashMap<>();
    counts.forEach((partitionId, count) -> copy.put(partitionId, count.get()));
    return copy;
  }

  private static long readVarint(UnsafeBuffer page, int offset) {
    long value = 0;
    for (int i = 0; ; i++) {
      byte next = page.getByte(offset + i);
      value |= (next & 0x7FL) << (7 * i);
      if (next >= 0) {
        return value;
      }
    }
  }
}
