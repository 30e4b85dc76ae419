package dev.penstock.connectors.s3;

import dev.penstock.connectors.delivery.DeliveryQueue;
import dev.penstock.connectors.parquet.ParquetEncoder;
import dev.penstock.core.connector.SinkConnection.Delivery;
import dev.penstock.core.data.Records;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the oldest unplanned rows to objects. A partition has at most one object for each prefix,
 * so the objects can be written in any order. Not thread-safe.
 */
final class ObjectPlan {
  /** The memory of an object besides its rows, and of its reference to one delivery. */
  private static final int OBJECT_OVERHEAD_BYTES = 2048;

  private static final int PART_OVERHEAD_BYTES = 112;

  /** Consecutive ids compress to less than this. */
  private static final int PARQUET_ID_BYTES = 4;

  /** An estimate of what parquet-java allocates for a column with one value. */
  private static final int PARQUET_COLUMN_BYTES = 20 << 10;

  private final PrefixTemplate template;
  private final long maxBytes;
  private final Map<PendingObject.Layout, Map<String, PendingObject>> objectsByLayoutAndPrefix =
      new LinkedHashMap<>();
  private final Map<Long, PendingObject.Layout> layoutsByPartition = new LinkedHashMap<>();

  /** The partitions that have a row left out, which their later rows must not overtake. */
  private final Set<Long> blockedPartitionIds = new HashSet<>();

  private long estimatedBytes;
  private @Nullable String rejection;

  /** Also reports the rows that are rejected under {@code onReject: deadLetter}. */
  ObjectPlan(Iterable<PendingDelivery> queue, PrefixTemplate template, long maxBytes) {
    this.template = template;
    this.maxBytes = maxBytes;
    for (PendingDelivery pending : queue) {
      long partitionId = pending.getDelivery().records().origin().partitionId();
      if (!blockedPartitionIds.contains(partitionId) && !addDelivery(pending, partitionId)) {
        blockedPartitionIds.add(partitionId);
      }
    }
  }

  List<PendingObject> listObjects() {
    return objectsByLayoutAndPrefix.values().stream()
        .flatMap(objects -> objects.values().stream())
        .toList();
  }

  /** Returns an estimate of the memory of the plan and its encoded objects. */
  long getEstimatedBytes() {
    return estimatedBytes;
  }

  /**
   * Returns why a row that is rejected under {@code onReject: retry} blocks its partition, or null.
   */
  @Nullable String getRejection() {
    return rejection;
  }

  /** Returns the memory that the widest object's encoder needs, whatever its row count. */
  long getFixedEncoderBytes() {
    return objectsByLayoutAndPrefix.keySet().stream()
        .filter(layout -> layout.format().equals(ParquetEncoder.FORMAT_NAME))
        .mapToLong(layout -> (long) PARQUET_COLUMN_BYTES * layout.schema().size())
        .max()
        .orElse(0);
  }

  /** Returns whether every remaining row was added. */
  private boolean addDelivery(PendingDelivery pending, long partitionId) {
    Delivery delivery = pending.getDelivery();
    PendingObject.Layout layout = PendingObject.Layout.of(delivery);
    if (!pending.isPermitted()
        || !layoutsByPartition.computeIfAbsent(partitionId, _ -> layout).equals(layout)) {
      return false;
    }
    Map<String, PendingObject> objects =
        objectsByLayoutAndPrefix.computeIfAbsent(layout, _ -> new LinkedHashMap<>());
    Records records = delivery.records();
    IntFunction<String> prefixes = template.createRenderer(records.batch());
    long rowBytes =
        delivery.format().equals(ParquetEncoder.FORMAT_NAME)
            ? PARQUET_ID_BYTES + records.getSizeBytes() / records.getRowCount()
            : DeliveryQueue.estimateRowBytes(records.batch());
    for (int row = pending.findUnplannedRow();
        row < records.getRowCount();
        row = pending.findUnplannedRow()) {
      if (estimatedBytes > 0 && estimatedBytes + rowBytes > maxBytes) {
        return false;
      }
      String prefix = prefixes.apply(row);
      PendingObject object = objects.get(prefix);
      String error = object == null ? PrefixTemplate.findLengthError(prefix) : null;
      if (error == null) {
        if (object == null) {
          object = new PendingObject(prefix, layout);
          objects.put(prefix, object);
          estimatedBytes += OBJECT_OVERHEAD_BYTES;
        }
        estimatedBytes += rowBytes + (object.addRow(pending, row) ? PART_OVERHEAD_BYTES : 0);
      } else if (delivery.isolateRejected()) {
        pending.rejectRow(row, error);
      } else {
        rejection = "The sink rejected record %s: %s".formatted(records.getId(row), error);
        return false;
      }
      pending.setPlannedRowCount(row + 1);
    }
    return true;
  }
}
