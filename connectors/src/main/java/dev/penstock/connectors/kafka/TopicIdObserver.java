package dev.penstock.connectors.kafka;

import dev.penstock.core.format.MessageKeys;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Records every topic id with which one consumer may have fetched. An admin client can get other
 * ids from another broker. The consumer reports its metadata updates only to plugins, so this is
 * its key deserializer. Thread-safe.
 */
final class TopicIdObserver implements Deserializer<byte[]>, ClusterResourceListener {

  private record TopicId(String topic, Uuid id) {}

  private final Set<TopicId> observedIds = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Metadata metadata;

  private final PollSizeLimit pollLimit;

  TopicIdObserver(PollSizeLimit pollLimit) {
    this.pollLimit = pollLimit;
  }

  /** Must precede the assignment of a partition. */
  void attachConsumer(KafkaConsumer<?, ?> consumer) throws IllegalAccessException {
    metadata = (Metadata) DecompressionLimit.readConsumerField(consumer, "metadata");
  }

  /**
   * Throws if the consumer has had another id, or none any more, for one of {@code topics}. It
   * continues at its offset in a topic that was created again, without an error.
   */
  void checkTopicIds(Map<String, TopicDescription> topics) {
    for (TopicId observed : observedIds) {
      TopicDescription expected = topics.get(observed.topic());
      if (expected != null && !expected.topicId().equals(observed.id())) {
        throw new IllegalStateException(
            "The id of a topic has changed, or a broker has stale metadata: topic="
                + observed.topic());
      }
    }
  }

  @Override
  public void onUpdate(ClusterResource cluster) {
    Metadata current = metadata;
    if (current != null) {
      Map<String, Uuid> ids = current.topicIds();
      ids.forEach((topic, id) -> observedIds.add(new TopicId(topic, id)));
      // Without an id, the consumer fetches by name from the former leader, which may have a new
      // topic.
      for (TopicId observed : List.copyOf(observedIds)) {
        if (!ids.containsKey(observed.topic())) {
          observedIds.add(new TopicId(observed.topic(), Uuid.ZERO_UUID));
        }
      }
    }
  }

  @Override
  public byte[] deserialize(String topic, byte[] key) {
    return key;
  }

  /**
   * Any key may be needed for a dead letter. Of an oversized one it copies only enough to recognize
   * it.
   */
  @Override
  public byte[] deserialize(String topic, Headers headers, ByteBuffer key) {
    int keyBytes = Math.min(key.remaining(), MessageKeys.MAX_KEY_BYTES + 1);
    pollLimit.chargeKey(keyBytes);
    return Utils.toArray(key, keyBytes);
  }
}
