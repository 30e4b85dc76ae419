package dev.penstock.engine.owner;

import org.jspecify.annotations.Nullable;

/** One replica's use of the memory for keyed state. */
public interface StateAccount {
  /** Charges the state's current size to its pipeline, and starts to compact it if that pays. */
  void updateUsage();

  /**
   * Returns why the state must not grow, or null.
   *
   * @param mayUseReserve whether the growth leads to a release of memory
   */
  @Nullable String findShortage(boolean mayUseReserve);

  /** Returns whether the state is large enough to evict it without a record. */
  boolean isLarge();
}
