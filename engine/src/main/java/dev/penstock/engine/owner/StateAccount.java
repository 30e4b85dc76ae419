package dev.penstock.engine.owner;

import dev.penstock.engine.state.StoreWorker;
import org.jspecify.annotations.Nullable;

/** One replica's use of the memory for keyed state. */
public interface StateAccount {
  /** How far the state may grow, in ascending order. */
  enum Allowance {
    /**
     * For a partition whose records only wait for a lagging one, which needs memory to catch up.
     */
    LEADING_PARTITION,

    SHARE,

    /** For work that leads to a release of memory. */
    RESERVE,

    /** For the partition that delays eviction, because the others may have used the reserve. */
    SLOWEST_PARTITION
  }

  /** Charges the state's current size to its pipeline, and starts to compact it if that pays. */
  void updateUsage();

  /** Returns why the state must not grow, or null. */
  @Nullable String findShortage(Allowance allowance);

  /** Returns whether the state is large enough to evict it without a record. */
  boolean isLarge();

  StoreWorker getStoreWorker();
}
