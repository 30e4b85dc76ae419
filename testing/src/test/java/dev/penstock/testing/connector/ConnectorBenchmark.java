package dev.penstock.testing.connector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import com.google.protobuf.TimestampProto;
import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.delivery.Chunk;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.Encoder;
import dev.penstock.core.format.Formats;
import dev.penstock.core.format.OutputBuffer;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.DecoderFactory;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Measures each connector beside its bare client library, alternately and on the same server. The
 * bare client sends bytes that are already encoded, and does not decode what it receives. It runs
 * only when named: {@code bin/maven -pl testing -am test -Dtest=ConnectorBenchmark}.
 */
class ConnectorBenchmark {
  private static final int ROUND_COUNT = Integer.getInteger("benchmark.roundCount", 5);
  private static final int BATCH_SIZE = 1000;
  private static final int WINDOW_BATCH_COUNT = 300;

  /** About one roll of an S3 sink on a server with a heap of 1 GiB. */
  private static final int ROLL_BATCH_COUNT = 500;

  static final Schema SCHEMA =
      Schema.of(
          new Field("meter", FieldType.STRING, false),
          new Field("time", FieldType.TIMESTAMP, false),
          new Field("kwh", FieldType.DOUBLE, false),
          new Field("voltage", FieldType.DOUBLE, false));

  /** Does one run under a new name, and returns the nanoseconds of its measured part. */
  private interface Trial {
    long runTrial(String name) throws Exception;
  }

  private interface PayloadDecoder {
    Object decodePayload(byte[] payload) throws Exception;
  }

  private interface Action {
    void run() throws Exception;
  }

  private record Message(byte[] key, byte[] id, byte[] payload) {}

  private final Path secretsDirectory;
  private final ConnectorRegistry registry;
  private int trialCount;

  ConnectorBenchmark(@TempDir Path secretsDirectory) {
    this.secretsDirectory = secretsDirectory;
    registry = new ConnectorRegistry(new SecretResolver("", secretsDirectory));
  }

  @AfterEach
  void closeRegistry() {
    registry.close();
  }

  @Test
  void measureKafkaSink() throws Exception {
    List<Records> records = createRecords(2_000_000);
    List<Message> messages = encodeMessages(records);
    try (KafkaBroker broker = new KafkaBroker("-Xmx1g")) {
      List<String> brokers = List.of(ExternalServer.HOST + ":" + broker.plainPort);
      compareTrials(
          "Kafka sink",
          messages.size(),
          topic -> produceMessages(broker, topic, messages),
          topic -> {
            broker.createTopic(topic, 1 << 20);
            return writeRecords(
                Map.of("type", "kafka", "brokers", brokers, "topic", topic), records);
          });
    }
  }

  @Test
  void measureKafkaSource() throws Exception {
    List<Message> messages = encodeMessages(createRecords(2_000_000));
    try (KafkaBroker broker = new KafkaBroker("-Xmx1g")) {
      List<String> brokers = List.of(ExternalServer.HOST + ":" + broker.plainPort);
      produceMessages(broker, "input", messages);
      produceMessages(broker, "input", messages);
      int count = 2 * messages.size();
      Map<String, Object> source =
          Map.of("type", "kafka", "brokers", brokers, "topics", List.of("input"));
      compareTrials(
          "Kafka source",
          count,
          _ -> measureNanos(() -> consumeMessages(broker, count, payload -> payload)),
          group -> readRecords(group, "json", source, count));
    }
  }

