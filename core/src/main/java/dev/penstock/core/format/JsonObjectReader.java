package dev.penstock.core.format;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/** Decodes one JSON object with Jackson. It defines what is valid and words every error. */
final class JsonObjectReader {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .build();
  private static final int MAX_EXPANDED_SCALE = 40;

  /** A value under a field's own name, and why it is invalid, if it is. */
  private record Fallback(
      String name,
      String column,
      String text,
      @Nullable Object value,
      @Nullable InvalidValueException error) {}

  private final List<Fallback> fallbacks = new ArrayList<>();
  private final TargetSchema target;
  private final BatchBuilder builder;
  private final byte[] data;
  private final IntToLongFunction lineFinder;

  /** The stored value of each field that the current record has. */
  private @Nullable Object[] values = {};

  /** The index in {@code data} of the current object's value at {@code recordsPath}, or -1. */
  private int recordsStart;

  /** Whether that value is null, which counts as an empty array. */
  private boolean hasNullRecords;

  /** Inside an element at {@code recordsPath}, that path and a dot. */
  private String elementPrefix = "";

  /** Creates a reader; {@code lineFinder} returns the line of an index in {@code data}. */
  JsonObjectReader(
      TargetSchema target, BatchBuilder builder, byte[] data, IntToLongFunction lineFinder) {
    this.target = target;
    this.builder = builder;
    this.data = data;
    this.lineFinder = lineFinder;
  }

  /**
   * Adds the records of the object in {@code data[start..end)}.
   *
   * @param consumedLength the length of the input before the object
   */
  void readObject(int start, int end, int consumedLength) {
    boolean[] present = new boolean[target.getSchema().size() + 2];
    values = new Object[target.getSchema().size()];
    fallbacks.clear();
    recordsStart = -1;
    hasNullRecords = false;
    elementPrefix = "";
    JsonParser parser = createParser(start, end);
    try (parser) {
      parser.nextToken();
      readMembers(parser, "", present, start);
    } catch (JacksonException e) {
      byte[] normalized = NonFiniteTokens.normalizeTokens(data, start, end);
      if (!Arrays.equals(normalized, 0, normalized.length, data, start, end)) {
        new JsonObjectReader(
                target,
                builder,
                normalized,
                index -> lineFinder.applyAsLong(start) + Bytes.countNewlines(normalized, 0, index))
            .readObject(0, normalized.length, consumedLength);
        return;
      }
      String name = parser.streamReadContext().currentName();
      String context = name == null ? "" : " at or after field " + FormatException.quote(name);
      String text = new String(data, start, Math.min(end - start, 400), StandardCharsets.UTF_8);
      String cause =
          e.getOriginalMessage()
              .replaceFirst("\\s*(\\(start marker|\\(for \\w+ starting|: enable `).*", "");
      throw FormatException.forLine(
          lineFinder.applyAsLong(start),
          "malformed JSON%s in %s: %s"
              .formatted(
                  context,
                  FormatException.quote(text.strip()),
                  FormatException.escapeControls(cause)));
    }
    if (!Bytes.isUtf8(data, start, end)) {
      throw FormatException.forLine(lineFinder.applyAsLong(start), "invalid UTF-8");
    }
    if (recordsStart >= 0) {
      readElements(present, end, consumedLength - start);
    } else if (!hasNullRecords || isReading(present)) {
      addRecord(present, start, consumedLength);
    }
  }

  /** A serializer also writes null for the unset array of an object that is a record itself. */
  private boolean isReading(boolean[] present) {
    boolean hasNumber = false;
    boolean hasAllFields = true;
    for (int field = 0; field < values.length; field++) {
      if (!present[field] && target.isRequired(field)) {
        return false;
      }
      FieldType type = target.getSchema().getField(field).type();
      hasNumber |= values[field] != null && (type == FieldType.INT || type == FieldType.DOUBLE);
      hasAllFields &= present[field] || target.hasConstant(field);
    }
    return hasNumber || hasAllFields;
  }

  private JsonParser createParser(int start, int end) {
    return FACTORY.createParser(ObjectReadContext.empty(), data, start, end - start);
  }

