package dev.penstock.core.data;

/** The hash of record keys. It decides partitions, so it is part of the stored format. */
public final class Keys {
  private Keys() {}

  /** Returns the MurmurHash3 finalizer of the value, or of the bytes' 64-bit FNV-1a hash. */
  public static long hashKey(Column keys, int row) {
    long hash;
    if (keys instanceof BytesColumn bytes) {
      hash = 0xcbf29ce484222325L;
      for (int i = bytes.offsets()[row]; i < bytes.offsets()[row + 1]; i++) {
        hash = (hash ^ (bytes.data()[i] & 0xFF)) * 0x100000001b3L;
      }
    } else {
      hash = ((LongColumn) keys).values()[row];
    }
    hash = (hash ^ (hash >>> 33)) * 0xff51afd7ed558ccdL;
    hash = (hash ^ (hash >>> 33)) * 0xc4ceb9fe1a85ec53L;
    return hash ^ (hash >>> 33);
  }

  /** Returns the index of the partition that owns the key in {@code row}. */
  public static int selectPartition(Column keys, int row, int partitionCount) {
    return (int) Long.remainderUnsigned(hashKey(keys, row), partitionCount);
  }
}
