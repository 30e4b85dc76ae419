package dev.penstock.connectors.delivery;

import dev.penstock.connectors.SinkStream;
import dev.penstock.connectors.budget.ConnectionQuota;
import dev.penstock.core.connector.SinkConnection.Delivery;
import dev.penstock.core.connector.SinkConnection.Permit;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Undelivered rows in order, from which requests are cut. Not thread-safe. */
public final class DeliveryQueue {
  /** The progress of one delivery, whose rows may be spread over queues and requests. */
  static final class Tracker {
    final Delivery delivery;
    final long rowBytes;
    private final AtomicBoolean isAbandoned;
    private final List<RecordFailure> failures = new ArrayList<>();
    private int remainingRowCount;

    Tracker(SinkStream.Item item) {
      delivery = item.delivery();
      isAbandoned = item.isAbandoned();
      Batch batch = delivery.records().batch();
      remainingRowCount = batch.rowCount();
      rowBytes = estimateRowBytes(batch);
    }

    void completeRows(int rowCount, @Nullable RecordFailure failure) {
      if (failure != null) {
        failures.add(failure);
      }
      remainingRowCount -= rowCount;
      if (remainingRowCount == 0 && !isAbandoned.get()) {
        delivery.onDone().accept(failures);
      }
    }
  }

  /** The rows {@code [from, to)} of {@code records}, which are some rows of a delivery. */
  record Piece(Tracker tracker, Records records, int from, int to) {
    int getRowCount() {
      return to - from;
    }

    boolean isAbandoned() {
      return tracker.isAbandoned.get() || tracker.delivery.permit().isCancelled();
    }

    Records selectRecords() {
      return getRowCount() == records.getRowCount()
          ? records
          : records.selectRows(IntStream.range(from, to).toArray(), getRowCount());
    }

    boolean canShareRequest(Piece other) {
      return tracker.delivery.format().equals(other.tracker.delivery.format())
          && tracker.delivery.isolateRejected() == other.tracker.delivery.isolateRejected()
          && tracker.delivery.isCorrection() == other.tracker.delivery.isCorrection()
          && Objects.equals(tracker.delivery.headers(), other.tracker.delivery.headers())
          && Objects.equals(tracker.delivery.keyFields(), other.tracker.delivery.keyFields())
          && records.batch().schema().equals(other.records.batch().schema());
    }
  }

  /**
   * The pieces that one request passes. A permit that is granted meanwhile stays held, for order.
   */
  private final class HeldPieces {
    final List<Piece> skipped = new ArrayList<>();
    private final Set<Permit> permits = new HashSet<>();

    /** Returns whether the queue now starts with a permitted piece. */
    boolean skipToPermittedPiece() {
      while (!pieces.isEmpty()) {
        Permit permit = pieces.getFirst().tracker.delivery.permit();
        if (permit.isGranted() && !permits.contains(permit)) {
          return true;
        }
        permits.add(permit);
        skipped.add(pieces.removeFirst());
      }
      return false;
    }
  }

  private final ArrayDeque<Piece> pieces = new ArrayDeque<>(2);

  /** Returns an estimate for JSON, the largest format: the id, the revision, names and digits. */
  public static long estimateRowBytes(Batch batch) {
    long estimate = 48 + batch.getSizeBytes() / batch.rowCount();
    for (Field field : batch.schema().fields()) {
      estimate += field.name().length() + 12;
    }
    return estimate;
  }

  public boolean isEmpty() {
    return pieces.isEmpty();
  }

  /** Returns whether the permit of any row is granted. */
  public boolean hasPermittedRows() {
    for (Piece piece : pieces) {
      if (piece.tracker.delivery.permit().isGranted()) {
        return true;
      }
    }
    return false;
  }

  public void add(SinkStream.Item item) {
    if (!item.isAbandoned().get() && !item.delivery().permit().isCancelled()) {
      Records records = item.delivery().records();
      pieces.add(new Piece(new Tracker(item), records, 0, records.getRowCount()));
    }
  }

  public void removeAbandoned() {
    pieces.removeIf(Piece::isAbandoned);
  }

