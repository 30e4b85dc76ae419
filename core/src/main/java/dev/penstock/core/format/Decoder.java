package dev.penstock.core.format;

import dev.penstock.core.data.Batch;
import org.jspecify.annotations.Nullable;

/** Decodes untrusted bodies or messages to batches of one schema. Thread-safe. */
@FunctionalInterface
public interface Decoder {
  /** The limit on a decoded batch, which must fit in one log entry. */
  long MAX_BATCH_BYTES = 48L << 20;

  /** The limit on a decoded record, whose outputs and dead letter must fit in one log entry. */
  long MAX_RECORD_BYTES = 2 << 20;

  /** The limit on rows times fields in one body, which bounds the memory that it can allocate. */
  int MAX_VALUE_COUNT = 1 << 23;

  /**
   * Decodes every record in {@code data[offset..offset + length)}. The result may have no rows, and
   * does not refer to {@code data}.
   *
   * @throws FormatException if any record is invalid
   */
  Batch decode(byte[] data, int offset, int length);

  default Batch decode(byte[] data) {
    return decode(data, 0, data.length);
  }

  /**
   * Like {@link #decode}, but returns null as soon as the batch or the work exceeds {@code
   * maxBytes}, which is at most {@link #MAX_RECORD_BYTES}. The caller may then use {@link
   * #decodeWithinLimits} on a thread that can afford it.
   */
  default @Nullable Batch tryDecode(byte[] data, int offset, int length, long maxBytes) {
    return DecodeLimit.tryDecode(this, data, offset, length, maxBytes);
  }

  /** Like {@link #decode}, but also refuses records that are too large for an ingestor. */
  default Batch decodeWithinLimits(byte[] data, int offset, int length) {
    return decodeWithinLimits(data, offset, length, 1);
  }

  /** Decodes a part of an input. Errors count its records from {@code firstRecordNumber}. */
  default Batch decodeWithinLimits(byte[] data, int offset, int length, long firstRecordNumber) {
    Batch batch = DecodeLimit.tryDecode(this, data, offset, length, MAX_BATCH_BYTES);
    if (batch == null) {
      throw new FormatException(
          "The decoded records are too large: they exceed maxBytes=" + MAX_BATCH_BYTES);
    }
    int checkedRowCount = batch.getSizeBytes() > MAX_RECORD_BYTES ? batch.rowCount() : 0;
    for (int row = 0; row < checkedRowCount; row++) {
      if (batch.getRowSizeBytes(row) > MAX_RECORD_BYTES) {
        throw new FormatException(
            "Record %d is too large: sizeBytes=%d, maxBytes=%d"
                .formatted(firstRecordNumber + row, batch.getRowSizeBytes(row), MAX_RECORD_BYTES));
      }
    }
    return batch;
  }
}
