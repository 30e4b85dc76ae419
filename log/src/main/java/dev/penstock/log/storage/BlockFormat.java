package dev.penstock.log.storage;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.github.luben.zstd.util.Native;
import dev.penstock.runtime.Disk;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Version 2 of a spill file: Zstandard frames of consecutive entries, then their index.
 * docs/storage.md has the layout. Blocks, and runs on a worker.
 */
final class BlockFormat {
  /** See journal/spill-compression.md for other sizes. */
  static final int MAX_BLOCK_BYTES = 256 << 10;

  private static final int LOCATION_BYTES = 4 * Integer.BYTES;
  private static final int UNREADABLE_LENGTH = -1;

  /** Commits on the same disk would wait behind one sync of a whole file. */
  private static final int SYNC_BYTES = 1 << 20;

  /** Decompressed entries. One that was unreadable when the file was written is null. */
  record Block(long firstOffset, List<byte @Nullable []> payloads, int payloadBytes) {
    boolean contains(long offset) {
      return offset >= firstOffset && offset < firstOffset + payloads.size();
    }

    /** Returns what {@link EntrySource.Reader#readEntries} does, within this block. */
    List<byte[]> selectEntries(long offset, long endOffset, int maxBytes) {
      List<byte[]> selected = new ArrayList<>();
      long byteCount = 0;
      for (long next = offset; next < endOffset && contains(next); next++) {
        byte[] payload = payloads.get((int) (next - firstOffset));
        if (payload == null || (next > offset && byteCount >= maxBytes)) {
          break;
        }
        selected.add(payload);
        byteCount += DiskRecord.HEADER_BYTES + payload.length;
      }
      return selected;
    }
  }

  private BlockFormat() {}

  /** Loads the native library. That needs a temporary file, so a later call may succeed. */
  static void loadCodec() throws IOException {
    try {
      Native.load();
    } catch (LinkageError e) {
      throw new IOException(
          "Cannot load Zstandard from java.io.tmpdir=" + System.getProperty("java.io.tmpdir"), e);
    }
  }

  /** Returns the verified block of {@code source} that holds {@code offset}, or null. */
  static @Nullable Block readBlock(Disk.File file, EntrySource source, long offset)
      throws IOException {
    long indexEnd = file.getSize() - Integer.BYTES;
    int blockCount = indexEnd < 0 ? 0 : readBytes(file, indexEnd, Integer.BYTES).getInt();
    if (blockCount <= 0 || blockCount > indexEnd / LOCATION_BYTES) {
      return null;
    }
    int indexBytes = blockCount * LOCATION_BYTES;
    ByteBuffer index = readBytes(file, indexEnd - indexBytes, indexBytes);
    while (index.hasRemaining()) {
      long firstOffset = source.firstOffset + index.getInt();
      int entryCount = index.getInt();
      int position = index.getInt();
      int size = index.getInt();
      if (offset >= firstOffset && offset < firstOffset + entryCount && position >= 0) {
        return decodeBlock(new RangeInput(file, position, size), source, firstOffset, entryCount);
      }
    }
    return null;
  }

  private static @Nullable Block decodeBlock(
      InputStream frame, EntrySource source, long firstOffset, int entryCount) throws IOException {
    loadCodec();
    try (DataInputStream input =
        new DataInputStream(
            new BufferedInputStream(
                new ZstdInputStreamNoFinalizer(frame, RecyclingBufferPool.INSTANCE)))) {
      if (input.readLong() != source.logId
          || input.readLong() != source.generation
          || input.readLong() != firstOffset) {
        return null;
      }
      List<byte @Nullable []> payloads = new ArrayList<>();
      int payloadBytes = 0;
      while (payloads.size() < entryCount) {
        int length = input.readInt();
        if (length > DiskRecord.MAX_BYTES || payloadBytes > MAX_BLOCK_BYTES) {
          return null;
        }
        byte[] payload = length < 0 ? null : new byte[length];
        if (payload != null) {
          input.readFully(payload);
          payloadBytes += length;
        }
        payloads.add(payload);
      }
      // The end of the frame verifies its checksum.
      return input.read() < 0 ? new Block(firstOffset, payloads, payloadBytes) : null;
    } catch (ZstdIOException | EOFException _) {
      return null;
    }
  }

