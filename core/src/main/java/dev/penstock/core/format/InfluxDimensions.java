package dev.penstock.core.format;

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
  private static final Pattern WORD_BOUNDARY =
      Pattern.compile("[\\W_]+|(?<=\\p{Lower})(?=\\p{Upper})");
  private static final String DIMENSION_WORDS =
      "axis|bay|ch|chan|channel|circuit|device|feeder|inverter|obis|phase|site|slot"
          + "|station|substation|tariff|transformer|zone";

  /** Without an identifier suffix, these also name a measured value. */
  private static final String AMBIGUOUS_WORDS =
      "breaker|bus|cell|core|cpu|disk|input|meter|module|port|probe|rack|register|sensor|unit";

  private static final String IDENTIFIER_SUFFIX = "_?(?:id|idx|index|no|nr|num|number)";
  private static final Pattern DIMENSION_NAME =
      Pattern.compile(
          "(?!(?:.*_)?per_)(?:.*_)?(?:(?:%1$s)(?:%3$s)?|(?:%2$s)%3$s)"
              .formatted(DIMENSION_WORDS, AMBIGUOUS_WORDS, IDENTIFIER_SUFFIX));

  private InfluxDimensions() {}

  /**
   * Returns the indexes of the dimensions other than the key, in the order of their names. There
   * are none if {@code keyFields} is null, as before feature level 2, or if each record gets a
   * unique timestamp.
   */
  static int[] findFields(Schema schema, @Nullable KeyFields keyFields) {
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
    String name = WORD_BOUNDARY.matcher(field.name()).replaceAll("_").toLowerCase(Locale.ROOT);
    return (field.type() == FieldType.INT || (field.type() == FieldType.STRING && field.optional()))
        && DIMENSION_NAME.matcher(name).matches();
  }
}
