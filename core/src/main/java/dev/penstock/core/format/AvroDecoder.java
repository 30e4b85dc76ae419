package dev.penstock.core.format;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Decodes Avro object container files block by block, and single-object messages. */
final class AvroDecoder implements StreamDecoder {
  /** The limit on the decompressed bytes of one call. */
  private static final int MAX_INFLATED_LENGTH = 64 << 20;

  /** A single-object header, and the reader of the records that follow it. */
  record MessageType(byte[] header, AvroRecordReader reader) {}

  private record Container(
      JsonNode writerSchema, AvroRecordReader reader, boolean deflated, byte[] syncMarker) {}

  private final TargetSchema target;
  private final List<MessageType> messageTypes;
  private @Nullable Container container;
  private long recordCount;
  private int inflatedLength;
  private long remainingWorkBytes;

  AvroDecoder(TargetSchema target, List<MessageType> messageTypes) {
    this.target = target;
    this.messageTypes = messageTypes;
  }

  @Override
  public Chunk decode(byte[] data, int offset, int length, boolean last) {
    BatchBuilder builder = new BatchBuilder(target.getSchema(), length);
    BinaryInput input = new BinaryInput(data, offset, length);
    inflatedLength = 0;
    remainingWorkBytes = DecodeLimit.getMaxWorkBytes();
    int consumedLength = 0;
    try {
      while (consumedLength < length && (last || input.getRemaining() > AvroSchemas.SYNC_LENGTH)) {
        if (input.skipIfNext(AvroSchemas.CONTAINER_MAGIC)) {
          container = readContainerHeader(input);
        } else if (container != null) {
          readBlock(container, input, builder);
        } else {
          readMessage(input, consumedLength, builder);
        }
        consumedLength = length - input.getRemaining();
      }
    } catch (FormatException e) {
      if (last || !input.isTruncated()) {
        throw e;
      }
    }
    return new Chunk(builder.build(), consumedLength);
  }

  private void readMessage(BinaryInput input, int consumedLength, BatchBuilder builder) {
    for (MessageType type : messageTypes) {
      if (input.skipIfNext(type.header)) {
        readRecord(type.reader, input, consumedLength, builder);
        return;
      }
    }
    throw new FormatException(
        "Expected an Avro object container file, or the single-object encoding with the schema "
            + AvroSchemas.createSchema(AvroSchemas.renameFields(target.getSchema()), false));
  }

  private Container readContainerHeader(BinaryInput input) {
    byte[] schema = {};
    String codec = "null";
    for (long count = input.readSignedVarint(); count != 0; count = input.readSignedVarint()) {
      if (count < 0) {
        input.readSignedVarint(); // The block's length in bytes.
      }
      for (long remaining = Math.abs(count); remaining != 0; remaining--) {
        String key = new String(input.readBytes(input.readSignedVarint()), StandardCharsets.UTF_8);
        byte[] value = input.readBytes(input.readSignedVarint());
        schema = key.equals("avro.schema") ? value : schema;
        codec = key.equals("avro.codec") ? new String(value, StandardCharsets.UTF_8) : codec;
      }
    }
    byte[] syncMarker = input.readBytes(AvroSchemas.SYNC_LENGTH);
    if (!codec.equals("null") && !codec.equals("deflate")) {
      throw new FormatException(
          "Unsupported Avro codec %s: expected null or deflate"
              .formatted(FormatException.quote(codec)));
    }
    try {
      JsonNode writerSchema =
          JsonMapper.shared().readTree(new String(schema, StandardCharsets.UTF_8));
      return new Container(
          writerSchema,
          new AvroRecordReader(target, writerSchema),
          codec.equals("deflate"),
          syncMarker);
    } catch (JacksonException e) {
      throw new FormatException(
          "Invalid Avro schema: " + FormatException.escapeControls(e.getOriginalMessage()));
    }
  }

  private void readBlock(Container current, BinaryInput input, BatchBuilder builder) {
    long rowCount = input.readSignedVarint();
    long length = input.readSignedVarint();
    int start = input.skip(length);
    if (!Arrays.equals(input.readBytes(AvroSchemas.SYNC_LENGTH), current.syncMarker)) {
      throw BinaryInput.createError("an Avro block does not end with the sync marker");
    }
    BinaryInput block =
        current.deflated
            ? inflate(input.getArray(), start, (int) length)
            : new BinaryInput(input.getArray(), start, (int) length);
    // Each record takes at least a byte, unless all its fields have the type null.
    if (rowCount < 0 || rowCount > block.getRemaining()) {
      throw BinaryInput.createError(
          "an Avro block of %d bytes has rowCount=%d".formatted(block.getRemaining(), rowCount));
    }
    for (long row = 0; row < rowCount; row++) {
      readRecord(current.reader, block, BatchBuilder.UNKNOWN_LENGTH, builder);
    }
    block.expectEnd();
  }

  private void readRecord(
      AvroRecordReader reader, BinaryInput input, int consumedLength, BatchBuilder builder) {
    // A field of the type null takes no input, and an ignored field no output.
    chargeWork((long) Integer.BYTES * reader.getWriterFieldCount());
    builder.startRow(consumedLength);
    reader.readRecord(input, recordCount + 1, builder);
    builder.endRow();
    recordCount++;
  }

  private void chargeWork(long sizeBytes) {
    remainingWorkBytes -= sizeBytes;
    if (remainingWorkBytes < 0) {
      throw new DecodeLimit.ExceededException();
    }
  }

  private BinaryInput inflate(byte[] data, int start, int length) {
    try (Inflater inflater = new Inflater(true);
        InputStream stream =
            new InflaterInputStream(new ByteArrayInputStream(data, start, length), inflater)) {
      int maxLength = (int) Math.min(MAX_INFLATED_LENGTH - inflatedLength, remainingWorkBytes);
      byte[] inflated = stream.readNBytes(maxLength + 1);
      chargeWork(inflated.length);
      inflatedLength += inflated.length;
      if (inflatedLength > MAX_INFLATED_LENGTH) {
        throw new FormatException(
            "The Avro blocks exceed %d bytes when decompressed".formatted(MAX_INFLATED_LENGTH));
      }
      return new BinaryInput(inflated, 0, inflated.length);
    } catch (IOException e) {
      throw BinaryInput.createError("an Avro block is not valid deflate data: " + e.getMessage());
    }
  }

  private record AvroPosition(@Nullable Container container, long recordCount)
      implements Position {}

  @Override
  public Position getPosition() {
    return new AvroPosition(container, recordCount);
  }

  @Override
  public void restorePosition(Position position) {
    AvroPosition saved = (AvroPosition) position;
    recordCount = saved.recordCount;
    if (saved.container != null) {
      JsonNode writerSchema = saved.container.writerSchema;
      container =
          new Container(
              writerSchema,
              new AvroRecordReader(target, writerSchema),
              saved.container.deflated,
              saved.container.syncMarker);
    }
  }
}
