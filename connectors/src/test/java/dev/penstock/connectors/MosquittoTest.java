package dev.penstock.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import dev.penstock.connectors.mqtt.MqttSourceType;
import dev.penstock.core.Problem;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The MQTT connectors against Mosquitto, each test with its own broker configuration. */
@Timeout(60)
class MosquittoTest {
  @TempDir Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private MosquittoProcess broker;
  private SinkFixture fixture;

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "3.1.1"})
  void skipsAStoredRetainedMessageAndReadsALiveOne(String version) throws Exception {
    startBroker("");
    publishRetained(1);
    BlockingQueue<Object> values = openSource(version);
    broker.waitForLog("Sending SUBACK to meters");

    publishRetained(2);

    assertThat(values.take()).isEqualTo(2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "3.1.1"})
  void keepsTheSessionDuringACheckIfTheUsernameIsTheClientId(String version) throws Exception {
    startBroker("use_username_as_clientid true");
    assertCheckKeepsQueuedMessage(version);
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "3.1.1"})
  void acceptsASourceIfTheBrokerRestrictsClientIds(String version) throws Exception {
    startBroker("clientid_prefixes meters");
    assertCheckKeepsQueuedMessage(version);
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "3.1.1"})
  void leavesNoNewSessionAfterACheck(String version) throws Exception {
    startBroker("clientid_prefixes meters");

    assertThat(checkSource(version)).isEmpty();

    Mqtt5BlockingClient client = broker.createClient("meters");
    assertThat(client.connectWith().cleanStart(false).send().isSessionPresent()).isFalse();
  }

  @Test
  void rejectsOnlyTheRecordAboveTheMessageSizeLimit() throws Exception {
    startBroker("message_size_limit 200");
    Mqtt5BlockingClient subscriber = subscribeClient("subscriber", "out");
    var messages = subscriber.publishes(MqttGlobalPublishFilter.ALL);
    List<List<Object>> rows =
        LongStream.range(0, 8)
            .mapToObj(value -> List.<Object>of("m".repeat(value == 3 ? 300 : 1), value))
            .toList();
    Batch batch = Batch.fromRows(SinkFixture.SCHEMA, rows);
    Records records = Records.of(new Origin(7, 0, 3, 0), batch, batch.columns().getFirst());
    CompletableFuture<List<RecordFailure>> outcome = new CompletableFuture<>();

    openSink().send(new SinkConnection.Delivery(records, "json", true, outcome::complete));

    assertThat(outcome.get()).hasSize(1);
    List<Long> values = new ArrayList<>();
    while (!values.contains(7L)) {
      byte[] payload = messages.receive().getPayloadAsBytes();
      values.add(JsonMapper.shared().readTree(payload).path("value").asLong());
    }
    assertThat(values.stream().distinct()).containsExactly(0L, 1L, 2L, 4L, 5L, 6L, 7L);
  }

  @Test
  void retriesUntilTheTopicHasASubscriber() throws Exception {
    startBroker("");
    SinkConnection sink = openSink();
    var outcome = fixture.sendRecords(sink, 1, "json", true);
    await().untilAsserted(() -> assertThat(sink.getError()).contains("allowNoSubscriber"));
    assertThat(outcome).isNotDone();

    subscribeClient("subscriber", "out");

    assertThat(outcome.get()).isEmpty();
  }

  private void assertCheckKeepsQueuedMessage(String version) throws Exception {
    subscribeClient("meters", "in").disconnect();
    publishRetained(1);

    assertThat(checkSource(version)).isEmpty();

    BlockingQueue<Object> values = openSource(version);
    broker.waitForLog("Received PUBACK from meters");
    assertThat(values.poll()).isEqualTo(1L);
  }

  private void startBroker(String settings) throws Exception {
    broker = new MosquittoProcess(directory, settings);
    resources.add(broker);
    fixture = new SinkFixture(directory);
    resources.add(fixture);
  }

  private Mqtt5BlockingClient subscribeClient(String clientId, String topic) {
    Mqtt5BlockingClient client = broker.createClient(clientId);
    client.connectWith().cleanStart(false).noSessionExpiry().send();
    client.subscribeWith().topicFilter(topic).qos(MqttQos.AT_LEAST_ONCE).send();
    return client;
  }

  private void publishRetained(long value) {
    Mqtt5BlockingClient client = broker.createClient("meters-publisher");
    client.connect();
    byte[] payload = ("{\"meter\":\"m\",\"value\":" + value + "}").getBytes(StandardCharsets.UTF_8);
    client
        .publishWith()
        .topic("in")
        .qos(MqttQos.AT_LEAST_ONCE)
        .retain(true)
        .payload(payload)
        .send();
    client.disconnect();
  }

  private JsonNode createIngestor(String version) {
    return SinkFixture.parseJson(
        """
        {'source': {'type': 'mqtt', 'address': '%s', 'version': '%s', 'topics': ['in'],
          'identity': ['value'], 'clientId': 'meters', 'username': 'meters'}}
        """
            .formatted(broker.getAddress(), version));
  }

  private List<Problem> checkSource(String version) throws Exception {
    return new MqttSourceType().checkSource("north.in", createIngestor(version).path("source"), "");
  }

  /** Returns the queue that receives the field {@code value} of each submitted record. */
  private BlockingQueue<Object> openSource(String version) {
    BlockingQueue<Object> values = new LinkedBlockingQueue<>();
    SourceConnection source =
        fixture.registry.openSource(
            new SourceConnection.Context(
                "north.in",
                createIngestor(version),
                SinkFixture.SCHEMA,
                "meter",
                1,
                Map.of(),
                new long[0],
                submission -> {
                  for (SourceConnection.Part part : submission.parts()) {
                    for (int row = 0; row < part.batch().rowCount(); row++) {
                      values.add(part.batch().getValue(row, 1));
                    }
                  }
                  submission.onDurable().run();
                }));
    resources.add(source::close);
    return values;
  }

  private SinkConnection openSink() {
    SinkConnection sink =
        fixture.openSink("{'type':'mqtt','address':'" + broker.getAddress() + "','topic':'out'}");
    resources.add(sink::close);
    return sink;
  }
}
