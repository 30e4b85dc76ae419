package dev.penstock.core.format;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Provenance;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * The versioned columnar form of batches, schemas and records, for logs and the wire. Decoding
 * validates everything, throws {@link FormatException}, and never retains the source. Thread-safe.
 */
public final class BatchCodec {
  static final int VERSION = 1;

  /** Junctions add fields, so a stored batch may exceed {@link Decoder#MAX_VALUE_COUNT}. */
  static final int MAX_STORED_VALUE_COUNT = 1 << 28;

  /** A type's code is its index. */
  private static final List<FieldType> TYPES =
      List.of(
          FieldType.STRING,
          FieldType.BOOL,
          FieldType.INT,
          FieldType.DOUBLE,
          FieldType.TIMESTAMP,
          FieldType.BYTES);

  private static final Field SUFFIX_FIELD = new Field("_id", FieldType.STRING, true);
  private static final Field BYTES_KEY_FIELD = new Field("key", FieldType.BYTES, true);
  private static final Field LONG_KEY_FIELD = new Field("key", FieldType.INT, true);
  private static final int LARGE_BATCH_BYTES = 1 << 20;
  private static final int KEYS_AS_BYTES = 0;
  private static final int KEYS_AS_LONGS = 1;
  private static final int KEYS_IN_FIRST_FIELD = 2;
  private static final int SUFFIXES_FLAG = 1;
  private static final int PROVENANCE_FLAG = 2;

  private BatchCodec() {}

  /** Returns the rows of {@code batch}, without its schema. */
  public static byte[] encode(Batch batch) {
    OutputBuffer output = createBuffer(batch);
    encode(batch, output);
    return output.toByteArray();
  }

  /** Appends the rows of {@code batch}, without its schema. */
  public static void encode(Batch batch, OutputBuffer output) {
    output.writeByte(VERSION);
    writeBatch(batch, output);
  }

  /** Decodes the batch at the position of {@code source}, and moves the position past it. */
  public static Batch decode(Schema schema, ByteBuffer source) {
    return consume(source, input -> readBatch(input, schema, MAX_STORED_VALUE_COUNT));
  }

  public static byte[] encodeSchema(Schema schema) {
    OutputBuffer output = new OutputBuffer(128);
    output.writeByte(VERSION);
    writeSchema(schema, output);
    return output.toByteArray();
  }

  /** Decodes the schema at the position of {@code source}, and moves the position past it. */
  public static Schema decodeSchema(ByteBuffer source) {
    return consume(source, BatchCodec::readSchema);
  }

  public static Schema decodeSchema(byte[] source) {
    return decodeSchema(ByteBuffer.wrap(source));
  }

  /** Returns {@code records} with their schema, identities and keys. */
  public static byte[] encodeRecords(Records records) {
    Batch batch = records.batch();
    OutputBuffer output = createBuffer(batch);
    output.writeByte(VERSION);
    writeSchema(batch.schema(), output);
    writeRecordsWithoutKeys(records, output);
    int keyIndex = batch.columns().indexOf(records.keys());
    if (keyIndex >= 0) {
      output.writeUnsignedVarint((long) KEYS_IN_FIRST_FIELD + keyIndex);
    } else {
      boolean variableLength = records.keys() instanceof BytesColumn;
      output.writeUnsignedVarint(variableLength ? KEYS_AS_BYTES : KEYS_AS_LONGS);
      FieldType keyType = variableLength ? FieldType.BYTES : FieldType.INT;
      ColumnCodec.write(records.keys(), keyType, batch.rowCount(), output);
    }
    return output.toByteArray();
  }

  public static Records decodeRecords(byte[] source) {
    return decodeRecords(ByteBuffer.wrap(source));
  }

  /** Decodes the records at the position of {@code source}, and moves the position past them. */
  public static Records decodeRecords(ByteBuffer source) {
    return consume(
        source,
        input ->
            readRecords(
                input, readSchema(input), MAX_STORED_VALUE_COUNT, batch -> readKeys(input, batch)));
  }

  static void writeSchema(Schema schema, OutputBuffer output) {
    output.writeUnsignedVarint(schema.size());
    for (Field field : schema.fields()) {
      byte[] name = field.name().getBytes(StandardCharsets.UTF_8);
      output.writeUnsignedVarint(name.length);
      output.writeBytes(name);
      output.writeByte(TYPES.indexOf(field.type()) << 1 | (field.optional() ? 1 : 0));
    }
  }

  static Schema readSchema(BinaryInput input) {
    int fieldCount = input.readBounded("fieldCount", Math.min(input.getRemaining(), 1 << 16));
    List<Field> fields = new ArrayList<>(fieldCount);
    Set<String> names = new HashSet<>();
    for (int i = 0; i < fieldCount; i++) {
      byte[] nameBytes = input.readBytes(input.readUnsignedVarint());
      String name = new String(nameBytes, StandardCharsets.UTF_8);
      if (!Bytes.isUtf8(nameBytes, 0, nameBytes.length) || !names.add(name)) {
        throw BinaryInput.createError(
            "malformed or duplicate field " + FormatException.quote(name));
      }
      int code = input.readBounded("typeCode", 2 * TYPES.size() - 1);
      fields.add(new Field(name, TYPES.get(code >> 1), (code & 1) != 0));
    }
    return new Schema(fields);
  }

