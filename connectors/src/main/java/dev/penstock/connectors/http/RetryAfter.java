package dev.penstock.connectors.http;

import io.netty.handler.codec.DateFormatter;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;

/** Parses the header {@code Retry-After} (RFC 9110, section 10.2.3). */
final class RetryAfter {
  /** Limits the effect of a wrong header or clock. */
  static final Duration MAX_DELAY = Duration.ofMinutes(10);

  private RetryAfter() {}

  /** Returns the delay that {@code header} asks for, or 0 if it is invalid or in the past. */
  static long parseDelayMillis(String header, Instant now) {
    if (header.matches("[0-9]+")) {
      return (long) Math.min(1000 * Double.parseDouble(header), (double) MAX_DELAY.toMillis());
    }
    Date date = DateFormatter.parseHttpDate(header);
    return date == null
        ? 0
        : Math.clamp(Duration.between(now, date.toInstant()).toMillis(), 0, MAX_DELAY.toMillis());
  }
}
