package dev.penstock.core.format;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads flat Avro records of one writer's schema into a schema's fields, by name. Immutable. */
final class AvroRecordReader {
  private static final List<String> TYPE_NAMES =
      List.of(
          "null", "boolean", "int", "long", "float", "double", "string", "bytes", "enum", "fixed");
  private static final int MAX_DECIMAL_BYTES = 64;
  private static final int MAX_DECIMAL_SCALE = 160;
  private static final Map<String, ChronoUnit> TIMESTAMP_UNITS =
      Map.of(
          "timestamp-millis",
          ChronoUnit.MILLIS,
          "timestamp-micros",
          ChronoUnit.MICROS,
          "timestamp-nanos",
          ChronoUnit.NANOS);

  /** A type that is not a union; {@code unit} is that of a timestamp's logical type. */
  private record Branch(
      String type,
      String logicalType,
      @Nullable ChronoUnit unit,
      List<String> symbols,
      int size,
      int scale) {}

  private record WriterField(String name, int targetIndex, boolean union, List<Branch> branches) {}

  private final TargetSchema target;
  private final List<WriterField> fields = new ArrayList<>();
  private final int[] absentFields;

  AvroRecordReader(TargetSchema target, JsonNode writerSchema) {
    this.target = target;
    if (!writerSchema.path("fields").isArray()) {
      throw new FormatException("Expected an Avro schema of type record");
    }
    Set<String> names = new HashSet<>();
    Set<Integer> presentFields = new HashSet<>();
    Map<String, Branch> namedTypes = new HashMap<>();
    for (JsonNode definition : writerSchema.path("fields")) {
      String name = definition.path("name").asString("");
      int index =
          target.findField(
              target.resolveName(
                  name,
                  () ->
                      writerSchema
                          .path("fields")
                          .valueStream()
                          .map(other -> other.path("name").asString(""))));
      if (!names.add(name)) {
        throw createSchemaError(name, "the field occurs twice");
      }
      if (index != TargetSchema.UNKNOWN && !presentFields.add(index)) {
        throw createSchemaError(name, "another Avro field matches the same field of the schema");
      }
      if (index == TargetSchema.UNKNOWN && !target.getOptions().ignoreUnknown()) {
        throw createSchemaError(name, target.describeUnknown(name));
      }
      JsonNode type = definition.path("type");
      Stream<JsonNode> branches = type.isArray() ? type.valueStream() : Stream.of(type);
      fields.add(
          new WriterField(
              name,
              index,
              type.isArray(),
              branches.map(branch -> parseBranch(name, branch, namedTypes)).toList()));
    }
    Schema schema = target.getSchema();
    absentFields =
        IntStream.range(0, schema.size()).filter(i -> !presentFields.contains(i)).toArray();
    for (int field : absentFields) {
      if (target.isRequired(field)) {
        throw createSchemaError(schema.getField(field).name(), "required, but missing");
      }
    }
  }

  int getWriterFieldCount() {
    return fields.size();
  }

  /** Sets the current row from the record whose 1-based position is {@code recordNumber}. */
  void readRecord(BinaryInput input, long recordNumber, BatchBuilder builder) {
    for (WriterField field : fields) {
      Branch branch = field.union ? select(field.branches, input) : field.branches.getFirst();
      Object value = readValue(branch, input);
      if (field.targetIndex >= 0 && field.targetIndex < target.getSchema().size()) {
        try {
          builder.setStoredValue(
              field.targetIndex,
              convertValue(value, branch, target.getSchema().getField(field.targetIndex)));
        } catch (InvalidValueException e) {
          String text =
              value instanceof byte[] bytes
                  ? isDecimal(bytes, branch)
                      ? formatDecimal(bytes, branch)
                      : new String(bytes, StandardCharsets.UTF_8)
                  : String.valueOf(value);
          throw new FormatException(
              "record %d, field %s, value %s: %s"
                  .formatted(
                      recordNumber,
                      FormatException.quote(field.name),
                      FormatException.quote(text),
                      e.getReason()));
        }
      }
    }
    for (int field : absentFields) {
      target.setAbsent(field, builder);
    }
  }

  private static Branch parseBranch(
      String fieldName, JsonNode definition, Map<String, Branch> namedTypes) {
    String type = (definition.isObject() ? definition.path("type") : definition).asString("");
    if (!TYPE_NAMES.contains(type)) {
      Branch named = namedTypes.get(removeNamespace(type));
      if (named != null) {
        return named;
      }
      throw createSchemaError(
          fieldName,
          "unsupported Avro type %s; expected one of %s"
              .formatted(FormatException.quote(definition.toString()), TYPE_NAMES));
    }
    String logicalType = definition.path("logicalType").asString("");
    List<String> symbols =
        definition.path("symbols").valueStream().map(symbol -> symbol.asString("")).toList();
    int size = definition.path("size").asInt(0);
    int scale = definition.path("scale").asInt(0);
    if (size < 0 || scale < 0 || scale > MAX_DECIMAL_SCALE) {
      throw createSchemaError(fieldName, "invalid size=%d or scale=%d".formatted(size, scale));
    }
    Branch branch =
        new Branch(
            type,
            logicalType,
            TIMESTAMP_UNITS.get(logicalType.replaceFirst("^local-", "")),
            symbols,
            size,
            scale);
    String name = removeNamespace(definition.path("name").asString(""));
    // References are resolved without namespaces, so two types with one name cannot be referenced.
    if (!name.isEmpty()) {
      namedTypes.merge(name, branch, (first, second) -> first.equals(second) ? first : null);
    }
    return branch;
  }

