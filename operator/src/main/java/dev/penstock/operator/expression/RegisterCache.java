package dev.penstock.operator.expression;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.penstock.core.HeapBudget;
import dev.penstock.operator.WorkMeter;
import java.util.List;

/**
 * Bounds the memory of all large regular expressions and constants in a process. A short text can
 * compile to many megabytes, so an evicted expression is compiled again when it is evaluated.
 * Thread-safe.
 */
final class RegisterCache {
  static final int MAX_UNCACHED_BYTES = 16 << 10;

  /** The cost is charged in advance, so that a long compilation does not start on an event loop. */
  private static final int COMPILATION_COST_PER_BYTE = 4;

  private static final Cache<Entry, List<Register>> CACHE =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .weakKeys()
          .maximumWeight(HeapBudget.LARGE_EXPRESSION_BYTES)
          .weigher((Entry entry, List<Register> _) -> (int) entry.sizeBytes)
          .build();

  /** Provides the registers of an expression, and reserves what it compiles in {@code memory}. */
  interface RegisterSource {
    List<Register> getRegisters(CompilationMemory memory);
  }

  private record Entry(long sizeBytes, RegisterSource compiler) {
    List<Register> getRegisters(CompilationMemory memory) {
      List<Register> registers = CACHE.getIfPresent(this);
      if (registers == null) {
        WorkMeter.chargeCost(COMPILATION_COST_PER_BYTE * sizeBytes);
        memory.reserveBytes(sizeBytes);
        // The budget of the running attempt must not depend on an eviction.
        registers =
            AllocationBudget.runAttempt(Long.MAX_VALUE, () -> compiler.getRegisters(memory));
        CACHE.put(this, registers);
      }
      return registers;
    }
  }

  private RegisterCache() {}

  /** Returns a source of {@code registers}, which calls {@code compiler} after their eviction. */
  static RegisterSource holdRegisters(
      List<Register> registers, long sizeBytes, RegisterSource compiler) {
    if (sizeBytes <= MAX_UNCACHED_BYTES) {
      return _ -> registers;
    }
    Entry entry = new Entry(sizeBytes, compiler);
    CACHE.put(entry, registers);
    return entry::getRegisters;
  }
}
