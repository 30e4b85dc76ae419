package dev.penstock.core.data;

import java.util.Arrays;
import java.util.Base64;

/** The hash and the text form of record keys. Both are part of the stored format. */
public final class Keys {
  /** Node keys are multiples of this, and a partition's id is its node's key plus its index. */
  public static final int MAX_PARTITION_COUNT = 1024;

  private Keys() {}

  /** Returns the MurmurHash3 finalizer of the value, or of the bytes' 64-bit FNV-1a hash. */
  public static long hashKey(Column keys, int row) {
    return keys instanceof BytesColumn bytes
        ? hashBytes(bytes.data(), bytes.offsets()[row], bytes.offsets()[row + 1])
        : hashValue(((LongColumn) keys).values()[row]);
  }

  /** Returns the hash of the variable-length key {@code data[start, end)}. */
  public static long hashBytes(byte[] data, int start, int end) {
    long hash = 0xcbf29ce484222325L;
    for (int i = start; i < end; i++) {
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

  /** Returns {@code b} and the key's bytes in Base64, or {@code n} and its 64 bits in decimal. */
  public static String encodeKey(Column keys, int row) {
    return switch (keys) {
      case BytesColumn bytes ->
          "b"
              + Base64.getEncoder()
                  .encodeToString(
                      Arrays.copyOfRange(
                          bytes.data(), bytes.offsets()[row], bytes.offsets()[row + 1]));
      case LongColumn numbers -> "n" + numbers.values()[row];
    };
  }

  /** Returns a column whose only row is the key for which {@link #encodeKey} gave {@code text}. */
  public static Column decodeKey(String text) {
    if (text.startsWith("n")) {
      return new LongColumn(new long[] {Long.parseLong(text.substring(1))}, null);
    }
    byte[] bytes = Base64.getDecoder().decode(text.substring(1));
    return new BytesColumn(new int[] {0, bytes.length}, bytes, null);
  }
}
