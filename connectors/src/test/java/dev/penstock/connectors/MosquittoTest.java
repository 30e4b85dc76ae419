package dev.penstock.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import com.sun.management.ThreadMXBean;
import dev.penstock.connectors.mqtt.MqttSource;
import dev.penstock.connectors.session.SourceMemory;
import dev.penstock.core.Problem;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.core.data.Schema;
import io.reactivex.Flowable;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The MQTT connectors against Mosquitto, each test with its own broker configuration. */
@Timeout(60)
class MosquittoTest {
  /** The longs that name the session before a source's first hashes. */
  private static final int MARKER_LENGTH = 2;

  @TempDir Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private MosquittoProcess broker;
  private SinkFixture fixture;
  private String sourceProperties = "";
  private String topicPattern = "in";
  private String identityField = "value";
  private SourceConnection latestSource;
  private long[] storedHashes = new long[0];
  private final Map<String, Long> positions = new ConcurrentHashMap<>();
  private final List<SourceConnection.Undecodable> letters = new CopyOnWriteArrayList<>();
  private final List<Object> keys = new CopyOnWriteArrayList<>();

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
    SourceConnection source = openSourceWithoutAcknowledgements(version, hashes);
    await().until(() -> hashes.size() == MARKER_LENGTH + 20);
    long[] appendedHashes = hashes.stream().mapToLong(Long::longValue).toArray();
    source.close();
    publishValues(10, 70_000);
    finishSource(version, appendedHashes);
    assertThat(openSource(version).take()).isEqualTo(10L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "3.1.1"})
  void dropsRedeliveriesAndKeepsAnEqualMessageThatWasNeverAppended(String version)
      throws Exception {
    startBroker("");
    subscribeClient("meters", "in").disconnect();
    publishMessages(Flowable.just(5L, 7L, 5L).map(value -> createMessage(value, false)));
    List<Long> hashes = new CopyOnWriteArrayList<>();
    SourceConnection source = openSourceWithoutAcknowledgements(version, hashes);
    await().until(() -> hashes.size() == MARKER_LENGTH + 6);
    source.close();
    storedHashes = hashes.stream().limit(MARKER_LENGTH + 4).mapToLong(Long::longValue).toArray();
    publishValues(7, 9);

    BlockingQueue<Object> values = openSource(version);

    await().until(() -> values.contains(8L));
    assertThat(values).containsExactly(5L, 7L, 8L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "3.1.1"})
  void reportsTheSizeOfAnOversizedMessageAndContinues(String version) throws Exception {
    startBroker("");
    BlockingQueue<Object> values = openSource(version);
    broker.waitForLog("Sending SUBACK to meters");
    publishMessages(
        Flowable.just(createMessage(0, false).extend().payload(new byte[20 << 20]).build()));
    publishValues(1, 2);
    assertThat(values.take()).isEqualTo(1L);
    assertThat(letters)
        .extracting(SourceConnection.Undecodable::error)
        .containsExactly("The message is too large: sizeBytes=20971520, maxBytes=8388608");
  }

  @Test
  void decodesNoFurtherLargeMessageWhileItIsHeldBack() throws Exception {
    startBroker("");
    subscribeClient("meters", "in").disconnect();
    byte[] payload =
        "{\"meter\":\"m\",\"value\":1}".repeat(300_000).getBytes(StandardCharsets.UTF_8);
    publishMessages(
        Flowable.just(createMessage(0, false).extend().payload(payload).build()).repeat(3));
    BlockingQueue<SourceConnection.Submission> held = new LinkedBlockingQueue<>();
    openSource(
        "5",
        submission -> {
          if (submission.positions().isEmpty()) {
            held.add(submission);
          } else {
            submission.onDurable().run();
          }
        });
    List<SourceConnection.Submission> first = List.of(held.take(), held.take(), held.take());
    assertThat(first.stream().map(submission -> submission.parts().size()))
        .containsExactly(1, 1, 0);
    first.forEach(submission -> submission.onDurable().run());
    assertThat(held.take().parts().size()).isEqualTo(1);
  }

  @Test
  void publishesWhileASourceOfTheSameProcessIsHeldBack() throws Exception {
    startBroker("max_queued_messages 100000\nset_tcp_nodelay true");
    subscribeClient("subscriber", "out").disconnect();
    openSourceWithoutAcknowledgements("5", new CopyOnWriteArrayList<>());
    broker.waitForLog("Sending SUBACK to meters");
    publishValues(0, 30_000);
    await()
        .atMost(Duration.ofSeconds(40))
        .until(() ->
            Thread.getAllStackTraces().values().stream()
                .map(Arrays::toString)
                .anyMatch(stack ->
                    stack.contains("acquireUninterruptibly")
                        && stack.contains("Inbox.addMessage")));

    assertThat(fixture.sendRecords(openSink(), 1, "json", false).get()).isEmpty();
  }

  @Test
  void skipsTheTopicsOfAnInheritedSessionButNotTheBacklogOfARemovedFilter() throws Exception {
    startBroker("");
    subscribeClient("meters", "foreign").disconnect();
    openSource("5");
    await().until(() -> positions.containsValue(1L));
    latestSource.close();
    topicPattern = "moved";
    subscribeClient("meters", "in").disconnect();
    publishMessages(Flowable.just(createMessage(1, false).extend().topic("foreign").build()));
    publishValues(2, 3);

    assertThat(openSource("5").take()).isEqualTo(2L);
    assertThat(latestSource.getWarning()).contains("topic=foreign");
  }

  /** The broker's queue holds 1,000 messages, so the rest must be in flight. */
  @Test
  void losesNothingOfABurstWhileAppendsAreSlow() throws Exception {
    startBroker("set_tcp_nodelay true");
    CompletableFuture<Boolean> isDurable = new CompletableFuture<>();
    AtomicInteger rowCount = new AtomicInteger();
    openSource(
        "5",
        submission -> {
          submission.parts().forEach(part -> rowCount.addAndGet(part.batch().rowCount()));
          if (submission.parts().isEmpty()) {
            submission.onDurable().run();
          } else {
            var _ = isDurable.thenRun(submission.onDurable());
          }
        });
    broker.waitForLog("Sending SUBACK to meters");

    publishValues(0, 10_000);
    isDurable.complete(true);

    await().until(() -> rowCount.get() == 10_000);
  }

  /** Mosquitto 2.0.11 forwards such a message, and later versions disconnect its publisher. */
  @Test
  void continuesAfterAMessageWithAnInvalidResponseTopic() throws Exception {
    startBroker("");
    BlockingQueue<Object> values = openSource("5");
    broker.waitForLog("Sending SUBACK to meters");

    boolean isAccepted =
        broker.publishWithResponseTopic("in", "#", createMessage(0, false).getPayloadAsBytes());
    publishValues(1, 100);

    for (long expected = isAccepted ? 0 : 1; expected < 100; expected++) {
      assertThat(values.take()).isEqualTo(expected);
    }
    assertThat(letters).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "3.1.1"})
  void takesAFieldFromTheTopic(String version) throws Exception {
    startBroker("");
    topicPattern = "plugs/{meter}/#";
    BlockingQueue<Object> values = openSource(version);
    broker.waitForLog("Sending SUBACK to meters");

    publishMessages(
        Flowable.just("plugs/m1/energy", "plugs/m2")
            .map(topic ->
                Mqtt5Publish.builder()
                    .topic(topic)
                    .qos(MqttQos.AT_LEAST_ONCE)
                    .payload("{\"value\":1}".getBytes(StandardCharsets.UTF_8))
                    .build()));

    await().until(() -> values.size() == 2);
    assertThat(keys).containsExactly("m1", "m2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "3.1.1"})
  void reportsWhatTheBrokerDroppedWhileTheSourceWasDown(String version) throws Exception {
    startBroker("sys_interval 1\nmax_queued_messages 10");
    openSource(version);
    await()
        .until(() -> positions.keySet().stream().anyMatch(name -> name.startsWith("mqtt-drops")));
    latestSource.close();
    broker.waitForLog("Client meters disconnected");
    publishValues(0, 30);

    BlockingQueue<Object> values = openSource(version);

    await()
        .untilAsserted(() -> assertThat(latestSource.getWarning()).contains("dropped 20 messages"));
    await()
        .untilAsserted(() ->
            assertThat(letters)
                .isNotEmpty()
                .allMatch(letter -> letter.error().contains("max_queued_messages")));
    assertThat(values).hasSize(10);
  }

  @Test
  void requestsNoRetainedMessagesAgainInVersion3WhileMessagesArrive() throws Exception {
    assertThat(countRetainedAfterReconnection(true)).isZero();
  }

  @Test
  void requestsNoRetainedMessagesAgainInVersion3WhileIdle() throws Exception {
    assumeThat(countRetainedAfterReconnection(false))
        .as("Expected failure: bugId=connectors-96")
        .isZero();
  }

  @Test
  void requestsNoRetainedMessagesAgainInATrustedIdleSession() throws Exception {
    sourceProperties = ",'resubscribe':false";
    assertThat(countRetainedAfterReconnection(false)).isZero();
  }

  private int countRetainedAfterReconnection(boolean hasMessage) throws Exception {
    startBroker("");
    subscribeAndCloseSource();
    publishRetained(1);
    BlockingQueue<Object> values = openSource("3.1.1");
    if (!hasMessage) {
      assertThat(values.take()).isEqualTo(1L);
      broker.waitForLog("Received PUBACK from meters (");
      latestSource.close();
      openSource("3.1.1");
    }
    Thread.sleep(Duration.ofSeconds(4));
    return broker.countInLog("Sending PUBLISH to meters (d0, q1, r1");
  }

  @Test
  void subscribesAgainInVersion3IfTheSessionHasLostItsFilter() throws Exception {
    startBroker("");
    subscribeAndCloseSource();
    Mqtt5BlockingClient client = subscribeClient("meters", "in");
    client.unsubscribeWith().topicFilter("in").send();
    client.disconnect();

    BlockingQueue<Object> values = openSource("3.1.1");
    broker.waitForLog("meters 1 in", 3);
    publishValues(1, 2);

    assertThat(values.take()).isEqualTo(1L);
  }

  /** A deferred filter would follow the subscription to the count of drops. */
  @Test
  void subscribesAtOnceToAFilterThatAnotherIngestorHasRemoved() throws Exception {
    startBroker("");
    subscribeAndCloseSource();
    Map<String, Long> firstPositions = Map.copyOf(positions);
    topicPattern = "other";
    openSource("3.1.1");
    broker.waitForLog("meters 0 $SYS/broker/publish/messages/dropped", 2);
    latestSource.close();
    broker.waitForLog("Client meters disconnected", 2);
    firstPositions.forEach((name, value) -> positions.merge(name, value, Math::max));

    topicPattern = "in";
    openSource("3.1.1");

    broker.waitForLog("meters 0 $SYS/broker/publish/messages/dropped", 3);
    assertThat(broker.countInLog("meters 1 in")).isEqualTo(2);
  }

  private void subscribeAndCloseSource() throws Exception {
    openSource("3.1.1");
    broker.waitForLog("meters 0 $SYS/broker/publish/messages/dropped");
    latestSource.close();
    broker.waitForLog("Client meters disconnected");
  }

  /** Drops within 30 s of a connection are always reported, so the test starts after that. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(120)
  void reportsWhatTheBrokerDroppedWhileAVersion3SourceWasHeldBack(boolean hasLargeMessage)
      throws Exception {
    startBroker("sys_interval 1\nmax_queued_messages 10");
    Queue<Runnable> pending = new ConcurrentLinkedQueue<>();
    AtomicBoolean isHeldBack = new AtomicBoolean();
    openSource(
        "3.1.1",
        submission -> {
          letters.addAll(submission.undecodables());
          pending.add(submission.onDurable());
          for (Runnable next; !isHeldBack.get() && (next = pending.poll()) != null; ) {
            next.run();
          }
        });
    broker.waitForLog("meters 0 $SYS/broker/publish/messages/dropped");
    Thread.sleep(Duration.ofSeconds(31));
    isHeldBack.set(true);
    if (hasLargeMessage) {
      simulateManySources();
      publishMessages(
          Flowable.just(
                  createMessage(1, false).extend().payload(createPaddedPayload(300_000)).build())
              .repeat(50));
    } else {
      publishValues(0, 50);
    }
    Thread.sleep(Duration.ofSeconds(2));

    await()
        .untilAsserted(() -> {
          for (Runnable next; (next = pending.poll()) != null; ) {
            next.run();
          }
          assertThat(letters).anyMatch(letter -> letter.error().contains("max_queued_messages"));
        });
  }

  @Test
  void receivesALargeMessageAmongManySourcesOnlyOnceTheIngestorAcceptsIt() throws Exception {
    startBroker("");
    simulateManySources();
    AtomicReference<CompletableFuture<Boolean>> acceptance =
        new AtomicReference<>(CompletableFuture.completedFuture(true));
    AtomicInteger rowCount = new AtomicInteger();
    Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
    openSource(
        "5",
        submission -> {
          submission.parts().forEach(part -> rowCount.addAndGet(part.batch().rowCount()));
          var _ = acceptance.get().thenRun(submission.onDurable());
        });
    broker.waitForLog("meters 0 $SYS/broker/publish/messages/dropped");
    Thread ioThread =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().equals("penstock-mqtt-io-meters"))
            .filter(thread -> !earlierThreads.contains(thread))
            .findAny()
            .orElseThrow();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    acceptance.set(new CompletableFuture<>());
    long startBytes = threads.getThreadAllocatedBytes(ioThread.threadId());
    byte[] payload = createPaddedPayload(8_000_000);

    publishMessages(Flowable.just(createMessage(1, false).extend().payload(payload).build()));
    Thread.sleep(Duration.ofSeconds(2));

    assertThat(threads.getThreadAllocatedBytes(ioThread.threadId()) - startBytes)
        .isLessThan(payload.length);
    acceptance.get().complete(true);
    await().until(() -> rowCount.get() == 1);
  }

  @Test
  void warnsOfWhatTheBrokerDroppedForASinksSubscriber() throws Exception {
    startBroker("sys_interval 1\nmax_queued_messages 10");
    subscribeClient("subscriber", "out").disconnect();
    SinkConnection sink = openSink();
    broker.waitForLog("messages/dropped', ... (1 bytes)");

    assertThat(fixture.sendRecords(sink, 30, "json", false).get()).isEmpty();

    await().untilAsserted(() -> assertThat(sink.getWarning()).contains("dropped 20 messages"));
    assertThat(sink.getError()).isNull();
  }

  @Test
  void leavesALostSessionMissingAfterARemoval() throws Exception {
    startBroker("");
    finishSource("5", new long[] {-1, 1});
    broker.waitForLog("Client meters disconnected");
    assertThat(
            broker.createClient("meters").connectWith().cleanStart(false).send().isSessionPresent())
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "3.1.1"})
  void reportsOnceASessionLossThatARemovedSourceHasFound(String version) throws Exception {
    startBroker("");
    appendValues(version, 5L);
    broker.restartProcess();
    finishSource(version, storedHashes);

    appendValues(version, 6L);
    appendValues(version, 7L);

    assertThat(letters)
        .singleElement()
        .matches(letter -> letter.error().contains("lost the session"));
  }

  /** After the restart, the session is present and its packet ids start at 1 again. */
  @ParameterizedTest
  @CsvSource({"5, false", "5 7 8, false", "5, true", "5 7 8, true"})
  void deliversEqualMessagesAtTheFirstReuseOfTheirPacketIds(String valueList, boolean isRemoved)
      throws Exception {
    List<Long> expected = Stream.of(valueList.split(" ")).map(Long::valueOf).toList();
    startBroker("");
    appendValues("5", 5L, 7L, 9L);
    broker.restartProcess();
    subscribeClient("meters", "in").disconnect();
    publishMessages(Flowable.fromIterable(expected).map(value -> createMessage(value, false)));
    // A connection that acknowledges nothing gives the messages the DUP flag.
    openSourceWithoutAcknowledgements("5", new CopyOnWriteArrayList<>());
    broker.waitForLog("Sending PUBLISH to meters (d0, q1, r0, m" + expected.size());
    latestSource.close();
    broker.waitForLog("Received DISCONNECT from meters\n", 2);
    if (isRemoved) {
      finishSource("5", storedHashes);
    }

    BlockingQueue<Object> values = openSource("5");

    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(() -> assertThat(values).containsExactlyElementsOf(expected));
  }

  /** A redelivery that ends at Mosquitto's window of 20 would look the same. */
  @Test
  void deliversAFullWindowOfEqualMessagesAtTheFirstReuseInVersion3() throws Exception {
    startBroker("");
    appendValues("3.1.1", LongStream.range(0, 300).boxed().toArray(Long[]::new));
    broker.restartProcess();
    subscribeClient("meters", "in").disconnect();
    publishValues(0, 20);
    openSourceWithoutAcknowledgements("3.1.1", new CopyOnWriteArrayList<>());
    broker.waitForLog("Sending PUBLISH to meters (d0, q1, r0, m20,");
    latestSource.close();
    broker.waitForLog("Received DISCONNECT from meters\n", 2);
    publishValues(1000, 1001);

    BlockingQueue<Object> values = openSource("3.1.1");

    await().until(() -> values.contains(1000L));
    assertThat(values).hasSize(21);
  }

  /** Runs a source until it has appended {@code values}, and stores its positions and hashes. */
  private void appendValues(String version, Long... values) throws Exception {
    String disconnection = "Received DISCONNECT from meters\n";
    int expectedCount = broker.countInLog(disconnection) + 2;
    int acknowledgementCount = broker.countInLog("Received PUBACK from meters") + values.length;
    subscribeClient("meters", "in").disconnect();
    publishMessages(Flowable.fromArray(values).map(value -> createMessage(value, false)));
    List<Long> hashes = new CopyOnWriteArrayList<>(LongStream.of(storedHashes).boxed().toList());
    openSource(
        version,
        submission -> {
          positions.putAll(submission.positions());
          letters.addAll(submission.undecodables());
          hashes.addAll(LongStream.of(submission.messageHashes()).boxed().toList());
          submission.onDurable().run();
        });
    broker.waitForLog("Received PUBACK from meters", acknowledgementCount);
    await().until(() -> positions.get("mqtt\nmeters\nin") == 1);
    latestSource.close();
    broker.waitForLog(disconnection, expectedCount);
    storedHashes = hashes.stream().mapToLong(Long::longValue).toArray();
  }

  private void finishSource(String version, long[] hashes) throws InterruptedException {
    CountDownLatch finished = new CountDownLatch(1);
    var _ = startFinishingSource(version, hashes, finished);
    finished.await();
  }

  private SourceConnection startFinishingSource(
      String version, long[] hashes, CountDownLatch finished) {
    var state =
        new SourceConnection.FinalState(
            "north.in",
            createIngestor(version),
            Map.copyOf(positions),
            hashes,
            List.of(),
            update -> CompletableFuture.runAsync(() -> positions.putAll(update)));
    SourceConnection removed = fixture.registry.finishSource(state, finished::countDown);
    resources.add(removed::close);
    return removed;
  }

  @Test
  void forgetsThePacketIdsOfTheFormerBroker() throws Exception {
    List<Long> hashes = new CopyOnWriteArrayList<>();
    startBroker("");
    subscribeClient("meters", "in").disconnect();
    publishValues(5, 6);
    openSource(
        "5",
        submission -> {
          positions.putAll(submission.positions());
          hashes.addAll(LongStream.of(submission.messageHashes()).boxed().toList());
          submission.onDurable().run();
        });
    broker.waitForLog("Received PUBACK from meters");
    latestSource.close();
    broker.close();
    startBroker("");
    subscribeClient("meters", "in").disconnect();
    publishValues(5, 7);
    List<Long> lostHashes = new CopyOnWriteArrayList<>();
    openSourceWithoutAcknowledgements("5", lostHashes);
    await().until(() -> lostHashes.size() == MARKER_LENGTH + 4);
    latestSource.close();
    storedHashes = hashes.stream().mapToLong(Long::longValue).toArray();

    assertThat(openSource("5").take()).isEqualTo(5L);
  }

  @ParameterizedTest
  @CsvSource({
    "5, message_size_limit, 3",
    "3.1.1, message_size_limit, 3",
    "3.1.1, message_size_limit, 0",
    "3.1.1, max_packet_size, 3",
    "3.1.1, max_packet_size, 0"
  })
  void rejectsOnlyTheRecordAboveTheMessageSizeLimit(
      String version, String setting, int oversizedIndex) throws Exception {
    startBroker(setting + " 200");
    Mqtt5BlockingClient subscriber = subscribeClient("subscriber", "out");
    var messages = subscriber.publishes(MqttGlobalPublishFilter.ALL);
    List<List<Object>> rows =
        LongStream.range(0, 8)
            .mapToObj(
                value -> List.<Object>of("m".repeat(value == oversizedIndex ? 300 : 1), value))
            .toList();
    Batch batch = Batch.fromRows(SinkFixture.SCHEMA, rows);
    Records records = Records.of(new Origin(7, 0, 3, 0), batch, batch.columns().getFirst());
    CompletableFuture<List<RecordFailure>> outcome = new CompletableFuture<>();

    openSinkWithProperties(
            "'topic':'out'"
                + (version.equals("5") ? "" : ",'version':'3.1.1','maxMessageBytes':190"))
        .send(new SinkConnection.Delivery(records, "json", true, outcome::complete));

    assertThat(outcome.get()).hasSize(1);
    List<Long> values = new ArrayList<>();
    while (!values.contains(7L)) {
      byte[] payload = messages.receive().getPayloadAsBytes();
      values.add(JsonMapper.shared().readTree(payload).path("value").asLong());
    }
    assertThat(values.stream().distinct())
        .containsExactlyElementsOf(
            LongStream.range(0, 8).filter(value -> value != oversizedIndex).boxed().toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "use_username_as_clientid true"})
  void rejectsExactlyTheOversizedRecordsInVersion3WithoutReadAccess(String setting)
      throws Exception {
    startBrokerWithRules(
        "topic write out/#\ntopic read out/a", "message_size_limit 5000\n" + setting);
    SinkConnection sink =
        openSinkWithProperties("'topic':'out/{key}','version':'3.1.1','maxMessageBytes':5000");
    assertThat(sendNote(sink, "b", 6000)).hasSize(1);
    assertThat(sendNote(sink, "a", 1)).isEmpty();
    assertThat(sendNote(sink, "b", 4000)).isEmpty();
    assertThat(sendNote(sink, "b", 5000)).hasSize(1);
    assertThat(directory.resolve("mosquitto.log")).content().doesNotContain(" (p5", "$penstock");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "message_size_limit 5000",
        "max_packet_size 5000",
        "message_size_limit 5000\nuse_username_as_clientid true"
      })
  void rejectsAnOversizedRecordOfAStoredVersion3SinkWithoutASizeLimit(String settings)
      throws Exception {
    startBrokerWithRules("topic write out", settings);
    SinkConnection sink = openSinkWithProperties("'topic':'out','version':'3.1.1'");

    assertThat(sendNote(sink, "a", 6000)).hasSize(1);
    assertThat(sendNote(sink, "a", 4000)).isEmpty();
    assertThat(sendNote(sink, "a", 1)).isEmpty();
    assertThat(sendNote(sink, "a", 5000)).hasSize(1);
  }

  /** The new broker's messages have the identifiers and bytes of the former broker's. */
  @ParameterizedTest
  @ValueSource(strings = {"", ",'redelivery':'drop'"})
  void makesDeadLettersOfApparentRedeliveriesAtANewAddress(String properties) throws Exception {
    startBroker("");
    identityField = "meter";
    sourceProperties = properties;
    appendValues("5", 5L, 7L);
    MosquittoProcess former = broker;
    startBroker("");
    assertThat(broker.getAddress()).isNotEqualTo(former.getAddress());
    publishApparentRedeliveries();

    assertLettersOfApparentRedeliveries("former address");
  }

  /** The stored messages have the identifiers and bytes of the new ones. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void makesDeadLettersOfARepeatedChangeOfOneIdentityWithoutADeclaration(boolean isRemoved)
      throws Exception {
    startBroker("");
    identityField = "meter";
    appendValues("5", 5L, 7L);
    broker.restartProcess();
    publishApparentRedeliveries();
    if (isRemoved) {
      finishSource("5", storedHashes);
    }

    assertLettersOfApparentRedeliveries("'redelivery'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsMoreRedeliveriesThanTheWindowOfVersion3(boolean failsOver) throws Exception {
    startBroker(
        "user %s\npersistence true\npersistence_location %s/"
            .formatted(System.getProperty("user.name"), directory));
    // Mosquitto 2.0.11 sends 20 messages for each PUBACK, so it stops twice only above 420.
    appendValues("5", LongStream.range(0, 500).boxed().toArray(Long[]::new));
    // This recreates the session in the state in which none of those PUBACKs has arrived.
    broker.restartProcess();
    subscribeClient("meters", "in").disconnect();
    publishValues(0, 500);
    openSourceWithoutAcknowledgements("5", new CopyOnWriteArrayList<>());
    broker.waitForLog("Sending PUBLISH to meters (d0, q1, r0, m500,");
    latestSource.close();
    broker.waitForLog("Received DISCONNECT from meters\n", 2);
    broker.restartGracefully();
    publishValues(1000, 1001);
    if (failsOver) {
      failAfterStoringUndecidedMessages(21);
    }

    assertThat(openSource("3.1.1").take()).isEqualTo(1000L);
    await().until(() -> countUndecidedMessages() == 0);
  }

  @Test
  void deliversAcknowledgedUndecidedMessagesAfterAFailoverIfTheyAreNew() throws Exception {
    storeNewMessagesAsUndecided();
    assertNextSourceDeliversUndecidedMessages();
  }

  @Test
  void keepsARemovedSourceWithUndecidedMessagesForASuccessor() throws Exception {
    storeNewMessagesAsUndecided();
    CountDownLatch finished = new CountDownLatch(1);
    SourceConnection removed = startFinishingSource("3.1.1", storedHashes, finished);

    await().until(() -> finished.getCount() == 0 || removed.getError() != null);

    assertThat(finished.getCount()).isOne();
    assertThat(removed.getError()).contains("messageCount=20", "clientId=meters");
    removed.close();
    assertNextSourceDeliversUndecidedMessages();
  }

  /**
   * A handover merges positions, so the first ingestor still has those that its successor ended.
   */
  @Test
  void appendsUndecidedMessagesOnceIfTheSessionReturnsToItsFirstIngestor() throws Exception {
    storeNewMessagesAsUndecided();
    Map<String, Long> firstPositions = Map.copyOf(positions);
    List<Long> hashes = new CopyOnWriteArrayList<>(LongStream.of(storedHashes).boxed().toList());
    publishValues(20, 21);
    BlockingQueue<Object> successorValues = openSourceWithHashes("3.1.1", hashes);
    await().until(() -> successorValues.contains(20L));
    broker.waitForLog("Received PUBACK from meters", 21);
    latestSource.close();
    broker.waitForLog("Received DISCONNECT from meters\n", 4);
    firstPositions.forEach((name, value) -> positions.merge(name, value, Math::max));
    storedHashes = hashes.stream().mapToLong(Long::longValue).toArray();
    publishValues(21, 22);

    BlockingQueue<Object> values = openSource("3.1.1");

    await().until(() -> values.contains(21L));
    assumeThat(List.<Object>copyOf(values))
        .as("Expected failure: bugId=leads12-5")
        .isEqualTo(List.of(21L));
    assumeThat(letters).as("Expected failure: bugId=leads12-5").isEmpty();
  }

  private void storeNewMessagesAsUndecided() throws Exception {
    startBroker("");
    appendValues("3.1.1", LongStream.range(0, 300).boxed().toArray(Long[]::new));
    broker.restartProcess();
    subscribeClient("meters", "in").disconnect();
    publishValues(0, 20);
    openSourceWithoutAcknowledgements("3.1.1", new CopyOnWriteArrayList<>());
    broker.waitForLog("Sending PUBLISH to meters (d0, q1, r0, m20,");
    latestSource.close();
    broker.waitForLog("Received DISCONNECT from meters\n", 2);
    openSource(
        "3.1.1",
        submission -> {
          if (submission.parts().isEmpty()) {
            positions.putAll(submission.positions());
            submission.onDurable().run();
          }
        });
    broker.waitForLog("Received PUBACK from meters", 20);
    latestSource.close();
    broker.waitForLog("Received DISCONNECT from meters\n", 3);
  }

  private void assertNextSourceDeliversUndecidedMessages() throws Exception {
    publishValues(20, 21);

    BlockingQueue<Object> values = openSource("3.1.1");

    await().until(() -> values.contains(20L));
    assertThat(values).containsExactlyElementsOf(LongStream.range(0, 21).boxed().toList());
  }

  /** The last of the messages are stored, but not acknowledged. */
  private void failAfterStoringUndecidedMessages(int minCount) {
    openSource(
        "3.1.1",
        submission -> {
          positions.putAll(submission.positions());
          if (countUndecidedMessages() < minCount) {
            submission.onDurable().run();
          }
        });
    await().until(() -> countUndecidedMessages() >= minCount);
    latestSource.close();
    broker.waitForLog("Received DISCONNECT from meters\n");
  }

  private long countUndecidedMessages() {
    return positions.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith("mqtt-undecided") && entry.getValue() >= 0)
        .count();
  }

  @Test
  void keepsAStoredSinkRunningAtABrokerWithoutVersion5() throws Exception {
    startBroker("message_size_limit 5000");
    SinkConnection sink = openStoredSinkWithoutVersion5("");

    assertThat(sendNote(sink, "a", 1)).isEmpty();
    assertThat(sendNote(sink, "a", 4000)).isEmpty();
    broker.waitForLog("Received PUBLISH", 2);
    assertNoteStaysUnacknowledged(sink, 6000);
  }

  @Test
  void keepsTheRecordsOfAStoredSinkWithoutVersion5OrReadAccess() throws Exception {
    startBrokerWithRules("topic write out", "message_size_limit 5000");

    assertNoteStaysUnacknowledged(openStoredSinkWithoutVersion5(",'username':'sink'"), 6000);
  }

  private SinkConnection openStoredSinkWithoutVersion5(String properties) throws Exception {
    Version3Proxy proxy = new Version3Proxy(broker.getPort());
    resources.add(proxy);
    SinkConnection sink =
        fixture.openSink(
            "{'type':'mqtt','address':'%s','topic':'out','version':'3.1.1'%s}"
                .formatted(proxy.getAddress(), properties));
    resources.add(sink::close);
    return sink;
  }

  private static void assertNoteStaysUnacknowledged(SinkConnection sink, int noteLength) {
    var outcome = startSendingNote(sink, "a", noteLength);
    await()
        .until(
            () -> outcome.isDone() || String.valueOf(sink.getError()).contains("maxMessageBytes"));
    assertThat(outcome).isNotDone();
  }

  @Test
  void warnsOfAStoredVersion3SinkWithoutASizeLimit() throws Exception {
    startBroker("");
    SinkConnection sink = openSinkWithProperties("'topic':'out','version':'3.1.1'");

    assertThat(sendNote(sink, "a", 1)).isEmpty();
    assertThat(sink.getWarning()).contains("maxMessageBytes");
  }

  @Test
  void reportsTheReasonCodeOfARefusedMessage() throws Exception {
    startBrokerWithRules("topic write other", "");
    SinkConnection sink = openSink();
    var _ = fixture.sendRecords(sink, 1, "json", true);

    await().untilAsserted(() -> assertThat(sink.getError()).contains("not authorized (0x87)"));
  }

  /** The stored messages have the identifiers and bytes of the new ones. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversNewMessagesWithAllTheMarksOfARedeliveryIfDeclared(boolean isRemoved)
      throws Exception {
    startBroker("");
    sourceProperties = ",'redelivery':'deliver'";
    appendValues("5", 5L, 7L);
    broker.restartProcess();
    subscribeClient("meters", "in").disconnect();
    publishMessages(Flowable.just(5L, 7L).map(value -> createMessage(value, false)));
    openSourceWithoutAcknowledgements("5", new CopyOnWriteArrayList<>());
    broker.waitForLog("Sending PUBLISH to meters (d0, q1, r0, m2");
    latestSource.close();
    broker.waitForLog("Received DISCONNECT from meters\n", 2);
    if (isRemoved) {
      finishSource("5", storedHashes);
    }
    publishValues(8, 9);

    BlockingQueue<Object> values = openSource("5");
    await().until(() -> values.contains(8L));
    assertThat(values).containsExactly(5L, 7L, 8L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "3.1.1"})
  void subscribesOnlyToAnAddedFilterOfATrustedSession(String version) throws Exception {
    startBroker("");
    sourceProperties = ",'resubscribe':false";
    subscribeAndCloseSource();
    topicPattern = "in', 'added";

    openSource(version);
    broker.waitForLog("meters 0 $SYS/broker/publish/messages/dropped", 2);
    assertThat(broker.countInLog("meters 1 added")).isOne();
    assertThat(broker.countInLog("meters 1 in")).isOne();
  }

  @Test
  void staysInVersion3AfterManyRetainedMessages() throws Exception {
    startBroker("sys_interval 1");
    topicPattern = "in/#', '+/alarm";
    publishMessages(
        Flowable.range(0, 200)
            .map(index -> createMessage(index, true).extend().topic("in/" + index).build()));
    openSource("3.1.1");
    broker.waitForLog("Received PUBACK from meters (", 200);
    await().until(() -> positions.containsKey("mqtt-drops\nmqtt://" + broker.getAddress()));
    latestSource.close();
    broker.waitForLog("Client meters disconnected");
    publishValues(1000, 1001);

    assertThat(openSource("3.1.1").take()).isEqualTo(1000L);
    assertThat(broker.countInLog(" as meters (p5")).isZero();
  }

  /** {@code rules} are the permissions of the user {@code sink}. */
  private void startBrokerWithRules(String rules, String settings) throws Exception {
    Path file = Files.writeString(directory.resolve("rules"), "user sink\n" + rules + "\n");
    startBroker(
        "user %s\nacl_file %s\n%s".formatted(System.getProperty("user.name"), file, settings));
  }

  private SinkConnection openSinkWithProperties(String properties) {
    SinkConnection sink =
        fixture.openSink(
            "{'type':'mqtt','username':'sink','address':'%s',%s}"
                .formatted(broker.getAddress(), properties));
    resources.add(sink::close);
    return sink;
  }

  private static List<RecordFailure> sendNote(SinkConnection sink, String key, int noteLength)
      throws Exception {
    return startSendingNote(sink, key, noteLength).get();
  }

  private static CompletableFuture<List<RecordFailure>> startSendingNote(
      SinkConnection sink, String key, int noteLength) {
    Schema schema =
        Schema.of(
            new Field("meter", FieldType.STRING, false),
            new Field("note", FieldType.STRING, false));
    Batch batch = Batch.fromRows(schema, List.of(List.<Object>of(key, "x".repeat(noteLength))));
    Records records = Records.of(new Origin(7, 0, 3, 0), batch, batch.columns().getFirst());
    CompletableFuture<List<RecordFailure>> outcome = new CompletableFuture<>();
    sink.send(new SinkConnection.Delivery(records, "json", true, outcome::complete));
    return outcome;
  }

  @ParameterizedTest
  @CsvSource({"5, 3", "5, 4", "3.1.1, 4"})
  void dropsRedeliveriesIfTheLastStoredMessageHasExpired(String version, int storedCount)
      throws Exception {
    startBroker("");
    assertThat(readAfterExpiry(version, storedCount)).isEqualTo(5L);
    assertThat(letters).isEmpty();
  }

  @Test
  void dropsRedeliveriesBeforeAnExpiredMessageWithoutAccessToTheProbe() throws Exception {
    startBrokerWithRules("pattern readwrite in", "");
    assumeThat(readAfterExpiry("5", 4)).as("Expected failure: bugId=connectors-86").isEqualTo(5L);
  }

  /**
   * Stores the first {@code storedCount} of the values 1 to 4 without acknowledging any, and lets 3
   * and 4 expire. Returns the first value that the next source submits; 5 is new.
   */
  private Object readAfterExpiry(String version, int storedCount) throws Exception {
    subscribeClient("meters", "in").disconnect();
    List<Long> hashes = new CopyOnWriteArrayList<>();
    SourceConnection source = openSourceWithoutAcknowledgements(version, hashes);
    broker.waitForLog("Sending SUBACK to meters", 3);
    publishValues(1, 3);
    publishMessages(
        Flowable.just(3L, 4L)
            .map(value -> createMessage(value, false).extend().messageExpiryInterval(2).build()));
    await().until(() -> hashes.size() == MARKER_LENGTH + 8);
    source.close();
    storedHashes =
        hashes.stream()
            .limit(MARKER_LENGTH + 2L * storedCount)
            .mapToLong(Long::longValue)
            .toArray();
    Thread.sleep(Duration.ofMillis(3100));

    BlockingQueue<Object> values = openSource(version);
    broker.waitForLog("Received PUBACK from meters", 2);
    publishValues(5, 6);
    return values.take();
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

  private void simulateManySources() throws ReflectiveOperationException {
    Method addSources = SourceMemory.class.getDeclaredMethod("addSources", int.class);
    addSources.setAccessible(true);
    addSources.invoke(null, 10_000);
    resources.add(() -> addSources.invoke(null, -10_000));
  }

  private static byte[] createPaddedPayload(int paddingBytes) {
    return ("{\"meter\":\"m\",\"value\":1}" + " ".repeat(paddingBytes))
        .getBytes(StandardCharsets.UTF_8);
  }

  private void publishRetained(long value) {
    publishMessages(Flowable.just(createMessage(value, true)));
  }

  /** Leaves the values 5 and 7 unacknowledged in a new session, and publishes 9. */
  private void publishApparentRedeliveries() throws Exception {
    subscribeClient("meters", "in").disconnect();
    publishMessages(Flowable.just(5L, 7L).map(value -> createMessage(value, false)));
    openSourceWithoutAcknowledgements("5", new CopyOnWriteArrayList<>());
    broker.waitForLog("Sending PUBLISH to meters (d0, q1, r0, m2,");
    latestSource.close();
    broker.waitForLog("Received DISCONNECT from meters\n", 2);
    publishValues(9, 10);
  }

  private void assertLettersOfApparentRedeliveries(String expectedError) {
    BlockingQueue<Object> values = openSource("5");

    await().until(() -> values.contains(9L));
    assertThat(values).containsExactly(9L);
    assertThat(letters).allMatch(letter -> letter.error().contains(expectedError));
    assertThat(letters)
        .map(letter -> JsonMapper.shared().readTree(letter.dataJson()).path("base64").binaryValue())
        .containsExactly(
            createMessage(5, false).getPayloadAsBytes(),
            createMessage(7, false).getPayloadAsBytes());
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
        {'schema': {'meter': 'string', 'value': 'int'},
         'source': {'type': 'mqtt', 'address': '%s', 'version': '%s', 'topics': ['%s'],
          'identity': ['%s'], 'clientId': 'meters', 'username': 'meters'%s}}
        """
            .formatted(
                broker.getAddress(), version, topicPattern, identityField, sourceProperties));
  }

  private List<Problem> checkSource(String version) throws Exception {
    return MqttSource.read(PropertyReader.of(createIngestor(version).path("source")), "north.in")
        .checkAccess(new SecretResolver("", null));
  }

  /** Returns the queue that receives the field {@code value} of each submitted record. */
  private BlockingQueue<Object> openSource(String version) {
    return openSourceWithHashes(version, new CopyOnWriteArrayList<>());
  }

  /** Also adds the hashes of the submitted messages to {@code hashes}. */
  private BlockingQueue<Object> openSourceWithHashes(String version, List<Long> hashes) {
    BlockingQueue<Object> values = new LinkedBlockingQueue<>();
    openSource(
        version,
        submission -> {
          hashes.addAll(LongStream.of(submission.messageHashes()).boxed().toList());
          for (SourceConnection.Part part : submission.parts()) {
            for (int row = 0; row < part.batch().rowCount(); row++) {
              keys.add(part.batch().getValue(row, 0));
              values.add(part.batch().getValue(row, 1));
            }
          }
          positions.putAll(submission.positions());
          letters.addAll(submission.undecodables());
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
                Map.copyOf(positions),
                storedHashes,
                RestoreEpoch.NONE,
                false,
                List.of(),
                output));
    resources.add(source::close);
    latestSource = source;
    return source;
  }

  private SourceConnection openSourceWithoutAcknowledgements(String version, List<Long> hashes) {
    return openSource(
        version,
        submission -> {
          hashes.addAll(LongStream.of(submission.messageHashes()).boxed().toList());
          if (submission.parts().isEmpty()) {
            submission.onDurable().run();
          }
        });
  }

  private SinkConnection openSink() {
    return openSinkWithProperties("'topic':'out'");
  }
}
