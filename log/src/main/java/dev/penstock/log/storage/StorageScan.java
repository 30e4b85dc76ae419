package dev.penstock.log.storage;

import dev.penstock.protocol.RecordCodec;
import dev.penstock.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a server's files at start-up and replays the write-ahead log. Blocks. */
final class StorageScan {
  private static final Logger LOGGER = LoggerFactory.getLogger(StorageScan.class);
  private static final int READ_BYTES = 1 << 20;
  private static final int MAX_FIRST_RECORD_BYTES = 4 << 10;

  /** What the disk holds of one log. */
  static final class FoundLog {
    final List<SegmentRun> runs = new ArrayList<>();
    final List<SpillFile> files = new ArrayList<>();
    LogState state = LogState.EMPTY;
    boolean hasState;

    private void replayEntry(Segment segment, int position, int size, DiskRecord entry) {
      if (runs.isEmpty() || !runs.getLast().isContinuedBy(segment, entry)) {
        runs.add(new SegmentRun(segment, entry.logId(), entry.generation(), entry.offset()));
      }
      runs.getLast().addEntry(position, size);
      // Only a state record starts a generation, so a lost record cannot splice two histories.
      if (entry.generation() == state.history().getLastGeneration()
          && entry.offset() >= state.endOffset()) {
        state =
            new LogState(
                state.sealedGeneration(),
                state.startOffset(),
                state.releaseOffset(),
                Math.max(state.commitOffset(), entry.commitOffset()),
                entry.offset() + 1,
                state.history(),
                state.releasedRanges(),
                state.deferredEndOffset(),
                state.retention());
      }
    }
  }

  private final List<Segment> segments = new ArrayList<>();
  private final List<SegmentFile> unusedFiles = new ArrayList<>();
  private final List<SpillFile> spillFiles = new ArrayList<>();
  private final Map<Long, FoundLog> logs = new LinkedHashMap<>();
  private final List<String> unreadableNames = new ArrayList<>();
  private final Set<Long> seenLogIds = new HashSet<>();
  private ByteBuffer window = ByteBuffer.allocate(0);
  private int windowPosition;

  /** Receives the valid records of a write-ahead log, in order. */
  interface RecordVisitor {
    void visitRecord(Segment segment, int position, int size, DiskRecord record) throws IOException;
  }

  private StorageScan() {}

  /** Passes the records that a recovery would replay, with their payloads. */
  static void readRecords(Disk disk, RecordVisitor visitor) throws IOException {
    StorageScan scan = new StorageScan();
    try {
      for (String name : disk.listFiles()) {
        if (name.startsWith(SegmentFile.NAME_PREFIX)) {
          scan.openSegment(disk, name);
        }
      }
      if (scan.hasUnreadableSegment()) {
        throw new IOException("Segments have a corrupt header: files=" + scan.unreadableNames);
      }
      scan.replaySegments(true, visitor);
    } finally {
      scan.segments.forEach(segment -> scan.unusedFiles.add(segment.file));
      for (SegmentFile file : scan.unusedFiles) {
        file.getHandle().close();
      }
    }
  }

  private void replaySegments(boolean copiesPayloads, RecordVisitor visitor) throws IOException {
    segments.sort(Comparator.comparingLong(segment -> segment.sequence));
    for (Segment segment : segments) {
      replaySegment(segment, copiesPayloads, visitor);
    }
  }

  static StorageScan scanDisk(SpillFile.Context files) throws IOException {
    Disk disk = files.disk();
    StorageScan scan = new StorageScan();
    for (String name : disk.listFiles()) {
      scan.openFile(files, name);
    }
    scan.replaySegments(false, scan::replayRecord);
    scan.logs.values().removeIf(log -> !log.hasState);
    scan.spillFiles.sort(Comparator.comparingLong(file -> file.sequence));
    for (SpillFile file : scan.spillFiles) {
      FoundLog log = scan.logs.get(file.logId);
      if (log == null) {
        disk.deleteFile(file.getName());
      } else {
        log.files.add(file);
      }
    }
    disk.deleteFile(SpillFile.TEMPORARY_NAME);
    disk.syncDirectory();
    return scan;
  }

  List<Segment> getSegments() {
    return segments;
  }

  List<SegmentFile> getUnusedFiles() {
    return unusedFiles;
  }

  boolean hasUnreadableSegment() {
    return !unreadableNames.isEmpty();
  }

  Map<Long, FoundLog> getLogs() {
    return logs;
  }

  long getNextSpillSequence() {
    return spillFiles.isEmpty() ? 0 : spillFiles.getLast().sequence + 1;
  }

