package dev.penstock.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.penstock.client.sink.SinkServer;
import dev.penstock.connectors.budget.ConnectionQuota;
import dev.penstock.connectors.budget.ConnectorBudget;
import dev.penstock.core.connector.SinkConnection;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many sinks, most of them dead or hung, on a small {@link ConnectorBudget}. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SinkBudgetTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final int SOCKET_COUNT = 16;

  @TempDir Path secrets;
  private final Set<InetSocketAddress> clients = ConcurrentHashMap.newKeySet();
  private final List<Socket> hungSockets = new CopyOnWriteArrayList<>();
  private volatile int status = 200;
  private SinkFixture healthy;

  /** Numbers the records that never arrive. */
  private SinkFixture stalled;

  private HttpServer server;
  private ServerSocket hungServer;

  @BeforeEach
  void startServers() throws IOException {
    healthy = new SinkFixture(secrets, new ConnectorBudget(SOCKET_COUNT, 8, 1 << 20));
    stalled = new SinkFixture(secrets);
    server = HttpServer.create(ANY_PORT, 0, "/", this::handleRequest);
    server.start();
    hungServer = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          hungSockets.add(hungServer.accept());
        }
      } catch (IOException _) {
        // The test has ended.
      }
    });
  }

  @AfterEach
  void stopServers() throws IOException {
    healthy.close();
    stalled.close();
    server.stop(0);
    hungServer.close();
    for (Socket socket : hungSockets) {
      socket.close();
    }
  }

  @Test
  void instancesOfAnEmitterShareAFewConnections() {
    String sink = formatSink("http", server.getAddress().getPort());
    for (int i = 0; i < 1024; i++) {
      healthy.sendRecords(healthy.openSink(sink), 1, "json", false).join();
    }
    healthy.assertDeliveredInOrder();
    assertThat(clients).hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void aClosedInstanceSendsNothingFurtherAndTheOthersContinue() {
    status = 503;
    String sink = formatSink("http", server.getAddress().getPort());
    List<SinkConnection> instances =
        Stream.generate(() -> healthy.openSink(sink)).limit(5).toList();
    CompletableFuture<?> abandoned = stalled.sendRecords(instances.getLast(), 10, "csv", false);
    await().until(() -> instances.getFirst().getError() != null);
    instances.getLast().close();
    await().until(() -> instances.getFirst().getError() == null);
    status = 200;
    var _ = healthy.sendRecords(instances.getFirst(), 10, "json", false);
    healthy.assertDeliveredInOrder();
    assertThat(abandoned).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "native", "mqtt"})
  void hungSinksHoldOnlyTheirPipelinesShare(String type) {
    List<SinkConnection> hung = openStalledSinks(type, hungServer.getLocalPort(), 100);
    await()
        .until(() ->
            hung.stream().anyMatch(sink -> ConnectionQuota.WAITING_STATUS.equals(sink.getError()))
                && !hungSockets.isEmpty());
    var _ =
        healthy.sendRecords(
            healthy.openSink("other.out", formatSink("http", server.getAddress().getPort())),
            20_000,
            "json",
            false);
    healthy.assertDeliveredInOrder();
    await()
        .until(
            () -> hungSockets.stream().filter(SinkBudgetTest::isOpen).count() <= SOCKET_COUNT / 2);
  }

  @Test
  void hungSinksOfManyPipelinesGiveWayToAHealthyOne() {
    for (int i = 0; i < SOCKET_COUNT; i++) {
      var _ =
          stalled.sendRecords(
              healthy.openSink("hung" + i + ".out", formatSink("http", hungServer.getLocalPort())),
              1,
              "json",
              false);
    }
    await().until(() -> hungSockets.size() >= SOCKET_COUNT);
    var _ =
        healthy.sendRecords(
            healthy.openSink("other.out", formatSink("http", server.getAddress().getPort())),
            10,
            "json",
            false);
    await().atMost(Duration.ofSeconds(30)).until(() -> !healthy.bodies.isEmpty());
    healthy.assertDeliveredInOrder();
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "native"})
  void deadSinksEncodeNothingAndDelayNoSibling(String type) throws IOException {
    try (Socket unlistened = new Socket()) {
      unlistened.bind(ANY_PORT);
      List<SinkConnection> dead = openStalledSinks(type, unlistened.getLocalPort(), 200);
      await()
          .until(() ->
              dead.stream()
                  .allMatch(sink -> String.valueOf(sink.getError()).contains("Cannot connect")));
      assertThat(ByteBufAllocator.DEFAULT)
          .isInstanceOfSatisfying(
              ByteBufAllocatorMetricProvider.class,
              allocator -> assertThat(allocator.metric().usedDirectMemory()).isLessThan(48 << 20));
      var _ =
          healthy.sendRecords(
              healthy.openSink(
                  "stalled.healthy", formatSink("http", server.getAddress().getPort())),
              1000,
              "json",
              false);
      healthy.assertDeliveredInOrder();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "native"})
  void moreHealthySinksThanConnectionsTakeTurns(String type) {
    try (SinkServer nativeServer =
        SinkServer.start(ANY_PORT, 1, _ -> CompletableFuture.completedFuture(null))) {
      int port = (type.equals("http") ? server.getAddress() : nativeServer.getAddress()).getPort();
      for (int i = 0; i < SOCKET_COUNT; i++) {
        var _ =
            healthy.sendRecords(
                healthy.openSink("wide.out" + i, formatSink(type, port)), 10, "json", false);
      }
      assertThat(healthy.waitForOutcomes()).isEmpty();
    }
  }

  private List<SinkConnection> openStalledSinks(String type, int port, int count) {
    List<SinkConnection> sinks = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      sinks.add(healthy.openSink("stalled.out" + i, formatSink(type, port)));
      var _ = stalled.sendRecords(sinks.getLast(), 8000, "json", false);
    }
    return sinks;
  }

  /** Discards what has arrived, and returns whether the peer has not closed the connection. */
  private static boolean isOpen(Socket socket) {
    try {
      socket.setSoTimeout(1);
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      return false;
    } catch (IOException e) {
      return e instanceof SocketTimeoutException;
    }
  }

  private static String formatSink(String type, int port) {
    return type.equals("http")
        ? "{'type':'http','url':'http://127.0.0.1:%d/'}".formatted(port)
        : "{'type':'%s','address':'127.0.0.1:%d'%s}"
            .formatted(type, port, type.equals("mqtt") ? ",'topic':'out'" : "");
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      clients.add(exchange.getRemoteAddress());
      String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
      int answer = status;
      if (answer == 200) {
        healthy.bodies.add(body);
      }
      exchange.sendResponseHeaders(answer, -1);
    }
  }
}
