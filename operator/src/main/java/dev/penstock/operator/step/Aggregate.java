package dev.penstock.operator.step;

import com.google.common.base.CaseFormat;
import com.google.common.primitives.Longs;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.operator.expression.AllocationBudget;
import dev.penstock.operator.expression.Expression;
import dev.penstock.operator.expression.Vector;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One aggregate of a window. */
record Aggregate(String property, Field field, Kind kind, Expression argument) {
  enum Kind {
    COUNT,
    COUNT_DISTINCT,
    SUM,
    MIN,
    MAX,
    MEAN,
    FIRST,
    LAST
  }

  /** The aggregate of one open window. */
  static final class Accumulator {
    private static final byte[] NO_BYTES = {};

    private long count;
    private long value;
    private long eventTimeNanos;
    private byte[] bytes = NO_BYTES;

    /** Decoded from {@link #bytes}, which it replaces, once it is needed. */
    private @Nullable DistinctValues distinctValues;

    private DistinctValues getDistinctValues() {
      if (distinctValues == null) {
        distinctValues = new DistinctValues(bytes);
      }
      return distinctValues;
    }

    boolean isEmpty() {
      return count == 0;
    }
  }

  static @Nullable Aggregate parseAggregate(
      String name, Property property, Compilation compilation) {
    List<String> names = property.getNames();
    Kind kind =
        Arrays.stream(Kind.values())
            .filter(candidate ->
                names.equals(
                    List.of(
                        CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, candidate.name()))))
            .findFirst()
            .orElseThrow(() ->
                property.createError(
                    "Expected exactly one of count, countDistinct, sum, min, max, mean, first and last, found "
                        + names));
    Property source = property.getChild(names.getFirst());
    Expression argument =
        compilation.compileExpression(source, kind == Kind.MEAN ? FieldType.DOUBLE : null);
    if (argument == null) {
      return null;
    }
    FieldType type = argument.getType();
    boolean numeric = type == FieldType.INT || type == FieldType.DOUBLE;
    boolean ordered = numeric || type == FieldType.TIMESTAMP;
    if ((kind == Kind.SUM && !numeric) || ((kind == Kind.MIN || kind == Kind.MAX) && !ordered)) {
      throw source.createError("'" + names.getFirst() + "' does not accept type " + type.getName());
    }
    Field field =
        kind == Kind.COUNT || kind == Kind.COUNT_DISTINCT
            ? new Field(name, FieldType.INT, false)
            : new Field(name, type, argument.isNullable());
    return new Aggregate(source.path(), field, kind, argument);
  }

  /** Adds {@code row} of {@code values}, and returns why that fails, or null. */
  @Nullable String addValue(Accumulator target, Vector values, int row, long eventTimeNanos) {
    if (values.isNull(row)) {
      return null;
    }
    if (kind == Kind.COUNT_DISTINCT) {
      target.count += addDistinctValue(target.getDistinctValues(), values, row) ? 1 : 0;
      return checkDistinctSize(target);
    }
    boolean isFirst = target.count++ == 0;
    if (kind == Kind.COUNT) {
      return null;
    }
    if (!isFirst && !replacesValue(target, eventTimeNanos)) {
      return isPositional() ? null : combineValues(target, values.getLong(row));
    }
    target.eventTimeNanos = eventTimeNanos;
    if (values.isVariableLength()) {
      AllocationBudget.chargeBytes(Math.max(0, values.getLength(row) - target.bytes.length));
      target.bytes = Arrays.copyOfRange(values.getData(), values.getStart(row), values.getEnd(row));
    } else {
      target.value = values.getLong(row);
    }
    return null;
  }

  /** Adds the values of {@code source}, and returns why that fails, or null. */
  @Nullable String addAccumulator(Accumulator target, Accumulator source) {
    if (kind == Kind.COUNT_DISTINCT) {
      target.count += target.getDistinctValues().addValues(source.getDistinctValues());
      return checkDistinctSize(target);
    }
    boolean isFirst = target.count == 0;
    target.count += source.count;
    if (source.count == 0 || kind == Kind.COUNT) {
      return null;
    }
    if (!isFirst && !replacesValue(target, source.eventTimeNanos)) {
      return isPositional() ? null : combineValues(target, source.value);
    }
    target.eventTimeNanos = source.eventTimeNanos;
    target.bytes = source.bytes;
    target.value = source.value;
    return null;
  }

  private boolean replacesValue(Accumulator target, long eventTimeNanos) {
    return (kind == Kind.FIRST && eventTimeNanos < target.eventTimeNanos)
        || (kind == Kind.LAST && eventTimeNanos >= target.eventTimeNanos);
  }

  /** {@code added} has the bits of a double if the field is one. */
  private @Nullable String combineValues(Accumulator target, long added) {
    long current = target.value;
    if (field.type() == FieldType.DOUBLE) {
      double left = Double.longBitsToDouble(current);
      double right = Double.longBitsToDouble(added);
      target.value =
          Double.doubleToRawLongBits(
              kind == Kind.MIN
                  ? Math.min(left, right)
                  : kind == Kind.MAX ? Math.max(left, right) : left + right);
      return null;
    }
    target.value =
        kind == Kind.MIN
            ? Math.min(current, added)
            : kind == Kind.MAX ? Math.max(current, added) : current + added;
    boolean overflows = kind == Kind.SUM && ((current ^ target.value) & (added ^ target.value)) < 0;
    return overflows ? "integer overflow" : null;
  }

  private boolean addDistinctValue(DistinctValues target, Vector values, int row) {
    if (values.isVariableLength()) {
      return target.addValue(values.getData(), values.getStart(row), values.getEnd(row));
    }
    // The addition turns -0.0 into 0.0, and the conversion gives every NaN the same bits.
    long bits =
        argument.getType() == FieldType.DOUBLE
            ? Double.doubleToLongBits(values.getDouble(row) + 0.0)
            : values.getLong(row);
    return target.addValue(Longs.toByteArray(bits), 0, Long.BYTES);
  }

  private static @Nullable String checkDistinctSize(Accumulator target) {
    return target.getDistinctValues().getSizeBytes() > DistinctValues.MAX_BYTES
        ? "the window's distinct values exceed maxBytes=" + DistinctValues.MAX_BYTES
        : null;
  }

  void writeResult(Accumulator source, Vector output, int row) {
    if (kind == Kind.COUNT || kind == Kind.COUNT_DISTINCT) {
      output.setLong(row, source.count);
    } else if (source.count == 0) {
      output.setNull(row);
    } else if (output.isVariableLength()) {
      output.setBytes(row, source.bytes, 0, source.bytes.length);
    } else if (kind == Kind.MEAN) {
      output.setLong(
          row,
          Double.doubleToRawLongBits(
              Double.longBitsToDouble(source.value) / (double) source.count));
    } else {
      output.setLong(row, source.value);
    }
  }

  void writeAccumulator(Accumulator source, ByteWriter output) {
    output.writeVarint(source.count);
    if (isPositional()) {
      output.writeLong(source.eventTimeNanos);
    }
    if (source.distinctValues != null) {
      source.distinctValues.writeValues(output);
    } else if (hasBytes()) {
      output.writeSizedBytes(source.bytes, 0, source.bytes.length);
    } else if (kind != Kind.COUNT) {
      output.writeLong(source.value);
    }
  }

  Accumulator readAccumulator(ByteReader input) {
    Accumulator result = new Accumulator();
    result.count = input.readVarint();
    if (isPositional()) {
      result.eventTimeNanos = input.readLong();
    }
    if (hasBytes()) {
      result.bytes = input.readSizedBytes();
    } else if (kind != Kind.COUNT) {
      result.value = input.readLong();
    }
    return result;
  }

  private boolean hasBytes() {
    return kind == Kind.COUNT_DISTINCT || field.type().isVariableLength();
  }

  private boolean isPositional() {
    return kind == Kind.FIRST || kind == Kind.LAST;
  }
}