  private void openFile(SpillFile.Context files, String name) throws IOException {
    Disk disk = files.disk();
    if (!name.startsWith(SegmentFile.NAME_PREFIX)) {
      SpillFile spillFile = SpillFile.open(files, name);
      if (spillFile != null) {
        spillFiles.add(spillFile);
      }
      return;
    }
    openSegment(disk, name);
  }

  private void openSegment(Disk disk, String name) throws IOException {
    Disk.File handle = disk.openFile(name);
    // The previous process may have left unsynced records, which this one will acknowledge.
    handle.sync();
    int capacity = (int) Math.min(Integer.MAX_VALUE, handle.getSize());
    SegmentFile file = new SegmentFile(disk, name, capacity, handle);
    Segment segment = Segment.readHeader(file);
    if (segment != null) {
      segments.add(segment);
    } else if (Segment.isErased(file)) {
      unusedFiles.add(file);
    } else {
      // The file stays, so that no later start forgets the loss.
      handle.close();
      unreadableNames.add(name);
      LOGGER.error(
          "A segment has a corrupt header, so its records are lost: file={}. Logs with one replica"
              + " wait until you accept that: stop the server, delete the file, and start it",
          name);
    }
  }

  /** Replays each valid record, so a corrupt range costs only the records in it. */
  private void replaySegment(Segment segment, boolean copiesPayloads, RecordVisitor visitor)
      throws IOException {
    window.limit(0);
    windowPosition = 0;
    int validEndPosition = Segment.HEADER_BYTES;
    for (int position = validEndPosition;
        position <= segment.file.getCapacity() - DiskRecord.HEADER_BYTES; ) {
      int headerIndex = loadRange(segment, position, DiskRecord.HEADER_BYTES);
      int size = DiskRecord.peekSize(window, headerIndex);
      DiskRecord record = null;
      if (size >= 0
          && size <= segment.file.getCapacity() - position
          && (position == validEndPosition || isPlausibleRecord(headerIndex, size))) {
        int index = loadRange(segment, position, size);
        record = DiskRecord.decode(window, index, segment.seed, copiesPayloads);
      }
      if (record == null) {
        position = skipUnknownTypes(position + 1);
        continue;
      }
      if (position > validEndPosition) {
        LOGGER.warn(
            "Skipped corrupt or torn records: file={}, startPosition={}, endPosition={}",
            segment.file.getName(),
            validEndPosition,
            position);
      }
      seenLogIds.add(record.logId());
      visitor.visitRecord(segment, position, size, record);
      position += size;
      validEndPosition = position;
    }
  }

  /** Bounds the checksums of a search. The first record of a log is its small state. */
  private boolean isPlausibleRecord(int index, int size) {
    return DiskRecord.hasKnownType(window, index)
        && (size <= MAX_FIRST_RECORD_BYTES
            || seenLogIds.contains(DiskRecord.peekLogId(window, index)));
  }

  /** Returns the first position from {@code position} on that the window does not rule out. */
  private int skipUnknownTypes(int position) {
    int index = position - windowPosition;
    while (index <= window.limit() - DiskRecord.HEADER_BYTES
        && !DiskRecord.hasKnownType(window, index)) {
      index++;
    }
    return windowPosition + index;
  }

  /** Moves the window over a range of the file, and returns the range's index in the window. */
  private int loadRange(Segment segment, int position, int size) throws IOException {
    if (size > window.limit() - (position - windowPosition)) {
      int readBytes = Math.max(size, Math.min(READ_BYTES, segment.file.getCapacity()));
      if (window.capacity() < readBytes) {
        window = ByteBuffer.allocate(readBytes);
      }
      segment.file.getHandle().read(position, window.clear().limit(readBytes));
      window.flip();
      windowPosition = position;
    }
    return position - windowPosition;
  }

  private void replayRecord(Segment segment, int position, int size, DiskRecord record)
      throws IOException {
    segment.recordCount++;
    FoundLog log = logs.computeIfAbsent(record.logId(), _ -> new FoundLog());
    switch (record.type()) {
      case DiskRecord.ENTRY -> log.replayEntry(segment, position, size, record);
      case DiskRecord.STATE -> {
        log.state = RecordCodec.of(LogState.class).decode(record.payload());
        log.hasState = true;
      }
      case DiskRecord.REMOVAL -> logs.remove(record.logId());
      default ->
          throw new IOException(
              "Unknown record: type=%d, file=%s".formatted(record.type(), segment.file.getName()));
    }
  }
}