  /**
   * Here the bare client also decodes each message, with the format's library and on its thread.
   */
  @ParameterizedTest
  @ValueSource(strings = {"json", "avro", "protobuf"})
  void measureKafkaFormat(String format) throws Exception {
    int count = 4_000_000;
    try (KafkaBroker broker = new KafkaBroker("-Xmx1g");
        RegistryServer schemas = new RegistryServer()) {
      String avroSchema = RegistryServer.readExample("reading.avsc");
      int avroId = schemas.registerSchema("avro", "AVRO", avroSchema);
      int protoId =
          schemas.registerSchema("proto", "PROTOBUF", RegistryServer.readExample("reading.proto"));
      Random random = new Random(1);
      List<Message> messages = new ArrayList<>();
      for (int number = 0; number < count / 4; number++) {
        byte[] key =
            ("meter-" + (int) Math.pow(10_000, random.nextDouble()))
                .getBytes(StandardCharsets.UTF_8);
        byte[] payload =
            switch (format) {
              case "avro" -> RegistryServer.encodeAvro(avroId, number);
              case "protobuf" -> RegistryServer.encodeProtobuf(protoId, number);
              default ->
                  JsonMapper.shared()
                      .writeValueAsBytes(
                          Map.of(
                              "time",
                              Instant.ofEpochSecond(1_800_000_000L + number),
                              "wh",
                              number,
                              "voltage",
                              220 + number % 200 / 10.0));
            };
        messages.add(new Message(key, null, payload));
      }
      for (int copy = 0; copy < 4; copy++) {
        produceMessages(broker, "input", messages);
      }
      Map<String, Object> source =
          new HashMap<>(Map.of("type", "kafka", "topics", List.of("input"), "keyField", "meter"));
      source.put("brokers", List.of(ExternalServer.HOST + ":" + broker.plainPort));
      source.put("options", Map.of("column.kwh", "wh"));
      if (!format.equals("json")) {
        source.put("schemaRegistry", Map.of("url", schemas.url));
      }
      PayloadDecoder decoder = createBareDecoder(format, avroSchema);
      compareTrials(
          "Kafka source, " + format,
          count,
          _ -> measureNanos(() -> consumeMessages(broker, count, decoder)),
          group -> readRecords(group, format, source, count));
    }
  }

  private static PayloadDecoder createBareDecoder(String format, String avroSchema)
      throws Exception {
    if (format.equals("json")) {
      return JsonMapper.shared()::readTree;
    }
    if (format.equals("avro")) {
      var reader = new GenericDatumReader<>(new org.apache.avro.Schema.Parser().parse(avroSchema));
      return payload ->
          reader.read(
              null, DecoderFactory.get().binaryDecoder(payload, 5, payload.length - 5, null));
    }
    String file =
        """
        syntax: 'proto3' dependency: 'google/protobuf/timestamp.proto'
        message_type { name: 'Reading'
          field { name: 'time' number: 1 type_name: '.google.protobuf.Timestamp' }
          field { name: 'wh' number: 2 type: TYPE_INT64 }
          field { name: 'voltage' number: 3 type: TYPE_DOUBLE } }
        """;
    var type =
        FileDescriptor.buildFrom(
                TextFormat.parse(file, FileDescriptorProto.class),
                new FileDescriptor[] {TimestampProto.getDescriptor()})
            .findMessageTypeByName("Reading");
    return payload ->
        DynamicMessage.newBuilder(type).mergeFrom(payload, 6, payload.length - 6).build();
  }

  @Test
  void measureMqtt() throws Exception {
    List<Records> records = createRecords(100_000);
    List<Message> messages = encodeMessages(records);
    List<byte[]> payloads = messages.stream().map(Message::payload).toList();
    try (MosquittoBroker broker = new MosquittoBroker()) {
      String address = ExternalServer.HOST + ":" + broker.plainPort;
      compareTrials(
          "MQTT sink",
          messages.size(),
          topic -> measureNanos(() -> broker.publishMessages(topic, payloads)),
          topic ->
              writeRecords(
                  Map.of(
                      "type",
                      "mqtt",
                      "address",
                      address,
                      "topic",
                      topic,
                      "allowNoSubscriber",
                      true),
                  records));
      compareTrials(
          "MQTT source",
          messages.size(),
          name -> {
            broker.fillSession(name, payloads);
            return measureNanos(() -> receiveMessages(broker, name, messages.size()));
          },
          name -> {
            broker.fillSession(name, payloads);
            Map<String, Object> source =
                Map.of(
                    "type",
                    "mqtt",
                    "address",
                    address,
                    "topics",
                    List.of(name),
                    "clientId",
                    name,
                    "identity",
                    List.of("meter", "time"));
            return readRecords(name, "json", source, messages.size());
          });
    }
  }

  @Test
  void measurePostgres() throws Exception {
    int count = 500_000;
    List<Records> records = createRecords(count);
    OutputBuffer csv = new OutputBuffer();
    Formats.CSV.createEncoder(SCHEMA).encodeBody(records, csv);
    try (PostgresServer server = new PostgresServer()) {
      Trial connector =
          table -> {
            createTable(server, table);
            return writeRecords(
                Map.of(
                    "type",
                    "postgres",
                    "address",
                    ExternalServer.HOST + ":" + server.tlsPort,
                    "database",
                    "postgres",
                    "username",
                    "postgres",
                    "table",
                    table),
                records);
          };
      compareTrials(
          "PostgreSQL, staged", count, table -> copyRows(server, table, csv, true), connector);
      compareTrials(
          "PostgreSQL, plain COPY", count, table -> copyRows(server, table, csv, false), connector);
    }
  }

