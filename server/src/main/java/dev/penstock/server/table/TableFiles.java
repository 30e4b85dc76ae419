package dev.penstock.server.table;

import dev.penstock.operator.TableHashes;
import dev.penstock.runtime.system.FileDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One server's tables: unmodified CSV files, each named by its hash. Thread-safe. */
final class TableFiles {
  /** The free space that tables leave for the consensus log and its snapshots. */
  private static final long RESERVE_BYTES = 32 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(TableFiles.class);

  /** Receives the consecutive parts of a table. */
  interface ChunkConsumer {
    void acceptChunk(byte[] chunk) throws IOException;
  }

  /** Passes all parts of a table, or throws. */
  interface ChunkSource {
    void readChunks(ChunkConsumer consumer) throws IOException;
  }

  private final Map<String, Object> writeLocks = new ConcurrentHashMap<>();
  private final Path directory;
  private final FileDisk disk;

  TableFiles(Path directory) throws IOException {
    this.directory = directory;
    disk = new FileDisk(directory);
  }

  /** Returns a table, or null if it is absent. A corrupt file is deleted. */
  byte @Nullable [] readVerified(String hash) throws IOException {
    return verifyTable(hash) ? Files.readAllBytes(resolveFile(hash)) : null;
  }

  /** Returns whether a table is stored, without loading it. A corrupt file is deleted. */
  synchronized boolean verifyTable(String hash) throws IOException {
    Path file = resolveFile(hash);
    if (!Files.exists(file)) {
      return false;
    }
    if (TableHashes.computeHash(file).equals(hash)) {
      return true;
    }
    LOG.warn("Deleting a corrupt table: file={}", file);
    Files.delete(file);
    return false;
  }

  boolean hasTable(String hash) throws IOException {
    return Files.exists(resolveFile(hash));
  }

  byte[] readRange(String hash, int offset, int length) throws IOException {
    if (!hasTable(hash)) {
      throw new IOException("not found");
    }
    try (RandomAccessFile file = new RandomAccessFile(resolveFile(hash).toFile(), "r")) {
      byte[] range = new byte[Math.clamp(file.length() - offset, 0, length)];
      file.seek(offset);
      file.readFully(range);
      return range;
    }
  }

  void writeTable(String hash, byte[] content) throws IOException {
    writeTable(hash, consumer -> consumer.acceptChunk(content));
  }

  /** Holds one chunk at a time, and returns once the file and its directory entry are synced. */
  void writeTable(String hash, ChunkSource source) throws IOException {
    resolveFile(hash);
    synchronized (writeLocks.computeIfAbsent(hash, _ -> new Object())) {
      disk.replaceFile(
          hash,
          file ->
              source.readChunks(chunk -> {
                long usableBytes = disk.getUsableBytes();
                if (usableBytes - chunk.length < RESERVE_BYTES) {
                  throw new IOException(
                      "No disk space for a table: usableBytes=%d, reserveBytes=%d"
                          .formatted(usableBytes, RESERVE_BYTES));
                }
                file.write(file.getSize(), ByteBuffer.wrap(chunk));
              }));
    }
  }

  synchronized void deleteTable(String hash) throws IOException {
    Files.deleteIfExists(resolveFile(hash));
  }

  void syncDirectory() throws IOException {
    disk.syncDirectory();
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
