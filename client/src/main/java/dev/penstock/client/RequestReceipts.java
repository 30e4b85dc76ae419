package dev.penstock.client;

import dev.penstock.client.protocol.Frame;
import java.util.Objects;

/** The receipts of one request. */
record RequestReceipts(Frame.Accepted accepted) implements Receipts {
  @Override
  public int getRowCount() {
    return accepted.rowCount();
  }

  @Override
  public long getPartitionId(int row) {
    Objects.checkIndex(row, getRowCount());
    return accepted.partitionId();
  }

  @Override
  public long getRecordNumber(int row) {
    return accepted.firstRecordNumber() + Objects.checkIndex(row, getRowCount());
  }

  @Override
  public long getRevision(int row) {
    Objects.checkIndex(row, getRowCount());
    return accepted.revision();
  }
}
