package dev.penstock.engine.feed;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StreamHeader;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides a large partition entry into ranges of rows. Each takes one of the positions below the
 * entry's own, so everything downstream treats it as an entry, whatever the size of the request.
 */
public final class EntrySlices {
  private final StreamHeader header;
  private final Records records;

  /** The first row of each slice, and then the row count. */
  private final int[] boundaries;

  EntrySlices(StreamHeader header, Records records, int sliceBytes) {
    this.header = header;
    this.records = records;
    Batch batch = records.batch();
    long totalBytes = batch.getSizeBytes();
    long targetBytes = Math.ceilDiv(totalBytes, Math.ceilDiv(totalBytes, sliceBytes));
    IntStream.Builder rows = IntStream.builder();
    for (int row = 0; row < batch.rowCount(); row = findSliceEnd(batch, row, targetBytes)) {
      rows.add(row);
    }
    boundaries = rows.add(batch.rowCount()).build().toArray();
  }

  /**
   * Returns the end of the shortest range from {@code start} with {@code targetBytes}, or of the
   * batch.
   */
  private static int findSliceEnd(Batch batch, int start, long targetBytes) {
    long endBytes = batch.getPrefixSizeBytes(start) + targetBytes;
    int low = start + 1;
    int high = batch.rowCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (batch.getPrefixSizeBytes(middle) >= endBytes) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Returns the records of a partition entry as the slices in which tasks process them. */
  public static List<Records> splitRecords(StreamHeader header, Records records, int sliceBytes) {
    if (records.batch().getSizeBytes() <= sliceBytes) {
      return List.of(records);
    }
    EntrySlices slices = new EntrySlices(header, records, sliceBytes);
    return IntStream.range(0, slices.getCount())
        .mapToObj(index -> slices.selectRecords(index, slices.createHeader(index).origin()))
        .toList();
  }

  int getCount() {
    return boundaries.length - 1;
  }

  /** Returns the header of a slice. Only the last slice's mark is valid for a cursor. */
  StreamHeader createHeader(int index) {
    Origin origin = header.origin();
    Mark mark = header.mark();
    long position = mark.position() - (getCount() - 1 - index);
    return new StreamHeader(
        new Origin(
            origin.partitionId(),
            origin.firstRecordNumber() + boundaries[index],
            origin.revision(),
            origin.ingestTimeNanos()),
        index == 0 ? header.previousPosition() : position - 1,
        new Mark(
            position,
            mark.nextOffset(),
            origin.firstRecordNumber() + boundaries[index + 1],
            mark.byteCount(),
            mark.ingestTimeNanos(),
            mark.skippedNumberCount()));
  }

  Records selectRecords(int index, Origin origin) {
    int from = boundaries[index];
    int to = boundaries[index + 1];
    Batch batch = records.batch().selectRange(from, to);
    // A key that is not one of the batch's columns would count twice towards the size limits.
    int keyIndex = records.batch().columns().indexOf(records.keys());
    return Records.of(
        origin,
        batch,
        keyIndex < 0 ? records.keys().selectRange(from, to) : batch.columns().get(keyIndex));
  }
}
