package dev.penstock.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.simulation.SimulatedProcess;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The flush rate under requests that arrive every 100 µs, for logs in turn. */
class FlushSchedulerTest {
  private static final Duration REQUEST_INTERVAL = Duration.ofNanos(100_000);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = startProcess();
  private final Set<Integer> queuedLogs = new HashSet<>();
  private int flushCount;
  private final FlushScheduler scheduler =
      new FlushScheduler(
          process,
          LogConfig.createDefault(),
          () -> {
            flushCount++;
            return 1;
          });

  @Test
  void mergesRequestsUntilTheLoopHasSpareTime() {
    // One entry for each request would need three times the available time.
    runSecond(70, 300_000);
    long busyNanos = process.getBusyNanos();
    runSecond(70, 300_000);
    assertThat(process.getBusyNanos() - busyNanos).isBetween(500_000_000L, 700_000_000L);

    runSecond(70, 10_000);
    assertThat(runSecond(70, 10_000)).isGreaterThan(1_500);
  }

  @Test
  void doesNotDelayOneLogThatKeepsTheLoopBusy() {
    runSecond(1, 5_000_000);
    assertThat(runSecond(1, 5_000_000)).isGreaterThan(400);
  }

  private SimulatedProcess startProcess() {
    simulation.addServer("a", _ -> {});
    simulation.startAll();
    return simulation.getServer("a").getProcess();
  }

  /** Returns the number of flushes. */
  private int runSecond(int logCount, long entryCostNanos) {
    flushCount = 0;
    for (int request = 0; request < Duration.ofSeconds(1).dividedBy(REQUEST_INTERVAL); request++) {
      int logIndex = request % logCount;
      if (queuedLogs.add(logIndex)) {
        scheduler.runBeforeFlush(() -> {
          queuedLogs.remove(logIndex);
          process.addBusyNanos(entryCostNanos);
        });
      }
      simulation.runFor(REQUEST_INTERVAL);
    }
    return flushCount;
  }
}
