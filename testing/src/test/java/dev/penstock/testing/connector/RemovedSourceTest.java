package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.testing.repair.RecordingSink;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An MQTT source is removed while its broker is down and has none of its acknowledgements. Each
 * test names its pipeline, topic, client id and sink path alike.
 */
class RemovedSourceTest {
  private static final int MESSAGE_COUNT = 3000;

  @AutoClose private static MosquittoBroker broker;
  @AutoClose private static ClusterApi cluster;
  @AutoClose private static RecordingSink sink;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    broker = new MosquittoBroker();
    cluster = new ClusterApi(directory);
    sink = new RecordingSink();
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "3.1.1"})
  void acknowledgesWhenTheBrokerReturnsAfterAFailover(String version) throws Exception {
    String name = "finished" + version.charAt(0);
    appendMessagesAndKillBroker(name, version);
    String primary = cluster.getPrimary(name + ".in");
    deletePipeline(name);
    restartServer(primary);
    int logLength = broker.readLog().length();
    broker.start();
    waitUntil(
        () -> assertThat(broker.readLog().substring(logLength)).contains(name + " disconnected"));
    // Without the identities, only the acknowledgements prevent duplicates.
    assertThat(abandonSource(name)).isEqualTo(200);
    cluster.applyChange(createNodes(name, createSource(name, version)));
    assertEachMessageHasOneId(name);
  }

  @Test
  void continuesInAnIngestorThatIsAddedBeforeTheBrokerReturns() throws Exception {
    String name = "succeeded";
    appendMessagesAndKillBroker(name, "5");
    deletePipeline(name);
    cluster.applyChange(createNodes(name, createSource(name, "5")));
    waitUntil(() ->
        assertThat(cluster.get("/v1/status").findValuesAsString("id"))
            .containsOnlyOnce(name + ".in"));
    restartServer(cluster.getPrimary(name + ".in"));
    broker.start();
    assertEachMessageHasOneId(name);
  }

  @Test
  void continuesInAnExistingIngestorAfterAnEditHasRemovedTheSource() throws Exception {
    String name = "edited";
    cluster.applyChange(
        Map.of("other.in", createIngestor(Map.of()), "other.out", createEmitter(name)));
    appendMessagesAndKillBroker(name, "5");
    cluster.applyChange(Map.of(name + ".in", createIngestor(Map.of())));
    cluster.applyChange(Map.of("other.in", createIngestor(createSource(name, "5"))));
    broker.start();
    assertEachMessageHasOneId(name);
  }

  /** The session of the new client id has each message again, and then a new one. */
  @Test
  void keepsTheIdentitiesThroughAnEditOfPartitionsAndClientId() throws Exception {
    String name = "repartitioned";
    appendMessagesAndKillBroker(name, "5");
    Map<String, Object> source = new HashMap<>(createSource(name, "5"));
    source.put("clientId", "secondClient");
    Map<String, Object> ingestor = createIngestor(source);
    ingestor.put("partitions", 2);
    cluster.applyChange(Map.of(name + ".in", ingestor));
    int logLength = broker.readLog().length();
    broker.start();
    waitUntil(() ->
        assertThat(broker.readLog().substring(logLength))
            .contains(name + " disconnected", "secondClient 1 " + name));

    broker.publishMessages(
        name,
        IntStream.rangeClosed(0, MESSAGE_COUNT).mapToObj(ExternalServer::encodeReading).toList());

    waitUntil(() -> assertThat(sink.getValues(name, "number")).contains((long) MESSAGE_COUNT));
    assertThat(sink.getValues(name, "number")).hasSize(MESSAGE_COUNT + 1);
  }

  @Test
  void passesOnNoIdentityThatTheIngestorHasReadUnderItsNextClientId() throws Exception {
    String name = "moved";
    appendMessagesAndKillBroker(name, "5");
    Map<String, Object> source = new HashMap<>(createSource(name, "5"));
    source.put("clientId", "nextClient");
    cluster.applyChange(Map.of(name + ".in", createIngestor(source)));
    int logLength = broker.readLog().length();
    broker.start();
    waitUntil(() ->
        assertThat(broker.readLog().substring(logLength))
            .contains(name + " disconnected", "nextClient 1 " + name));
    broker.publishMessages(name, List.of(ExternalServer.encodeReading(MESSAGE_COUNT)));
    waitUntil(() -> assertThat(sink.getValues(name, "number")).contains((long) MESSAGE_COUNT));

    cluster.applyChange(createNodes("successor", createSource(name, "5")));

    // The reading 0 is a repetition of what the removed source has appended.
    broker.publishMessages(
        name, IntStream.of(0, MESSAGE_COUNT + 1).mapToObj(ExternalServer::encodeReading).toList());
    waitUntil(() -> assertThat(sink.getValues("successor", "number")).contains(MESSAGE_COUNT + 1L));
    assertThat(sink.getValues("successor", "number"))
        .containsExactly((long) MESSAGE_COUNT, MESSAGE_COUNT + 1L);
  }

  @Test
  void keepsTheIdentitiesIfOneChangeUndoesAReplacementAndAnEditOfClientId() throws Exception {
    String name = "restored";
    appendMessagesAndKillBroker(name, "5");
    Map<String, Object> source = new HashMap<>(createSource(name, "5"));
    source.put("clientId", "interimClient");
    cluster.applyChange(Map.of(name + ".in", createIngestor(source)));
    int logLength = broker.readLog().length();
    broker.start();
    waitUntil(() ->
        assertThat(broker.readLog().substring(logLength))
            .contains(name + " disconnected", "interimClient 1 " + name));
    broker.publishMessages(name, List.of(ExternalServer.encodeReading(MESSAGE_COUNT)));
    waitUntil(() -> assertThat(sink.getValues(name, "number")).contains((long) MESSAGE_COUNT));
    cluster.applyChange(List.of(name + ".out", name + ".in"), createNodes("interim", source));

    cluster.applyChange(
        List.of("interim.out", "interim.in"), createNodes(name, createSource(name, "5")));

    broker.publishMessages(name, List.of(ExternalServer.encodeReading(MESSAGE_COUNT + 1)));
    waitUntil(() -> assertThat(sink.getValues(name, "number")).contains(MESSAGE_COUNT + 1L));
    assertThat(sink.getValues(name, "number"))
        .isEqualTo(LongStream.rangeClosed(0, MESSAGE_COUNT + 1).boxed().toList());
  }

  @Test
  void passesOnNoIdentityThatTheIngestorHasInheritedSince() throws Exception {
    String name = "heir";
    appendMessagesAndKillBroker(name, "5");
    cluster.applyChange(Map.of(name + ".in", createIngestor(Map.of())));
    Map<String, Object> source = new HashMap<>(createSource(name, "5"));
    source.put("clientId", "donorClient");
    cluster.applyChange(createNodes("donor", source));
    int logLength = broker.readLog().length();
    broker.start();
    waitUntil(() ->
        assertThat(broker.readLog().substring(logLength))
            .contains(name + " disconnected", "donorClient 1 " + name));
    broker.publishMessages(name, List.of(ExternalServer.encodeReading(MESSAGE_COUNT)));
    waitUntil(() -> assertThat(sink.getValues("donor", "number")).contains((long) MESSAGE_COUNT));
    cluster.applyChange(
        List.of("donor.out", "donor.in"), Map.of(name + ".in", createIngestor(source)));
    broker.publishMessages(name, List.of(ExternalServer.encodeReading(MESSAGE_COUNT + 1)));
    waitUntil(() -> assertThat(sink.getValues(name, "number")).contains(MESSAGE_COUNT + 1L));

    cluster.applyChange(createNodes("last", createSource(name, "5")));

    waitUntil(() -> assertThat(sink.getValues("last", "number")).contains(MESSAGE_COUNT + 1L));
    assertThat(sink.getValues("last", "number"))
        .containsExactly((long) MESSAGE_COUNT, MESSAGE_COUNT + 1L);
  }

  @Test
  void reportsTheCauseUntilAnOperatorAbandonsTheSource() throws Exception {
    String name = "abandoned";
    appendMessagesAndKillBroker(name, "5");
    try {
      deletePipeline(name);
      waitUntil(() ->
          assertThat(cluster.getError("abandoned.in"))
              .contains("Connection refused", "admin abandon-source abandoned.in"));
      assertThat(abandonSource(name)).isEqualTo(200);
      waitUntil(() -> assertThat(cluster.getPrimary("abandoned.in")).isEmpty());
      assertThat(cluster.get("/v1/audit").findValuesAsString("action"))
          .contains("abandon the removed source of abandoned.in");
      assertThat(abandonSource(name)).isEqualTo(409);
    } finally {
      broker.start();
    }
  }

  /** The broker saves its session before the source reads it, so the kill loses every PUBACK. */
  private static void appendMessagesAndKillBroker(String name, String version) throws Exception {
    broker.fillSession(
        name, IntStream.range(0, MESSAGE_COUNT).mapToObj(ExternalServer::encodeReading).toList());
    broker.stop();
    broker.start();
    cluster.applyChange(createNodes(name, createSource(name, version)));

    waitUntil(() -> assertThat(sink.getValues(name, "number")).hasSize(MESSAGE_COUNT));
    broker.signalAll("KILL");
    broker.stop();
  }

  /** A new message follows every redelivery, in the broker's queue and in the one partition. */
  private static void assertEachMessageHasOneId(String name) {
    broker.publishMessages(name, List.of(ExternalServer.encodeReading(MESSAGE_COUNT)));
    waitUntil(() -> assertThat(sink.getValues(name, "number")).contains((long) MESSAGE_COUNT));
    assertThat(sink.getValues(name, "number"))
        .hasSize(MESSAGE_COUNT + 1)
        .isEqualTo(LongStream.rangeClosed(0, MESSAGE_COUNT).boxed().toList());
  }

  private static int abandonSource(String name) throws Exception {
    return cluster.post("/v1/nodes/" + name + ".in/abandon-source").statusCode();
  }

  private static void deletePipeline(String name) throws Exception {
    cluster.applyChange(List.of(name + ".out", name + ".in"), Map.of());
  }

  private static void restartServer(String server) throws Exception {
    cluster.signalServer(server, "KILL");
    cluster.restartServer(server);
    cluster.waitUntilServersAreUp();
  }

  private static Map<String, Object> createNodes(String name, Map<String, Object> source) {
    return Map.of(name + ".in", createIngestor(source), name + ".out", createEmitter(name));
  }

  private static Map<String, Object> createSource(String name, String version) {
    return Map.of(
        "type",
        "mqtt",
        "address",
        ExternalServer.HOST + ":" + broker.plainPort,
        "version",
        version,
        "topics",
        List.of(name),
        "clientId",
        name,
        "identity",
        List.of("number"));
  }

  private static Map<String, Object> createIngestor(Map<String, Object> source) {
    Map<String, Object> ingestor = new HashMap<>(Map.of("kind", "ingestor", "key", "meter"));
    ingestor.put("schema", Map.of("meter", "string", "number", "int"));
    if (!source.isEmpty()) {
      ingestor.put("source", source);
    }
    return ingestor;
  }

  private static Map<String, Object> createEmitter(String name) {
    Map<String, String> destination = Map.of("type", "http", "url", sink.getUrl(name));
    return Map.of("kind", "emitter", "inputs", List.of("in"), "sink", destination);
  }
}
