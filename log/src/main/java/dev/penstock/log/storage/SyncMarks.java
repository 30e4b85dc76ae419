package dev.penstock.log.storage;

import dev.penstock.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far each log without another replica has been synced, which distinguishes lost entries from a
 * torn write. The file is written after the sync that it describes and is not synced itself, so any
 * version of it is a lower bound.
 */
final class SyncMarks {
  static final String FILE_NAME = "sync-marks";
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int MARK_BYTES = 3 * Long.BYTES;
  private static final Logger LOGGER = LoggerFactory.getLogger(SyncMarks.class);

  /** The generation of a log's last entry, and the offset after it. */
  record Mark(long generation, long endOffset) {}

  private final Disk disk;
  private final Map<Long, Mark> marksByLogId = new TreeMap<>();
  private boolean isChanged;

  /** Owned by the thread that writes. */
  private Disk.@Nullable File file;

  SyncMarks(Disk disk) {
    this.disk = disk;
  }

  /** Returns the stored marks by log id, or none if the file is absent or corrupt. Blocks. */
  static Map<Long, Mark> readMarks(Disk disk) throws IOException {
    Map<Long, Mark> marks = new TreeMap<>();
    if (!disk.listFiles().contains(FILE_NAME)) {
      return marks;
    }
    try (Disk.File stored = disk.openFile(FILE_NAME)) {
      ByteBuffer content = ByteBuffer.allocate(Math.max(HEADER_BYTES, (int) stored.getSize()));
      stored.read(0, content);
      int checksum = content.clear().getInt();
      int version = content.getInt();
      int count = content.getInt();
      if (version != FORMAT_VERSION
          || count < 0
          || count > content.remaining() / MARK_BYTES
          || checksum != computeChecksum(content.limit(HEADER_BYTES + count * MARK_BYTES))) {
        LOGGER.warn("Ignoring the corrupt or torn file={}", FILE_NAME);
        return marks;
      }
      while (content.hasRemaining()) {
        marks.put(content.getLong(), new Mark(content.getLong(), content.getLong()));
      }
    }
    return marks;
  }

  /** Adopts the stored marks of {@code logIds}, and drops the others. Blocks. */
  void restoreMarks(Set<Long> logIds) throws IOException {
    marksByLogId.putAll(readMarks(disk));
    isChanged = marksByLogId.keySet().retainAll(logIds);
  }

  void putMark(long logId, Mark mark) {
    marksByLogId.put(logId, mark);
    isChanged = true;
  }

  void removeMark(long logId) {
    isChanged |= marksByLogId.remove(logId) != null;
  }

  boolean hasMark(long logId, Mark mark) {
    return mark.equals(marksByLogId.get(logId));
  }

  /** Returns whether the log has once been synced beyond {@code end}. */
  boolean isAheadOf(long logId, Mark end) {
    Mark mark = marksByLogId.get(logId);
    return mark != null
        && (mark.generation == end.generation
            ? mark.endOffset > end.endOffset
            : mark.generation > end.generation);
  }

  /** Returns the file's new content, or null if no mark has changed since the previous call. */
  @Nullable ByteBuffer encodeIfChanged() {
    if (!isChanged) {
      return null;
    }
    isChanged = false;
    ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + marksByLogId.size() * MARK_BYTES);
    content.putInt(0).putInt(FORMAT_VERSION).putInt(marksByLogId.size());
    marksByLogId.forEach(
        (logId, mark) -> content.putLong(logId).putLong(mark.generation).putLong(mark.endOffset));
    return content.putInt(0, computeChecksum(content.flip()));
  }

  /** Writes a result of {@link #encodeIfChanged}, once its entries are synced. Blocks. */
  void writeContent(ByteBuffer content) {
    try {
      if (file == null) {
        file = disk.openFile(FILE_NAME);
      }
      file.write(0, content);
    } catch (IOException e) {
      // A full disk must still take the records that release its space.
      LOGGER.debug("Cannot write file={}", FILE_NAME, e);
    }
  }

  /** Writes all marks durably. Blocks. */
  void writeDurably() throws IOException {
    ByteBuffer content = encodeIfChanged();
    if (content != null) {
      try (Disk.File target = disk.openFile(FILE_NAME)) {
        target.write(0, content);
        target.sync();
      }
    }
  }

  private static int computeChecksum(ByteBuffer content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content.slice(Integer.BYTES, content.limit() - Integer.BYTES));
    return (int) checksum.getValue();
  }
}
