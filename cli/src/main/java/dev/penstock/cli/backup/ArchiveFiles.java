package dev.penstock.cli.backup;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.Objects;

/** Archives in the local file system. */
final class ArchiveFiles {
  private static final String GLOB = "penstock-*.backup";
  private static final DateTimeFormatter NAME_FORMAT =
      DateTimeFormatter.ofPattern("'penstock-'uuuuMMdd'T'HHmmss.SSS'Z.backup'")
          .withZone(ZoneOffset.UTC);

  private ArchiveFiles() {}

  /** Returns the name of an archive in a directory. Names sort by {@code cutTime}. */
  static String formatName(Instant cutTime) {
    return NAME_FORMAT.format(cutTime);
  }

  /** Returns {@code path}, or the newest archive in it if it is a directory. */
  static Path findArchive(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return path;
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(path, GLOB)) {
      return Streams.stream(files)
          .max(Comparator.naturalOrder())
          .orElseThrow(() -> new IOException("The directory " + path + " has no file " + GLOB));
    }
  }

  /** Creates a file that only its owner can read, since an archive holds records. */
  static Path createTemporary(Path directory) throws IOException {
    return Files.createTempFile(directory, ".backup", ".tmp");
  }

  /** Renames {@code temporary} to {@code target} atomically and durably. */
  static void publishFile(Path temporary, Path target) throws IOException {
    syncFile(temporary);
    Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
    syncFile(Objects.requireNonNull(target.toAbsolutePath().getParent()));
  }

  private static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      channel.force(true);
    }
  }
}
