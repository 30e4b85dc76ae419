package dev.penstock.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.client.protocol.Transport;
import dev.penstock.runtime.system.NettyEventLoop;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ListenerTest {
  @Test
  void acceptsManyWaitingConnectionsInOneCycle() throws Exception {
    CompletableFuture<Integer> firstCycleCount = new CompletableFuture<>();
    AtomicInteger acceptedCount = new AtomicInteger();
    List<Socket> sockets = new ArrayList<>();
    try (NettyEventLoop loop =
        NettyEventLoop.createShard(
            "shard", Duration.ofMillis(24), firstCycleCount::completeExceptionally)) {
      InetSocketAddress address =
          Transport.listen(
              loop.getNettyLoop(),
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              null,
              () -> {
                acceptedCount.incrementAndGet();
                loop.runAfterInput(() -> firstCycleCount.complete(acceptedCount.get()));
                return new ChannelInboundHandlerAdapter();
              });
      loop.call(() -> {
        while (sockets.size() < 20) {
          sockets.add(new Socket(address.getAddress(), address.getPort()));
        }
        return null;
      });
      assertThat(firstCycleCount.get()).isEqualTo(20);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
