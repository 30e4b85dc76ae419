package dev.penstock.connectors.http;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Warns if two records are one point in line protocol. That is right for a correction, and loses a
 * reading that differs only in a number, such as a channel. It reads a sample of the lines, since
 * such readings recur. Confined to the sink's thread, except for {@link #getWarning}.
 */
final class PointMonitor {
  private static final Pattern LINE =
      Pattern.compile(
          "(?s)(?>(?<series>.+?) _id=\")(?<id>[^\"]++)\",_revision=.* (?<time>-?\\d++)");
  private static final int MAX_POINT_COUNT = 1024;
  private static final int MAX_BYTES_PER_SECOND = 128 << 10;
  private static final long WARNING_NANOS = TimeUnit.HOURS.toNanos(1);

  private final SequencedMap<UUID, String> idsByPoint = new LinkedHashMap<>();
  private long sampleStartNanos = System.nanoTime();
  private int sampleBytes;
  private volatile long warningNanos;
  private volatile @Nullable String warning;

  void checkBody(ByteBuffer body) {
    long nowNanos = System.nanoTime();
    if (nowNanos - sampleStartNanos > TimeUnit.SECONDS.toNanos(1)) {
      sampleStartNanos = nowNanos;
      sampleBytes = 0;
    }
    int length = Math.min(body.remaining(), MAX_BYTES_PER_SECOND - sampleBytes);
    sampleBytes += length;
    String text = StandardCharsets.UTF_8.decode(body.slice(body.position(), length)).toString();
    for (int start = 0, end; (end = text.indexOf('\n', start)) >= 0; start = end + 1) {
      checkLine(text.substring(start, end), nowNanos);
    }
  }

  @Nullable String getWarning() {
    return System.nanoTime() - warningNanos < WARNING_NANOS ? warning : null;
  }

  private void checkLine(String text, long nowNanos) {
    Matcher line = LINE.matcher(text);
    if (!line.matches()) {
      return;
    }
    String point = line.group("series") + " " + line.group("time");
    String id = line.group("id");
    String earlierId =
        idsByPoint.put(UUID.nameUUIDFromBytes(point.getBytes(StandardCharsets.UTF_8)), id);
    if (idsByPoint.size() > MAX_POINT_COUNT) {
      idsByPoint.pollFirstEntry();
    }
    if (earlierId != null && !earlierId.equals(id)) {
      warningNanos = nowNanos;
      warning =
          ("Records %s and %s have the same tags and time, so InfluxDB merges them into one point, and a null keeps the earlier value."
                  + " If a number distinguishes them, make it a tag with a step such as set: {channel: string(channel)}")
              .formatted(earlierId, id);
    }
  }
}
