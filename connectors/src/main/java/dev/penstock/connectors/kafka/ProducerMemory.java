package dev.penstock.connectors.kafka;

import dev.penstock.core.HeapBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.utils.Utils;

/**
 * One producer's share of an eighth of the heap. A producer allocates a whole batch and a
 * compressor for each partition that has a message, and retains the batches in a pool.
 */
record ProducerMemory(long shareBytes, int partitionCount, int batchBytes) {
  private static final long TOTAL_BYTES = HeapBudget.KAFKA_PRODUCER_BYTES;
  private static final int MIN_SHARE_BYTES = 384 << 10;
  private static final int MAX_SHARE_BYTES = 32 << 20;
  private static final int MIN_BATCH_BYTES = 16 << 10;
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final int COMPRESSOR_BYTES = 128 << 10;
  private static final int MESSAGE_OVERHEAD_BYTES = 48;
  private static final AtomicInteger PRODUCER_COUNT = new AtomicInteger();

  static final ProducerMemory INITIAL = new ProducerMemory(MAX_SHARE_BYTES, 1, MAX_BATCH_BYTES);

  static void addProducers(int deltaCount) {
    PRODUCER_COUNT.addAndGet(deltaCount);
  }

  /** Returns the current share. */
  ProducerMemory updateShare(int newPartitionCount) {
    long fairBytes = TOTAL_BYTES / Math.max(1, PRODUCER_COUNT.get());
    return new ProducerMemory(
        Math.clamp(fairBytes, MIN_SHARE_BYTES, MAX_SHARE_BYTES), newPartitionCount, batchBytes);
  }

  ProducerMemory resizeBatches() {
    return new ProducerMemory(
        shareBytes,
        partitionCount,
        Math.clamp(shareBytes / 8 / partitionCount, MIN_BATCH_BYTES, MAX_BATCH_BYTES));
  }

  /** Returns whether the batches of one partition leave too little of the share for messages. */
  boolean hasOversizedBatches() {
    return 3 * getPartitionBytes() > 2 * shareBytes;
  }

  /** Returns the memory for messages of {@code sizeBytes} in total, whatever their partitions. */
  long estimateBytes(long sizeBytes, int messageCount) {
    return sizeBytes + Math.min(partitionCount, messageCount) * getPartitionBytes();
  }

  /** Returns groups that each fit in the share. The order within a partition stays. */
  List<List<ProducerRecord<byte[], byte[]>>> splitMessages(
      List<ProducerRecord<byte[], byte[]>> messages) {
    List<List<ProducerRecord<byte[], byte[]>>> groups = new ArrayList<>();
    long groupBytes = 0;
    for (var partition :
        messages.stream().collect(Collectors.groupingBy(this::getPartition)).values()) {
      groupBytes += getPartitionBytes();
      for (ProducerRecord<byte[], byte[]> message : partition) {
        int messageBytes = message.key().length + message.value().length + MESSAGE_OVERHEAD_BYTES;
        groupBytes += messageBytes;
        if (groups.isEmpty() || groupBytes > shareBytes) {
          groups.add(new ArrayList<>());
          groupBytes = getPartitionBytes() + messageBytes;
        }
        groups.getLast().add(message);
      }
    }
    return groups;
  }

  /** One batch is in flight while the next is open. */
  private long getPartitionBytes() {
    return 2L * batchBytes + COMPRESSOR_BYTES;
  }

  /** Returns the partition that the producer chooses. */
  private int getPartition(ProducerRecord<byte[], byte[]> message) {
    return Utils.toPositive(Utils.murmur2(message.key())) % partitionCount;
  }
}