  private static ByteBuffer readBytes(Disk.File file, long position, int size) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(size);
    file.read(position, buffer);
    return buffer.clear();
  }

  /** Writes the entries of one file, in order. */
  static final class Writer implements Closeable {
    private final EntrySource source;
    private final SpillFile.Context context;
    private final FileOutput output;
    private final ByteArrayOutputStream index = new ByteArrayOutputStream();
    private @Nullable DataOutputStream block;
    private int entryCount;
    private int blockFirstIndex;
    private int blockPosition;

    Writer(Disk.File file, EntrySource source, SpillFile.Context context) throws IOException {
      loadCodec();
      this.source = source;
      this.context = context;
      output = new FileOutput(file);
    }

    /** Appends an entry, which is unreadable if {@code payload} is null. */
    void appendEntry(byte @Nullable [] payload) throws IOException {
      DataOutputStream current = block == null ? startBlock() : block;
      current.writeInt(payload == null ? UNREADABLE_LENGTH : payload.length);
      if (payload != null) {
        current.write(payload);
      }
      entryCount++;
      if (current.size() >= context.blockBytes()) {
        finishBlock();
      }
    }

    /** Writes the index, syncs the file and returns its size. */
    int finishFile() throws IOException {
      finishBlock();
      new DataOutputStream(index).writeInt(index.size() / LOCATION_BYTES);
      index.writeTo(output);
      output.file.sync();
      return output.position;
    }

    @Override
    public void close() throws IOException {
      DataOutputStream current = block;
      block = null;
      if (current != null) {
        current.close();
      }
    }

    private DataOutputStream startBlock() throws IOException {
      blockFirstIndex = entryCount;
      blockPosition = output.position;
      block =
          new DataOutputStream(
              new BufferedOutputStream(
                  new ZstdOutputStreamNoFinalizer(
                          output, RecyclingBufferPool.INSTANCE, context.compressionLevel())
                      .setChecksum(true)));
      block.writeLong(source.logId);
      block.writeLong(source.generation);
      block.writeLong(source.firstOffset + entryCount);
      return block;
    }

    private void finishBlock() throws IOException {
      if (block != null) {
        close();
        DataOutputStream location = new DataOutputStream(index);
        location.writeInt(blockFirstIndex);
        location.writeInt(entryCount - blockFirstIndex);
        location.writeInt(blockPosition);
        location.writeInt(output.position - blockPosition);
      }
    }
  }

  private static final class FileOutput extends OutputStream {
    final Disk.File file;
    int position;
    private int syncedPosition;

    FileOutput(Disk.File file) {
      this.file = file;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int start, int length) throws IOException {
      if (length > 0) {
        file.write(position, ByteBuffer.wrap(bytes, start, length));
        position += length;
      }
      if (position - syncedPosition >= SYNC_BYTES) {
        file.sync();
        syncedPosition = position;
      }
    }
  }

  private static final class RangeInput extends InputStream {
    private final Disk.File file;
    private final long endPosition;
    private long position;

    RangeInput(Disk.File file, long position, int size) {
      this.file = file;
      this.position = position;
      endPosition = position + size;
    }

    @Override
    public int read() throws IOException {
      byte[] value = new byte[1];
      return read(value) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] bytes, int start, int length) throws IOException {
      int count =
          file.read(
              position,
              ByteBuffer.wrap(bytes, start, Math.clamp(endPosition - position, 0, length)));
      position += count;
      return count == 0 && length > 0 ? -1 : count;
    }
  }
}
