package dev.penstock.connectors.session;

import dev.penstock.core.HeapBudget;
import dev.penstock.core.format.Decoder;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Divides a quarter of the heap equally among the buffers of the process's sources. Fixed shares
 * keep a source that is held back from stopping another. Thread-safe.
 */
public final class SourceMemory {
  /** About the sum of one source's buffers at their full size. */
  private static final long FULL_SHARE_BYTES = 48 << 20;

  private static final long TOTAL_BYTES = HeapBudget.SOURCE_BUFFER_BYTES;
  private static final int MIN_LIMIT_BYTES = 16 << 10;
  private static final AtomicInteger SOURCE_COUNT = new AtomicInteger();

  private SourceMemory() {}

  /** Returns the current limit of a buffer whose full size is {@code maxBytes}. */
  public static int scaleLimit(int maxBytes) {
    long shareBytes = TOTAL_BYTES / Math.max(1, SOURCE_COUNT.get());
    return Math.clamp(
        maxBytes * Math.min(shareBytes, FULL_SHARE_BYTES) / FULL_SHARE_BYTES,
        MIN_LIMIT_BYTES,
        maxBytes);
  }

  /** Returns whether every source can decode and submit a message of the largest size at once. */
  static boolean hasRoomForAnyMessage() {
    return TOTAL_BYTES / Math.max(1, SOURCE_COUNT.get())
        >= FULL_SHARE_BYTES + Decoder.MAX_BATCH_BYTES;
  }

  static void addSources(int deltaCount) {
    SOURCE_COUNT.addAndGet(deltaCount);
  }
}
