package dev.penstock.operator.step;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.operator.expression.AllocationBudget;
import dev.penstock.operator.expression.Expression;
import dev.penstock.operator.expression.Vector;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One aggregate of a window. */
record Aggregate(String property, Field field, Kind kind, Expression argument) {
  enum Kind {
    COUNT,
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

    boolean isEmpty() {
      return count == 0;
    }
  }

  static @Nullable Aggregate parseAggregate(
      String name, Property property, Compilation compilation) {
    List<String> names = property.getNames();
    Kind kind =
        Arrays.stream(Kind.values())
            .filter(candidate -> names.equals(List.of(candidate.name().toLowerCase(Locale.ROOT))))
            .findFirst()
            .orElseThrow(() ->
                property.createError(
                    "Expected exactly one of count, sum, min, max, mean, first and last, found "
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
        kind == Kind.COUNT
            ? new Field(name, FieldType.INT, false)
            : new Field(name, type, argument.isNullable());
    return new Aggregate(source.path(), field, kind, argument);
  }

  /** Adds {@code row} of {@code values}, and returns false on integer overflow. */
  boolean addValue(Accumulator target, Vector values, int row, long eventTimeNanos) {
    if (values.isNull(row)) {
      return true;
    }
    boolean isFirst = target.count++ == 0;
    if (kind == Kind.COUNT) {
      return true;
    }
    if (isFirst
        || (kind == Kind.FIRST && eventTimeNanos < target.eventTimeNanos)
        || (kind == Kind.LAST && eventTimeNanos >= target.eventTimeNanos)) {
      target.eventTimeNanos = eventTimeNanos;
      if (values.isVariableLength()) {
        AllocationBudget.chargeBytes(Math.max(0, values.getLength(row) - target.bytes.length));
        target.bytes =
            Arrays.copyOfRange(values.getData(), values.getStart(row), values.getEnd(row));
      } else {
        target.value = values.getLong(row);
      }
    } else if (!isPositional() && field.type() == FieldType.DOUBLE) {
      double current = Double.longBitsToDouble(target.value);
      double added = values.getDouble(row);
      target.value =
          Double.doubleToRawLongBits(
              kind == Kind.MIN
                  ? Math.min(current, added)
                  : kind == Kind.MAX ? Math.max(current, added) : current + added);
    } else if (!isPositional()) {
      long current = target.value;
      long added = values.getLong(row);
      target.value =
          kind == Kind.MIN
              ? Math.min(current, added)
              : kind == Kind.MAX ? Math.max(current, added) : current + added;
      return kind != Kind.SUM || ((current ^ target.value) & (added ^ target.value)) >= 0;
    }
    return true;
  }

  void writeResult(Accumulator source, Vector output, int row) {
    if (kind == Kind.COUNT) {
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
    if (field.type().isVariableLength()) {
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
    if (field.type().isVariableLength()) {
      result.bytes = input.readSizedBytes();
    } else if (kind != Kind.COUNT) {
      result.value = input.readLong();
    }
    return result;
  }

  private boolean isPositional() {
    return kind == Kind.FIRST || kind == Kind.LAST;
  }
}
