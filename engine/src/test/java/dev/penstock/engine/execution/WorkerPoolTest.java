package dev.penstock.engine.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.operator.WorkMeter;
import dev.penstock.runtime.system.NettyEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WorkerPoolTest {
  private final List<Throwable> loopFailures = new CopyOnWriteArrayList<>();
  private final NettyEventLoop loop = new NettyEventLoop("test", loopFailures::add);
  private final WorkerPool pool = new WorkerPool(loop, 2, () -> "p.node");
  private final List<WorkerPool.Job<?>> jobs = new ArrayList<>();
  private final AtomicInteger runningCount = new AtomicInteger();
  private final Semaphore starts = new Semaphore(0);

  @AfterEach
  void cancelJobs() throws Exception {
    loop.call(() -> {
      jobs.forEach(WorkerPool.Job::cancelAndWait);
      return jobs;
    });
    assertThat(runningCount).hasValue(0);
    loop.close();
    assertThat(loopFailures).isEmpty();
  }

  @Test
  void onePipelineLeavesThreadsToTheOthers() throws Exception {
    PipelineAccount busy = new PipelineAccount("busy");
    for (int i = 0; i < 10; i++) {
      var _ = submitJob(busy, () -> runSteps(Long.MAX_VALUE));
    }
    starts.acquire();
    assertThat(submitJob(new PipelineAccount("other"), runningCount::get).get().getValue())
        .isEqualTo(1);
  }

  @Test
  void jobsFinishWhileMoreEndlessJobsThanThreadsRun() throws Exception {
    for (int i = 0; i < 3; i++) {
      var _ = submitJob(new PipelineAccount("endless" + i), () -> runSteps(Long.MAX_VALUE));
    }
    starts.acquire(2);
    PipelineAccount other = new PipelineAccount("other");
    assertThat(submitJob(other, () -> runSteps(1)).get().getValue()).isEqualTo(1);
    assertThat(submitJob(other, () -> runSteps(100)).get().getValue()).isEqualTo(100);
  }

  @Test
  void reportsAnUnexpectedException() throws Exception {
    Outcome<Object> outcome =
        this.<Object>submitJob(
                new PipelineAccount("p"),
                () -> {
                  throw new IllegalStateException("broken step");
                })
            .get();
    assertThatThrownBy(outcome::getValue)
        .isInstanceOf(StepFailedException.class)
        .hasMessageContaining("broken step");
  }

  @Test
  void attributesAnIdleThreadToTheNodeOfItsLastJob() throws Exception {
    long threadId =
        submitJob(new PipelineAccount("p"), () -> Thread.currentThread().threadId())
            .get()
            .getValue();
    assertThat(pool.getLatestNodeIds()).containsEntry(threadId, "p.node");
  }

  @Test
  void runsTheProgressListenerOnTheWorkerDuringAnEvaluation() throws Exception {
    List<Thread> listenerThreads = new CopyOnWriteArrayList<>();
    pool.setProgressListener(() -> listenerThreads.add(Thread.currentThread()));
    Supplier<Boolean> evaluation =
        () -> {
          WorkMeter.chargeCost(WorkMeter.CHECK_INTERVAL_COST);
          return listenerThreads.contains(Thread.currentThread());
        };
    assertThat(submitJob(new PipelineAccount("p"), evaluation).get().getValue()).isTrue();
  }

  private <T> CompletableFuture<Outcome<T>> submitJob(PipelineAccount account, Supplier<T> work) {
    CompletableFuture<Outcome<T>> outcome = new CompletableFuture<>();
    loop.execute(() -> jobs.add(pool.submitJob(account, new Object(), work, outcome::complete)));
    return outcome;
  }

  /** Takes about a millisecond for each step, without using a processor. */
  private long runSteps(long stepCount) {
    runningCount.incrementAndGet();
    starts.release();
    try {
      for (long i = 0; i < stepCount; i++) {
        WorkMeter.chargeCost(WorkMeter.CHECK_INTERVAL_COST);
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
      }
      return stepCount;
    } finally {
      runningCount.decrementAndGet();
    }
  }
}
