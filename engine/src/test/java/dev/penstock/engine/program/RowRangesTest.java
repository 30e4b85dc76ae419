package dev.penstock.engine.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RecordMerger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowRangesTest {
  private static final Schema SCHEMA = Schema.of(new Field("index", FieldType.INT, false));
  private static final int WINDOW_COUNT = 40;

  @Test
  void keepsTheOrderOfOneRecordsWindowsThatArriveThroughTwoLogs() {
    Junction.Output[] logs = {createWindows(1), createWindows(0)};
    RowRanges ranges = new RowRanges(logs);
    List<Object> indexes = new ArrayList<>();
    int rangeCount = 0;
    do {
      Records merged =
          RecordMerger.mergeInputs(
              Arrays.stream(ranges.selectRange(logs)).map(Junction.Output::records).toList());
      IntStream.range(0, merged.getRowCount())
          .forEach(row -> indexes.add(merged.batch().getValue(row, 0)));
      ranges.passRange();
      rangeCount++;
    } while (!ranges.isLast());

    assertThat(rangeCount).isGreaterThan(1);
    assertThat(indexes).isEqualTo(LongStream.range(0, WINDOW_COUNT).boxed().toList());
  }

  /** Returns every second window of one record. */
  private static Junction.Output createWindows(long firstIndex) {
    List<Records> windows = new ArrayList<>();
    for (long index = firstIndex; index < WINDOW_COUNT; index += 2) {
      Batch batch = Batch.fromRows(SCHEMA, List.of(List.of(index)));
      windows.add(
          RecordMerger.appendSuffix(
              Records.of(new Origin(1, 0, 1, 0), batch, batch.columns().getFirst()), "/w" + index));
    }
    return new Junction.Output(RecordMerger.merge(windows), null, List.of());
  }
}
