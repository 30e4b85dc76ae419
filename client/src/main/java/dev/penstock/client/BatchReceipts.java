package dev.penstock.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The receipts of a batch, assembled from those of its shares. */
final class BatchReceipts implements Receipts {
  private final List<Receipts> parts;
  private final int[] partByRow;
  private final int[] offsetByRow;

  private BatchReceipts(List<Receipts> parts, List<int[]> sourceRows) {
    this.parts = parts;
    partByRow = new int[sourceRows.stream().mapToInt(rows -> rows.length).sum()];
    offsetByRow = new int[partByRow.length];
    for (int part = 0; part < parts.size(); part++) {
      int[] rows = sourceRows.get(part);
      for (int offset = 0; offset < rows.length; offset++) {
        partByRow[rows[offset]] = part;
        offsetByRow[rows[offset]] = offset;
      }
    }
  }

  /** Completes with the receipts of the batch that was sent as {@code requests}. */
  static CompletableFuture<Receipts> combineOutcomes(List<EncodedRequest> requests) {
    if (requests.size() == 1) {
      return requests.getFirst().outcome().copy();
    }
    List<CompletableFuture<Receipts>> outcomes =
        requests.stream().map(EncodedRequest::outcome).toList();
    List<int[]> sourceRows = requests.stream().map(EncodedRequest::sourceRows).toList();
    return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ ->
            new BatchReceipts(outcomes.stream().map(CompletableFuture::join).toList(), sourceRows));
  }

  @Override
  public int getRowCount() {
    return partByRow.length;
  }

  @Override
  public long getPartitionId(int row) {
    return parts.get(partByRow[row]).getPartitionId(offsetByRow[row]);
  }

  @Override
  public long getRecordNumber(int row) {
    return parts.get(partByRow[row]).getRecordNumber(offsetByRow[row]);
  }

  @Override
  public long getRevision(int row) {
    return parts.get(partByRow[row]).getRevision(offsetByRow[row]);
  }
}
