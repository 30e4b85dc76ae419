package dev.penstock.testing.connector;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.json.JsonMapper;

/** The open bugs of an HTTP sink behind a proxy. */
@Timeout(120)
class HttpProxyKnownBugsTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Field("meter", FieldType.STRING, false),
          new Field("time", FieldType.TIMESTAMP, false),
          new Field("wh", FieldType.DOUBLE, false));

  @AutoClose
  private final ConnectorRegistry registry = new ConnectorRegistry(new SecretResolver("", null));

  private final HttpServer proxy =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  HttpProxyKnownBugsTest() throws IOException {}

  @AfterEach
  void stopProxy() {
    proxy.stop(0);
  }

  @Test
  void rejectsNoRecordWhileAProxyRefusesTheCertificateInPlainText() throws Exception {
    AtomicInteger requestCount = new AtomicInteger();
    startProxy(exchange -> {
      try (exchange) {
        exchange.getRequestBody().readAllBytes();
        exchange.sendResponseHeaders(requestCount.incrementAndGet() <= 4 ? 400 : 200, 0);
        exchange.getResponseBody().write("client certificate".getBytes(UTF_8));
      }
    });

    List<RecordFailure> failures = sendReading(200, SinkConnection.Permit.UNCONDITIONAL).get();

    expectFailure("suspects-16", () -> assertThat(failures).isEmpty());
  }

  /** The proxy stores the first request, and forwards it after the second. */
  @Test
  void keepsTheSuccessorsPointAfterAProxyHasDelayedARequest() throws Exception {
    CompletableFuture<String> delayedBody = new CompletableFuture<>();
    List<String> forwardedBodies = new CopyOnWriteArrayList<>();
    AtomicBoolean hasLease = new AtomicBoolean(true);
    startProxy(exchange -> {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      hasLease.set(false);
      if (!delayedBody.complete(body)) {
        forwardedBodies.addAll(List.of(body, delayedBody.join()));
        exchange.sendResponseHeaders(204, -1);
        exchange.close();
      }
    });
    var _ = sendReading(200, hasLease::get);
    assertThat(delayedBody.get()).contains("wh=200");

    assertThat(sendReading(300, SinkConnection.Permit.UNCONDITIONAL).get()).isEmpty();

    expectFailure("io5-3", () -> assertThat(forwardedBodies.getLast()).contains("wh=300"));
  }

  private void startProxy(HttpHandler handler) {
    proxy.createContext("/", handler);
    proxy.start();
  }

  /** Sends one point over a connection of its own, with {@code onReject: deadLetter}. */
  private CompletableFuture<List<RecordFailure>> sendReading(
      double wh, SinkConnection.Permit permit) {
    String url = "http://127.0.0.1:" + proxy.getAddress().getPort() + "/";
    SinkConnection sink =
        registry.openExclusiveSink(
            "p.out", JsonMapper.shared().valueToTree(Map.of("type", "http", "url", url)));
    Batch batch = Batch.fromRows(SCHEMA, List.of(List.of("a", 0L, wh)));
    Records records = Records.of(new Origin(1, (long) wh, 1, 0), batch, batch.columns().getFirst());
    CompletableFuture<List<RecordFailure>> outcome = new CompletableFuture<>();
    sink.send(new SinkConnection.Delivery(records, "influx", true, outcome::complete, permit));
    return outcome;
  }
}
