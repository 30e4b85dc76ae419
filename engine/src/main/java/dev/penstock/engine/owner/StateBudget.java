package dev.penstock.engine.owner;

import com.google.common.base.Suppliers;
import dev.penstock.operator.state.StateDisk;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Shard;
import dev.penstock.runtime.Worker;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Bounds the memory that the keyed state of all replicas on this server occupies, and charges it to
 * their pipelines.
 *
 * <p>Near {@code maxBytes}, the largest replicas spill to disk. From nine eighths of that, each
 * waits for its write, and from five quarters the smaller ones do too.
 *
 * <p>While the disk cannot take it, a pipeline's state may grow up to a multiple of the memory that
 * is still free. The largest pipeline therefore stops first, and always leaves room for smaller
 * ones. One that is alone stops at {@code maxBytes}, and all together stay below five quarters of
 * that.
 */
public final class StateBudget {
  /** A pipeline may use this many times the free memory. */
  private static final int SHARE_FACTOR = 4;

  /** The same for a partition that is ahead of another ingestor. */
  private static final int LEADING_FACTOR = 1;

  /** The same for work that leads to a release of memory. */
  private static final int RESERVE_FACTOR = 8;

  /** The same for a failover, which a state that has used the reserve must survive. */
  private static final int TAKEOVER_FACTOR = 16;

  /** The partition that delays eviction may add this fraction to a state beyond the reserve. */
  private static final int SLOWEST_PARTITION_DIVISOR = 32;

  /** A state below this fraction of the limit is not the cause of a shortage. */
  private static final int SMALL_STATE_DIVISOR = 64;

  /**
   * One replica's state.
   *
   * @param usedBytes the part of {@code memoryBytes} that new entries cannot reuse
   */
  record Usage(String pipeline, long memoryBytes, long usedBytes, long spilledBytes) {}

  /** Spilled state may have this fraction of the space of the logs. */
  private static final int DISK_DIVISOR = 5;

  private final long maxBytes;
  private final Map<Standby, Usage> usages = new LinkedHashMap<>();

  /** For each replica that is beyond the reserve, its used bytes when it first was. */
  private final Map<Standby, Long> usedBytesAtShortage = new HashMap<>();

  private final StateDisk disk;
  private final Supplier<Worker> spillWorker;
  private final Shard.Account account;
  private final Shard.Account spilled;

  /** Divided by the total, it is the size of the replica that the average byte belongs to. */
  private double squaredBytes;

  /** Holds {@link #squaredBytes} in units of {@link #squareUnit}, for the other shards. */
  private final Shard.Account squares;

  private final double squareUnit;

  private final Shard.Totals bytesByPipeline;
  private final Shard.Totals spilledBytesByPipeline;
  private final Shard.Totals replicaCountsByPipeline;
  private final Shard.Account replicaCount;

  public StateBudget(EventLoop loop, long maxBytes, StateDisk disk) {
    this.disk = disk;
    spillWorker = Suppliers.memoize(() -> loop.createWorker("state-writer"));
    Shard shard = loop.getShard();
    account = shard.openAccount("state-bytes");
    spilled = shard.openAccount("spilled-state-bytes");
    squares = shard.openAccount("squared-state-bytes");
    squareUnit = Math.max(1, Math.min(maxBytes, 1L << 40) >> 10);
    replicaCount = shard.openAccount("state-replicas");
    bytesByPipeline = shard.openTotals("state-bytes");
    spilledBytesByPipeline = shard.openTotals("spilled-state-bytes");
    replicaCountsByPipeline = shard.openTotals("state-replicas");
    this.maxBytes = maxBytes;
  }

  long getMaxBytes() {
    return maxBytes;
  }

  StateDisk getDisk() {
    return disk;
  }

  Worker getSpillWorker() {
    return spillWorker.get();
  }

  long getSmallStateBytes() {
    return maxBytes / SMALL_STATE_DIVISOR;
  }

  boolean isHalfFull() {
    return account.getTotalUsage() > maxBytes / 2;
  }

  /** Returns whether the replica is among the largest while memory is short. */
  boolean mustShrink(Standby replica) {
    Usage usage = usages.get(replica);
    return usage != null
        && isMemoryShort()
        && (usage.memoryBytes
                >= 0.75
                    * (squaredBytes + squareUnit * (double) squares.getOtherUsage())
                    / account.getTotalUsage()
            || (getFreeBytes() < 0
                && usage.memoryBytes > maxBytes / 4 / replicaCount.getTotalUsage()));
  }

  /** Returns whether a replica must not grow while its spill is being written. */
  boolean throttlesWriters() {
    return getFreeBytes() < maxBytes / 8;
  }

  /**
   * Returns whether the replica's pipeline is within its share of the disk, by the rule for memory.
   * The log needs several times a state's size for its checkpoints and the deltas between them.
   */
  boolean hasDiskShare(Standby replica) {
    Usage usage = usages.get(replica);
    long freeBytes =
        replica.getLog().getDiskCapacityBytes() / DISK_DIVISOR / 4 * 5 - spilled.getTotalUsage();
    return (usage == null ? 0 : spilledBytesByPipeline.getTotal(usage.pipeline)) / SHARE_FACTOR
        < freeBytes;
  }

  private boolean isMemoryShort() {
    return account.getTotalUsage() > maxBytes - maxBytes / 8;
  }

