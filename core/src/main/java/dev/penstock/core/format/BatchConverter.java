package dev.penstock.core.format;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts batches that were written under another schema. As in text formats, values decide: a
 * column without a value is an absent field. Thread-safe.
 */
public final class BatchConverter {
  /** Below this, a double without a fraction is exactly the integer that the source sent. */
  private static final double MAX_EXACT_DOUBLE = 0x1p53;

  private static final int ABSENT = -1;

  private final Schema schema;
  private final DecodeOptions options;
  private final TargetSchema target;

  BatchConverter(Schema schema, DecodeOptions options) {
    this.schema = schema;
    this.options = options.withPreferredNanos();
    target = new TargetSchema(schema, options);
    target.requireDistinctColumns();
  }

  /** Returns {@code value} as {@code targetType}, or null. Only numbers change their type. */
  public static @Nullable Object convertValue(Object value, FieldType type, FieldType targetType) {
    if (type == targetType) {
      return value;
    }
    if (type == FieldType.INT && targetType == FieldType.DOUBLE) {
      return ((Long) value).doubleValue();
    }
    if (targetType == FieldType.INT
        && value instanceof Double number
        && Math.abs(number) < MAX_EXACT_DOUBLE
        && number == Math.rint(number)) {
      return number.longValue();
    }
    return null;
  }

  /** Matches fields by name, or throws {@link FormatException} if a row is invalid. */
  Batch convertBatch(Batch batch) {
    if (batch.schema().equals(schema) && options.columns().isEmpty()) {
      return batch;
    }
    int[] sourceIndexes = new int[schema.size()];
    Arrays.fill(sourceIndexes, ABSENT);
    for (int index = 0; index < batch.schema().size(); index++) {
      Field source = batch.schema().getField(index);
      int field =
          target.findField(
              target.resolveName(
                  source.name(), () -> batch.schema().fields().stream().map(Field::name)));
      if (field == TargetSchema.UNKNOWN) {
        if (!options.ignoreUnknown()
            && !IntStream.range(0, batch.rowCount()).allMatch(batch.columns().get(index)::isNull)) {
          throw createMismatch(source, "not in the schema");
        }
      } else if (field < schema.size()) {
        if (sourceIndexes[field] != ABSENT) {
          throw createMismatch(schema.getField(field), "the field occurs twice in the record");
        }
        sourceIndexes[field] = index;
      }
    }
    List<Column> columns = new ArrayList<>(schema.size());
    long remainingBytes = DecodeLimit.getMaxBytes();
    for (int index = 0; index < schema.size(); index++) {
      Field field = schema.getField(index);
      Column column =
          sourceIndexes[index] == ABSENT
              ? createAbsentColumn(index, batch.rowCount(), remainingBytes)
              : convertColumn(batch, sourceIndexes[index], field);
      if (!field.optional() && column.nulls() != null) {
        throw createMismatch(field, "required, but missing or null");
      }
      remainingBytes -= column.getSizeBytes(batch.rowCount());
      columns.add(column);
    }
    return new Batch(schema, batch.rowCount(), columns);
  }

  private Column createAbsentColumn(int field, int rowCount, long maxBytes) {
    // A constant is in its stored form: bytes, or 64 bits.
    boolean isVariableLength = schema.getField(field).type().isVariableLength();
    ColumnBuilder builder =
        new ColumnBuilder(isVariableLength ? FieldType.BYTES : FieldType.INT, 1);
    builder.appendValue(target.getConstant(field));
    Column constant = builder.build();
    if (constant.getSizeBytes(1) * rowCount > maxBytes) {
      throw new DecodeLimit.ExceededException();
    }
    return constant.selectRows(new int[rowCount], rowCount);
  }

  private Column convertColumn(Batch batch, int index, Field field) {
    Field source = batch.schema().getField(index);
    if (source.type() == field.type()) {
      return batch.columns().get(index);
    }
    boolean isEpoch = source.type() == FieldType.INT && field.type() == FieldType.TIMESTAMP;
    ColumnBuilder builder = new ColumnBuilder(field.type(), batch.rowCount());
    for (int row = 0; row < batch.rowCount(); row++) {
      Object value = batch.getValue(row, index);
      Object converted =
          value == null
              ? null
              : isEpoch
                  ? convertEpoch(value, field)
                  : convertValue(value, source.type(), field.type());
      if (value != null && converted == null) {
        throw createMismatch(
            field, "expected " + field.getTypeName() + ", found " + source.getTypeName());
      }
      builder.appendValue(converted);
    }
    return builder.build();
  }

  private Object convertEpoch(Object count, Field field) {
    try {
      return TimestampParser.parse(count.toString(), options, null);
    } catch (InvalidValueException e) {
      throw createMismatch(field, e.getReason());
    }
  }

  private static FormatException createMismatch(Field field, String cause) {
    return new FormatException("field " + FormatException.quote(field.name()) + ": " + cause);
  }
}
