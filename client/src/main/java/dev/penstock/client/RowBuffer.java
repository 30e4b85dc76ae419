package dev.penstock.client;

import dev.penstock.client.protocol.Frame;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Single records that wait to be sent as one batch. Not thread-safe. */
final class RowBuffer {
  private static final int ROW_OVERHEAD_BYTES = 96;

  private final Schema schema;
  private final List<List<@Nullable Object>> rows = new ArrayList<>();
  private final List<CompletableFuture<Receipt>> outcomes = new ArrayList<>();

  /** The caller's values of each row, which another schema may convert differently. */
  private final List<@Nullable Object[]> sourceValues = new ArrayList<>();

  private long sizeBytes;

  RowBuffer(Schema schema) {
    this.schema = schema;
  }

  /**
   * Returns the values of {@code record} in schema order.
   *
   * @throws PenstockException if the record does not fit {@code schema}
   */
  static List<@Nullable Object> convertRecord(Schema schema, Map<String, ?> record) {
    List<@Nullable Object> row = new ArrayList<>(schema.size());
    int knownCount = 0;
    for (Field field : schema.fields()) {
      Object value = record.get(field.name());
      if (value == null && !field.optional()) {
        throw createError(field.name(), "required, but missing or null");
      }
      knownCount += value != null || record.containsKey(field.name()) ? 1 : 0;
      row.add(value == null ? null : convertValue(field, value));
    }
    if (knownCount < record.size()) {
      throw createError(
          record.keySet().stream()
              .filter(name -> schema.indexOf(name) < 0)
              .findFirst()
              .orElseThrow(),
          "not in the schema");
    }
    return row;
  }

  /** Returns a schema for {@code record}, with the types of {@code known} where its values fit. */
  static Schema inferSchema(Schema known, String keyField, Map<String, ?> record) {
    List<Field> fields = new ArrayList<>(List.of(known.getField(known.indexOf(keyField))));
    record.forEach((name, value) -> {
      if (value == null && !name.equals(keyField)) {
        // A column without a value is an absent field, whatever its type.
        fields.add(new Field(name, FieldType.BOOL, true));
      } else if (value != null && !name.equals(keyField)) {
        int index = known.indexOf(name);
        boolean fits = index >= 0 && isExact(known.getField(index).type(), value);
        fields.add(new Field(name, fits ? known.getField(index).type() : inferType(value), false));
      }
    });
    return new Schema(fields);
  }

  /**
   * The field may have become an {@code int}, so a long must not be rounded for a former double.
   */
  private static boolean isExact(FieldType type, Object value) {
    return tryConvertValue(type, value) != null
        && !(type == FieldType.DOUBLE
            && value instanceof Long number
            && (number >= 1L << 53 || number <= -(1L << 53)));
  }

  private static FieldType inferType(Object value) {
    return Stream.of(FieldType.values())
        .filter(type -> tryConvertValue(type, value) != null)
        .findFirst()
        .orElse(FieldType.DOUBLE);
  }

  static long estimateBytes(List<@Nullable Object> row) {
    long estimate = ROW_OVERHEAD_BYTES;
    for (Object value : row) {
      estimate += value instanceof byte[] bytes ? Long.BYTES + bytes.length : Long.BYTES;
    }
    return estimate;
  }

  Schema getSchema() {
    return schema;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void addRow(
      Map<String, ?> record,
      List<@Nullable Object> row,
      long rowBytes,
      CompletableFuture<Receipt> outcome) {
    @Nullable Object[] values = new Object[row.size()];
    for (int index = 0; index < values.length; index++) {
      Field field = schema.getField(index);
      // The row has a copy of an array, which the caller may reuse.
      values[index] = field.type() == FieldType.BYTES ? row.get(index) : record.get(field.name());
    }
    sourceValues.add(values);
    rows.add(row);
    sizeBytes += rowBytes;
    outcomes.add(outcome);
  }

  Batch buildBatch() {
    Batch batch = Batch.fromRows(schema, rows);
    rows.clear();
    return batch;
  }

  /**
   * Moves {@code sourceRows} to a buffer of {@code current}, and fails those that do not fit it.
   */
  RowBuffer convertRows(int[] sourceRows, Schema current) {
    RowBuffer converted = new RowBuffer(current);
    for (int row : sourceRows) {
      Map<String, Object> record = new HashMap<>();
      for (int index = 0; index < schema.size(); index++) {
        Object value = sourceValues.get(row)[index];
        if (value != null) {
          record.put(schema.getField(index).name(), value);
        }
      }
      try {
        converted.addRow(record, convertRecord(current, record), 0, outcomes.get(row));
      } catch (PenstockException e) {
        outcomes.get(row).completeExceptionally(e);
      }
    }
    return converted;
  }

  /** Completes the futures of {@code sourceRows}, which were sent as one request. */
  void completeRows(
      int[] sourceRows, Frame.@Nullable Accepted accepted, @Nullable Throwable failure) {
    Receipts receipts = accepted == null ? null : new BatchReceipts(accepted);
    for (int i = 0; i < sourceRows.length; i++) {
      CompletableFuture<Receipt> outcome = outcomes.get(sourceRows[i]);
      if (receipts == null) {
        outcome.completeExceptionally(Objects.requireNonNull(failure));
      } else {
        outcome.complete(new Receipt(receipts.getId(i), receipts.getRevision(i)));
      }
    }
  }

  private static @Nullable Object tryConvertValue(FieldType type, Object value) {
    boolean integral = value instanceof Long || value instanceof Integer || value instanceof Short;
    return switch (type) {
      case STRING -> value instanceof String text ? text.getBytes(StandardCharsets.UTF_8) : null;
      case BYTES -> value instanceof byte[] bytes ? bytes.clone() : null;
      case BOOL -> value instanceof Boolean ? value : null;
      case INT -> integral ? ((Number) value).longValue() : null;
      case DOUBLE ->
          value instanceof Number number && Double.isFinite(number.doubleValue())
              ? number.doubleValue()
              : null;
      case TIMESTAMP ->
          value instanceof Instant time
              ? convertInstant(time)
              : value instanceof Long ? value : null;
    };
  }

  private static Object convertValue(Field field, Object value) {
    if (value instanceof String text && ColumnBuilder.hasUnpairedSurrogate(text)) {
      throw createError(field.name(), "the string has an unpaired surrogate");
    }
    Object converted = tryConvertValue(field.type(), value);
    if (converted == null) {
      throw createError(
          field.name(),
          "expected %s, found %s %s"
              .formatted(field.type().getName(), value.getClass().getSimpleName(), value));
    }
    return converted;
  }

  private static @Nullable Long convertInstant(Instant time) {
    boolean representable = Math.abs(time.getEpochSecond()) < Long.MAX_VALUE / 1_000_000_000L;
    return representable ? Duration.between(Instant.EPOCH, time).toNanos() : null;
  }

  private static PenstockException createError(String field, String cause) {
    return new PenstockException(
        PenstockException.Code.INVALID_RECORDS, "field '%s': %s".formatted(field, cause));
  }
}
