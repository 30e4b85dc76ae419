package dev.penstock.runtime.system;

import com.sun.nio.file.ExtendedOpenOption;
import dev.penstock.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A sequentially written file that bypasses the page cache. A write zeroes the rest of its block.
 */
final class DirectFile implements Disk.File {
  private static final int BLOCK_BYTES = 4096;
  private static final ThreadLocal<ByteBuffer> STAGING =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect((1 << 20) + 2 * BLOCK_BYTES).alignedSlice(BLOCK_BYTES));

  private final Disk.File buffered;
  private final FileChannel direct;
  private final byte[] tail = new byte[BLOCK_BYTES];
  private long tailEnd = -1;

  DirectFile(Path path, Disk.File buffered) throws IOException {
    this.buffered = buffered;
    direct = FileChannel.open(path, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT);
  }

  @Override
  public synchronized void write(long position, ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      int headBytes = (int) (position % BLOCK_BYTES);
      if (headBytes > 0 && position != tailEnd) {
        buffered.read(position - headBytes, ByteBuffer.wrap(tail, 0, headBytes));
      }
      int count = Math.min(source.remaining(), 1 << 20);
      ByteBuffer staging = STAGING.get().clear().put(tail, 0, headBytes);
      staging.put(source.slice(source.position(), count));
      source.position(source.position() + count);
      int tailBytes = staging.position() % BLOCK_BYTES;
      staging.get(staging.position() - tailBytes, tail, 0, tailBytes);
      staging.put(new byte[-tailBytes & (BLOCK_BYTES - 1)]).flip();
      while (staging.hasRemaining()) {
        direct.write(staging, position - headBytes + staging.position());
      }
      position += count;
      tailEnd = position;
    }
  }

  @Override
  public int read(long position, ByteBuffer target) throws IOException {
    return buffered.read(position, target);
  }

  @Override
  public void sync() throws IOException {
    direct.force(false);
  }

  @Override
  public long getSize() throws IOException {
    return buffered.getSize();
  }

  @Override
  public void truncate(long size) throws IOException {
    buffered.truncate(size);
  }

  @Override
  public void close() throws IOException {
    direct.close();
    buffered.close();
  }
}
