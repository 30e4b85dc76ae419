package dev.penstock.core.format;

import dev.penstock.core.data.FieldType;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Locale;

/** Converts text to a value's stored form: a Long for a fixed-width type, or a byte[]. */
final class ValueParser {
  private ValueParser() {}

  /** Parses {@code text}, in which a number has a decimal point. */
  static Object parse(String text, FieldType type, DecodeOptions options)
      throws InvalidValueException {
    return switch (type) {
      case STRING -> encodeString(text);
      case BYTES -> decodeBase64(text);
      case BOOL -> parseBool(text);
      case TIMESTAMP -> TimestampParser.parse(text, options, null);
      case INT -> NumberParser.parseInt(requireNumber(text, type));
      case DOUBLE ->
          NumberParser.parseDoubleBits(
              NumberParser.isNonFinite(text) ? text : requireNumber(text, type), options);
    };
  }

  static InvalidValueException createTypeError(FieldType type) {
    return new InvalidValueException("expected type " + type.getName());
  }

  private static String requireNumber(String text, FieldType type) throws InvalidValueException {
    String number = text.contains(",") ? null : NumberParser.normalize(text, '.');
    if (number == null) {
      throw createTypeError(type);
    }
    return number;
  }

  private static long parseBool(String text) throws InvalidValueException {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "1" -> 1;
      case "false", "f", "no", "n", "0" -> 0;
      default -> throw new InvalidValueException("expected type bool, such as true or false");
    };
  }

  private static byte[] encodeString(String text) throws InvalidValueException {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    // An unpaired surrogate is encoded as a question mark.
    if (!new String(bytes, StandardCharsets.UTF_8).equals(text)) {
      throw new InvalidValueException("the string has an unpaired surrogate");
    }
    return bytes;
  }

  private static byte[] decodeBase64(String text) throws InvalidValueException {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new InvalidValueException("expected type bytes, in base64");
    }
  }
}
