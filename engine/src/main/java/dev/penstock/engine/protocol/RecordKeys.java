package dev.penstock.engine.protocol;

import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Records;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of records that a junction could process ahead of a backlog.
 *
 * @param stateKeyField the {@code Program.findStateKeyField} of those records
 * @param hashes the {@link Keys#hashKey} of each distinct key
 */
@SuppressWarnings("ArrayRecordComponent")
public record RecordKeys(@Nullable String stateKeyField, boolean isVariableLength, long[] hashes) {
  /** Returns no keys, with which a caller tests whether the keys of a backlog are known. */
  public static RecordKeys createEmpty(@Nullable String stateKeyField) {
    return new RecordKeys(stateKeyField, false, new long[0]);
  }

  public static RecordKeys fromRecords(@Nullable String stateKeyField, Records records) {
    return new RecordKeys(
        stateKeyField,
        records.keys() instanceof BytesColumn,
        IntStream.range(0, records.getRowCount())
            .mapToLong(row -> Keys.hashKey(records.keys(), row))
            .distinct()
            .toArray());
  }
}
