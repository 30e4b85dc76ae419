package dev.penstock.core.data;

import java.nio.charset.StandardCharsets;

/** The hash and the text of record keys. Both are part of the stored format. */
public final class Keys {
  private Keys() {}

  /** Returns the MurmurHash3 finalizer of the value, or of the bytes' 64-bit FNV-1a hash. */
  public static long hashKey(Column keys, int row) {
    return keys instanceof BytesColumn bytes
        ? hashBytes(bytes.data(), bytes.offsets()[row], bytes.offsets()[row + 1])
        : hashValue(((LongColumn) keys).values()[row]);
  }

  /** Returns the hash of the variable-length key in {@code data[from, to)}. */
  public static long hashBytes(byte[] data, int from, int to) {
    long hash = 0xcbf29ce484222325L;
    for (int i = from; i < to; i++) {
      hash = (hash ^ (data[i] & 0xFF)) * 0x100000001b3L;
    }
    return hashValue(hash);
  }

  /** Returns the hash of a fixed-width key. */
  public static long hashValue(long value) {
    long hash = (value ^ (value >>> 33)) * 0xff51afd7ed558ccdL;
    hash = (hash ^ (hash >>> 33)) * 0xc4ceb9fe1a85ec53L;
    return hash ^ (hash >>> 33);
  }

  /** Returns the index of the partition that owns the key in {@code row}. */
  public static int selectPartition(Column keys, int row, int partitionCount) {
    return (int) Long.remainderUnsigned(hashKey(keys, row), partitionCount);
  }

  /** Returns the key in {@code row} as text: {@code #} and a number, or {@code :} and its bytes. */
  public static String formatKey(Column keys, int row) {
    return keys instanceof BytesColumn bytes
        ? ":"
            + new String(
                bytes.data(),
                bytes.offsets()[row],
                bytes.getLength(row),
                StandardCharsets.ISO_8859_1)
        : "#" + ((LongColumn) keys).values()[row];
  }

  /** Returns a column whose only row is the key that {@link #formatKey} has written. */
  public static Column parseKey(String text) {
    if (text.startsWith("#")) {
      return new LongColumn(new long[] {Long.parseLong(text.substring(1))}, null);
    }
    byte[] bytes = text.substring(1).getBytes(StandardCharsets.ISO_8859_1);
    return new BytesColumn(new int[] {0, bytes.length}, bytes, null);
  }
}
