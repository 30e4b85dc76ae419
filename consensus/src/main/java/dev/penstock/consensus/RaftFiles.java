package dev.penstock.consensus;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.SizeInBytes;

/**
 * Makes Ratis's files survive a power loss. Ratis syncs log entries and its metadata file, but no
 * directory, truncated segment or received snapshot. Thread-safe.
 */
final class RaftFiles {
  private static final SizeInBytes MAX_ENTRY_SIZE = SizeInBytes.valueOf("32MB");

  private final Path group;
  private final Path logDirectory;
  private final Path snapshotDirectory;
  private final Path receivingDirectory;
  private List<Path> syncedFiles = List.of();
  private String syncedStamp = "";

  RaftFiles(Path directory) {
    group = directory.toAbsolutePath().resolve(RaftMember.GROUP_ID.getUuid().toString());
    logDirectory = group.resolve("current");
    snapshotDirectory = group.resolve("sm");
    receivingDirectory = group.resolve("tmp");
  }

  /** Completes an interrupted installation of a snapshot. Call it before Ratis starts. */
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
    deleteSegmentsBefore(snapshotIndex);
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
            + Files.readString(logDirectory.resolve("raft-meta"), StandardCharsets.ISO_8859_1);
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

  /** Ratis would keep a last segment that ends before its snapshot, and refuse every next entry. */
  private void deleteSegmentsBefore(long snapshotIndex) throws IOException {
    for (Path file : listFiles(logDirectory)) {
      LogSegmentPath segment = snapshotIndex < 0 ? null : LogSegmentPath.matchLogSegment(file);
      if (segment != null && readLastIndex(segment) < snapshotIndex) {
        Files.delete(file);
      }
    }
  }

  private static long readLastIndex(LogSegmentPath segment) throws IOException {
    AtomicLong lastIndex = new AtomicLong(Long.MAX_VALUE);
    LogSegment.readSegmentFile(
        segment.getPath().toFile(),
        segment.getStartEnd(),
        MAX_ENTRY_SIZE,
        Log.CorruptionPolicy.WARN_AND_RETURN,
        null,
        entry -> lastIndex.set(entry.getIndex()));
    return lastIndex.get();
  }

  /** Returns -1 unless {@code path} is a snapshot that matches its checksum file. */
  private static long getCompleteSnapshotIndex(Path path) throws IOException {
    var file = path.toFile();
    if (!SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(file.getName()).matches()
        || !MD5FileUtil.computeMd5ForFile(file).equals(MD5FileUtil.readStoredMd5ForFile(file))) {
      return -1;
    }
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file).getIndex();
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
  private static List<Path> listFiles(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }
}
