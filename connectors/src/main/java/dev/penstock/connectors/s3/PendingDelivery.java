package dev.penstock.connectors.s3;

import dev.penstock.connectors.SinkStream;
import dev.penstock.connectors.delivery.Chunk;
import dev.penstock.core.connector.SinkConnection.Delivery;
import dev.penstock.core.data.RecordFailure;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The progress of one delivery, whose rows may be spread over objects. Not thread-safe. */
final class PendingDelivery {
  private final SinkStream.Item item;
  private final BitSet completedRows = new BitSet();
  private final List<RecordFailure> failures = new ArrayList<>();
  private int plannedRowCount;
  private int remainingRowCount;

  PendingDelivery(SinkStream.Item item) {
    this.item = item;
    remainingRowCount = item.delivery().records().getRowCount();
  }

  Delivery getDelivery() {
    return item.delivery();
  }

  boolean isAbandoned() {
    return item.isAbandoned().get() || item.delivery().permit().isCancelled();
  }

  boolean isPermitted() {
    return !item.isAbandoned().get() && item.delivery().permit().isGranted();
  }

  boolean isComplete() {
    return remainingRowCount == 0;
  }

  /** Returns the first row that is neither planned nor complete, or the row count. */
  int findUnplannedRow() {
    return completedRows.nextClearBit(plannedRowCount);
  }

  /** Sets how many rows from the start are in a current plan or complete. */
  void setPlannedRowCount(int rowCount) {
    plannedRowCount = rowCount;
  }

  void rejectRow(int row, String error) {
    failures.add(Chunk.createFailure(item.delivery().records(), row, error));
    completeRows(row, row + 1);
  }

  /** Completes the rows {@code [fromRow, toRow)}, and the delivery with its last row. */
  void completeRows(int fromRow, int toRow) {
    completedRows.set(fromRow, toRow);
    remainingRowCount -= toRow - fromRow;
    if (isComplete() && !item.isAbandoned().get()) {
      item.delivery().onDone().accept(failures);
    }
  }
}
