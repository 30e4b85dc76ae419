package dev.penstock.connectors.delivery;

/**
 * Limits the size of requests to a sink that fails on large ones without saying so, for example
 * through a gateway's timeout or a closed connection. Failures halve the limit and successes double
 * it, but ever more rarely while each increase fails. Sizes are {@link Chunk#getEstimatedBytes}.
 * Not thread-safe.
 */
public final class RequestSizer {
  private static final int MAX_GROWTH_INTERVAL = 64;

  /** After so many consecutive failures, a size that the sink used to accept is in doubt too. */
  private static final int MAX_TRANSIENT_FAILURE_COUNT = 4;

  private long limitBytes = Long.MAX_VALUE;
  private long largestAcceptedBytes;
  private int failureCount;
  private int successCount;

  /** The number of successes between two increases. */
  private int growthInterval = 1;

  /** Adopts what {@code other} has learned about the same sink. */
  public void copyFrom(RequestSizer other) {
    limitBytes = other.limitBytes;
    largestAcceptedBytes = other.largestAcceptedBytes;
    growthInterval = other.growthInterval;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public void recordFailure(Chunk chunk) {
    long sizeBytes = chunk.getEstimatedBytes();
    if (++failureCount > MAX_TRANSIENT_FAILURE_COUNT) {
      largestAcceptedBytes = 0;
    }
    if (sizeBytes > largestAcceptedBytes && (failureCount > 1 || limitBytes < Long.MAX_VALUE)) {
      limitBytes = Math.max(largestAcceptedBytes, sizeBytes / 2);
      growthInterval =
          Math.min(failureCount == 1 ? 2 * growthInterval : growthInterval, MAX_GROWTH_INTERVAL);
      successCount = 0;
    }
  }

  public void recordSuccess(Chunk chunk) {
    long sizeBytes = chunk.getEstimatedBytes();
    failureCount = 0;
    if (sizeBytes > 1.5 * largestAcceptedBytes) {
      growthInterval = 1;
    }
    largestAcceptedBytes = Math.max(largestAcceptedBytes, sizeBytes);
    if (++successCount >= growthInterval) {
      limitBytes = Math.max(limitBytes, 2 * largestAcceptedBytes);
      successCount = 0;
    }
  }
}