  /** Names the first row for an error message. */
  public String describeFirstRecord() {
    return "record " + pieces.getFirst().records.getId(pieces.getFirst().from);
  }

  public void clear() {
    pieces.clear();
  }

  /**
   * Removes the next request, cut to and charged to {@code quota}. Returns null if a large first
   * row has to wait, or if no row is permitted.
   */
  public @Nullable Chunk takeChunk(ConnectionQuota quota, int maxRowCount, long maxBytes) {
    Chunk chunk = takeChunk(maxRowCount, Math.min(maxBytes, quota.getSpareBufferBytes()));
    if (chunk.getRowCount() > 0 && quota.acquireBuffer(chunk.getEstimatedBytes())) {
      return chunk;
    }
    restoreChunk(chunk);
    return null;
  }

  /**
   * Removes the longest prefix of the permitted rows that has one format and schema and is within
   * the limits; at least one row, if any is permitted.
   */
  Chunk takeChunk(int maxRowCount, long maxBytes) {
    HeldPieces held = new HeldPieces();
    Chunk chunk = takeChunk(maxRowCount, maxBytes, held);
    held.skipped.reversed().forEach(pieces::addFirst);
    return chunk;
  }

  private Chunk takeChunk(int maxRowCount, long maxBytes, HeldPieces held) {
    List<Piece> taken = new ArrayList<>();
    int rowCount = 0;
    long sizeBytes = 0;
    while (held.skipToPermittedPiece()
        && (taken.isEmpty() || taken.getFirst().canShareRequest(pieces.getFirst()))) {
      Piece piece = pieces.getFirst();
      long fittingCount =
          Math.min(maxRowCount - rowCount, (maxBytes - sizeBytes) / piece.tracker.rowBytes);
      int count = Math.clamp(fittingCount, taken.isEmpty() ? 1 : 0, piece.getRowCount());
      // A piece is cut, which copies it, only if it could not fill a request by itself.
      if (count < piece.getRowCount() && !taken.isEmpty()) {
        return new Chunk(taken, rowCount, true);
      }
      pieces.removeFirst();
      if (count < piece.getRowCount()) {
        pieces.addFirst(new Piece(piece.tracker, piece.records, piece.from + count, piece.to));
        return new Chunk(
            List.of(new Piece(piece.tracker, piece.records, piece.from, piece.from + count)),
            count,
            true);
      }
      taken.add(piece);
      rowCount += count;
      sizeBytes += count * piece.tracker.rowBytes;
    }
    return new Chunk(taken, rowCount, false);
  }

  /** Returns the rows of {@code chunk} to the head of the queue. */
  public void restoreChunk(Chunk chunk) {
    for (Piece piece : chunk.getPieces().reversed()) {
      if (!piece.isAbandoned()) {
        pieces.addFirst(piece);
      }
    }
  }

  /** Moves every row to the head of {@code target}. */
  public void prependTo(DeliveryQueue target) {
    while (!pieces.isEmpty()) {
      target.pieces.addFirst(pieces.removeLast());
    }
  }

  /** Moves every row to the tail of the target that its key selects. */
  public void distributeByKey(List<DeliveryQueue> targets) {
    for (Piece piece; (piece = pieces.pollFirst()) != null; ) {
      if (targets.size() == 1) {
        targets.getFirst().pieces.add(piece);
      } else {
        distributePiece(piece, targets);
      }
    }
  }

  private static void distributePiece(Piece piece, List<DeliveryQueue> targets) {
    int[][] rows = new int[targets.size()][piece.getRowCount()];
    int[] counts = new int[targets.size()];
    for (int row = piece.from; row < piece.to; row++) {
      // The high bits, because the keys of one partition share the hash's low bits.
      int index = (int) (Keys.hashKey(piece.records.keys(), row) >>> 40) % targets.size();
      rows[index][counts[index]++] = row;
    }
    for (int i = 0; i < counts.length; i++) {
      if (counts[i] > 0) {
        targets
            .get(i)
            .pieces
            .add(
                new Piece(
                    piece.tracker, piece.records.selectRows(rows[i], counts[i]), 0, counts[i]));
      }
    }
  }
}
