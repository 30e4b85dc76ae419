package dev.penstock.server.replay;

import dev.penstock.core.data.Records;
import dev.penstock.engine.api.Inspector;
import dev.penstock.server.response.BlockingRuntime;
import dev.penstock.server.response.Futures;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Divides a replay into deliveries that suit the sink's speed and the requested rate. Blocks;
 * confined to one thread.
 */
final class DeliveryPacer {
  private static final int MIN_DELIVERIES_PER_SECOND = 4;
  private static final long FIRST_DELIVERY_RECORD_COUNT = 100;
  private static final int MAX_DELIVERY_GROWTH = 4;

  private final BlockingRuntime runtime = BlockingRuntime.getCurrent();
  private final Redelivery redelivery;
  private final long recordsPerSecond;

  /** How many records the sink is expected to acknowledge well within a delivery's timeout. */
  private long deliveryRecordCount;

  /** The records that have been evaluated since the last delivery started. */
  private long queuedRecordCount;

  /**
   * Those of the delivery in flight, if it has outputs and is as large as permitted; otherwise 0.
   */
  private long sentRecordCount;

  private long sentNanos = runtime.getMonotonicNanos();

  DeliveryPacer(Redelivery redelivery, long recordsPerSecond, long deliveryRecordCount) {
    this.redelivery = redelivery;
    this.recordsPerSecond = recordsPerSecond;
    this.deliveryRecordCount = Math.max(FIRST_DELIVERY_RECORD_COUNT, deliveryRecordCount);
  }

  long getDeliveryRecordCount() {
    return deliveryRecordCount;
  }

  /** Returns the rows from {@code firstRow} on that fit in the next delivery, and at least one. */
  Records selectRows(Records records, int firstRow) {
    int count =
        Math.clamp(getDeliveryLimit() - queuedRecordCount, 1, records.getRowCount() - firstRow);
    return count == records.getRowCount()
        ? records
        : records.selectRows(IntStream.range(firstRow, firstRow + count).toArray(), count);
  }

  /** Counts queued records, and starts a delivery if one is due. */
  void addRecords(long count) {
    queuedRecordCount += count;
    if (queuedRecordCount >= getDeliveryLimit() || redelivery.isFull()) {
      startDelivery();
    }
  }

  /** Returns once the sink has acknowledged everything. */
  void flushRecords() {
    startDelivery();
    finishDelivery();
  }

  private long getDeliveryLimit() {
    return Math.clamp(recordsPerSecond / MIN_DELIVERIES_PER_SECOND, 1, deliveryRecordCount);
  }

  private void startDelivery() {
    long recordCount = queuedRecordCount;
    boolean isLargest = redelivery.hasOutputs() && recordCount >= getDeliveryLimit();
    finishDelivery();
    long delayNanos =
        TimeUnit.SECONDS.toNanos(recordCount) / recordsPerSecond
            - (runtime.getMonotonicNanos() - sentNanos);
    if (delayNanos > 0) {
      Futures.awaitDelay(Duration.ofNanos(delayNanos));
    }
    sentRecordCount = isLargest ? recordCount : 0;
    sentNanos = runtime.getMonotonicNanos();
    queuedRecordCount = 0;
    redelivery.startDelivery();
  }

  private void finishDelivery() {
    redelivery.finishDelivery();
    if (sentRecordCount > 0) {
      double growth =
          Inspector.DELIVERY_TIMEOUT.toNanos() / 2.0 / (runtime.getMonotonicNanos() - sentNanos);
      deliveryRecordCount =
          Math.max(
              FIRST_DELIVERY_RECORD_COUNT,
              (long) (sentRecordCount * Math.min(growth, MAX_DELIVERY_GROWTH)));
      sentRecordCount = 0;
    }
  }
}
