package dev.penstock.runtime.system;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A Netty loop that works in cycles. A cycle reads every ready socket once, runs the tasks that
 * follow from that, and then the tasks that waited for its end. Until the next cycle is due, the
 * thread runs further tasks or sleeps, and no socket wakes it. So everything that arrives in
 * between shares one wake-up, one log entry, one sync and one packet to each peer.
 */
public final class CyclicLoop extends SingleThreadIoEventLoop {
  /** How long tasks may add further tasks before timers and sockets get a turn. */
  private static final long TASK_QUANTUM_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private final CycleClock clock;
  private final ArrayDeque<Runnable> cycleEndTasks = new ArrayDeque<>();
  private volatile @Nullable Thread thread;
  private long nextCycleNanos = System.nanoTime();
  private long activeIoNanos;
  private boolean isInCycle;

  /** Creates a loop whose thread comes from {@code executor}. */
  public CyclicLoop(@Nullable IoEventLoopGroup parent, Executor executor, CycleClock clock) {
    super(
        parent,
        executor,
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    this.clock = clock;
    // Any ratio below 100 makes Netty call reportActiveIoTime. runAllTasks ignores it.
    setIoRatio(99);
  }

  /** Runs {@code task} at the end of this cycle, or else of the next one. Called on the loop. */
  void runAtCycleEnd(Runnable task) {
    cycleEndTasks.add(task);
  }

  /** Makes the thread run its queued tasks without waiting for the next cycle. Thread-safe. */
  void wakeThread() {
    LockSupport.unpark(thread);
  }

  StackTraceElement[] getStackTrace() {
    Thread current = thread;
    return current == null ? new StackTraceElement[0] : current.getStackTrace();
  }

  @Override
  protected void run() {
    thread = Thread.currentThread();
    super.run();
  }

  @Override
  protected boolean hasTasks() {
    return super.hasTasks() || !cycleEndTasks.isEmpty();
  }

  @Override
  protected void reportActiveIoTime(long nanos) {
    activeIoNanos += nanos;
  }

  @Override
  protected int runIo() {
    if (nextCycleNanos - System.nanoTime() > 0) {
      if (!super.hasTasks() && delayNanos(ticker().nanoTime()) > 0) {
        LockSupport.parkNanos(nextCycleNanos - System.nanoTime());
      }
      if (nextCycleNanos - System.nanoTime() > 0) {
        return 0;
      }
    }
    int readyCount = super.runIo();
    isInCycle = true;
    nextCycleNanos = System.nanoTime() - activeIoNanos + clock.startCycle(readyCount);
    return readyCount;
  }

  @Override
  protected boolean runAllTasks(long ignoredQuantumNanos) {
    long startNanos = System.nanoTime();
    long timerNanos = ticker().nanoTime();
    // Whatever the sockets have queued runs before they are read again, which bounds the queue.
    runQueuedTasks(pendingTasks(), startNanos);
    for (Runnable timer; (timer = pollScheduledTask(timerNanos)) != null; ) {
      safeExecute(timer);
    }
    long deadlineNanos = startNanos + TASK_QUANTUM_NANOS;
    runQueuedTasks(0, deadlineNanos);
    if (isInCycle) {
      isInCycle = false;
      for (int count = cycleEndTasks.size(); count > 0; count--) {
        safeExecute(cycleEndTasks.remove());
      }
      runQueuedTasks(pendingTasks(), deadlineNanos);
    }
    afterRunningAllTasks();
    long endNanos = System.nanoTime();
    clock.addWork(activeIoNanos + endNanos - startNanos, endNanos);
    activeIoNanos = 0;
    return true;
  }

  /** Runs {@code minCount} tasks, and further ones until the deadline, as far as any are queued. */
  private void runQueuedTasks(int minCount, long deadlineNanos) {
    for (int count = 0; count < minCount || System.nanoTime() - deadlineNanos < 0; count++) {
      Runnable task = pollTask();
      if (task == null) {
        return;
      }
      safeExecute(task);
    }
  }
}
