package dev.penstock.operator.expression;

import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.LongColumn;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values of one subexpression for one batch. Each row has a value, a null or an error. Rows are
 * written once, in increasing order. A constant has one row, which every index maps to.
 */
public final class Vector {
  private static final long[] NO_VALUES = {};
  private static final int[] NO_OFFSETS = {};
  private static final byte[] NO_DATA = {};

  /** Maps a row to its index: -1, or 0 for a constant. */
  final int mask;

  final long[] values;
  final int[] offsets;
  byte[] data;
  boolean @Nullable [] nulls;
  @Nullable String @Nullable [] errors;
  private final boolean variableLength;
  private final int rowCount;

  /** Creates a vector to write {@code rowCount} rows to. */
  public Vector(boolean variableLength, int rowCount) {
    this(variableLength, rowCount, -1);
  }

  private Vector(boolean variableLength, int rowCount, int mask) {
    this.variableLength = variableLength;
    this.rowCount = rowCount;
    this.mask = mask;
    AllocationBudget.chargeBytes((long) Long.BYTES * rowCount);
    values = variableLength ? NO_VALUES : new long[rowCount];
    offsets = variableLength ? new int[rowCount + 1] : NO_OFFSETS;
    data = variableLength ? new byte[rowCount * 8] : NO_DATA;
  }

  /** Creates a read-only view of {@code column}. */
  public Vector(Column column, int rowCount) {
    this.rowCount = rowCount;
    mask = -1;
    variableLength = column instanceof BytesColumn;
    values = column instanceof LongColumn longs ? longs.values() : NO_VALUES;
    offsets = column instanceof BytesColumn bytes ? bytes.offsets() : NO_OFFSETS;
    data = column instanceof BytesColumn bytes ? bytes.data() : NO_DATA;
    nulls = column.nulls();
  }

  static Vector createConstant(boolean variableLength) {
    return new Vector(variableLength, 1, 0);
  }

  public boolean isVariableLength() {
    return variableLength;
  }

  public boolean hasErrors() {
    return errors != null;
  }

  public @Nullable String getError(int row) {
    return errors == null ? null : errors[row & mask];
  }

  public boolean isNull(int row) {
    return nulls != null && nulls[row & mask];
  }

  public long getLong(int row) {
    return values[row & mask];
  }

  public double getDouble(int row) {
    return Double.longBitsToDouble(values[row & mask]);
  }

  public byte[] getData() {
    return data;
  }

  public int getStart(int row) {
    return offsets[row & mask];
  }

  public int getEnd(int row) {
    return offsets[(row & mask) + 1];
  }

  public int getLength(int row) {
    return getEnd(row) - getStart(row);
  }

  /** Returns the sum of the lengths of the first {@code count} rows. */
  long getTotalLength(int count) {
    return mask == 0 ? (long) count * getLength(0) : offsets[count];
  }

  String getString(int row) {
    return new String(data, getStart(row), getLength(row), StandardCharsets.UTF_8);
  }

  /** Returns whether the row is neither null nor an error. */
  boolean hasValue(int row) {
    return !isNull(row) && getError(row) == null;
  }

  public void setLong(int row, long value) {
    values[row] = value;
  }

  void setDouble(int row, double value) {
    values[row] = Double.doubleToRawLongBits(value);
  }

  public void setBytes(int row, byte[] source, int offset, int length) {
    offsets[row + 1] = offsets[row];
    appendBytes(row, source, offset, length);
  }

  /** Extends the value of {@code row}, the last row that was written. */
  void appendBytes(int row, byte[] source, int offset, int length) {
    int end = offsets[row + 1];
    if (length > data.length - end) {
      int capacity = Math.max(2 * data.length, Math.addExact(end, length));
      AllocationBudget.chargeBytes(capacity - data.length);
      data = Arrays.copyOf(data, capacity);
    }
    System.arraycopy(source, offset, data, end, length);
    offsets[row + 1] = end + length;
  }

  public void setNull(int row) {
    if (nulls == null) {
      nulls = new boolean[rowCount];
    }
    nulls[row] = true;
    if (variableLength) {
      offsets[row + 1] = offsets[row];
    }
  }

  void setError(int row, String error) {
    if (variableLength) {
      offsets[row + 1] = offsets[row];
    }
    overrideError(row, error);
  }

  /** Marks a row that has been written as failed. */
  void overrideError(int row, String error) {
    if (errors == null) {
      errors = new String[rowCount];
    }
    errors[row] = error;
  }

  /** Writes {@code sourceRow} of {@code source}, which has the same type, to {@code row}. */
  public void copyRow(int row, Vector source, int sourceRow) {
    String error = source.getError(sourceRow);
    if (error != null) {
      setError(row, error);
    } else if (source.isNull(sourceRow)) {
      setNull(row);
    } else if (variableLength) {
      setBytes(row, source.data, source.getStart(sourceRow), source.getLength(sourceRow));
    } else {
      values[row] = source.getLong(sourceRow);
    }
  }

  /** Returns {@code count} rows as a column, in which failed rows have undefined values. */
  public Column toColumn(int count) {
    if (mask == 0) {
      Vector repeated = new Vector(variableLength, count);
      for (int row = 0; row < count; row++) {
        repeated.copyRow(row, this, 0);
      }
      return repeated.toColumn(count);
    }
    return variableLength ? new BytesColumn(offsets, data, nulls) : new LongColumn(values, nulls);
  }
}
