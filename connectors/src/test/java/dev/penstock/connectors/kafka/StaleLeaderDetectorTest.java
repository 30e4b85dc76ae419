package dev.penstock.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIllegalStateException;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StaleLeaderDetectorTest {
  @ParameterizedTest
  @CsvSource({"10, 20, true", "20, 20, false", "10, 10, false", "10, 5, false"})
  void failsOnlyAtAnEndThatAnotherBrokerHasPassed(
      long fetchedEnd, long probedEnd, boolean isStale) {
    TopicPartition partition = new TopicPartition("in", 0);
    try (MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none")) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 10);
      consumer.updateEndOffsets(Map.of(partition, fetchedEnd));
      Exception failure =
          catchIllegalStateException(
              () -> StaleLeaderDetector.requireEndOffsets(consumer, Map.of(partition, probedEnd)));
      assertThat(failure != null).isEqualTo(isStale);
    }
  }
}