  static void writeBatch(Batch batch, OutputBuffer output) {
    output.writeUnsignedVarint(batch.rowCount());
    writeColumns(batch, output);
  }

  private static void writeColumns(Batch batch, OutputBuffer output) {
    for (int i = 0; i < batch.schema().size(); i++) {
      FieldType type = batch.schema().getField(i).type();
      ColumnCodec.write(batch.columns().get(i), type, batch.rowCount(), output);
    }
  }

  static Batch readBatch(BinaryInput input, Schema schema, int maxValueCount) {
    int rowCount = input.readBounded("rowCount", maxValueCount / Math.max(1, schema.size()));
    input.countRows(rowCount);
    return readColumns(input, schema, rowCount);
  }

  private static Batch readColumns(BinaryInput input, Schema schema, int rowCount) {
    List<Column> columns = new ArrayList<>(schema.size());
    for (Field field : schema.fields()) {
      columns.add(ColumnCodec.read(input, field, rowCount));
    }
    return new Batch(schema, rowCount, columns);
  }

  static void writeRecordsWithoutKeys(Records records, OutputBuffer output) {
    Origin origin = records.origin();
    output.writeUnsignedVarint(origin.partitionId());
    output.writeUnsignedVarint(origin.firstRecordNumber());
    output.writeUnsignedVarint(origin.revision());
    output.writeUnsignedVarint(origin.ingestTimeNanos());
    writeBatch(records.batch(), output);
    // Consecutive origin rows, the usual case, have equal increments and take no bytes.
    long[] increments = new long[records.getRowCount()];
    for (int row = 0, previous = -1; row < increments.length; row++) {
      increments[row] = (long) records.originRows()[row] - previous;
      previous = records.originRows()[row];
    }
    PackedLongs.write(increments, increments.length, false, output);
    BytesColumn suffixes = records.suffixes();
    Provenance provenance = records.provenance();
    output.writeByte(
        (suffixes == null ? 0 : SUFFIXES_FLAG) | (provenance == null ? 0 : PROVENANCE_FLAG));
    if (suffixes != null) {
      ColumnCodec.write(suffixes, FieldType.STRING, increments.length, output);
    }
    if (provenance != null) {
      writeColumns(provenance.batch(), output);
    }
  }

  static Records readRecords(
      BinaryInput input, Schema schema, int maxValueCount, Function<Batch, Column> keyReader) {
    Origin origin =
        new Origin(
            input.readUnsignedVarint(),
            input.readUnsignedVarint(),
            input.readUnsignedVarint(),
            input.readUnsignedVarint());
    Batch batch = readBatch(input, schema, maxValueCount);
    long[] increments = PackedLongs.read(input, batch.rowCount());
    int[] originRows = new int[increments.length];
    long originRow = -1;
    for (int row = 0; row < increments.length; row++) {
      originRow += increments[row];
      if (originRow >>> 31 != 0) {
        throw BinaryInput.createError("out of range: originRow=" + originRow);
      }
      originRows[row] = (int) originRow;
    }
    int flags = input.readBounded("identityFlags", SUFFIXES_FLAG | PROVENANCE_FLAG);
    BytesColumn suffixes =
        (flags & SUFFIXES_FLAG) == 0
            ? null
            : (BytesColumn) ColumnCodec.read(input, SUFFIX_FIELD, batch.rowCount());
    Provenance provenance =
        (flags & PROVENANCE_FLAG) == 0
            ? null
            : new Provenance(readColumns(input, Provenance.SCHEMA, batch.rowCount()));
    return new Records(origin, batch, originRows, keyReader.apply(batch), suffixes, provenance);
  }

  private static Column readKeys(BinaryInput input, Batch batch) {
    int location =
        input.readBounded("keyLocation", KEYS_IN_FIRST_FIELD + batch.schema().size() - 1);
    return switch (location) {
      case KEYS_AS_BYTES -> ColumnCodec.read(input, BYTES_KEY_FIELD, batch.rowCount());
      case KEYS_AS_LONGS -> ColumnCodec.read(input, LONG_KEY_FIELD, batch.rowCount());
      default -> batch.columns().get(location - KEYS_IN_FIRST_FIELD);
    };
  }

  private static <T> T consume(ByteBuffer source, Function<BinaryInput, T> reader) {
    int length = source.remaining();
    BinaryInput input;
    if (source.hasArray()) {
      input = new BinaryInput(source.array(), source.arrayOffset() + source.position(), length);
    } else {
      byte[] copy = new byte[length];
      source.get(source.position(), copy);
      input = new BinaryInput(copy, 0, length);
    }
    input.expectVersion(VERSION);
    T value = reader.apply(input);
    source.position(source.limit() - input.getRemaining());
    return value;
  }

  private static OutputBuffer createBuffer(Batch batch) {
    long sizeBytes = batch.getSizeBytes();
    // Text does not shrink, and a large buffer is too costly to double.
    long capacity = sizeBytes > LARGE_BATCH_BYTES ? sizeBytes * 17 / 16 : sizeBytes * 3 / 4 + 128;
    return new OutputBuffer(Math.toIntExact(capacity));
  }
}
