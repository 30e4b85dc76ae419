package dev.penstock.connectors.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SinkPacerTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private long nowNanos;

  @Test
  void neverDelaysTheOnlyActiveSink() {
    assertThat(getDelayAfterLoad(1, () -> nowNanos)).isZero();
  }

  @Test
  void neverDelaysTheSinksOfAThreadWithSpareTime() {
    assertThat(getDelayAfterLoad(6, () -> nowNanos / 100)).isZero();
  }

  @Test
  void spacesTheRequestsOfABusyThreadByTheNumberOfActiveSinks() {
    assertThat(getDelayAfterLoad(6, () -> nowNanos)).isEqualTo(5 * MILLISECOND_NANOS);
  }

  /** Returns how long a sink must wait directly after a request. */
  private long getDelayAfterLoad(int sinkCount, LongSupplier busyClock) {
    SinkPacer.Activity activity = new SinkPacer.Activity(busyClock);
    List<SinkPacer> pacers = Stream.generate(SinkPacer::new).limit(sinkCount).toList();
    for (int round = 0; round < 100; round++) {
      nowNanos += 10 * MILLISECOND_NANOS;
      pacers.forEach(pacer -> assertThat(pacer.reserveSendSlot(activity, nowNanos)).isZero());
    }
    return pacers.getLast().reserveSendSlot(activity, nowNanos);
  }
}
