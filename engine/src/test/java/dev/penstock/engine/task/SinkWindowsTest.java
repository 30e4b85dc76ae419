package dev.penstock.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.execution.PipelineAccount;
import dev.penstock.engine.task.SinkWindows.SinkState;
import org.junit.jupiter.api.Test;

class SinkWindowsTest {
  private static final long MAX_SERVER_BYTES = 96 << 20;
  private static final long DELIVERY_BYTES = 8 << 10;

  private final SinkWindows windows = new SinkWindows(MAX_SERVER_BYTES);
  private final PipelineAccount stalled = new PipelineAccount("stalled");

  @Test
  void boundsThousandsOfStalledEmittersAndKeepsTheWindowOfAnotherPipeline() {
    for (int emitter = 0; emitter < 4000; emitter++) {
      assertThat(fillWindow(stalled, SinkState.ACKNOWLEDGING)).isPositive();
    }

    assertThat(stalled.getSinkBytes()).isLessThan(2 * MAX_SERVER_BYTES);
    assertThat(fillWindow(new PipelineAccount("healthy"), SinkState.ACKNOWLEDGING))
        .isEqualTo(256 << 10);
  }

  @Test
  void opensTheFullWindowOnlyWhileTheSinkAcknowledges() {
    PipelineAccount account = new PipelineAccount("p");

    assertThat(fillWindow(account, SinkState.AWAITING_FIRST_ACKNOWLEDGEMENT)).isEqualTo(2 << 20);
    assertThat(fillWindow(account, SinkState.ACKNOWLEDGING)).isEqualTo(16 << 20);
    assertThat(fillWindow(account, SinkState.STALLED)).isEqualTo(256 << 10);
  }

  /** Returns the bytes that an emitter in {@code state} may have unacknowledged. */
  private long fillWindow(PipelineAccount account, SinkState state) {
    long emitterBytes = 0;
    while (windows.hasCapacity(account, emitterBytes, state)) {
      emitterBytes += DELIVERY_BYTES;
      windows.addBytes(account, DELIVERY_BYTES);
    }
    return emitterBytes;
  }
}
