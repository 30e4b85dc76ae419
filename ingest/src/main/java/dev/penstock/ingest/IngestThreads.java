package dev.penstock.ingest;

import dev.penstock.client.protocol.AdaptiveInterval;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * The I/O threads of the native listener. A lightly loaded thread reads each request at once. A
 * busy one polls once per interval, so that the requests of an interval share one wake-up and then
 * one log entry, sync and delivery. A saturated one never waits.
 */
final class IngestThreads extends MultiThreadIoEventLoopGroup {
  private static final long MAX_POLL_INTERVAL_NANOS = 4_000_000;

  /**
   * Of this thread and the event loop together. It is low, because each poll also costs a sync on
   * three servers and a delivery.
   */
  private static final double TARGET_UTILIZATION = 0.2;

  /** How many polls an idle thread may make without delay. */
  private static final int BURST_POLL_COUNT = 16;

  /** This many consecutive connections share a thread, and so its polls. */
  private static final int CONNECTION_GROUP_SIZE = 32;

  private final AtomicInteger connectionCount = new AtomicInteger();
  private volatile EventLoop currentThread = super.next();

  /** {@code loopBusyClock} returns the nanoseconds for which the event loop has worked. */
  IngestThreads(int threadCount, LongSupplier loopBusyClock) {
    super(
        threadCount,
        new DefaultThreadFactory("penstock-ingest", true),
        NioIoHandler.newFactory(),
        loopBusyClock);
  }

  @Override
  public IoEventLoop next() {
    if (connectionCount.incrementAndGet() % CONNECTION_GROUP_SIZE == 0) {
      currentThread = super.next();
    }
    return (IoEventLoop) currentThread;
  }

  @Override
  protected IoEventLoop newChild(
      Executor executor, IoHandlerFactory handlers, Object... arguments) {
    return new PacedLoop(this, executor, handlers, (LongSupplier) arguments[0]);
  }

  private static final class PacedLoop extends SingleThreadIoEventLoop {
    private final AdaptiveInterval interval;
    private long nextPollNanos = System.nanoTime();

    PacedLoop(
        IoEventLoopGroup parent,
        Executor executor,
        IoHandlerFactory handlers,
        LongSupplier loopBusyClock) {
      super(parent, executor, handlers);
      interval =
          new AdaptiveInterval(
              () -> AdaptiveInterval.getThreadCpuNanos() + loopBusyClock.getAsLong(),
              TARGET_UTILIZATION,
              MAX_POLL_INTERVAL_NANOS);
    }

    @Override
    protected int runIo() {
      LockSupport.parkNanos(nextPollNanos - System.nanoTime());
      int readyChannelCount = super.runIo();
      if (readyChannelCount > 0) {
        long nowNanos = System.nanoTime();
        long intervalNanos = interval.getIntervalNanos(nowNanos);
        long earliestNanos = nowNanos - BURST_POLL_COUNT * intervalNanos;
        nextPollNanos += Math.max(0, earliestNanos - nextPollNanos) + intervalNanos;
      }
      return readyChannelCount;
    }
  }
}