  /** Unlike the other bare clients, this one also encodes, which is most of the work. */
  @Test
  void measureS3() throws Exception {
    int count = 4_000_000;
    List<Records> records = createRecords(count);
    List<List<Records>> rolls =
        records.stream().gather(Gatherers.windowFixed(ROLL_BATCH_COUNT)).toList();
    try (S3Server server = new S3Server()) {
      Files.writeString(
          secretsDirectory.resolve(S3Server.SECRET_FILE), ExternalServer.FIRST_PASSWORD);
      for (String format : List.of("parquet", "json")) {
        compareTrials(
            "S3 sink, " + format,
            count,
            prefix ->
                measureNanos(() -> {
                  for (List<Records> roll : rolls) {
                    String key = prefix + "/" + roll.getFirst().getId(0);
                    server.client.putObject(
                        request -> request.bucket(S3Server.BUCKET).key(key),
                        BareObjectEncoder.encodeObject(format, roll));
                  }
                }),
            prefix -> {
              Map<String, Object> sink = server.createSink(prefix, "1m");
              sink.keySet()
                  .removeAll(List.of("trustedCertificates", "clientCertificate", "clientKey"));
              sink.put("endpoint", "http://" + ExternalServer.HOST + ":" + server.plainPort);
              return writeRecords(sink, records, format, 3 * ROLL_BATCH_COUNT);
            });
      }
    }
  }

  /** Round 0 is a warm-up. */
  private void compareTrials(String title, int count, Trial bare, Trial connector)
      throws Exception {
    for (int round = 0; round <= ROUND_COUNT; round++) {
      double bareRate = 1e9 * count / bare.runTrial("trial" + trialCount++);
      double connectorRate = 1e9 * count / connector.runTrial("trial" + trialCount++);
      System.out.printf(
          "%s, round %d: bare %.0f/s, connector %.0f/s, ratio %.2f%n",
          title, round, bareRate, connectorRate, connectorRate / bareRate);
    }
  }

  private long writeRecords(Map<String, Object> sink, List<Records> records) throws Exception {
    return writeRecords(sink, records, "json", WINDOW_BATCH_COUNT);
  }

  private long writeRecords(
      Map<String, Object> sink, List<Records> records, String format, int windowBatchCount)
      throws Exception {
    return measureNanos(() -> {
      SinkConnection connection = registry.openSink("out", JsonMapper.shared().valueToTree(sink));
      Semaphore window = new Semaphore(windowBatchCount);
      int sentCount = 0;
      for (Records part : records) {
        window.acquire();
        connection.send(new SinkConnection.Delivery(part, format, false, _ -> window.release()));
        if (++sentCount % ROLL_BATCH_COUNT == 0) {
          connection.flush();
        }
      }
      window.acquire(windowBatchCount);
      connection.close();
    });
  }

  private long readRecords(String nodeId, String format, Map<String, Object> source, int count)
      throws Exception {
    AtomicLong remainingCount = new AtomicLong(count);
    CountDownLatch done = new CountDownLatch(1);
    Consumer<SourceConnection.Submission> output =
        submission -> {
          submission.parts().forEach(part -> remainingCount.addAndGet(-part.batch().rowCount()));
          submission.onDurable().run();
          if (remainingCount.get() <= 0) {
            done.countDown();
          }
        };
    JsonNode ingestor = JsonMapper.shared().valueToTree(Map.of("source", source, "format", format));
    return measureNanos(() -> {
      SourceConnection connection =
          registry.openSource(
              new SourceConnection.Context(
                  nodeId,
                  ingestor,
                  SCHEMA,
                  "meter",
                  1,
                  Map.of(),
                  new long[0],
                  RestoreEpoch.NONE,
                  false,
                  List.of(),
                  output));
      assertThat(done.await(1, TimeUnit.MINUTES)).as("remainingCount=" + remainingCount).isTrue();
      connection.close();
    });
  }

