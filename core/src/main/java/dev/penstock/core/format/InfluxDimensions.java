package dev.penstock.core.format;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.KeyFields;
import dev.penstock.core.data.Schema;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Selects the {@code int} and optional {@code string} fields that identify a series, such as a
 * channel. Only the name distinguishes them from a measured value, which as a tag would start a
 * series per reading. Outputs are recomputed, so the names of a release must not change.
 */
final class InfluxDimensions {
  private static final Pattern SEPARATORS = Pattern.compile("[\\W_]+");

  /** Without an identifier suffix, the second group also names measured values. */
  private static final Pattern DIMENSION_NAME =
      Pattern.compile(
          "(?:axis|ch|chan|channel|circuit|phase)%1$s?|(?:cell|device|input|meter|port|probe|register|sensor|slot)%1$s"
              .formatted("(?:id|idx|index|no|nr|num|number)"));

  /** A prime below InfluxDB's default limit of 100,000 values for a tag. */
  private static final int CODE_COUNT = 65_521;

  /** Two dimensions with values below this have distinct codes. */
  private static final int CODE_RADIX = 251;

  private final int[] fields;

  InfluxDimensions(Schema schema, @Nullable KeyFields keyFields) {
    fields = findFields(schema, keyFields);
  }

  /** Returns the part of the tag {@code _output} for the row's dimensions, or an empty string. */
  String formatCode(Batch batch, int row) {
    long code = 0;
    for (int field : fields) {
      long value =
          switch (batch.getValue(row, field)) {
            case null -> -1;
            case Long number -> number;
            case Object text -> text.hashCode();
          };
      code = (code * CODE_RADIX + Math.floorMod(value, CODE_COUNT)) % CODE_COUNT;
    }
    return fields.length == 0 ? "" : "/d" + code;
  }

  /**
   * Returns the indexes of the dimensions other than the key, in the order of their names. There
   * are none if {@code keyFields} is null, as before feature level 2, or if each record gets a
   * unique timestamp.
   */
  private static int[] findFields(Schema schema, @Nullable KeyFields keyFields) {
    if (keyFields == null || InfluxFormat.findTimeField(schema) < 0) {
      return new int[0];
    }
    return schema.fields().stream()
        .filter(InfluxDimensions::isDimension)
        .map(Field::name)
        .filter(name -> !keyFields.names().contains(name))
        .sorted()
        .mapToInt(schema::indexOf)
        .toArray();
  }

  private static boolean isDimension(Field field) {
    String name = SEPARATORS.matcher(field.name()).replaceAll("").toLowerCase(Locale.ROOT);
    return (field.type() == FieldType.INT || (field.type() == FieldType.STRING && field.optional()))
        && DIMENSION_NAME.matcher(name).matches();
  }
}
