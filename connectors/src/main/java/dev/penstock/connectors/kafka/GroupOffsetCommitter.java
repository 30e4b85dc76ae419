package dev.penstock.connectors.kafka;

import dev.penstock.connectors.session.SessionThread;
import dev.penstock.connectors.session.SessionThread.Session;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Commits one session's offsets to the consumer group, and reports repeated failures. */
final class GroupOffsetCommitter {
  private static final int MAX_TRANSIENT_COMMIT_FAILURE_COUNT = 2;

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Session session;
  private final String group;
  private Map<TopicPartition, OffsetAndMetadata> committed = Map.of();
  private int commitFailureCount;

  GroupOffsetCommitter(KafkaConsumer<byte[], byte[]> consumer, Session session, String group) {
    this.consumer = consumer;
    this.session = session;
    this.group = group;
  }

  /** Returns whether {@code offsets} are those of the last commit, unless that has failed. */
  boolean isCommitted(Map<TopicPartition, OffsetAndMetadata> offsets) {
    return offsets.equals(committed);
  }

  void commitOffsets(Map<TopicPartition, OffsetAndMetadata> offsets) {
    committed = offsets;
    consumer.commitAsync(offsets, (_, failure) -> recordCommit(failure));
  }

  private void recordCommit(@Nullable Exception failure) {
    if (failure == null) {
      commitFailureCount = 0;
      return;
    }
    committed = Map.of();
    if (++commitFailureCount > MAX_TRANSIENT_COMMIT_FAILURE_COUNT) {
      session.reportWarning(
          "Cannot commit offsets, so Kafka shows a wrong lag: group=%s, cause=%s"
              .formatted(group, SessionThread.describeFailure(failure, session.getPassword())),
          Duration.ofMillis(KafkaReader.REQUEST_TIMEOUT_MILLIS));
    }
  }
}
