package dev.penstock.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.junit.jupiter.api.Test;

class ProducerMemoryTest {
  private static final int PARTITION_COUNT = 128;

  @Test
  void limitsThePartitionsInFlightAndKeepsTheirOrder() {
    ProducerMemory memory = new ProducerMemory(2 << 20, PARTITION_COUNT, 0).resizeBatches();
    var messages =
        IntStream.range(0, 2000)
            .mapToObj(i -> new ProducerRecord<>("topic", new byte[] {(byte) i}, new byte[10]))
            .toList();
    assertThat(memory.estimateBytes(100, 10)).isLessThan(memory.shareBytes());
    assertThat(memory.estimateBytes(20_000, 2000)).isGreaterThan(memory.shareBytes());

    var groups = memory.splitMessages(messages);

    assertThat(groups).hasSizeLessThan(16).allMatch(group -> groupByPartition(group).size() < 16);
    assertThat(groupByPartition(groups.stream().flatMap(List::stream).toList()))
        .isEqualTo(groupByPartition(messages));
  }

  private static Map<Integer, List<ProducerRecord<byte[], byte[]>>> groupByPartition(
      List<ProducerRecord<byte[], byte[]>> messages) {
    return messages.stream()
        .collect(
            Collectors.groupingBy(
                message -> BuiltInPartitioner.partitionForKey(message.key(), PARTITION_COUNT)));
  }
}
