package dev.penstock.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.penstock.connectors.delivery.PeerAddress;
import dev.penstock.runtime.system.LoopbackPorts;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AddressFailoverTest {
  private static final int DROP_CONNECTION = -1;

  private final int port = LoopbackPorts.reservePort();

  @ParameterizedTest
  @ValueSource(ints = {DROP_CONNECTION, 503})
  void leavesAnAddressThatAcceptsConnectionsButNoRequest(int status, @TempDir Path secrets)
      throws IOException {
    try (SinkFixture fixture = new SinkFixture(secrets)) {
      HttpServer failing = startServer("127.0.0.2", status, fixture);
      HttpServer healthy = startServer("127.0.0.3", 200, fixture);
      try {
        String sink = "{'type':'http','url':'http://%s:%d/'}".formatted(TestNameService.HOST, port);
        var _ = fixture.sendRecords(fixture.openSink(sink), 100, "json", true);
        fixture.assertDeliveredInOrder();
      } finally {
        failing.stop(0);
        healthy.stop(0);
      }
    }
  }

  @Test
  void noticesThatTheNameHasLostAConnectionsAddress() {
    PeerAddress listed = connectPeer("127.0.0.3");
    PeerAddress former = connectPeer("127.0.0.4");
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> {
          assertThat(listed.checkStale()).isFalse();
          assertThat(former.checkStale()).isTrue();
        });
  }

  private PeerAddress connectPeer(String address) {
    PeerAddress peer =
        new PeerAddress(InetSocketAddress.createUnresolved(TestNameService.HOST, port));
    peer.recordConnection(
        new EmbeddedChannel() {
          @Override
          public SocketAddress remoteAddress() {
            return new InetSocketAddress(InetAddress.ofLiteral(address), port);
          }
        });
    return peer;
  }

  private HttpServer startServer(String address, int status, SinkFixture fixture)
      throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral(address), port),
            0,
            "/",
            exchange -> {
              try (exchange) {
                String body =
                    new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
                if (status == 200) {
                  fixture.bodies.add(body);
                }
                if (status != DROP_CONNECTION) {
                  exchange.sendResponseHeaders(status, -1);
                }
              }
            });
    server.start();
    return server;
  }
}
