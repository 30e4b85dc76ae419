package dev.penstock.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SinkPermitTest {
  private final AtomicBoolean isGranted = new AtomicBoolean(true);
  private final AtomicBoolean hasFailed = new AtomicBoolean();
  private final List<Long> acceptedValues = new CopyOnWriteArrayList<>();

  @Test
  void holdsARetryWithoutAPermitAndSendsOtherPartitions(@TempDir Path secrets) throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            this::handleRequest);
    server.start();
    try (SinkFixture fixture = new SinkFixture(secrets)) {
      SinkConnection sink =
          fixture.openSink(
              "{'type':'http','url':'http://127.0.0.1:%d/'}"
                  .formatted(server.getAddress().getPort()));
      SinkConnection.Permit permit = isGranted::get;
      sendValue(sink, 1, 10, permit);
      await().untilFalse(isGranted);
      sendValue(sink, 1, 11, permit);
      sendValue(sink, 2, 20, SinkConnection.Permit.UNCONDITIONAL);
      await().until(() -> acceptedValues.contains(20L));
      assertThat(acceptedValues).containsExactly(20L);

      isGranted.set(true);
      sink.recheckPermits();
      await().until(() -> acceptedValues.contains(11L));
      assertThat(acceptedValues).containsExactly(20L, 10L, 11L);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void queuesNoPooledDeliveryBehindAnExclusiveOne(@TempDir Path secrets) throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              boolean isRefused =
                  new String(exchange.getRequestBody().readAllBytes(), UTF_8).contains("999");
              hasFailed.compareAndSet(false, isRefused);
              if (!isRefused) {
                acceptedValues.add(0L);
              }
              exchange.sendResponseHeaders(isRefused ? 400 : 204, -1);
              exchange.close();
            });
    server.start();
    try (SinkFixture fixture = new SinkFixture(secrets)) {
      String json =
          "{'type':'http','url':'http://127.0.0.1:%d/'}".formatted(server.getAddress().getPort());
      List<SinkConnection> pooled =
          Stream.generate(() -> fixture.openSink("p.out", json)).limit(4).toList();
      sendValue(
          fixture.registry.openExclusiveSink("p.out", SinkFixture.parseJson(json)),
          1,
          999,
          SinkConnection.Permit.UNCONDITIONAL);
      await().untilTrue(hasFailed);

      pooled.forEach(sink -> sendValue(sink, 1, 1, SinkConnection.Permit.UNCONDITIONAL));

      await().until(() -> acceptedValues.size() == pooled.size());
    } finally {
      server.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource({"influx, 1h, false", "json, 1s, true"})
  void resetsTheConnectionOfAnAbandonedRequest(
      String format, String timeout, boolean keepsPermit, @TempDir Path secrets)
      throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        SinkFixture fixture = new SinkFixture(secrets)) {
      SinkConnection sink =
          fixture.openSink(
              "{'type':'http','url':'http://127.0.0.1:%d/','timeout':'%s'}"
                  .formatted(listener.getLocalPort(), timeout));
      sink.send(
          new SinkConnection.Delivery(
              createRecords(1, 10), format, false, _ -> {}, isGranted::get));
      try (Socket socket = listener.accept()) {
        socket.setSoTimeout(30_000);
        InputStream request = socket.getInputStream();
        assertThat(request.read()).isEqualTo('P');

        isGranted.set(keepsPermit);

        assertThatThrownBy(request::readAllBytes).hasMessage("Connection reset");
      }
    }
  }

  /** Fails the first request, during which the permit expires. */
  private void handleRequest(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    boolean isAccepted = hasFailed.getAndSet(true);
    if (isAccepted) {
      body.lines()
          .forEach(line -> acceptedValues.add(SinkFixture.parseJson(line).path("value").asLong()));
    } else {
      isGranted.set(false);
    }
    exchange.sendResponseHeaders(isAccepted ? 204 : 503, -1);
    exchange.close();
  }

  private static void sendValue(
      SinkConnection sink, long partitionId, long value, SinkConnection.Permit permit) {
    sink.send(
        new SinkConnection.Delivery(
            createRecords(partitionId, value), "json", false, _ -> {}, permit));
  }

  private static Records createRecords(long partitionId, long value) {
    Batch batch = Batch.fromRows(SinkFixture.SCHEMA, List.of(List.of("m" + partitionId, value)));
    return Records.of(new Origin(partitionId, value, 1, 0), batch, batch.columns().getFirst());
  }
}