  /** Adds a record for each element at {@code recordsPath}. An object there is one element. */
  private void readElements(boolean[] parentFields, int end, int lengthBeforeData) {
    String path = Objects.requireNonNull(target.getOptions().arrays().recordsPath());
    List<Fallback> parentFallbacks = List.copyOf(fallbacks);
    int start = recordsStart;
    try (JsonParser parser = createParser(start, end)) {
      boolean isArray = parser.nextToken() == JsonToken.START_ARRAY;
      for (int index = 0; isArray ? !parser.nextToken().isStructEnd() : index == 0; index++) {
        int elementStart = start + (int) parser.currentTokenLocation().getByteOffset();
        boolean[] present = parentFields.clone();
        fallbacks.clear();
        fallbacks.addAll(parentFallbacks);
        if (parser.currentToken() == JsonToken.START_OBJECT) {
          elementPrefix = path + ".";
          for (String name; (name = parser.nextName()) != null; ) {
            parser.nextToken();
            readMember(parser, name, present, start);
          }
          elementPrefix = "";
        } else if (isKnownValue(parser, path)) {
          readMember(parser, path, present, start);
        } else {
          throw createValueError(
              parser,
              path,
              start,
              "an element that is not an object needs a field with the array's name");
        }
        addRecord(present, elementStart, lengthBeforeData + elementStart);
      }
    }
  }

  private void addRecord(boolean[] present, int start, int consumedLength) {
    if (!fallbacks.isEmpty()) {
      applyFallbacks(present, start);
    }
    builder.startRow(consumedLength);
    for (int field = 0; field < values.length; field++) {
      if (present[field]) {
        builder.setStoredValue(field, values[field]);
      }
    }
    target.setAbsentFields(present, () -> lineFinder.applyAsLong(start), builder);
    builder.endRow();
  }

  private Fallback readFallback(JsonParser parser, String name, String column, int objectStart) {
    String text = parser.getString();
    try {
      return new Fallback(
          name,
          column,
          text,
          readValue(parser, target.getSchema().getField(target.findField(column)), objectStart),
          null);
    } catch (InvalidValueException e) {
      parser.skipChildren();
      return new Fallback(name, column, text, null, e);
    }
  }

  private void applyFallbacks(boolean[] present, int objectStart) {
    if (target.getOptions().ignoreUnknown()) {
      fallbacks.removeIf(fallback -> present[target.findField(fallback.column)]);
    }
    for (Fallback fallback : fallbacks) {
      try {
        int field = target.claimField(fallback.column, present);
        if (fallback.error != null) {
          throw fallback.error;
        }
        values[field] = fallback.value;
      } catch (InvalidValueException e) {
        throw FormatException.forValue(
            lineFinder.applyAsLong(objectStart), fallback.name, fallback.text, e.getReason());
      }
    }
  }

  /**
   * Reads the rest of the object or array that has just started; {@code prefix} is its path and a
   * dot.
   */
  private void readMembers(JsonParser parser, String prefix, boolean[] present, int objectStart) {
    for (int index = 0; !parser.nextToken().isStructEnd(); index++) {
      if (parser.currentToken() == JsonToken.PROPERTY_NAME) {
        String path = prefix + parser.currentName();
        parser.nextToken();
        if (prefix.isEmpty()) {
          readMember(parser, path, path, present, objectStart);
        } else {
          readMember(parser, path, present, objectStart);
        }
      } else if (isKnownValue(parser, prefix + index)
          || !skipElement(parser, prefix.substring(0, prefix.length() - 1), index, objectStart)) {
        readMember(parser, prefix + index, present, objectStart);
      }
    }
  }

  /** Handles an element without a field. Returns false if it is like any other unknown value. */
  private boolean skipElement(JsonParser parser, String arrayPath, int index, int objectStart) {
    List<String> ignoredPaths = target.getOptions().arrays().ignoredPaths();
    if (ignoredPaths.contains(arrayPath) || ignoredPaths.contains(elementPrefix + arrayPath)) {
      parser.skipChildren();
      return true;
    }
    if (parser.currentToken() != JsonToken.VALUE_NULL
        && (target.isIndexedPath(arrayPath) || target.isIndexedPath(elementPrefix + arrayPath))) {
      throw createValueError(
          parser,
          arrayPath + "." + index,
          objectStart,
          "the schema has no field for this element of the array; add one, or set the option recordsPath=%1$s for one record per element, or ignoreElements=%1$s to discard it"
              .formatted(FormatException.escapeControls(arrayPath)));
    }
    return false;
  }

