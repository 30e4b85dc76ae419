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
 * bounds. If they are equal, it marks the start of the lowest range that the window has dropped.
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
   * Returns whether {@code sequence} can be in a range that the producer's window has dropped since
   * the latest restore. The marker of an earlier restore would cover the requests of the backup.
   *
   * @param minRecordNumber the start of the latest restore's band of record numbers
   */
  boolean mayBeInDroppedRange(String producerId, long sequence, long minRecordNumber) {
    return producers.listReceipts(ProducerTable.SKIPPED_PREFIX + producerId).stream()
        .filter(range -> range.firstRecordNumber() >= minRecordNumber)
        .anyMatch(range -> isDropMarker(range) && range.sequence() < sequence);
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
    List<Receipt> stored = producers.listReceipts(windowId);
    List<Receipt> ranges = new ArrayList<>(stored);
    ranges.add(createRange(receipt, lastSequence, receipt.sequence()));
    List<Receipt> sinceRestore =
        ranges.stream()
            .filter(range -> !isDropMarker(range) && range.firstRecordNumber() >= minRecordNumber)
            .toList();
    if (sinceRestore.size() > MAX_RANGE_COUNT) {
      Receipt dropped =
          Collections.min(
              sinceRestore.subList(1, sinceRestore.size()).reversed(),
              Comparator.comparingLong(range -> range.sequence() - 1 - range.contentHash()));
      long start = dropped.contentHash();
      int index = ranges.indexOf(dropped);
      if (mayBeInDroppedRange(producerId, start + 1, minRecordNumber)) {
        ranges.remove(index);
      } else {
        ranges.set(index, createRange(dropped, start, start));
        ranges.removeIf(range -> isDropMarker(range) && range.sequence() > start);
      }
    }
    if (!ranges.equals(stored)) {
      updates.add(new StateUpdate.ProducerWindow(windowId, nowNanos, ranges));
    }
  }

  private static Receipt createRange(Receipt receipt, long startSequence, long endSequence) {
    return new Receipt(
        endSequence,
        startSequence,
        receipt.firstRecordNumber(),
        0,
        receipt.revision(),
        receipt.schemaIndex(),
        0);
  }

  private static boolean isDropMarker(Receipt range) {
    return range.contentHash() == range.sequence();
  }
}
