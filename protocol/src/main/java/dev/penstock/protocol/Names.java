package dev.penstock.protocol;

import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.Locale;

/** The names that Java declarations have in a schema. */
final class Names {
  private Names() {}

  /** Converts {@code nodeKey} or {@code NodeKey} to {@code node_key}. */
  static String toFieldName(String javaName) {
    StringBuilder name = new StringBuilder();
    for (int index = 0; index < javaName.length(); index++) {
      char character = javaName.charAt(index);
      if (index > 0
          && Character.isUpperCase(character)
          && !Character.isUpperCase(javaName.charAt(index - 1))) {
        name.append('_');
      }
      name.append(Character.toLowerCase(character));
    }
    return name.toString();
  }

  /** Converts {@code SINT64} to {@code SInt64}, as in the name of the method that reads it. */
  static String toMethodSuffix(FieldDescriptor.Type type) {
    String name = type.name();
    int capitalCount = name.startsWith("S") || name.startsWith("U") ? 2 : 1;
    return name.substring(0, capitalCount) + name.substring(capitalCount).toLowerCase(Locale.ROOT);
  }

  /** Returns what precedes a constant's name, such as {@code FIELD_TYPE_}. */
  static String getValuePrefix(EnumDescriptor type) {
    return toFieldName(type.getName()).toUpperCase(Locale.ROOT) + "_";
  }
}
