package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * The contract of every connector, against its real server and a cluster of real processes. All
 * pipelines carry readings throughout. After each test, every reading must have arrived, with one
 * id and revision, and in the order of its key.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConnectorContractTest {
  private static final String SECOND_PASSWORD = "second-password";

  private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();
  private final List<ConnectorPipeline> pipelines = new ArrayList<>();
  private ClusterApi cluster;
  private KafkaBroker kafka;
  private MosquittoBroker mosquitto;
  private PostgresServer postgres;
  private KafkaPipeline kafkaPipeline;

  @BeforeAll
  void startServers(@TempDir Path directory) throws Exception {
    var startingKafka =
        new FutureTask<>(() ->
            addResource(
                new KafkaBroker("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC")));
    Thread starter = Thread.ofPlatform().start(startingKafka);
    try {
      mosquitto = addResource(new MosquittoBroker());
      postgres = addResource(new PostgresServer());
      cluster = addResource(new ClusterApi(directory));
    } finally {
      starter.join();
    }
    kafka = startingKafka.get();
    kafkaPipeline = addResource(new KafkaPipeline(kafka));
    pipelines.add(kafkaPipeline);
    pipelines.add(addResource(new MqttPipeline("mqtt5", "5", mosquitto, 2)));
    pipelines.add(addResource(new MqttPipeline("mqtt3", "3.1.1", mosquitto, 1)));
    pipelines.add(addResource(new PostgresPipeline(postgres, cluster)));
    writePasswords(ExternalServer.FIRST_PASSWORD);
    applyPipelines(0);
    for (ConnectorPipeline pipeline : pipelines) {
      waitForSubscription(pipeline);
      pipeline.startTraffic();
    }
  }

  @AfterAll
  void stopServers() throws Exception {
    assertAll(resources.stream().map(resource -> resource::close));
  }

  @AfterEach
  void checkDeliveries() throws Exception {
    waitForProgress(pipelines);
  }

  @Test
  @Order(1)
  void commitsKafkaOffsetsOfDurableMessages() throws Exception {
    waitForProgress(pipelines);
    kafkaPipeline.runWhilePaused(() -> {
      long expected = kafkaPipeline.getPublishedCount();
      waitUntil(() -> assertThat(sumOffsets("penstock.kafka.in")).isEqualTo(expected));
      return null;
    });
  }

  @Test
  @Order(1)
  void countsTheRepetitionsThatAnMqttSourceDrops() {
    waitUntil(() ->
        assertThat(cluster.get("/v1/nodes/mqtt5.in").path("duplicateCount").asLong()).isPositive());
  }

  @Test
  @Order(2)
  void sendsUndecodableMessagesAndRejectedRecordsToDeadLetters() throws Exception {
    byte[] undecodable = {'{', (byte) 0xFF, 0, '}'};
    byte[] noise = new byte[30_000];
    new Random(1).nextBytes(noise);
    String oversizedKey = Base64.getUrlEncoder().encodeToString(noise);
    for (ConnectorPipeline pipeline : pipelines) {
      List<ConnectorPipeline.Message> messages = new ArrayList<>();
      if (pipeline.hasSource()) {
        messages.add(new ConnectorPipeline.Message("m/0", undecodable));
      }
      messages.add(pipeline.createMessage(oversizedKey, -1));
      pipeline.runWhilePaused(() -> {
        pipeline.publishMessages(messages);
        return null;
      });
    }
    for (ConnectorPipeline pipeline : pipelines) {
      assertThat(waitForDeadLetter(pipeline.name + ".out").at("/data/meter").asString())
          .isEqualTo(oversizedKey);
      if (pipeline.hasSource()) {
        // The MQTT publisher repeats the message after another, which may have had its identity.
        assertThat(
                waitForDeadLetters(pipeline.name + ".in", pipeline instanceof MqttPipeline ? 2 : 1))
            .extracting(letter -> letter.at("/data/base64").asString())
            .containsOnly(Base64.getEncoder().encodeToString(undecodable));
      }
    }
  }

  @Test
  @Order(3)
  void survivesKilledPrimaries() throws Exception {
    for (Set<String> nodeIds = listNodeIds(); !nodeIds.isEmpty(); ) {
      String primary = removeNodesOfOnePrimary(nodeIds);
      cluster.signalServer(primary, "KILL");
      waitForProgress(pipelines);
      cluster.restartServer(primary);
      cluster.waitUntilServersAreUp();
    }
  }

  @Test
  @Order(4)
  void survivesPausedAndResumedPrimaries() throws Exception {
    for (Set<String> nodeIds = listNodeIds(); !nodeIds.isEmpty(); ) {
      String primary = removeNodesOfOnePrimary(nodeIds);
      cluster.signalServer(primary, "STOP");
      try {
        waitForProgress(pipelines);
      } finally {
        cluster.signalServer(primary, "CONT");
      }
      cluster.waitUntilServersAreUp();
      waitForProgress(pipelines);
    }
  }

  @Test
  @Order(5)
  void keepsOtherPipelinesFlowingWhileAServerStalls() throws Exception {
    for (ExternalServer server : List.of(kafka, mosquitto, postgres)) {
      server.signalAll("STOP");
      try {
        if (!server.equals(mosquitto)) {
          String nodeId = server.equals(kafka) ? "kafka.in" : "postgres.out";
          waitUntil(() -> assertThat(cluster.getError(nodeId)).contains("No answer"));
        }
        waitForProgress(pipelines.stream().filter(p -> !p.server.equals(server)).toList());
      } finally {
        server.signalAll("CONT");
      }
      waitForProgress(pipelines);
    }
  }

  @Test
  @Order(6)
  void survivesRestartedServersAndRotatesPasswordsWithoutARevision() throws Exception {
    long revision = cluster.get("/v1/graph").path("revision").asLong();
    for (ExternalServer server : List.of(kafka, mosquitto, postgres)) {
      server.changePassword(SECOND_PASSWORD);
      server.stop();
      server.start();
    }
    for (String nodeId : List.of("kafka.in", "mqtt5.in", "mqtt3.in", "postgres.out")) {
      waitUntil(() -> assertThat(cluster.getError(nodeId)).containsPattern("(?i)auth|CONNACK"));
    }
    String visible = cluster.get("/v1/status") + cluster.get("/v1/graph").toString();
    writePasswords(SECOND_PASSWORD);
    waitForProgress(pipelines);
    assertThat(visible + cluster.readLogs())
        .doesNotContain("first \"pass", "first \\\"pass", SECOND_PASSWORD);
    assertThat(cluster.get("/v1/graph").path("revision").asLong()).isEqualTo(revision);
  }

  @Test
  @Order(7)
  void changesSchemaSinkFormatAndDestinationUnderLoad() throws Exception {
    pipelines.forEach(p ->
        p.ingestor.put("schema", Map.of("meter", "string", "number", "int", "status", "string?")));
    long revision = applyPipelines(1);
    waitForProgress(pipelines);
    for (ConnectorPipeline pipeline : pipelines) {
      assertThat(pipeline.listFirstOutputs())
          .allMatch(output -> (output.destination() == 1) == (output.revision() >= revision))
          .anyMatch(output -> output.destination() == 1);
    }
  }

  @Test
  @Order(8)
  void changesTheFormatAndTopicsOfASource() throws Exception {
    for (ConnectorPipeline pipeline :
        pipelines.stream().filter(ConnectorPipeline::hasSource).toList()) {
      pipeline.runWhilePaused(() -> {
        waitForNumbersBelow(pipeline, pipeline.getPublishedCount());
        pipeline.ingestor.put("format", "csv");
        if (pipeline instanceof MqttPipeline mqtt) {
          mqtt.ingestor.put("source", mqtt.createSource("moved"));
          mqtt.inputLevel = "moved";
        }
        cluster.applyChange(pipeline.createNodes(1));
        waitForSubscription(pipeline);
        pipeline.publishCsvFromNow();
        return null;
      });
    }
  }

  @Test
  @Order(9)
  void stopsReadingAtTheBacklogLimitAndResumes() throws Exception {
    kafka.createTopic("burst", 1 << 20);
    postgres.execute(
        "CREATE TABLE burst (_id text PRIMARY KEY, meter text, number bigint); GRANT ALL ON burst TO penstock");
    cluster.writeSecret("plain", KafkaBroker.PLAIN_PASSWORD);
    Map<String, Object> source = kafkaPipeline.createProperties("topics", List.of("burst"));
    source.putAll(Map.of("sasl", "PLAIN", "password", Map.of("file", "plain")));
    Map<String, Object> ingestor = createIngestor(Map.of("meter", "string", "number", "int"));
    ingestor.putAll(Map.of("source", source, "maxBacklog", "64KiB", "partitions", 2));
    cluster.applyChange(Map.of("burst.in", ingestor, "burst.out", createEmitter("burst")));
    int count = 100_000;
    try (Connection connection = postgres.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; LOCK TABLE burst");
      kafka.publishReadings("burst", 0, count);
      waitUntil(() -> assertThat(cluster.getError("burst.in")).contains("maxBacklog"));
      waitForProgress(pipelines);
      assertThat(sumOffsets("penstock.burst.in")).isLessThan(count);
    }
    waitForEachNumberOnce("burst", count);
  }

  @Test
  @Order(10)
  void refusesAMissingColumnAndStoresEveryTypeInAPartitionedTable() throws Exception {
    postgres.execute(
        """
        CREATE TABLE typed (_id text, meter text, time timestamptz, "Valid" boolean, raw bytea,
          note text, UNIQUE (_id, time)) PARTITION BY RANGE (time);
        CREATE TABLE typed_rest PARTITION OF typed DEFAULT; GRANT ALL ON typed TO penstock
        """);
    Map<String, String> schema =
        Map.of(
            "meter",
            "string",
            "time",
            "timestamp",
            "Valid",
            "bool",
            "raw",
            "bytes",
            "note",
            "string?",
            "kwh",
            "double");
    Map<String, Object> nodes =
        Map.of("typed.in", createIngestor(schema), "typed.out", createEmitter("typed"));
    HttpResponse<String> refusal = cluster.submitChange(nodes);
    assertThat(refusal.statusCode()).as(refusal.body()).isEqualTo(400);
    assertThat(refusal.body()).contains("kwh", "does not exist");
    assertThat(cluster.get("/v1/graph").path("pipelines").has("typed")).isFalse();

    postgres.execute("ALTER TABLE typed ADD kwh double precision");
    cluster.applyChange(nodes);
    String record =
        """
        {"meter":"a,\\"b\\"\\n\\\\.\\n","time":"2026-01-02T03:04:05.123456Z","Valid":true,"raw":"AP8=","kwh":1.5e-9}
        """;
    waitUntil(
        () -> assertThat(cluster.postRecords("typed.in", 0, record).statusCode()).isEqualTo(200));
    String query =
        "SELECT concat_ws('|', meter, time AT TIME ZONE 'UTC', \"Valid\", raw, note IS NULL, kwh) FROM typed";
    waitUntil(() ->
        assertThat(queryText(query))
            .isEqualTo("a,\"b\"\n\\.\n|2026-01-02 03:04:05.123456|t|\\x00ff|t|1.5e-09"));
  }

  @Test
  @Order(11)
  void readsAnMqttBacklogWithMoreMessagesThanPacketIdentifiers() throws Exception {
    int count = 70_000;
    for (ConnectorPipeline pipeline : pipelines) {
      if (pipeline instanceof MqttPipeline mqtt) {
        String name = mqtt.name + "_backlog";
        postgres.execute(
            "CREATE TABLE %1$s (_id text PRIMARY KEY, meter text, number bigint); GRANT ALL ON %1$s TO penstock"
                .formatted(name));
        mosquitto.fillSession(
            name, IntStream.range(0, count).mapToObj(ExternalServer::encodeReading).toList());
        Map<String, Object> source = mqtt.createSource("");
        source.putAll(
            Map.of(
                "topics",
                List.of(name),
                "clientId",
                name,
                "address",
                ExternalServer.HOST + ":" + mosquitto.plainPort));
        source
            .keySet()
            .removeAll(
                List.of(
                    "tls",
                    "trustedCertificates",
                    "clientCertificate",
                    "clientKey",
                    "username",
                    "password"));
        Map<String, Object> ingestor = createIngestor(Map.of("meter", "string", "number", "int"));
        ingestor.put("source", source);
        cluster.applyChange(Map.of(name + ".in", ingestor, name + ".out", createEmitter(name)));
        waitForEachNumberOnce(name, count);
        assertThat(mosquitto.readLog().lines().filter(line -> line.contains(" as " + name)))
            .as("The connections of the test and of the source")
            .hasSize(2);
      }
    }
  }

  @Test
  @Order(12)
  void appendsNothingAgainWhenAnIngestorIsReplacedOrAddedAgain() throws Exception {
    for (ConnectorPipeline pipeline :
        pipelines.stream().filter(ConnectorPipeline::hasSource).toList()) {
      String ingestorId = pipeline.name + ".in";
      List<String> nodeIds = List.of(pipeline.name + ".out", ingestorId);
      cluster.applyChange(List.of(ingestorId), pipeline.createNodes(1));
      waitForProgress(List.of(pipeline));
      cluster.waitUntilRetired(cluster.applyChange(nodeIds, Map.of()));
      cluster.applyChange(pipeline.createNodes(1));
      waitForProgress(List.of(pipeline));
    }
  }

  @Test
  @Order(13)
  void refusesAMissingTopicWrongCredentialsAndAnUnloggedTable() throws Exception {
    assertSourceIsRefused(
        kafkaPipeline.createProperties("topics", List.of("in", "absent")),
        "'absent' does not exist");
    Map<String, Object> anonymous = kafkaPipeline.createProperties("topics", List.of("in"));
    anonymous.keySet().removeAll(List.of("clientCertificate", "clientKey"));
    assertSourceIsRefused(anonymous, "(?i)certificate|handshake");
    cluster.writeSecret("wrong", "wrong-password");
    for (ConnectorPipeline pipeline :
        pipelines.stream().filter(ConnectorPipeline::hasSource).toList()) {
      Map<Object, Object> source = new HashMap<>((Map<?, ?>) pipeline.ingestor.get("source"));
      source.put("password", Map.of("file", "wrong"));
      assertSourceIsRefused(source, "(?i)auth|CONNACK");
      source.put("password", Map.of("file", "absent"));
      assertSourceIsRefused(source, "source.password");
    }
    postgres.execute(
        "CREATE UNLOGGED TABLE transient (_id text PRIMARY KEY, meter text); GRANT ALL ON transient TO penstock");
    Map<String, Object> nodes =
        Map.of(
            "transient.in",
            createIngestor(Map.of("meter", "string")),
            "transient.out",
            createEmitter("transient"));
    assertThat(cluster.submitChange(nodes).body()).contains("UNLOGGED");
  }

  @Test
  @Order(14)
  void reportsAGroupInUseAndDeletedMessagesAndReadsARecreatedTopicOnce() throws Exception {
    kafka.createTopic("gap", 1 << 20);
    postgres.execute(
        "CREATE TABLE gap (_id text PRIMARY KEY, meter text, number bigint); GRANT ALL ON gap TO penstock");
    kafka.publishReadings("gap", 0, 10);
    TopicPartition partition = new TopicPartition("gap", 0);
    kafka
        .admin
        .alterConsumerGroupOffsets("gap", Map.of(partition, new OffsetAndMetadata(2)))
        .all()
        .get();
    kafka.admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(5))).all().get();
    Map<String, Object> source = kafkaPipeline.createProperties("topics", List.of("gap"));
    source.put("group", "gap");
    Map<String, Object> ingestor = createIngestor(Map.of("meter", "string", "number", "int"));
    ingestor.put("source", source);
    cluster.applyChange(Map.of("gap.in", ingestor, "gap.out", createEmitter("gap")));
    assertThat(waitForDeadLetter("gap.in").path("error").asString())
        .contains("expectedOffset=2, nextOffset=5");
    waitForEachNumberOnce("gap", 5);

    cluster.applyChange(Map.of("rival.in", ingestor));
    waitUntil(() -> assertThat(cluster.getError("rival.in")).contains("Another ingestor"));
    cluster.applyChange(List.of("rival.in"), Map.of());

    kafka.deleteTopic("gap");
    kafka.createTopic("gap", 1 << 20);
    kafka.publishReadings("gap", 10, 1000);
    waitForEachNumberOnce("gap", 995);
  }

  @Test
  @Order(15)
  void appendsNothingAgainAfterADeletionDuringAFailover() throws Exception {
    for (ConnectorPipeline pipeline :
        pipelines.stream().filter(ConnectorPipeline::hasSource).toList()) {
      if (pipeline instanceof MqttPipeline mqtt) {
        // An ingestor of a later change knows no identity, so a publisher's repetition that
        // follows the deletion is a new reading. The broker's redeliveries are not.
        mqtt.repeatsReadings = false;
        waitForProgress(List.of(pipeline));
      }
      String primary = cluster.getPrimary(pipeline.name + ".in");
      cluster.signalServer(primary, "STOP");
      try {
        cluster.applyChange(List.of(pipeline.name + ".out", pipeline.name + ".in"), Map.of());
      } finally {
        cluster.signalServer(primary, "CONT");
      }
      cluster.waitUntilServersAreUp();
      cluster.applyChange(pipeline.createNodes(1));
      waitForProgress(List.of(pipeline));
    }
  }

  @Test
  @Order(16)
  void continuesAKafkaSourceThatWasDeletedWhileItsBrokerWasDown() throws Exception {
    for (boolean isAddedDuringOutage : List.of(true, false)) {
      kafka.stop();
      cluster.applyChange(List.of("kafka.out", "kafka.in"), Map.of());
      if (isAddedDuringOutage) {
        cluster.applyChange(kafkaPipeline.createNodes(1));
      }
      kafka.start();
      if (!isAddedDuringOutage) {
        waitUntil(() -> assertThat(cluster.getPrimary("kafka.in")).isEmpty());
        cluster.applyChange(kafkaPipeline.createNodes(1));
      }
      waitForProgress(List.of(kafkaPipeline));
    }
  }

  private void assertSourceIsRefused(Map<?, ?> source, String expectedPattern) throws Exception {
    Map<String, Object> ingestor = createIngestor(Map.of("meter", "string", "number", "int"));
    ingestor.put("source", source);
    HttpResponse<String> refusal = cluster.submitChange(Map.of("refused.in", ingestor));
    assertThat(refusal.statusCode()).as(refusal.body()).isEqualTo(400);
    assertThat(refusal.body()).containsPattern(expectedPattern).doesNotContain("wrong-password");
  }

  private void waitForEachNumberOnce(String table, int count) {
    String query = "SELECT count(*) || ' ' || count(DISTINCT number) FROM " + table;
    waitUntil(() -> assertThat(queryText(query)).isEqualTo(count + " " + count));
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.addFirst(resource);
    return resource;
  }

  private void writePasswords(String password) throws IOException {
    for (String name : List.of("kafka", "mqtt", "postgres")) {
      cluster.writeSecret(name, password);
    }
  }

  private long applyPipelines(int destination) throws Exception {
    Map<String, Object> nodes = new TreeMap<>();
    pipelines.forEach(pipeline -> nodes.putAll(pipeline.createNodes(destination)));
    return cluster.applyChange(nodes);
  }

  /** An MQTT broker keeps nothing for a filter before the first subscription to it. */
  private void waitForSubscription(ConnectorPipeline pipeline) {
    if (pipeline instanceof MqttPipeline mqtt) {
      waitUntil(
          () -> assertThat(mosquitto.readLog()).contains(mqtt.name + "/" + mqtt.inputLevel + "/+"));
    }
  }

  private Set<String> listNodeIds() {
    Set<String> nodeIds = new TreeSet<>();
    pipelines.forEach(
        pipeline -> nodeIds.addAll(List.of(pipeline.name + ".in", pipeline.name + ".out")));
    return nodeIds;
  }

  private String removeNodesOfOnePrimary(Set<String> nodeIds) throws Exception {
    Map<String, Set<String>> nodeIdsByPrimary = new TreeMap<>();
    for (String nodeId : nodeIds) {
      nodeIdsByPrimary
          .computeIfAbsent(cluster.getPrimary(nodeId), _ -> new TreeSet<>())
          .add(nodeId);
    }
    String primary =
        Collections.max(
            nodeIdsByPrimary.keySet(),
            Comparator.comparingInt(name -> nodeIdsByPrimary.get(name).size()));
    nodeIds.removeAll(nodeIdsByPrimary.get(primary));
    return primary;
  }

  /** Waits for every reading published so far, and for 200 more. */
  private void waitForProgress(List<ConnectorPipeline> selected) {
    List<Long> counts = selected.stream().map(ConnectorPipeline::getPublishedCount).toList();
    for (int i = 0; i < selected.size(); i++) {
      waitForNumbersBelow(selected.get(i), counts.get(i) + 200);
    }
  }

  private void waitForNumbersBelow(ConnectorPipeline pipeline, long count) {
    try {
      await()
          .atMost(ExternalServer.TIMEOUT)
          .failFast(pipeline::assertNoViolation)
          .until(() -> pipeline.findFirstMissing() >= count);
    } catch (ConditionTimeoutException e) {
      throw new AssertionError(
          "Pipeline %s lacks number=%d of publishedCount=%d; %s"
              .formatted(
                  pipeline,
                  pipeline.findFirstMissing(),
                  pipeline.getPublishedCount(),
                  describeErrors()),
          e);
    }
    pipeline.assertNoViolation();
  }

  private String describeErrors() {
    try {
      return "errors=" + cluster.get("/v1/status").findValues("error");
    } catch (Exception e) {
      return e.toString();
    }
  }

  private JsonNode waitForDeadLetter(String nodeId) {
    return waitForDeadLetters(nodeId, 1).get(0);
  }

  private JsonNode waitForDeadLetters(String nodeId, int expectedCount) {
    JsonNode letters =
        await()
            .atMost(ExternalServer.TIMEOUT)
            .until(
                () -> cluster.get("/v1/dead-letters?node=" + nodeId).path("records"),
                found -> found.size() >= expectedCount);
    assertThat(letters.size()).isEqualTo(expectedCount);
    return letters;
  }

  private long sumOffsets(String group) throws Exception {
    return kafka
        .admin
        .listConsumerGroupOffsets(group)
        .partitionsToOffsetAndMetadata()
        .get()
        .values()
        .stream()
        .mapToLong(OffsetAndMetadata::offset)
        .sum();
  }

  private String queryText(String sql) throws Exception {
    try (Connection connection = postgres.connect();
        Statement statement = connection.createStatement()) {
      ResultSet row = statement.executeQuery(sql);
      return row.next() ? row.getString(1) : "";
    }
  }

  private static Map<String, Object> createIngestor(Map<String, String> schema) {
    return new HashMap<>(Map.of("kind", "ingestor", "key", "meter", "schema", schema));
  }

  private Map<String, Object> createEmitter(String table) {
    return Map.of("kind", "emitter", "inputs", List.of("in"), "sink", postgres.createSink(table));
  }
}
