package dev.penstock.ingest;

import dev.penstock.engine.api.Inspector.Rejections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The requests that this server has recently rejected as invalid, by ingestor. Thread-safe. */
final class RejectionLog {
  static final int MAX_INGESTOR_COUNT = 1024;
  static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(5);
  private static final int MAX_ERROR_LENGTH = 300;

  private record Entry(long count, long consecutiveCount, String error, long timeNanos) {}

  private final Map<String, Entry> entries = new ConcurrentHashMap<>();
  private final LongSupplier clock;

  /** {@code clock} returns monotonic nanoseconds. */
  RejectionLog(LongSupplier clock) {
    this.clock = clock;
  }

  void recordRejection(String ingestorId, String error) {
    if (entries.size() >= MAX_INGESTOR_COUNT && !entries.containsKey(ingestorId)) {
      removeExpiredEntries();
      if (entries.size() >= MAX_INGESTOR_COUNT) {
        return;
      }
    }
    String text =
        error.length() > MAX_ERROR_LENGTH
            ? error.substring(0, error.offsetByCodePoints(MAX_ERROR_LENGTH, -1)) + "..."
            : error;
    entries.merge(
        ingestorId,
        new Entry(1, 1, text, clock.getAsLong()),
        (old, next) ->
            isExpired(old)
                ? next
                : new Entry(old.count + 1, old.consecutiveCount + 1, text, next.timeNanos));
  }

  void recordAcceptance(String ingestorId) {
    Entry entry = entries.get(ingestorId);
    if (entry != null && entry.consecutiveCount > 0) {
      entries.replace(ingestorId, entry, new Entry(entry.count, 0, entry.error, entry.timeNanos));
    }
  }

  List<Rejections> listRejections() {
    removeExpiredEntries();
    return entries.entrySet().stream()
        .map(entry ->
            new Rejections(
                entry.getKey(),
                entry.getValue().count,
                entry.getValue().consecutiveCount,
                entry.getValue().error))
        .toList();
  }

  private void removeExpiredEntries() {
    entries.values().removeIf(this::isExpired);
  }

  private boolean isExpired(Entry entry) {
    return clock.getAsLong() - entry.timeNanos > RETENTION_NANOS;
  }
}
