package dev.penstock.connectors.kafka;

import dev.penstock.connectors.schemaregistry.SchemaCache;
import dev.penstock.connectors.session.AccessSettings.Credentials;
import dev.penstock.connectors.session.SessionThread;
import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.connectors.session.SourceMemory;
import dev.penstock.connectors.session.SourceWriter;
import dev.penstock.core.connector.EpochPosition;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.RestoreGap;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Reads every partition of the source's topics, without joining the group. The offsets in the
 * ingestor's log decide where it resumes; the group's offsets follow them, for monitoring and for
 * an ingestor that has none, which accepts them only if they are marked as final. Confined to the
 * session thread.
 */
final class KafkaReader implements SessionThread.Body {
  private static final long COMMIT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long DISCOVERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  static final int REQUEST_TIMEOUT_MILLIS = 10_000;

  private static final byte[] NO_BYTES = {};

  /** The position that has the restore epoch in which the group last got this source's offsets. */
  private static final String RESTORE_POSITION = "kafka-restore";

  private final KafkaSource settings;
  private final String nodeId;
  private final SourceWriter<ConsumerRecord<byte[], byte[]>> writer;

  /** The next offsets to read, as submitted. */
  private final KafkaPositions submittedOffsets;

  /** Written on the event loop. */
  private final KafkaPositions durableOffsets = new KafkaPositions(Map.of());

  /** When the latest durable submission was made, at which time this server was the primary. */
  private volatile long confirmedNanos = System.nanoTime() - COMMIT_INTERVAL_NANOS;

  private final PollSizeLimit pollLimit = new PollSizeLimit();
  private final Map<String, Long> settingsUpdate;
  private final long restoreEpoch;
  private final List<RestoreGap> restoreGaps;

  /** Whether the group may have offsets that the original of a restored cluster has committed. */
  private boolean isGroupFromBeforeRestore;

  /** Whether the original of a restored cluster has had this source, even without offsets. */
  private final boolean isStartedBeforeRestore;

  /** If not empty, they replace the configured brokers for one session. */
  private List<String> nextBrokers = List.of();

  /** Whether the previous session ended while it had a reservation of {@link FetchMemory}. */
  private boolean hasDiscardedFetch;

  KafkaReader(
      KafkaSource settings, SourceConnection.Context context, @Nullable SchemaCache schemas) {
    settingsUpdate =
        FormerClusters.createUpdate(
            settings, context.ingestor().path("source"), context.positions());
    this.settings = settings;
    nodeId = context.nodeId();
    restoreEpoch = context.restoreEpoch().value();
    restoreGaps = context.restoreGaps();
    isGroupFromBeforeRestore =
        context.positions().getOrDefault(RESTORE_POSITION, 0L) < restoreEpoch;
    isStartedBeforeRestore = context.isRestored();
    submittedOffsets = new KafkaPositions(context.positions());
    writer =
        new SourceWriter<>(
            context,
            List.of(),
            message -> Objects.requireNonNullElse(message.value(), NO_BYTES),
            message -> message.topic() + "/" + message.partition() + "@" + message.offset(),
            TruncatingRecordIterator::readHeader,
            0,
            schemas);
  }

