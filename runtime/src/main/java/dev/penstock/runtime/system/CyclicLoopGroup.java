package dev.penstock.runtime.system;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.Executor;

/** Daemon I/O threads that each run a {@link CyclicLoop}, and start on first use. */
public final class CyclicLoopGroup extends MultiThreadIoEventLoopGroup {
  public CyclicLoopGroup(String name, int threadCount, Duration cycleScale) {
    super(
        threadCount,
        new DefaultThreadFactory(name, true),
        CyclicLoop.createIoHandlers(),
        cycleScale);
  }

  @Override
  protected IoEventLoop newChild(
      Executor executor, IoHandlerFactory handlers, Object... arguments) {
    return new CyclicLoop(this, executor, new CycleClock((Duration) arguments[0]));
  }
}
