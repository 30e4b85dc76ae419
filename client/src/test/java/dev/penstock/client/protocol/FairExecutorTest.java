package dev.penstock.client.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FairExecutorTest {
  private long nowMicros;
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final FairExecutor executor =
      new FairExecutor(channel.eventLoop(), () -> TimeUnit.MICROSECONDS.toNanos(nowMicros));
  private final List<String> finished = new ArrayList<>();

  @Test
  void sharesTimeEquallyWhateverTheSizeAndNumberOfTasks() {
    addTasks("large", 100, 5_000);
    addTasks("small", 10_000, 50);
    while (nowMicros < 200_000) {
      channel.runPendingTasks();
    }
    assertThat(Collections.frequency(finished, "large") * 5_000.0 / nowMicros)
        .isBetween(0.45, 0.55);
  }

  @Test
  void runsAnIdlePipelineAheadOfBusyOnes() {
    for (int index = 0; index < 20; index++) {
      addTasks("busy" + index, 100, 400);
    }
    while (finished.size() < 100) {
      channel.runPendingTasks();
    }
    int earlierCount = finished.size();
    addTasks("idle", 1, 10);
    while (finished.size() < 2_001) {
      channel.runPendingTasks();
    }
    assertThat(finished.indexOf("idle")).isEqualTo(earlierCount);
  }

  private void addTasks(String pipeline, int count, long costMicros) {
    for (int index = 0; index < count; index++) {
      executor.execute(
          pipeline,
          () -> {
            nowMicros += costMicros;
            finished.add(pipeline);
          });
    }
  }
}
