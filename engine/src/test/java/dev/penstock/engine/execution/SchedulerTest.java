package dev.penstock.engine.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Worker;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class SchedulerTest {
  private final ManualLoop loop = new ManualLoop();
  private final Scheduler scheduler = new Scheduler(loop);

  @Test
  void givesPipelinesEqualTimeWhateverTheirLanesAndSteps() {
    Scheduler.Share wide = addBusyLanes("wide", 400, 100);
    Scheduler.Share slow = addBusyLanes("slow", 1, 1900);
    Scheduler.Share small = addBusyLanes("small", 1, 20);
    loop.runFor(TimeUnit.SECONDS.toNanos(10));
    for (Scheduler.Share share : new Scheduler.Share[] {wide, slow, small}) {
      assertThat(share.getAccount().getShardNanos())
          .isCloseTo(loop.nowNanos / 3, withinPercentage(5));
      assertThat(share.getAccount().getThrottledNanos())
          .isCloseTo(2 * loop.nowNanos / 3, withinPercentage(5));
    }
  }

  @Test
  void pollsAWokenLaneBeforeMostLanesOfAnotherPipeline() {
    addBusyLanes("wide", 400, 1000);
    long[] polledNanos = {-1};
    scheduler
        .openShare("small")
        .addLane(
            new Scheduler.Pollable() {
              @Override
              public boolean poll() {
                polledNanos[0] = loop.nowNanos;
                return false;
              }

              @Override
              public boolean isNew(long nowNanos) {
                return false;
              }
            });
    loop.runFor(TimeUnit.SECONDS.toNanos(1));
    assertThat(polledNanos[0]).isEqualTo(TimeUnit.MILLISECONDS.toNanos(1));
    assertThat(loop.longestTaskNanos).isLessThanOrEqualTo(TimeUnit.MILLISECONDS.toNanos(4));
  }

  private Scheduler.Share addBusyLanes(String pipeline, int laneCount, long stepMicros) {
    Scheduler.Share share = scheduler.openShare(pipeline);
    for (int i = 0; i < laneCount; i++) {
      share.addLane(
          new Scheduler.Pollable() {
            @Override
            public boolean poll() {
              loop.nowNanos += TimeUnit.MICROSECONDS.toNanos(stepMicros);
              return true;
            }

            @Override
            public boolean isNew(long nowNanos) {
              return false;
            }
          });
    }
    return share;
  }

  /** A loop whose clock only the lanes advance. */
  static final class ManualLoop implements EventLoop {
    final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    long nowNanos;
    long longestTaskNanos;

    void runFor(long durationNanos) {
      while (nowNanos < durationNanos) {
        long startNanos = nowNanos;
        tasks.remove().run();
        longestTaskNanos = Math.max(longestTaskNanos, nowNanos - startNanos);
      }
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      tasks.add(task);
      return () -> tasks.remove(task);
    }

    @Override
    public long getMonotonicNanos() {
      return nowNanos;
    }

    @Override
    public long getEpochNanos() {
      return nowNanos;
    }

    @Override
    public long getBusyNanos() {
      return nowNanos;
    }

    @Override
    public RandomGenerator getRandom() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Worker createWorker(String name) {
      throw new UnsupportedOperationException();
    }
  }
}
