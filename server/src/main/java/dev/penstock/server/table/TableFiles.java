package dev.penstock.server.table;

import dev.penstock.operator.TableHashes;
import dev.penstock.runtime.system.FileDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One server's tables: unmodified CSV files, each named by its hash. Thread-safe. */
final class TableFiles {
  /** The free space that tables leave for the consensus log and its snapshots. */
  private static final long RESERVE_BYTES = 32 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(TableFiles.class);

  private final Path directory;
  private final FileDisk disk;

  TableFiles(Path directory) throws IOException {
    this.directory = directory;
    disk = new FileDisk(directory);
  }

  /** Returns a table, or null if it is absent. A corrupt file is deleted. */
  synchronized byte @Nullable [] readVerified(String hash) throws IOException {
    Path file = resolveFile(hash);
    try {
      byte[] content = Files.readAllBytes(file);
      if (TableHashes.computeHash(content).equals(hash)) {
        return content;
      }
    } catch (NoSuchFileException e) {
      return null;
    }
    LOG.warn("Deleting a corrupt table: file={}", file);
    Files.delete(file);
    return null;
  }

  byte[] readRange(String hash, int offset, int length) throws IOException {
    if (!Files.exists(resolveFile(hash))) {
      throw new IOException("not found");
    }
    try (RandomAccessFile file = new RandomAccessFile(resolveFile(hash).toFile(), "r")) {
      byte[] range = new byte[Math.clamp(file.length() - offset, 0, length)];
      file.seek(offset);
      file.readFully(range);
      return range;
    }
  }

  /** Returns once the file and its directory entry are synced. */
  synchronized void writeTable(String hash, byte[] content) throws IOException {
    long usableBytes = disk.getUsableBytes();
    if (usableBytes - content.length < RESERVE_BYTES) {
      throw new IOException(
          "No disk space for a table: sizeBytes=%d, usableBytes=%d, reserveBytes=%d"
              .formatted(content.length, usableBytes, RESERVE_BYTES));
    }
    disk.replaceFile(hash, content);
  }

  List<String> listHashes() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(TableHashes::isHash)
          .sorted()
          .toList();
    }
  }

  private Path resolveFile(String hash) throws IOException {
    if (!TableHashes.isHash(hash)) {
      throw new IOException("Invalid table hash");
    }
    return directory.resolve(hash);
  }
}
