package dev.penstock.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.runtime.system.NettyEventLoop;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WatchdogTest {
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();

  @Test
  void reportsAHungLoopAndItsRecoveryButNoBusyOrIdleLoop() throws Exception {
    try (NettyEventLoop supervisor = new NettyEventLoop("supervisor", events::add);
        NettyEventLoop hung = new NettyEventLoop("hung", events::add);
        NettyEventLoop busy = new NettyEventLoop("busy", events::add);
        NettyEventLoop idle = new NettyEventLoop("idle", events::add)) {
      supervisor.execute(() -> {
        new Watchdog(supervisor, busy, _ -> events.add("busy")).checkProgress();
        new Watchdog(supervisor, idle, _ -> events.add("idle")).checkProgress();
        new Watchdog(supervisor, hung, events::add).checkProgress();
      });
      busy.execute(() -> repeatSlowTask(busy));
      assertThat(hung.call(events::take)).isEqualTo(true);
      assertThat(events.take()).isEqualTo(false);
      assertThat(events.poll(500, TimeUnit.MILLISECONDS)).isNull();
    }
  }

  private static void repeatSlowTask(EventLoop loop) {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(400));
    loop.execute(() -> repeatSlowTask(loop));
  }
}
