package dev.penstock.core.format;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.KeyFields;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the measurement and the tags of a line. InfluxDB merges the points of one series that have
 * one timestamp, so the series must distinguish keys and the outputs of one record. Immutable.
 */
final class InfluxSeriesWriter {
  static final byte[] DEFAULT_MEASUREMENT = "penstock".getBytes(StandardCharsets.UTF_8);

  /** The parts that differ for each window in the ids that releases before 0.4.0 have stored. */
  private static final Pattern WINDOW_POSITIONS =
      Pattern.compile("(?:/[wih]\\d+|(?<=/r\\d{1,19})p\\d+|/[\\w-]*\\.-?\\d+\\.-?\\d+)(?=/|$)");

  /** A record's index in a replayed message, whose records share one record number. */
  private static final Pattern MESSAGE_INDEX = Pattern.compile("^/m\\d+(?=/|$)");

  private final byte[][] labels;
  private final InfluxWindows windows;
  private final int measurementField;
  private final int[] tagFields;
  private final BitSet tagFieldSet = new BitSet();

  /** Whether each field may hold the key. Another field's value can equal the key by chance. */
  private final boolean[] mayHoldKey;

  /**
   * The fields that are no tags, and can hold a key from before a keyed relay. After a window they
   * are only values of its first record.
   */
  private final int[] formerKeyFields;

  /** {@code labels} has each field's escaped name and an equals sign. */
  InfluxSeriesWriter(
      Schema schema, byte[][] labels, @Nullable KeyFields keyFields, InfluxWindows windows) {
    this.windows = windows;
    mayHoldKey = new boolean[schema.size()];
    for (int field = 0; field < schema.size(); field++) {
      mayHoldKey[field] =
          keyFields == null || keyFields.names().contains(schema.getField(field).name());
    }
    this.labels = labels;
    measurementField = InfluxFormat.findMeasurementField(schema);
    for (int index = 0; index < schema.size(); index++) {
      Field field = schema.getField(index);
      boolean isDeclared = keyFields != null && keyFields.tagNames().contains(field.name());
      tagFieldSet.set(index, InfluxFormat.isTagField(field, isDeclared));
    }
    tagFields = tagFieldSet.stream().toArray();
    formerKeyFields =
        IntStream.range(0, keyFields == null || keyFields.followsWindow() ? 0 : schema.size())
            .filter(field -> mayHoldKey[field] && !tagFieldSet.get(field))
            .toArray();
  }

  void writeSeries(Records records, int row, boolean hasEventTime, OutputBuffer output) {
    Batch batch = records.batch();
    if (measurementField >= 0 && isTag(batch, measurementField, row)) {
      writeEscaped(getBytes(batch.columns().get(measurementField), row), ", ", output);
    } else {
      output.writeBytes(DEFAULT_MEASUREMENT);
    }
    byte[] key = getBytes(records.keys(), row);
    boolean hasKey = false;
    OutputBuffer untagged = new OutputBuffer(0);
    for (int field : tagFields) {
      Column column = batch.columns().get(field);
      if (column.isNull(row)) {
        continue;
      }
      Field definition = batch.schema().getField(field);
      byte[] value =
          definition.type() == FieldType.BOOL
              ? String.valueOf(batch.getValue(row, field)).getBytes(StandardCharsets.UTF_8)
              : getBytes(column, row);
      hasKey |= mayHoldKey[field] && Arrays.equals(value, key);
      if (!isTag(batch, field, row)) {
        // An absent tag already identifies an empty value, unless it means null.
        if (value.length > 0 || definition.optional() || field == measurementField) {
          appendValue(labels[field], value, untagged);
        }
      } else if (field != measurementField) {
        output.writeByte(',');
        output.writeBytes(labels[field]);
        writeEscaped(value, ",= ", output);
      }
    }
    for (int field : formerKeyFields) {
      Column column = batch.columns().get(field);
      byte[] value = column.isNull(row) ? key : getBytes(column, row);
      if (Arrays.equals(value, key)) {
        continue;
      }
      if (hasKey && formerKeyFields.length == 1 && isSpellable(value, 0, value.length)) {
        writeTag(InfluxFormat.KEY_TAG, value, output);
      } else {
        appendValue(labels[field], value, untagged);
      }
    }
    if (!hasKey && isSpellable(key, 0, key.length) && containsKey(records, row, key)) {
      writeTag(InfluxFormat.KEY_TAG, key, output);
    } else if (!hasKey) {
      // A step may have dropped the key in order to withhold it from this sink.
      appendValue(new byte[0], key, untagged);
    }
    if (untagged.size() > 0) {
      String digest = UUID.nameUUIDFromBytes(untagged.toByteArray()).toString();
      writeTag(InfluxFormat.SERIES_TAG, digest.getBytes(StandardCharsets.UTF_8), output);
    }
    if (records.suffixes() != null) {
      String suffix =
          WINDOW_POSITIONS.matcher(records.getPathSuffix(row)).replaceAll("")
              + windows.formatPhase(records, row);
      // Without an event time, the records of a message get one timestamp.
      if (hasEventTime) {
        suffix = MESSAGE_INDEX.matcher(suffix).replaceFirst("");
      }
      if (!suffix.isEmpty()) {
        writeTag(InfluxFormat.OUTPUT_TAG, suffix.getBytes(StandardCharsets.UTF_8), output);
      }
    }
  }

