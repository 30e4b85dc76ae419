package dev.penstock.engine.program;

import dev.penstock.core.data.Column;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.operator.FailedRecords;
import dev.penstock.operator.Junction;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The logic of a relay with {@code key}. */
public final class Rekeying {
  private Rekeying() {}

  /** Returns {@code input} with the field {@code keyName} as its key. A null key is a failure. */
  public static Junction.Output replaceKeys(Junction.Output input, String keyName) {
    Records records = input.records();
    Column keys = records.batch().columns().get(records.batch().schema().indexOf(keyName));
    if (keys.nulls() == null) {
      return new Junction.Output(records.withKeys(keys), null, input.failures());
    }
    String error = "key: the field '" + keyName + "' is null";
    NavigableMap<Integer, String> errors = new TreeMap<>();
    int[] rows = new int[records.getRowCount()];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      if (keys.isNull(row)) {
        errors.put(row, error);
      } else {
        rows[count++] = row;
      }
    }
    List<RecordFailure> failures = input.failures();
    if (!errors.isEmpty()) {
      FailedRecords failed = new FailedRecords(FailedRecords.createChunks(records, errors));
      failures =
          failures.isEmpty() ? failed : Stream.concat(failures.stream(), failed.stream()).toList();
    }
    return new Junction.Output(records.withKeys(keys).selectRows(rows, count), null, failures);
  }
}
