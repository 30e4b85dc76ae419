package dev.penstock.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A source that always has more to send, over a path with a fixed delay and a shared queue. */
class AdmissionWindowTest {
  private static final long REQUEST_BYTES = 64 << 10;
  private static final long MILLISECOND_NANOS = 1_000_000;

  private long nowNanos;
  private long bottleneckFreeNanos;
  private long pathNanos;
  private long serviceNanos;
  private final AdmissionWindow window = new AdmissionWindow(() -> nowNanos);
  private final ArrayDeque<Request> inFlight = new ArrayDeque<>();

  private record Result(double utilization, long maxQueueNanos) {}

  private final class Request extends AdmissionWindow.Ticket {
    long answerNanos;

    Request() {
      super(REQUEST_BYTES);
    }

    @Override
    void onAdmitted() {
      bottleneckFreeNanos = Math.max(bottleneckFreeNanos, nowNanos) + serviceNanos;
      answerNanos = bottleneckFreeNanos + pathNanos;
      inFlight.add(this);
    }
  }

  @Test
  void keepsTheSharedQueueShortAndTheBottleneckBusy() {
    Result result = runOverload(5, 1);
    assertThat(result.utilization).isGreaterThan(0.95);
    assertThat(result.maxQueueNanos).isLessThan(60 * MILLISECOND_NANOS);
  }

  @Test
  void chargesRequestsByTheDecodedSizeOfRecentOnes() {
    Request expanding = new Request();
    assertThat(window.tryAdmit(expanding)).isTrue();
    window.recordDecodedSize(expanding, 40 << 20);
    for (int i = 0; i < 20; i++) {
      assertThat(window.tryAdmit(new Request())).isFalse();
    }
    window.release(expanding, false);
    assertThat(inFlight).hasSize(1);

    for (int i = 0; i < 10; i++) {
      Request ordinary = inFlight.remove();
      window.recordDecodedSize(ordinary, REQUEST_BYTES);
      window.release(ordinary, false);
    }
    assertThat(window.getWaitingCount()).isZero();
  }

  @Test
  void fillsAPathWithALongDelay() {
    Result result = runOverload(80, 1);
    assertThat(result.utilization).isGreaterThan(0.85);
    assertThat(result.maxQueueNanos).isLessThan(2 * pathNanos);
  }

  @Test
  void admitsNothingFurtherWithoutAnswersAndForgetsWithdrawnRequests() {
    fillWindow();
    int admittedCount = inFlight.size();
    Request withdrawn = new Request();
    assertThat(window.tryAdmit(withdrawn)).isFalse();
    assertThat(window.tryWithdraw(withdrawn)).isTrue();
    for (int i = 0; i < admittedCount; i++) {
      window.release(inFlight.remove(), false);
    }
    assertThat(inFlight).hasSize(1).doesNotContain(withdrawn);
  }

  @Test
  void leavesMemoryForAnotherPipeline() {
    AtomicLong serverBytes = new AtomicLong();
    MemoryBudget greedy = new MemoryBudget(128 << 20, serverBytes);
    while (greedy.tryReserve(1024)) {
      assertThat(serverBytes.get()).isLessThan(128 << 20);
    }
    assertThat(new MemoryBudget(128 << 20, serverBytes).tryReserve(8 << 20)).isTrue();
  }

  /** Runs for a minute, and measures after the first 5 s. */
  private Result runOverload(long pathMillis, long serviceMillis) {
    pathNanos = pathMillis * MILLISECOND_NANOS;
    serviceNanos = serviceMillis * MILLISECOND_NANOS;
    long answerCount = 0;
    long maxQueueNanos = 0;
    while (nowNanos < 60_000 * MILLISECOND_NANOS) {
      fillWindow();
      Request answered = inFlight.remove();
      nowNanos = answered.answerNanos;
      window.release(answered, true);
      if (nowNanos > 5_000 * MILLISECOND_NANOS) {
        answerCount++;
        maxQueueNanos = Math.max(maxQueueNanos, bottleneckFreeNanos - nowNanos);
      }
    }
    return new Result(answerCount * serviceMillis / 55_000.0, maxQueueNanos);
  }

  private void fillWindow() {
    while (window.getWaitingCount() == 0) {
      Request request = new Request();
      if (window.tryAdmit(request)) {
        request.onAdmitted();
      }
    }
  }
}
