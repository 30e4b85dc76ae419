package dev.penstock.server.state;

import dev.penstock.operator.state.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/** Writes one {@link SortedRun}. It throws {@link UncheckedIOException}. Not thread-safe. */
final class RunWriter {
  private static final int BLOCK_BYTES = 1 << 10;
  private static final int FILTER_BITS_PER_KEY = 10;

  /** The size of blocks once the memory for indexes and filters is used up. */
  private static final int LARGE_BLOCK_BYTES = 16 << 10;

  private final FileStateDisk disk;
  private final FileChannel channel;
  private final boolean isOldest;
  private final boolean hasIndexMemory;
  private final ByteWriter buffer = new ByteWriter(LARGE_BLOCK_BYTES);
  private final LongStream.Builder blockIndex = LongStream.builder();
  private final IntStream.Builder hashes = IntStream.builder();
  private final CRC32C checksum = new CRC32C();
  private int writtenBytes;

  /** Where the open block starts in {@link #buffer}. */
  private int blockStart;

  private int lastHash;

  /**
   * {@code isOldest} runs lose their filters first, because most lookups that reach them succeed.
   */
  RunWriter(FileStateDisk disk, boolean isOldest) {
    this.disk = disk;
    this.isOldest = isOldest;
    hasIndexMemory = disk.hasIndexMemory(isOldest);
    channel = disk.createFile();
  }

  /** Adds an entry, or a deletion if {@code valueLength} is negative. */
  void addEntry(
      int hash,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] value,
      int valueOffset,
      int valueLength) {
    if (hash != lastHash
        && buffer.getLength() - blockStart >= (hasIndexMemory ? BLOCK_BYTES : LARGE_BLOCK_BYTES)) {
      finishBlock();
    }
    if (buffer.getLength() == blockStart) {
      blockIndex.add((long) hash << Integer.SIZE | getSizeBytes());
    }
    lastHash = hash;
    hashes.add(hash);
    buffer.writeVarint(keyLength);
    buffer.writeVarint(valueLength + 1L);
    buffer.writeBytes(key, keyOffset, keyLength);
    buffer.writeBytes(value, valueOffset, Math.max(valueLength, 0));
  }

  int getSizeBytes() {
    return Math.addExact(writtenBytes, buffer.getLength());
  }

  /** Completes a run that has at least one entry. */
  SortedRun finishRun() {
    finishBlock();
    flushBuffer();
    try {
      // Newer runs are often merged before the system writes them. This bounds the dirty pages of
      // the others, whose writes would delay the syncs of the logs.
      if (isOldest) {
        channel.force(false);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new SortedRun(
        disk,
        channel,
        blockIndex.build().toArray(),
        hashes.build().toArray(),
        writtenBytes,
        hasIndexMemory ? FILTER_BITS_PER_KEY : 0);
  }

  void discardRun() {
    disk.deleteFile(channel);
  }

  private void finishBlock() {
    checksum.reset();
    checksum.update(buffer.getData(), blockStart, buffer.getLength() - blockStart);
    buffer.writeBytes(
        ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array(),
        0,
        Integer.BYTES);
    if (buffer.getLength() >= SortedRun.MAX_TRANSFER_BYTES) {
      flushBuffer();
    }
    blockStart = buffer.getLength();
  }

  private void flushBuffer() {
    try {
      for (int done = 0; done < buffer.getLength(); ) {
        done +=
            channel.write(
                ByteBuffer.wrap(
                    buffer.getData(),
                    done,
                    Math.min(buffer.getLength() - done, SortedRun.MAX_TRANSFER_BYTES)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    writtenBytes = getSizeBytes();
    buffer.clear();
  }
}
