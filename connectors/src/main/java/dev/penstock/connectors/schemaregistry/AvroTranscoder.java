package dev.penstock.connectors.schemaregistry;

import dev.penstock.connectors.schemaregistry.IngestorPaths.Target;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.JsonWriter;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/** Reads Avro's binary encoding under the writer's schema. */
final class AvroTranscoder implements Transcoder {
  private static final Map<String, ChronoUnit> TIMESTAMP_UNITS =
      Map.of(
          "timestamp-millis", ChronoUnit.MILLIS,
          "timestamp-micros", ChronoUnit.MICROS,
          "timestamp-nanos", ChronoUnit.NANOS);

  private interface ValueCopier {
    void copyValue(BinaryDecoder input, JsonWriter output) throws IOException;
  }

  private interface LengthReader {
    long readLength(BinaryDecoder input) throws IOException;
  }

  private interface ItemCopier {
    void copyItem(long index, BinaryDecoder input, JsonWriter output) throws IOException;
  }

  private final IdentityHashMap<Schema, Map<IngestorPaths, ValueCopier>> copiersByRecord =
      new IdentityHashMap<>();
  private final IngestorPaths rootPaths;
  private final ValueCopier root;

  /** A field that is not in {@code paths} takes the name of an alias that is. */
  AvroTranscoder(RegisteredSchema schema, IngestorPaths ingestorPaths, boolean isKey) {
    // The registry has accepted the schema, perhaps with an older and less strict parser.
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    schema.references().values().stream().distinct().forEach(parser::parse);
    Schema parsed = parser.parse(schema.text());
    IngestorPaths paths = isKey ? selectKeyPaths(parsed, ingestorPaths) : ingestorPaths;
    rootPaths = paths;
    // Confluent's serializers write a message of the type bytes without its length.
    root =
        parsed.getType() == Schema.Type.BYTES
            ? createBytesCopier(parsed, paths, input -> input.inputStream().available())
            : createCopier(parsed, paths);
  }

  @Override
  public void writeJson(byte[] message, JsonWriter output) {
    BinaryDecoder input =
        DecoderFactory.get()
            .binaryDecoder(message, HEADER_LENGTH, message.length - HEADER_LENGTH, null);
    try {
      root.copyValue(input, output);
      if (!input.isEnd()) {
        throw new IOException("bytes follow its end");
      }
    } catch (EOFException _) {
      throw new FormatException("Invalid Avro message: it is truncated");
    } catch (IOException
        | AvroRuntimeException
        | DateTimeException
        | IndexOutOfBoundsException
        | UnsupportedOperationException e) {
      throw new FormatException("Invalid Avro message: " + e.getMessage());
    }
  }

  /** The only field of a key is parsed as text, whatever its name is. */
  private static IngestorPaths selectKeyPaths(Schema key, IngestorPaths paths) {
    Map<String, Target> types = new HashMap<>(paths.typesByPath());
    types.replaceAll((_, target) -> new Target(target.type(), false, target.hasTimeFormat()));
    for (Schema branch : key.isUnion() ? key.getTypes() : List.of(key)) {
      if (branch.getType() == Schema.Type.RECORD && branch.getFields().size() == 1) {
        types.put(branch.getFields().getFirst().name(), Target.TEXT);
      }
    }
    return new IngestorPaths(types, Map.of(), null);
  }

  private ValueCopier createCopier(Schema schema, IngestorPaths paths) {
    String logicalType = Objects.requireNonNullElse(schema.getProp("logicalType"), "");
    return switch (schema.getType()) {
      case NULL -> (_, output) -> output.writeNull();
      case BOOLEAN -> (input, output) -> output.writeBool(input.readBoolean());
      case INT, LONG -> createIntegerCopier(logicalType, paths.findTarget());
      case FLOAT -> (input, output) -> output.writeDouble(input.readFloat());
      case DOUBLE -> (input, output) -> output.writeDouble(input.readDouble());
      case STRING, BYTES -> createBytesCopier(schema, paths, BinaryDecoder::readLong);
      case ENUM ->
          (input, output) -> output.writeString(schema.getEnumSymbols().get(input.readEnum()));
      case FIXED -> createBytesCopier(schema, paths, _ -> schema.getFixedSize());
      case UNION -> {
        List<ValueCopier> branches =
            schema.getTypes().stream().map(branch -> createCopier(branch, paths)).toList();
        yield (input, output) -> branches.get(input.readIndex()).copyValue(input, output);
      }
      case ARRAY -> createArrayCopier(schema.getElementType(), paths);
      case MAP -> createMapCopier(schema.getValueType(), paths);
      case RECORD -> {
        ValueCopier known = copiersByRecord.getOrDefault(schema, Map.of()).get(paths);
        yield known == null ? createRecordCopier(schema, paths) : known;
      }
    };
  }

