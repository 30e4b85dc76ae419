package dev.penstock.connectors.kafka;

import dev.penstock.connectors.session.SessionThread;
import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.connectors.session.SourceWriter;
import dev.penstock.core.connector.SourceConnection;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.Deserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads every partition of the source's topics, without joining the group. The offsets in the
 * ingestor's log decide where it resumes; the group's offsets follow them, for monitoring and for
 * an ingestor that has none, which accepts them only if they are marked as final. Confined to the
 * session thread.
 */
final class KafkaReader implements SessionThread.Body {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaReader.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(SessionThread.POLL_MILLIS);
  private static final long COMMIT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long DISCOVERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int REQUEST_TIMEOUT_MILLIS = 10_000;
  private static final int MIN_OVERLAP_MESSAGE_COUNT = 256;
  private static final String POSITION_PREFIX = "kafka/";

  /** Ends the metadata of a group offset that its ingestor will not read beyond. */
  private static final String FINAL_SUFFIX = " final";

  private static final byte[] NO_BYTES = {};

  private final KafkaSource settings;
  private final SourceWriter<ConsumerRecord<byte[], byte[]>> writer;

  /** The next offset to read, as submitted, by position name. */
  private final Map<String, Long> submittedOffsets;

  /** Written on the event loop. */
  private final Map<String, Long> durableOffsets = new ConcurrentHashMap<>();

  /** When the latest durable submission was made, at which time this server was the primary. */
  private volatile long confirmedNanos = System.nanoTime() - COMMIT_INTERVAL_NANOS;

  private final MetadataObserver metadata = new MetadataObserver();

  KafkaReader(KafkaSource settings, SourceConnection.Context context) {
    this.settings = settings;
    submittedOffsets = new HashMap<>(context.positions());
    writer =
        new SourceWriter<>(
            context,
            List.of(),
            message -> Objects.requireNonNullElse(message.value(), NO_BYTES),
            message -> message.topic() + "/" + message.partition() + "@" + message.offset());
  }

