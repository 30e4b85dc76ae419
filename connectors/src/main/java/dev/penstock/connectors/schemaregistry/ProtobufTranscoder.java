package dev.penstock.connectors.schemaregistry;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.JsonWriter;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;

/** Reads Protobuf messages, each preceded by the indexes that locate its type in the file. */
final class ProtobufTranscoder implements Transcoder {
  private interface MessageWriter extends BiConsumer<Message, JsonWriter> {}

  private interface ValueWriter extends BiConsumer<Object, JsonWriter> {}

  private record MessageType(
      Descriptor descriptor, MessageWriter writer, List<MessageType> nestedTypes) {}

  private final Map<Descriptor, MessageWriter> writersByType = new HashMap<>();
  private final List<MessageType> types;

  ProtobufTranscoder(RegisteredSchema schema) {
    types = createTypes(ProtoFiles.parseSchema(schema).getMessageTypes());
  }

  @Override
  public void writeJson(byte[] message, JsonWriter output) {
    CodedInputStream input =
        CodedInputStream.newInstance(message, HEADER_LENGTH, message.length - HEADER_LENGTH);
    try {
      // An empty list of indexes stands for the first type.
      int indexCount = input.readSInt32();
      MessageType type = selectType(types, indexCount <= 0 ? indexCount : input.readSInt32());
      for (int depth = 1; depth < indexCount; depth++) {
        type = selectType(type.nestedTypes, input.readSInt32());
      }
      type.writer.accept(
          DynamicMessage.newBuilder(type.descriptor).mergeFrom(input).buildPartial(), output);
      input.checkLastTagWas(0);
    } catch (IOException | DateTimeException | ArithmeticException e) {
      throw new FormatException("Invalid Protobuf message: " + e.getMessage());
    }
  }

  private static MessageType selectType(List<MessageType> candidates, int index)
      throws IOException {
    if (index < 0 || index >= candidates.size()) {
      throw new IOException("its schema has no message type at index=" + index);
    }
    return candidates.get(index);
  }

  private List<MessageType> createTypes(List<Descriptor> descriptors) {
    return descriptors.stream()
        .map(type ->
            new MessageType(type, createMessageWriter(type), createTypes(type.getNestedTypes())))
        .toList();
  }

  private MessageWriter createMessageWriter(Descriptor type) {
    List<FieldDescriptor> fields = type.getFields();
    if (type.getFile().getName().equals("google/protobuf/wrappers.proto")) {
      ValueWriter value = createValueWriter(fields.getFirst());
      return (message, output) -> value.accept(message.getField(fields.getFirst()), output);
    }
    return switch (type.getFullName()) {
      case "google.protobuf.Timestamp" ->
          (message, output) ->
              Transcoder.writeInstant(
                  Instant.ofEpochSecond(
                      (Long) message.getField(fields.get(0)),
                      (Integer) message.getField(fields.get(1))),
                  output);
      case "google.type.Date" ->
          (message, output) ->
              output.writeString(
                  String.format(
                      Locale.ROOT,
                      "%04d-%02d-%02d",
                      fields.stream().map(message::getField).toArray()));
      case "confluent.type.Decimal" ->
          (message, output) ->
              Transcoder.writeDecimal(
                  ((ByteString) message.getField(fields.get(0))).toByteArray(),
                  (Integer) message.getField(fields.get(2)),
                  output);
      default -> {
        MessageWriter known = writersByType.get(type);
        yield known == null ? createObjectWriter(type) : known;
      }
    };
  }

  private MessageWriter createObjectWriter(Descriptor type) {
    List<MessageWriter> members = new ArrayList<>();
    MessageWriter writer =
        (message, output) -> {
          output.startContainer('{');
          for (MessageWriter member : members) {
            member.accept(message, output);
          }
          output.endContainer('}');
        };
    writersByType.put(type, writer); // Its fields may refer to it.
    for (FieldDescriptor field : type.getFields()) {
      byte[] name = JsonWriter.encodeName(field.getName());
      ValueWriter value =
          field.isRepeated() ? createCollectionWriter(field) : createValueWriter(field);
      boolean hasDefault = !field.hasPresence() || field.hasDefaultValue();
      members.add((message, output) -> {
        if (hasDefault || message.hasField(field)) {
          output.writeName(name);
          value.accept(message.getField(field), output);
        }
      });
    }
    return writer;
  }

  private ValueWriter createCollectionWriter(FieldDescriptor field) {
    boolean isMap = field.isMapField();
    ValueWriter item = isMap ? createEntryWriter(field.getMessageType()) : createValueWriter(field);
    return (items, output) -> {
      output.startContainer(isMap ? '{' : '[');
      ((List<?>) items).forEach(next -> item.accept(next, output));
      output.endContainer(isMap ? '}' : ']');
    };
  }

  private ValueWriter createEntryWriter(Descriptor type) {
    FieldDescriptor keyField = type.findFieldByNumber(1);
    FieldDescriptor valueField = type.findFieldByNumber(2);
    if (keyField == null || valueField == null) {
      throw new FormatException("map entry %s lacks field 1 or 2".formatted(type.getFullName()));
    }
    ValueWriter value = createValueWriter(valueField);
    return (entry, output) -> {
      output.writeName(
          JsonWriter.encodeName(formatKey(keyField, ((Message) entry).getField(keyField))));
      value.accept(((Message) entry).getField(valueField), output);
    };
  }

  private static String formatKey(FieldDescriptor field, Object key) {
    return switch (field.getType()) {
      case UINT32, FIXED32 -> Integer.toUnsignedString((Integer) key);
      case UINT64, FIXED64 -> Long.toUnsignedString((Long) key);
      default -> key.toString();
    };
  }

  private ValueWriter createValueWriter(FieldDescriptor field) {
    return switch (field.getType()) {
      case BOOL -> (value, output) -> output.writeBool((Boolean) value);
      case INT32, SINT32, SFIXED32, INT64, SINT64, SFIXED64 ->
          (value, output) -> output.writeInt(((Number) value).longValue());
      case UINT32, FIXED32 ->
          (value, output) -> output.writeInt(Integer.toUnsignedLong((Integer) value));
      case UINT64, FIXED64 ->
          (value, output) -> output.writeLiteral(Long.toUnsignedString((Long) value));
      case FLOAT, DOUBLE -> (value, output) -> output.writeDouble(((Number) value).doubleValue());
      case STRING -> (value, output) -> output.writeString((String) value);
      case BYTES -> (value, output) -> output.writeBase64(((ByteString) value).toByteArray());
      case ENUM ->
          (value, output) -> {
            EnumValueDescriptor constant = (EnumValueDescriptor) value;
            output.writeString(
                constant.getIndex() < 0
                    ? Integer.toString(constant.getNumber())
                    : constant.getName());
          };
      case MESSAGE, GROUP -> {
        MessageWriter nested = createMessageWriter(field.getMessageType());
        yield (value, output) -> nested.accept((Message) value, output);
      }
    };
  }
}
