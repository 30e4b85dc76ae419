package dev.penstock.cli.source;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.stream.Stream;

/** Reads the file descriptors that Linux shows to this user. */
final class OpenFiles {
  private OpenFiles() {}

  /** Returns whether a process is known to have {@code file} open for writing. */
  static boolean hasWriter(Path file) throws IOException {
    Path realPath = file.toRealPath();
    return ProcessHandle.allProcesses().anyMatch(process -> isWriter(process.pid(), realPath));
  }

  private static boolean isWriter(long processId, Path realPath) {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc", Long.toString(processId), "fd"))) {
      return descriptors.anyMatch(descriptor -> isWriteDescriptor(descriptor, realPath));
    } catch (IOException | UncheckedIOException _) {
      return false; // The process has ended, or belongs to another user.
    }
  }

  private static boolean isWriteDescriptor(Path descriptor, Path realPath) {
    try {
      // The link's permissions are the descriptor's access mode.
      return Files.readSymbolicLink(descriptor).equals(realPath)
          && Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
              .contains(PosixFilePermission.OWNER_WRITE);
    } catch (IOException _) {
      return false; // The descriptor has been closed.
    }
  }
}
