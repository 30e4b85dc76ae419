package dev.penstock.engine.owner;

import dev.penstock.engine.entry.RevisionRange;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.RowOrder;
import dev.penstock.slice.SharedSink;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The undelivered rows of one partition for one shared sink, by key. A sender may send a row once
 * it has a row of every earlier record of the key that the sink has not acknowledged.
 */
final class KeyQueues<S> {
  /** One row that a sender has to deliver. */
  static final class Row<S> {
    final S sender;
    final long rowId;
    final long revision;

    final RevisionRange revisions;
    final RowOrder order;
    final long keyHash;

    /** Whether every sender has added its rows of earlier records. */
    boolean isEligible;

    boolean isGranted;

    /**
     * The sender's segments around the row. Null for a window that a release up to 0.3.0 has stored
     * under the number of an input record.
     */
    SharedSink.@Nullable Range range;

    Row(S sender, LogRequest.PendingRow pending) {
      this.sender = sender;
      rowId = pending.rowId();
      revision = pending.revision();

      revisions = pending.revisions();
      order = pending.order();
      keyHash = pending.keyHash();
    }

    /** Returns the order below which all senders must have added their rows. */
    RowOrder getRequiredProgress() {
      return range != null ? order : RowOrder.of(order.recordNumber());
    }

    private RowOrder getQueuePosition() {
      return new RowOrder(
          2 * order.recordNumber() + (range != null ? 1 : 0), getRequiredProgress().copyIndexes());
    }
  }

  /** The rows of one record, or of one exploded element. */
  private static final class Copies<S> {
    final List<Row<S>> rows = new ArrayList<>(1);

    /** Whether one sender has delivered all its rows. */
    boolean isDelivered;

    boolean hasSender(S sender) {
      return rows.stream().anyMatch(row -> row.sender.equals(sender));
    }
  }

  private final Map<Long, TreeMap<RowOrder, Copies<S>>> queuesByKeyHash = new HashMap<>();
  private Set<Long> changedKeyHashes = new LinkedHashSet<>();

  void addRow(Row<S> row) {
    Copies<S> copies =
        queuesByKeyHash
            .computeIfAbsent(row.keyHash, _ -> new TreeMap<>())
            .computeIfAbsent(row.getQueuePosition(), _ -> new Copies<>());
    copies.rows.add(row);
    copies.isDelivered = false;
    changedKeyHashes.add(row.keyHash);
  }

  void markEligible(Row<S> row) {
    row.isEligible = true;
    changedKeyHashes.add(row.keyHash);
  }

  /** Removes a row that the sink has acknowledged. */
  void finishRow(Row<S> row) {
    TreeMap<RowOrder, Copies<S>> queue = Objects.requireNonNull(queuesByKeyHash.get(row.keyHash));
    Copies<S> copies = Objects.requireNonNull(queue.get(row.getQueuePosition()));
    copies.rows.remove(row);
    copies.isDelivered |= !copies.hasSender(row.sender);
    if (copies.rows.isEmpty()) {
      queue.remove(row.getQueuePosition());
    }
    changedKeyHashes.add(row.keyHash);
  }

  /**
   * Passes each row that may now be sent to {@code grantRow}, in the order of its key's records.
   */
  void grantRows(Consumer<Row<S>> grantRow) {
    for (long keyHash : changedKeyHashes) {
      TreeMap<RowOrder, Copies<S>> queue = Objects.requireNonNull(queuesByKeyHash.get(keyHash));
      if (queue.isEmpty()) {
        queuesByKeyHash.remove(keyHash);
      }
      Set<S> senders = null;
      // An emitter that starts after another has left follows all of its rows, equal copies too.
      long earliestCloseRevision = Long.MAX_VALUE;
      for (Copies<S> copies : queue.values()) {
        Set<S> nextSenders = new HashSet<>();
        for (Row<S> row : copies.rows) {
          if ((senders == null || senders.contains(row.sender))
              && (row.range == null || row.range.firstOpenRevision() < earliestCloseRevision)) {
            nextSenders.add(row.sender);
            if (row.isEligible && !row.isGranted) {
              grantRow.accept(row);
            }
          }
        }
        for (Row<S> row : copies.rows) {
          if (copies.isDelivered && row.range != null && row.range.closeRevision() != 0) {
            earliestCloseRevision = Math.min(earliestCloseRevision, row.range.closeRevision());
          }
        }
        if (!copies.isDelivered) {
          senders = nextSenders;
          if (senders.isEmpty()) {
            break;
          }
        }
      }
    }
    changedKeyHashes = new LinkedHashSet<>();
  }
}
