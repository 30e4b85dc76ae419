package dev.penstock.core.format;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.KeyFields;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes line protocol. Required strings and declared fields are tags, unless the protocol cannot
 * spell the value.
 */
final class InfluxEncoder implements Encoder {
  /** It exceeds the number of records in one request. */
  private static final long INGEST_INTERVAL_NANOS = 10_000_000;

  private static final byte[] INGEST_TIME_FLAG =
      ("," + InfluxFormat.INGEST_TIME_FIELD + "=true").getBytes(StandardCharsets.UTF_8);
  private static final byte[] UNTAGGED_PREFIX =
      InfluxFormat.UNTAGGED_PREFIX.getBytes(StandardCharsets.UTF_8);
  private static final byte[] BEFORE_ID = "_id=".getBytes(StandardCharsets.UTF_8);
  private static final byte[] BEFORE_REVISION = ",_revision=".getBytes(StandardCharsets.UTF_8);

  private final Schema schema;
  private final byte[][] labels;

  /** Whether each field gets {@link InfluxFormat#UNTAGGED_PREFIX} in a line with tags. */
  private final boolean[] needsPrefix;

  private final int timeField;
  private final InfluxWindows windows;
  private final InfluxSeriesWriter series;

  InfluxEncoder(Schema schema, @Nullable KeyFields keyFields) {
    this.schema = schema;
    Schema renamed = InfluxFormat.renameFields(schema);
    labels =
        renamed.fields().stream()
            .map(field ->
                (field.name().replaceAll("[,= ]", "\\\\$0") + "=").getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new);
    windows = new InfluxWindows(schema, keyFields);
    series = new InfluxSeriesWriter(schema, labels, keyFields, windows);
    needsPrefix = new boolean[schema.size()];
    for (int field = 0; keyFields != null && field < schema.size(); field++) {
      needsPrefix[field] =
          series.isTagField(field)
              && field != InfluxFormat.findMeasurementField(schema)
              && renamed.indexOf(InfluxFormat.UNTAGGED_PREFIX + renamed.getField(field).name()) < 0;
    }
    timeField = InfluxFormat.findTimeField(schema);
  }

  @Override
  public void encodeBody(List<Records> parts, OutputBuffer output) {
    ValueWriter values = new ValueWriter();
    for (Records part : parts) {
      for (int row = 0; row < part.getRowCount(); row++) {
        writeLine(part.batch(), part, row, values, output);
      }
    }
  }

  @Override
  public void encodeMessage(Records records, int row, OutputBuffer output) {
    writeLine(records.batch(), records, row, new ValueWriter(), output);
  }

  @Override
  public void encodeBatch(Batch batch, OutputBuffer output) {
    ValueWriter values = new ValueWriter();
    for (int row = 0; row < batch.rowCount(); row++) {
      writeLine(batch, null, row, values, output);
    }
  }

  private void writeLine(
      Batch batch, @Nullable Records records, int row, ValueWriter values, OutputBuffer output) {
    // A line needs a field, so without _id every value is one.
    boolean tagged = records != null;
    boolean hasTimeOffset = records != null && windows.needsTimeOffset(records, row);
    boolean hasEventTime = timeField >= 0 && !batch.columns().get(timeField).isNull(row);
    char separator = ' ';
    if (records == null) {
      output.writeBytes(InfluxSeriesWriter.DEFAULT_MEASUREMENT);
    } else {
      series.writeSeries(records, row, hasEventTime, output);
      output.writeByte(separator);
      output.writeBytes(BEFORE_ID);
      writeQuoted(records.getId(row).getBytes(StandardCharsets.UTF_8), output);
      output.writeBytes(BEFORE_REVISION);
      writeFixedWidth(FieldType.INT, records.getRevision(row), values, output);
      separator = ',';
    }
    for (int field = 0; field < labels.length; field++) {
      Column column = batch.columns().get(field);
      if ((field == timeField && !hasTimeOffset)
          || column.isNull(row)
          || (tagged && series.isTag(batch, field, row))) {
        continue;
      }
      output.writeByte(separator);
      separator = ',';
      if (tagged && needsPrefix[field]) {
        output.writeBytes(UNTAGGED_PREFIX);
      }
      output.writeBytes(labels[field]);
      FieldType type = schema.getField(field).type();
      switch (column) {
        case LongColumn longs -> writeFixedWidth(type, longs.values()[row], values, output);
        case BytesColumn bytes -> {
          byte[] value = InfluxSeriesWriter.getBytes(bytes, row);
          writeQuoted(type == FieldType.BYTES ? Base64.getEncoder().encode(value) : value, output);
        }
      }
    }
    if (hasEventTime) {
      long offsetNanos = records != null && hasTimeOffset ? computeTimeOffset(records, row) : 0;
      writeTime(((LongColumn) batch.columns().get(timeField)).values()[row] + offsetNanos, output);
    } else if (records != null) {
      if (timeField >= 0) {
        output.writeBytes(INGEST_TIME_FLAG);
      }
      writeTime(createUniqueTime(records, row), output);
    }
    output.writeByte('\n');
  }

  /**
   * Returns the ingest time, with its last digits replaced by a counter. Two records of a partition
   * get one time only if they have one ingest interval and are a multiple of its length apart.
   */
  private long createUniqueTime(Records records, int row) {
    return Math.floorDiv(records.getIngestTimeNanos(row), INGEST_INTERVAL_NANOS)
            * INGEST_INTERVAL_NANOS
        + (windows.followsWindow()
            ? computeTimeOffset(records, row)
            : computeCounter(records, row, 0));
  }

  /** One record can emit several windows of a series, so the suffix is part of the offset. */
  private static long computeTimeOffset(Records records, int row) {
    return computeCounter(
        records,
        row,
        records.suffixes() == null ? 0 : records.suffixes().getString(row).hashCode());
  }

  /** Returns a counter of the partition's records, whose start depends on {@code seed}. */
  private static long computeCounter(Records records, int row, int seed) {
    long start = ((records.getPartitionId(row) + seed) * 0x9E3779B97F4A7C15L) >>> 40;
    return Math.floorMod(start + records.getRecordNumber(row), INGEST_INTERVAL_NANOS);
  }

  private static void writeQuoted(byte[] text, OutputBuffer output) {
    output.writeByte('"');
    InfluxSeriesWriter.writeEscaped(text, "\"\\", output);
    output.writeByte('"');
  }

  private static void writeTime(long nanos, OutputBuffer output) {
    output.writeByte(' ');
    if (TimestampParser.isAmbiguousAsNanos(nanos)) {
      for (int length = Long.toString(nanos).length();
          length < InfluxDecoder.EPOCH_NANOS_LENGTH;
          length++) {
        output.writeByte('0');
      }
    }
    output.setSize(
        ValueWriter.writeInt(nanos, output.reserve(ValueWriter.MAX_LENGTH), output.size()));
  }

  private static void writeFixedWidth(
      FieldType type, long value, ValueWriter values, OutputBuffer output) {
    byte[] target = output.reserve(ValueWriter.MAX_LENGTH + 1);
    switch (type) {
      case DOUBLE -> output.setSize(ValueWriter.writeDouble(value, target, output.size()));
      case BOOL -> output.setSize(ValueWriter.writeBool(value, target, output.size()));
      case TIMESTAMP -> {
        output.writeByte('"');
        output.setSize(values.writeTimestamp(value, target, output.size()));
        output.writeByte('"');
      }
      default -> {
        output.setSize(ValueWriter.writeInt(value, target, output.size()));
        output.writeByte('i');
      }
    }
  }
}