  @Override
  public void runSession(Session session) throws Exception {
    writer.startConnection();
    Properties config = createConfig(settings, session);
    Admin admin = Admin.create(config);
    try {
      KafkaConsumer<byte[], byte[]> consumer = createConsumer(config);
      try (ExecutorService poller = session.createHelper()) {
        new Assignment(session, admin, consumer, poller).readTopics();
      } finally {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
      }
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  static void commitFinalOffsets(
      KafkaSource settings, SourceConnection.FinalState state, Session session) throws Exception {
    if (state.positions().isEmpty()) {
      return;
    }
    Admin admin = Admin.create(createConfig(settings, session));
    try {
      Map<String, TopicDescription> topics = new HashMap<>();
      for (var topic : admin.describeTopics(settings.topics()).topicNameValues().entrySet()) {
        try {
          topics.put(topic.getKey(), session.waitFor(topic.getValue()));
        } catch (ExecutionException e) {
          // Kafka deletes a group's offsets with their topic.
          if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
            throw e;
          }
        }
      }
      var offsets = createGroupOffsets(namePositions(topics), state.positions(), FINAL_SUFFIX);
      if (!offsets.isEmpty()) {
        session.waitFor(admin.alterConsumerGroupOffsets(settings.group(), offsets).all());
      }
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  private static Properties createConfig(KafkaSource settings, Session session) {
    Properties config = settings.cluster().createClientConfig(session.getPassword());
    config.put("request.timeout.ms", REQUEST_TIMEOUT_MILLIS);
    config.put("default.api.timeout.ms", REQUEST_TIMEOUT_MILLIS);
    return config;
  }

  /** A position's name has the topic's id, so a topic that is created again starts anew. */
  private static Map<TopicPartition, String> namePositions(Map<String, TopicDescription> topics) {
    Map<TopicPartition, String> names = new HashMap<>();
    for (TopicDescription topic : topics.values()) {
      for (var partition : topic.partitions()) {
        names.put(
            new TopicPartition(topic.name(), partition.partition()),
            POSITION_PREFIX + topic.name() + "/" + topic.topicId() + "/" + partition.partition());
      }
    }
    return names;
  }

  private static Map<TopicPartition, OffsetAndMetadata> createGroupOffsets(
      Map<TopicPartition, String> names, Map<String, Long> positions, String suffix) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    names.forEach((partition, name) -> {
      Long offset = positions.get(name);
      if (offset != null) {
        offsets.put(partition, new OffsetAndMetadata(offset, name + suffix));
      }
    });
    return offsets;
  }

  private KafkaConsumer<byte[], byte[]> createConsumer(Properties config) {
    config.put("group.id", settings.group());
    config.put("enable.auto.commit", false);
    config.put("auto.offset.reset", "none");
    config.put("allow.auto.create.topics", false);
    config.put("isolation.level", "read_committed");
    config.put("max.poll.records", 8192);
    config.put("fetch.max.bytes", 8 << 20);
    config.put("receive.buffer.bytes", -1);
    return new KafkaConsumer<>(config, metadata, new ByteArrayDeserializer());
  }

  /** The consumer reports its metadata updates only to plugins, such as this key deserializer. */
  private static final class MetadataObserver
      implements Deserializer<byte[]>, ClusterResourceListener {
    final AtomicBoolean isUpdated = new AtomicBoolean();

    @Override
    public void onUpdate(ClusterResource cluster) {
      isUpdated.set(true);
    }

    @Override
    public byte[] deserialize(String topic, byte[] key) {
      return NO_BYTES;
    }

    /** Keys are not used, so this avoids their copy. */
    @Override
    public byte[] deserialize(String topic, Headers headers, ByteBuffer key) {
      return NO_BYTES;
    }
  }

  /** One session's clients and partitions. */
  private final class Assignment {
    private final Session session;
    private final Admin admin;
    private final Executor poller;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private Map<TopicPartition, String> positionNames = Map.of();
    private Map<TopicPartition, OffsetAndMetadata> committed = Map.of();

    Assignment(
        Session session, Admin admin, KafkaConsumer<byte[], byte[]> consumer, Executor poller) {
      this.poller = poller;
      this.session = session;
      this.admin = admin;
      this.consumer = consumer;
    }

    void readTopics() throws Exception {
      Future<Map<String, TopicDescription>> discovery = null;
      assignPartitions(session.waitFor(describeTopics()));
      long discoveryNanos = System.nanoTime();
      long commitNanos = discoveryNanos;
      while (true) {
        session.checkCurrent();
        try {
          readMessages();
        } catch (OffsetOutOfRangeException e) {
          resetOffsets(e);
        }
        long nowNanos = System.nanoTime();
        if (nowNanos - commitNanos > COMMIT_INTERVAL_NANOS && tryCommitOffsets()) {
          commitNanos = nowNanos;
        }
        // An unreachable broker fails no poll, so discovery is also the health check.
        if (discovery != null && discovery.isDone()) {
          assignPartitions(discovery.get());
          discovery = null;
          discoveryNanos = nowNanos;
        } else if (discovery == null && nowNanos - discoveryNanos > DISCOVERY_INTERVAL_NANOS) {
          session.startWait("describing the topics " + settings.topics());
          discovery = describeTopics();
        }
      }
    }

    /**
     * Under load, the helper thread has the consumer, and stays two polls ahead of the decoding.
     */
    private void readMessages() throws Exception {
      ConsumerRecords<byte[], byte[]> polled = consumer.poll(POLL_TIMEOUT);
      if (polled.count() >= MIN_OVERLAP_MESSAGE_COUNT) {
        long startNanos = System.nanoTime();
        var next = CompletableFuture.supplyAsync(() -> consumer.poll(POLL_TIMEOUT), poller);
        while (polled.count() >= MIN_OVERLAP_MESSAGE_COUNT
            && System.nanoTime() - startNanos < POLL_TIMEOUT.toNanos()) {
          var afterNext = next.thenApplyAsync(_ -> consumer.poll(POLL_TIMEOUT), poller);
          submitMessages(polled);
          polled = waitForPoll(next);
          next = afterNext;
        }
        submitMessages(polled);
        polled = waitForPoll(next);
      }
      submitMessages(polled);
    }

    private static ConsumerRecords<byte[], byte[]> waitForPoll(
        CompletableFuture<ConsumerRecords<byte[], byte[]>> poll) {
      try {
        return poll.join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }

    private Future<Map<String, TopicDescription>> describeTopics() {
      return admin.describeTopics(settings.topics()).allTopicNames();
    }

    private void assignPartitions(Map<String, TopicDescription> topics) throws Exception {
      Map<TopicPartition, String> names = namePositions(topics);
      if (!names.equals(positionNames)) {
        boolean hasNewPartition = !submittedOffsets.keySet().containsAll(names.values());
        positionNames = names;
        consumer.assign(names.keySet());
        seekToOffsets(findStartOffsets());
        if (hasNewPartition) {
          // The group shows that it is in use before any message is read.
          writer.commitPositions(session, Map.of());
          session.checkCurrent();
          consumer.commitSync(createGroupOffsets(names, durableOffsets, ""));
        }
      }
      session.reportSuccess();
    }

    private Map<TopicPartition, Long> findStartOffsets() {
      Map<TopicPartition, Long> offsets = new HashMap<>();
      Set<TopicPartition> unknown = new HashSet<>();
      Map<TopicPartition, OffsetAndMetadata> groupOffsets =
          consumer.committed(positionNames.keySet());
      positionNames.forEach((partition, name) -> {
        Long offset = submittedOffsets.get(name);
        OffsetAndMetadata group = groupOffsets.get(partition);
        if (offset == null) {
          unknown.add(partition);
        } else if (group != null && group.metadata().equals(name + FINAL_SUFFIX)) {
          // Another ingestor may have read further while this one had no source.
          offsets.put(partition, Math.max(offset, group.offset()));
        } else {
          offsets.put(partition, offset);
        }
      });
      if (unknown.isEmpty()) {
        return offsets;
      }

      Map<TopicPartition, Long> beginnings = consumer.beginningOffsets(unknown);
      Map<TopicPartition, Long> ends = consumer.endOffsets(unknown);
      for (TopicPartition partition : unknown) {
        OffsetAndMetadata group = groupOffsets.get(partition);
        String topicPrefix = POSITION_PREFIX + partition.topic() + "/";
        String name = positionNames.get(partition);
        if (group != null && group.metadata().equals(name)) {
          throw new IllegalStateException(
              ("Another ingestor reads with group=%s, or was removed before it committed its last offsets."
                      + " Use another group, or reset the group's offsets to read again from there: partition=%s, offset=%d")
                  .formatted(settings.group(), partition, group.offset()));
        } else if (group != null
            && (!group.metadata().startsWith(POSITION_PREFIX)
                || group.metadata().equals(name + FINAL_SUFFIX))) {
          offsets.put(partition, group.offset());
        } else if (settings.startsAtEnd()
            && submittedOffsets.keySet().stream()
                .noneMatch(known -> known.startsWith(topicPrefix))) {
          offsets.put(partition, ends.get(partition));
        } else {
          offsets.put(partition, beginnings.get(partition));
        }
      }
      return offsets;
    }

    /** Continues at the nearest offset that exists, after retention or a truncation. */
    private void resetOffsets(OffsetOutOfRangeException cause) throws Exception {
      Map<TopicPartition, String> previousNames = positionNames;
      assignPartitions(session.waitFor(describeTopics()));
      if (!positionNames.equals(previousNames)) {
        return;
      }
      Map<TopicPartition, Long> offsets = new HashMap<>(cause.offsetOutOfRangePartitions());
      if (cause instanceof LogTruncationException truncation) {
        truncation
            .divergentOffsets()
            .forEach((partition, at) -> offsets.put(partition, at.offset()));
      }
      consumer.endOffsets(cause.partitions()).forEach((p, end) -> offsets.merge(p, end, Math::min));
      consumer
          .beginningOffsets(cause.partitions())
          .forEach((partition, beginning) -> offsets.merge(partition, beginning, Math::max));
      cause
          .offsetOutOfRangePartitions()
          .forEach((partition, expected) ->
              writer.addGap(
                  "Kafka has deleted or truncated messages: expectedOffset=%d, nextOffset=%d"
                      .formatted(expected, offsets.get(partition)),
                  partition.topic() + "/" + partition.partition() + "@" + expected));
      seekToOffsets(offsets);
    }

    private void seekToOffsets(Map<TopicPartition, Long> offsets) throws InterruptedException {
      offsets.forEach(consumer::seek);
      submitOffsets(offsets);
    }

    private void submitMessages(ConsumerRecords<byte[], byte[]> polled) throws Exception {
      if (!polled.isEmpty() && metadata.isUpdated.getAndSet(false)) {
        checkTopicIds();
      }
      Map<TopicPartition, Long> offsets = new HashMap<>();
      for (TopicPartition partition : polled.partitions()) {
        List<ConsumerRecord<byte[], byte[]>> messages = polled.records(partition);
        for (ConsumerRecord<byte[], byte[]> message : messages) {
          writer.addMessage(message);
          if (writer.isFull()) {
            offsets.put(partition, message.offset() + 1);
            submitOffsets(offsets);
            offsets.clear();
          }
        }
        offsets.put(partition, messages.getLast().offset() + 1);
      }
      // These also pass transaction markers and aborted messages.
      polled.nextOffsets().forEach((partition, next) -> offsets.put(partition, next.offset()));
      if (!offsets.isEmpty()) {
        submitOffsets(offsets);
      }
    }

    /** The consumer continues at its offset in a topic that was created again, without an error. */
    private void checkTopicIds() throws Exception {
      if (!namePositions(session.waitFor(describeTopics()))
          .entrySet()
          .containsAll(positionNames.entrySet())) {
        throw new IllegalStateException("A topic was created again: topics=" + settings.topics());
      }
    }

    private void submitOffsets(Map<TopicPartition, Long> offsets) throws InterruptedException {
      Map<String, Long> positions = new HashMap<>();
      offsets.forEach((partition, offset) -> positions.put(positionNames.get(partition), offset));
      long submitNanos = System.nanoTime();
      writer.submitMessages(
          session,
          positions,
          () -> {
            durableOffsets.putAll(positions);
            confirmedNanos = submitNanos;
          });
      submittedOffsets.putAll(positions);
    }

    /** A primary that resumes after a pause must not overwrite its successor's offsets. */
    private boolean tryCommitOffsets() throws InterruptedException {
      var offsets = createGroupOffsets(positionNames, durableOffsets, "");
      if (!offsets.equals(committed)) {
        if (System.nanoTime() - confirmedNanos > COMMIT_INTERVAL_NANOS) {
          submitOffsets(Map.of());
          return false;
        }
        session.checkCurrent(); // A source that was removed during the poll may have final offsets.
        committed = offsets;
        consumer.commitAsync(
            offsets,
            (_, failure) -> {
              if (failure != null) {
                committed = Map.of();
                LOGGER.warn(
                    "Cannot commit offsets: group={}, cause={}",
                    settings.group(),
                    failure.toString());
              }
            });
      }
      return true;
    }
  }
}
