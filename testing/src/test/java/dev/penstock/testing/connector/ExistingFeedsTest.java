package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static dev.penstock.testing.connector.RegistryServer.encodeAvro;
import static dev.penstock.testing.connector.RegistryServer.encodeProtobuf;
import static dev.penstock.testing.connector.RegistryServer.readExample;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Feeds like those of {@code examples/feeds}, from brokers that require client certificates,
 * through a cluster of real processes, to Parquet files that DuckDB reads.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ExistingFeedsTest {
  /** Counts the readings and ids, and the readings with the right key, time and added field. */
  private static final String SUMMARY =
      """
      SELECT count(DISTINCT wh), count(DISTINCT _id),
        count(DISTINCT wh) FILTER (meter = 'm' || wh % 7 AND epoch(time::TIMESTAMP_NS) = 1800000000 + wh),
        count(DISTINCT wh) FILTER (site_phase = 'a')
      FROM read_parquet(FILES)
      """;

  private interface PayloadEncoder {
    byte[] encodePayload(int number) throws Exception;
  }

  private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();
  private ClusterApi cluster;
  private KafkaBroker kafka;
  private RegistryServer registry;
  private S3Server lake;

  @BeforeAll
  void startServers(@TempDir Path directory) throws Exception {
    try (ExecutorService starter = Executors.newCachedThreadPool()) {
      var startingKafka =
          starter.submit(() ->
              addResource(
                  new KafkaBroker("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC")));
      var startingRegistry = starter.submit(() -> addResource(new RegistryServer()));
      var startingLake = starter.submit(() -> addResource(new S3Server()));
      cluster = addResource(new ClusterApi(directory));
      kafka = startingKafka.get();
      registry = startingRegistry.get();
      lake = startingLake.get();
    }
    cluster.writeSecret("password", ExternalServer.FIRST_PASSWORD);
    cluster.writeSecret(S3Server.SECRET_FILE, ExternalServer.FIRST_PASSWORD);
  }

  @AfterAll
  void stopServers() {
    assertAll(resources.stream().map(resource -> resource::close));
  }

  /** It runs last, because sources may move after the restart. */
  @Test
  @Order(Integer.MAX_VALUE)
  void storesEvolvingTopicsInParquetThroughARegistryOutageAndAKill() throws Exception {
    String avro = readExample("reading.avsc");
    String proto = readExample("reading.proto");
    int firstAvroId = registry.registerSchema("avro", "AVRO", avro);
    int firstProtoId = registry.registerSchema("protobuf", "PROTOBUF", proto);
    registry.registerSchema(
        "grid.Site",
        "AVRO",
        "{\"type\":\"record\",\"name\":\"grid.Site\",\"fields\":[{\"name\":\"phase\",\"type\":\"string\"}]}");
    registry.registerSchema(
        "site.proto",
        "PROTOBUF",
        "syntax = \"proto3\"; package grid; message Site { string phase = 1; }");
    int secondAvroId =
        registry.registerSchema(
            "avro",
            "AVRO",
            avro.replace("]", ",{\"name\":\"site\",\"type\":\"grid.Site\"}]"),
            "grid.Site");
    int secondProtoId =
        registry.registerSchema(
            "protobuf",
            "PROTOBUF",
            proto
                .replace("message", "import \"site.proto\"; message")
                .replace("}", "Site site = 4; }"),
            "site.proto");
    List<String> topics = List.of("avro", "protobuf");
    for (String topic : topics) {
      applyPipeline(topic, createIngestor(topic, createKafkaSource(topic, true)));
    }
    publishMessages("avro", 0, 5000, number -> encodeAvro(firstAvroId, number));
    publishMessages("protobuf", 0, 5000, number -> encodeProtobuf(firstProtoId, number));
    topics.forEach(topic -> waitForSummary(topic, "5000|5000|5000|0"));

    registry.signalAll("STOP");
    try {
      publishMessages(
          "avro",
          5000,
          15_000,
          number ->
              number % 2 == 0
                  ? encodeAvro(firstAvroId, number)
                  : encodeAvro(secondAvroId, number, new byte[] {2, 'a'}));
      publishMessages(
          "protobuf",
          5000,
          15_000,
          number ->
              number % 2 == 0
                  ? encodeProtobuf(firstProtoId, number)
                  : encodeProtobuf(secondProtoId, number, new byte[] {0x22, 3, 0x0A, 1, 'a'}));
      for (String topic : topics) {
        waitUntil(() -> assertThat(cluster.getError(topic + ".in")).contains("schema registry"));
        waitForSummary(topic, "5001|5001|5001|0");
      }
      String primary = cluster.getPrimary("avro.in");
      cluster.signalServer(primary, "KILL");
      waitUntil(() -> assertThat(cluster.getPrimary("avro.in")).isNotIn(primary, ""));
      cluster.restartServer(primary);
    } finally {
      registry.signalAll("CONT");
    }

    for (String topic : topics) {
      waitForSummary(topic, "15000|15000|15000|5000");
      waitUntil(() -> assertThat(listDeadLetters(topic)).hasToString("[]"));
    }
    cluster.waitUntilServersAreUp();
  }

  @Test
  void replaysADeadLetterWithItsKeyAndSchema() throws Exception {
    int schemaId = registry.registerSchema("letters", "AVRO", readExample("reading.avsc"));
    Map<String, Object> source = createKafkaSource("letters", true);
    applyPipeline("letters", createIngestor("protobuf", source));
    publishMessages("letters", 0, 2, number -> encodeAvro(number == 0 ? 9999 : schemaId, number));
    waitUntil(() ->
        assertThat(listDeadLetters("letters").findValuesAsString("error"))
            .containsExactly(
                "The schema registry has no schemaId=9999",
                "The ingestor has format=protobuf, but schemaId=%d is of avro"
                    .formatted(schemaId)));

    applyPipeline("letters", createIngestor("avro", source));
    cluster.replayDeadLetters("letters.in");

    waitForSummary("letters", "1|1|1|0");
  }

  @Test
  void warnsOfAnAddedFieldThatTheIngestorLacks() throws Exception {
    String schema =
        readExample("reading.avsc").replace("]", ",{\"name\":\"firmware\",\"type\":\"int\"}]");
    int schemaId = registry.registerSchema("added", "AVRO", schema);
    applyPipeline("added", createIngestor("avro", createKafkaSource("added", true)));

    publishMessages("added", 0, 2, number -> encodeAvro(schemaId, number, (byte) 2));

    waitForSummary("added", "2|2|2|0");
    waitUntil(() ->
        assertThat(cluster.get("/v1/nodes/added.in").path("warning").asString(""))
            .contains("discarded", "'firmware'"));
  }

  @Test
  void readsArraysOfAnyLengthFromKafkaMqttAndHttp() throws Exception {
    List<String> payloads =
        List.of(formatArray(0, 0), formatArray(0, 1), formatArray(1, 3), formatArray(3, 40_000));
    List<byte[]> messages =
        payloads.stream().map(text -> text.getBytes(StandardCharsets.UTF_8)).toList();
    MosquittoBroker mosquitto = addResource(new MosquittoBroker());
    mosquitto.fillSession("gateway", messages);
    Map<String, Object> mqtt = mosquitto.createAccess("mqtt", "password");
    mqtt.put("address", ExternalServer.HOST + ":" + mosquitto.tlsPort);
    mqtt.putAll(
        Map.of("topics", List.of("gateway"), "clientId", "gateway", "identity", List.of("time")));
    Map<String, Map<String, Object>> ingestors =
        Map.of(
            "kafka", createIngestor("json", createKafkaSource("arrays", false)),
            "mqtt", createIngestor("json", mqtt),
            "http", createIngestor("json", Map.of()));
    for (var entry : ingestors.entrySet()) {
      entry.getValue().put("options", Map.of("recordsPath", "readings", "constant.meter", "m0"));
      applyPipeline(entry.getKey(), entry.getValue());
    }

    publishMessages("arrays", 0, messages.size(), messages::get);
    assertThat(cluster.postRecords("http.in", 0, String.join("\n", payloads)).body())
        .contains("40000");

    waitForSummary("mqtt", "40000|40000|5715|40000");
    waitForSummary("http", "40000|40000|5715|40000");
    waitForSummary("kafka", "40000|40000|5715|40000");
    assertThat(
            lake.queryObjects(
                "kafka",
                "SELECT meter, count(DISTINCT wh) FROM read_parquet(FILES) GROUP BY 1 ORDER BY 1"))
        .containsExactly("m1|1", "m2|2", "m3|39997");
  }

  private static String formatArray(int start, int end) {
    return IntStream.range(start, end)
        .mapToObj(number ->
            "{\"time\":%d,\"wh\":%d,\"voltage\":230}".formatted(1_800_000_000 + number, number))
        .collect(Collectors.joining(",", "{\"readings\":[", "],\"site\":{\"phase\":\"a\"}}"));
  }

  private Map<String, Object> createKafkaSource(String topic, boolean hasRegistry)
      throws Exception {
    kafka.createTopic(topic, 8 << 20);
    Map<String, Object> source = kafka.createAccess("kafka", "password");
    source.put("brokers", List.of(ExternalServer.HOST + ":" + kafka.tlsPort));
    source.putAll(Map.of("sasl", "SCRAM-SHA-256", "topics", List.of(topic), "keyField", "meter"));
    if (hasRegistry) {
      source.put("schemaRegistry", Map.of("url", registry.url));
    }
    return source;
  }

  private static Map<String, Object> createIngestor(String format, Map<String, Object> source) {
    Map<String, String> schema =
        Map.of(
            "meter",
            "string",
            "time",
            "timestamp",
            "wh",
            "int",
            "voltage",
            "double",
            "site_phase",
            "string?");
    Map<String, Object> ingestor =
        new HashMap<>(
            Map.of("kind", "ingestor", "key", "meter", "partitions", 2, "schema", schema));
    if (!source.isEmpty()) {
      ingestor.putAll(Map.of("format", format, "source", source));
    }
    return ingestor;
  }

  private void applyPipeline(String name, Map<String, Object> ingestor) throws Exception {
    Map<String, Object> emitter =
        Map.of(
            "kind",
            "emitter",
            "inputs",
            List.of("in"),
            "format",
            "parquet",
            "sink",
            lake.createSink(name, "1s"));
    cluster.applyChange(Map.of(name + ".in", ingestor, name + ".out", emitter));
  }

  private void publishMessages(String topic, int start, int end, PayloadEncoder encoder)
      throws Exception {
    Map<String, Object> config = kafka.createProducerConfig();
    config.putAll(
        Map.of(
            "max.in.flight.requests.per.connection",
            1,
            "max.request.size",
            8 << 20,
            "compression.type",
            "lz4"));
    try (KafkaProducer<byte[], byte[]> producer = new KafkaProducer<>(config)) {
      List<Future<?>> answers = new ArrayList<>();
      for (int number = start; number < end; number++) {
        byte[] key = ("m" + number % 7).getBytes(StandardCharsets.UTF_8);
        answers.add(
            producer.send(new ProducerRecord<>(topic, 0, key, encoder.encodePayload(number))));
      }
      for (Future<?> answer : answers) {
        answer.get();
      }
    }
  }

  private JsonNode listDeadLetters(String pipeline) throws Exception {
    return cluster.get("/v1/dead-letters?node=" + pipeline + ".in").path("records");
  }

  private void waitForSummary(String prefix, String expected) {
    waitUntil(() -> assertThat(lake.queryObjects(prefix, SUMMARY)).containsExactly(expected));
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.addFirst(resource);
    return resource;
  }
}
