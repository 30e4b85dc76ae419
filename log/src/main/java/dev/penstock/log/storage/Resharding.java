package dev.penstock.log.storage;

import dev.penstock.core.ShardSlots;
import dev.penstock.runtime.Disk;
import dev.penstock.runtime.Shard;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites the write-ahead logs of a directory for another number of shards, before they start.
 * While segments of two counts exist, the name of a marker file says which are valid. Blocks.
 */
public final class Resharding {
  private static final Logger LOGGER = LoggerFactory.getLogger(Resharding.class);
  private static final String MARKER_PREFIX = "valid-shard-count-";
  private static final Pattern SEGMENT_NAME =
      Pattern.compile(
          "(?:shard-\\d+-of-(\\d+)\\.|"
              + SegmentFile.NAME_PREFIX
              + "|"
              + SyncMarks.FILE_NAME
              + ").*");
  private static final int BUFFER_BYTES = 1 << 20;

  private Resharding() {}

  /** Returns the number of shards for which {@code disk} has segments, or 0 if it has none. */
  public static int recoverShardCount(Disk disk) throws IOException {
    for (String marker : disk.listFiles()) {
      if (marker.startsWith(MARKER_PREFIX)) {
        // A killed process may have renamed the marker without a sync.
        disk.syncDirectory();
        int validCount = Integer.parseInt(marker.substring(MARKER_PREFIX.length()));
        for (String name : disk.listFiles()) {
          if (parseShardCount(name) != 0 && parseShardCount(name) != validCount) {
            disk.deleteFile(name);
          }
        }
        disk.syncDirectory();
        disk.deleteFile(marker);
        disk.syncDirectory();
      }
    }
    List<Integer> counts =
        disk.listFiles().stream()
            .map(Resharding::parseShardCount)
            .filter(count -> count != 0)
            .distinct()
            .toList();
    if (counts.size() > 1) {
      throw new IOException(
          "The log directory mixes the segments of shardCounts="
              + counts
              + "; restore it from one backup");
    }
    return counts.isEmpty() ? 0 : counts.getFirst();
  }

  /**
   * Returns the count to start with: {@code shardCount}, or the stored one if the rewrite fails, as
   * on a full disk. After a crash, the directory is complete for one of the two.
   */
  public static int convertDirectory(Disk disk, int shardCount, RandomGenerator random)
      throws IOException {
    int storedCount = recoverShardCount(disk);
    if (storedCount == 0 || storedCount == shardCount) {
      return shardCount;
    }
    LOGGER.info(
        "Rewriting the write-ahead log: storedShards={}, shards={}", storedCount, shardCount);
    try {
      rewriteSegments(disk, storedCount, shardCount, random);
    } catch (IOException e) {
      // The partial copy would keep a full disk full.
      int validCount = recoverShardCount(disk);
      if (validCount != shardCount) {
        LOGGER.error(
            "Cannot rewrite the write-ahead log for shards={}, so the server starts with shards={}:"
                + " {}. A rewrite needs as much free disk space as that log occupies",
            shardCount,
            validCount,
            e.getMessage());
      }
      return validCount;
    }
    return shardCount;
  }

  private static void rewriteSegments(
      Disk disk, int storedCount, int shardCount, RandomGenerator random) throws IOException {
    // The deletion of an earlier marker must be durable first.
    disk.syncDirectory();
    disk.openFile(MARKER_PREFIX + storedCount).close();
    disk.syncDirectory();
    List<SegmentWriter> writers =
        Shard.createShards(shardCount).stream()
            .map(shard -> new SegmentWriter(ShardDisk.selectFiles(disk, shard), random))
            .toList();
    try {
      for (Shard source : Shard.createShards(storedCount)) {
        StorageScan.readRecords(
            ShardDisk.selectFiles(disk, source),
            (segment, _, _, record) ->
                writers
                    .get(ShardSlots.selectShard(record.logId(), shardCount))
                    .appendRecord(record, segment.file.getCapacity()));
        SyncMarks.readMarks(ShardDisk.selectFiles(disk, source))
            .forEach((logId, mark) ->
                writers.get(ShardSlots.selectShard(logId, shardCount)).marks.putMark(logId, mark));
      }
      for (SegmentWriter writer : writers) {
        writer.finishSegment();
        writer.marks.writeDurably();
      }
    } finally {
      for (SegmentWriter writer : writers) {
        writer.closeFile();
      }
    }
    disk.syncDirectory();
    disk.renameFile(MARKER_PREFIX + storedCount, MARKER_PREFIX + shardCount);
    var _ = recoverShardCount(disk);
  }

  /** Returns 0 if {@code name} belongs to no shard count. */
  private static int parseShardCount(String name) {
    Matcher matcher = SEGMENT_NAME.matcher(name);
    return matcher.matches()
        ? Integer.parseInt(Objects.requireNonNullElse(matcher.group(1), "1"))
        : 0;
  }

  /** Writes the segments of one new shard. */
  private static final class SegmentWriter {
    private final Disk disk;
    private final RandomGenerator random;
    private final SyncMarks marks;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private Disk.@Nullable File file;
    private byte[] seed = new byte[0];
    private long sequence;
    private long writtenBytes;

    SegmentWriter(Disk disk, RandomGenerator random) {
      this.disk = disk;
      this.random = random;
      this.marks = new SyncMarks(disk);
    }

    void appendRecord(DiskRecord record, int maxSegmentBytes) throws IOException {
      if (file == null || writtenBytes + buffer.size() + record.getSize() > maxSegmentBytes) {
        finishSegment();
        String name = SegmentFile.NAME_PREFIX + Long.toHexString(random.nextLong());
        Segment segment =
            new Segment(new SegmentFile(disk, name, 0, null), ++sequence, random.nextLong());
        file = segment.file.getHandle();
        seed = segment.seed;
        buffer.writeBytes(segment.encodeHeader());
      }
      buffer.writeBytes(record.encodeHeader(seed));
      buffer.writeBytes(record.payload());
      if (buffer.size() >= BUFFER_BYTES) {
        writeBuffer(file);
      }
    }

    void finishSegment() throws IOException {
      if (file != null) {
        writeBuffer(file);
        file.sync();
        closeFile();
        writtenBytes = 0;
      }
    }

    void closeFile() throws IOException {
      if (file != null) {
        file.close();
        file = null;
      }
    }

    private void writeBuffer(Disk.File target) throws IOException {
      target.write(writtenBytes, ByteBuffer.wrap(buffer.toByteArray()));
      writtenBytes += buffer.size();
      buffer.reset();
    }
  }
}
