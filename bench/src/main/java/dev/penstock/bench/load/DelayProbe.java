package dev.penstock.bench.load;

import dev.penstock.bench.history.DelayHistory;
import dev.penstock.runtime.system.DelayLog;
import dev.penstock.runtime.system.NettyEventLoop;
import dev.penstock.runtime.system.RetransmissionMonitor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Records the pauses of a load process, as the lateness of a frequent timer. */
final class DelayProbe implements AutoCloseable {
  private static final long TIMER_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final NettyEventLoop loop =
      NettyEventLoop.createShard("delay-probe", Duration.ofMillis(1), Throwable::printStackTrace);
  private final Thread retransmissions = RetransmissionMonitor.startMonitor();

  DelayProbe() {
    loop.execute(this::scheduleTimer);
  }

  DelayHistory buildHistory(String process, RunClock clock) {
    return new DelayHistory(
        process,
        false,
        List.of(),
        DelayLog.PROCESS.listDelays().stream()
            .map(delay -> {
              long endNanos = delay.endNanos() + clock.getOffsetNanos();
              return new DelayHistory.Delay(
                  delay.stage().getLabel(),
                  delay.subject(),
                  endNanos - delay.durationNanos(),
                  endNanos);
            })
            .toList());
  }

  @Override
  public void close() {
    retransmissions.interrupt();
    loop.close();
  }

  private void scheduleTimer() {
    loop.schedule(TIMER_PERIOD_NANOS, this::scheduleTimer);
  }
}