  /** Returns whether {@link #writeSeries} writes the value of {@code field}. */
  boolean isTag(Batch batch, int field, int row) {
    if (!isTagField(field) || batch.columns().get(field).isNull(row)) {
      return false;
    }
    if (!(batch.columns().get(field) instanceof BytesColumn column)) {
      return true;
    }
    int start = column.offsets()[row];
    return isSpellable(column.data(), start, column.offsets()[row + 1])
        && (field != measurementField || column.data()[start] != '#');
  }

  static void writeEscaped(byte[] text, String escaped, OutputBuffer output) {
    for (byte next : text) {
      if (escaped.indexOf(next) >= 0) {
        output.writeByte('\\');
      }
      output.writeByte(next);
    }
  }

  /** Returns a string's bytes, or an int's decimal digits. */
  static byte[] getBytes(Column column, int row) {
    return switch (column) {
      case BytesColumn bytes ->
          Arrays.copyOfRange(bytes.data(), bytes.offsets()[row], bytes.offsets()[row + 1]);
      case LongColumn longs -> Long.toString(longs.values()[row]).getBytes(StandardCharsets.UTF_8);
    };
  }

  /** Returns whether {@code field} is a tag in every row whose value a tag can hold. */
  boolean isTagField(int field) {
    return tagFieldSet.get(field);
  }

  /** A tag has no escape for a backslash, which is literal unless it could start an escape. */
  private static boolean isSpellable(byte[] data, int start, int end) {
    for (int index = start; index < end; index++) {
      if ((data[index] & 0xFF) < ' '
          || (data[index] == '\\'
              && (index + 1 == end || ",= \"\\".indexOf(data[index + 1]) >= 0))) {
        return false;
      }
    }
    return end > start;
  }

  private boolean containsKey(Records records, int row, byte[] key) {
    for (int field = 0; field < mayHoldKey.length; field++) {
      Column column = records.batch().columns().get(field);
      if (mayHoldKey[field]
          && column.getClass() == records.keys().getClass()
          && !column.isNull(row)
          && Arrays.equals(getBytes(column, row), key)) {
        return true;
      }
    }
    return false;
  }

  private static void appendValue(byte[] label, byte[] value, OutputBuffer output) {
    output.writeUnsignedVarint(label.length);
    output.writeBytes(label);
    output.writeUnsignedVarint(value.length);
    output.writeBytes(value);
  }

  private static void writeTag(String name, byte[] value, OutputBuffer output) {
    output.writeBytes(("," + name + "=").getBytes(StandardCharsets.UTF_8));
    writeEscaped(value, ",= ", output);
  }
}
