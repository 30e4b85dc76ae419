package dev.penstock.log.storage;

import dev.penstock.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file with entries from a reclaimed segment or from a peer. Its name identifies the
 * content and its index is on disk, so its memory use does not depend on its size.
 */
final class SpillFile extends EntrySource {
  /** The name of a file that is still being written. */
  static final String TEMPORARY_NAME = "log.tmp";

  private static final int VERSION = 2;

  /** Positions, then uncompressed {@link DiskRecord}s. It is only read. */
  private static final int UNCOMPRESSED_VERSION = 1;

  private static final Pattern NAME = Pattern.compile("log-(-?\\d+)-(\\d+(?:-\\d+)*)\\.v(\\d+)");
  private static final int MAX_READ_COUNT = 4096;
  private static final int COPY_BYTES = 1 << 20;

  /** What the files of one server share. */
  record Context(Disk disk, BlockCache cache, int blockBytes, int compressionLevel) {}

  /** Orders the files: a later one replaces the entries of an earlier one. */
  final long sequence;

  /** No entry was appended after this time since the epoch; 0 if it is unknown. */
  final long timeNanos;

  /** Whether only {@link RetainedEntries} refers to the file. Used only on the event loop. */
  boolean isRetained;

  /** Whether the durable state releases all entries. Used only on the event loop. */
  boolean isReleaseDurable;

  private final Context context;
  private final long endOffset;
  private int version = VERSION;
  private volatile long size;
  private volatile long payloadBytes;

  /** A range of entries to copy into a file. */
  record Input(Reader reader, long firstOffset, long endOffset) {
    static Input of(ExtentMap.Extent extent) {
      return new Input(extent.source.createReader(), extent.firstOffset, extent.endOffset);
    }

    static Input of(long firstOffset, List<byte[]> payloads) {
      return new Input((_, _, _) -> payloads, firstOffset, firstOffset + payloads.size());
    }

    /** Returns an input that treats a failed read like a checksum error. */
    Input skipReadErrors() {
      return new Input(
          (offset, limitOffset, maxBytes) -> {
            try {
              return reader.readEntries(offset, limitOffset, maxBytes);
            } catch (IOException _) {
              return List.of();
            }
          },
          firstOffset,
          endOffset);
    }
  }

  SpillFile(Context context, long logId, EntryRange range, long sequence, long timeNanos) {
    super(logId, range.generation(), range.firstOffset());
    this.context = context;
    this.endOffset = range.endOffset();
    this.sequence = sequence;
    this.timeNanos = timeNanos;
  }

  /**
   * Returns the existing file {@code name}, or null if that is not the name of a spill file.
   *
   * @throws IOException if the format version is unknown
   */
  static @Nullable SpillFile open(Context context, String name) throws IOException {
    Matcher matcher = NAME.matcher(name);
    if (!matcher.matches()) {
      return null;
    }
    long[] fields =
        Arrays.stream(matcher.group(2).split("-", -1)).mapToLong(Long::parseLong).toArray();
    int version = fields.length == 6 ? VERSION : UNCOMPRESSED_VERSION;
    if (fields.length < 4 || !matcher.group(3).equals(Integer.toString(version))) {
      throw new IOException(
          "Unsupported log format: file=%s, supportedVersion=%d".formatted(name, VERSION));
    }

    SpillFile spillFile =
        new SpillFile(
            context,
            Long.parseLong(matcher.group(1)),
            new EntryRange(fields[0], fields[1], fields[2]),
            fields[3],
            version == VERSION ? fields[4] : 0);
    try (Disk.File file = context.disk.openFile(name)) {
      spillFile.size = file.getSize();
    }
    spillFile.version = version;
    spillFile.payloadBytes = version == VERSION ? fields[5] : spillFile.size;
    return spillFile;
  }

  /** Returns the log of the file {@code name}, or null if that is not a spill file. */
  static @Nullable Long parseLogId(String name) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches() ? Long.valueOf(matcher.group(1)) : null;
  }

  String getName() {
    return "log-%s-%s-%s-%s-%s%s.v%s"
        .formatted(
            logId,
            generation,
            firstOffset,
            endOffset,
            sequence,
            version == VERSION ? "-" + timeNanos + "-" + payloadBytes : "",
            version);
  }

  long getSize() {
    return size;
  }

  @Override
  long getByteCount() {
    return payloadBytes;
  }

  @Override
  long getEndOffset() {
    return endOffset;
  }

  /**
   * Writes the file, on the maintenance worker. The caller syncs the directory.
   *
   * @return the offsets of the entries that were corrupt, which are unreadable here too
   * @throws IOException also if a read fails, because its entries may be intact
   */
  List<Long> writeEntries(List<Input> inputs) throws IOException {
    List<Long> corruptOffsets = new ArrayList<>();
    long byteCount = 0;
    try (Disk.File file = context.disk.openFile(TEMPORARY_NAME);
        BlockFormat.Writer writer = new BlockFormat.Writer(file, this, context)) {
      file.truncate(0);
      for (Input input : inputs) {
        for (long offset = input.firstOffset; offset < input.endOffset; ) {
          List<byte[]> payloads = input.reader.readEntries(offset, input.endOffset, COPY_BYTES);
          if (payloads.isEmpty()) {
            writer.appendEntry(null);
            corruptOffsets.add(offset++);
          }
          for (byte[] payload : payloads) {
            writer.appendEntry(payload);
            byteCount += payload.length;
            offset++;
          }
        }
      }
      size = writer.finishFile();
    }
    payloadBytes = byteCount;
    context.disk.renameFile(TEMPORARY_NAME, getName());
    return corruptOffsets;
  }

  @Override
  Reader createReader() {
    return version == VERSION ? this::readCompressed : this::readUncompressed;
  }

  private List<byte[]> readCompressed(long offset, long limitOffset, int maxBytes)
      throws IOException {
    BlockFormat.Block block = context.cache.findBlock(this, offset);
    if (block == null) {
      try (Disk.File file = context.disk.openFile(getName())) {
        block = BlockFormat.readBlock(file, this, offset);
      }
      if (block == null) {
        return List.of();
      }
      context.cache.putBlock(this, block);
    }
    List<byte[]> payloads = block.selectEntries(offset, limitOffset, maxBytes);
    long nextOffset = offset + payloads.size();
    long remainingBytes =
        maxBytes
            - payloads.stream().mapToLong(entry -> DiskRecord.HEADER_BYTES + entry.length).sum();
    if (!block.contains(nextOffset)
        && nextOffset < limitOffset
        && remainingBytes >= context.blockBytes) {
      payloads.addAll(readCompressed(nextOffset, limitOffset, (int) remainingBytes));
    }
    return payloads;
  }

  private List<byte[]> readUncompressed(long offset, long limitOffset, int maxBytes)
      throws IOException {
    int count = (int) Math.min(MAX_READ_COUNT, limitOffset - offset);
    ByteBuffer index = ByteBuffer.allocate((count + 1) * Integer.BYTES);
    try (Disk.File file = context.disk.openFile(getName())) {
      file.read((offset - firstOffset) * Integer.BYTES, index);
      byte[] seed = DiskRecord.createSeed(sequence, logId);
      return readRecords(file, seed, new IndexLocations(index), offset, count, maxBytes);
    }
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
