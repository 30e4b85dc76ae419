package dev.penstock.control.state;

import dev.penstock.protocol.RecordCodec;
import java.nio.ByteBuffer;

/** The stored form of commands and snapshots: a version byte, then the encoded record. */
public final class StorageFormat {
  static final byte VERSION = 1;

  private StorageFormat() {}

  public static <T> byte[] encode(Class<T> type, T value) {
    return encode(type, VERSION, value);
  }

  static <T> byte[] encode(Class<T> type, byte version, T value) {
    byte[] body = RecordCodec.of(type).encode(value);
    return ByteBuffer.allocate(1 + body.length).put(version).put(body).array();
  }

  /**
   * Decodes a value.
   *
   * @throws IllegalArgumentException if the format version is unknown or the bytes are malformed
   */
  public static <T> T decode(Class<T> type, byte[] bytes) {
    return decode(type, VERSION, bytes);
  }

  static <T> T decode(Class<T> type, byte version, byte[] bytes) {
    if (bytes[0] != version) {
      throw new IllegalArgumentException(
          "Unknown control format: type=%s, version=%d, supportedVersion=%d"
              .formatted(type.getSimpleName(), bytes[0], version));
    }
    return RecordCodec.of(type).decode(ByteBuffer.wrap(bytes, 1, bytes.length - 1));
  }
}
