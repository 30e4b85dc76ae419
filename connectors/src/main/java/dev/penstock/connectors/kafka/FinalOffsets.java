package dev.penstock.connectors.kafka;

import dev.penstock.connectors.session.AccessSettings.Credentials;
import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.core.connector.SourceConnection.FinalState;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits a removed source's offsets to its group, and marks them as final. */
final class FinalOffsets {
  private static final Logger LOGGER = LoggerFactory.getLogger(FinalOffsets.class);

  private FinalOffsets() {}

  /**
   * A cluster that has left the definition may be gone. Its failure is retried only until its
   * offsets expire, and not if other addresses have reached every topic that the source has read.
   */
  static void commitEverywhere(KafkaSource settings, FinalState state, Session session)
      throws Exception {
    Map<String, Long> stored = state.positions();
    if (stored.isEmpty()) {
      return;
    }
    Set<String> unmarkedNames = new HashSet<>(stored.keySet());
    unmarkedNames.removeIf(name -> !name.startsWith(KafkaPositions.PREFIX));
    unmarkedNames.removeAll(
        commitOffsets(settings, settings.topics(), session.getCredentials(), state, session));
    IOException retriedFailure = null;
    for (FormerClusters.Former former : FormerClusters.listSources(settings, stored)) {
      KafkaSource source = former.source();
      try {
        unmarkedNames.removeAll(
            commitOffsets(
                source,
                List.of(),
                session.resolveCredentials(source.cluster().access()),
                state,
                session));
      } catch (ExecutionException | TimeoutException | RuntimeException e) {
        session.checkCurrent();
        String message =
            "Cannot mark offsets as final at former brokers=%s, group=%s"
                .formatted(source.cluster().brokers(), source.group());
        if (former.mayHaveOffsets()) {
          retriedFailure = new IOException(message, e);
        } else {
          LOGGER.warn("{}, cause={}", message, e.toString());
        }
      }
    }
    if (retriedFailure != null && !unmarkedNames.isEmpty()) {
      throw retriedFailure;
    }
  }

  /** Returns the position names of the partitions that the cluster has. */
  private static Set<String> commitOffsets(
      KafkaSource settings,
      List<String> topicNames,
      Credentials credentials,
      FinalState state,
      Session session)
      throws ExecutionException, InterruptedException, TimeoutException {
    Admin admin = Admin.create(KafkaReader.createConfig(settings, credentials, session));
    try {
      // Kafka deletes a group's offsets with their topic.
      Map<String, TopicDescription> topics =
          session.waitFor(TopicDiscovery.describeTopics(admin, topicNames));
      KafkaPositions positions = new KafkaPositions(state.positions());
      Map<TopicPartition, String> names = KafkaPositions.namePartitions(topics);
      Map<TopicPartition, OffsetAndMetadata> groupOffsets =
          session.waitFor(
              admin.listConsumerGroupOffsets(settings.group()).partitionsToOffsetAndMetadata());
      // The group also has this ingestor's offsets for the topics of its earlier definitions.
      groupOffsets.forEach((partition, group) -> {
        if (group != null && !GroupHistory.isFinal(group)) {
          String name = GroupHistory.getPositionName(group);
          OffsetAndMetadata own = positions.findStoredOffset(name);
          if (own != null && !KafkaReader.isAfter(group, own)) {
            names.putIfAbsent(partition, name);
          }
        }
      });
      var offsets =
          positions.createGroupOffsets(
              names,
              (partition, offset) ->
                  GroupHistory.readHistory(
                          Objects.requireNonNull(names.get(partition)),
                          groupOffsets.get(partition),
                          state.restoreGaps(),
                          true)
                      .formatFinalSuffix(state.nodeId(), offset));
      if (!offsets.isEmpty()) {
        session.waitFor(admin.alterConsumerGroupOffsets(settings.group(), offsets).all());
      }
      return Set.copyOf(names.values());
    } finally {
      admin.close(Duration.ZERO);
    }
  }
}
