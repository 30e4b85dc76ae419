package dev.penstock.consensus;

import dev.penstock.runtime.system.FileDisk;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies that a snapshot and the log hold the state without a gap, and rebuilds Ratis's other
 * files from them. It runs before Ratis starts.
 */
final class RaftRepair {
  private static final SizeInBytes MAX_ENTRY_SIZE = SizeInBytes.valueOf("32MB");
  private static final Logger LOG = LoggerFactory.getLogger(RaftRepair.class);

  /** The entries of a segment file, up to the first corrupt one. */
  private static final class Segment {
    final LogSegmentPath file;
    final long firstIndex;
    final List<LogEntryProto> configurations = new ArrayList<>();
    long lastIndex;
    long lastTerm;

    Segment(LogSegmentPath file) {
      this.file = file;
      firstIndex = Long.parseLong(file.getPath().toFile().getName().split("\\D+", -1)[1]);
      lastIndex = firstIndex - 1;
    }

    void addEntry(LogEntryProto entry) {
      lastIndex = entry.getIndex();
      lastTerm = entry.getTerm();
      if (entry.hasConfigurationEntry()) {
        configurations.add(entry);
      }
    }

    boolean isNeeded(long snapshotIndex) {
      return lastIndex >= Math.max(firstIndex, snapshotIndex);
    }
  }

  private RaftRepair() {}

  /**
   * Repairs the files in both directories.
   *
   * @throws DamagedStateException if entries are missing; no file has then been modified
   */
  static void repairFiles(Path logDirectory, Path snapshotDirectory) throws IOException {
    List<Path> validSnapshots = new ArrayList<>();
    List<Path> corruptSnapshots = new ArrayList<>();
    for (Path file : RaftFiles.listFiles(snapshotDirectory)) {
      if (SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(file.toFile().getName()).matches()) {
        (isValidSnapshot(file) ? validSnapshots : corruptSnapshots).add(file);
      }
    }
    TermIndex snapshot = findNewestSnapshot(validSnapshots);
    List<Segment> segments = readSegments(logDirectory);
    List<Segment> needed =
        segments.stream().filter(segment -> segment.isNeeded(snapshot.getIndex())).toList();
    checkContinuity(snapshot.getIndex(), segments, findNewestSnapshot(corruptSnapshots).getIndex());

    for (Path file : corruptSnapshots) {
      Files.delete(file);
    }
    for (Path file : validSnapshots) {
      if (RaftFiles.getCompleteSnapshotIndex(file) < 0) {
        LOG.warn("Rebuilding the checksum file of snapshot={}", file);
        MD5FileUtil.computeAndSaveMd5ForFile(file.toFile());
      }
    }
    for (Segment segment : segments) {
      repairSegment(segment, snapshot.getIndex());
    }
    repairTerm(logDirectory, needed.isEmpty() ? snapshot.getTerm() : needed.getLast().lastTerm);
    deleteInvalidConfiguration(logDirectory.resolve("raft-meta.conf"), snapshot.getIndex(), needed);
  }

  private static void checkContinuity(long snapshotIndex, List<Segment> segments, long minLastIndex)
      throws DamagedStateException {
    long lastIndex = snapshotIndex;
    for (Segment segment : segments) {
      if (segment.firstIndex > lastIndex + 1) {
        throw new DamagedStateException(
            "No valid snapshot or segment holds the entries between index=%d and segment=%s"
                .formatted(lastIndex, segment.file.getPath()));
      }
      lastIndex = Math.max(lastIndex, segment.lastIndex);
    }
    if (lastIndex < minLastIndex) {
      throw new DamagedStateException(
          "The snapshot at index=%d is corrupt, and the log ends at index=%d"
              .formatted(minLastIndex, lastIndex));
    }
  }

