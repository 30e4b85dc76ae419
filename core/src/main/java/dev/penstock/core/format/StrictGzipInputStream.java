package dev.penstock.core.format;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Decompresses gzip members, and refuses the trailing bytes that its superclass would ignore. */
public final class StrictGzipInputStream extends GZIPInputStream {
  private static final int TRAILER_BYTES = 8;

  private final CountingStream source;

  /** The offset in the source after the bytes that the inflater was given. */
  private long filledOffset;

  public StrictGzipInputStream(InputStream stream, int bufferBytes) throws IOException {
    CountingStream counting = new CountingStream(stream);
    super(counting, bufferBytes);
    source = counting;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = super.read(target, offset, length);
    if (count < 0) {
      long endOffset = filledOffset - inf.getRemaining() + TRAILER_BYTES;
      if (source.byteCount > endOffset || source.read() >= 0) {
        throw new ZipException(
            "trailing bytes at offset=%d follow the gzip data and are not gzip; compress all of the input"
                .formatted(endOffset));
      }
    }
    return count;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    filledOffset = source.byteCount;
  }

  private static final class CountingStream extends FilterInputStream {
    private long byteCount;

    CountingStream(InputStream stream) {
      super(stream);
    }

    @Override
    public int read() throws IOException {
      int next = in.read();
      byteCount += next < 0 ? 0 : 1;
      return next;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      int count = in.read(target, offset, length);
      byteCount += Math.max(count, 0);
      return count;
    }
  }
}
