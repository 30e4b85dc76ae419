package dev.penstock.bench.reference;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One state variable's values by key number. Numbers are stored unboxed, because collecting objects
 * for millions of keys would delay the senders in the same process. Not thread-safe.
 */
final class VariableTable {
  private static final int PAGE_SIZE = 128;

  private enum NumberType {
    LONG,
    DOUBLE
  }

  /** Where {@code values} has a {@link NumberType}, {@code bits} has the value. */
  private static final class Page {
    final @Nullable Object[] values = new Object[PAGE_SIZE];
    final long[] bits = new long[PAGE_SIZE];
  }

  private final Map<Long, Page> pages = new HashMap<>();

  @Nullable Object getValue(long key) {
    Page page = openPage(key);
    int index = (int) (key % PAGE_SIZE);
    return switch (page.values[index]) {
      case NumberType.LONG -> page.bits[index];
      case NumberType.DOUBLE -> Double.longBitsToDouble(page.bits[index]);
      case null, default -> page.values[index];
    };
  }

  void setValue(long key, @Nullable Object value) {
    Page page = openPage(key);
    int index = (int) (key % PAGE_SIZE);
    switch (value) {
      case Long number -> {
        page.values[index] = NumberType.LONG;
        page.bits[index] = number;
      }
      case Double number -> {
        page.values[index] = NumberType.DOUBLE;
        page.bits[index] = Double.doubleToRawLongBits(number);
      }
      case null, default -> page.values[index] = value;
    }
  }

  private Page openPage(long key) {
    return pages.computeIfAbsent(key / PAGE_SIZE, _ -> new Page());
  }
}
