package dev.penstock.operator.step;

import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.operator.Junction;
import java.nio.charset.StandardCharsets;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Keeps a restored cluster from using an id of the original cluster for other content. */
final class RestoreTags {
  private RestoreTags() {}

  /**
   * Tags the input of a step whose output depends on the earlier rows of its key, unless the backup
   * determines their order. It does so for one ingestor without a window, sort or keyed relay.
   */
  static Records tagUnorderedRows(Records input, Attempt attempt) {
    Junction.StateContext state = attempt.getState();
    return input.provenance() == null
            && state.otherIngestorsNanos() == Long.MAX_VALUE
            && !state.restores().hasInterleavedIngestors()
        ? input
        : tagInput(input, attempt);
  }

  /** Tags every row of {@code input} that has the id of a record from before the restore. */
  static Records tagInput(Records input, Attempt attempt) {
    return tagRows(
        input, attempt.getState().restores().epoch(), row -> attempt.getRecordNumber(input, row));
  }

  /** Appends {@link RestoreEpoch#formatTag} to each id. */
  static Records tagRows(Records records, RestoreEpoch epoch, IntToLongFunction recordNumbers) {
    int rowCount = records.getRowCount();
    long minNumber = epoch.getMinRecordNumber();
    if (!epoch.isRestored()
        || IntStream.range(0, rowCount).mapToLong(recordNumbers).allMatch(n -> n >= minNumber)) {
      return records;
    }
    ColumnBuilder suffixes = new ColumnBuilder(FieldType.STRING, rowCount);
    for (int row = 0; row < rowCount; row++) {
      String suffix = records.getSuffix(row);
      byte[] tagged =
          (suffix + epoch.formatTag(recordNumbers.applyAsLong(row), suffix))
              .getBytes(StandardCharsets.UTF_8);
      suffixes.appendBytes(tagged, 0, tagged.length);
    }
    return records.withSuffixes((BytesColumn) suffixes.build());
  }
}
