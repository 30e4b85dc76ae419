package dev.penstock.client.protocol;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldBinding;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.core.data.Schema;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** The byte layout of frames: a 32-bit length, a type, and big-endian fields. */
public final class FrameCodec {
  private static final int MAGIC = 0x5053544B;
  private static final int MAX_STRING_BYTES = 0xFFFF;
  private static final byte HELLO = 1;
  private static final byte FAILURE = 2;
  private static final byte LOCATE = 3;
  private static final byte LAYOUT = 4;
  private static final byte APPEND = 5;
  private static final byte ACCEPTED = 6;
  private static final byte REFUSED = 7;
  private static final byte READY = 8;
  private static final byte DELIVER = 9;
  private static final byte ACKNOWLEDGE = 10;
  private static final byte APPEND_EXACT = 11;
  private static final byte SCHEMA_MISMATCH = 12;
  private static final byte APPEND_DECODED = 13;
  private static final FieldType[] FIELD_TYPES = {
    FieldType.STRING,
    FieldType.BOOL,
    FieldType.INT,
    FieldType.DOUBLE,
    FieldType.TIMESTAMP,
    FieldType.BYTES
  };
  private static final Frame.Status[] STATUSES = Frame.Status.values();

  private FrameCodec() {}

  /** Returns a buffer with {@code frame} and its length prefix. */
  public static ByteBuf encodeFrame(ByteBufAllocator allocator, Frame frame) {
    return encodeFrame(allocator, frame, _ -> {});
  }

  /** {@code payloadWriter} appends to the payload, which is a frame's last field. */
  static ByteBuf encodeFrame(
      ByteBufAllocator allocator, Frame frame, Consumer<ByteBuf> payloadWriter) {
    int payloadBytes =
        switch (frame) {
          case Frame.Append append -> append.payload().remaining();
          case Frame.Deliver deliver -> deliver.payload().remaining() + 1024;
          default -> 0;
        };
    ByteBuf output = allocator.ioBuffer(64 + payloadBytes).writeInt(0);
    try {
      writeBody(output, frame);
      payloadWriter.accept(output);
    } catch (RuntimeException e) {
      output.release();
      throw e;
    }
    return output.setInt(0, output.readableBytes() - Integer.BYTES);
  }

  /**
   * Decodes a frame without its length prefix. A payload shares the array of {@code input}.
   *
   * @throws IllegalArgumentException if the bytes are malformed
   */
  public static Frame decodeFrame(ByteBuffer input) {
    try {
      return readBody(input);
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("Truncated frame: length=" + input.limit(), e);
    }
  }

  /** Returns the 64-bit FNV-1a hash of the bytes that {@code schema} has in a frame. */
  public static long hashSchema(Schema schema) {
    ByteBuf bytes = Unpooled.buffer();
    writeSchema(bytes, schema);
    return hashAndRelease(bytes);
  }

  /** Like {@link #hashSchema}, with the list of {@code options} in the order of their names. */
  public static long hashLayout(Schema schema, Map<String, String> options) {
    ByteBuf bytes = Unpooled.buffer();
    writeSchema(bytes, schema);
    writeOptions(bytes, new TreeMap<>(options));
    return hashAndRelease(bytes);
  }

  private static void writeOptions(ByteBuf output, Map<String, String> options) {
    output.writeInt(options.size());
    options.forEach((name, value) -> {
      writeString(output, name);
      writeString(output, value);
    });
  }

  private static long hashAndRelease(ByteBuf bytes) {
    long hash = 0xCBF29CE484222325L;
    while (bytes.isReadable()) {
      hash = (hash ^ bytes.readUnsignedByte()) * 0x100000001B3L;
    }
    bytes.release();
    return hash;
  }

