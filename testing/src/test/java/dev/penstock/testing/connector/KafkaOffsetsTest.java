package dev.penstock.testing.connector;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.connectors.session.DecodeReservation;
import dev.penstock.connectors.session.SourceMemory;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.core.data.Schema;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Where a Kafka source continues. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class KafkaOffsetsTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Field("meter", FieldType.STRING, false), new Field("number", FieldType.INT, false));

  @AutoClose private final KafkaBroker kafka;

  @AutoClose
  private final ConnectorRegistry registry = new ConnectorRegistry(new SecretResolver("", null));

  private int topicCount;
  private int closedSourceCount;
  private String topic;
  private JsonNode ingestor;
  private RestoreEpoch restoreEpoch;
  private List<RestoreGap> restoreGaps;
  private boolean hasRestoredSource;

  /** Runs on the source's thread when it submits records. */
  private volatile Runnable recordListener;

  /** A submission becomes durable when this completes. */
  private volatile CompletableFuture<Boolean> acceptance;

  private volatile boolean isBacklogFull;
  private volatile boolean isHeldBack;

  private final List<String> errors = new CopyOnWriteArrayList<>();

  KafkaOffsetsTest() throws Exception {
    kafka = new KafkaBroker("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");
  }

  /** Creates a topic and a group for one test. */
  @BeforeEach
  void createTopic(TestInfo test) throws Exception {
    topic = test.getTestMethod().orElseThrow().getName() + topicCount++;
    acceptance = CompletableFuture.completedFuture(true);
    isBacklogFull = false;
    isHeldBack = false;
    restoreEpoch = RestoreEpoch.NONE;
    restoreGaps = List.of();
    hasRestoredSource = false;
    errors.clear();
    recordListener = () -> {};
    kafka.createTopic(topic, 1 << 20);
    defineSource(List.of(topic), "earliest");
  }

  private void defineSource(List<String> topics, String start) {
    Map<String, Object> source =
        Map.of(
            "type",
            "kafka",
            "brokers",
            List.of(ExternalServer.HOST + ":" + kafka.plainPort),
            "topics",
            topics,
            "start",
            start,
            "group",
            topic);
    ingestor = JsonMapper.shared().valueToTree(Map.of("source", source));
  }

  @Test
  void skipsWhatAnotherIngestorReadWhileTheSourceWasRemoved() {
    Map<String, Long> firstPositions = new ConcurrentHashMap<>();

    assertThat(readAndFinish("p.first", firstPositions, 0)).containsExactly(0L);
    assertThat(readAndFinish("p.second", new ConcurrentHashMap<>(), 1)).containsExactly(1L);
    assertThat(readAndFinish("p.first", firstPositions, 2)).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsWhatAnotherIngestorReadBeforeTheCut(boolean hasReturnedInOriginal) {
    Map<String, Long> firstPositions = new ConcurrentHashMap<>();
    readAndFinish("p.first", firstPositions, 0);
    readAndFinish("p.second", new ConcurrentHashMap<>(), 1);
    long cutNanos = takeCut();
    if (hasReturnedInOriginal) {
      readAndFinish("p.first", new ConcurrentHashMap<>(firstPositions), 2);
    } else {
      kafka.publishReadings(topic, 2, 3);
    }
    restoreCut(cutNanos);

    assertThat(readAndFinish("p.first", firstPositions, 3)).containsExactly(2L, 3L);
  }

  /** A commit of release 0.4.0 has no events in its metadata. */
  @Test
  void skipsWhatAnIngestorOfAFormerReleaseReadBeforeTheCut() throws Exception {
    Map<String, Long> firstPositions = new ConcurrentHashMap<>();
    readAndFinish("p.first", firstPositions, 0);
    readAndFinish("p.second", new ConcurrentHashMap<>(), 1);
    var offsets = kafka.admin.listConsumerGroupOffsets(topic).partitionsToOffsetAndMetadata().get();
    offsets.replaceAll((_, offset) ->
        new OffsetAndMetadata(
            offset.offset(),
            offset.leaderEpoch(),
            offset.metadata().replaceFirst(" .*", " final")));
    kafka.admin.alterConsumerGroupOffsets(topic, offsets).all().get();
    restoreCut(takeCut());

    List<Object> numbers = readAndFinish("p.first", firstPositions, 2);

    expectFailure("J19", () -> assertThat(numbers).containsExactly(2L));
  }

  @Test
  void skipsWhatAnotherIngestorReadAfterARestore() {
    Map<String, Long> firstPositions = new ConcurrentHashMap<>();
    readAndFinish("p.first", firstPositions, 0);
    restoreCut(takeCut());
    readAndFinish("p.second", new ConcurrentHashMap<>(), 1);

    assertThat(readAndFinish("p.first", firstPositions, 2)).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesOverAGroupFromItsOffsetAtTheCut(boolean isRestored) {
    readAndFinish("p.first", new ConcurrentHashMap<>(), 0);
    long cutNanos = takeCut();
    readAndFinish("p.second", new ConcurrentHashMap<>(), 1);
    List<Object> numbers = new CopyOnWriteArrayList<>();
    kafka.publishReadings(topic, 2, 3);
    SourceConnection unfinished = openSource("p.third", new ConcurrentHashMap<>(), numbers);
    try {
      waitUntil(() -> assertThat(numbers).contains(2L));
    } finally {
      closeSource(unfinished);
    }
    restoreCut(cutNanos);
    hasRestoredSource = isRestored;

    assertThat(readAndFinish("p.second", new ConcurrentHashMap<>(), 3)).containsExactly(1L, 2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesOverTheGroupOfAnUnrelatedClusterIfOneWasRestored(boolean isFormerRestored) {
    restoreCut(takeCut());
    List<RestoreGap> gaps = restoreGaps;
    restoreGaps = isFormerRestored ? gaps : List.of();
    readAndFinish("p.in", new ConcurrentHashMap<>(), 0);
    restoreGaps = isFormerRestored ? List.of() : gaps;

    assertThat(readAndFinish("p.in", new ConcurrentHashMap<>(), 1)).containsExactly(1L);
  }

  @Test
  void ignoresItsOwnFinishThatAClockHasDatedBeforeTheCut() {
    Map<String, Long> positions = new ConcurrentHashMap<>();
    readAndFinish("p.in", positions, 0);
    readAndFinish("p.in", new ConcurrentHashMap<>(positions), 1);
    restoreCut(takeCut());

    assertThat(readAndFinish("p.in", positions, 2)).containsExactly(1L, 2L);
  }

  /** Returns a time in a later millisecond than all events so far. */
  private static long takeCut() {
    long cutMillis = System.currentTimeMillis() + 1;
    waitUntil(() -> assertThat(System.currentTimeMillis()).isGreaterThan(cutMillis));
    return TimeUnit.MILLISECONDS.toNanos(cutMillis);
  }

  private void restoreCut(long cutNanos) {
    restoreEpoch = restoreEpoch.createSuccessor(0);
    restoreGaps = List.of(new RestoreGap(cutNanos, takeCut(), "original"));
  }

  @Test
  void continuesAfterTheTopicHasGainedAnIdAndAfterTheBrokerHasLostItsTail() throws Exception {
    Map<String, Long> positions = new ConcurrentHashMap<>();
    assertThat(readAndFinish("p.in", positions, 0)).containsExactly(0L);
    Map<String, Long> oldPositions = new ConcurrentHashMap<>();
    positions.forEach((name, value) ->
        oldPositions.put(name.replaceFirst(topic + "/[^/]+", topic + "/" + Uuid.ZERO_UUID), value));
    kafka.admin.deleteConsumerGroups(List.of(topic)).all().get();
    Path segment = kafka.directory.resolve("data/" + topic + "-0/00000000000000000000.log");
    long survivingBytes = Files.size(segment);

    assertThat(readAndFinish("p.in", oldPositions, 1)).containsExactly(1L);
    assertThat(oldPositions).containsOnlyKeys(positions.keySet());
    assertThat(errors).isEmpty();

    kafka.stop();
    try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      file.truncate(survivingBytes);
    }
    kafka.start();
    kafka.publishReadings(topic, 2, 4);

    assertThat(readAndFinish("p.in", oldPositions, 4)).containsExactly(2L, 3L, 4L);
    assertThat(errors).singleElement().asString().contains("expectedOffset=2, nextOffset=1");
  }

  /** A commit that is in flight during the deletion leaves such an offset in the new topic. */
  @Test
  void readsATopicWhoseGroupHasTheOffsetAndEpochOfAFormerTopic() throws Exception {
    String formerName = "kafka/" + topic + "/" + Uuid.randomUuid() + "/0";
    var offset = new OffsetAndMetadata(17, Optional.of(2), formerName);
    kafka
        .admin
        .alterConsumerGroupOffsets(topic, Map.of(new TopicPartition(topic, 0), offset))
        .all()
        .get();

    assertThat(readAndFinish("p.in", new ConcurrentHashMap<>(Map.of(formerName, 17L)), 0))
        .containsExactly(0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsARecreatedTopicFromTheStartAndReportsItOnce(boolean isRunning) throws Exception {
    Map<String, Long> positions = new ConcurrentHashMap<>();
    List<Object> numbers = new CopyOnWriteArrayList<>();
    kafka.publishReadings(topic, 0, 10);
    SourceConnection source = openSource("p.in", positions, numbers);
    try {
      waitUntil(() -> assertThat(numbers).hasSize(10));
      if (!isRunning) {
        closeSource(source);
      }
      kafka.deleteTopic(topic);
      kafka.createTopic(topic, 1 << 20);
      kafka.publishReadings(topic, 10, 1000);
      if (!isRunning) {
        source = openSource("p.in", positions, numbers);
      }
      waitUntil(() -> assertThat(numbers).contains(999L));
    } finally {
      closeSource(source);
    }

    assertThat(numbers).containsExactlyElementsOf(LongStream.range(0, 1000).boxed().toList());
    assertThat(readAndFinish("p.in", positions, 1000)).containsExactly(1000L);
    assertThat(errors).singleElement().asString().contains("created again");
  }

  /** The source is blocked during the change, so its next fetch precedes its next discovery. */
  @Test
  void appendsNothingOfARecreatedTopicUnderTheFormerTopicId() throws Exception {
    CompletableFuture<Boolean> isBlocked = new CompletableFuture<>();
    CompletableFuture<Boolean> isRecreated = new CompletableFuture<>();
    recordListener =
        () -> {
          isBlocked.complete(true);
          isRecreated.join();
        };
    List<Object> numbers = new CopyOnWriteArrayList<>();
    kafka.publishReadings(topic, 0, 1);
    SourceConnection source = openSource("p.in", new ConcurrentHashMap<>(), numbers);
    try {
      assertThat(isBlocked).succeedsWithin(ExternalServer.TIMEOUT);
      kafka.deleteTopic(topic);
      kafka.createTopic(topic, 1 << 20);
      kafka.publishReadings(topic, 1, 3);
      isRecreated.complete(true);
      waitUntil(() -> assertThat(numbers).contains(1L, 2L));
    } finally {
      isRecreated.complete(true);
      closeSource(source);
    }

    assertThat(numbers).containsExactly(0L, 1L, 2L);
  }

  @Test
  void reportsATopicOfANewClusterAtTheSameAddress() throws Exception {
    Map<String, Long> positions = new ConcurrentHashMap<>();
    readAndFinish("p.in", positions, 0);
    String clusterId = kafka.admin.describeCluster().clusterId().get();
    Map<String, Long> formerPositions = new ConcurrentHashMap<>();
    positions.forEach((name, value) -> formerPositions.put(name.replace(clusterId, "old"), value));
    kafka.deleteTopic(topic);
    kafka.createTopic(topic, 1 << 20);

    assertThat(readAndFinish("p.in", formerPositions, 1)).containsExactly(1L);
    assertThat(errors).singleElement().asString().contains("created again");
  }

  @Test
  void readsItsOtherTopicsWhileOneIsMissingAndNamesIt() throws Exception {
    String missingTopic = topic + "-missing";
    defineSource(List.of(topic, missingTopic), "earliest");
    kafka.publishReadings(topic, 0, 1);
    List<Object> numbers = new CopyOnWriteArrayList<>();
    SourceConnection source = openSource("p.in", new ConcurrentHashMap<>(), numbers);
    try {
      waitUntil(() -> assertThat(numbers).as(source::getError).containsExactly(0L));
      waitUntil(() -> assertThat(source.getWarning()).contains(missingTopic));
      kafka.createTopic(missingTopic, 1 << 20);
      kafka.publishReadings(missingTopic, 1, 2);
      waitUntil(() -> assertThat(numbers).containsExactly(0L, 1L));
    } finally {
      closeSource(source);
    }
  }

  /** An epoch above the broker's is what a source stores before it reaches a former leader. */
  @Test
  void waitsForABrokerWhoseLeaderEpochIsStale() {
    Map<String, Long> positions = new ConcurrentHashMap<>();
    assertThat(readAndFinish("p.in", positions, 0)).containsExactly(0L);
    positions.replaceAll((name, value) -> name.startsWith("kafka-epoch/") ? value + 1 : value);
    List<Object> numbers = new CopyOnWriteArrayList<>();
    SourceConnection source = openSource("p.in", positions, numbers);
    try {
      waitUntil(() ->
          assertThat(!numbers.isEmpty() || String.valueOf(source.getError()).contains("stale"))
              .isTrue());
    } finally {
      closeSource(source);
    }
    assertThat(numbers).isEmpty();
    assertThat(errors).isEmpty();
  }

  @Test
  void readsAPartitionThatWasAddedWhileASourceWithStartLatestWasRemoved() throws Exception {
    readAndFinish("p.in", new ConcurrentHashMap<>(), 0);
    kafka.admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(4))).all().get();
    try (var producer = new KafkaProducer<byte[], byte[]>(kafka.createProducerConfig())) {
      producer.send(new ProducerRecord<>(topic, 3, null, ExternalServer.encodeReading(1))).get();
    }
    defineSource(List.of(topic), "latest");
    List<Object> numbers = new CopyOnWriteArrayList<>();
    SourceConnection source = openSource("p.in", new ConcurrentHashMap<>(), numbers);
    try {
      waitUntil(() -> assertThat(numbers).containsExactly(1L));
    } finally {
      closeSource(source);
    }
  }

  @Test
  void continuesInATopicThatLeftTheDefinitionBeforeTheRemoval() throws Exception {
    List<String> topics = List.of(topic, topic + "-other");
    kafka.createTopic(topics.getLast(), 1 << 20);
    Map<String, Long> positions = new ConcurrentHashMap<>();
    defineSource(topics, "earliest");
    readAndFinish("p.in", positions, 0);
    // These are the group's offsets while the source runs.
    var offsets = kafka.admin.listConsumerGroupOffsets(topic).partitionsToOffsetAndMetadata().get();
    offsets.replaceAll((_, offset) ->
        new OffsetAndMetadata(
            offset.offset(), offset.leaderEpoch(), offset.metadata().replaceFirst(" .*final", "")));
    kafka.admin.alterConsumerGroupOffsets(topic, offsets).all().get();
    defineSource(List.of(topic), "earliest");
    readAndFinish("p.in", positions, 1);

    defineSource(topics, "earliest");
    assertThat(readAndFinish("p.in", new ConcurrentHashMap<>(), 2)).containsExactly(2L);
  }

  @Test
  void continuesInAClusterThatLeftTheDefinitionBeforeTheRemoval() throws Exception {
    moveAndRemoveSource(false);
    assertThat(readAndFinish("p.in", new ConcurrentHashMap<>(), 1)).containsExactly(1L);
  }

  @Test
  void continuesInAFormerClusterThatWasDownAtTheRemoval() throws Exception {
    moveAndRemoveSource(true);
    kafka.publishReadings(topic, 1, 2);
    List<Object> numbers = new CopyOnWriteArrayList<>();
    SourceConnection source = openSource("p.in", new ConcurrentHashMap<>(), numbers);
    waitUntil(() -> assertThat(numbers).containsExactly(1L));
    closeSource(source);
  }

  @Test
  void commitsNothingToAGroupThatTheIngestorHasLeftEarlier() throws Exception {
    assertFormerGroupIsUnchanged(false);
  }

  @Test
  void commitsNothingToAFormerGroupWhoseNameIsReusedOnAnotherCluster() throws Exception {
    assertFormerGroupIsUnchanged(true);
  }

  private void assertFormerGroupIsUnchanged(boolean reusesNameOnAnotherCluster) throws Exception {
    Map<String, Long> firstPositions = new ConcurrentHashMap<>();
    Map<String, Long> secondPositions = new ConcurrentHashMap<>();
    readAndFinish("p.first", firstPositions, 0);
    kafka.publishReadings(topic, 1, 2);
    List<Object> numbers = new CopyOnWriteArrayList<>();
    SourceConnection second = openSource("p.second", secondPositions, numbers);
    waitUntil(() -> assertThat(numbers).containsExactly(1L));
    closeSource(second);

    ingestor.path("source").asObject().put("group", topic + "-next");
    readAndFinish("p.first", firstPositions, 2);

    ingestor.path("source").asObject().put("group", topic);
    if (reusesNameOnAnotherCluster) {
      finishOnAnotherCluster(firstPositions, false);
    }
    assertThat(readAndFinish("p.second", secondPositions, 3)).containsExactly(2L, 3L);
  }

  /** Reads the reading 0, and then finishes the source with the brokers of another cluster. */
  private void moveAndRemoveSource(boolean stopsFormerCluster) throws Exception {
    Map<String, Long> positions = new ConcurrentHashMap<>();
    kafka.publishReadings(topic, 0, 1);
    List<Object> numbers = new CopyOnWriteArrayList<>();
    SourceConnection source = openSource("p.in", positions, numbers);
    waitUntil(() -> assertThat(numbers).contains(0L));
    closeSource(source);
    finishOnAnotherCluster(positions, stopsFormerCluster);
  }

  private void finishOnAnotherCluster(Map<String, Long> positions, boolean stopsFormerCluster)
      throws Exception {
    try (KafkaBroker other =
        new KafkaBroker("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC")) {
      other.createTopic(topic, 1 << 20);
      if (stopsFormerCluster) {
        kafka.stop();
      }
      var moved = ingestor.path("source").asObject().deepCopy();
      moved.putArray("brokers").add((String) other.createProducerConfig().get("bootstrap.servers"));
      AtomicBoolean isFinished = new AtomicBoolean();
      SourceConnection removal =
          registry.finishSource(
              new SourceConnection.FinalState(
                  "p.in",
                  moved.objectNode().set("source", moved),
                  positions,
                  new long[0],
                  List.of(),
                  CompletableFuture::completedFuture),
              () -> isFinished.set(true));
      if (stopsFormerCluster) {
        waitUntil(() -> assertThat(isFinished.get() || removal.getError() != null).isTrue());
        kafka.start();
      }
      waitUntil(() -> assertThat(isFinished).isTrue());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd", "lz4", "snappy"})
  void truncatesAMessageWhileItIsDecompressed(String compression) throws Exception {
    int sizeBytes = compression.equals("snappy") ? 10_000_000 : 150_000_000;
    Map<String, Object> config = kafka.createProducerConfig();
    config.putAll(
        Map.of(
            "compression.type",
            compression,
            "max.request.size",
            1 << 28,
            "buffer.memory",
            1 << 28));
    try (var producer = new KafkaProducer<byte[], byte[]>(config)) {
      producer.send(new ProducerRecord<>(topic, 0, null, new byte[sizeBytes])).get();
      producer
          .send(new ProducerRecord<>(topic, 0, new byte[2 << 20], ExternalServer.encodeReading(0)))
          .get();
    }
    AtomicLong allocatedBytes = new AtomicLong();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    recordListener =
        () -> allocatedBytes.compareAndSet(0, threads.getCurrentThreadAllocatedBytes());

    assertThat(readAndFinish("p.in", new ConcurrentHashMap<>(), 400)).containsExactly(0L, 400L);
    assertThat(errors).singleElement().asString().contains("too large: sizeBytes=" + sizeBytes);
    assertThat(allocatedBytes.get()).isBetween(1L, 300_000_000L);
  }

  /** The ingestor stalls before the large messages arrive, and again after the first of them. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip"})
  void holdsLargeMessagesAmongManySourcesOnlyWhileTheIngestorAcceptsRecords(String compression)
      throws Exception {
    topic += "-large";
    kafka.createTopic(topic, 8 << 20);
    defineSource(List.of(topic), "earliest");
    addSources(10_000);
    Map<String, Object> config = kafka.createProducerConfig();
    config.putAll(Map.of("compression.type", compression, "max.request.size", 8 << 20));
    List<Object> numbers = new CopyOnWriteArrayList<>();
    AtomicReference<Thread> sessionThread = new AtomicReference<>();
    CompletableFuture<Boolean> firstStall = new CompletableFuture<>();
    CompletableFuture<Boolean> secondStall = new CompletableFuture<>();
    SourceConnection source = openSource("p.in", new ConcurrentHashMap<>(), numbers);
    try (var producer = new KafkaProducer<byte[], byte[]>(config)) {
      producer.send(createPaddedMessage(0, 100)).get();
      // An idle source submits nothing after this commit.
      waitUntil(() ->
          assertThat(
                  kafka
                      .admin
                      .listConsumerGroupOffsets(topic)
                      .partitionsToOffsetAndMetadata()
                      .get()
                      .values())
              .anyMatch(offset -> offset.offset() == 1));
      acceptance = firstStall;
      for (int number = 1; number <= 3; number++) {
        producer.send(createPaddedMessage(number, 2_000_000)).get();
      }
      waitUntil(() -> assertThat(firstStall.getNumberOfDependents()).isPositive());
      assertThat(numbers).containsExactly(0L);

      recordListener =
          () -> {
            sessionThread.compareAndSet(null, Thread.currentThread());
            acceptance = secondStall;
          };
      firstStall.complete(true);
      waitUntil(
          () -> assertThat(sessionThread.get()).isNotNull().matches(thread -> !thread.isAlive()));
      assertThat(numbers).containsExactly(0L, 1L);
      assertThat(source.getError()).isNull();

      secondStall.complete(true);
      waitUntil(() -> assertThat(numbers).containsExactly(0L, 1L, 2L, 3L));
      assertThat(errors).isEmpty();
    } finally {
      closeSource(source);
      addSources(-10_000);
    }
  }

  /** Other sources hold all but 2 MiB of the pool. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip"})
  void reservesTwoMebibytesForABatchWithinTheDefaultLimit(String compression) throws Exception {
    Map<String, Object> config = kafka.createProducerConfig();
    config.put("compression.type", compression);
    Semaphore pool = getReceptionPool();
    int heldKib = pool.availablePermits() - 2048;
    pool.acquire(heldKib);
    addSources(10_000);
    try (var producer = new KafkaProducer<byte[], byte[]>(config)) {
      producer.send(createPaddedMessage(0, 950_000)).get();
      assertThat(readAndFinish("p.in", new ConcurrentHashMap<>(), 1)).containsExactly(0L, 1L);
    } finally {
      addSources(-10_000);
      pool.release(heldKib);
    }
  }

  @Test
  void holdsNoSharedMemoryAfterALargeBatchFillsTheBacklog() throws Exception {
    Map<String, Object> config = kafka.createProducerConfig();
    config.putAll(
        Map.of(
            "compression.type",
            "gzip",
            "batch.size",
            8 << 20,
            "max.request.size",
            8 << 20,
            "linger.ms",
            20_000));
    try (var producer = new KafkaProducer<byte[], byte[]>(config)) {
      for (int number = 0; number < 6; number++) {
        var _ = producer.send(createPaddedMessage(number, 950_000));
      }
    }
    Semaphore pool = getReceptionPool();
    int freeKib = pool.availablePermits();
    recordListener = () -> isBacklogFull = true;
    List<Object> numbers = new CopyOnWriteArrayList<>();
    addSources(10_000);
    SourceConnection source = openSource("p.in", new ConcurrentHashMap<>(), numbers);
    try {
      waitUntil(() -> assertThat(numbers).containsExactly(0L, 1L, 2L, 3L, 4L, 5L));
      waitUntil(() -> assertThat(pool.availablePermits()).isGreaterThanOrEqualTo(freeKib));

      try (var producer = new KafkaProducer<byte[], byte[]>(config)) {
        var _ = producer.send(createPaddedMessage(6, 950_000));
      }
      waitUntil(() -> assertThat(isHeldBack).isTrue());
      assertThat(numbers).hasSize(6);
    } finally {
      closeSource(source);
      addSources(-10_000);
    }
  }

  /** The other holders stand for sources whose other partitions are full or unavailable. */
  @Test
  void reservesALargePayloadWhileStalledSourcesHoldTheirs() throws Exception {
    List<Runnable> releases = new ArrayList<>();
    addSources(10_000);
    try {
      while (getReceptionPool().availablePermits() >= 16 << 10) {
        releases.add(DecodeReservation.reservePayload(8 << 20));
      }
      long startNanos = System.nanoTime();
      releases.add(DecodeReservation.reservePayload(8 << 20));
      Duration delay = Duration.ofNanos(System.nanoTime() - startNanos);
      expectFailure("connectors-121", () -> assertThat(delay).isLessThan(Duration.ofMillis(250)));
    } finally {
      addSources(-10_000);
      releases.forEach(Runnable::run);
    }
  }

  private static Semaphore getReceptionPool() throws ReflectiveOperationException {
    var field = DecodeReservation.class.getDeclaredField("FREE_RECEPTION_KIB");
    field.setAccessible(true);
    return (Semaphore) field.get(null);
  }

  static void addSources(int deltaCount) throws ReflectiveOperationException {
    Method method = SourceMemory.class.getDeclaredMethod("addSources", int.class);
    method.setAccessible(true);
    method.invoke(null, deltaCount);
  }

  private ProducerRecord<byte[], byte[]> createPaddedMessage(int number, int sizeBytes) {
    byte[] message = new byte[sizeBytes];
    Arrays.fill(message, (byte) ' ');
    ByteBuffer.wrap(message).put(ExternalServer.encodeReading(number));
    return new ProducerRecord<>(topic, 0, null, message);
  }

  @Test
  void startsWhileAPartitionHasNoLeaderAndReadsItLater() throws Exception {
    Map<String, Long> positions = new ConcurrentHashMap<>();
    readAndFinish("p.in", positions, 0); // Creates the group's partition on broker 1.
    String offlineTopic = topic + "-offline";
    defineSource(List.of(topic, offlineTopic), "earliest");
    Process second = kafka.startSecondBroker();
    try {
      waitUntil(() -> assertThat(kafka.admin.describeCluster().nodes().get()).hasSize(2));
      kafka
          .admin
          .createTopics(List.of(new NewTopic(offlineTopic, Map.of(0, List.of(2)))))
          .all()
          .get();
      kafka.publishReadings(offlineTopic, 2, 3);
      second.destroy();
      second.waitFor();
      waitUntil(() -> assertThat(kafka.admin.describeCluster().nodes().get()).hasSize(1));
      kafka.publishReadings(topic, 1, 2);
      List<Object> numbers = new CopyOnWriteArrayList<>();
      SourceConnection source = openSource("p.in", positions, numbers);
      try {
        waitUntil(() -> assertThat(numbers).as(source::getError).containsExactly(1L));
        assertThat(source.getWarning()).contains(offlineTopic + "-0");
        second = kafka.startSecondBroker();
        waitUntil(() -> assertThat(numbers).containsExactly(1L, 2L));
      } finally {
        closeSource(source);
      }
    } finally {
      second.destroyForcibly().waitFor();
      kafka.admin.unregisterBroker(2).all().get();
    }
  }

  @Test
  void storesTheEndOfANewTopicAtMaxBacklog() {
    kafka.publishReadings(topic, 0, 5);
    defineSource(List.of(topic), "latest");
    isBacklogFull = true;
    Map<String, Long> positions = new ConcurrentHashMap<>();
    SourceConnection source = openSource("p.in", positions, List.of());
    try {
      waitUntil(() -> assertThat(positions).containsValue(5L));
    } finally {
      closeSource(source);
    }
  }

  @Test
  void keepsTheOffsetsOfAnotherClustersTopic() {
    String otherName = "kafka/" + topic + "/" + Uuid.randomUuid() + "/0";
    Map<String, Long> positions = new ConcurrentHashMap<>(Map.of(otherName, 7L));
    assertThat(readAndFinish("p.in", positions, 0)).containsExactly(0L);
    assertThat(positions).containsEntry(otherName, 7L);
  }

  /** All messages arrive in one fetch. A source decompresses a poll before it submits any of it. */
  @Test
  void decompressesABacklogInBoundedPolls() {
    Map<String, Object> config = kafka.createProducerConfig();
    config.put("compression.type", "gzip");
    try (var producer = new KafkaProducer<byte[], byte[]>(config)) {
      for (int number = 0; number < 400; number++) {
        var _ = producer.send(createPaddedMessage(number, 500_000));
      }
    }
    AtomicLong allocatedBytes = new AtomicLong();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    recordListener =
        () -> allocatedBytes.compareAndSet(0, threads.getCurrentThreadAllocatedBytes());

    assertThat(readAndFinish("p.in", new ConcurrentHashMap<>(), 400))
        .containsExactlyElementsOf(LongStream.rangeClosed(0, 400).boxed().toList());
    assertThat(allocatedBytes.get()).isBetween(1L, 200_000_000L);
  }

  @Test
  void checksASinksTopicAgainWhileItWrites() throws Exception {
    Map<String, Object> definition =
        Map.of("type", "kafka", "brokers", ingestor.at("/source/brokers"), "topic", topic);
    SinkConnection sink = registry.openSink("p.out", JsonMapper.shared().valueToTree(definition));
    try {
      deliverRecords(sink);
      setConfig(new ConfigResource(ConfigResource.Type.TOPIC, topic), "cleanup.policy", "compact");
      waitUntil(() -> {
        deliverRecords(sink);
        assertThat(sink.getWarning()).contains("is compacted");
      });
    } finally {
      sink.close();
    }
  }

  @Test
  void confirmsNothingOnceASinksTopicIsUnsafe() throws Exception {
    String replicatedTopic = topic + "-replicated";
    Map<String, Object> definition =
        Map.of(
            "type", "kafka", "brokers", ingestor.at("/source/brokers"), "topic", replicatedTopic);
    Process second = kafka.startSecondBroker();
    SinkConnection sink = registry.openSink("p.out", JsonMapper.shared().valueToTree(definition));
    try {
      waitUntil(() -> assertThat(kafka.admin.describeCluster().nodes().get()).hasSize(2));
      String setting = "min.insync.replicas";
      NewTopic replicated =
          new NewTopic(replicatedTopic, Map.of(0, List.of(1, 2))).configs(Map.of(setting, "2"));
      kafka.admin.createTopics(List.of(replicated)).all().get();
      deliverRecords(sink);
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, replicatedTopic);
      setConfig(resource, setting, "1");
      // A broker applies edits in order, and answers only for its own configuration.
      for (String brokerId : List.of("1", "2")) {
        var broker = new ConfigResource(ConfigResource.Type.BROKER, brokerId);
        setConfig(broker, "log.cleaner.backoff.ms", "15001");
        waitUntil(() ->
            assertThat(
                    kafka
                        .admin
                        .describeConfigs(List.of(broker))
                        .all()
                        .get()
                        .get(broker)
                        .get("log.cleaner.backoff.ms")
                        .value())
                .isEqualTo("15001"));
      }

      CompletableFuture<List<RecordFailure>> outcome = sendRecords(sink);

      waitUntil(() -> assertThat(outcome.isDone() || sink.getError() != null).isTrue());
      assertThat(outcome).isNotDone();
      assertThat(sink.getError()).contains("min.insync.replicas=1");

      setConfig(resource, setting, "2");
      assertThat(outcome.get()).isEmpty();
    } finally {
      sink.close();
      second.destroyForcibly().waitFor();
      kafka.admin.unregisterBroker(2).all().get();
    }
  }

  private void setConfig(ConfigResource resource, String name, String value) throws Exception {
    var edit = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    kafka.admin.incrementalAlterConfigs(Map.of(resource, List.of(edit))).all().get();
  }

  @Test
  void deliversBeforeTheTimeoutToATopicThatIsCreatedAgainWithFewerPartitions() throws Exception {
    Map<String, Object> definition =
        Map.of(
            "type",
            "kafka",
            "brokers",
            ingestor.at("/source/brokers"),
            "topic",
            topic,
            "timeout",
            "1h");
    SinkConnection sink = registry.openSink("p.out", JsonMapper.shared().valueToTree(definition));
    try {
      deliverRecords(sink);
      kafka.deleteTopic(topic);
      kafka.admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all().get();
      deliverRecords(sink);
    } finally {
      sink.close();
    }
  }

  @Test
  void warnsOfAnOpenTransactionThatWithholdsMessages() throws Exception {
    Map<String, Object> config = kafka.createProducerConfig();
    config.put("transactional.id", topic);
    config.put("transaction.timeout.ms", 900_000);
    List<Object> numbers = new CopyOnWriteArrayList<>();
    SourceConnection source = openSource("p.in", new ConcurrentHashMap<>(), numbers);
    try (KafkaProducer<byte[], byte[]> producer = new KafkaProducer<>(config)) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(createPaddedMessage(0, 100)).get();
      waitUntil(() -> assertThat(source.getWarning()).contains("open transaction", topic + "-0"));
      producer.commitTransaction();
      waitUntil(() -> assertThat(numbers).containsExactly(0L));
    } finally {
      closeSource(source);
    }
  }

  private static void deliverRecords(SinkConnection sink) throws Exception {
    assertThat(sendRecords(sink)).succeedsWithin(ExternalServer.TIMEOUT).isEqualTo(List.of());
  }

  private static CompletableFuture<List<RecordFailure>> sendRecords(SinkConnection sink)
      throws Exception {
    CompletableFuture<List<RecordFailure>> outcome = new CompletableFuture<>();
    sink.send(
        new SinkConnection.Delivery(
            ConnectorBenchmark.createRecords(1000).getFirst(), "json", false, outcome::complete));
    return outcome;
  }

  /** Publishes the reading {@code number}, and returns the numbers that a source reads up to it. */
  private List<Object> readAndFinish(String nodeId, Map<String, Long> positions, int number) {
    kafka.publishReadings(topic, number, number + 1);
    List<Object> numbers = new CopyOnWriteArrayList<>();
    SourceConnection source = openSource(nodeId, positions, numbers);
    try {
      waitUntil(() -> assertThat(numbers).as(source::getError).contains((long) number));
    } finally {
      closeSource(source);
    }
    AtomicBoolean isFinished = new AtomicBoolean();
    registry.finishSource(
        new SourceConnection.FinalState(
            nodeId,
            ingestor,
            positions,
            new long[0],
            restoreGaps,
            CompletableFuture::completedFuture),
        () -> isFinished.set(true));
    waitUntil(() -> assertThat(isFinished).isTrue());
    return numbers;
  }

  /** Like the engine, it ignores what the source submits afterwards. */
  private synchronized void closeSource(SourceConnection source) {
    closedSourceCount++;
    source.close();
  }

  private synchronized SourceConnection openSource(
      String nodeId, Map<String, Long> positions, List<Object> numbers) {
    int generation = closedSourceCount;
    return registry.openSource(
        new SourceConnection.Context(
            nodeId,
            ingestor,
            SCHEMA,
            "meter",
            1,
            Map.copyOf(positions),
            new long[0],
            restoreEpoch,
            hasRestoredSource,
            restoreGaps,
            submission -> applySubmission(generation, submission, positions, numbers)));
  }

  private synchronized void applySubmission(
      int generation,
      SourceConnection.Submission submission,
      Map<String, Long> positions,
      List<Object> numbers) {
    isHeldBack |= generation == closedSourceCount && isBacklogFull && !submission.ignoresBacklog();
    if (generation != closedSourceCount || isHeldBack) {
      return;
    }
    positions.putAll(submission.positions());
    positions.values().removeIf(value -> value < 0);
    submission.undecodables().forEach(letter -> errors.add(letter.error()));
    for (SourceConnection.Part part : submission.parts()) {
      recordListener.run();
      for (int row = 0; row < part.batch().rowCount(); row++) {
        numbers.add(part.batch().getValue(row, 1));
      }
    }
    var _ = acceptance.thenRun(submission.onDurable());
  }
}
