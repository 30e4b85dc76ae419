package dev.penstock.core.format;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Schema;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one write call as InfluxDB does: an invalid line is dropped, and a line without a
 * timestamp gets the request's time. Not thread-safe, and neither are its decoders.
 */
public final class InfluxWrite {
  /** Bounds the cost of a request, since an error costs more than a line. */
  private static final int MAX_DROPPED_LINE_COUNT = 100_000;

  private final long defaultTimeNanos;
  private @Nullable FormatException firstError;
  private int droppedLineCount;

  public InfluxWrite(DecodeOptions options, Instant requestTime) {
    ChronoUnit precision = options.epochUnits().precision();
    defaultTimeNanos =
        ChronoUnit.NANOS.between(
            Instant.EPOCH, precision == null ? requestTime : requestTime.truncatedTo(precision));
  }

  /** Returns a decoder that throws the first line's error only if no line is valid. */
  public Decoder createDecoder(Schema schema, DecodeOptions options) {
    TargetSchema target = InfluxFormat.createTarget(schema, options);
    DecodeOptions lineOptions = options.withExclusiveNanos();
    return (data, offset, length) -> {
      firstError = null;
      droppedLineCount = 0;
      Batch batch =
          new InfluxDecoder(target, lineOptions, this).decode(data, offset, length, true).batch();
      if (firstError != null && batch.rowCount() == 0) {
        throw firstError;
      }
      return batch;
    };
  }

  /**
   * Returns InfluxDB's message for the lines that the last decode has dropped, or null for none.
   */
  public @Nullable String describeDroppedLines() {
    return firstError == null
        ? null
        : "partial write: %s dropped=%d".formatted(firstError.getMessage(), droppedLineCount);
  }

  long getDefaultTimeNanos() {
    return defaultTimeNanos;
  }

  void dropLine(FormatException error) {
    if (DecodeLimit.getMaxWorkBytes() < Long.MAX_VALUE) {
      throw new DecodeLimit.ExceededException();
    }
    if (firstError == null) {
      firstError = error;
    }
    if (++droppedLineCount > MAX_DROPPED_LINE_COUNT) {
      throw new FormatException(
          "More than %d lines are invalid, starting with %s"
              .formatted(MAX_DROPPED_LINE_COUNT, firstError.getMessage()));
    }
  }
}