  /** Records the size of a replica's state, which may make any standby discard its own. */
  void setUsage(Standby replica, Usage usage) {
    Usage previous = usage.memoryBytes == 0 ? usages.remove(replica) : usages.put(replica, usage);
    if (previous != null) {
      addUsage(previous, -1);
    }
    if (usage.memoryBytes != 0) {
      addUsage(usage, 1);
    } else {
      usedBytesAtShortage.remove(replica);
    }
    if (isMemoryShort() && (previous == null || usage.memoryBytes != previous.memoryBytes)) {
      shrinkLargeReplicas();
    } else if (mustShrink(replica)) {
      replica.getSpiller().scheduleStep();
    }
    evictStandbys();
  }

  /** Spills or discards this shard's state, if that of all shards is near the limit. */
  void releaseMemory() {
    if (isMemoryShort()) {
      shrinkLargeReplicas();
      evictStandbys();
    }
  }

  private void shrinkLargeReplicas() {
    usages.keySet().stream()
        .filter(this::mustShrink)
        .forEach(large -> large.getSpiller().scheduleStep());
  }

  private void evictStandbys() {
    while (account.getTotalUsage() > maxBytes) {
      Optional<Standby> largest =
          usages.entrySet().stream()
              .filter(entry ->
                  !entry.getKey().isPrimary()
                      && isLargePipeline(entry.getValue())
                      && !entry.getKey().getSpiller().canSpill())
              .max(Comparator.comparingLong(entry -> entry.getValue().memoryBytes))
              .map(Map.Entry::getKey);
      if (largest.isEmpty()) {
        return;
      }
      addUsage(Objects.requireNonNull(usages.remove(largest.get())), -1);
      usedBytesAtShortage.remove(largest.get());
      largest.get().becomeCold();
    }
  }

  /** Returns whether a serving primary may process records. */
  boolean allowsGrowth(Standby replica, StateAccount.Allowance allowance) {
    if (isWithinShare(replica, RESERVE_FACTOR)) {
      usedBytesAtShortage.remove(replica);
      return switch (allowance) {
        case LEADING_PARTITION -> isWithinShare(replica, LEADING_FACTOR);
        case SHARE -> isWithinShare(replica, SHARE_FACTOR);
        case RESERVE, SLOWEST_PARTITION -> true;
      };
    }
    long usedBytes = Objects.requireNonNull(usages.get(replica)).usedBytes;
    long initialBytes = usedBytesAtShortage.computeIfAbsent(replica, _ -> usedBytes);
    return allowance == StateAccount.Allowance.SLOWEST_PARTITION
        && usedBytes <= initialBytes + initialBytes / SLOWEST_PARTITION_DIVISOR;
  }

  /** Returns whether a new primary may replay more of its log. */
  boolean allowsTakeover(Standby replica) {
    return isWithinShare(replica, TAKEOVER_FACTOR);
  }

  /**
   * A small junction continues in a pipeline that has used up its share, because it may be the
   * replacement of the large one.
   */
  private boolean isWithinShare(Standby replica, int factor) {
    Usage usage = usages.get(replica);
    if (usage == null) {
      return true;
    }
    return bytesByPipeline.getTotal(usage.pipeline) <= factor * getFreeBytes()
        || usage.usedBytes * replicaCountsByPipeline.getTotal(usage.pipeline) <= getFreeBytes() / 2
        || replica.getSpiller().canSpill();
  }

  /** Returns whether the replica's state is large enough to evict it without a record. */
  boolean isLarge(Standby replica) {
    Usage usage = usages.get(replica);
    return usage != null && usage.usedBytes > maxBytes / SMALL_STATE_DIVISOR;
  }

  /** Returns whether much more memory is free than {@code earlierFreeBytes}. */
  boolean hasReleasedMemory(long earlierFreeBytes) {
    return getFreeBytes() > earlierFreeBytes + maxBytes / SMALL_STATE_DIVISOR;
  }

  /** Returns whether a cold standby may try to rebuild its state. */
  boolean allowsWarming() {
    return account.getTotalUsage() <= maxBytes - maxBytes / 4;
  }

  /** Returns why {@link #allowsGrowth} refuses the replica. */
  String describeShortage(Standby replica) {
    Usage usage = Objects.requireNonNull(usages.get(replica));

    return "The state of pipeline '%s' exceeds its share of this server's memory, and the disk cannot take it: nodeBytes=%d, pipelineBytes=%d, serverBytes=%d, maxBytes=%d, half of the heap; add disk space, move the junction, restart the server with a larger heap, or remove the step and then reprocess or discard the junction's backlog"
        .formatted(
            usage.pipeline,
            usage.usedBytes,
            bytesByPipeline.getTotal(usage.pipeline),
            account.getTotalUsage(),
            maxBytes);
  }

  private boolean isLargePipeline(Usage usage) {
    return bytesByPipeline.getTotal(usage.pipeline) > getFreeBytes() / SHARE_FACTOR;
  }

  long getFreeBytes() {
    return Math.min(maxBytes, Long.MAX_VALUE / 32) / 4 * 5 - account.getTotalUsage();
  }

  private void addUsage(Usage usage, int sign) {
    account.addUsage(sign * usage.memoryBytes);
    bytesByPipeline.addValue(usage.pipeline, sign * usage.usedBytes);
    replicaCountsByPipeline.addValue(usage.pipeline, sign);
    spilled.addUsage(sign * usage.spilledBytes);
    spilledBytesByPipeline.addValue(usage.pipeline, sign * usage.spilledBytes);
    squaredBytes += (double) sign * usage.memoryBytes * usage.memoryBytes;
    squares.setUsage((long) (squaredBytes / squareUnit));
    replicaCount.addUsage(sign);
  }
}