  @Override
  public void runSession(Session session) throws Exception {
    writer.startConnection();
    if (hasDiscardedFetch) {
      // The status must not blame the brokers while the ingestor holds the source back.
      session.endWait();
      writer.waitForIngestor(session);
      session.startWait("connecting");
      hasDiscardedFetch = false;
    }
    Properties config = createConfig(settings, session.getCredentials(), session);
    if (!nextBrokers.isEmpty()) {
      config.put("bootstrap.servers", nextBrokers);
      nextBrokers = List.of();
    }
    Admin admin = Admin.create(config);
    try {
      TopicIdObserver topicIds = new TopicIdObserver(pollLimit);
      KafkaConsumer<byte[], byte[]> consumer = createConsumer(config, topicIds);
      try (FetchMemory memory = FetchMemory.installPool(consumer, session, writer);
          ExecutorService poller = session.createHelper();
          StaleLeaderDetector detector =
              new StaleLeaderDetector(
                  createConfig(settings, session.getCredentials(), session),
                  session,
                  brokers -> nextBrokers = brokers)) {
        DecompressionLimit.installLimit(consumer, memory::reserveMessage);
        topicIds.attachConsumer(consumer);
        try {
          new Assignment(session, admin, consumer, topicIds, memory, poller).readTopics(detector);
        } finally {
          hasDiscardedFetch = memory.hasReservation();
        }
      } finally {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
      }
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  static boolean isAfter(OffsetAndMetadata first, OffsetAndMetadata second) {
    return new EpochPosition(first.offset(), first.leaderEpoch().orElse(-1))
        .isAfter(new EpochPosition(second.offset(), second.leaderEpoch().orElse(-1)));
  }

  static Properties createConfig(KafkaSource settings, Credentials credentials, Session session) {
    Properties config = settings.cluster().createClientConfig(session, credentials);
    config.put("request.timeout.ms", REQUEST_TIMEOUT_MILLIS);
    config.put("default.api.timeout.ms", REQUEST_TIMEOUT_MILLIS);
    return config;
  }

  private KafkaConsumer<byte[], byte[]> createConsumer(
      Properties config, TopicIdObserver topicIds) {
    config.put("group.id", settings.group());
    config.put("enable.auto.commit", false);
    config.put("auto.offset.reset", "none");
    config.put("allow.auto.create.topics", false);
    config.put("isolation.level", "read_committed");
    config.put("max.poll.records", 8192);
    config.put("fetch.max.bytes", SourceMemory.scaleLimit(8 << 20));
    config.put("receive.buffer.bytes", -1);
    return new KafkaConsumer<>(config, topicIds, pollLimit);
  }

  /** One session's clients and partitions. */
  private final class Assignment {
    private final Session session;
    private final Admin admin;
    private final MessagePoller poller;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final TopicIdObserver topicIds;
    private final FetchMemory memory;
    private Map<String, TopicDescription> assignedTopics = Map.of();
    private Map<TopicPartition, String> positionNames = Map.of();
    private final Map<TopicPartition, GroupHistory> histories = new HashMap<>();
    private final GroupOffsetCommitter committer;

    Assignment(
        Session session,
        Admin admin,
        KafkaConsumer<byte[], byte[]> consumer,
        TopicIdObserver topicIds,
        FetchMemory memory,
        Executor helper)
        throws ReflectiveOperationException {
      this.memory = memory;
      this.topicIds = topicIds;
      this.poller = new MessagePoller(consumer, memory, pollLimit, helper);
      committer = new GroupOffsetCommitter(consumer, session, settings.group());
      this.session = session;
      this.admin = admin;
      this.consumer = consumer;
    }

    void readTopics(StaleLeaderDetector detector) throws Exception {
      Future<Map<String, TopicDescription>> discovery = null;
      assignPartitions(session.waitFor(describeTopics()));
      writer.submitMessages(session, settingsUpdate, true, () -> {});
      writer.waitForCapacity(session);
      long discoveryNanos = System.nanoTime();
      long commitNanos = discoveryNanos;
      while (true) {
        session.checkCurrent();
        try {
          poller.readMessages(this::submitMessages);
        } catch (OffsetOutOfRangeException e) {
          resetOffsets(e);
        }
        memory.releaseUnusedMemory();
        // The lag is outdated during a large or slow reception.
        if (!memory.hasReservation() && !poller.hasSlowReception()) {
          detector.checkConsumer(consumer);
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

    private Future<Map<String, TopicDescription>> describeTopics() {
      return TopicDiscovery.describeTopics(admin, settings.topics());
    }

    private void assignPartitions(Map<String, TopicDescription> topics) throws Exception {
      reportMissingTopics(topics.keySet());
      Map<TopicPartition, String> names = KafkaPositions.namePartitions(topics);
      Set<TopicPartition> leaderless = TopicDiscovery.findLeaderlessPartitions(topics);
      StaleLeaderDetector.reportLeaderlessPartitions(session, leaderless);
      for (TopicPartition partition : leaderless) {
        if (settings.startsAtEnd() && !submittedOffsets.hasTopic(partition.topic())) {
          // A partition that is assigned after the others of its topic starts at its beginning.
          names.keySet().removeIf(other -> other.topic().equals(partition.topic()));
        } else if (!positionNames.containsKey(partition)) {
          names.remove(partition);
        }
      }
      if (names.isEmpty()) {
        throw new IllegalStateException(
            "No topic can be read, since partitions have no leader: " + leaderless);
      }
      if (!names.equals(positionNames)) {
        checkTopicIds(names);
        memory.allowSeveralResponses(true);
        reportRecreatedTopics(topics);
        boolean hasNewPartition =
            names.values().stream().anyMatch(name -> submittedOffsets.findOffset(name) == null);
        positionNames = names;
        assignedTopics = topics;
        consumer.assign(names.keySet());
        Set<TopicPartition> reachable = new HashSet<>(names.keySet());
        reachable.removeAll(leaderless);
        StartOffsetFinder finder =
            new StartOffsetFinder(
                settings,
                nodeId,
                session,
                admin,
                submittedOffsets,
                names,
                topic ->
                    isGroupFromBeforeRestore
                        && (isStartedBeforeRestore || submittedOffsets.hasTopic(topic)),
                restoreGaps,
                this::addGap);
        Set<TopicPartition> knownPartitions =
            names.entrySet().stream()
                .filter(name -> submittedOffsets.findOffset(name.getValue()) != null)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        seekToOffsets(finder.findStartOffsets(consumer, reachable, histories), true);
        boolean commitsAtOnce = hasNewPartition || isGroupFromBeforeRestore;
        if (commitsAtOnce || !histories.values().stream().allMatch(GroupHistory::isStarted)) {
          writer.commitPositions(session, Map.of());
          histories.replaceAll(
              (partition, history) -> history.addStart(knownPartitions.contains(partition)));
        }
        if (commitsAtOnce) {
          // The group shows that it is in use before any message is read.
          session.checkCurrent();
          consumer.commitSync(createGroupOffsets());
        }
        if (isGroupFromBeforeRestore && leaderless.isEmpty()) {
          writer.commitPositions(session, Map.of(RESTORE_POSITION, restoreEpoch));
          isGroupFromBeforeRestore = false;
        }
      }
      session.reportSuccess();
    }

    /** The other topics are read meanwhile. */
    private void reportMissingTopics(Set<String> existingTopics) {
      List<String> missingTopics =
          settings.topics().stream().filter(topic -> !existingTopics.contains(topic)).toList();
      if (!missingTopics.isEmpty()) {
        String text = "Kafka does not have the topics " + missingTopics;
        if (existingTopics.isEmpty()) {
          throw new IllegalStateException(text);
        }
        session.reportWarning(text, Duration.ofNanos(3 * DISCOVERY_INTERVAL_NANOS));
      }
    }

    /** Kafka does not tell where a deleted topic ended, so it may have had unread messages. */
    private void reportRecreatedTopics(Map<String, TopicDescription> topics) throws Exception {
      String clusterId = session.waitFor(admin.describeCluster().clusterId());
      // A cluster that has lost its disks returns with another id.
      String addresses = new TreeSet<>(settings.cluster().brokers()).toString();
      Map<String, Long> update = new HashMap<>();
      for (TopicDescription topic : topics.values()) {
        boolean isNewInCluster = submittedOffsets.collectTopicId(clusterId, topic, update);
        boolean isNewAtAddress = submittedOffsets.collectTopicId(addresses, topic, update);
        if (isNewInCluster || isNewAtAddress) {
          writer.addGap(
              "Kafka has deleted a topic, and with it any unread messages. It was created again: topicId="
                  + topic.topicId(),
              topic.name());
        }
      }
      if (!update.isEmpty()) {
        writer.submitMessages(session, update, true, () -> {});
        submittedOffsets.applyUpdate(update);
      }
    }

    /** Continues at the nearest offset that exists, after retention or a truncation. */
    private void resetOffsets(OffsetOutOfRangeException cause) throws Exception {
      memory.allowSeveralResponses(true);
      Map<TopicPartition, String> previousNames = positionNames;
      assignPartitions(session.waitFor(describeTopics()));
      if (!positionNames.equals(previousNames)) {
        return;
      }
      Map<TopicPartition, OffsetAndMetadata> divergences =
          cause instanceof LogTruncationException truncation
              ? truncation.divergentOffsets()
              : Map.of();
      Map<TopicPartition, Long> beginnings = consumer.beginningOffsets(cause.partitions());
      Map<TopicPartition, Long> ends = consumer.endOffsets(cause.partitions());
      Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
      cause
          .offsetOutOfRangePartitions()
          .forEach((partition, expected) -> {
            OffsetAndMetadata valid =
                divergences.getOrDefault(partition, new OffsetAndMetadata(expected));
            // The end of the committed messages may lag behind the offset of a divergence.
            long end =
                divergences.containsKey(partition)
                    ? valid.offset()
                    : Objects.requireNonNull(ends.get(partition));
            long next =
                Math.max(
                    Objects.requireNonNull(beginnings.get(partition)),
                    Math.min(valid.offset(), end));
            offsets.put(partition, next == valid.offset() ? valid : new OffsetAndMetadata(next));
            if (next != expected) {
              addGap(partition, expected, next);
            }
          });
      seekToOffsets(offsets, false);
    }

    private void addGap(TopicPartition partition, long expectedOffset, long nextOffset) {
      writer.addGap(
          "Kafka has deleted or truncated messages: expectedOffset=%d, nextOffset=%d"
              .formatted(expectedOffset, nextOffset),
          partition.topic() + "/" + partition.partition() + "@" + expectedOffset);
    }

    /**
     * The consumer validates an offset that has an epoch, and reports where the log has diverged.
     */
    private void seekToOffsets(
        Map<TopicPartition, OffsetAndMetadata> offsets, boolean ignoresBacklog)
        throws InterruptedException {
      topicIds.checkTopicIds(assignedTopics);
      offsets.forEach(consumer::seek);
      storeOffsets(offsets, ignoresBacklog);
    }

    private void submitMessages(ConsumerRecords<byte[], byte[]> polled) throws Exception {
      topicIds.checkTopicIds(assignedTopics);
      Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
      for (TopicPartition partition : polled.partitions()) {
        List<ConsumerRecord<byte[], byte[]>> messages = polled.records(partition);
        for (int index = 0; index < messages.size(); index++) {
          ConsumerRecord<byte[], byte[]> message = messages.get(index);
          try {
            writer.addMessage(message, Map.of(), message.topic(), message.key());
          } catch (SchemaCache.UnavailableException e) {
            if (index > 0) {
              offsets.put(partition, getNextOffset(messages.get(index - 1)));
            }
            submitOffsets(offsets);
            offsets.clear();
            session.retryAction(
                e, () -> writer.addMessage(message, Map.of(), message.topic(), message.key()));
          }
          if (writer.isFull()) {
            offsets.put(partition, getNextOffset(message));
            submitOffsets(offsets);
            offsets.clear();
          }
        }
        offsets.put(partition, getNextOffset(messages.getLast()));
      }
      // These also pass transaction markers and aborted messages.
      offsets.putAll(polled.nextOffsets());
      if (!offsets.isEmpty()) {
        submitOffsets(offsets);
      }
    }

    private static OffsetAndMetadata getNextOffset(ConsumerRecord<?, ?> message) {
      return new OffsetAndMetadata(message.offset() + 1, message.leaderEpoch(), "");
    }

    /**
     * Ends the session if a topic was deleted or created again, because the consumer may hold
     * fetched messages of the former topic.
     */
    private void checkTopicIds(Map<TopicPartition, String> names) {
      if (!names.entrySet().containsAll(positionNames.entrySet())) {
        throw new IllegalStateException(
            "A topic was deleted or has another id: topics=" + settings.topics());
      }
    }

    private void submitOffsets(Map<TopicPartition, OffsetAndMetadata> offsets)
        throws InterruptedException {
      storeOffsets(offsets, false);
      writer.waitForCapacity(session);
    }

    private void storeOffsets(
        Map<TopicPartition, OffsetAndMetadata> offsets, boolean ignoresBacklog)
        throws InterruptedException {
      Map<String, Long> positions = new HashMap<>();
      offsets.forEach((partition, offset) ->
          submittedOffsets.collectUpdate(
              Objects.requireNonNull(positionNames.get(partition)), offset, positions));
      long submitNanos = System.nanoTime();
      writer.submitMessages(
          session,
          positions,
          ignoresBacklog,
          () -> {
            durableOffsets.applyUpdate(positions);
            confirmedNanos = submitNanos;
          });
      submittedOffsets.applyUpdate(positions);
    }

    private Map<TopicPartition, OffsetAndMetadata> createGroupOffsets() {
      return durableOffsets.createGroupOffsets(
          positionNames,
          (partition, _) -> Objects.requireNonNull(histories.get(partition)).formatSuffix());
    }

    /** A primary that resumes after a pause must not overwrite its successor's offsets. */
    private boolean tryCommitOffsets() throws InterruptedException {
      var offsets = createGroupOffsets();
      if (!committer.isCommitted(offsets)) {
        if (System.nanoTime() - confirmedNanos > COMMIT_INTERVAL_NANOS) {
          submitOffsets(Map.of());
          return false;
        }
        session.checkCurrent(); // A source that was removed during the poll may have final offsets.
        committer.commitOffsets(offsets);
      }
      return true;
    }
  }
}
