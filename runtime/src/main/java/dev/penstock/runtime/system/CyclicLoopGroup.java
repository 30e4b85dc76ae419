package dev.penstock.runtime.system;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Daemon I/O threads that each run a {@link CyclicLoop}, and start on first use. */
public final class CyclicLoopGroup extends MultiThreadIoEventLoopGroup {
  /** This many consecutive connections share a paced thread, and so its cycles. */
  private static final int PACED_GROUP_SIZE = 32;

  private final int groupSize;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private volatile IoEventLoop currentThread = super.next();

  public CyclicLoopGroup(String name, int threadCount, Duration cycleScale) {
    super(
        threadCount,
        new DefaultThreadFactory(name, true),
        CyclicLoop.createIoHandlers(),
        cycleScale);
    groupSize = cycleScale.isZero() ? 1 : PACED_GROUP_SIZE;
  }

  @Override
  public IoEventLoop next() {
    if (connectionCount.incrementAndGet() % groupSize == 0) {
      currentThread = super.next();
    }
    return currentThread;
  }

  @Override
  protected IoEventLoop newChild(
      Executor executor, IoHandlerFactory handlers, Object... arguments) {
    return new CyclicLoop(this, executor, new CycleClock((Duration) arguments[0]));
  }
}
