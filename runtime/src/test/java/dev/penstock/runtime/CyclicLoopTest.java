package dev.penstock.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.runtime.system.NettyEventLoop;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CyclicLoopTest {
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();

  /** The loop has no timer, so only the socket can wake it. */
  @Test
  void wakesAnIdleLoopForAClientAndFlushesAfterItsInput() throws Exception {
    try (NettyEventLoop loop =
        NettyEventLoop.createShard("shard", Duration.ofMillis(24), events::add)) {
      Channel listener =
          new ServerBootstrap()
              .group(loop.getNettyLoop())
              .channel(EpollServerSocketChannel.class)
              .childHandler(
                  new SimpleChannelInboundHandler<ByteBuf>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                      loop.runAfterInput(() -> events.add("flush"));
                      loop.execute(() -> events.add("input"));
                    }
                  })
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();
      try (Socket socket = new Socket()) {
        socket.connect((InetSocketAddress) listener.localAddress());
        for (int round = 0; round < 20; round++) {
          // Work makes the loop pace its cycles, so that it stops and resumes watching the socket.
          loop.execute(() -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20)));
          socket.getOutputStream().write(round);
          assertThat(events.take()).isEqualTo("input");
          assertThat(events.take()).isEqualTo("flush");
        }
      }
    }
  }

  @Test
  void startsACycleForATaskThatWaitsWithoutInput() throws Exception {
    try (NettyEventLoop loop =
        NettyEventLoop.createShard("shard", Duration.ofMillis(24), events::add)) {
      for (int round = 0; round < 20; round++) {
        loop.execute(() -> loop.runAfterInput(() -> events.add("flush")));
        assertThat(events.take()).isEqualTo("flush");
      }
    }
  }
}
