package dev.penstock.server.state;

import com.google.common.primitives.Ints;
import java.io.IOError;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads the entries of a {@link SortedRun} in place, and verifies each block. Not thread-safe. */
final class RunCursor {
  private final CRC32C checksum = new CRC32C();
  private final int readAheadBytes;
  private SortedRun run;

  /** Holds the range {@code [bufferStart, bufferEnd)} of the file. */
  private byte[] buffer = {};

  private int bufferStart;
  private int bufferEnd;
  private int block = -1;

  // Offsets in the buffer.
  private int blockEnd;
  private int nextOffset;
  private int keyOffset;

  private int keyLength;

  /** Negative for a deletion. */
  private int valueLength;

  /** The key's index and hash, or {@link Long#MAX_VALUE} after the last entry. */
  long position;

  RunCursor(SortedRun run, int readAheadBytes) {
    this.run = run;
    this.readAheadBytes = readAheadBytes;
  }

  /** Returns the first five bytes of a key. */
  static long readPosition(byte[] data, int offset) {
    return (long) data[offset] << Integer.SIZE
        | Integer.toUnsignedLong(
            Ints.fromBytes(data[offset + 1], data[offset + 2], data[offset + 3], data[offset + 4]));
  }

  /**
   * Moves to {@code key} in {@code target}, and returns whether it is there. It reads at most one
   * block.
   */
  boolean findKey(SortedRun target, byte[] key, long keyPosition) {
    if (!target.equals(run)) {
      run = target;
      block = -1;
      bufferEnd = 0;
    }
    int found = run.findBlock((int) keyPosition);
    // Ascending keys, as those of a checkpoint, continue in their block.
    if (found != block || position >= keyPosition) {
      openBlock(found);
    }
    while (position <= keyPosition) {
      if (position == keyPosition
          && Arrays.equals(buffer, keyOffset, keyOffset + keyLength, key, 0, key.length)) {
        return true;
      }
      if (nextOffset == blockEnd) {
        break;
      }
      readEntry();
    }
    return false;
  }

  /** Moves to the first entry from {@code start} on, which must be in the run's index. */
  void seekPosition(long start) {
    openBlock(run.findBlock((int) start));
    while (position < start) {
      advance();
    }
  }

  void advance() {
    if (nextOffset < blockEnd) {
      readEntry();
    } else if (block + 1 < run.blockCount) {
      openBlock(block + 1);
    } else {
      position = Long.MAX_VALUE;
    }
  }

  int compareKeys(RunCursor other) {
    return position != other.position || position == Long.MAX_VALUE
        ? Long.compare(position, other.position)
        : Arrays.compareUnsigned(
            buffer,
            keyOffset,
            keyOffset + keyLength,
            other.buffer,
            other.keyOffset,
            other.keyOffset + other.keyLength);
  }

  boolean isDeletion() {
    return valueLength < 0;
  }

  byte[] copyKey() {
    return Arrays.copyOfRange(buffer, keyOffset, keyOffset + keyLength);
  }

  byte @Nullable [] copyValue() {
    return isDeletion() ? null : Arrays.copyOfRange(buffer, keyOffset + keyLength, nextOffset);
  }

  void copyEntry(RunWriter writer) {
    writer.addEntry(
        (int) position, buffer, keyOffset, keyLength, buffer, keyOffset + keyLength, valueLength);
  }

  private void openBlock(int index) {
    int start = run.getBlockOffset(index);
    int end = run.getBlockOffset(index + 1);
    if (start < bufferStart || end > bufferEnd) {
      int length = Math.max(end - start, Math.min(readAheadBytes, run.sizeBytes - start));
      if (buffer.length < length) {
        buffer = new byte[length + length / 8];
      }
      run.readBytes(start, buffer, length);
      bufferStart = start;
      bufferEnd = start + length;
    }
    nextOffset = start - bufferStart;
    blockEnd = end - bufferStart - Integer.BYTES;
    checksum.reset();
    checksum.update(buffer, nextOffset, blockEnd - nextOffset);
    if ((int) checksum.getValue() != ByteBuffer.wrap(buffer).getInt(blockEnd)) {
      throw new IOError(
          new IOException("A file of spilled state has a wrong checksum: offset=" + start));
    }
    block = index;
    readEntry();
  }

  private void readEntry() {
    keyLength = readVarint();
    valueLength = readVarint() - 1;
    keyOffset = nextOffset;
    nextOffset += keyLength + Math.max(valueLength, 0);
    position = readPosition(buffer, keyOffset);
  }

  private int readVarint() {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = buffer[nextOffset++];
      value |= (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
