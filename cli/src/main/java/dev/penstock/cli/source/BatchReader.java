package dev.penstock.cli.source;

import dev.penstock.core.data.Batch;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.StreamDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes a stream of any length in bounded memory. Not thread-safe. */
final class BatchReader {
  /** Part of the checkpoint format: a resumed file must give the same batches. */
  private static final int BLOCK_BYTES = 1 << 20;

  private static final int MAX_RECORD_BYTES = 16 << 20;

  private final InputStream stream;
  private final StreamDecoder decoder;
  private final boolean repeatable;
  private byte[] buffer = new byte[2 * BLOCK_BYTES];
  private int length;
  private boolean finished;
  private long skipCount;
  private long byteCount;

  /**
   * Creates a reader.
   *
   * @param repeatable true to read whole blocks, so that equal content gives equal batches; false
   *     to return records as soon as they arrive
   */
  BatchReader(InputStream stream, StreamDecoder decoder, boolean repeatable) {
    this.stream = stream;
    this.decoder = decoder;
    this.repeatable = repeatable;
  }

  /** Returns the number of bytes read so far. */
  long getByteCount() {
    return byteCount;
  }

  /** Makes {@link #readBatch} omit the next {@code recordCount} records. */
  void skipRecords(long recordCount) {
    skipCount = recordCount;
  }

  /** Returns the next batch, which has at least one row, or null at the end of the stream. */
  @Nullable Batch readBatch() throws IOException {
    while (!finished) {
      if (length > MAX_RECORD_BYTES) {
        throw new FormatException(
            "A record, an Avro block or a binary body exceeds %d bytes; check for a quote that is never closed"
                .formatted(MAX_RECORD_BYTES));
      }
      if (length + BLOCK_BYTES > buffer.length) {
        buffer = Arrays.copyOf(buffer, 2 * buffer.length);
      }
      int count =
          repeatable
              ? stream.readNBytes(buffer, length, BLOCK_BYTES)
              : stream.read(buffer, length, BLOCK_BYTES);
      finished = repeatable ? count < BLOCK_BYTES : count < 0;
      length += Math.max(count, 0);
      byteCount += Math.max(count, 0);
      StreamDecoder.Chunk chunk = decoder.decode(buffer, 0, length, finished);
      length -= chunk.consumedByteCount();
      System.arraycopy(buffer, chunk.consumedByteCount(), buffer, 0, length);
      Batch batch = chunk.batch();
      int firstRow = (int) Math.min(skipCount, batch.rowCount());
      skipCount -= firstRow;
      if (firstRow < batch.rowCount()) {
        return firstRow == 0 ? batch : batch.selectRange(firstRow, batch.rowCount());
      }
    }
    return null;
  }
}
