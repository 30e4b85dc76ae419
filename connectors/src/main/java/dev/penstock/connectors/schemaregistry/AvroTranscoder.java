package dev.penstock.connectors.schemaregistry;

import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.JsonWriter;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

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

  private final Set<String> ingestorFields;
  private final IdentityHashMap<Schema, ValueCopier> copiersByRecord = new IdentityHashMap<>();
  private final ValueCopier root;

  /** A field that is not in {@code ingestorFields} takes the name of an alias that is. */
  AvroTranscoder(RegisteredSchema schema, Set<String> ingestorFields) {
    this.ingestorFields = ingestorFields;
    // The registry has accepted the schema, perhaps with an older and less strict parser.
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    schema.references().values().stream().distinct().forEach(parser::parse);
    root = createCopier(parser.parse(schema.text()));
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

  private ValueCopier createCopier(Schema schema) {
    String logicalType = Objects.requireNonNullElse(schema.getProp("logicalType"), "");
    return switch (schema.getType()) {
      case NULL -> (_, output) -> output.writeNull();
      case BOOLEAN -> (input, output) -> output.writeBool(input.readBoolean());
      case INT, LONG -> createIntegerCopier(logicalType);
      case FLOAT -> (input, output) -> output.writeDouble(input.readFloat());
      case DOUBLE -> (input, output) -> output.writeDouble(input.readDouble());
      case STRING ->
          (input, output) -> {
            byte[] utf8 = readBytes(input, input.readLong());
            output.writeString(utf8, utf8.length);
          };
      case ENUM ->
          (input, output) -> output.writeString(schema.getEnumSymbols().get(input.readEnum()));
      case BYTES, FIXED -> createBytesCopier(schema, logicalType.equals("decimal"));
      case UNION -> {
        List<ValueCopier> branches = schema.getTypes().stream().map(this::createCopier).toList();
        yield (input, output) -> branches.get(input.readIndex()).copyValue(input, output);
      }
      case ARRAY -> createCollectionCopier(createCopier(schema.getElementType()), '[', ']');
      case MAP -> {
        ValueCopier value = createCopier(schema.getValueType());
        ValueCopier entry =
            (input, output) -> {
              String key = new String(readBytes(input, input.readLong()), StandardCharsets.UTF_8);
              output.writeName(JsonWriter.encodeName(key));
              value.copyValue(input, output);
            };
        yield createCollectionCopier(entry, '{', '}');
      }
      case RECORD -> {
        ValueCopier known = copiersByRecord.get(schema);
        yield known == null ? createRecordCopier(schema) : known;
      }
    };
  }

  private ValueCopier createRecordCopier(Schema schema) {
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
    copiersByRecord.put(schema, copier); // Its fields may refer to it.
    for (Schema.Field field : schema.getFields()) {
      names[field.pos()] = JsonWriter.encodeName(selectName(schema, field));
      values[field.pos()] = createCopier(field.schema());
    }
    return copier;
  }

  private String selectName(Schema parent, Schema.Field field) {
    return ingestorFields.contains(field.name())
        ? field.name()
        : field.aliases().stream()
            .filter(alias -> ingestorFields.contains(alias) && parent.getField(alias) == null)
            .findFirst()
            .orElse(field.name());
  }

  /** Arrays and maps have the same blocks. */
  private static ValueCopier createCollectionCopier(ValueCopier item, char opening, char closing) {
    return (input, output) -> {
      output.startContainer(opening);
      for (long count = input.readArrayStart(); count > 0; count = input.arrayNext()) {
        for (long index = 0; index < count; index++) {
          item.copyValue(input, output);
        }
      }
      output.endContainer(closing);
    };
  }

  private static ValueCopier createIntegerCopier(String logicalType) {
    ChronoUnit unit = TIMESTAMP_UNITS.get(logicalType.replaceFirst("^local-", ""));
    if (logicalType.equals("date")) {
      return (input, output) ->
          output.writeString(LocalDate.ofEpochDay(input.readLong()).toString());
    } else if (unit == null) {
      return (input, output) -> output.writeInt(input.readLong());
    } else if (logicalType.startsWith("local-")) {
      LocalDateTime epoch = LocalDateTime.ofInstant(Instant.EPOCH, ZoneOffset.UTC);
      return (input, output) -> output.writeString(epoch.plus(input.readLong(), unit).toString());
    }
    return (input, output) ->
        Transcoder.writeInstant(Instant.EPOCH.plus(input.readLong(), unit), output);
  }

  private static ValueCopier createBytesCopier(Schema schema, boolean isDecimal) {
    boolean isFixed = schema.getType() == Schema.Type.FIXED;
    int scale = schema.getObjectProp("scale") instanceof Integer declared ? declared : 0;
    return (input, output) -> {
      byte[] bytes = readBytes(input, isFixed ? schema.getFixedSize() : input.readLong());
      if (isDecimal) {
        Transcoder.writeDecimal(bytes, scale, output);
      } else {
        output.writeBase64(bytes);
      }
    };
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
