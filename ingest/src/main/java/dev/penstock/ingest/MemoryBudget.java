package dev.penstock.ingest;

import java.util.concurrent.atomic.AtomicLong;

/**
 * One pipeline's share of the bound on the bytes of a server's requests in progress. A pipeline may
 * hold three times what is still free, so the largest user is refused first, and some memory always
 * remains for another pipeline. Thread-safe.
 */
final class MemoryBudget {
  private static final int SMALL_REQUEST_BYTES = 128 << 10;
  private static final int MAX_FREE_MULTIPLE = 3;

  private final long capacityBytes;
  private final AtomicLong serverBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  /** {@code serverBytes} counts the reservations of all pipelines. */
  MemoryBudget(long capacityBytes, AtomicLong serverBytes) {
    this.capacityBytes = capacityBytes;
    this.serverBytes = serverBytes;
  }

  /** Small requests may use somewhat more, so a backfill does not starve live sources. */
  boolean tryReserve(long sizeBytes) {
    long freeBytes = capacityBytes - serverBytes.addAndGet(sizeBytes);
    int multiple = sizeBytes <= SMALL_REQUEST_BYTES ? 2 * MAX_FREE_MULTIPLE : MAX_FREE_MULTIPLE;
    if (usedBytes.addAndGet(sizeBytes) <= multiple * freeBytes) {
      return true;
    }
    release(sizeBytes);
    return false;
  }

  /** Charges memory that cannot be refused, such as the response to a committed request. */
  void reserve(long sizeBytes) {
    serverBytes.addAndGet(sizeBytes);
    usedBytes.addAndGet(sizeBytes);
  }

  void release(long sizeBytes) {
    usedBytes.addAndGet(-sizeBytes);
    serverBytes.addAndGet(-sizeBytes);
  }

  long getUsedBytes() {
    return usedBytes.get();
  }
}