  private ValueCopier createArrayCopier(Schema elementType, IngestorPaths paths) {
    boolean hasRecords = paths.isRecordsPath() || paths.equals(rootPaths);
    ValueCopier element = createCopier(elementType, hasRecords ? paths : IngestorPaths.NONE);
    Map<String, ValueCopier> copiersByIndex =
        hasRecords ? Map.of() : createMemberCopiers(elementType, paths);
    return createCollectionCopier(
        copiersByIndex.isEmpty()
            ? (_, input, output) -> element.copyValue(input, output)
            : (index, input, output) ->
                copiersByIndex.getOrDefault(Long.toString(index), element).copyValue(input, output),
        '[',
        ']');
  }

  private ValueCopier createMapCopier(Schema valueType, IngestorPaths paths) {
    ValueCopier value = createCopier(valueType, IngestorPaths.NONE);
    Map<String, ValueCopier> copiersByKey = createMemberCopiers(valueType, paths);
    ItemCopier entry =
        (_, input, output) -> {
          String key = new String(readBytes(input, input.readLong()), StandardCharsets.UTF_8);
          output.writeName(JsonWriter.encodeName(key));
          copiersByKey
              .getOrDefault(key, copiersByKey.getOrDefault(key.replace('.', '_'), value))
              .copyValue(input, output);
        };
    return createCollectionCopier(entry, '{', '}');
  }

  private Map<String, ValueCopier> createMemberCopiers(Schema memberType, IngestorPaths paths) {
    Map<String, ValueCopier> copiers = new HashMap<>();
    for (String name : paths.listMemberNames()) {
      copiers.put(name, createCopier(memberType, paths.selectMember(name)));
    }
    return copiers;
  }

  private ValueCopier createRecordCopier(Schema schema, IngestorPaths paths) {
    byte[][] names = new byte[schema.getFields().size()][];
    ValueCopier[] values = new ValueCopier[names.length];
    ValueCopier copier =
        (input, output) -> {
          output.startContainer('{');
          for (int index = 0; index < names.length; index++) {
            output.writeName(names[index]);
            values[index].copyValue(input, output);
          }
          output.endContainer('}');
        };
    // Its fields may refer to it.
    copiersByRecord.computeIfAbsent(schema, _ -> new HashMap<>()).put(paths, copier);
    for (Schema.Field field : schema.getFields()) {
      String name = selectName(schema, field, paths);
      names[field.pos()] = JsonWriter.encodeName(name);
      values[field.pos()] = createCopier(field.schema(), paths.selectMember(name));
    }
    return copier;
  }

  private static String selectName(Schema parent, Schema.Field field, IngestorPaths parentPaths) {
    return listNames(parent, field)
        .filter(name -> isRead(field.schema(), parentPaths.selectMember(name)))
        .findFirst()
        .orElse(field.name());
  }

  private static Stream<String> listNames(Schema parent, Schema.Field field) {
    return Stream.concat(
        Stream.of(field.name()),
        field.aliases().stream().filter(alias -> parent.getField(alias) == null));
  }

  /** Returns whether the ingestor reads a value of {@code schema}, or a path inside it. */
  private static boolean isRead(Schema schema, IngestorPaths paths) {
    if (paths.equals(IngestorPaths.NONE)) {
      return false;
    }
    if (paths.findTarget() != null || paths.isRecordsPath()) {
      return true;
    }
    return switch (schema.getType()) {
      case RECORD ->
          schema.getFields().stream()
              .anyMatch(field ->
                  listNames(schema, field)
                      .anyMatch(name -> isRead(field.schema(), paths.selectMember(name))));
      case ARRAY ->
          paths.listMemberNames().stream()
              .anyMatch(name ->
                  name.matches("[0-9]+")
                      && isRead(schema.getElementType(), paths.selectMember(name)));
      case MAP ->
          paths.listMemberNames().stream()
              .anyMatch(name -> isRead(schema.getValueType(), paths.selectMember(name)));
      case UNION -> schema.getTypes().stream().anyMatch(branch -> isRead(branch, paths));
      default -> false;
    };
  }

