package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.penstock.runtime.system.LoopbackPorts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The S3 sink of a cluster of real processes against SeaweedFS. DuckDB reads the objects. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class S3SinkTest {
  private static final int REQUEST_SIZE = 100;
  private static final Map<String, String> SCHEMA =
      Map.of("meter", "string", "time", "timestamp", "number", "int");

  private final List<AutoCloseable> resources = new ArrayList<>();
  private S3Server server;
  private ClusterApi cluster;

  @BeforeAll
  void startServers(@TempDir Path directory) throws Exception {
    server = new S3Server();
    resources.add(server);
    cluster = new ClusterApi(directory);
    resources.add(cluster);
    cluster.writeSecret(S3Server.SECRET_FILE, ExternalServer.FIRST_PASSWORD);
  }

  @AfterAll
  void stopServers() {
    assertAll(resources.reversed().stream().map(resource -> resource::close));
  }

  @Test
  void storesEveryTypeUnderPrefixesOfFieldsAndEventTime() throws Exception {
    Map<String, String> schema = new HashMap<>(SCHEMA);
    schema.putAll(Map.of("site", "string?", "kwh", "double?", "valid", "bool?", "raw", "bytes?"));
    Map<String, Object> microsecondSink = server.createSink("micros", "100ms");
    microsecondSink.put("timestampUnit", "us");
    cluster.applyChange(
        Map.of(
            "types.in", createIngestor(schema, 1),
            "types.out",
                createEmitter(
                    "parquet",
                    server.createSink("types/site={site}/day={time:yyyy-MM-dd}", "100ms")),
            "types.micros", createEmitter("parquet", microsecondSink)));
    postRecords(
        "types.in",
        0,
        """
        {"meter":"é\\n","number":-9223372036854775808,"time":"2026-01-02T00:30:00.123456289+01:00","site":"../a b/%2F?#+é","kwh":1.5e-9,"valid":true,"raw":"AP8="}
        {"meter":"","number":2,"time":"1969-12-31T23:59:59.5Z"}
        {"meter":"c","number":3,"time":"2026-01-02T00:00:00Z","site":"..","kwh":0,"valid":false,"raw":""}
        """);

    for (String prefix : List.of("types", "micros")) {
      waitForRows(
          prefix,
          "SELECT meter, number, epoch_us(time::TIMESTAMPTZ), site, kwh, valid, hex(raw) FROM read_parquet(FILES) ORDER BY number",
          "é\n|-9223372036854775808|1767310200123456|../a b/%2F?#+é|1.5E-9|true|00FF",
          "|2|-500000|null|null|null|null",
          "c|3|1767312000000000|..|0.0|false|");
    }
    assertThat(server.listKeys("types/"))
        .map(key -> key.replaceFirst("/part-\\d{8}T\\d{9}Z-[0-9a-f-]{36}\\.parquet$", ""))
        .containsExactlyInAnyOrder(
            "types/site=%2E.%2Fa%20b%2F%252F%3F%23%2B%C3%A9/day=2026-01-01",
            "types/site=__HIVE_DEFAULT_PARTITION__/day=1969-12-31",
            "types/site=%2E./day=2026-01-02");
    waitForRows(
        "types",
        "SELECT DISTINCT logical_type LIKE '%NanoSeconds%' FROM parquet_schema(FILES) WHERE name = 'time'",
        "true");
  }

  @Test
  void keepsTheTimestampUnitOfABacklog() throws Exception {
    Map<String, Object> sink = server.createSink("unit", "100ms");
    cluster.applyChange(
        Map.of("unit.in", createIngestor(SCHEMA, 1), "unit.out", createEmitter("parquet", sink)));
    assertThat(cluster.post("/v1/nodes/unit.out/pause").statusCode()).isEqualTo(200);
    postReadings("unit.in", 0);
    sink.put("timestampUnit", "us");
    cluster.applyChange(Map.of("unit.out", createEmitter("parquet", sink)));
    postReadings("unit.in", 1);

    cluster.post("/v1/nodes/unit.out/resume");

    waitForRows(
        "unit",
        "SELECT DISTINCT number < %d, logical_type LIKE '%%NanoSeconds%%' FROM read_parquet(FILES, filename = true) "
                .formatted(REQUEST_SIZE)
            + "JOIN parquet_schema(FILES) ON filename = file_name WHERE name = 'time' ORDER BY 1",
        "false|false",
        "true|true");
  }

  @Test
  void storesTheOtherFormats() throws Exception {
    Map<String, Object> nodes = new HashMap<>(Map.of("formats.in", createIngestor(SCHEMA, 1)));
    for (String format : List.of("json", "csv", "avro")) {
      nodes.put("formats." + format, createEmitter(format, server.createSink(format, "100ms")));
    }
    cluster.applyChange(nodes);
    postReadings("formats.in", 0);

    for (String format : List.of("json", "csv")) {
      waitForRows(
          format,
          "SELECT count(DISTINCT _id), sum(number) FROM read_" + format + "(FILES)",
          "100|4950");
    }
    waitUntil(() ->
        assertThat(server.listKeys("avro/"))
            .map(server::readText)
            .singleElement()
            .asString()
            .startsWith("Obj\u0001"));
  }

  @Test
  void finishesChangesAndReplaysBeforeRollAfter() throws Exception {
    long firstRevision =
        cluster.applyChange(
            Map.of(
                "long.in", createIngestor(SCHEMA, 16),
                "long.out", createEmitter("parquet", server.createSink("long", "24h"))));
    for (int sequence = 0; sequence < 5; sequence++) {
      postReadings("long.in", sequence);
    }
    waitUntil(() ->
        assertThat(cluster.get("/v1/status").findParents("inputRecords"))
            .anyMatch(node ->
                node.path("id").asString("").equals("long.out")
                    && node.path("inputRecords").asLong() >= 500));
    assertThat(cluster.get("/v1/nodes/long.out").path("backlogRecords").asLong()).isEqualTo(500);
    assertThat(server.listKeys("long/")).isEmpty();

    Map<String, String> widerSchema = new HashMap<>(SCHEMA);
    widerSchema.put("status", "string?");
    cluster.waitUntilRetired(
        cluster.applyChange(Map.of("long.in", createIngestor(widerSchema, 16))));
    assertThat(
            server.queryObjects("long", "SELECT count(*), max(_revision) FROM read_parquet(FILES)"))
        .containsExactly("500|" + firstRevision);

    postReadings("long.in", 5);
    String replay =
        "{\"fromRevision\": %d, \"beforeRevision\": %d".formatted(firstRevision, firstRevision + 1);
    var step = cluster.postJson("/v1/nodes/long.out/replay", replay + "}");
    while (step.hasNonNull("next")) {
      step =
          cluster.postJson(
              "/v1/nodes/long.out/replay", replay + ", \"next\": " + step.get("next") + "}");
    }
    cluster.waitUntilRetired(cluster.applyChange(List.of("long.out"), Map.of()));
    waitForRows(
        "long",
        "SELECT filename LIKE '%/repair-%', count(*) FROM (SELECT * FROM read_parquet(FILES, union_by_name = true, filename = true) "
            + "QUALIFY row_number() OVER (PARTITION BY _id ORDER BY parse_filename(filename) DESC) = 1) GROUP BY 1 ORDER BY 1",
        "false|100",
        "true|500");
  }

  @Test
  void namesEachFailureAndDeliversTheBacklogOnceItIsCorrected() throws Exception {
    cluster.writeSecret("rotated", "an-outdated-secret");
    Map<String, Map<String, Object>> overridesByError =
        Map.of(
            "NoSuchBucket", Map.of("bucket", "later"),
            "AccessDenied", Map.of("accessKeyId", S3Server.READER),
            "SignatureDoesNotMatch", Map.of("secretAccessKey", Map.of("file", "rotated")),
            "refused", Map.of("endpoint", "https://127.0.0.1:" + LoopbackPorts.reservePort()));
    Map<String, Object> nodes = new HashMap<>(Map.of("errors.in", createIngestor(SCHEMA, 1)));
    overridesByError.forEach((error, overrides) -> {
      Map<String, Object> sink = server.createSink(error, "100ms");
      sink.putAll(overrides);
      nodes.put("errors." + error, createEmitter("parquet", sink));
    });
    cluster.applyChange(nodes);
    postReadings("errors.in", 0);
    for (String error : overridesByError.keySet()) {
      waitUntil(() -> assertThat(cluster.getError("errors." + error)).contains(error));
    }
    assertThat(cluster.get("/v1/status") + cluster.readLogs()).doesNotContain("an-outdated-secret");

    server.client.createBucket(request -> request.bucket("later"));
    cluster.writeSecret("rotated", ExternalServer.FIRST_PASSWORD);
    for (String error : List.of("AccessDenied", "refused")) {
      cluster.applyChange(
          Map.of("errors." + error, createEmitter("parquet", server.createSink(error, "24h"))));
    }
    assertThat(
            cluster
                .postJson("/v1/nodes/errors.refused/backlog/redirect", "{\"idSuffix\": \"\"}")
                .get("detail"))
        .isNull();

    waitUntil(() ->
        assertThat(server.client.listObjectsV2(request -> request.bucket("later")).contents())
            .hasSize(1));
    for (String error : List.of("AccessDenied", "SignatureDoesNotMatch", "refused")) {
      waitForRows(error, "SELECT count(DISTINCT _id) FROM read_parquet(FILES)", "100");
      waitUntil(() -> assertThat(cluster.getError("errors." + error)).isEmpty());
    }
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void storesEveryReadingUnderOneIdThroughKillsPausesAndChanges() throws Exception {
    cluster.applyChange(
        Map.of(
            "faults.in", createIngestor(SCHEMA, 4),
            "faults.out",
                createEmitter("parquet", server.createSink("faults/{time:yyyy/MM/dd}", "300ms"))));
    AtomicBoolean isStopped = new AtomicBoolean();
    FutureTask<Integer> producer =
        new FutureTask<>(() -> {
          int sequence = 0;
          while (!isStopped.get()) {
            postReadings("faults.in", sequence++);
          }
          return sequence * REQUEST_SIZE;
        });
    Thread.ofPlatform().start(producer);
    try {
      Map<String, String> schema = new HashMap<>(SCHEMA);
      for (String signal : List.of("KILL", "STOP")) {
        waitForNewObjects("faults/");
        String primary = cluster.getPrimary("faults.out");
        cluster.signalServer(primary, signal);
        try {
          schema.put("after" + signal, "string?");
          cluster.waitUntilRetired(
              cluster.applyChange(Map.of("faults.in", createIngestor(schema, 4))));
        } finally {
          if (signal.equals("STOP")) {
            cluster.signalServer(primary, "CONT");
          } else {
            cluster.restartServer(primary);
          }
        }
        cluster.waitUntilServersAreUp();
      }
      server.signalAll("STOP");
      try {
        waitUntil(() -> assertThat(cluster.getError("faults.out")).contains("No answer"));
      } finally {
        server.signalAll("CONT");
      }
      waitForNewObjects("faults/");
    } finally {
      isStopped.set(true);
    }

    waitForRows(
        "faults",
        "SELECT count(DISTINCT number), count(DISTINCT _id), count(DISTINCT (_id, _revision, meter, time, number)), "
            + "bool_and(contains(filename, strftime(make_timestamp(epoch_us(time::TIMESTAMPTZ)), '/%Y/%m/%d/'))) "
            + "FROM read_parquet(FILES, union_by_name = true, filename = true)",
        "%1$d|%1$d|%1$d|true".formatted(producer.get()));
  }

  private void waitForNewObjects(String prefix) {
    int objectCount = server.listKeys(prefix).size();
    waitUntil(() -> assertThat(server.listKeys(prefix)).hasSizeGreaterThan(objectCount));
  }

  private void waitForRows(String prefix, String sql, String... expectedRows) {
    waitUntil(() -> assertThat(server.queryObjects(prefix, sql)).containsExactly(expectedRows));
  }

  /** Sends readings of three days, whose numbers continue those of the previous sequence. */
  private void postReadings(String ingestorId, int sequence) {
    postRecords(
        ingestorId,
        sequence,
        IntStream.range(sequence * REQUEST_SIZE, (sequence + 1) * REQUEST_SIZE)
            .mapToObj(number ->
                "{\"meter\":\"m%d\",\"number\":%d,\"time\":\"2026-03-0%dT23:59:59Z\"}\n"
                    .formatted(number % 100, number, 1 + number % 3))
            .collect(Collectors.joining()));
  }

  private void postRecords(String ingestorId, int sequence, String body) {
    await()
        .pollDelay(Duration.ofMillis(10))
        .pollInSameThread()
        .atMost(ExternalServer.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() ->
            assertThat(cluster.postRecords(ingestorId, sequence, body).body())
                .contains("\"accepted\""));
  }

  private static Map<String, Object> createIngestor(
      Map<String, String> schema, int partitionCount) {
    return Map.of(
        "kind", "ingestor", "key", "meter", "schema", schema, "partitions", partitionCount);
  }

  private static Map<String, Object> createEmitter(String format, Map<String, Object> sink) {
    return Map.of("kind", "emitter", "inputs", List.of("in"), "format", format, "sink", sink);
  }
}
