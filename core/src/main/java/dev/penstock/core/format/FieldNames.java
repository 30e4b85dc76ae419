package dev.penstock.core.format;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Adapts field names to a format that forbids some. */
final class FieldNames {
  private FieldNames() {}

  /**
   * Returns {@code schema} with the names that {@code sanitizer} returns. A changed name gets
   * trailing underscores until it is unique, so a valid name never changes.
   */
  static Schema renameFields(Schema schema, UnaryOperator<String> sanitizer) {
    Set<String> usedNames = new HashSet<>(List.of("_id", "_revision"));
    schema.fields().forEach(field -> usedNames.add(field.name()));
    List<Field> fields = new ArrayList<>();
    for (Field field : schema.fields()) {
      String name = sanitizer.apply(field.name());
      if (!name.equals(field.name())) {
        while (!usedNames.add(name)) {
          name += "_";
        }
      }
      fields.add(new Field(name, field.type(), field.optional()));
    }
    return new Schema(fields);
  }
}
