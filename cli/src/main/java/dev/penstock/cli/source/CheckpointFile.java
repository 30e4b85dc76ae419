package dev.penstock.cli.source;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The durable progress of sending one file to one ingestor, locked while it is open. */
final class CheckpointFile implements Closeable {
  private static final byte[] PLACEHOLDER =
      "{\"version\":%d}".formatted(Checkpoint.VERSION).getBytes(StandardCharsets.UTF_8);

  private final Path path;
  private final Path journalPath;
  private final FileChannel lock;

  CheckpointFile(Path directory, String name) throws IOException {
    path = Files.createDirectories(directory).resolve(name + ".json");
    journalPath = directory.resolve(name + ".requests");
    lock =
        FileChannel.open(
            directory.resolve(name + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("Another process is sending this file to this ingestor");
    }
  }

  /** Replaces the checkpoint with one that an earlier release refuses, instead of sending all. */
  void writePlaceholder() throws IOException {
    Files.deleteIfExists(journalPath);
    replaceFile(path, PLACEHOLDER);
  }

  boolean isPlaceholder() throws IOException {
    return Arrays.equals(Files.readAllBytes(path), PLACEHOLDER);
  }

  /** The {@code send} of release 0.4.0 writes no journal. */
  boolean hasJournal() {
    return Files.exists(journalPath);
  }

  void copyTo(CheckpointFile target) throws IOException {
    if (Files.exists(journalPath)) {
      replaceFile(target.journalPath, Files.readAllBytes(journalPath));
    }
    replaceFile(target.path, Files.readAllBytes(path));
    Files.setLastModifiedTime(target.path, Files.getLastModifiedTime(path));
  }

  RequestJournal openJournal(Destination destination) {
    return new RequestJournal(journalPath, destination);
  }

  /** Returns when the checkpoint, which exists, was last written. */
  long getSavedNanos() throws IOException {
    return Files.getLastModifiedTime(path).to(TimeUnit.NANOSECONDS);
  }

  @Nullable Checkpoint read() throws IOException {
    if (!Files.exists(path)) {
      return null;
    }
    try {
      Checkpoint checkpoint =
          JsonMapper.shared().readValue(Files.readAllBytes(path), Checkpoint.class);
      if (checkpoint.version() < 1 || checkpoint.version() > Checkpoint.VERSION) {
        throw new IOException(
            "Unsupported version=%d in %s; --again sends the whole file"
                .formatted(checkpoint.version(), path));
      }
      return checkpoint;
    } catch (JacksonException e) {
      throw new IOException("Corrupt checkpoint " + path + "; --again sends the whole file", e);
    }
  }

  void write(Checkpoint checkpoint) throws IOException {
    replaceFile(path, JsonMapper.shared().writeValueAsBytes(checkpoint));
  }

  static void replaceFile(Path path, byte[] content) throws IOException {
    Path temporary = path.resolveSibling(path.getFileName() + ".tmp");
    Files.write(
        temporary,
        content,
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
