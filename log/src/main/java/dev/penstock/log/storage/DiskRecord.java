package dev.penstock.log.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The unit of storage in segments and spill files; docs/storage.md has the layout. The checksum
 * starts from a seed that identifies one use of one file, so stale bytes never verify.
 *
 * @param commitOffset the commit offset that the replica knew when it wrote an entry
 */
record DiskRecord(
    byte type, long logId, long generation, long offset, long commitOffset, byte[] payload) {
  static final int FORMAT_VERSION = 1;
  static final byte ENTRY = 1;
  static final byte STATE = 2;
  static final byte REMOVAL = 3;
  static final int HEADER_BYTES = 41;
  static final int MAX_BYTES = HEADER_BYTES + (64 << 20);
  private static final int CHECKSUM_BYTES = Integer.BYTES;
  private static final int TYPE_POSITION = CHECKSUM_BYTES + Integer.BYTES;

  int getSize() {
    return HEADER_BYTES + payload.length;
  }

  byte[] encodeHeader(byte[] seed) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).putInt(0).putInt(getSize()).put(type);
    header.putLong(logId).putLong(generation).putLong(offset).putLong(commitOffset);
    CRC32C checksum = new CRC32C();
    checksum.update(seed);
    checksum.update(header.array(), CHECKSUM_BYTES, HEADER_BYTES - CHECKSUM_BYTES);
    checksum.update(payload);
    return header.putInt(0, (int) checksum.getValue()).array();
  }

  static byte[] createSeed(long sequence, long salt) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(sequence).putLong(salt).array();
  }

  /** Returns the unverified size of the record at {@code position}, or -1 if it is impossible. */
  static int peekSize(ByteBuffer buffer, int position) {
    if (buffer.limit() - position < HEADER_BYTES) {
      return -1;
    }
    int size = buffer.getInt(position + CHECKSUM_BYTES);
    return size < HEADER_BYTES || size > MAX_BYTES ? -1 : size;
  }

  /** Returns whether the unverified record at {@code position} has a known type. */
  static boolean hasKnownType(ByteBuffer buffer, int position) {
    byte type = buffer.get(position + TYPE_POSITION);
    return type >= ENTRY && type <= REMOVAL;
  }

  /** Returns the unverified log id of the record at {@code position}. */
  static long peekLogId(ByteBuffer buffer, int position) {
    return buffer.getLong(position + TYPE_POSITION + 1);
  }

  /**
   * Decodes the record at {@code position}, or returns null if it is incomplete or corrupt. An
   * entry's payload is left empty unless {@code copiesEntryPayload}.
   */
  static @Nullable DiskRecord decode(
      ByteBuffer buffer, int position, byte[] seed, boolean copiesEntryPayload) {
    int size = peekSize(buffer, position);
    if (size < 0 || size > buffer.limit() - position) {
      return null;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(seed);
    checksum.update(buffer.slice(position + CHECKSUM_BYTES, size - CHECKSUM_BYTES));
    ByteBuffer fields = buffer.slice(position, size);
    if (fields.getInt() != (int) checksum.getValue()) {
      return null;
    }
    byte type = fields.position(TYPE_POSITION).get();
    byte[] payload = new byte[type != ENTRY || copiesEntryPayload ? size - HEADER_BYTES : 0];
    fields.get(HEADER_BYTES, payload);
    return new DiskRecord(
        type, fields.getLong(), fields.getLong(), fields.getLong(), fields.getLong(), payload);
  }
}
