package dev.penstock.cli.source;

import dev.penstock.core.data.Batch;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.core.format.Decoder;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.StreamDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a stream of any length, in bounded memory, to batches that each fit in one request. Not
 * thread-safe.
 *
 * <p>The division into batches is part of the checkpoint format: a resumed file must give the same.
 */
final class BatchReader {
  /** The {@code maxByteCount} of an input whose records are returned as soon as they arrive. */
  static final long UNBOUNDED = Long.MAX_VALUE;

  private static final int BLOCK_BYTES = 1 << 20;
  private static final int MAX_RECORD_BYTES = 16 << 20;

  /** The limit on an HTTP body, less room for the schema. */
  private static final int MAX_ENCODED_BYTES = 31 << 20;

  private final InputStream stream;
  private final Function<InputSchema, Supplier<StreamDecoder>> decoderFactory;
  private final long maxByteCount;
  private final CRC32C checksum = new CRC32C();
  private Supplier<StreamDecoder> decoders;
  private @Nullable StreamDecoder decoder;
  private byte[] buffer = new byte[2 * BLOCK_BYTES];
  private int length;
  private boolean isAtEnd;
  private boolean needsInput = true;
  private long byteCount;

  /** The decoder's state, and the number of records, before the buffer's first byte. */
  private StreamDecoder.Position position;

  private long recordCount;

  /** The latest batch stays in the buffer, so that it can be decoded again. */
  private int latestByteCount;

  private int latestRowCount;

  /** Creates a reader of the first {@code maxByteCount} bytes of {@code stream}. */
  BatchReader(
      InputStream stream,
      Function<InputSchema, Supplier<StreamDecoder>> decoderFactory,
      InputSchema schema,
      long maxByteCount) {
    this.stream = stream;
    this.decoderFactory = decoderFactory;
    this.maxByteCount = maxByteCount;
    decoders = decoderFactory.apply(schema);
    position = decoders.get().getPosition();
  }

  /** Returns the number of bytes read so far. */
  long getByteCount() {
    return byteCount;
  }

  /** Returns the checksum of the bytes read so far. */
  long getChecksum() {
    return checksum.getValue();
  }

  /** Returns the number of records returned so far. */
  long getRecordCount() {
    return recordCount + latestRowCount;
  }

  /** Makes {@link #readBatch} return the records of the latest batch again. */
  void unreadBatch() {
    latestByteCount = 0;
    latestRowCount = 0;
    decoder = null;
    needsInput = false;
  }

  /** Sets the schema of the following batches. */
  void changeSchema(InputSchema schema) {
    discardLatestBatch();
    decoders = decoderFactory.apply(schema);
    decoder = null;
  }

  /**
   * Returns the next batch, which has at least one row, or null at the end of the stream. After a
   * {@link FormatException}, the reader is positioned at the invalid record.
   */
  @Nullable Batch readBatch() throws IOException {
    return readBatch(Long.MAX_VALUE);
  }

  /** Returns a batch of at most {@code maxRowCount} rows. */
  @Nullable Batch readBatch(long maxRowCount) throws IOException {
    while (true) {
      discardLatestBatch();
      if (needsInput) {
        if (isAtEnd) {
          return null;
        }
        readBlock();
      }
      Batch batch = decodeValidPrefix(maxRowCount);
      if (batch.rowCount() > 0) {
        return batch;
      }
    }
  }

  private void discardLatestBatch() {
    length -= latestByteCount;
    System.arraycopy(buffer, latestByteCount, buffer, 0, length);
    recordCount += latestRowCount;
    latestByteCount = 0;
    latestRowCount = 0;
    position = decoder == null ? position : decoder.getPosition();
  }

  private void readBlock() throws IOException {
    if (length > MAX_RECORD_BYTES) {
      throw new FormatException(
          "A record, a JSON object with its arrays, an Avro block or a binary body exceeds %d bytes; split it, or check for a quote that is never closed"
              .formatted(MAX_RECORD_BYTES));
    }
    if (length + BLOCK_BYTES > buffer.length) {
      buffer = Arrays.copyOf(buffer, 2 * buffer.length);
    }
    int count =
        maxByteCount == UNBOUNDED
            ? Math.max(0, stream.read(buffer, length, BLOCK_BYTES))
            : stream.readNBytes(
                buffer, length, (int) Math.min(BLOCK_BYTES, maxByteCount - byteCount));
    isAtEnd = maxByteCount == UNBOUNDED ? count == 0 : count < BLOCK_BYTES;
    checksum.update(buffer, length, count);
    length += count;
    byteCount += count;
    needsInput = false;
  }

  /** Decodes the buffer, or finds by bisection a part of it that is valid and within the limits. */
  private Batch decodeValidPrefix(long maxRowCount) {
    FormatException error;
    try {
      Batch batch = decodePrefix(length, isAtEnd, maxRowCount);
      needsInput = true;
      return batch;
    } catch (FormatException e) {
      error = e;
    }
    for (int low = 0, high = length; high - low > 1; ) {
      int middle = (low + high) >>> 1;
      try {
        Batch batch = decodePrefix(middle, false, maxRowCount);
        if (batch.rowCount() > 0) {
          return batch;
        }
        unreadBatch();
        low = middle;
      } catch (FormatException _) {
        high = middle;
      }
    }
    throw error;
  }

  private Batch decodePrefix(int prefixLength, boolean last, long maxRowCount) {
    StreamDecoder current = decoder == null ? restoreDecoder() : decoder;
    decoder = null; // Its state is undefined if it throws.
    int[] consumedByteCount = {0};
    Decoder chunkDecoder =
        (data, offset, count) -> {
          StreamDecoder.Chunk chunk = current.decode(data, offset, count, last);
          consumedByteCount[0] = chunk.consumedByteCount();
          return chunk.batch();
        };
    Batch batch = chunkDecoder.decodeWithinLimits(buffer, 0, prefixLength, recordCount + 1);
    if (batch.rowCount() > maxRowCount
        || (batch.getSizeBytes() > MAX_ENCODED_BYTES / 2
            && BatchCodec.encode(batch).length > MAX_ENCODED_BYTES)) {
      throw new FormatException(
          "The block that starts with record %d is too large for one request"
              .formatted(recordCount + 1));
    }
    decoder = current;
    latestByteCount = consumedByteCount[0];
    latestRowCount = batch.rowCount();
    return batch;
  }

  private StreamDecoder restoreDecoder() {
    StreamDecoder restored = decoders.get();
    restored.restorePosition(position);
    return restored;
  }
}