  private static void writeBody(ByteBuf output, Frame frame) {
    switch (frame) {
      case Frame.Hello hello -> {
        output.writeByte(HELLO).writeInt(MAGIC).writeInt(hello.version());
        writeString(output, hello.token());
        writeString(output, hello.nodeId());
        writeString(output, hello.producerId());
      }
      case Frame.Failure failure ->
          writeString(
              output.writeByte(FAILURE).writeByte(failure.status().ordinal()), failure.detail());
      case Frame.Locate _ -> output.writeByte(LOCATE);
      case Frame.Layout layout -> {
        output.writeByte(LAYOUT).writeBoolean(layout.current());
        writeSchema(output.writeInt(layout.batchIntervalMicros()), layout.schema());
        writeString(output, layout.keyField());
        output.writeLong(layout.firstPartitionId()).writeInt(layout.primaries().size());
        layout.primaries().forEach(address -> writeString(output, address));
        output.writeInt(layout.replicas().size());
        layout.replicas().forEach(address -> writeString(output, address));
        writeString(output, layout.clusterId());
        writeOptions(output, layout.options());
        output.writeInt(layout.formerPartitionIds().size());
        layout.formerPartitionIds().forEach(output::writeLong);
        output.writeLong(layout.timeNanos()).writeInt(layout.restoreGaps().size());
        for (RestoreGap gap : layout.restoreGaps()) {
          writeString(
              output.writeLong(gap.cutNanos()).writeLong(gap.restoreNanos()),
              gap.originalClusterId());
        }
        output.writeInt(layout.lineage().size());
        layout.lineage().forEach(period -> writeString(output, period));
        FieldBinding binding = layout.binding();
        output.writeBoolean(binding != null);
        if (binding != null) {
          writeString(output, binding.field());
          writeString(output, binding.value());
        }
      }
      case Frame.Append append -> {
        if (append.layoutHash() != 0) {
          output.writeByte(APPEND_DECODED).writeLong(append.layoutHash());
        } else if (append.schemaHash() != 0) {
          output.writeByte(APPEND_EXACT).writeLong(append.schemaHash());
        } else {
          output.writeByte(APPEND);
        }
        output.writeLong(append.partitionId()).writeLong(append.sequence());
        output.writeLong(append.previousSequence()).writeInt(append.attempt());
        writeString(output, append.format());
        output.writeBytes(append.payload().duplicate());
      }
      case Frame.Accepted accepted -> {
        output.writeByte(ACCEPTED).writeLong(accepted.partitionId()).writeLong(accepted.sequence());
        output.writeLong(accepted.firstRecordNumber()).writeInt(accepted.rowCount());
        output.writeLong(accepted.revision());
      }
      case Frame.Refused refused -> {
        output.writeByte(REFUSED).writeLong(refused.partitionId()).writeLong(refused.sequence());
        output.writeInt(refused.attempt()).writeByte(refused.status().ordinal());
        writeString(output, refused.detail());
      }
      case Frame.SchemaMismatch mismatch ->
          writeSchema(
              output
                  .writeByte(SCHEMA_MISMATCH)
                  .writeLong(mismatch.partitionId())
                  .writeLong(mismatch.sequence()),
              mismatch.schema());
      case Frame.Ready _ -> output.writeByte(READY);
      case Frame.Deliver deliver -> {
        writeString(output.writeByte(DELIVER), deliver.format());
        writeSchema(output, deliver.schema());
        output.writeInt(deliver.recordCount()).writeBytes(deliver.payload().duplicate());
      }
      case Frame.Acknowledge acknowledge ->
          output.writeByte(ACKNOWLEDGE).writeLong(acknowledge.deliveryCount());
    }
  }

