package dev.penstock.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpSinkTest {
  private static final int DROP_CONNECTION = -1;

  private record Request(String path, String contentType, String authorization, String body) {}

  @TempDir Path secrets;
  private final List<Request> requests = new CopyOnWriteArrayList<>();
  private final AtomicInteger concurrency = new AtomicInteger();
  private final AtomicInteger maxConcurrency = new AtomicInteger();
  private volatile ToIntFunction<Request> behavior = _ -> 200;
  private volatile String retryAfter = "";
  private volatile String errorText = "refused";
  private HttpServer server;
  private SinkFixture fixture;

  @BeforeEach
  void startServer() throws IOException {
    fixture = new SinkFixture(secrets);
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            this::handleRequest);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  @AfterEach
  void stopServer() {
    fixture.close();
    server.stop(0);
  }

  @Test
  void coalescesQueuedDeliveriesButNeverMixesFormats() {
    CompletableFuture<Integer> release = new CompletableFuture<>();
    behavior = _ -> release.join();
    SinkConnection sink = openSink("");
    var _ = fixture.sendRecords(sink, 1, "json", false);
    await().until(() -> requests.size() == 1);
    for (int i = 0; i < 20; i++) {
      var _ = fixture.sendRecords(sink, 1, i < 10 ? "json" : "csv", false);
    }
    await().until(() -> sink.getError() != null);
    assertThat(sink.getError()).isEqualTo("Waiting for the response to record 7-0");
    release.complete(204);
    fixture.waitForOutcomes();
    assertThat(requests)
        .extracting(request -> request.body.lines().count())
        .containsExactly(1L, 10L, 11L);
    assertThat(requests.get(1).contentType).isEqualTo("application/x-ndjson");
    assertThat(requests.get(2).contentType).startsWith("text/csv");
    assertThat(requests.get(2).path).isEqualTo("/billing?site=1");
    assertThat(sink.getError()).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 32})
  void widensForASlowSinkAndKeepsKeyOrderThroughFailures(int maxConnectionCount) {
    Random random = new Random(1);
    behavior =
        _ ->
            new CompletableFuture<Integer>()
                .completeOnTimeout(
                    List.of(200, 200, 200, 200, 503, 307, DROP_CONNECTION).get(random.nextInt(7)),
                    30,
                    TimeUnit.MILLISECONDS)
                .join();
    SinkConnection sink =
        openSink(",'maxRequestBytes':'16KiB','maxConnections':" + maxConnectionCount);
    for (int i = 0; i < 40; i++) {
      var _ = fixture.sendRecords(sink, 1 + random.nextInt(500), "json", true);
    }
    fixture.assertDeliveredInOrder();
    assertThat(maxConcurrency.get()).isBetween(2, maxConnectionCount);
    assertThat(requests)
        .allMatch(
            request -> request.body.length() <= 16 << 10 && request.path.startsWith("/billing"));

    behavior = _ -> 200;
    for (int i = 0; i < 40; i++) {
      fixture.sendRecords(sink, 10, "json", false).join();
    }
    requests.clear();
    var _ = fixture.sendRecords(sink, 50, "json", false);
    fixture.assertDeliveredInOrder();
    // Only a single lane keeps the order of 50 keys. The failures may have limited its request
    // size.
    assertThat(
            requests.stream()
                .flatMap(request -> request.body.lines())
                .map(line -> Long.parseLong(line.replaceAll(".*\"value\":|}", ""))))
        .hasSize(50)
        .isSorted();

    // The limit doubles after at most 64 successes.
    for (int i = 0; i < 200; i++) {
      fixture.sendRecords(sink, 50, "json", false).join();
    }
    requests.clear();
    fixture.sendRecords(sink, 50, "json", false).join();
    assertThat(requests).hasSize(1);
  }

  @Test
  void isolatesRejectedRecordsByBisection() {
    behavior = request -> request.body.matches("(?s).*\"value\":(5|700|701)\\b.*") ? 422 : 200;
    var _ = fixture.sendRecords(openSink(""), 1000, "json", true);
    fixture.assertDeliveredInOrder(5L, 700L, 701L);
    assertThat(fixture.waitForOutcomes())
        .extracting(RecordFailure::id)
        .containsExactly("7-5", "7-700", "7-701");
    assertThat(fixture.waitForOutcomes().getFirst().error())
        .isEqualTo("HTTP 422 for record 7-5: refused null");
    assertThat(requests.size()).isLessThan(70);
  }

  @Test
  void retriesARejectedRecordByDefaultAndNamesIt() {
    behavior = request -> request.body.contains("\"7-5\"") ? 400 : 200;
    SinkConnection sink = openSink("");
    CompletableFuture<?> outcome = fixture.sendRecords(sink, 20, "json", false);
    await()
        .until(
            () -> String.valueOf(sink.getError()).startsWith("HTTP 400 for record 7-5: refused"));
    assertThat(outcome).isNotDone();
    behavior = _ -> 200;
    fixture.assertDeliveredInOrder();
  }

  @ParameterizedTest
  @ValueSource(strings = {"The SSL certificate error", "No required SSL certificate was sent"})
  void rejectsNoRecordAfterARefusalOfTheCertificate(String title) {
    errorText = "<html><head><title>400 %s</title></head></html>".formatted(title);
    behavior = _ -> requests.size() <= 5 ? 400 : 200;
    var _ = fixture.sendRecords(openSink(""), 4, "json", true);
    fixture.assertDeliveredInOrder();
  }

  @Test
  void rejectsNoRecordWhileAProxyAnswersEveryRequestWithItsOwnPage() {
    errorText = "<!DOCTYPE html><html><body>Contact the help desk</body></html>";
    behavior = _ -> requests.size() <= 8 ? 400 : 200;
    var _ = fixture.sendRecords(openSink(""), 4, "json", true);
    fixture.assertDeliveredInOrder();
  }

  @ParameterizedTest
  @ValueSource(ints = {405, DROP_CONNECTION})
  void rejectsARecordWithAnHtmlPageThatOtherRequestsDoNotGet(int probeStatus) {
    errorText = "<html><body>Bad Request</body></html>";
    behavior =
        request ->
            request.body.isEmpty()
                ? probeStatus
                : request.body.matches("(?s).*\"7-[56]\".*") ? 400 : 200;
    var _ = fixture.sendRecords(openSink(""), 20, "json", true);
    fixture.assertDeliveredInOrder(5L, 6L);
  }

  @Test
  void rejectsARecordWhoseQuotedTextIsThatOfATlsRefusal() {
    errorText = "{\"invalid\":\"The SSL certificate error\"}";
    behavior = request -> request.body.contains("\"7-5\"") ? 400 : 200;
    var _ = fixture.sendRecords(openSink(""), 20, "json", true);
    fixture.assertDeliveredInOrder(5L);
  }

  @Test
  void shrinksRequestsAfter413() {
    behavior = request -> request.body.length() > 5000 ? 413 : 200;
    var _ = fixture.sendRecords(openSink(""), 2000, "json", true);
    fixture.assertDeliveredInOrder();
  }

  @Test
  void rejectsNoRecordAfter413WithRetryAfter() {
    retryAfter = "0";
    behavior = _ -> requests.size() <= 5 ? 413 : 200;
    var _ = fixture.sendRecords(openSink(""), 4, "json", true);
    fixture.assertDeliveredInOrder();
  }

  @Test
  void regainsTheRequestSizeAfter413() {
    behavior = _ -> 413;
    SinkConnection sink = openSink(",'maxConnections':1");
    assertThat(fixture.sendRecords(sink, 20, "json", true).join()).hasSize(20);
    behavior = _ -> 200;
    requests.clear();
    assertThat(fixture.sendRecords(sink, 5000, "json", true).join()).isEmpty();
    assertThat(requests).hasSizeLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {DROP_CONNECTION, 504})
  void shrinksRequestsThatKeepFailing(int status) {
    behavior = request -> request.body.length() > 20_000 ? status : 200;
    var _ = fixture.sendRecords(openSink(""), 20_000, "json", true);
    fixture.assertDeliveredInOrder();
  }

  @ParameterizedTest
  @ValueSource(ints = {413, 429, 503})
  void sendsNothingDuringRetryAfterUntilTheSettingsChange(int status) {
    retryAfter = "300";
    behavior = _ -> status;
    SinkConnection sink = openSink("");
    var _ = fixture.sendRecords(sink, 10, "json", false);
    await().until(() -> String.valueOf(sink.getError()).endsWith("(Retry-After: waiting 300 s)"));
    behavior = _ -> 200;
    var _ = fixture.sendRecords(sink, 10, "json", false);
    await().during(Duration.ofMillis(300)).until(() -> requests.size() == 1);
    sink.updateSettings(SinkFixture.parseJson(formatSink(",'timeout':'30s'")));
    fixture.assertDeliveredInOrder();
  }

  @Test
  void resumesAfterRetryAfter() {
    retryAfter = "1";
    behavior = _ -> requests.size() == 1 ? 429 : 200;
    var _ = fixture.sendRecords(openSink(""), 10, "json", false);
    fixture.assertDeliveredInOrder();
  }

  @Test
  void sendsAgainAfterATimeout() {
    CompletableFuture<Integer> release = new CompletableFuture<>();
    behavior = _ -> requests.size() == 1 ? release.join() : 200;
    var _ = fixture.sendRecords(openSink(",'timeout':'200ms'"), 10, "json", false);
    fixture.assertDeliveredInOrder();
    release.complete(200);
    await().until(() -> fixture.bodies.size() >= 2);
    assertThat(Set.copyOf(fixture.bodies)).hasSize(1);
  }

  @Test
  void appliesARotatedSecretToTheBacklogAndNeverShowsIt() throws IOException {
    behavior = request -> request.authorization.equals("Bearer new-value") ? 200 : 403;
    SinkConnection sink = openSink(",'token':{'file':'billing'}");
    var _ = fixture.sendRecords(sink, 10, "json", true);
    await().until(() -> String.valueOf(sink.getError()).contains("no readable text file billing"));
    Files.writeString(secrets.resolve("billing"), "old-value\n");
    await().until(() -> String.valueOf(sink.getError()).contains("refused Bearer [secret]"));
    Files.writeString(secrets.resolve("billing"), "new-value\n");
    fixture.assertDeliveredInOrder();
  }

  @Test
  void sendsTheFormerHeadersWithADeliveryThatHasNone() {
    CompletableFuture<String> unit = new CompletableFuture<>();
    server.createContext(
        "/billing",
        exchange -> {
          unit.complete(exchange.getRequestHeaders().getFirst("X-Unit"));
          handleRequest(exchange);
        });
    String sink = formatSink(",'headers':{'X-Unit':'Wh'},'formerHeaders':{'X-Unit':'kWh'}");
    var _ =
        fixture.sendRecords(
            fixture.registry.openSink("north.billing", SinkFixture.parseJson(sink)),
            1,
            "json",
            false);
    assertThat(unit.join()).isEqualTo("kWh");
  }

  @Test
  void sendsTheRevisionsLiteralForAHeaderThatIsNowASecret() throws IOException {
    Files.writeString(secrets.resolve("tenant"), "south");
    assertTenantIsNorth("{'X-Tenant':'north'}", ",'headers':{'X-Tenant':{'file':'tenant'}}");
  }

  @Test
  void sendsTheCurrentLiteralForAHeaderThatWasASecret() {
    assertTenantIsNorth("{'X-Tenant':null}", ",'headers':{'X-Tenant':'north'}");
  }

  private void assertTenantIsNorth(String revisionHeaders, String properties) {
    var headers =
        new SinkConnection.Headers(
            SinkFixture.parseJson(formatSink(properties)).path("url").asString(),
            SinkFixture.parseJson(revisionHeaders));
    CompletableFuture<String> tenant = new CompletableFuture<>();
    server.createContext(
        "/billing",
        exchange -> {
          tenant.complete(exchange.getRequestHeaders().getFirst("X-Tenant"));
          handleRequest(exchange);
        });
    Batch batch = Batch.fromRows(SinkFixture.SCHEMA, List.of(List.of("m", 1L)));
    Records records = Records.of(new Origin(7, 0, 1, 0), batch, batch.columns().getFirst());
    openSink(properties)
        .send(
            new SinkConnection.Delivery(
                records,
                "json",
                false,
                _ -> {},
                SinkConnection.Permit.UNCONDITIONAL,
                headers,
                null,
                false));
    assertThat(tenant.join()).isEqualTo("north");
  }

  private SinkConnection openSink(String properties) {
    return fixture.openSink(formatSink(properties));
  }

  private String formatSink(String properties) {
    return "{'type':'http','url':'http://localhost:%d/billing?site=1'%s}"
        .formatted(server.getAddress().getPort(), properties);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      Request request =
          new Request(
              exchange.getRequestURI().toString(),
              exchange.getRequestHeaders().getFirst("Content-Type"),
              exchange.getRequestHeaders().getFirst("Authorization"),
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
      requests.add(request);
      maxConcurrency.accumulateAndGet(concurrency.incrementAndGet(), Math::max);
      int status = behavior.applyAsInt(request);
      concurrency.decrementAndGet();
      if (status / 100 == 2) {
        fixture.bodies.add(request.body);
        exchange.sendResponseHeaders(status, -1);
      } else if (status != DROP_CONNECTION) {
        exchange.getResponseHeaders().add("Location", "/elsewhere");
        if (!retryAfter.isEmpty()) {
          exchange.getResponseHeaders().add("Retry-After", retryAfter);
        }
        exchange.sendResponseHeaders(status, 0);
        exchange
            .getResponseBody()
            .write((errorText + "\n" + request.authorization).getBytes(StandardCharsets.UTF_8));
      }
    }
  }
}
