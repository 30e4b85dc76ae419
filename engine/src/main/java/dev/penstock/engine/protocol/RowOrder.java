package dev.penstock.engine.protocol;

import java.util.List;

/**
 * Orders the rows of one partition.
 *
 * @param copyIndexes the row's index in each {@code explode} on its path
 */
public record RowOrder(long recordNumber, List<Long> copyIndexes) implements Comparable<RowOrder> {
  public static final RowOrder MAX = of(Long.MAX_VALUE);

  /** Returns the order that precedes all copies of a record. */
  public static RowOrder of(long recordNumber) {
    return new RowOrder(recordNumber, List.of());
  }

  public static RowOrder max(RowOrder first, RowOrder second) {
    return first.compareTo(second) >= 0 ? first : second;
  }

  @Override
  public int compareTo(RowOrder other) {
    int order = Long.compare(recordNumber, other.recordNumber);
    for (int i = 0; order == 0 && i < Math.min(copyIndexes.size(), other.copyIndexes.size()); i++) {
      order = copyIndexes.get(i).compareTo(other.copyIndexes.get(i));
    }
    return order != 0 ? order : Integer.compare(copyIndexes.size(), other.copyIndexes.size());
  }
}
