package dev.penstock.connectors.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestSizerTest {
  private static final long ROW_BYTES = 69;
  private static final long FULL_BYTES = 1_000_000;

  private final RequestSizer sizer = new RequestSizer();

  @Test
  void rarelyExceedsTheSizeThatASinkAccepts() {
    assertThat(countFailures(400, 100_000)).isLessThan(20);
  }

  @Test
  void regainsTheFullSizeSoonAfterAnOutage() {
    assertThat(countFailures(100, 0)).isEqualTo(100);
    assertThat(sizer.getLimitBytes()).isLessThan(100);
    assertThat(countFailures(20, FULL_BYTES)).isZero();
    assertThat(sizer.getLimitBytes()).isGreaterThan(FULL_BYTES);
  }

  @Test
  void doesNotTakeOneOutageForARateLimit() {
    countFailures(100, 100_000);
    countFailures(100, 0);
    assertThat(countFailures(400, 100_000)).isLessThan(20);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 2, 1000000", "1, 7, 1000000", "1, 70, 1000000", "3, 13, 1000000",
    "10, 13, 1000000", "20, 70, 1000000", "100, 13, 1000000", "1, 7, 100000"
  })
  void keepsRequestsLargeUnderARateLimit(int burstSize, int refusalCount, long acceptedBytes) {
    long deliveredBytes = 0;
    int periodCount = 100;
    for (int period = 0; period < periodCount; period++) {
      for (int successCount = 0; successCount < burstSize; ) {
        long sentBytes = sendRequest(acceptedBytes);
        deliveredBytes += sentBytes;
        successCount += Long.signum(sentBytes);
      }
      countFailures(refusalCount, 0);
    }
    assertThat(deliveredBytes / periodCount / burstSize).isGreaterThan(acceptedBytes / 2);
  }

  private int countFailures(int requestCount, long acceptedBytes) {
    int failureCount = 0;
    for (int i = 0; i < requestCount; i++) {
      failureCount += sendRequest(acceptedBytes) == 0 ? 1 : 0;
    }
    return failureCount;
  }

  /** Returns the size of the request, or 0 if it fails because it exceeds {@code acceptedBytes}. */
  private long sendRequest(long acceptedBytes) {
    long sizeBytes =
        Math.clamp(sizer.getLimitBytes(), ROW_BYTES, FULL_BYTES) / ROW_BYTES * ROW_BYTES;
    if (sizeBytes > acceptedBytes) {
      sizer.recordFailure(sizeBytes, 0);
      return 0;
    }
    sizer.recordSuccess(sizeBytes);
    return sizeBytes;
  }
}