  private static Frame readBody(ByteBuffer input) {
    byte type = input.get();
    return switch (type) {
      case HELLO -> readHello(input);
      case FAILURE -> new Frame.Failure(readEnum(input, STATUSES), readString(input));
      case LOCATE -> new Frame.Locate();
      case LAYOUT ->
          new Frame.Layout(
              input.get() != 0,
              input.getInt(),
              readSchema(input),
              readString(input),
              input.getLong(),
              readList(input, FrameCodec::readString),
              input.hasRemaining() ? readList(input, FrameCodec::readString) : List.of(),
              input.hasRemaining() ? readString(input) : "",
              input.hasRemaining() ? readOptions(input) : Map.of(),
              input.hasRemaining() ? readList(input, ByteBuffer::getLong) : List.of(),
              input.hasRemaining() ? input.getLong() : 0,
              input.hasRemaining() ? readList(input, FrameCodec::readRestoreGap) : List.of(),
              input.hasRemaining() ? readList(input, FrameCodec::readString) : List.of(),
              input.hasRemaining() && input.get() != 0
                  ? new FieldBinding(readString(input), readString(input))
                  : null);
      case APPEND -> readAppend(input, 0, 0);
      case APPEND_EXACT -> readAppend(input, input.getLong(), 0);
      case APPEND_DECODED -> readAppend(input, 0, input.getLong());
      case SCHEMA_MISMATCH ->
          new Frame.SchemaMismatch(input.getLong(), input.getLong(), readSchema(input));
      case ACCEPTED ->
          new Frame.Accepted(
              input.getLong(), input.getLong(), input.getLong(), input.getInt(), input.getLong());
      case REFUSED ->
          new Frame.Refused(
              input.getLong(),
              input.getLong(),
              input.getInt(),
              readEnum(input, STATUSES),
              readString(input));
      case READY -> new Frame.Ready();
      case DELIVER ->
          new Frame.Deliver(readString(input), readSchema(input), input.getInt(), input.slice());
      case ACKNOWLEDGE -> new Frame.Acknowledge(input.getLong());
      default -> throw new IllegalArgumentException("Unknown frame: type=" + type);
    };
  }

  private static Frame.Append readAppend(ByteBuffer input, long schemaHash, long layoutHash) {
    return new Frame.Append(
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getInt(),
        readString(input),
        input.slice(),
        schemaHash,
        layoutHash);
  }

  private static Frame.Hello readHello(ByteBuffer input) {
    if (input.getInt() != MAGIC) {
      throw new IllegalArgumentException("The peer does not speak the Penstock protocol");
    }
    int version = input.getInt();
    if (version != Frame.VERSION) {
      throw new IllegalArgumentException(
          "Unsupported protocol: version=%d, supportedVersion=%d"
              .formatted(version, Frame.VERSION));
    }
    return new Frame.Hello(version, readString(input), readString(input), readString(input));
  }

  private static void writeSchema(ByteBuf output, Schema schema) {
    output.writeInt(schema.size());
    for (Field field : schema.fields()) {
      writeString(output, field.name());
      output
          .writeByte(Arrays.asList(FIELD_TYPES).indexOf(field.type()))
          .writeBoolean(field.optional());
    }
  }

  private static Map<String, String> readOptions(ByteBuffer input) {
    Map<String, String> options = new TreeMap<>();
    readList(input, bytes -> Map.entry(readString(bytes), readString(bytes)))
        .forEach(option -> options.put(option.getKey(), option.getValue()));
    return options;
  }

  private static Schema readSchema(ByteBuffer input) {
    return new Schema(
        readList(
            input,
            bytes -> new Field(readString(bytes), readEnum(bytes, FIELD_TYPES), bytes.get() != 0)));
  }

  private static <T> List<T> readList(ByteBuffer input, Function<ByteBuffer, T> reader) {
    int count = input.getInt();
    if (count < 0 || count > Math.min(input.remaining(), 0xFFFF)) {
      throw new IllegalArgumentException("Invalid list: count=" + count);
    }
    List<T> elements = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      elements.add(reader.apply(input));
    }
    return elements;
  }

  private static <T> T readEnum(ByteBuffer input, T[] values) {
    int index = Byte.toUnsignedInt(input.get());
    if (index >= values.length) {
      throw new IllegalArgumentException("Unknown enumeration: value=" + index);
    }
    return values[index];
  }

  private static void writeString(ByteBuf output, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    int length = Math.min(bytes.length, MAX_STRING_BYTES);
    output.writeShort(length).writeBytes(bytes, 0, length);
  }

  private static RestoreGap readRestoreGap(ByteBuffer input) {
    return new RestoreGap(input.getLong(), input.getLong(), readString(input));
  }

  private static String readString(ByteBuffer input) {
    byte[] bytes = new byte[Short.toUnsignedInt(input.getShort())];
    input.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
