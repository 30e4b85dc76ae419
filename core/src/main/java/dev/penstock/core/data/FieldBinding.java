package dev.penstock.core.data;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Limits a producer to the records in which a string or int {@code field} has {@code value}. */
public record FieldBinding(String field, String value) {
  /** Returns why {@code batch} violates the binding, or null if it does not. */
  public @Nullable String findViolation(Batch batch) {
    return findViolation(batch, 0);
  }

  /** Like {@link #findViolation(Batch)}, for a batch that follows {@code recordCount} records. */
  public @Nullable String findViolation(Batch batch, long recordCount) {
    int index = batch.schema().indexOf(field);
    FieldType type = index < 0 ? null : batch.schema().getField(index).type();
    if (type != FieldType.STRING && type != FieldType.INT) {
      return describeViolation("the ingestor has no such field of type string or int");
    }
    Column column = batch.columns().get(index);
    IntPredicate hasValue = createMatcher(column);
    for (int row = 0; row < batch.rowCount(); row++) {
      if (column.isNull(row) || !hasValue.test(row)) {
        return describeViolation("record " + (recordCount + row + 1) + " has another value");
      }
    }
    return null;
  }

  /**
   * Returns the id under which the receipts of {@code producerId} are stored. Producers with
   * different values share no id, so none can use up another's sequences or read its receipts.
   */
  public String qualifyProducerId(String producerId) {
    return "@" + value.length() + ":" + value + "/" + producerId;
  }

  private IntPredicate createMatcher(Column column) {
    return switch (column) {
      case BytesColumn(int[] offsets, byte[] data, _) -> {
        byte[] expected = value.getBytes(StandardCharsets.UTF_8);
        yield row ->
            Arrays.equals(data, offsets[row], offsets[row + 1], expected, 0, expected.length);
      }
      case LongColumn(long[] values, _) -> {
        try {
          long expected = Long.parseLong(value);
          yield row -> values[row] == expected;
        } catch (NumberFormatException _) {
          yield _ -> false;
        }
      }
    };
  }

  private String describeViolation(String cause) {
    return "The token may send only records with %s='%s', but %s".formatted(field, value, cause);
  }
}
