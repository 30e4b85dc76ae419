package dev.penstock.server.state;

import java.io.EOFException;
import java.io.IOError;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * An immutable file of ascending entries, with its block index and its Bloom filter outside the
 * heap. Any thread may read it until it is deleted.
 *
 * <p>A block is entries followed by their CRC-32C, and has all entries of each of its hashes. An
 * entry is the varints of its key's length and of its value's length plus 1, the key and the value.
 * A deletion has 0 as the second varint.
 */
final class SortedRun {
  /** The JDK keeps a direct buffer of the largest size that a thread has transferred. */
  static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final FileStateDisk disk;
  private final FileChannel channel;
  private final Arena arena = Arena.ofShared();

  /** For each block, its first hash and its offset, as the high and low half of a long. */
  private final MemorySegment blocks;

  private final MemorySegment filter;
  private final long filterWordCount;
  final int blockCount;
  final int entryCount;
  final int sizeBytes;

  SortedRun(
      FileStateDisk disk,
      FileChannel channel,
      long[] blockIndex,
      int[] hashes,
      int sizeBytes,
      int filterBitsPerKey) {
    this.disk = disk;
    this.channel = channel;
    this.sizeBytes = sizeBytes;
    blockCount = blockIndex.length;
    entryCount = hashes.length;
    blocks = arena.allocateFrom(ValueLayout.JAVA_LONG, blockIndex);
    long[] words = new long[(int) (1 + (long) entryCount * filterBitsPerKey / Long.SIZE)];
    filterWordCount = words.length;
    for (int hash : hashes) {
      long mixed = mixHash(hash);
      words[getFilterWord(mixed)] |= getFilterBits(mixed);
    }
    filter = arena.allocateFrom(ValueLayout.JAVA_LONG, words);
    disk.addUsage(sizeBytes, blocks.byteSize() + filter.byteSize());
  }

  boolean mayContain(int hash) {
    long mixed = mixHash(hash);
    return (getFilterBits(mixed) & ~filter.getAtIndex(ValueLayout.JAVA_LONG, getFilterWord(mixed)))
        == 0;
  }

  /** Returns the last block whose first hash is at most {@code hash}, or 0. */
  int findBlock(int hash) {
    int low = 0;
    for (int count = blockCount; count > 1; ) {
      int half = count / 2;
      int firstHash = (int) (blocks.getAtIndex(ValueLayout.JAVA_LONG, low + half) >>> Integer.SIZE);
      low += Integer.compareUnsigned(firstHash, hash) <= 0 ? half : 0;
      count -= half;
    }
    return low;
  }

  /** Returns the offset of a block, or the file's size for {@link #blockCount}. */
  int getBlockOffset(int block) {
    return block == blockCount ? sizeBytes : (int) blocks.getAtIndex(ValueLayout.JAVA_LONG, block);
  }

  void readBytes(int offset, byte[] target, int length) {
    try {
      for (int done = 0; done < length; ) {
        int count =
            channel.read(
                ByteBuffer.wrap(target, done, Math.min(length - done, MAX_TRANSFER_BYTES)),
                (long) offset + done);
        if (count < 0) {
          throw new EOFException(
              "A file of spilled state is truncated: expectedBytes=" + sizeBytes);
        }
        done += count;
      }
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  void delete() {
    disk.addUsage(-sizeBytes, -blocks.byteSize() - filter.byteSize());
    arena.close();
    disk.deleteFile(channel);
  }

  private int getFilterWord(long mixed) {
    return (int) (((mixed >>> Integer.SIZE) * filterWordCount) >>> Integer.SIZE);
  }

  /** All bits of a key are in one word, so a probe has one cache miss. */
  private static long getFilterBits(long mixed) {
    return 1L << mixed
        | 1L << (mixed >>> 6)
        | 1L << (mixed >>> 12)
        | 1L << (mixed >>> 18)
        | 1L << (mixed >>> 24);
  }

  /** The hashes of a run share their high bits. */
  private static long mixHash(int hash) {
    long mixed = hash * 0x9E37_79B9_7F4A_7C15L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xD6E8_FEB8_6659_FD93L;
    return mixed ^ (mixed >>> 32);
  }
}
