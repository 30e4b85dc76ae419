package dev.penstock.cli.source;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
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

  /**
   * Opens the checkpoint of {@code file}, which is named after the cluster so that it outlives a
   * token.
   *
   * @param clusterId empty if the server reports none; the id last seen with {@code token}, or else
   *     the token, then identifies the cluster
   */
  static CheckpointFile openForCluster(
      Path directory, String clusterId, String token, String ingestorId, Path file)
      throws IOException {
    String subject = "\n" + ingestorId + "\n" + file.toRealPath();
    String tokenName = SourceFile.hashText(token + subject);
    Path idPath = directory.resolve(tokenName + ".cluster");
    String knownId = Files.exists(idPath) ? Files.readString(idPath) : "";
    String id = clusterId.isEmpty() ? knownId : clusterId;
    if (id.isEmpty()) {
      return new CheckpointFile(directory, tokenName);
    }
    String name = SourceFile.hashText(id + subject);
    if (!id.equals(knownId)) {
      try (CheckpointFile source = new CheckpointFile(directory, tokenName);
          CheckpointFile target = new CheckpointFile(directory, name)) {
        if (knownId.isEmpty() && Files.exists(source.path) && !Files.exists(target.path)) {
          replaceFile(target.path, Files.readAllBytes(source.path));
        }
        replaceFile(idPath, id.getBytes(StandardCharsets.UTF_8));
        // Without a file that it refuses, the previous release would send everything again.
        replaceFile(
            source.path,
            "{\"version\":%d}".formatted(Checkpoint.VERSION).getBytes(StandardCharsets.UTF_8));
      }
    }
    return new CheckpointFile(directory, name);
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

  private static void replaceFile(Path path, byte[] content) throws IOException {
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
