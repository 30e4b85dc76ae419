package dev.penstock.core.format;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The limit on the size of the batch that the current thread decodes. Absent fields, constants and
 * compression make that size independent of the input's, so decoders check it as they proceed.
 */
final class DecodeLimit {
  private static final ScopedValue<Long> MAX_BYTES = ScopedValue.newInstance();

  /** Ends a decode that has exceeded the limit. */
  static final class ExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ExceededException() {
      super(null, null, false, false);
    }
  }

  private DecodeLimit() {}

  /** Returns null as soon as the batch is known to exceed {@code maxBytes}. */
  static @Nullable Batch tryDecode(
      Decoder decoder, byte[] data, int offset, int length, long maxBytes) {
    try {
      Batch batch =
          ScopedValue.where(MAX_BYTES, maxBytes).call(() -> decoder.decode(data, offset, length));
      return batch.getSizeBytes() > maxBytes ? null : batch;
    } catch (ExceededException _) {
      return null;
    }
  }

  static long getMaxBytes() {
    return MAX_BYTES.orElse(Long.MAX_VALUE);
  }

  /**
   * Returns the limit on work that adds nothing to the batch, such as decompression. Only a decode
   * that the caller can repeat with a higher limit has one.
   */
  static long getMaxWorkBytes() {
    long maxBytes = getMaxBytes();
    return maxBytes < Decoder.MAX_BATCH_BYTES ? maxBytes : Long.MAX_VALUE;
  }

  /** Returns the size of a row whose variable-length values are empty, and at least 1. */
  static long getMinRowBytes(Schema schema) {
    long sizeBytes = 0;
    for (Field field : schema.fields()) {
      sizeBytes += field.type().isVariableLength() ? Integer.BYTES : Long.BYTES;
    }
    return Math.max(1, sizeBytes);
  }
}
