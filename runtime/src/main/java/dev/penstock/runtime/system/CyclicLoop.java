package dev.penstock.runtime.system;

import io.netty.channel.Channel;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A Netty loop that works in cycles. A cycle reads every ready source and sink once, and runs the
 * tasks that those have queued. It then runs what waited for that input, such as the log's flush,
 * and writes to the peers. Until the next cycle is due, no source or sink wakes the thread, so
 * everything that arrives in between shares one log entry, one sync and one packet to each peer.
 * Peers, timers and tasks are handled at once, so a commit or a change waits for no further cycle.
 */
public final class CyclicLoop extends SingleThreadIoEventLoop {
  /** How long tasks may add further tasks before timers and sockets get a turn. */
  private static final long TASK_QUANTUM_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private final CycleClock clock;

  /** Null if the loop is not paced. */
  private final @Nullable SplitIoHandler sockets;

  private final ArrayDeque<Runnable> afterInputTasks = new ArrayDeque<>();
  private volatile @Nullable Thread thread;
  private long nextCycleNanos = System.nanoTime();
  private long activeIoNanos;

  /** Null if the loop is not paced, or its thread has not started. */
  private @Nullable StallClassifier stalls;

  private long lastEndNanos = nextCycleNanos;
  private boolean isInCycle;

  /** Creates a loop whose thread comes from {@code executor}. */
  public CyclicLoop(@Nullable IoEventLoopGroup parent, Executor executor, CycleClock clock) {
    super(
        parent,
        executor,
        clock.isPaced() && Epoll.isAvailable() ? SplitIoHandler::new : createIoHandlers());
    sockets = ioHandler() instanceof SplitIoHandler split ? split : null;
    this.clock = clock;
    // Any ratio below 100 makes Netty call reportActiveIoTime. runAllTasks ignores it.
    setIoRatio(99);
  }

  static IoHandlerFactory createIoHandlers() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /**
   * Runs {@code task} after the input of this cycle, or else of the next one. Called on the loop.
   */
  void runAfterInput(Runnable task) {
    afterInputTasks.add(task);
  }

  /** Lets {@code channel}, which is not registered yet, be read between cycles. Thread-safe. */
  public void markPeer(Channel channel) {
    if (sockets != null) {
      sockets.markPeer(channel.unsafe());
    }
  }

  StackTraceElement[] getStackTrace() {
    Thread current = thread;
    return current == null ? new StackTraceElement[0] : current.getStackTrace();
  }

  @Override
  protected void run() {
    thread = Thread.currentThread();
    stalls = clock.isPaced() ? new StallClassifier() : null;
    super.run();
  }

  @Override
  protected boolean hasTasks() {
    return super.hasTasks() || (inEventLoop() && !afterInputTasks.isEmpty() && isCycleDue());
  }

  @Override
  protected void reportActiveIoTime(long nanos) {
    activeIoNanos += nanos;
  }

  @Override
  protected int runIo() {
    if (sockets == null) {
      isInCycle = true;
      return super.runIo();
    }
    sockets.watchClients(isCycleDue());
    int readyCount = super.runIo();
    long startNanos = System.nanoTime();
    if (startNanos - nextCycleNanos >= 0) {
      int clientCount = sockets.readClients();
      activeIoNanos += System.nanoTime() - startNanos;
      if (clientCount > 0 || !afterInputTasks.isEmpty()) {
        startCycle(startNanos);
      }
      readyCount += clientCount;
    }
    return readyCount;
  }

  private boolean isCycleDue() {
    return System.nanoTime() - nextCycleNanos >= 0;
  }

  private void startCycle(long startNanos) {
    isInCycle = true;
    nextCycleNanos = startNanos + clock.getIntervalNanos();
    long delayNanos = nextCycleNanos - System.nanoTime();
    if (delayNanos > 0) {
      var _ = schedule(() -> {}, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  protected boolean runAllTasks(long ignoredQuantumNanos) {
    long startNanos = System.nanoTime();
    long timerNanos = ticker().nanoTime();
    long deadlineNanos = nextScheduledTaskDeadlineNanos();
    long waitedNanos =
        Math.max(
            activeIoNanos,
            deadlineNanos < 0
                ? 0
                : timerNanos - Math.max(deadlineNanos, lastEndNanos - startNanos + timerNanos));
    // Whatever the sockets have queued runs before they are read again, which bounds the queue.
    runQueuedTasks(pendingTasks(), startNanos);
    for (Runnable timer; (timer = pollScheduledTask(timerNanos)) != null; ) {
      safeExecute(timer);
    }
    if (isInCycle) {
      isInCycle = false;
      while (!afterInputTasks.isEmpty()) {
        safeExecute(afterInputTasks.remove());
      }
      afterRunningAllTasks();
    }
    runQueuedTasks(pendingTasks(), startNanos + TASK_QUANTUM_NANOS);
    afterRunningAllTasks();
    long endNanos = System.nanoTime();
    clock.addWork(activeIoNanos + endNanos - startNanos, endNanos);
    if (stalls != null) {
      stalls.addIteration(waitedNanos + endNanos - startNanos, endNanos);
    }
    lastEndNanos = endNanos;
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
