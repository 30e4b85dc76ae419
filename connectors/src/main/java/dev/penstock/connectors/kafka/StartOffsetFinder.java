package dev.penstock.connectors.kafka;

import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.core.data.RestoreGap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a source continues in each partition: at the ingestor's own offset, at the group's,
 * or according to {@code start}. Confined to the session thread.
 */
record StartOffsetFinder(
    KafkaSource settings,
    String nodeId,
    Session session,
    Admin admin,
    KafkaPositions submittedOffsets,
    Map<TopicPartition, String> positionNames,
    Predicate<String> isTopicFromBeforeRestore,
    List<RestoreGap> restoreGaps,
    GapListener gaps) {
  /** Learns of messages that Kafka has lost. */
  interface GapListener {
    void addGap(TopicPartition partition, long expectedOffset, long nextOffset);
  }

  /**
   * A commit names no topic id, so the group may have the offset of a deleted topic. If the
   * consumer read its epoch, it would ignore all metadata of the new topic as stale.
   */
  private Map<TopicPartition, OffsetAndMetadata> fetchGroupOffsets() throws Exception {
    var spec = new ListConsumerGroupOffsetsSpec().topicPartitions(positionNames.keySet());
    var offsets =
        session.waitFor(
            admin
                .listConsumerGroupOffsets(
                    Map.of(settings.group(), spec),
                    new ListConsumerGroupOffsetsOptions().requireStable(true))
                .partitionsToOffsetAndMetadata());
    // A partition without an offset maps to null, and one with an error is omitted.
    if (!offsets.keySet().containsAll(positionNames.keySet())) {
      throw new IllegalStateException(
          "Kafka has not returned the offset of every partition: group=" + settings.group());
    }
    return offsets;
  }

  /** Also puts the group's history of each of {@code partitions} in {@code histories}. */
  Map<TopicPartition, OffsetAndMetadata> findStartOffsets(
      KafkaConsumer<?, ?> consumer,
      Set<TopicPartition> partitions,
      Map<TopicPartition, GroupHistory> histories)
      throws Exception {
    Map<TopicPartition, OffsetAndMetadata> groupOffsets = fetchGroupOffsets();
    Map<TopicPartition, Long> beginnings = consumer.beginningOffsets(partitions);
    var ends =
        session.waitFor(
            admin
                .listOffsets(
                    partitions.stream()
                        .collect(
                            Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest())),
                    new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                .all());
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    Set<String> knownTopics =
        partitions.stream()
            .filter(partition -> findKnownOffset(partition, groupOffsets.get(partition)) != null)
            .map(TopicPartition::topic)
            .collect(Collectors.toSet());
    ends.forEach((partition, end) -> {
      OffsetAndMetadata start = findKnownOffset(partition, groupOffsets.get(partition));
      OffsetAndMetadata beginning =
          new OffsetAndMetadata(Objects.requireNonNull(beginnings.get(partition)));
      if (start == null) {
        start =
            settings.startsAtEnd()
                    && !knownTopics.contains(partition.topic())
                    && !submittedOffsets.hasTopic(partition.topic())
                ? new OffsetAndMetadata(end.offset(), end.leaderEpoch(), "")
                : beginning;
      } else if (start.leaderEpoch().orElse(-1) > end.leaderEpoch().orElse(Integer.MAX_VALUE)) {
        // A topic without an id was created again if Kafka has also deleted the group's offset.
        if (KafkaPositions.hasTopicId(Objects.requireNonNull(positionNames.get(partition)))
            || groupOffsets.get(partition) != null) {
          throw new IllegalStateException(
              "A broker reports a stale leader epoch: partition=%s, leaderEpoch=%d, expectedLeaderEpoch=%d"
                  .formatted(
                      partition,
                      end.leaderEpoch().orElseThrow(),
                      start.leaderEpoch().orElseThrow()));
        }
        gaps.addGap(partition, start.offset(), beginning.offset());
        start = beginning;
      }
      offsets.put(partition, start);
      histories.put(partition, readHistory(partition, groupOffsets.get(partition)));
    });
    return offsets;
  }

  /** Returns the ingestor's own offset or else the group's, or null if neither applies. */
  private @Nullable OffsetAndMetadata findKnownOffset(
      TopicPartition partition, @Nullable OffsetAndMetadata group) {
    OffsetAndMetadata own =
        submittedOffsets.findOffset(Objects.requireNonNull(positionNames.get(partition)));
    if (group == null) {
      return own;
    }
    GroupHistory history = readHistory(partition, group);
    GroupHistory.Event latest = history.findLatestEvent();
    if (latest == null && own == null && !isTopicFromBeforeRestore.test(partition.topic())) {
      latest = history.findForeignEvent();
    }
    if (latest == null) {
      return own != null || group.metadata().startsWith(KafkaPositions.PREFIX) ? own : group;
    }
    OffsetAndMetadata finalOffset = latest.finalOffset();
    if (own == null && finalOffset == null) {
      throw new IllegalStateException(
          ("Another ingestor reads with group=%s, or was removed before it committed its last offsets."
                  + " Use another group, or reset the group's offsets to read again from there: partition=%s, offset=%d")
              .formatted(settings.group(), partition, group.offset()));
    }
    if (own == null) {
      return finalOffset;
    }
    // Its own finish is beyond its offset only if it followed the cut, whatever the clocks say.
    boolean isOwnFinish =
        history.isFromBeforeRestore(latest) && latest.nodeIdHash() == nodeId.hashCode();
    // Another ingestor may have read further while this one had no source.
    return finalOffset != null && !isOwnFinish && KafkaReader.isAfter(finalOffset, own)
        ? finalOffset
        : own;
  }

  private GroupHistory readHistory(TopicPartition partition, @Nullable OffsetAndMetadata group) {
    return GroupHistory.readHistory(
        Objects.requireNonNull(positionNames.get(partition)),
        group,
        restoreGaps,
        isTopicFromBeforeRestore.test(partition.topic()));
  }
}
