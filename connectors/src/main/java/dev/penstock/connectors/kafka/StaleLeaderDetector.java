package dev.penstock.connectors.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a consumer fetches from a former leader that is cut off from Kafka's controller, and
 * answers with no message and no error. A client keeps asking one broker for metadata, so each
 * probe of the end offsets uses a new one. Confined to the session thread.
 */
final class StaleLeaderDetector implements AutoCloseable {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Properties config;
  private long probeNanos = System.nanoTime();
  private @Nullable Admin admin;
  private Map<TopicPartition, Long> endOffsets = Map.of();

  StaleLeaderDetector(Properties config) {
    this.config = config;
  }

  /** Evaluates the previous probe and starts the next, if that is due. It waits for no answer. */
  void checkConsumer(Consumer<?, ?> consumer) {
    long ageNanos = System.nanoTime() - probeNanos;
    if (ageNanos < INTERVAL_NANOS) {
      return;
    }
    // A source that was held back has not fetched since the probe.
    if (ageNanos < INTERVAL_NANOS * 3 / 2) {
      requireEndOffsets(consumer, endOffsets);
    }
    close();
    probeNanos = System.nanoTime();
    admin = Admin.create(config);
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    consumer.assignment().forEach(partition -> request.put(partition, OffsetSpec.latest()));
    ListOffsetsResult result =
        admin.listOffsets(request, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED));
    Map<TopicPartition, Long> answers = new ConcurrentHashMap<>();
    for (TopicPartition partition : request.keySet()) {
      var _ =
          result.partitionResult(partition).thenApply(end -> answers.put(partition, end.offset()));
    }
    endOffsets = answers;
  }

  /** Throws if the consumer has reached an end that lies before the one in {@code endOffsets}. */
  static void requireEndOffsets(Consumer<?, ?> consumer, Map<TopicPartition, Long> endOffsets) {
    var assignment = consumer.assignment();
    endOffsets.forEach((partition, endOffset) -> {
      if (assignment.contains(partition)
          && consumer.currentLag(partition).orElse(1) <= 0
          && consumer.position(partition) < endOffset) {
        throw new IllegalStateException(
            "The source was reading from a stale leader: partition=%s, offset=%d, endOffset=%d"
                .formatted(partition, consumer.position(partition), endOffset));
      }
    });
  }

  @Override
  public void close() {
    if (admin != null) {
      admin.close(Duration.ZERO);
    }
  }
}
