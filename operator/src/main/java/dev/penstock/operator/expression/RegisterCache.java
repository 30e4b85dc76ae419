package dev.penstock.operator.expression;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.penstock.core.HeapBudget;
import dev.penstock.operator.WorkMeter;
import java.util.List;
import java.util.function.Supplier;

/**
 * Bounds the memory of all large regular expressions and constants in a process. A short text can
 * compile to many megabytes, so an evicted expression is compiled again when it is evaluated.
 * Thread-safe.
 */
final class RegisterCache {
  private static final int MAX_UNCACHED_BYTES = 16 << 10;

  /** The cost is charged in advance, so that a long compilation does not start on an event loop. */
  private static final int COMPILATION_COST_PER_BYTE = 4;

  private static final Cache<Entry, List<Register>> CACHE =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .weakKeys()
          .maximumWeight(HeapBudget.LARGE_EXPRESSION_BYTES)
          .weigher((Entry entry, List<Register> _) -> (int) entry.sizeBytes)
          .build();

  private record Entry(long sizeBytes, Supplier<List<Register>> compiler) {
    List<Register> getRegisters() {
      List<Register> registers = CACHE.getIfPresent(this);
      if (registers == null) {
        WorkMeter.chargeCost(COMPILATION_COST_PER_BYTE * sizeBytes);
        // The budget of the running attempt must not depend on an eviction.
        registers = AllocationBudget.runAttempt(Long.MAX_VALUE, compiler);
        CACHE.put(this, registers);
      }
      return registers;
    }
  }

  private RegisterCache() {}

  /** Returns a supplier of {@code registers}, which calls {@code compiler} after their eviction. */
  static Supplier<List<Register>> holdRegisters(
      List<Register> registers, long sizeBytes, Supplier<List<Register>> compiler) {
    if (sizeBytes <= MAX_UNCACHED_BYTES) {
      return () -> registers;
    }
    Entry entry = new Entry(sizeBytes, compiler);
    CACHE.put(entry, registers);
    return entry::getRegisters;
  }
}
