package dev.penstock.cli.source;

import dev.penstock.core.data.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The durable progress of sending one file to one ingestor, locked while it is open. */
final class CheckpointFile implements Closeable {
  static final int VERSION = 1;

  /**
   * The progress of a send. The batch {@code batchCount} may or may not have been accepted.
   *
   * @param contentHash a hash of the file's content, format and options
   * @param schema the schema with which the batch {@code batchCount} was decoded
   * @param batchCount the number of acknowledged batches; a batch's sequence is its index
   * @param extent null in a checkpoint of release 0.1.0
   */
  record Checkpoint(
      int version,
      String contentHash,
      String producerId,
      Schema schema,
      long batchCount,
      long recordCount,
      boolean complete,
      @Nullable Extent extent) {
    Checkpoint withSchema(Schema current) {
      return new Checkpoint(
          version, contentHash, producerId, current, batchCount, recordCount, complete, extent);
    }

    Checkpoint addBatch(int rowCount, long totalRecordCount) {
      long sum = recordCount + rowCount;
      return new Checkpoint(
          version,
          contentHash,
          producerId,
          schema,
          batchCount + 1,
          sum,
          sum == totalRecordCount,
          extent);
    }
  }

  /**
   * The part of a file that one send covers.
   *
   * @param firstRecord the number of records that were sent before the file grew
   * @param byteCount the length of the decompressed content
   */
  record Extent(long firstRecord, long byteCount) {}

  private final Path path;
  private final FileChannel lock;

  CheckpointFile(Path directory, String name) throws IOException {
    path = Files.createDirectories(directory).resolve(name + ".json");
    lock =
        FileChannel.open(
            directory.resolve(name + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("Another process is sending this file to this ingestor");
    }
  }

  @Nullable Checkpoint read() throws IOException {
    if (!Files.exists(path)) {
      return null;
    }
    try {
      Checkpoint checkpoint =
          JsonMapper.shared().readValue(Files.readAllBytes(path), Checkpoint.class);
      if (checkpoint.version != VERSION) {
        throw new IOException(
            "Unsupported version=%d in %s; --again sends the whole file"
                .formatted(checkpoint.version, path));
      }
      return checkpoint;
    } catch (JacksonException e) {
      throw new IOException("Corrupt checkpoint " + path + "; --again sends the whole file", e);
    }
  }

  void write(Checkpoint checkpoint) throws IOException {
    Path temporary = path.resolveSibling(path.getFileName() + ".tmp");
    Files.write(
        temporary,
        JsonMapper.shared().writeValueAsBytes(checkpoint),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.DSYNC);
    Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel directory = FileChannel.open(Objects.requireNonNull(path.getParent()))) {
      directory.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
