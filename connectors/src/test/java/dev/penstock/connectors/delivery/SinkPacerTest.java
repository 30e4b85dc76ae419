package dev.penstock.connectors.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SinkPacerTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private long nowNanos;

  @Test
  void neverDelaysAFewActiveSinks() {
    assertThat(getDelayAfterLoad(1)).isZero();
    assertThat(getDelayAfterLoad(8)).isZero();
  }

  @Test
  void spacesTheRequestsOfManySinksByTheirNumber() {
    assertThat(getDelayAfterLoad(28)).isEqualTo(8 * MILLISECOND_NANOS);
    assertThat(getDelayAfterLoad(400)).isEqualTo(20 * MILLISECOND_NANOS);
  }

  /** Returns how long a sink must wait directly after a request. */
  private long getDelayAfterLoad(int sinkCount) {
    SinkPacer.Activity activity = new SinkPacer.Activity();
    List<SinkPacer> pacers = Stream.generate(SinkPacer::new).limit(sinkCount).toList();
    for (int round = 0; round < 100; round++) {
      nowNanos += 20 * MILLISECOND_NANOS;
      pacers.forEach(pacer -> assertThat(pacer.reserveSendSlot(activity, nowNanos)).isZero());
    }
    return pacers.getLast().reserveSendSlot(activity, nowNanos);
  }
}
