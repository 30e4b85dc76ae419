package dev.penstock.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.runtime.DelayStage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

class DelayLogTest {
  private static final long STALL_NANOS = 60_000_000;

  @Test
  void ignoresADelayBelowItsThreshold() {
    DelayLog log = new DelayLog();
    log.recordDelay(DelayStage.SINK, "short", DelayStage.SINK.getThresholdNanos() - 1);
    log.recordDelay(DelayStage.GATE, "long", DelayStage.GATE.getThresholdNanos());
    assertThat(log.listDelays()).extracting(DelayLog.Delay::subject).containsExactly("long");
  }

  @Test
  void reportsALongTaskAsComputation() throws IOException {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    Callable<?> task =
        () -> {
          long endNanos = threads.getCurrentThreadCpuTime() + STALL_NANOS;
          while (threads.getCurrentThreadCpuTime() < endNanos) {
            Thread.onSpinWait();
          }
          return endNanos;
        };
    assertThat(measureStage(DelayStage.COMPUTATION, task)).isGreaterThan(STALL_NANOS / 2);
  }

  @Test
  void reportsABlockedThreadAsSuspended() throws IOException {
    Callable<?> task =
        () -> {
          Thread.sleep(STALL_NANOS * 4 / 1_000_000);
          return true;
        };
    assertThat(measureStage(DelayStage.SUSPENDED, task)).isGreaterThan(STALL_NANOS);
  }

  private static long measureStage(DelayStage stage, Callable<?> task) throws IOException {
    NettyEventLoop loop =
        NettyEventLoop.createShard(stage.name(), Duration.ofMillis(1), Throwable::printStackTrace);
    try (loop) {
      loop.call(task);
    }
    return DelayLog.PROCESS.listDelays().stream()
        .filter(delay -> delay.stage() == stage && delay.subject().startsWith(stage.name()))
        .mapToLong(DelayLog.Delay::durationNanos)
        .sum();
  }
}