  private static void repairSegment(Segment segment, long snapshotIndex) throws IOException {
    Path path = segment.file.getPath();
    if (!segment.isNeeded(snapshotIndex)) {
      // Ratis would keep a last segment that ends before its snapshot, and refuse every next entry.
      Files.delete(path);
    } else if (!path.toFile().getName().startsWith("log_inprogress_")) {
      // Ratis derives the name of a closed segment from its readable entries.
      Files.move(path, path.resolveSibling("log_" + segment.firstIndex + "-" + segment.lastIndex));
    }
  }

  /** The vote and a later term are lost, which {@link Admission} assumes after any restart. */
  private static void repairTerm(Path logDirectory, long lastTerm) throws IOException {
    if (!RaftFiles.listFiles(logDirectory).isEmpty()
        && RaftFiles.readStoredTerm(logDirectory) < lastTerm) {
      LOG.warn("Rebuilding {} in {} with term={}", RaftFiles.TERM_FILE, logDirectory, lastTerm);
      byte[] content = ("term=" + lastTerm + "\nvotedFor=\n").getBytes(StandardCharsets.UTF_8);
      new FileDisk(logDirectory).replaceFile(RaftFiles.TERM_FILE, content);
    }
  }

  /**
   * The file is a copy of a log entry. Without it, Ratis uses the log or the configured members.
   */
  private static void deleteInvalidConfiguration(
      Path file, long snapshotIndex, List<Segment> segments) throws IOException {
    if (Files.exists(file)
        && !isValidConfiguration(Files.readAllBytes(file), snapshotIndex, segments)) {
      LOG.warn("Deleting the invalid file {}", file);
      Files.delete(file);
    }
  }

  private static boolean isValidConfiguration(
      byte[] content, long snapshotIndex, List<Segment> segments) {
    List<LogEntryProto> entries =
        segments.stream().flatMap(segment -> segment.configurations.stream()).toList();
    try {
      LogEntryProto stored = LogEntryProto.parseFrom(content);
      return stored.hasConfigurationEntry()
          && (stored.getIndex() <= snapshotIndex
              || entries.stream().anyMatch(entry -> entry.getIndex() == stored.getIndex()))
          && entries.stream().allMatch(entry -> listMembers(entry).equals(listMembers(stored)));
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }

  private static List<String> listMembers(LogEntryProto entry) {
    return entry.getConfigurationEntry().getPeersList().stream()
        .map(peer -> peer.getId().toStringUtf8())
        .sorted()
        .toList();
  }

  private static boolean isValidSnapshot(Path file) throws IOException {
    try {
      SnapshotFile.readState(file);
      return true;
    } catch (DamagedStateException e) {
      LOG.warn("Ignoring a snapshot: {}", e.getMessage());
      return false;
    }
  }

  private static TermIndex findNewestSnapshot(List<Path> files) {
    return files.stream()
        .map(file -> SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile()))
        .max(Comparator.comparingLong(TermIndex::getIndex))
        .orElse(TermIndex.valueOf(0, -1));
  }

  private static List<Segment> readSegments(Path logDirectory) throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (Path path : RaftFiles.listFiles(logDirectory)) {
      LogSegmentPath file = LogSegmentPath.matchLogSegment(path);
      if (file != null) {
        segments.add(readSegment(file));
      }
    }
    segments.sort(Comparator.comparingLong(segment -> segment.firstIndex));
    return segments;
  }

  private static Segment readSegment(LogSegmentPath file) throws IOException {
    // Ratis's reader would report an I/O error, such as a missing permission, as the end of the
    // file.
    try (var input = Files.newInputStream(file.getPath())) {
      input.transferTo(OutputStream.nullOutputStream());
    }
    Segment segment = new Segment(file);
    try {
      LogSegment.readSegmentFile(
          file.getPath().toFile(),
          file.getStartEnd(),
          MAX_ENTRY_SIZE,
          Log.CorruptionPolicy.WARN_AND_RETURN,
          null,
          segment::addEntry);
    } catch (RuntimeException e) {
      throw new DamagedStateException("Invalid segment=" + file.getPath() + ": " + e);
    }
    return segment;
  }
}