  private static String removeNamespace(String name) {
    return name.substring(name.lastIndexOf('.') + 1);
  }

  private static <T> T select(List<T> choices, BinaryInput input) {
    long index = input.readSignedVarint();
    if (index < 0 || index >= choices.size()) {
      throw BinaryInput.createError("a union or enum has no index=" + index);
    }
    return choices.get((int) index);
  }

  private static @Nullable Object readValue(Branch branch, BinaryInput input) {
    return switch (branch.type) {
      case "null" -> null;
      case "boolean" -> input.readBounded("boolean", 1) == 1;
      case "int", "long" -> input.readSignedVarint();
      case "float" ->
          (double)
              Float.intBitsToFloat(
                  (int) Bytes.getPaddedLong(input.getArray(), input.skip(Float.BYTES)));
      case "double" ->
          Double.longBitsToDouble(Bytes.getLong(input.getArray(), input.skip(Double.BYTES)));
      case "enum" -> select(branch.symbols, input).getBytes(StandardCharsets.UTF_8);
      case "fixed" -> input.readBytes(branch.size);
      default -> input.readBytes(input.readSignedVarint());
    };
  }

  private @Nullable Object convertValue(@Nullable Object value, Branch branch, Field field)
      throws InvalidValueException {
    FieldType type = field.type();
    boolean plain = branch.logicalType.isEmpty();
    return switch (value) {
      case null -> {
        if (!field.optional()) {
          throw new InvalidValueException("the field is required");
        }
        yield null;
      }
      case Boolean flag when type == FieldType.BOOL -> flag ? 1L : 0L;
      case Long number when type == FieldType.INT -> number;
      case Long number when type == FieldType.DOUBLE && plain ->
          Double.doubleToRawLongBits(number.doubleValue());
      case Long number when type == FieldType.TIMESTAMP && plain ->
          TimestampParser.parse(number.toString(), target.getOptions(), null);
      case Long days when type == FieldType.TIMESTAMP && branch.logicalType.equals("date") ->
          TimestampParser.convertLocalEpoch(days, ChronoUnit.DAYS, target.getOptions());
      case Long number when type == FieldType.TIMESTAMP && branch.unit != null ->
          branch.logicalType.startsWith("local-")
              ? TimestampParser.convertLocalEpoch(number, branch.unit, target.getOptions())
              : TimestampParser.convertEpoch(number, branch.unit);
      case Double number
          when type == FieldType.INT && number == Math.rint(number) && Math.abs(number) < 0x1p53 ->
          number.longValue();
      case Double number when type == FieldType.DOUBLE -> {
        if (!Double.isFinite(number)) {
          NumberParser.checkNonFiniteAllowed(target.getOptions());
        }
        yield Double.doubleToRawLongBits(number);
      }
      case byte[] bytes when type == FieldType.BYTES -> bytes;
      case byte[] bytes when isDecimal(bytes, branch) && type != FieldType.BOOL ->
          ValueParser.parse(formatDecimal(bytes, branch), type, target.getOptions());
      case byte[] bytes
          when type == FieldType.STRING
              && (branch.type.equals("string") || branch.type.equals("enum")) -> {
        if (!Bytes.isUtf8(bytes, 0, bytes.length)) {
          throw new InvalidValueException("invalid UTF-8");
        }
        yield bytes;
      }
      case byte[] bytes when type == FieldType.TIMESTAMP && branch.type.equals("string") ->
          ValueParser.parse(new String(bytes, StandardCharsets.UTF_8), type, target.getOptions());
      default ->
          throw new InvalidValueException(
              "expected type %s, found Avro type %s"
                  .formatted(
                      type.getName(),
                      FormatException.quote(plain ? branch.type : branch.logicalType)));
    };
  }

  private static boolean isDecimal(byte[] bytes, Branch branch) {
    return branch.logicalType.equals("decimal")
        && (branch.type.equals("bytes") || branch.type.equals("fixed"))
        && bytes.length > 0
        && bytes.length <= MAX_DECIMAL_BYTES;
  }

  private static String formatDecimal(byte[] bytes, Branch branch) {
    return new BigDecimal(new BigInteger(bytes), branch.scale).toPlainString();
  }

  private static FormatException createSchemaError(String field, String cause) {
    return new FormatException("Avro field " + FormatException.quote(field) + ": " + cause);
  }
}
