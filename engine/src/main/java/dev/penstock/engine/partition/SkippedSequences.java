package dev.penstock.engine.partition;

import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.entry.Receipt;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.state.ProducerTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;

/**
 * The ranges of sequences that HTTP producers have skipped after a restore. The original cluster
 * may have acknowledged those requests, so they are not refused as duplicates.
 *
 * <p>A range is stored as a receipt in a window with {@link ProducerTable#SKIPPED_PREFIX}, so it is
 * copied and expires like any other. Its {@code contentHash} and {@code sequence} are the exclusive
 * bounds.
 */
final class SkippedSequences {
  /** A producer whose sequences are times skips some with each request. */
  private static final int MAX_RANGE_COUNT = 4;

  private final ProducerTable producers;

  SkippedSequences(ProducerTable producers) {
    this.producers = producers;
  }

  /** Returns the sequence of the request that has skipped {@code sequence}, if one has. */
  OptionalLong findRangeEnd(String producerId, long sequence) {
    return producers.listReceipts(ProducerTable.SKIPPED_PREFIX + producerId).stream()
        .filter(range -> range.contentHash() < sequence && sequence < range.sequence())
        .mapToLong(Receipt::sequence)
        .min();
  }

  /**
   * Adds to {@code updates} the range that the request of {@code receipt} skips. A producer keeps
   * the first range after each restore, and the widest others.
   *
   * @param minRecordNumber the start of the latest restore's band of record numbers
   */
  void addRange(
      String producerId,
      Receipt receipt,
      long minRecordNumber,
      long nowNanos,
      List<StateUpdate> updates) {
    long lastSequence =
        Math.max(
            producers.getLastSequence(producerId),
            producers.getMaxSequence(ProducerTable.INHERITED_PREFIX + producerId));
    if (!producerId.startsWith(Partitions.HTTP_PRODUCER_PREFIX)
        || receipt.sequence() - 1 <= lastSequence) {
      return;
    }
    String windowId = ProducerTable.SKIPPED_PREFIX + producerId;
    List<Receipt> ranges = new ArrayList<>(producers.listReceipts(windowId));
    Receipt added =
        new Receipt(
            receipt.sequence(),
            lastSequence,
            receipt.firstRecordNumber(),
            0,
            receipt.revision(),
            receipt.schemaIndex(),
            0);
    ranges.add(added);
    List<Receipt> sinceRestore =
        ranges.stream().filter(range -> range.firstRecordNumber() >= minRecordNumber).toList();
    if (sinceRestore.size() > MAX_RANGE_COUNT) {
      ranges.remove(
          Collections.min(
              sinceRestore.subList(1, sinceRestore.size()).reversed(),
              Comparator.comparingLong(range -> range.sequence() - 1 - range.contentHash())));
    }
    if (ranges.contains(added)) {
      updates.add(new StateUpdate.ProducerWindow(windowId, nowNanos, ranges));
    }
  }
}