  private String getFieldName(String path) {
    return target.findField(path) == TargetSchema.UNKNOWN ? path.replace('.', '_') : path;
  }

  /** Returns whether the current value, which is at {@code path}, is a field or may hold one. */
  private boolean isKnownValue(JsonParser parser, String path) {
    return isFieldPath(path)
        || isFieldPath(elementPrefix + path)
        || (isParentPath(path)
            && (parser.currentToken().isStructStart()
                || parser.currentToken() == JsonToken.VALUE_NULL));
  }

  private boolean isParentPath(String path) {
    return target.isParentPath(path) || target.isParentPath(elementPrefix + path);
  }

  private boolean isFieldPath(String path) {
    String name = getFieldName(path);
    return target.findField(name) != TargetSchema.UNKNOWN
        || target.findReplacedColumn(path) != null
        || target.findReplacedColumn(name) != null;
  }

  /** A value in an element fills the field of its whole path if there is one. */
  private void readMember(JsonParser parser, String path, boolean[] present, int objectStart) {
    String wholePath = elementPrefix + path;
    if (elementPrefix.isEmpty() || isFieldPath(wholePath)) {
      readMember(parser, wholePath, getFieldName(wholePath), present, objectStart);
    } else if (!target.isParentPath(wholePath) || !isFieldPath(path)) {
      readMember(parser, path, getFieldName(path), present, objectStart);
    } else if (parser.currentToken().isStructStart() && !acceptsContainer(path)) {
      readMembers(parser, path + ".", present, objectStart);
    } else if (parser.currentToken() != JsonToken.VALUE_NULL) {
      readMember(parser, path, getFieldName(path), present, objectStart);
    }
  }

  private boolean acceptsContainer(String path) {
    int field = target.findField(getFieldName(path));
    return target.getOptions().arrays().nestedAsStrings()
        && field >= 0
        && field < target.getSchema().size()
        && target.getSchema().getField(field).type() == FieldType.STRING;
  }

  private void readMember(
      JsonParser parser, String path, String name, boolean[] present, int objectStart) {
    boolean isField = target.findField(name) != TargetSchema.UNKNOWN;
    boolean isContainer = parser.currentToken().isStructStart();
    String replacedColumn =
        target.findReplacedColumn(target.findReplacedColumn(path) == null ? name : path);
    boolean isRecords = recordsStart < 0 && path.equals(target.getOptions().arrays().recordsPath());
    if (isRecords && parser.currentToken() == JsonToken.VALUE_NULL) {
      hasNullRecords = true;
    } else if (isRecords && isContainer) {
      recordsStart = objectStart + (int) parser.currentTokenLocation().getByteOffset();
      parser.skipChildren();
    } else if (!isField && isContainer && isParentPath(path)) {
      readMembers(parser, path + ".", present, objectStart);
    } else if (!isField && replacedColumn != null) {
      fallbacks.add(readFallback(parser, path, replacedColumn, objectStart));
    } else if (isField || parser.currentToken() != JsonToken.VALUE_NULL || !isParentPath(path)) {
      readProperty(parser, isField ? name : path, present, objectStart);
    }
  }

  private void readProperty(JsonParser parser, String name, boolean[] present, int objectStart) {
    try {
      int field = target.claimField(name, present);
      if (field != TargetSchema.UNKNOWN) {
        values[field] = readValue(parser, target.getSchema().getField(field), objectStart);
      }
      parser.skipChildren();
    } catch (InvalidValueException e) {
      throw createValueError(
          parser,
          name,
          objectStart,
          e.getReason()
              + (parser.currentToken() == JsonToken.START_ARRAY
                  ? "; the option recordsPath makes a record of each element"
                  : ""));
    }
  }

  private FormatException createValueError(
      JsonParser parser, String name, int objectStart, String reason) {
    long line = lineFinder.applyAsLong(objectStart) + parser.currentTokenLocation().getLineNr() - 1;
    return FormatException.forValue(line, name, parser.getString(), reason);
  }

