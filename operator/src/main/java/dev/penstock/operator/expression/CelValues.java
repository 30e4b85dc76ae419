package dev.penstock.operator.expression;

import com.google.common.collect.ImmutableBiMap;
import dev.cel.common.types.CelKind;
import dev.cel.common.types.CelType;
import dev.cel.common.types.SimpleType;
import dev.cel.common.values.CelByteString;
import dev.cel.common.values.NullValue;
import dev.penstock.core.data.FieldType;
import dev.penstock.operator.WorkMeter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts between columns and the types and values of cel-java. */
final class CelValues {
  private static final int COST_PER_ELEMENT = 10;
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final ImmutableBiMap<FieldType, CelType> TYPES =
      ImmutableBiMap.of(
          FieldType.STRING,
          SimpleType.STRING,
          FieldType.BOOL,
          SimpleType.BOOL,
          FieldType.INT,
          SimpleType.INT,
          FieldType.DOUBLE,
          SimpleType.DOUBLE,
          FieldType.TIMESTAMP,
          SimpleType.TIMESTAMP,
          FieldType.BYTES,
          SimpleType.BYTES);

  private CelValues() {}

  static CelType toCelType(FieldType type) {
    return Objects.requireNonNull(TYPES.get(type));
  }

  static @Nullable FieldType findFieldType(CelType type) {
    return TYPES.inverse().get(type);
  }

  /** Returns whether a {@link Vector} can hold values of {@code type}. */
  static boolean isVectorType(CelType type) {
    return TYPES.containsValue(type) || type.kind() == CelKind.DURATION;
  }

  static boolean isVariableLength(CelKind kind) {
    return kind == CelKind.STRING || kind == CelKind.BYTES;
  }

  /** Returns the length of a string or bytes value, and 0 for any other. */
  static int getLength(Object value) {
    return value instanceof String text
        ? text.length()
        : value instanceof CelByteString bytes ? bytes.size() : 0;
  }

  /**
   * Returns the number of elements and characters in {@code value} at any depth, or some number
   * above {@code maxSize}. Lists share their elements, so this can be exponential in their memory.
   */
  static long measureDeepSize(Object value, long maxSize) {
    long size = 1L + getLength(value);
    for (Object element : getElements(value)) {
      if (size > maxSize) {
        break;
      }
      size += measureDeepSize(element, maxSize - size);
    }
    WorkMeter.chargeCost(COST_PER_ELEMENT);
    return size;
  }

  /** Returns the elements of a list or the values of a map. Other values have none. */
  static Collection<?> getElements(Object value) {
    return value instanceof Collection<?> list
        ? list
        : value instanceof Map<?, ?> map ? map.values() : List.of();
  }

  static Object readValue(Vector vector, int row, FieldType type) {
    if (vector.isNull(row)) {
      return NullValue.NULL_VALUE;
    }
    return switch (type) {
      case STRING -> vector.getString(row);
      case BYTES ->
          CelByteString.of(
              Arrays.copyOfRange(vector.data, vector.getStart(row), vector.getEnd(row)));
      case BOOL -> vector.getLong(row) != 0;
      case INT -> vector.getLong(row);
      case DOUBLE -> vector.getDouble(row);
      case TIMESTAMP -> Instant.ofEpochSecond(0, vector.getLong(row));
    };
  }

  /** Writes {@code value}, or an error if {@code kind} and {@code nullable} do not allow it. */
  static void writeValue(Vector vector, int row, CelKind kind, boolean nullable, Object value) {
    try {
      switch (value) {
        case NullValue _ when nullable -> vector.setNull(row);
        case String text when kind == CelKind.STRING ->
            writeBytes(vector, row, text.getBytes(StandardCharsets.UTF_8));
        case CelByteString bytes when kind == CelKind.BYTES ->
            writeBytes(vector, row, bytes.toByteArray());
        case Boolean flag when kind == CelKind.BOOL -> vector.setLong(row, flag ? 1 : 0);
        case Long number when kind == CelKind.INT -> vector.setLong(row, number);
        case Double number when kind == CelKind.DOUBLE -> vector.setDouble(row, number);
        case Duration duration when kind == CelKind.DURATION ->
            vector.setLong(row, duration.toNanos());
        case Instant time when kind == CelKind.TIMESTAMP ->
            vector.setLong(
                row,
                Math.addExact(
                    Math.multiplyExact(time.getEpochSecond(), NANOS_PER_SECOND), time.getNano()));
        default ->
            vector.setError(
                row, "expected a value of type " + kind.name().toLowerCase(Locale.ROOT));
      }
    } catch (ArithmeticException e) {
      vector.setError(row, "value=" + value + " does not fit in 64 bits of nanoseconds");
    }
  }

  private static void writeBytes(Vector vector, int row, byte[] bytes) {
    if (bytes.length > CelEnvironment.MAX_VALUE_BYTES) {
      vector.setError(row, CelEnvironment.VALUE_TOO_LARGE);
    } else {
      vector.setBytes(row, bytes, 0, bytes.length);
    }
  }
}
