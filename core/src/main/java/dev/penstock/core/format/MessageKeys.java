package dev.penstock.core.format;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Fills one field of decoded records from the keys of their messages. Immutable. */
public final class MessageKeys {
  public static final int MAX_KEY_BYTES = 64 << 10;

  private final Schema schema;
  private final int fieldIndex;
  private final Field field;
  private final DecodeOptions options;

  public MessageKeys(Schema schema, String fieldName, DecodeOptions options) {
    this.schema = schema;
    this.options = options;
    fieldIndex = schema.indexOf(fieldName);
    field = schema.getField(fieldIndex);
  }

  public Field getField() {
    return field;
  }

  /** Returns the schema for decoding a payload, in which the field is optional. */
  private Schema createPayloadSchema() {
    List<Field> fields = new ArrayList<>(schema.fields());
    fields.set(fieldIndex, new Field(field.name(), field.type(), true));
    return new Schema(fields);
  }

  /** Returns a decoder for the payload schema. An Avro message may name the declared one. */
  public Decoder createPayloadDecoder(Format format, DecodeOptions payloadOptions) {
    return format instanceof AvroFormat avro
        ? StreamDecoder.toDecoder(
            avro.createStreamDecoders(createPayloadSchema(), payloadOptions, schema))
        : format.createDecoder(createPayloadSchema(), payloadOptions);
  }

  /**
   * Gives each row without a value its key: text, or any bytes for a {@code bytes} field.
   *
   * @throws FormatException if such a key is missing or does not fit the field
   */
  public Batch fillField(Batch decoded, IntFunction<byte @Nullable []> keysByRow) {
    Column own = decoded.columns().get(fieldIndex);
    List<Column> columns = new ArrayList<>(decoded.columns());
    if (own.nulls() != null) {
      ColumnBuilder filled = new ColumnBuilder(field.type(), decoded.rowCount());
      long remainingBytes = DecodeLimit.getMaxBytes();
      for (int row = 0; row < decoded.rowCount(); row++) {
        if (own.isNull(row)) {
          byte[] key = keysByRow.apply(row);
          remainingBytes -= key == null ? 0 : key.length;
          if (remainingBytes < 0) {
            throw new DecodeLimit.ExceededException();
          }
          appendKey(key, filled);
        } else {
          filled.appendValue(decoded.getValue(row, fieldIndex));
        }
      }
      columns.set(fieldIndex, filled.build());
    }
    return new Batch(schema, decoded.rowCount(), columns);
  }

  private void appendKey(byte @Nullable [] key, ColumnBuilder column) {
    try {
      switch (parseKey(key)) {
        case null -> column.appendNull();
        case byte[] bytes -> column.appendBytes(bytes, 0, bytes.length);
        case Object bits -> column.appendLong((Long) bits);
      }
    } catch (InvalidValueException e) {
      throw new FormatException(
          "keyField %s, key %s: %s"
              .formatted(
                  FormatException.quote(field.name()),
                  key == null
                      ? "null"
                      : FormatException.quote(new String(key, StandardCharsets.UTF_8)),
                  e.getReason()));
    }
  }

  private @Nullable Object parseKey(byte @Nullable [] key) throws InvalidValueException {
    if (key == null) {
      if (field.optional()) {
        return null;
      }
      throw new InvalidValueException("required, but the message has no key");
    }
    if (key.length > MAX_KEY_BYTES) {
      throw new InvalidValueException("the key exceeds maxBytes=" + MAX_KEY_BYTES);
    }
    if (field.type() != FieldType.BYTES
        && ((key.length > 0 && key[0] == 0) || !Bytes.isUtf8(key, 0, key.length))) {
      throw new InvalidValueException(
          "the key is not UTF-8 text; make the field bytes, or set schemaRegistry for a key with a schema");
    }
    return field.type().isVariableLength()
        ? key
        : ValueParser.parse(new String(key, StandardCharsets.UTF_8), field.type(), options);
  }
}
