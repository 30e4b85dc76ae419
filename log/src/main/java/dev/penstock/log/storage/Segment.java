package dev.penstock.log.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.agrona.collections.Object2LongHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One use of a {@link SegmentFile}. The mutable fields belong to the event loop. */
final class Segment {
  static final int HEADER_BYTES = 28;
  private static final int MAGIC = 0x5057414C;
  private static final int SEED_POSITION = 2 * Integer.BYTES;
  private static final int CHECKSUM_POSITION = HEADER_BYTES - Integer.BYTES;

  /** A header that is in use has about 18 bytes that are not zero. */
  private static final int MAX_CORRUPT_ZERO_COUNT = 4;

  private static final Logger LOGGER = LoggerFactory.getLogger(Segment.class);

  final SegmentFile file;
  final long sequence;
  final byte[] seed;

  /** The logs that have a record here. */
  final Set<StoredLog> logs = new LinkedHashSet<>();

  /** The entries that this process has appended. */
  final Object2LongHashMap<String> byteCountsByPipeline = new Object2LongHashMap<>(0);

  int size = HEADER_BYTES;
  int recordCount;

  Segment(SegmentFile file, long sequence, long salt) {
    this.file = file;
    this.sequence = sequence;
    this.seed = DiskRecord.createSeed(sequence, salt);
  }

  /**
   * Returns the segment that {@code file} holds, or null if its header is erased or beyond repair.
   *
   * @throws IOException if the format version is unknown
   */
  static @Nullable Segment readHeader(SegmentFile file) throws IOException {
    ByteBuffer header = readBytes(file, 0, HEADER_BYTES);
    if (header.getInt(0) != MAGIC || !hasValidChecksum(header)) {
      return isErased(file) ? null : repairHeader(file, header);
    }
    int version = header.getInt(Integer.BYTES);
    if (version != DiskRecord.FORMAT_VERSION) {
      throw new IOException(
          "Unsupported log format: file=%s, version=%d, supportedVersion=%d"
              .formatted(file.getName(), version, DiskRecord.FORMAT_VERSION));
    }
    return decodeHeader(file, header);
  }

  /** Returns whether the header of {@code file} is zero, apart from a few corrupt bytes. */
  static boolean isErased(SegmentFile file) throws IOException {
    ByteBuffer header = readBytes(file, 0, HEADER_BYTES);
    return IntStream.range(0, HEADER_BYTES).filter(index -> header.get(index) != 0).count()
        <= MAX_CORRUPT_ZERO_COUNT;
  }

  /**
   * Recovers the seed if the first record confirms it, or if the header's checksum does with at
   * most one other byte.
   */
  private static @Nullable Segment repairHeader(SegmentFile file, ByteBuffer header)
      throws IOException {
    Segment segment = decodeHeader(file, header);
    int size = DiskRecord.peekSize(readBytes(file, HEADER_BYTES, DiskRecord.HEADER_BYTES), 0);
    if (size < 0
        || size > file.getCapacity()
        || DiskRecord.decode(readBytes(file, HEADER_BYTES, size), 0, segment.seed, false) == null) {
      header.putInt(0, MAGIC).putInt(Integer.BYTES, DiskRecord.FORMAT_VERSION);
      if (!tryCorrectSeed(header)) {
        return null;
      }
    }
    LOGGER.warn("Repaired a corrupt segment header: file={}", file.getName());
    return decodeHeader(file, header);
  }

  private static boolean tryCorrectSeed(ByteBuffer header) {
    for (int index = SEED_POSITION; index < CHECKSUM_POSITION; index++) {
      byte stored = header.get(index);
      for (int value = Byte.MIN_VALUE; value <= Byte.MAX_VALUE; value++) {
        if (hasValidChecksum(header.put(index, (byte) value))) {
          return true;
        }
      }
      header.put(index, stored);
    }
    return false;
  }

  private static Segment decodeHeader(SegmentFile file, ByteBuffer header) {
    return new Segment(
        file, header.getLong(SEED_POSITION), header.getLong(SEED_POSITION + Long.BYTES));
  }

  /** Bytes beyond the end of the file are zero. */
  private static ByteBuffer readBytes(SegmentFile file, int position, int byteCount)
      throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(byteCount);
    file.getHandle().read(position, bytes);
    return bytes.clear();
  }

  private static boolean hasValidChecksum(ByteBuffer header) {
    return header.getInt(CHECKSUM_POSITION) == computeChecksum(header);
  }

  byte[] encodeHeader() {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(MAGIC).putInt(DiskRecord.FORMAT_VERSION).put(seed);
    return header.putInt(computeChecksum(header)).array();
  }

  long getDiskBytes() {
    return Math.max(size, file.getCapacity());
  }

  private static int computeChecksum(ByteBuffer header) {
    CRC32C checksum = new CRC32C();
    checksum.update(header.slice(0, CHECKSUM_POSITION));
    return (int) checksum.getValue();
  }
}
