package dev.penstock.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** The layout of a snapshot file: a version, a checksum and the state. */
final class SnapshotFile {
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 8;

  private SnapshotFile() {}

  static byte[] encodeState(byte[] state) {
    return ByteBuffer.allocate(HEADER_BYTES + state.length)
        .putInt(FORMAT_VERSION)
        .putInt(computeChecksum(state))
        .put(state)
        .array();
  }

  /**
   * Returns the state in the file at {@code path}.
   *
   * @throws DamagedStateException if the file is not a valid snapshot
   */
  static byte[] readState(Path path) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
    if (content.remaining() < HEADER_BYTES) {
      throw new DamagedStateException("Truncated snapshot=" + path);
    }
    int version = content.getInt();
    if (version != FORMAT_VERSION) {
      throw new DamagedStateException(
          "Unsupported snapshot format: file=%s, version=%d, supportedVersion=%d"
              .formatted(path, version, FORMAT_VERSION));
    }
    byte[] state = Arrays.copyOfRange(content.array(), HEADER_BYTES, content.limit());
    if (content.getInt() != computeChecksum(state)) {
      throw new DamagedStateException("Wrong checksum in snapshot=" + path);
    }
    return state;
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
