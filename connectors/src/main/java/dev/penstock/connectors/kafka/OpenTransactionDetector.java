package dev.penstock.connectors.kafka;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;

/** Notices a transaction that withholds messages in two consecutive probes. Not thread-safe. */
final class OpenTransactionDetector {
  private Map<TopicPartition, Long> transactionOffsets = Map.of();

  /**
   * Returns the warning after a probe of each partition's last stable offset and high watermark.
   */
  Optional<String> recordProbe(
      Map<TopicPartition, Long> stableOffsets, Map<TopicPartition, Long> highWatermarks) {
    Map<TopicPartition, Long> previousOffsets = transactionOffsets;
    transactionOffsets = new HashMap<>(stableOffsets);
    transactionOffsets
        .entrySet()
        .removeIf(entry -> entry.getValue() >= highWatermarks.getOrDefault(entry.getKey(), 0L));
    return transactionOffsets.entrySet().stream()
        .filter(entry -> entry.getValue().equals(previousOffsets.get(entry.getKey())))
        .min(Comparator.comparing(entry -> entry.getKey().toString()))
        .map(entry ->
            "A producer's open transaction withholds the later messages: partition=%s, offset=%d, endOffset=%d"
                .formatted(entry.getKey(), entry.getValue(), highWatermarks.get(entry.getKey())));
  }
}
