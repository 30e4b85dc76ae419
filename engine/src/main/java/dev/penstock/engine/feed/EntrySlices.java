package dev.penstock.engine.feed;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Records;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RecordMerger;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Divides a large partition entry into ranges of rows. Each takes one of the positions below the
 * entry's own, so everything downstream treats it as an entry, whatever the size of the request.
 */
public final class EntrySlices {
  private final StreamHeader header;
  private final Junction.Output output;
  private final Records records;

  /** The first row of each slice, and then the row count. */
  private final int[] boundaries;

  /** Whether each record has a position, so that a slice can be divided further. */
  private final boolean hasRecordPositions;

  EntrySlices(
      StreamHeader header, Junction.Output output, int sliceBytes, boolean hasRecordPositions) {
    this.output = output;
    records = output.records();
    this.header = header;

    Batch batch = records.batch();
    long totalBytes = batch.getSizeBytes();
    long targetBytes = Math.ceilDiv(totalBytes, Math.ceilDiv(totalBytes, sliceBytes));
    IntStream.Builder rows = IntStream.builder();
    for (int row = 0; row < batch.rowCount(); row = findSliceEnd(batch, row, targetBytes)) {
      rows.add(row);
    }
    boundaries = rows.add(batch.rowCount()).build().toArray();
    this.hasRecordPositions =
        hasRecordPositions && countPrecedingNumbers(getCount()) < Mark.POSITIONS_PER_ENTRY;
  }

  /**
   * Returns the end of the shortest range from {@code start} with {@code targetBytes}, or of the
   * batch.
   */
  private static int findSliceEnd(Batch batch, int start, long targetBytes) {
    long endBytes = batch.getPrefixSizeBytes(start) + targetBytes;
    return findFirst(start + 1, batch.rowCount(), end -> batch.getPrefixSizeBytes(end) >= endBytes);
  }

  /** Returns the records of a partition entry as the slices in which tasks process them. */
  public static List<Records> splitRecords(StreamHeader header, Records records, int sliceBytes) {
    if (records.batch().getSizeBytes() <= sliceBytes) {
      return List.of(records);
    }
    EntrySlices slices =
        new EntrySlices(header, new Junction.Output(records, null, List.of()), sliceBytes, false);
    return IntStream.range(0, slices.getCount())
        .mapToObj(index -> slices.selectRecords(index).records())
        .toList();
  }

  int getCount() {
    return boundaries.length - 1;
  }

  /** Returns the header of a slice. Only the last slice's mark is valid for a cursor. */
  StreamHeader createHeader(int index) {
    long firstNumber = header.origin().firstRecordNumber();
    return header.selectRange(
        firstNumber + countPrecedingNumbers(index),
        firstNumber + countPrecedingNumbers(index + 1),
        index == 0 ? header.previousPosition() : getPosition(index - 1),
        getPosition(index));
  }

  Junction.Output selectRecords(int index) {
    return RecordMerger.selectRange(
        output, boundaries[index], boundaries[index + 1], countPrecedingNumbers(index));
  }

  /**
   * Returns the rows of {@code output} that derive from the records {@code [firstNumber,
   * endNumber)}.
   */
  static Junction.Output selectRecords(Junction.Output output, long firstNumber, long endNumber) {
    Records all = output.records();
    int skippedCount = (int) (firstNumber - all.origin().firstRecordNumber());
    return RecordMerger.selectRange(
        output,
        findFirstRow(all, skippedCount),
        findFirstRow(all, skippedCount + endNumber - firstNumber),
        skippedCount);
  }

  /** Returns the first row whose origin row is at least {@code originRow}, or the row count. */
  private static int findFirstRow(Records records, long originRow) {
    return findFirst(0, records.getRowCount(), row -> records.originRows()[row] >= originRow);
  }

  /**
   * Returns the first index in {@code [from, to)} from which {@code isReached} holds, or {@code
   * to}.
   */
  private static int findFirst(int from, int to, IntPredicate isReached) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isReached.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private long getPosition(int index) {
    return header.mark().position()
        - (hasRecordPositions
            ? countPrecedingNumbers(getCount()) - countPrecedingNumbers(index + 1)
            : getCount() - 1 - index);
  }

  /** Returns the record numbers before the slice {@code index}, which include dead letters. */
  private int countPrecedingNumbers(int index) {
    return index == 0 ? 0 : records.originRows()[boundaries[index] - 1] + 1;
  }
}
