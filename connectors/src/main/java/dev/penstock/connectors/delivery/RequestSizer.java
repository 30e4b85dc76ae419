package dev.penstock.connectors.delivery;

/**
 * Limits the size of requests to a sink that fails on large ones, with a 413 or without saying so,
 * as through a gateway's timeout. Failures halve the limit and successes double it, but ever more
 * rarely while each increase fails.
 *
 * <p>A rate limiter also refuses sizes that the sink has accepted, and smaller requests make that
 * worse. Once such runs of failures recur, a run of up to twice their length changes no limit.
 *
 * <p>Sizes are {@link Chunk#getEstimatedBytes}. Not thread-safe.
 */
public final class RequestSizer {
  private static final int MAX_GROWTH_INTERVAL = 64;

  /** After so many consecutive failures, a size that the sink used to accept is in doubt too. */
  private static final int MAX_TRANSIENT_FAILURE_COUNT = 4;

  /** About a minute of retries. */
  private static final int MAX_RUN_LENGTH = 64;

  /** Successes are rare under a rate limit, so each raises the limit by more. */
  private static final int RATE_LIMITED_GROWTH_FACTOR = 8;

  private long limitBytes = Long.MAX_VALUE;
  private long largestAcceptedBytes;
  private int successCount;

  /** The number of successes between two increases. */
  private int growthInterval = 1;

  /** The failures since the last success. */
  private int failureCount;

  /** Those of {@link #failureCount} that were attributed to the request's size. */
  private int sizeFailureCount;

  private boolean hasAcceptedSizeFailed;

  /**
   * The length of the last run in which an accepted size failed. This and {@link
   * #toleratedFailureCount} decrease with each request that succeeds at once.
   */
  private int lastRunLength;

  private int toleratedFailureCount;

  /** Adopts what {@code other} has learned about the same sink. */
  public void copyFrom(RequestSizer other) {
    limitBytes = other.limitBytes;
    largestAcceptedBytes = other.largestAcceptedBytes;
    growthInterval = other.growthInterval;
    lastRunLength = other.lastRunLength;
    toleratedFailureCount = other.toleratedFailureCount;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Records a failure of unknown cause, {@code latencyMillis} after the request was sent. */
  public void recordFailure(long sizeBytes, long latencyMillis) {
    hasAcceptedSizeFailed |= sizeBytes <= largestAcceptedBytes;
    // A rate limiter answers at once.
    if (++failureCount <= toleratedFailureCount && latencyMillis < StreamSink.SLOW_ANSWER_MILLIS) {
      return;
    }
    if (++sizeFailureCount > MAX_TRANSIENT_FAILURE_COUNT) {
      largestAcceptedBytes = 0;
    }
    if (sizeBytes > largestAcceptedBytes && (sizeFailureCount > 1 || limitBytes < Long.MAX_VALUE)) {
      halveLimit(sizeBytes);
    }
  }

  /** Records that the sink has refused a request as too large. */
  public void recordTooLarge(long sizeBytes) {
    sizeFailureCount++;
    if (sizeBytes <= largestAcceptedBytes) {
      largestAcceptedBytes = 0;
    }
    halveLimit(sizeBytes);
  }

  public void recordSuccess(long sizeBytes) {
    endFailureRun();
    if (sizeBytes > 1.5 * largestAcceptedBytes) {
      growthInterval = 1;
    }
    largestAcceptedBytes = Math.max(largestAcceptedBytes, sizeBytes);
    if (++successCount >= growthInterval) {
      int factor = toleratedFailureCount > 0 ? RATE_LIMITED_GROWTH_FACTOR : 2;
      limitBytes = Math.max(limitBytes, factor * largestAcceptedBytes);
      successCount = 0;
    }
  }

  private void halveLimit(long failedBytes) {
    limitBytes = Math.max(largestAcceptedBytes, failedBytes / 2);
    if (sizeFailureCount == 1) {
      growthInterval = Math.min(2 * growthInterval, MAX_GROWTH_INTERVAL);
    }
    successCount = 0;
  }

  private void endFailureRun() {
    if (hasAcceptedSizeFailed) {
      toleratedFailureCount =
          Math.max(toleratedFailureCount - 1, 2 * Math.min(failureCount, lastRunLength));
      lastRunLength = Math.min(failureCount, MAX_RUN_LENGTH);
    } else if (failureCount == 0) {
      toleratedFailureCount = Math.max(0, toleratedFailureCount - 1);
      lastRunLength = Math.max(0, lastRunLength - 1);
    }
    failureCount = 0;
    sizeFailureCount = 0;
    hasAcceptedSizeFailed = false;
  }
}
