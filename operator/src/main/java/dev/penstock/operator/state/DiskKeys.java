package dev.penstock.operator.state;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The keys of a table's map: 0 for an entry or 1 for its copy in the index of open windows, the
 * hash, and the entry's key. So the map has the order of a scan in memory.
 */
final class DiskKeys {
  /** A bucket is the range of hashes that agree above this many bits. */
  static final int BUCKET_BITS = 16;

  private static final int PREFIX_BYTES = 1 + Integer.BYTES;

  private DiskKeys() {}

  static byte[] encodeKey(boolean isOpenIndex, int hash, byte[] key, int offset, int length) {
    return ByteBuffer.allocate(PREFIX_BYTES + length)
        .put((byte) (isOpenIndex ? 1 : 0))
        .putInt(hash)
        .put(key, offset, length)
        .array();
  }

  /** Returns the lowest key at a scan position, which may be {@link StateTable#END}. */
  static byte[] encodePosition(boolean isOpenIndex, long position) {
    return ByteBuffer.allocate(PREFIX_BYTES)
        .put((byte) ((isOpenIndex ? 1 : 0) + position / StateTable.END))
        .putInt((int) position)
        .array();
  }

  static long getPosition(byte[] diskKey) {
    return Integer.toUnsignedLong(ByteBuffer.wrap(diskKey).getInt(1));
  }

  static byte[] decodeKey(byte[] diskKey) {
    return Arrays.copyOfRange(diskKey, PREFIX_BYTES, diskKey.length);
  }
}
