package dev.penstock.cli.source;

import dev.penstock.core.data.RestoreGap;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The durable progress of sending one file to one ingestor, locked while it is open. */
final class CheckpointFile implements Closeable {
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

  /**
   * Opens the checkpoint of {@code file}. Each history of the data has its own, which no other
   * history changes. A history is named after its latest restore, or without one after its cluster,
   * and its checkpoint starts as a copy of that of its nearest ancestor.
   *
   * @param clusterId empty if the server reports none; the id last seen with {@code token}, or else
   *     the token, then identifies the cluster
   */
  static CheckpointFile openForCluster(
      Path directory,
      String clusterId,
      Destination destination,
      String token,
      String ingestorId,
      Path file)
      throws IOException {
    List<RestoreGap> gaps = destination.getRestoreGaps();
    String subject = "\n" + ingestorId + "\n" + file.toRealPath();
    String tokenName = SourceFile.hashText(token + subject);
    Path idPath = Files.createDirectories(directory).resolve(tokenName + ".cluster");
    String knownId = Files.exists(idPath) ? Files.readString(idPath) : "";
    String id = clusterId.isEmpty() ? knownId : clusterId;
    String rootId =
        gaps.stream()
            .map(RestoreGap::originalClusterId)
            .filter(originalId -> !originalId.isEmpty())
            .findFirst()
            .orElse(id);
    String rootName = rootId.isEmpty() ? tokenName : SourceFile.hashText(rootId + subject);
    Path rootsPath = directory.resolve(SourceFile.hashText(subject) + ".roots");
    List<String> rootNames = registerRoot(rootsPath, rootName);
    if (!id.equals(knownId)) {
      if (knownId.isEmpty()) {
        copyIfAbsent(directory, tokenName, rootName);
      }
      try (CheckpointFile source = new CheckpointFile(directory, tokenName)) {
        Files.deleteIfExists(source.journalPath);
        replaceFile(idPath, id.getBytes(StandardCharsets.UTF_8));
        // Without a file that it refuses, the previous release would send everything again.
        replaceFile(
            source.path,
            "{\"version\":%d}".formatted(Checkpoint.VERSION).getBytes(StandardCharsets.UTF_8));
      }
    }
    if (gaps.isEmpty()) {
      return new CheckpointFile(directory, rootName);
    }
    List<String> names =
        gaps.reversed().stream()
            .map(gap -> SourceFile.hashText(gap.cutNanos() + "/" + gap.restoreNanos() + subject))
            .toList();
    String name = names.getFirst();
    for (String ancestorName : names) {
      copyIfAbsent(directory, ancestorName, name);
    }
    // A cold backup and an archive from before release 0.5.0 do not name their cluster.
    boolean isRootUnknown = gaps.getFirst().originalClusterId().isEmpty();
    for (String candidateName : isRootUnknown ? rootNames : List.<String>of()) {
      if (!Files.exists(directory.resolve(name + ".json"))
          && new RequestJournal(directory.resolve(candidateName + ".requests"), destination)
              .hasRequestInBackup(gaps.getFirst())) {
        copyIfAbsent(directory, candidateName, name);
      }
    }
    copyIfAbsent(directory, rootName, name);
    if (isRootUnknown && !knownId.isEmpty()) {
      copyIfAbsent(directory, SourceFile.hashText(knownId + subject), name);
    }
    return new CheckpointFile(directory, name);
  }

  /** Adds {@code name} to a file's checkpoints of histories without a restore, and returns all. */
  private static List<String> registerRoot(Path rootsPath, String name) throws IOException {
    if (!Files.exists(rootsPath) || !Files.readAllLines(rootsPath).contains(name)) {
      Files.writeString(
          rootsPath,
          "\n" + name,
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND,
          StandardOpenOption.DSYNC);
    }
    return Files.readAllLines(rootsPath).stream().filter(line -> !line.isEmpty()).toList();
  }

  private static void copyIfAbsent(Path directory, String sourceName, String targetName)
      throws IOException {
    if (Files.exists(directory.resolve(targetName + ".json"))
        || !Files.exists(directory.resolve(sourceName + ".json"))) {
      return;
    }
    try (CheckpointFile source = new CheckpointFile(directory, sourceName);
        CheckpointFile target = new CheckpointFile(directory, targetName)) {
      if (Files.exists(source.journalPath)) {
        replaceFile(target.journalPath, Files.readAllBytes(source.journalPath));
      }
      replaceFile(target.path, Files.readAllBytes(source.path));
      Files.setLastModifiedTime(target.path, Files.getLastModifiedTime(source.path));
    }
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
