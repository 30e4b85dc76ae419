package dev.penstock.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.penstock.connectors.budget.ConnectorBudget;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.connector.SinkConnection.Permit;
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
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The S3 sink against a server with scripted responses. */
@Timeout(120)
class S3UploadTest {
  private record Upload(String path, String body, int status) {}

  private final List<Upload> uploads = new CopyOnWriteArrayList<>();
  private volatile ToIntFunction<String> statusByPath = _ -> 200;
  private volatile boolean sendsEtag = true;
  private HttpServer server;
  private SinkFixture fixture;
  private SinkConnection sink;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("key"), "the-secret-key");
    Files.writeString(directory.resolve("token"), "the-session-token");
    fixture = new SinkFixture(directory, new ConnectorBudget(100, 100, 4 << 20));
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            0,
            "/",
            this::handleRequest);
    server.start();
  }

  @AfterEach
  void stopServer() {
    if (sink != null) {
      sink.close();
    }
    fixture.close();
    server.stop(0);
  }

  @Test
  void retriesOnlyTheFailedObjectWithItsKeyAndBytesAndAcknowledgesAfterIt() {
    statusByPath = path -> path.contains("/m1/") ? 503 : 200;
    openSink("{meter}");
    var outcome = fixture.sendRecords(sink, 3, "json", true);
    sink.flush();
    await().until(() -> uploads.size() >= 6);
    assertThat(outcome).isNotDone();
    assertThat(sink.getError()).contains("503 SlowDown ([secret])", "bucket=lake", "key=m1/part-");

    statusByPath = _ -> 200;
    assertThat(outcome.join()).isEmpty();
    assertThat(uploads).filteredOn(upload -> upload.status == 200).hasSize(3);
    assertThat(uploads.stream().map(upload -> upload.path + upload.body).distinct()).hasSize(3);
    assertThat(sink.getError()).isNull();
  }

  @Test
  void startsAnotherObjectForAnotherFormatOrSchemaAndNamesThemInOrder() {
    openSink("a");
    for (String format : List.of("csv", "csv", "json", "csv")) {
      var _ = fixture.sendRecords(sink, 1, format, false);
    }
    var outcome = sendRow(7, "x", 1.5, "csv", false, Permit.UNCONDITIONAL);
    sink.flush();
    outcome.join();

    assertThat(uploads).map(Upload::path).isSorted();
    assertThat(uploads)
        .map(Upload::body)
        .containsExactly(
            "_id,_revision,meter,value\n7-0,3,m0,0\n7-1,3,m1,1\n",
            "{\"_id\":\"7-2\",\"_revision\":3,\"meter\":\"m2\",\"value\":2}\n",
            "_id,_revision,meter,value\n7-3,3,m3,3\n",
            "_id,_revision,meter,kwh\n7-9,3,x,1.5\n");
  }

  @Test
  void dividesAFlushThatExceedsTheMemoryBudget() {
    openSink("a");
    var outcome = fixture.sendRecords(sink, 50_000, "json", false);
    sink.flush();
    outcome.join();

    assertThat(uploads).hasSizeBetween(3, 8).allMatch(upload -> upload.body.length() <= 1 << 20);
    uploads.forEach(upload -> fixture.bodies.add(upload.body));
    fixture.assertDeliveredInOrder();
  }

  @Test
  void leavesRowsWithoutAPermitOutOfARetry() {
    openSink("a");
    AtomicBoolean isGranted = new AtomicBoolean(true);
    var expired = sendRow(1, "expired", 1, "csv", false, isGranted::get);
    var granted = sendRow(2, "granted", 1, "csv", false, Permit.UNCONDITIONAL);
    statusByPath = _ -> isGranted.getAndSet(false) ? 500 : 200;
    sink.flush();
    granted.join();
    assertThat(uploads).hasSize(2).map(Upload::path).doesNotHaveDuplicates();
    assertThat(uploads.getLast().body).doesNotContain("expired");
    assertThat(expired).isNotDone();

    statusByPath = _ -> 200;
    isGranted.set(true);
    sink.recheckPermits();
    expired.join();
    assertThat(uploads.getLast().body).contains("expired").doesNotContain("granted");
  }

  @Test
  void discardsAnEncodedObjectThatWouldOvertakeOneWithoutAPermit() {
    openSink("a");
    AtomicBoolean isGranted = new AtomicBoolean(true);
    var _ = sendRow(1, "expired", 1, "csv", false, isGranted::get);
    var _ = sendRow(2, "first", 1, "csv", false, Permit.UNCONDITIONAL);
    var second = sendRow(2, "second", 1, "json", false, Permit.UNCONDITIONAL);
    statusByPath = _ -> isGranted.getAndSet(false) ? 500 : 200;
    sink.flush();
    second.join();

    assertThat(uploads)
        .filteredOn(upload -> upload.status == 200)
        .map(Upload::body)
        .satisfiesExactly(
            body -> assertThat(body).contains("first"),
            body -> assertThat(body).contains("second"));
  }

  @Test
  void followsOnRejectForARowWhosePrefixIsTooLong() {
    openSink("{meter}");
    var isolated = sendRow(1, "x".repeat(300), 1, "json", true, Permit.UNCONDITIONAL);
    var valid = sendRow(1, "x", 1, "json", true, Permit.UNCONDITIONAL);
    var retried = sendRow(1, "x".repeat(300), 1, "json", false, Permit.UNCONDITIONAL);
    var blocked = sendRow(1, "x", 2, "json", false, Permit.UNCONDITIONAL);
    sink.flush();

    assertThat(isolated.join())
        .map(RecordFailure::error)
        .singleElement()
        .asString()
        .contains("longest segment 300");
    assertThat(valid.join()).isEmpty();
    await()
        .untilAsserted(
            () -> assertThat(sink.getError()).contains("record 1-9", "longest segment 300"));
    assertThat(List.of(retried, blocked)).noneMatch(CompletableFuture::isDone);
    assertThat(uploads).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"200, ETag", "307, answered 307"})
  void acknowledgesNeitherARedirectNorAnAnswerOfAnotherKindOfServer(int status, String error) {
    statusByPath = _ -> status;
    sendsEtag = false;
    openSink("a");
    var outcome = fixture.sendRecords(sink, 1, "parquet", true);
    sink.flush();

    await().untilAsserted(() -> assertThat(sink.getError()).contains(error));
    assertThat(outcome).isNotDone();
    assertThat(uploads)
        .allMatch(upload -> upload.path.startsWith("/lake/a/") && upload.body.startsWith("PAR1"));
  }

  @Test
  void reportsAnUnreachableEndpointBeforeTheFirstRecord() {
    server.stop(0);
    openSink("a");
    await()
        .untilAsserted(
            () -> assertThat(sink.getError()).contains("Cannot connect to http://127.0.0.1:"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'prefix': '/a' | sink.prefix
          'prefix': 'a//b' | sink.prefix
          'prefix': 'a/..' | sink.prefix
          'prefix': 'a/{meter' | sink.prefix
          'prefix': '{absent}' | no field 'absent'
          'prefix': '{value:yyyy}' | has the type int
          'prefix': '{time:YYYY-MM}' | Invalid time pattern
          'prefix': '{time:MMMM}' | Invalid time pattern
          'bucket': 'a/b' | sink.bucket
          'endpoint': 'http://127.0.0.1:1/lake' | sink.endpoint
          'endpoint': 'http://user:secret@127.0.0.1' | sink.endpoint
          'endpoint': 'http://127.0.0.1:99999' | sink.endpoint
          'rollAfter': '0s' | sink.rollAfter
          'accessKeyId': 'id' | sink.secretAccessKey
          'accessKeyId': 'id', 'secretAccessKey': 'text' | Expected a reference to a secret
          'secretAccessKey': {'file': 'key'} | sink.accessKeyId
          'clientCertificate': {'file': 'key'} | does not use TLS
          'type': 'kafka' | parquet needs a sink of the type s3
          """)
  void refusesInvalidSettings(String properties, String expectedProblem) {
    var emitter =
        SinkFixture.parseJson(
            "{'format': 'parquet', 'sink': {'type': 's3', 'endpoint': 'http://127.0.0.1:1', 'bucket': 'lake', "
                + properties
                + "}}");
    assertThat(fixture.registry.validateEmitter(emitter, SinkFixture.SCHEMA))
        .first()
        .asString()
        .contains(expectedProblem);
  }

  @ParameterizedTest
  @CsvSource({
    "north.other, 100000, parquet",
    "south.other, 100000, parquet",
    "south.other, 2000, parquet",
    "north.other, 100000, json"
  })
  void writesABacklogWhileAnotherEmitterFails(
      String failingNodeId, int failingRowCount, String format) {
    statusByPath = path -> path.contains("/down/") ? 503 : 200;
    SinkConnection failing = openSink(failingNodeId, "down");
    var _ = fixture.sendRecords(failing, failingRowCount, "json", false);
    failing.flush();
    await().until(() -> failing.getError() != null);

    openSink("up");
    var outcome = fixture.sendRecords(sink, 200_000, format, false);
    sink.flush();

    assertThat(outcome).succeedsWithin(Duration.ofSeconds(90)).isEqualTo(List.of());
    failing.close();
  }

  private void openSink(String prefix) {
    sink = openSink("north.billing", prefix);
  }

  private SinkConnection openSink(String nodeId, String prefix) {
    return fixture.openSink(
        nodeId,
        """
        {'type': 's3', 'endpoint': 'http://127.0.0.1:%d', 'bucket': 'lake', 'prefix': '%s',
         'accessKeyId': 'id', 'secretAccessKey': {'file': 'key'}, 'sessionToken': {'file': 'token'}}
        """
            .formatted(server.getAddress().getPort(), prefix));
  }

  private CompletableFuture<List<RecordFailure>> sendRow(
      long partitionId,
      String meter,
      double kwh,
      String format,
      boolean isolateRejected,
      Permit permit) {
    Schema schema =
        Schema.of(
            new Field("meter", FieldType.STRING, false), new Field("kwh", FieldType.DOUBLE, false));
    Batch batch = Batch.fromRows(schema, List.of(List.of(meter, kwh)));
    CompletableFuture<List<RecordFailure>> outcome = new CompletableFuture<>();
    sink.send(
        new SinkConnection.Delivery(
            Records.of(new Origin(partitionId, 9, 3, 0), batch, batch.columns().getFirst()),
            format,
            isolateRejected,
            outcome::complete,
            permit));
    return outcome;
  }

  /** An error echoes the session token. */
  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      int status = 200;
      if (exchange.getRequestMethod().equals("PUT")) {
        status = statusByPath.applyAsInt(path);
        uploads.add(
            new Upload(
                path,
                new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8),
                status));
      }
      exchange.getResponseHeaders().add(sendsEtag ? "ETag" : "Location", "/other");
      exchange.sendResponseHeaders(status, status == 200 ? -1 : 0);
      if (status != 200) {
        exchange
            .getResponseBody()
            .write(
                "<Error><Code>SlowDown</Code><Message>%s</Message></Error>"
                    .formatted(exchange.getRequestHeaders().getFirst("X-Amz-Security-Token"))
                    .getBytes(StandardCharsets.UTF_8));
      }
    }
  }
}
