package dev.penstock.log.storage;

import dev.penstock.runtime.Shard;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Expires the retained files of all logs, and keeps them within the space that backlogs leave. It
 * evicts the oldest file of the largest node of the largest pipeline. Used only on the event loop.
 */
final class RetentionPool {
  /** Bounds the files that one task of the event loop drops. Each deletion continues the work. */
  static final int MAX_DROP_COUNT = 16;

  /** Each file costs an inode, and about 200 bytes of heap. */
  private static final int MAX_FILE_COUNT = 1 << 17;

  /** Logs with a duration leave this fraction of the limit to best-effort logs. */
  private static final int BEST_EFFORT_DIVISOR = 8;

  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  final long startEpochNanos;

  private final LogStore store;
  private final long startMonotonicNanos;
  private final Shard.Account bestEffortAccount;
  private final Shard.Account durationAccount;
  private final Shard.Account fileAccount;

  /** The logs that have a file. */
  private final Set<RetainedEntries> logs = new LinkedHashSet<>();

  private boolean isCheckScheduled;

  RetentionPool(LogStore store) {
    this.store = store;
    bestEffortAccount = store.loop.getShard().openAccount("best-effort-bytes");
    durationAccount = store.loop.getShard().openAccount("duration-bytes");
    fileAccount = store.loop.getShard().openAccount("retained-files");
    startEpochNanos = store.loop.getEpochNanos();
    startMonotonicNanos = store.loop.getMonotonicNanos();
  }

  /** Returns the time for a new file. With {@link #getAgeNanos}, no clock step expires it early. */
  long getFileTimeNanos() {
    return Math.max(1, Math.max(store.loop.getEpochNanos(), getSteadyNanos()));
  }

  long getAgeNanos(long fileTimeNanos) {
    return Math.max(0, Math.min(store.loop.getEpochNanos(), getSteadyNanos()) - fileTimeNanos);
  }

  /** Returns the space that logs with a duration can count on, at the present backlogs. */
  long getCapacityBytes() {
    long limitBytes = Math.max(0, store.budget.getRetentionLimitBytes());
    return limitBytes - limitBytes / BEST_EFFORT_DIVISOR;
  }

  /** Returns whether entries that were evicted would stay if they were copied again. */
  boolean hasRoom() {
    return sumUsage(selectLogs(false), RetainedEntries::getSizeBytes)
                + store.budget.getMaxSegmentBytes()
            < durationAccount.getLimit(getCapacityBytes()) / 8 * 7
        && sumUsage(logs, RetainedEntries::getFileCount)
            < fileAccount.getLimit(MAX_FILE_COUNT) / 8 * 7;
  }

  void updateLog(RetainedEntries log) {
    if (log.getFileCount() == 0) {
      logs.remove(log);
    } else {
      logs.add(log);
      scheduleCheck();
    }
  }

  void evictExcess() {
    for (int count = 0; count < MAX_DROP_COUNT; count++) {
      RetainedEntries log = findLogToEvict();
      if (log == null) {
        return;
      }
      log.evictOldestFile();
    }
  }

  private @Nullable RetainedEntries findLogToEvict() {
    List<RetainedEntries> bestEffortLogs = selectLogs(true);
    long bestEffortBytes = sumUsage(bestEffortLogs, RetainedEntries::getSizeBytes);
    long limitBytes = Math.max(0, store.budget.getRetentionLimitBytes());
    bestEffortAccount.setUsage(bestEffortBytes);
    durationAccount.setUsage(sumUsage(logs, RetainedEntries::getSizeBytes) - bestEffortBytes);
    fileAccount.setUsage(sumUsage(logs, RetainedEntries::getFileCount));
    boolean isOverLimit =
        bestEffortAccount.getTotalUsage() + durationAccount.getTotalUsage() > limitBytes;
    long bestEffortLimitBytes =
        isOverLimit
            ? limitBytes / BEST_EFFORT_DIVISOR
            : Math.max(0, store.budget.getSpillLimitBytes() / 2);
    if (bestEffortBytes > bestEffortAccount.getLimit(bestEffortLimitBytes)) {
      return findLargest(bestEffortLogs, RetainedEntries::getSizeBytes);
    }
    long keptBytes = Math.min(bestEffortAccount.getTotalUsage(), bestEffortLimitBytes);
    if (isOverLimit
        && durationAccount.getUsage() > durationAccount.getLimit(limitBytes - keptBytes)) {
      return findLargest(selectLogs(false), RetainedEntries::getSizeBytes);
    }
    return fileAccount.getUsage() > fileAccount.getLimit(MAX_FILE_COUNT)
        ? findLargest(logs, RetainedEntries::getFileCount)
        : null;
  }

  private List<RetainedEntries> selectLogs(boolean isBestEffort) {
    return logs.stream().filter(log -> log.getPolicy().isBestEffort() == isBestEffort).toList();
  }

  private static RetainedEntries findLargest(
      Collection<RetainedEntries> candidates, ToLongFunction<RetainedEntries> getUsage) {
    List<RetainedEntries> pipeline = findLargestGroup(candidates, LogPolicy::pipeline, getUsage);
    return Collections.min(
        findLargestGroup(pipeline, LogPolicy::nodeId, getUsage),
        Comparator.comparingLong(RetainedEntries::getOldestFileNanos));
  }

  private static List<RetainedEntries> findLargestGroup(
      Collection<RetainedEntries> candidates,
      Function<LogPolicy, String> getGroup,
      ToLongFunction<RetainedEntries> getUsage) {
    Map<String, List<RetainedEntries>> groups =
        candidates.stream()
            .collect(
                Collectors.groupingBy(
                    log -> getGroup.apply(log.getPolicy()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    return Collections.max(
        groups.values(), Comparator.comparingLong(group -> sumUsage(group, getUsage)));
  }

  private static long sumUsage(
      Collection<RetainedEntries> group, ToLongFunction<RetainedEntries> getUsage) {
    return group.stream().mapToLong(getUsage).sum();
  }

  private long getSteadyNanos() {
    return startEpochNanos + store.loop.getMonotonicNanos() - startMonotonicNanos;
  }

  /** The check also notices other programs that fill the file system. */
  private void scheduleCheck() {
    if (!isCheckScheduled && !logs.isEmpty()) {
      isCheckScheduled = true;
      store.loop.schedule(
          CHECK_INTERVAL_NANOS,
          () -> {
            isCheckScheduled = false;
            List.copyOf(logs).forEach(RetainedEntries::dropExpiredFiles);
            store.refreshBudget();
            scheduleCheck();
          });
    }
  }
}
