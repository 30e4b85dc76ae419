package dev.penstock.connectors.kafka;

import static dev.penstock.connectors.kafka.DecompressionLimit.findField;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.runtime.system.LoopbackPorts;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.internals.ClassicKafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopicIdObserverTest {
  /** The consumer never polls, so it never connects. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void remembersANewOrMissingIdAlthoughAStaleBrokerReportsTheFormerOneAgain(boolean isMissing)
      throws Exception {
    Uuid formerId = Uuid.randomUuid();
    var topics = Map.of("t", new TopicDescription("t", false, List.of(), Set.of(), formerId));
    TopicIdObserver observer = new TopicIdObserver(new PollSizeLimit());
    try (var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", "127.0.0.1:" + LoopbackPorts.reservePort()),
            observer,
            new ByteArrayDeserializer())) {
      observer.attachConsumer(consumer);
      consumer.assign(List.of(new TopicPartition("t", 0)));
      updateMetadata(consumer, formerId);
      observer.checkTopicIds(topics);

      updateMetadata(consumer, isMissing ? Uuid.ZERO_UUID : Uuid.randomUuid());
      updateMetadata(consumer, formerId);

      assertThatThrownBy(() -> observer.checkTopicIds(topics)).hasMessageContaining("topic=t");
    }
  }

  @Test
  void keepsKeysUpToTheSizeLimitOfAPoll() {
    PollSizeLimit limit = new PollSizeLimit();
    TopicIdObserver observer = new TopicIdObserver(limit);
    ByteBuffer key = ByteBuffer.allocate(64 << 10);
    assertThatThrownBy(() ->
            IntStream.range(0, 200)
                .forEach(_ -> observer.deserialize("t", new RecordHeaders(), key)))
        .hasMessageContaining("poll is full");
    limit.startPoll();
    assertThat(observer.deserialize("t", new RecordHeaders(), key)).isEqualTo(key.array());
  }

  private static void updateMetadata(KafkaConsumer<?, ?> consumer, Uuid topicId) throws Exception {
    MetadataResponseData data = new MetadataResponseData();
    Errors error = topicId.equals(Uuid.ZERO_UUID) ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.NONE;
    data.topics()
        .add(
            new MetadataResponseData.MetadataResponseTopic()
                .setName("t")
                .setTopicId(topicId)
                .setErrorCode(error.code()));
    Object delegate = findField(KafkaConsumer.class, "delegate").get(consumer);
    ((Metadata) findField(ClassicKafkaConsumer.class, "metadata").get(delegate))
        .updateWithCurrentRequestVersion(
            new MetadataResponse(data, ApiKeys.METADATA.latestVersion()), false, 0);
  }
}
