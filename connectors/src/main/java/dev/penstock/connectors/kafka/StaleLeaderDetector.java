package dev.penstock.connectors.kafka;

import dev.penstock.connectors.session.SessionThread.Session;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a consumer fetches from a former leader that is cut off from Kafka's controller, and
 * answers with no message and no error. A client keeps asking one broker for metadata, so each
 * probe of the end offsets uses a new one. The probes also serve an {@link
 * OpenTransactionDetector}. Confined to the session thread.
 */
final class StaleLeaderDetector implements AutoCloseable {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final Duration WARNING_DURATION = Duration.ofNanos(INTERVAL_NANOS * 3 / 2);

  private final Properties config;
  private final Session session;
  private final java.util.function.Consumer<List<String>> brokerListener;
  private final OpenTransactionDetector transactions = new OpenTransactionDetector();
  private long probeNanos = System.nanoTime();
  private @Nullable Admin admin;
  private Map<TopicPartition, Long> endOffsets = Map.of();
  private Map<TopicPartition, Long> highWatermarks = Map.of();
  private Set<TopicPartition> probedPartitions = Set.of();
  private CompletableFuture<Collection<Node>> brokers = new CompletableFuture<>();

  /**
   * Before it reports a stale leader, it gives {@code brokerListener} the brokers that its probe
   * saw.
   */
  StaleLeaderDetector(
      Properties config,
      Session session,
      java.util.function.Consumer<List<String>> brokerListener) {
    this.session = session;
    this.brokerListener = brokerListener;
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
      try {
        requireEndOffsets(consumer, endOffsets);
      } catch (IllegalStateException e) {
        brokerListener.accept(
            brokers.getNow(List.of()).stream()
                .map(node -> Utils.formatAddress(node.host(), node.port()))
                .toList());
        throw e;
      }
    }
    transactions
        .recordProbe(endOffsets, highWatermarks)
        .ifPresent(warning -> session.reportWarning(warning, WARNING_DURATION));
    reportLeaderlessPartitions(
        session,
        probedPartitions.stream().filter(partition -> !endOffsets.containsKey(partition)).toList());
    close();
    probeNanos = System.nanoTime();
    admin = Admin.create(config);
    probedPartitions = Set.copyOf(consumer.assignment());
    endOffsets = probeEndOffsets(admin, IsolationLevel.READ_COMMITTED);
    highWatermarks = probeEndOffsets(admin, IsolationLevel.READ_UNCOMMITTED);
    brokers =
        admin
            .describeCluster()
            .nodes()
            .toCompletionStage()
            .toCompletableFuture()
            .exceptionally(_ -> List.of());
  }

  /** Returns a map that gains each partition's offset when its leader answers. */
  private Map<TopicPartition, Long> probeEndOffsets(Admin client, IsolationLevel isolation) {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    probedPartitions.forEach(partition -> request.put(partition, OffsetSpec.latest()));
    ListOffsetsResult result = client.listOffsets(request, new ListOffsetsOptions(isolation));
    Map<TopicPartition, Long> answers = new ConcurrentHashMap<>();
    for (TopicPartition partition : probedPartitions) {
      var _ =
          result.partitionResult(partition).thenApply(end -> answers.put(partition, end.offset()));
    }
    return answers;
  }

  /** A consumer waits for a missing leader without an error, while other brokers answer. */
  static void reportLeaderlessPartitions(Session session, Collection<TopicPartition> partitions) {
    List<String> names = partitions.stream().map(TopicPartition::toString).sorted().toList();
    if (!names.isEmpty()) {
      session.reportWarning(
          "Some partitions have no reachable leader: count=%d, first=%s"
              .formatted(names.size(), names.getFirst()),
          WARNING_DURATION);
    }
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
