package dev.penstock.runtime;

import dev.penstock.core.ShardSlots;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** One of a server's shards, with the counters through which all of them share each budget. */
public final class Shard {
  public static final int MAX_COUNT = 64;

  /** Keeps the counters of two shards in different cache lines. */
  private static final int COUNTER_STRIDE = 16;

  private final int index;
  private final int count;
  private final ConcurrentMap<String, AtomicLongArray> countersByName;
  private final ConcurrentMap<String, Totals> totalsByName;

  private Shard(
      int index,
      int count,
      ConcurrentMap<String, AtomicLongArray> countersByName,
      ConcurrentMap<String, Totals> totalsByName) {
    this.index = index;
    this.count = count;
    this.countersByName = countersByName;
    this.totalsByName = totalsByName;
  }

  /** Creates the shards of one server. */
  public static List<Shard> createShards(int count) {
    ConcurrentMap<String, AtomicLongArray> counters = new ConcurrentHashMap<>();
    ConcurrentMap<String, Totals> totals = new ConcurrentHashMap<>();
    return IntStream.range(0, count)
        .mapToObj(index -> new Shard(index, count, counters, totals))
        .toList();
  }

  /** Creates the only shard of a server. */
  public static Shard createSingle() {
    return createShards(1).getFirst();
  }

  public int getIndex() {
    return index;
  }

  /** Returns the number of the server's shards. */
  public int getCount() {
    return count;
  }

  /** Returns whether this shard, of those of its server, runs the log or task. */
  public boolean ownsLog(long logId) {
    return ShardSlots.selectShard(logId, count) == index;
  }

  /** Returns this shard's part of the server's resource {@code name}. */
  public Account openAccount(String name) {
    return new Account(
        countersByName.computeIfAbsent(name, _ -> new AtomicLongArray(count * COUNTER_STRIDE)));
  }

  /** Returns the sums {@code name}, to which every shard of the server adds. */
  public Totals openTotals(String name) {
    return totalsByName.computeIfAbsent(name, _ -> new Totals());
  }

  /** What one shard uses of one resource. Used only on that shard's loop. */
  public final class Account {
    private final AtomicLongArray counters;

    private Account(AtomicLongArray counters) {
      this.counters = counters;
    }

    public long getUsage() {
      return counters.getPlain(index * COUNTER_STRIDE);
    }

    public void setUsage(long usage) {
      counters.setOpaque(index * COUNTER_STRIDE, usage);
    }

    public void addUsage(long delta) {
      setUsage(getUsage() + delta);
    }

    /** Returns what all shards use. */
    public long getTotalUsage() {
      long total = 0;
      for (int position = 0; position < counters.length(); position += COUNTER_STRIDE) {
        total += counters.getOpaque(position);
      }
      return total;
    }

    public long getOtherUsage() {
      return getTotalUsage() - getUsage();
    }

    /** Returns what the other shards leave of {@code totalLimit}, and at least an equal share. */
    public long getLimit(long totalLimit) {
      return Math.max(totalLimit / count, totalLimit - getOtherUsage());
    }
  }

  /** Sums by key, such as a pipeline, over all shards. Thread-safe. */
  public static final class Totals {
    private final ConcurrentMap<String, Long> totalsByKey = new ConcurrentHashMap<>();

    public void addValue(String key, long delta) {
      if (delta != 0) {
        totalsByKey.merge(key, delta, (total, _) -> total + delta == 0 ? null : total + delta);
      }
    }

    public long getTotal(String key) {
      return totalsByKey.getOrDefault(key, 0L);
    }

    /** Returns the number of keys whose sum is not 0. */
    public int getKeyCount() {
      return totalsByKey.size();
    }
  }
}
