package dev.penstock.client;

import dev.penstock.client.protocol.Codecs;
import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.FrameCodec;
import dev.penstock.core.data.Batch;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.OutputBuffer;
import java.nio.charset.StandardCharsets;

/**
 * A caller's payload that the producer has decoded to divide it. Its parts keep it, because they
 * must be decoded again if the ingestor's schema or options change before they are accepted.
 *
 * @param layoutHash {@link FrameCodec#hashLayout} of the layout that decoded it
 */
record SourcePayload(String format, byte[] data, long layoutHash, int rowCount) {
  /** The format and payload of an append. */
  record Content(String format, byte[] payload) {}

  /** Throws {@link FormatException} if {@code data} is invalid under {@code layout}. */
  static Batch decodeRows(String format, byte[] data, Frame.Layout layout) {
    return Codecs.getAppendDecoder(format, layout.schema(), layout.options())
        .decodeWithinLimits(data, 0, data.length);
  }

  /** Returns {@code rows} as {@code layout} decodes them, or else the error. */
  Content encodeRows(int[] rows, Frame.Layout layout) {
    try {
      Batch batch = decodeRows(format, data, layout);
      if (batch.rowCount() != rowCount) {
        throw new FormatException(
            "The ingestor's options changed while the payload was sent, and it now has %d records instead of %d"
                .formatted(batch.rowCount(), rowCount));
      }
      OutputBuffer output = new OutputBuffer(data.length);
      Codecs.getEncoder("binary", batch.schema())
          .encodeBatch(batch.selectRows(rows, rows.length), output);
      if (output.size() > Frame.MAX_PAYLOAD_BYTES) {
        throw new FormatException(
            "The ingestor's schema changed while the payload was sent, and a part now exceeds maxBytes="
                + Frame.MAX_PAYLOAD_BYTES);
      }
      return new Content("binary", output.toByteArray());
    } catch (FormatException e) {
      return new Content(
          Frame.Append.ERROR_FORMAT,
          String.valueOf(e.getMessage()).getBytes(StandardCharsets.UTF_8));
    }
  }
}
