package dev.penstock.consensus;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.Stream;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;

/**
 * Makes Ratis's files survive a power loss. Ratis syncs log entries and its metadata file, but no
 * directory, truncated segment or received snapshot. Thread-safe.
 */
final class RaftFiles {
  /** The file with the term and the vote. */
  static final String TERM_FILE = "raft-meta";

  private static final int MAX_STALE_TERM_CHECK_COUNT = 30;

  private final Path group;
  private final Path logDirectory;
  private final Path snapshotDirectory;
  private final Path receivingDirectory;
  private List<Path> syncedFiles = List.of();
  private String syncedStamp = "";
  private long lastStoredTerm;
  private int staleTermCheckCount;

  RaftFiles(Path directory) {
    group = directory.toAbsolutePath().resolve(RaftMember.GROUP_ID.getUuid().toString());
    logDirectory = group.resolve("current");
    snapshotDirectory = group.resolve("sm");
    receivingDirectory = group.resolve("tmp");
  }

  /**
   * Completes an interrupted installation of a snapshot, and repairs damaged files. Call it before
   * Ratis starts.
   *
   * @throws DamagedStateException if the remaining files do not hold the state
   */
  void recoverFiles() throws IOException {
    long snapshotIndex = -1;
    for (Path file : listFiles(snapshotDirectory)) {
      snapshotIndex = Math.max(snapshotIndex, getCompleteSnapshotIndex(file));
    }
    List<Path> leftovers = new ArrayList<>(listFiles(receivingDirectory));
    listFiles(group).stream()
        .filter(path -> path.toFile().getName().startsWith("sm.tmp"))
        .forEach(leftovers::add);
    for (Path leftover : leftovers) {
      for (Path file : listFiles(leftover)) {
        long index = getCompleteSnapshotIndex(file);
        if (index > snapshotIndex) {
          adoptSnapshot(file);
          snapshotIndex = index;
        }
      }
    }
    for (Path leftover : leftovers) {
      FileUtils.deleteFully(leftover);
    }
    RaftRepair.repairFiles(logDirectory, snapshotDirectory);
  }

  /**
   * Throws if Ratis has failed to store {@code term}, after which it holds no further election.
   * Ratis raises the term before it writes it, so a lower stored term counts only after many calls,
   * or on a full disk.
   */
  synchronized void checkStoredTerm(long term) throws IOException {
    long storedTerm = readStoredTerm(logDirectory);
    if (storedTerm >= term || storedTerm != lastStoredTerm) {
      lastStoredTerm = storedTerm;
      staleTermCheckCount = 0;
    }
    if (storedTerm < 0
        || ++staleTermCheckCount > MAX_STALE_TERM_CHECK_COUNT
        || (storedTerm < term && !hasSpace())) {
      throw new IOException(
          "Cannot store term=%d in %s: usableBytes=%d"
              .formatted(term, logDirectory, logDirectory.toFile().getUsableSpace()));
    }
  }

  boolean hasSpace() {
    return SpaceProbe.hasSpace(Objects.requireNonNull(group.getParent()));
  }

  /** Syncs all files, which a killed predecessor may have left unsynced, and their directories. */
  void syncAll() throws IOException {
    syncTree(group);
    Path directory = Objects.requireNonNull(group.getParent());
    syncPath(directory);
    syncPath(Objects.requireNonNull(directory.getParent()));
  }

  /** Syncs the term, the vote and the names of the segments, if they have changed. */
  synchronized void syncLogDirectory() throws IOException {
    // The modification time alone is too coarse, and the names alone miss a replaced segment.
    String stamp =
        Files.getLastModifiedTime(logDirectory)
            + Files.readString(logDirectory.resolve(TERM_FILE), StandardCharsets.ISO_8859_1);
    List<Path> files = listFiles(logDirectory);
    if (files.equals(syncedFiles) && stamp.equals(syncedStamp)) {
      return;
    }
    for (Path file : files) {
      // Ratis renames a segment that it truncates.
      if (!syncedFiles.contains(file)) {
        syncTree(file);
      }
    }
    syncPath(logDirectory);
    syncedFiles = files;
    syncedStamp = stamp;
  }

  /** Syncs a received snapshot, before Ratis deletes the old one and purges its log. */
  void syncReceivedSnapshot() throws IOException {
    syncTree(receivingDirectory);
    syncPath(group);
  }

  /** Syncs the names of the snapshots and of their directory. */
  void syncSnapshotDirectory() throws IOException {
    syncPath(snapshotDirectory);
    syncPath(group);
  }

  private void adoptSnapshot(Path file) throws IOException {
    Files.createDirectories(snapshotDirectory);
    Path target = snapshotDirectory.resolve(file.toFile().getName());
    // A copy, so that a crash leaves a complete snapshot in one of the two directories.
    Files.copy(file, target, StandardCopyOption.REPLACE_EXISTING);
    syncPath(target);
    MD5FileUtil.computeAndSaveMd5ForFile(target.toFile());
    syncSnapshotDirectory();
  }

  /** Returns the term in {@code logDirectory}, or -1 if its file is absent or corrupt. */
  static long readStoredTerm(Path logDirectory) throws IOException {
    Properties properties = new Properties();
    try (InputStream input = Files.newInputStream(logDirectory.resolve(TERM_FILE))) {
      properties.load(input);
      return properties.containsKey("votedFor")
          ? Long.parseLong(properties.getProperty("term", ""))
          : -1;
    } catch (NoSuchFileException | IllegalArgumentException _) {
      return -1;
    }
  }

  /** Returns -1 unless {@code path} is a snapshot that matches its checksum file. */
  static long getCompleteSnapshotIndex(Path path) throws IOException {
    var file = path.toFile();
    if (!SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(file.getName()).matches()) {
      return -1;
    }
    var digest = MD5FileUtil.computeMd5ForFile(file);
    try {
      return digest.equals(MD5FileUtil.readStoredMd5ForFile(file))
          ? SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file).getIndex()
          : -1;
    } catch (IOException | IllegalArgumentException _) {
      // The checksum file is malformed.
      return -1;
    }
  }

  private static void syncTree(Path path) throws IOException {
    // Closing any descriptor of a file releases the process's lock on it.
    if (path.endsWith("in_use.lock")) {
      return;
    }
    for (Path child : listFiles(path)) {
      syncTree(child);
    }
    try {
      syncPath(path);
    } catch (NoSuchFileException _) {
      // Ratis has renamed or deleted it meanwhile, which the next call of syncLogDirectory sees.
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Returns nothing unless {@code directory} is a directory. */
  static List<Path> listFiles(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }
}
