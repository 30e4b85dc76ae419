package dev.penstock.runtime.system;

import dev.penstock.runtime.DelayStage;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Shard;
import dev.penstock.runtime.Worker;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The real event loop. It is a Netty loop, so the mesh's sockets are read and written on the
 * protocol thread with no hand-off. After a failure or {@link #close}, tasks are discarded.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  /** A third of the normal weight. Less would delay collections, which wait for every thread. */
  private static final int LOW_PRIORITY_NICE_VALUE = 5;

  private final CyclicLoop nettyLoop;
  private final CycleClock clock;
  private final Shard shard;
  private final Consumer<Throwable> failureHandler;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final List<ExecutorService> workerExecutors = new CopyOnWriteArrayList<>();
  private volatile boolean stopped;
  private final AtomicLong busyNanos = new AtomicLong();

  /** Creates a loop that passes the first exception that escapes a task to the handler. */
  public NettyEventLoop(String name, Consumer<Throwable> failureHandler) {
    this(name, Shard.createSingle(), new CycleClock(CycleClock.UNPACED), failureHandler);
  }

  private NettyEventLoop(
      String name, Shard shard, CycleClock clock, Consumer<Throwable> failureHandler) {
    this.shard = shard;
    this.failureHandler = failureHandler;
    this.clock = clock;
    nettyLoop =
        new CyclicLoop(
            null, new ThreadPerTaskExecutor(new DefaultThreadFactory(name, true)), clock);
  }

  /** Creates a loop whose cycles lengthen under load. */
  public static NettyEventLoop createShard(
      String name, Duration cycleScale, Consumer<Throwable> failureHandler) {
    return createShard(name, Shard.createSingle(), cycleScale, failureHandler);
  }

  /** Creates the loop of one of several shards. */
  public static NettyEventLoop createShard(
      String name, Shard shard, Duration cycleScale, Consumer<Throwable> failureHandler) {
    return new NettyEventLoop(name, shard, new CycleClock(cycleScale), failureHandler);
  }

  @Override
  public Shard getShard() {
    return shard;
  }

  @Override
  public void execute(Runnable task) {
    try {
      nettyLoop.execute(() -> runGuarded(task));
    } catch (RejectedExecutionException e) {
      if (!stopped) {
        throw e;
      }
    }
  }

  @Override
  public boolean tryRunNow(Runnable task) {
    boolean isOnLoop = nettyLoop.inEventLoop();
    if (isOnLoop) {
      runOrFail(task);
    }
    return isOnLoop;
  }

  @Override
  public void runAfterInput(Runnable task) {
    nettyLoop.runAfterInput(() -> runGuarded(task));
  }

  @Override
  public void recordDelay(DelayStage stage, String subject, long durationNanos) {
    DelayLog.PROCESS.recordDelay(stage, subject, durationNanos);
  }

  /** Thread-safe. */
  public CycleClock.Statistics getStatistics() {
    return clock.getStatistics();
  }

  /** Returns what the loop's thread is running. Thread-safe. */
  public StackTraceElement[] getStackTrace() {
    return nettyLoop.getStackTrace();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Future<?> future = nettyLoop.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getEpochNanos() {
    return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
  }

  @Override
  public long getBusyNanos() {
    return busyNanos.getOpaque();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Worker createWorker(String name) {
    ExecutorService executor =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
    workerExecutors.add(executor);
    return new Worker() {
      @Override
      public <T> void submit(Callable<T> task, Consumer<T> success, Consumer<Exception> failure) {
        if (!stopped) {
          executor.execute(() -> runOrFail(() -> runWorkerTask(task, success, failure)));
        }
      }
    };
  }

  @Override
  public Worker createLowPriorityWorker(String name) {
    Worker worker = createWorker(name);
    worker.submit(
        Executors.callable(() ->
            ThreadPriority.setNiceValue(ThreadPriority.CURRENT_THREAD_ID, LOW_PRIORITY_NICE_VALUE)),
        _ -> {},
        _ -> {});
    return worker;
  }

  /** Runs {@code task} on the loop and waits for its result. For start-up, on another thread. */
  public <T> T call(Callable<T> task) throws IOException {
    try {
      return nettyLoop.submit(task).get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("Interrupted while waiting for the event loop", e);
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  /** Runs {@code task} now, on the loop, and treats an exception as the loop's failure. */
  public void runGuarded(Runnable task) {
    // Assigned and not incremented, so that a nested call is not counted twice.
    long originNanos = System.nanoTime() - busyNanos.getPlain();
    runOrFail(task);
    busyNanos.setOpaque(System.nanoTime() - originNanos);
  }

  private void runOrFail(Runnable task) {
    if (stopped) {
      return;
    }
    try {
      task.run();
    } catch (Throwable failure) {
      stopped = true;
      failureHandler.accept(failure);
    }
  }

  /** Returns the Netty loop, for registering channels. */
  public CyclicLoop getNettyLoop() {
    return nettyLoop;
  }

  /** Closes the loop's channels and waits for its threads. Call it on another thread. */
  @Override
  public void close() {
    stopped = true;
    nettyLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    workerExecutors.forEach(ExecutorService::close);
  }

  private <T> void runWorkerTask(
      Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    try {
      T result = task.call();
      execute(() -> onSuccess.accept(result));
    } catch (Exception e) {
      execute(() -> onFailure.accept(e));
    }
  }
}
