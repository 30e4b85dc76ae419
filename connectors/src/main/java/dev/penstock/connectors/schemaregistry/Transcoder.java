package dev.penstock.connectors.schemaregistry;

import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.JsonWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/**
 * Converts the messages of one registered schema to JSON, so that the JSON decoder's rules for
 * paths, arrays and options apply to every encoding. Thread-safe.
 */
public interface Transcoder {
  /** The length of the magic byte and the schema id. */
  int HEADER_LENGTH = 5;

  DateTimeFormatter TYPED_TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSSSSSSS", Locale.ROOT);

  /** Throws {@link FormatException} if {@code message}, which has its header, is invalid. */
  void writeJson(byte[] message, JsonWriter output);

  /** Returns whether the type of {@code message} has several fields, of which JSON omits some. */
  default boolean hasSeveralFields(byte[] message) {
    return false;
  }

  /** A decimal is quoted, because that fills a string as well as a number. */
  static void writeDecimal(byte[] unscaled, int scale, JsonWriter output) {
    if (unscaled.length > 64 || scale < -160 || scale > 160) {
      throw new FormatException(
          "A decimal is too large: sizeBytes=%d, scale=%d".formatted(unscaled.length, scale));
    }
    BigInteger digits = unscaled.length == 0 ? BigInteger.ZERO : new BigInteger(unscaled);
    output.writeString(new BigDecimal(digits, scale).toPlainString());
  }

  /**
   * Writes a time for a {@code timestamp} field with nine fraction digits and no {@code Z}, so that
   * the ingestor's {@code timeFormat} for texts does not match it.
   */
  static void writeTypedTime(LocalDateTime time, boolean isUtc, JsonWriter output) {
    output.writeString(TYPED_TIME_FORMAT.format(time) + (isUtc ? "+00:00" : ""));
  }

  /** A time beyond 64 bits of nanoseconds, such as 9999-12-31, is valid in a discarded field. */
  static void writeInstant(Instant time, JsonWriter output) {
    if (Math.abs(time.getEpochSecond()) < 9_000_000_000L) {
      output.writeTimestamp(time.getEpochSecond() * 1_000_000_000 + time.getNano());
    } else {
      output.writeString(time.toString());
    }
  }
}
