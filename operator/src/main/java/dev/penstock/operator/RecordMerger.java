package dev.penstock.operator;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Provenance;
import dev.penstock.core.data.Records;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Splits records by route and merges the branches of a diamond. */
public final class RecordMerger {
  private RecordMerger() {}

  /** Returns the rows of {@code output} whose route is {@code routeIndex}. */
  public static Records selectRoute(Junction.Output output, int routeIndex) {
    Records records = output.records();
    byte[] routes = output.routes();
    if (routes == null) {
      return routeIndex == 0 ? records : records.selectRows(new int[0], 0);
    }
    int[] rows = new int[records.getRowCount()];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[count] = row;
      count += routes[row] == routeIndex ? 1 : 0;
    }
    return count == rows.length ? records : records.selectRows(rows, count);
  }

  /**
   * Returns the rows {@code [from, to)} of {@code output}, with an origin that starts {@code
   * skippedRecordCount} records later.
   */
  public static Junction.Output selectRange(
      Junction.Output output, int from, int to, int skippedRecordCount) {
    Records records = output.records();
    Origin origin = records.origin();
    Batch batch = records.batch().selectRange(from, to);
    int[] originRows = new int[to - from];
    Arrays.setAll(originRows, row -> records.originRows()[from + row] - skippedRecordCount);
    // A key that is not one of the batch's columns would count twice towards the size limits.
    int keyIndex = records.batch().columns().indexOf(records.keys());
    return new Junction.Output(
        new Records(
            new Origin(
                origin.partitionId(),
                origin.firstRecordNumber() + skippedRecordCount,
                origin.revision(),
                origin.ingestTimeNanos()),
            batch,
            originRows,
            keyIndex < 0 ? records.keys().selectRange(from, to) : batch.columns().get(keyIndex),
            records.suffixes() == null ? null : records.suffixes().selectRange(from, to),
            records.provenance() == null
                ? null
                : new Provenance(records.provenance().batch().selectRange(from, to))),
        output.routes() == null ? null : Arrays.copyOfRange(output.routes(), from, to),
        List.of());
  }

  /** Appends {@code suffix}, which is empty or starts with {@code /}, to the id of every row. */
  public static Records appendSuffix(Records records, String suffix) {
    if (suffix.isEmpty()) {
      return records;
    }
    byte[] added = suffix.getBytes(StandardCharsets.UTF_8);
    BytesColumn existing = records.suffixes();
    int rowCount = records.getRowCount();
    int[] offsets = new int[rowCount + 1];
    byte[] data =
        new byte[added.length * rowCount + (existing == null ? 0 : existing.offsets()[rowCount])];
    for (int row = 0, end = 0; row < rowCount; row++) {
      if (existing != null) {
        System.arraycopy(
            existing.data(), existing.offsets()[row], data, end, existing.getLength(row));
        end += existing.getLength(row);
      }
      System.arraycopy(added, 0, data, end, added.length);
      end += added.length;
      offsets[row + 1] = end;
    }
    return records.withSuffixes(new BytesColumn(offsets, data, null));
  }

  /** Merges one or more parts of the same origin and schema, by origin row and then list order. */
  public static Records merge(List<Records> parts) {
    return merge(parts, false);
  }

  /**
   * As {@link #merge}, for a node's inputs. Windows that were emitted together, and the copies of
   * an {@code explode} that took different paths, keep their order.
   */
  public static Records mergeInputs(List<Records> parts) {
    return merge(parts, true);
  }

  private static Records merge(List<Records> parts, boolean ordersWindows) {
    List<Records> nonEmpty = new ArrayList<>(parts);
    nonEmpty.removeIf(part -> part.getRowCount() == 0);
    if (nonEmpty.size() <= 1) {
      return nonEmpty.isEmpty() ? parts.getFirst() : nonEmpty.getFirst();
    }
    Records all = concatenate(nonEmpty);
    int[] originRows = all.originRows();
    int lastOriginRow = 0;
    for (Records part : nonEmpty) {
      lastOriginRow = Math.max(lastOriginRow, part.originRows()[part.getRowCount() - 1]);
    }
    // A counting sort is stable, and linear in the size of the partition entry.
    int[] starts = new int[lastOriginRow + 2];
    for (int originRow : originRows) {
      starts[originRow + 1]++;
    }
    for (int i = 1; i < starts.length; i++) {
      starts[i] += starts[i - 1];
    }
    int[] order = new int[originRows.length];
    for (int row = 0; row < order.length; row++) {
      order[starts[originRows[row]]++] = row;
    }
    BytesColumn suffixes = all.suffixes();
    if (ordersWindows && suffixes != null && WindowOrder.mayHaveNumbers(suffixes, order.length)) {
      orderWindows(nonEmpty, order, starts, suffixes);
    }
    return all.selectRows(order, order.length);
  }

  /** {@code ends} has the index in {@code order} after the rows of each origin row. */
  private static void orderWindows(
      List<Records> parts, int[] order, int[] ends, BytesColumn suffixes) {
    int[] partOfRow = new int[order.length];
    int firstRow = 0;
    for (int part = 0; part < parts.size(); part++) {
      int endRow = firstRow + parts.get(part).getRowCount();
      Arrays.fill(partOfRow, firstRow, endRow, part);
      firstRow = endRow;
    }
    int start = 0;
    for (int end : ends) {
      if (end > start && partOfRow[order[start]] != partOfRow[order[end - 1]]) {
        WindowOrder.interleaveRows(order, start, end, partOfRow, suffixes);
      }
      start = end;
    }
  }

  /** Concatenates one or more parts of the same schema. The result has the first one's origin. */
  public static Records concatenate(List<Records> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    int[] rowCounts = new int[parts.size()];
    List<Batch> batches = new ArrayList<>();
    List<Column> keys = new ArrayList<>();
    boolean hasSuffixes = false;
    boolean hasProvenance = false;
    for (Records part : parts) {
      rowCounts[batches.size()] = part.getRowCount();
      batches.add(part.batch());
      keys.add(part.keys());
      hasSuffixes |= part.suffixes() != null;
      hasProvenance |= part.provenance() != null;
    }
    Batch batch = Batch.concatenate(batches);
    int[] originRows = new int[batch.rowCount()];
    for (int i = 0, start = 0; i < rowCounts.length; start += rowCounts[i++]) {
      System.arraycopy(parts.get(i).originRows(), 0, originRows, start, rowCounts[i]);
    }
    int keyIndex = batches.getFirst().columns().indexOf(keys.getFirst());
    for (int i = 1; i < rowCounts.length && keyIndex >= 0; i++) {
      keyIndex = batches.get(i).columns().get(keyIndex).equals(keys.get(i)) ? keyIndex : -1;
    }
    return new Records(
        parts.getFirst().origin(),
        batch,
        originRows,
        keyIndex < 0 ? Column.concatenate(keys, rowCounts) : batch.columns().get(keyIndex),
        hasSuffixes ? concatenateSuffixes(parts, rowCounts) : null,
        hasProvenance ? concatenateProvenance(parts) : null);
  }

  private static Provenance concatenateProvenance(List<Records> parts) {
    return new Provenance(
        Batch.concatenate(
            parts.stream().map(part -> Provenance.fromRecords(part).batch()).toList()));
  }

  private static BytesColumn concatenateSuffixes(List<Records> parts, int[] rowCounts) {
    List<Column> columns = new ArrayList<>();
    for (Records part : parts) {
      BytesColumn suffixes = part.suffixes();
      columns.add(
          suffixes != null
              ? suffixes
              : new BytesColumn(new int[part.getRowCount() + 1], new byte[0], null));
    }
    return (BytesColumn) Column.concatenate(columns, rowCounts);
  }
}
