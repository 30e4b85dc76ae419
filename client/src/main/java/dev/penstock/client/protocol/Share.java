package dev.penstock.client.protocol;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The rows of a batch that belong to one partition.
 *
 * @param sourceRows for each row of {@code batch}, its index in the batch that was split
 */
public record Share(int partitionIndex, int[] sourceRows, Batch batch) {
  /** Returns the shares of {@code source} that have rows, in partition order. */
  public static List<Share> splitBatch(Batch source, String keyField, int partitionCount) {
    int rowCount = source.rowCount();
    if (partitionCount == 1) {
      int[] rows = new int[rowCount];
      Arrays.setAll(rows, row -> row);
      return rowCount == 0 ? List.of() : List.of(new Share(0, rows, source));
    }
    Column keys = source.columns().get(source.schema().indexOf(keyField));
    int[] partitionByRow = new int[rowCount];
    int[] counts = new int[partitionCount];
    for (int row = 0; row < rowCount; row++) {
      partitionByRow[row] = Keys.selectPartition(keys, row, partitionCount);
      counts[partitionByRow[row]]++;
    }
    int[][] rowsByPartition = new int[partitionCount][];
    Arrays.setAll(rowsByPartition, index -> new int[counts[index]]);
    for (int row = rowCount - 1; row >= 0; row--) {
      rowsByPartition[partitionByRow[row]][--counts[partitionByRow[row]]] = row;
    }
    List<Share> shares = new ArrayList<>();
    for (int index = 0; index < partitionCount; index++) {
      int[] rows = rowsByPartition[index];
      if (rows.length > 0) {
        shares.add(
            new Share(
                index,
                rows,
                rows.length == rowCount ? source : source.selectRows(rows, rows.length)));
      }
    }
    return shares;
  }

  /** Returns the rows {@code [from, to)} of this share. */
  public Share slice(int from, int to) {
    return new Share(
        partitionIndex, Arrays.copyOfRange(sourceRows, from, to), batch.selectRange(from, to));
  }
}
