package dev.penstock.log.storage;

import dev.penstock.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file with unreleased entries from a reclaimed segment, or with repaired entries. Its
 * name identifies the content and its index is on disk, so its memory use does not depend on its
 * size.
 */
final class SpillFile extends EntrySource {
  /** The name of a file that is still being written. */
  static final String TEMPORARY_NAME = "log.tmp";

  private static final Pattern NAME =
      Pattern.compile("log-(-?\\d+)-(\\d+)-(\\d+)-(\\d+)-(\\d+)\\.v(\\d+)");
  private static final int MAX_READ_COUNT = 4096;
  private static final int COPY_BYTES = 1 << 20;

  /** Orders the files: a later one replaces the entries of an earlier one. */
  final long sequence;

  private final Disk disk;
  private final long endOffset;
  private volatile long size;

  /** A range of entries to copy into a file. */
  record Input(Reader reader, long firstOffset, long endOffset) {
    /** Treats an unreadable block like a checksum error, so that it cannot stop reclamation. */
    List<byte[]> readEntries(long offset) {
      try {
        return reader.readEntries(offset, endOffset, COPY_BYTES);
      } catch (IOException _) {
        return List.of();
      }
    }
  }

  SpillFile(
      Disk disk, long logId, long generation, long firstOffset, long endOffset, long sequence) {
    super(logId, generation, firstOffset);
    this.disk = disk;
    this.endOffset = endOffset;
    this.sequence = sequence;
  }

  /**
   * Returns the existing file {@code name}, or null if that is not the name of a spill file.
   *
   * @throws IOException if the format version is unknown
   */
  static @Nullable SpillFile open(Disk disk, String name) throws IOException {
    Matcher matcher = NAME.matcher(name);
    if (!matcher.matches()) {
      return null;
    }
    if (!matcher.group(6).equals(Integer.toString(DiskRecord.FORMAT_VERSION))) {
      throw new IOException(
          "Unsupported log format: file=%s, supportedVersion=%d"
              .formatted(name, DiskRecord.FORMAT_VERSION));
    }
    long[] fields =
        IntStream.rangeClosed(1, 5).mapToLong(i -> Long.parseLong(matcher.group(i))).toArray();
    SpillFile spillFile =
        new SpillFile(disk, fields[0], fields[1], fields[2], fields[3], fields[4]);
    try (Disk.File file = disk.openFile(name)) {
      spillFile.size = file.getSize();
    }
    return spillFile;
  }

  String getName() {
    return "log-%s-%s-%s-%s-%s.v%s"
        .formatted(logId, generation, firstOffset, endOffset, sequence, DiskRecord.FORMAT_VERSION);
  }

  long getSize() {
    return size;
  }

  @Override
  long getEndOffset() {
    return endOffset;
  }

  /**
   * Writes the file, on the maintenance worker. The caller syncs the directory.
   *
   * @return the offsets of the entries that were unreadable, which are unreadable here too
   */
  List<Long> writeEntries(List<Input> inputs) throws IOException {
    List<Long> corruptOffsets = new ArrayList<>();
    ByteBuffer index = ByteBuffer.allocate((int) (endOffset - firstOffset + 1) * Integer.BYTES);
    byte[] seed = DiskRecord.createSeed(sequence, logId);
    try (Disk.File file = disk.openFile(TEMPORARY_NAME)) {
      file.truncate(0);
      int bufferBytes = (int) Math.min(COPY_BYTES, 1024L * index.capacity());
      FileAppender output =
          new FileAppender(file, index.capacity(), ByteBuffer.allocate(bufferBytes));
      long syncedPosition = output.getPosition();
      for (Input input : inputs) {
        for (long offset = input.firstOffset; offset < input.endOffset; ) {
          List<byte[]> payloads = input.readEntries(offset);
          if (payloads.isEmpty()) {
            index.putInt((int) output.getPosition());
            corruptOffsets.add(offset++);
          }
          for (byte[] payload : payloads) {
            index.putInt((int) output.getPosition());
            output.appendRecord(
                new DiskRecord(DiskRecord.ENTRY, logId, generation, offset++, 0, payload), seed);
          }
          if (output.getPosition() - syncedPosition >= COPY_BYTES) {
            // Commits on the same disk would wait behind one sync of the whole file.
            output.flush();
            file.sync();
            syncedPosition = output.getPosition();
          }
        }
      }
      output.flush();
      file.write(0, index.putInt((int) output.getPosition()).flip());
      file.sync();
      size = output.getPosition();
    }
    disk.renameFile(TEMPORARY_NAME, getName());
    return corruptOffsets;
  }

  @Override
  Reader createReader() {
    return (offset, limitOffset, maxBytes) -> {
      int count = (int) Math.min(MAX_READ_COUNT, limitOffset - offset);
      ByteBuffer index = ByteBuffer.allocate((count + 1) * Integer.BYTES);
      try (Disk.File file = disk.openFile(getName())) {
        file.read((offset - firstOffset) * Integer.BYTES, index);
        byte[] seed = DiskRecord.createSeed(sequence, logId);
        return readRecords(file, seed, new IndexLocations(index), offset, count, maxBytes);
      }
    };
  }

  private record IndexLocations(ByteBuffer positions) implements Locations {
    @Override
    public int getPosition(int index) {
      return positions.getInt(index * Integer.BYTES);
    }

    @Override
    public int getSize(int index) {
      return getPosition(index + 1) - getPosition(index);
    }
  }
}
