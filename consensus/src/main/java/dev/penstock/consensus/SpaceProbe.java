package dev.penstock.consensus;

import dev.penstock.runtime.Disk;
import dev.penstock.runtime.system.FileDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;

/** Tests whether Ratis has disk space. It writes a file, because a quota shows in no other way. */
final class SpaceProbe {
  /** Twice the size of a log segment. */
  private static final int REQUIRED_BYTES = 16 << 20;

  private static final int BLOCK_BYTES = 64 << 10;

  private SpaceProbe() {}

  /** Writes beside {@code directory}, which may be absent. Blocks. */
  static synchronized boolean hasSpace(Path directory) {
    String name = directory.getFileName() + ".space-probe";
    try {
      Disk disk = new FileDisk(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
      disk.deleteFile(name);
      if (disk.getUsableBytes() < REQUIRED_BYTES) {
        return false;
      }
      try (Disk.File file = disk.openFile(name)) {
        ByteBuffer zeros = ByteBuffer.allocate(BLOCK_BYTES);
        for (int position = 0; position < REQUIRED_BYTES; position += BLOCK_BYTES) {
          file.write(position, zeros.clear());
        }
      } finally {
        disk.deleteFile(name);
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
