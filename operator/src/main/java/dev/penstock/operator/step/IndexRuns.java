package dev.penstock.operator.step;

import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import java.util.Arrays;

/** A sorted set of indexes, as runs of consecutive ones. Not thread-safe. */
final class IndexRuns {
  /** The result of a search that finds no index. */
  static final long NONE = Long.MIN_VALUE;

  private static final long[] NO_BOUNDS = {};

  /** The first and the last index of each run. */
  private long[] bounds = NO_BOUNDS;

  void readRuns(ByteReader input) {
    int length = 2 * input.readLength();
    bounds = length == 0 ? NO_BOUNDS : new long[length];
    for (int i = 0; i < length; i++) {
      bounds[i] = input.readVarint() + (i == 0 ? 0 : bounds[i - 1]);
    }
  }

  void writeRuns(ByteWriter output) {
    output.writeVarint(bounds.length / 2);
    for (int i = 0; i < bounds.length; i++) {
      output.writeVarint(bounds[i] - (i == 0 ? 0 : bounds[i - 1]));
    }
  }

  boolean isEmpty() {
    return bounds.length == 0;
  }

  int countRuns() {
    return bounds.length / 2;
  }

  long countIndexes() {
    long count = 0;
    for (int i = 0; i < bounds.length; i += 2) {
      count += bounds[i + 1] - bounds[i] + 1;
    }
    return count;
  }

  boolean containsIndex(long index) {
    int offset = findRunOffset(index);
    return offset < bounds.length && bounds[offset] <= index;
  }

  /** Returns the greatest index below {@code index}, or {@link #NONE}. */
  long findLower(long index) {
    int offset = findRunOffset(index);
    if (offset < bounds.length && bounds[offset] < index) {
      return index - 1;
    }
    return offset == 0 ? NONE : bounds[offset - 1];
  }

  /** Returns the least index above {@code index}, or {@link #NONE}. */
  long findHigher(long index) {
    int offset = findRunOffset(index + 1);
    return offset == bounds.length ? NONE : Math.max(bounds[offset], index + 1);
  }

  void addIndex(long index) {
    int offset = findRunOffset(index);
    if (offset < bounds.length && bounds[offset] <= index) {
      return;
    }
    boolean extendsPrevious = offset > 0 && bounds[offset - 1] == index - 1;
    boolean extendsNext = offset < bounds.length && bounds[offset] == index + 1;
    if (extendsPrevious && extendsNext) {
      removeBounds(offset - 1);
    } else if (extendsPrevious || extendsNext) {
      bounds[extendsPrevious ? offset - 1 : offset] = index;
    } else {
      bounds = Arrays.copyOf(bounds, bounds.length + 2);
      System.arraycopy(bounds, offset, bounds, offset + 2, bounds.length - offset - 2);
      Arrays.fill(bounds, offset, offset + 2, index);
    }
  }

  /** Removes and returns the least index. The set must not be empty. */
  long removeFirst() {
    long first = bounds[0]++;
    if (first == bounds[1]) {
      removeBounds(0);
    }
    return first;
  }

  private void removeBounds(int offset) {
    System.arraycopy(bounds, offset + 2, bounds, offset, bounds.length - offset - 2);
    bounds = Arrays.copyOf(bounds, bounds.length - 2);
  }

  /** Returns the offset in {@link #bounds} of the first run that ends at or after {@code index}. */
  private int findRunOffset(long index) {
    int position = Arrays.binarySearch(bounds, index);
    return (position < 0 ? -position - 1 : position) & ~1;
  }
}
