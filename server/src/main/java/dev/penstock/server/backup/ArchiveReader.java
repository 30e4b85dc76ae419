package dev.penstock.server.backup;

import dev.penstock.log.LogCut;
import dev.penstock.operator.TableHashes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleConsumer;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/** Reads and verifies an archive as a stream. Its memory is that of the largest part. */
public final class ArchiveReader {
  private static final int FRAME_HEADER_BYTES = 3 * Integer.BYTES;

  /** A lookup table is the largest part, and compression can add a little. */
  private static final int MAX_PART_BYTES = TableHashes.MAX_TABLE_BYTES + (1 << 20);

  private final InputStream input;
  private final ArchivePart.Manifest manifest;
  private final Map<Long, Long> nextOffsets = new HashMap<>();
  private final Map<Long, LogCut> cuts = new HashMap<>();
  private long position;
  private long framePosition;
  private long frameIndex;

  /** Reads the manifest. */
  public ArchiveReader(InputStream input) throws IOException {
    this.input = input;
    ByteBuffer header = ByteBuffer.wrap(readBytes(2 * Integer.BYTES));
    if (header.getInt() != ArchiveWriter.MAGIC) {
      throw new InvalidArchiveException("The file is not a Penstock backup archive");
    }
    int version = header.getInt();
    if (version != ArchiveWriter.VERSION) {
      throw new InvalidArchiveException(
          "The archive has formatVersion=%d, but this release reads formatVersion=%d"
              .formatted(version, ArchiveWriter.VERSION));
    }
    if (!(readFrame() instanceof ArchivePart.Manifest first)) {
      throw createDamaged("it is not a manifest");
    }
    manifest = first;
    for (LogCut log : manifest.logs()) {
      cuts.put(log.logId(), log);
      nextOffsets.put(log.logId(), log.findHeldOffset(log.startOffset()));
    }
  }

  /**
   * Reads a whole archive and returns its manifest.
   *
   * @param progress receives the fraction of the entries that have been read
   */
  public static ArchivePart.Manifest verifyArchive(InputStream input, DoubleConsumer progress)
      throws IOException {
    ArchiveReader reader = new ArchiveReader(input);
    long totalCount =
        reader.manifest.logs().stream()
            .mapToLong(log ->
                log.endOffset()
                    - log.startOffset()
                    - log.releasedRanges().countBelow(log.endOffset()))
            .sum();
    long readCount = 0;
    for (ArchivePart part = reader.readPart(); part != null; part = reader.readPart()) {
      if (part instanceof ArchivePart.Entries entries) {
        readCount += entries.payloads().size();
        progress.accept((double) readCount / totalCount);
      }
    }
    return reader.manifest;
  }

  public ArchivePart.Manifest getManifest() {
    return manifest;
  }

  /** Returns the next table or entries, or null once the archive has proved to be complete. */
  public @Nullable ArchivePart readPart() throws IOException {
    ArchivePart part = readFrame();
    switch (part) {
      case ArchivePart.Manifest _ -> throw createDamaged("it is a second manifest");
      case ArchivePart.Table _ -> {}
      case ArchivePart.Entries(long logId, long offset, List<byte[]> payloads) -> {
        LogCut log = cuts.get(logId);
        if (log == null
            || !nextOffsets.replace(logId, offset, log.findHeldOffset(offset + payloads.size()))) {
          throw createDamaged("logId=%d does not continue at offset=%d".formatted(logId, offset));
        }
      }
      case ArchivePart.Failure(String detail) ->
          throw new InvalidArchiveException(
              "The archive is incomplete, because its backup failed: " + detail);
      case ArchivePart.End _ -> {
        checkEnd();
        return null;
      }
    }
    return part;
  }

  private void checkEnd() throws IOException {
    for (LogCut log : manifest.logs()) {
      if (nextOffsets.getOrDefault(log.logId(), -1L) != log.endOffset()) {
        throw createDamaged("it ends the archive before the end of logId=" + log.logId());
      }
    }
    if (input.read() >= 0) {
      throw createDamaged("it ends the archive, but further bytes follow");
    }
  }

  private ArchivePart readFrame() throws IOException {
    framePosition = position;
    ByteBuffer header = ByteBuffer.wrap(readBytes(FRAME_HEADER_BYTES));
    int blockBytes = header.getInt();
    int partBytes = header.getInt();
    if (Math.min(blockBytes, partBytes) < 0 || Math.max(blockBytes, partBytes) > MAX_PART_BYTES) {
      throw createDamaged("its length is invalid");
    }
    byte[] block = readBytes(blockBytes);
    if (header.getInt() != ArchiveWriter.computeChecksum(frameIndex++, partBytes, block)) {
      throw createDamaged("its checksum does not match");
    }
    try {
      return ArchiveWriter.CODEC.decode(
          LZ4Factory.safeInstance().safeDecompressor().decompress(block, partBytes));
    } catch (RuntimeException e) {
      throw createDamaged(String.valueOf(e.getMessage()));
    }
  }

  private byte[] readBytes(int length) throws IOException {
    byte[] bytes = input.readNBytes(length);
    position += bytes.length;
    if (bytes.length < length) {
      throw new InvalidArchiveException("The archive is truncated after " + position + " bytes");
    }
    return bytes;
  }

  private InvalidArchiveException createDamaged(String reason) {
    return new InvalidArchiveException(
        "The archive is damaged in the frame at byte " + framePosition + ": " + reason);
  }
}
