package dev.penstock.log.storage;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Keeps the retained spill files of all logs within their budget. It evicts the oldest file of the
 * largest log of the largest group, so a small group keeps its entries. Used only on the event
 * loop.
 */
final class RetentionPool {
  /** Each file costs an inode, and about 300 bytes of heap. */
  private static final int MAX_FILE_COUNT = 1 << 17;

  /** Bounds one task of the event loop. The deletion of a file continues the eviction. */
  private static final int MAX_EVICTION_COUNT = 16;

  private final DiskBudget budget;
  private final Set<RetainedEntries> logs = new LinkedHashSet<>();
  private long sizeBytes;
  private int fileCount;

  RetentionPool(DiskBudget budget) {
    this.budget = budget;
  }

  boolean isInUse() {
    return fileCount > 0;
  }

  /** Call it after {@code log} has counted {@code file}. */
  void addFile(RetainedEntries log, SpillFile file) {
    logs.add(log);
    sizeBytes += file.getSize();
    fileCount++;
    budget.addReleasedBytes(file.getSize());
  }

  /** Call it after {@code log} has stopped counting {@code file}. */
  void removeFile(RetainedEntries log, SpillFile file) {
    sizeBytes -= file.getSize();
    fileCount--;
    if (log.getFileCount() == 0) {
      logs.remove(log);
    }
  }

  void evictExcess() {
    for (int count = 0; count < MAX_EVICTION_COUNT && isInUse(); count++) {
      if (sizeBytes > budget.getRetentionLimitBytes()) {
        findLargest(RetainedEntries::getSizeBytes).evictOldestFile();
      } else if (fileCount > MAX_FILE_COUNT) {
        findLargest(RetainedEntries::getFileCount).evictOldestFile();
      } else {
        return;
      }
    }
  }

  private RetainedEntries findLargest(ToLongFunction<RetainedEntries> getUsage) {
    Map<String, Long> usageByGroup = new LinkedHashMap<>();
    logs.forEach(log -> usageByGroup.merge(log.getGroup(), getUsage.applyAsLong(log), Long::sum));
    return Collections.max(
        logs,
        Comparator.<RetainedEntries>comparingLong(
                log -> usageByGroup.getOrDefault(log.getGroup(), 0L))
            .thenComparingLong(getUsage));
  }
}
