package dev.penstock.connectors.kafka;

import static dev.penstock.connectors.kafka.KafkaReader.FINAL_SUFFIX;

import dev.penstock.connectors.session.SessionThread.Session;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits a removed source's offsets to its group, and marks them as final. */
final class FinalOffsets {
  private static final Logger LOGGER = LoggerFactory.getLogger(FinalOffsets.class);

  private FinalOffsets() {}

  /** A cluster that has left the definition may be gone, so it gets one attempt. */
  static void commitEverywhere(KafkaSource settings, Map<String, Long> stored, Session session)
      throws Exception {
    if (stored.isEmpty()) {
      return;
    }
    commitOffsets(settings, settings.topics(), session.getPassword(), stored, session);
    for (KafkaSource former : FormerClusters.listSources(settings, stored)) {
      try {
        commitOffsets(
            former, List.of(), session.resolvePassword(former.cluster().access()), stored, session);
      } catch (ExecutionException | TimeoutException | RuntimeException e) {
        session.checkCurrent();
        LOGGER.warn(
            "Cannot mark offsets as final: brokers={}, group={}, cause={}",
            former.cluster().brokers(),
            former.group(),
            e.toString());
      }
    }
  }

  private static void commitOffsets(
      KafkaSource settings,
      List<String> topicNames,
      String password,
      Map<String, Long> stored,
      Session session)
      throws ExecutionException, InterruptedException, TimeoutException {
    Admin admin = Admin.create(KafkaReader.createConfig(settings, password, session));
    try {
      Map<String, TopicDescription> topics = new HashMap<>();
      for (var topic : admin.describeTopics(topicNames).topicNameValues().entrySet()) {
        try {
          topics.put(topic.getKey(), session.waitFor(topic.getValue()));
        } catch (ExecutionException e) {
          // Kafka deletes a group's offsets with their topic.
          if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
            throw e;
          }
        }
      }
      KafkaPositions positions = new KafkaPositions(stored);
      Map<TopicPartition, String> names = KafkaPositions.namePartitions(topics);
      // The group also has this ingestor's offsets for the topics of its earlier definitions.
      session
          .waitFor(admin.listConsumerGroupOffsets(settings.group()).partitionsToOffsetAndMetadata())
          .forEach((partition, group) -> {
            OffsetAndMetadata own =
                group == null ? null : positions.findStoredOffset(group.metadata());
            if (own != null && !KafkaReader.isAfter(group, own)) {
              names.putIfAbsent(partition, group.metadata());
            }
          });
      var offsets = positions.createGroupOffsets(names, FINAL_SUFFIX);
      if (!offsets.isEmpty()) {
        session.waitFor(admin.alterConsumerGroupOffsets(settings.group(), offsets).all());
      }
    } finally {
      admin.close(Duration.ZERO);
    }
  }
}
