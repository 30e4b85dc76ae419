package dev.penstock.operator.state;

import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.LongColumn;
import java.util.Arrays;

/** Numbers the distinct values of a column in order of first occurrence. Immutable. */
public final class KeyIndex {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final BytesColumn keys;
  private final int[] slots;
  private final int[] groupOfRow;
  private final int[] firstRows;
  private final int[] hashes;
  private int groupCount;

  public KeyIndex(Column column, int rowCount) {
    keys = encodeKeys(column, rowCount);
    slots = new int[Integer.highestOneBit(Math.max(rowCount, 1)) * 4];
    groupOfRow = new int[rowCount];
    firstRows = new int[rowCount];
    hashes = new int[rowCount];
    // The hashes have a loop of their own, so that the mispredicted probes below do not wait for
    // them.
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = hashBytes(keys.data(), keys.offsets()[row], keys.getLength(row));
    }
    for (int row = 0; row < rowCount; row++) {
      int hash = hashes[row];
      int slot = findSlot(keys, row, hash);
      if (slots[slot] == 0) {
        firstRows[groupCount] = row;
        hashes[groupCount] = hash;
        slots[slot] = ++groupCount;
      }
      groupOfRow[row] = slots[slot] - 1;
    }
  }

  /** Returns {@code column} itself, or its fixed-width values as 8 little-endian bytes each. */
  public static BytesColumn encodeKeys(Column column, int rowCount) {
    if (column instanceof BytesColumn bytes) {
      return bytes;
    }
    long[] values = ((LongColumn) column).values();
    int[] offsets = new int[rowCount + 1];
    byte[] data = new byte[rowCount * Long.BYTES];
    for (int row = 0; row < rowCount; row++) {
      ByteWriter.LONGS.set(data, row * Long.BYTES, values[row]);
      offsets[row + 1] = (row + 1) * Long.BYTES;
    }
    return new BytesColumn(offsets, data, column.nulls());
  }

  /** Returns the first row that equals {@code row} of {@code probes}, or -1. */
  public int findRow(BytesColumn probes, int row) {
    int hash = hashBytes(probes.data(), probes.offsets()[row], probes.getLength(row));
    int group = slots[findSlot(probes, row, hash)] - 1;
    return group < 0 ? -1 : firstRows[group];
  }

  public int getGroupCount() {
    return groupCount;
  }

  public int getGroup(int row) {
    return groupOfRow[row];
  }

  public int getFirstRow(int group) {
    return firstRows[group];
  }

  public byte[] copyKey(int group) {
    return Arrays.copyOfRange(
        keys.data(), getKeyOffset(group), getKeyOffset(group) + getKeyLength(group));
  }

  int getHash(int group) {
    return hashes[group];
  }

  byte[] getKeyData() {
    return keys.data();
  }

  int getKeyOffset(int group) {
    return keys.offsets()[firstRows[group]];
  }

  int getKeyLength(int group) {
    return keys.getLength(firstRows[group]);
  }

  /** The hash is never stored or sent, so it may differ between versions. */
  static int hashBytes(byte[] data, int offset, int length) {
    long hash = length * MULTIPLIER;
    int end = offset + length;
    long last = 0;
    if (length >= Long.BYTES) {
      for (int i = offset; i + Long.BYTES < end; i += Long.BYTES) {
        hash = Long.rotateLeft((hash ^ ByteReader.readLong(data, i)) * MULTIPLIER, 31);
      }
      last = ByteReader.readLong(data, end - Long.BYTES);
    } else if (length >= Integer.BYTES) {
      last =
          (long) ShortBytes.readInt(data, offset) << Integer.SIZE
              | Integer.toUnsignedLong(ShortBytes.readInt(data, end - Integer.BYTES));
    } else {
      for (int i = offset; i < end; i++) {
        last = last << Byte.SIZE | (data[i] & 0xFF);
      }
    }
    return skewHash(mixBits(hash * MULTIPLIER + last) >>> Integer.SIZE);
  }

  /**
   * Makes low hashes twice as dense as high ones. With uniform hashes, all segments of a {@link
   * HashDirectory} would fill and split at the same time.
   */
  private static int skewHash(long uniformHash) {
    return (int) ((2 * uniformHash + ((uniformHash * uniformHash) >>> Integer.SIZE)) / 3);
  }

  private static long mixBits(long value) {
    long first = (value ^ (value >>> 32)) * MULTIPLIER;
    long second = (first ^ (first >>> 29)) * 0xBF58476D1CE4E5B9L;
    return second ^ (second >>> 32);
  }

  private int findSlot(BytesColumn probes, int row, int hash) {
    int mask = slots.length - 1;
    int slot = hash & mask;
    while (slots[slot] != 0 && !matchesGroup(slots[slot] - 1, probes, row, hash)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private boolean matchesGroup(int group, BytesColumn probes, int row, int hash) {
    if (hashes[group] != hash) {
      return false;
    }
    int[] offsets = keys.offsets();
    int first = firstRows[group];
    int length = probes.getLength(row);
    return offsets[first + 1] - offsets[first] == length
        && ShortBytes.areEqual(
            keys.data(), offsets[first], probes.data(), probes.offsets()[row], length);
  }
}