  /** Arrays and maps have the same blocks. */
  private static ValueCopier createCollectionCopier(ItemCopier item, char opening, char closing) {
    return (input, output) -> {
      output.startContainer(opening);
      long index = 0;
      for (long count = input.readArrayStart(); count > 0; count = input.arrayNext()) {
        for (long end = index + count; index != end; index++) {
          item.copyItem(index, input, output);
        }
      }
      output.endContainer(closing);
    };
  }

  private static ValueCopier createIntegerCopier(String logicalType, @Nullable Target target) {
    boolean isDate = logicalType.equals("date");
    boolean isLocal = isDate || logicalType.startsWith("local-");
    ChronoUnit unit =
        isDate ? ChronoUnit.DAYS : TIMESTAMP_UNITS.get(logicalType.replaceFirst("^local-", ""));
    LocalDateTime epoch = LocalDateTime.ofInstant(Instant.EPOCH, ZoneOffset.UTC);
    if (unit == null) {
      return (input, output) -> output.writeInt(input.readLong());
    } else if (target != null && target.hasTimeFormat()) {
      return (input, output) ->
          Transcoder.writeTypedTime(epoch.plus(input.readLong(), unit), !isLocal, output);
    } else if (isDate) {
      return (input, output) ->
          output.writeString(LocalDate.ofEpochDay(input.readLong()).toString());
    } else if (isLocal) {
      return (input, output) -> output.writeString(epoch.plus(input.readLong(), unit).toString());
    }
    return (input, output) ->
        Transcoder.writeInstant(Instant.EPOCH.plus(input.readLong(), unit), output);
  }

  private static ValueCopier createBytesCopier(
      Schema schema, IngestorPaths paths, LengthReader length) {
    boolean isString = schema.getType() == Schema.Type.STRING;
    if (!isString && "decimal".equals(schema.getProp("logicalType"))) {
      int scale = readScale(schema);
      return (input, output) ->
          Transcoder.writeDecimal(readBytes(input, length.readLength(input)), scale, output);
    }
    // Avro promotes string to bytes, and bytes to string, as UTF-8.
    Target target = paths.findTarget();
    if (target == null ? isString : target.type() != FieldType.BYTES) {
      boolean isFallback = target != null && target.isFallback();
      String logicalType = schema.getProp("logicalType");
      if (schema.getType() == Schema.Type.FIXED
          && "uuid".equals(logicalType)
          && schema.getFixedSize() == 2 * Long.BYTES) {
        return (input, output) -> {
          ByteBuffer bits = ByteBuffer.wrap(readBytes(input, length.readLength(input)));
          output.writeString(new UUID(bits.getLong(), bits.getLong()).toString());
        };
      }
      if ("duration".equals(logicalType) || "big-decimal".equals(logicalType)) {
        return (input, output) -> {
          if (!isFallback) {
            throw new FormatException(
                "An Avro value of logicalType=%s can only fill a bytes field"
                    .formatted(logicalType));
          }
          var _ = readBytes(input, length.readLength(input));
          output.writeInvalidValue(logicalType + " needs a bytes field");
        };
      }
      if (isFallback) {
        return (input, output) ->
            output.writeBytesAsString(readBytes(input, length.readLength(input)));
      }
      return (input, output) -> {
        byte[] utf8 = readBytes(input, length.readLength(input));
        output.writeString(utf8, utf8.length);
      };
    }
    return (input, output) -> output.writeBase64(readBytes(input, length.readLength(input)));
  }

  /** Registries accept a scale such as "2" or 2.0. */
  private static int readScale(Schema decimal) {
    String scale = Objects.toString(decimal.getObjectProp("scale"), "0");
    try {
      return new BigDecimal(scale).intValueExact();
    } catch (NumberFormatException | ArithmeticException _) {
      throw new FormatException("a decimal has scale=%s, which is no integer".formatted(scale));
    }
  }

  /** Checks the untrusted {@code length} before the allocation. */
  private static byte[] readBytes(BinaryDecoder input, long length) throws IOException {
    if (length < 0 || length > input.inputStream().available()) {
      throw new EOFException();
    }
    byte[] bytes = new byte[(int) length];
    input.readFixed(bytes);
    return bytes;
  }
}
