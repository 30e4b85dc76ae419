package dev.penstock.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import dev.penstock.connectors.mqtt.MqttSource;
import dev.penstock.core.Problem;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import io.reactivex.Flowable;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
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

  /** A source may have created its session since any earlier connection of a slow check. */
  @ParameterizedTest
  @ValueSource(strings = {"5", "3.1.1"})
  void neverRequestsACleanStartDuringACheck(String version) throws Exception {
    startBroker("use_username_as_clientid true");
    assertThat(checkSource(version)).isEmpty();
    broker.waitForLog("Received DISCONNECT");
    assertThat(directory.resolve("mosquitto.log"))
        .content()
        .contains(", c0,")
        .doesNotContain(", c1,");
  }

  @Test
  void leavesNoNewSessionAfterAnMqtt5Check() throws Exception {
    startBroker("clientid_prefixes meters");

    assertThat(checkSource("5")).isEmpty();

    Mqtt5BlockingClient client = broker.createClient("meters");
    assertThat(client.connectWith().cleanStart(false).send().isSessionPresent()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "3.1.1"})
  void acknowledgesOnlyTheAppendedPartOfALargeBacklog(String version) throws Exception {
    startBroker("max_queued_messages 100000\nset_tcp_nodelay true");
    subscribeClient("meters", "in").disconnect();
    publishValues(0, 10);
    List<Long> hashes = new CopyOnWriteArrayList<>();
    SourceConnection source =
        openSource(
            version,
            submission -> {
              hashes.addAll(LongStream.of(submission.messageHashes()).boxed().toList());
              if (submission.parts().isEmpty()) {
                submission.onDurable().run();
              }
            });
    await().until(() -> hashes.size() == 20);
    long[] appendedHashes = hashes.stream().mapToLong(Long::longValue).toArray();
    source.close();
    publishValues(10, 70_000);
    CountDownLatch finished = new CountDownLatch(1);
    var state =
        new SourceConnection.FinalState(
            "north.in", createIngestor(version).path("source"), Map.of(), appendedHashes);
    resources.add(fixture.registry.finishSource(state, finished::countDown)::close);
    finished.await();
    assertThat(openSource(version).take()).isEqualTo(10L);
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
    publishMessages(Flowable.just(createMessage(value, true)));
  }

  private void publishValues(long startValue, long endValue) {
    publishMessages(
        Flowable.rangeLong(startValue, endValue - startValue)
            .map(value -> createMessage(value, false)));
  }

  private void publishMessages(Flowable<Mqtt5Publish> messages) {
    Mqtt5BlockingClient client = broker.createClient("meters-publisher");
    client.connect();
    client.toRx().publish(messages).ignoreElements().blockingAwait();
    client.disconnect();
  }

  private static Mqtt5Publish createMessage(long value, boolean isRetained) {
    byte[] payload = ("{\"meter\":\"m\",\"value\":" + value + "}").getBytes(StandardCharsets.UTF_8);
    return Mqtt5Publish.builder()
        .topic("in")
        .qos(MqttQos.AT_LEAST_ONCE)
        .retain(isRetained)
        .payload(payload)
        .build();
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
    return MqttSource.read(PropertyReader.of(createIngestor(version).path("source")), "north.in")
        .checkAccess("");
  }

  /** Returns the queue that receives the field {@code value} of each submitted record. */
  private BlockingQueue<Object> openSource(String version) {
    BlockingQueue<Object> values = new LinkedBlockingQueue<>();
    openSource(
        version,
        submission -> {
          for (SourceConnection.Part part : submission.parts()) {
            for (int row = 0; row < part.batch().rowCount(); row++) {
              values.add(part.batch().getValue(row, 1));
            }
          }
          submission.onDurable().run();
        });
    return values;
  }

  private SourceConnection openSource(
      String version, Consumer<SourceConnection.Submission> output) {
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
                output));
    resources.add(source::close);
    return source;
  }

  private SinkConnection openSink() {
    SinkConnection sink =
        fixture.openSink("{'type':'mqtt','address':'" + broker.getAddress() + "','topic':'out'}");
    resources.add(sink::close);
    return sink;
  }
}