  private static long produceMessages(KafkaBroker broker, String topic, List<Message> messages)
      throws Exception {
    if (!broker.admin.listTopics().names().get().contains(topic)) {
      broker.createTopic(topic, 1 << 20);
    }
    Map<String, Object> config = broker.createProducerConfig();
    config.putAll(Map.of("batch.size", 256 << 10, "compression.type", "lz4"));
    return measureNanos(() -> {
      try (KafkaProducer<byte[], byte[]> producer = new KafkaProducer<>(config)) {
        for (Message message : messages) {
          var record = new ProducerRecord<>(topic, message.key, message.payload);
          if (message.id != null) {
            record.headers().add("_id", message.id);
          }
          var _ = producer.send(record);
        }
      }
    });
  }

  private static void consumeMessages(KafkaBroker broker, int count, PayloadDecoder decoder)
      throws Exception {
    Map<String, Object> config = broker.createConsumerConfig();
    config.putAll(Map.of("max.poll.records", 8192, "receive.buffer.bytes", -1));
    KafkaConsumer<byte[], byte[]> consumer = new KafkaConsumer<>(config);
    consumer.assign(IntStream.range(0, 3).mapToObj(i -> new TopicPartition("input", i)).toList());
    for (int received = 0; received < count; ) {
      for (var message : consumer.poll(Duration.ofSeconds(1))) {
        received += decoder.decodePayload(message.value()) == null ? 0 : 1;
      }
    }
    Thread.startVirtualThread(consumer::close);
  }

  private static void receiveMessages(MosquittoBroker broker, String name, int count)
      throws InterruptedException {
    CountDownLatch remaining = new CountDownLatch(count);
    Mqtt5AsyncClient client = broker.createClient(name);
    client.publishes(MqttGlobalPublishFilter.ALL, _ -> remaining.countDown(), Runnable::run);
    client.connectWith().cleanStart(false).send().join();
    remaining.await();
    var _ = client.disconnect();
  }

  static void createTable(PostgresServer server, String table) throws Exception {
    server.execute(
        "CREATE TABLE %s (_id text PRIMARY KEY, _revision bigint, meter text, time timestamptz, kwh float8, voltage float8)"
            .formatted(table));
    server.execute("CHECKPOINT");
  }

  /** Loads every row in one transaction. Only the staged variant skips duplicates. */
  private static long copyRows(
      PostgresServer server, String table, OutputBuffer csv, boolean staged) throws Exception {
    createTable(server, table);
    return measureNanos(() -> {
      try (Connection connection = server.connect();
          Statement statement = connection.createStatement()) {
        statement.execute("CREATE TEMP TABLE staging (LIKE " + table + ")");
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn(
                "COPY " + (staged ? "staging" : table) + " FROM STDIN (FORMAT csv, HEADER)",
                new ByteArrayInputStream(csv.getArray(), 0, csv.size()));
        statement.execute("INSERT INTO " + table + " TABLE staging ON CONFLICT (_id) DO NOTHING");
      }
    });
  }

  /** A few of the 10,000 meters send most readings. */
  static List<Records> createRecords(int count) {
    Random random = new Random(1);
    List<Records> records = new ArrayList<>();
    for (int first = 0; first < count; first += BATCH_SIZE) {
      List<List<Object>> rows = new ArrayList<>();
      for (long number = first; rows.size() < BATCH_SIZE; number++) {
        rows.add(
            List.of(
                "meter-" + (int) Math.pow(10_000, random.nextDouble()),
                1_800_000_000_000_000_000L + number * 1_000_000,
                random.nextInt(100_000) / 1000.0,
                220 + random.nextInt(200) / 10.0));
      }
      Batch batch = Batch.fromRows(SCHEMA, rows);
      records.add(Records.of(new Origin(4096, first, 1, 0), batch, batch.columns().getFirst()));
    }
    return records;
  }

  private static List<Message> encodeMessages(List<Records> records) {
    Encoder encoder = Formats.JSON.createEncoder(SCHEMA);
    OutputBuffer output = new OutputBuffer();
    List<Message> messages = new ArrayList<>();
    for (Records part : records) {
      for (int row = 0; row < part.getRowCount(); row++) {
        output.reset();
        encoder.encodeMessage(part, row, output);
        byte[] id = part.getId(row).getBytes(StandardCharsets.UTF_8);
        messages.add(new Message(Chunk.encodeKey(part, row), id, output.toByteArray()));
      }
    }
    return messages;
  }

  private static long measureNanos(Action action) throws Exception {
    long startNanos = System.nanoTime();
    action.run();
    return System.nanoTime() - startNanos;
  }
}