  private @Nullable Object readValue(JsonParser parser, Field field, int objectStart)
      throws InvalidValueException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_NULL) {
      if (!field.optional()) {
        throw new InvalidValueException(
            "expected type " + field.getTypeName() + ", which is required");
      }
      return null;
    }
    if (token.isStructStart()
        && field.type() == FieldType.STRING
        && target.getOptions().arrays().nestedAsStrings()) {
      int start = objectStart + (int) parser.currentTokenLocation().getByteOffset();
      int end = objectStart + (int) parser.skipChildren().currentLocation().getByteOffset();
      return Arrays.copyOfRange(data, start, end);
    }
    String text = parser.getString();
    boolean string = token == JsonToken.VALUE_STRING;
    boolean matches =
        switch (field.type()) {
          case STRING ->
              string || (token.isScalarValue() && target.getOptions().numbersAsStrings());
          case BYTES -> string;
          case BOOL -> token.isBoolean();
          case INT, DOUBLE, TIMESTAMP -> token.isNumeric() || string;
        };
    if (!matches) {
      throw new InvalidValueException(
          "expected type %s, found %s".formatted(field.type().getName(), describeToken(token))
              + describeRemedy(token, field));
    }
    DecodeOptions options = target.getOptions();
    return switch (field.type()) {
      case DOUBLE ->
          NumberParser.parseDoubleBits(string ? normalizeNumber(text, field) : text, options);
      case INT ->
          NumberParser.parseInt(
              string ? normalizeNumber(text, field) : expandExponent(text, field));
      case TIMESTAMP ->
          TimestampParser.parse(string ? text : expandExponent(text, field), options, null);
      case STRING, BYTES, BOOL -> ValueParser.parse(text, field.type(), options);
    };
  }

  /** A number in quotes has a decimal point, unless the option {@code decimal} says otherwise. */
  private String normalizeNumber(String text, Field field) throws InvalidValueException {
    Character separator = target.getOptions().decimalSeparator();
    if (field.type() == FieldType.DOUBLE && NumberParser.isNonFinite(text)) {
      return text;
    }
    String number =
        separator == null && text.contains(",")
            ? null
            : NumberParser.normalize(text, separator == null ? '.' : separator);
    if (number == null) {
      throw new InvalidValueException(
          "expected type "
              + field.type().getName()
              + (text.contains(",")
                  ? "; the option decimal says what a comma in a number means"
                  : ""));
    }
    return number;
  }

  /** Returns a JSON number without an exponent, which many libraries write for a large double. */
  private static String expandExponent(String number, Field field) throws InvalidValueException {
    if (NumberParser.isNonFinite(number) || NumberParser.normalize(number, '.') == null) {
      throw ValueParser.createTypeError(field.type());
    }
    if (!number.contains("e") && !number.contains("E")) {
      return number;
    }
    BigDecimal value = new BigDecimal(number).stripTrailingZeros();
    // Beyond 2^53, the double that was printed has lost the last digits of an integer.
    boolean isExact = field.type() != FieldType.INT || Math.abs(value.doubleValue()) < 0x1p53;
    return isExact && Math.abs(value.scale()) < MAX_EXPANDED_SCALE ? value.toPlainString() : number;
  }

  private static String describeRemedy(JsonToken token, Field field) {
    if (token.isStructStart()) {
      return "; the option column.%s=PATH selects a nested value".formatted(field.name())
          + (field.type() == FieldType.STRING
              ? ", and nestedAsStrings keeps all of it as text"
              : "");
    }
    return field.type() == FieldType.STRING
        ? "; the option numbersAsStrings keeps its %s as text"
            .formatted(token.isNumeric() ? "digits" : "word")
        : "";
  }

  private static String describeToken(JsonToken token) {
    return switch (token) {
      case VALUE_STRING -> "a string";
      case VALUE_NUMBER_INT -> "an integer";
      case VALUE_NUMBER_FLOAT -> "a number with a fraction or an exponent";
      case START_ARRAY -> "an array";
      case START_OBJECT -> "an object";
      default -> "a boolean";
    };
  }
}
