package dev.penstock.connectors.kafka;

import static dev.penstock.core.connector.EpochPosition.EPOCH_PREFIX;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of a Kafka source, as the named numbers that its ingestor stores. A name has the
 * topic's id, so a topic that is created again starts anew. Each offset has the leader epoch of the
 * message before it, by which a broker tells whether it still has that message. Thread-safe.
 */
final class KafkaPositions {
  static final String PREFIX = "kafka/";
  private static final long REMOVED = -1;

  /** Starts the name of a value that records an id that a topic of a cluster has had. */
  private static final String TOPIC_ID_PREFIX = "kafka-topic/";

  /** What brokers before version 2.8 report as a topic's id. */
  private static final String NO_TOPIC_ID = Uuid.ZERO_UUID.toString();

  private final Map<String, Long> values = new HashMap<>();

  KafkaPositions(Map<String, Long> stored) {
    values.putAll(stored);
  }

  static Map<TopicPartition, String> namePartitions(Map<String, TopicDescription> topics) {
    Map<TopicPartition, String> names = new HashMap<>();
    for (TopicDescription topic : topics.values()) {
      for (var partition : topic.partitions()) {
        names.put(
            new TopicPartition(topic.name(), partition.partition()),
            PREFIX + topic.name() + "/" + topic.topicId() + "/" + partition.partition());
      }
    }
    return names;
  }

  /** Returns whether two names mean one log. A broker's upgrade gives an existing topic an id. */
  static boolean isSameLog(String first, String second) {
    return first.equals(second)
        || first.equals(removeTopicId(second))
        || second.equals(removeTopicId(first));
  }

  static boolean hasTopicId(String name) {
    return !name.equals(removeTopicId(name));
  }

  synchronized boolean hasTopic(String topic) {
    return values.keySet().stream().anyMatch(name -> name.startsWith(PREFIX + topic + "/"));
  }

  /** Returns the offset of the log with {@code name}, or null if it has none. */
  synchronized @Nullable OffsetAndMetadata findOffset(String name) {
    if (values.containsKey(name)) {
      return findStoredOffset(name);
    }
    String alias = findAlias(name);
    return alias == null ? null : findStoredOffset(alias);
  }

  /** Returns the offset that is stored under exactly {@code storedName}, or null. */
  synchronized @Nullable OffsetAndMetadata findStoredOffset(String storedName) {
    Long offset = values.get(storedName);
    return offset == null
        ? null
        : new OffsetAndMetadata(
            offset,
            Optional.ofNullable(values.get(EPOCH_PREFIX + storedName)).map(Long::intValue),
            "");
  }

  /**
   * Returns the offsets for a consumer group, each with its name and the result of {@code
   * suffixFormatter} as the metadata.
   */
  Map<TopicPartition, OffsetAndMetadata> createGroupOffsets(
      Map<TopicPartition, String> names,
      BiFunction<TopicPartition, OffsetAndMetadata, String> suffixFormatter) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    names.forEach((partition, name) -> {
      OffsetAndMetadata found = findOffset(name);
      if (found != null) {
        offsets.put(
            partition,
            new OffsetAndMetadata(
                found.offset(),
                found.leaderEpoch(),
                name + suffixFormatter.apply(partition, found)));
      }
    });
    return offsets;
  }

  /**
   * Adds to {@code update} the values that store {@code offset}, and remove the log's earlier name.
   * The offsets of other topic ids stay, since the source may return to their cluster.
   */
  synchronized void collectUpdate(String name, OffsetAndMetadata offset, Map<String, Long> update) {
    String alias = values.containsKey(name) ? null : findAlias(name);
    if (alias != null) {
      update.put(alias, REMOVED);
      update.put(EPOCH_PREFIX + alias, REMOVED);
    }
    update.put(name, offset.offset());
    update.put(EPOCH_PREFIX + name, offset.leaderEpoch().map(Integer::longValue).orElse(REMOVED));
  }

  /**
   * Adds to {@code update} the value that stores the id of {@code topic}. Returns whether it is
   * new, and the topic had another in this cluster. Former ids stay, since a stale broker has them.
   */
  synchronized boolean collectTopicId(
      String clusterName, TopicDescription topic, Map<String, Long> update) {
    String prefix = TOPIC_ID_PREFIX + clusterName + "/" + topic.name() + "\n";
    String name = prefix + topic.topicId();
    if (values.containsKey(name) || name.endsWith(NO_TOPIC_ID)) {
      return false;
    }
    update.put(name, 1L);
    return values.keySet().stream().anyMatch(other -> other.startsWith(prefix));
  }

  synchronized void applyUpdate(Map<String, Long> update) {
    update.forEach((name, value) -> values.compute(name, (_, _) -> value < 0 ? null : value));
  }

  /** Returns the other name under which the same log is stored, or null. */
  private @Nullable String findAlias(String name) {
    List<String> names = listOtherNames(name);
    return names.size() == 1 && isSameLog(name, names.getFirst()) ? names.getFirst() : null;
  }

  private List<String> listOtherNames(String name) {
    String prefix = name.substring(0, name.indexOf('/', PREFIX.length()) + 1);
    String suffix = name.substring(name.lastIndexOf('/'));
    return values.keySet().stream()
        .filter(other -> other.startsWith(prefix) && other.endsWith(suffix))
        .toList();
  }

  private static String removeTopicId(String name) {
    return name.replaceFirst("/[^/]+(/[0-9]+)$", "/" + NO_TOPIC_ID + "$1");
  }
}
