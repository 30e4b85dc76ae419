package dev.penstock.client;

import dev.penstock.client.protocol.Frame;
import java.util.List;
import java.util.Objects;

/** The receipts of a batch, assembled from those of its shares. */
public final class BatchReceipts implements Receipts {
  private final List<Frame.Accepted> parts;
  private final int rowCount;

  /** Both are empty if there is one part, whose rows are then the batch's. */
  private final int[] partByRow;

  private final int[] offsetByRow;

  /** Creates the receipts of a batch that was sent as one request. */
  public BatchReceipts(Frame.Accepted accepted) {
    this(List.of(accepted), List.of());
  }

  /** Creates the receipts of a batch whose rows {@code sourceRows[i]} got {@code parts[i]}. */
  public BatchReceipts(List<Frame.Accepted> parts, List<int[]> sourceRows) {
    this.parts = parts;
    int total = 0;
    for (Frame.Accepted part : parts) {
      total += part.rowCount();
    }
    rowCount = total;
    partByRow = new int[parts.size() > 1 ? total : 0];
    offsetByRow = new int[partByRow.length];
    for (int part = 0; parts.size() > 1 && part < parts.size(); part++) {
      int[] rows = sourceRows.get(part);
      for (int offset = 0; offset < rows.length; offset++) {
        partByRow[rows[offset]] = part;
        offsetByRow[rows[offset]] = offset;
      }
    }
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public long getPartitionId(int row) {
    return getPart(row).partitionId();
  }

  @Override
  public long getRecordNumber(int row) {
    return getPart(row).firstRecordNumber() + (parts.size() == 1 ? row : offsetByRow[row]);
  }

  @Override
  public long getRevision(int row) {
    return getPart(row).revision();
  }

  private Frame.Accepted getPart(int row) {
    Objects.checkIndex(row, rowCount);
    return parts.get(parts.size() == 1 ? 0 : partByRow[row]);
  }
}
