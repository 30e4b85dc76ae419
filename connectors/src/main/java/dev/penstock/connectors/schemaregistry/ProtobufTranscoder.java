package dev.penstock.connectors.schemaregistry;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.JsonWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Reads Protobuf messages, each preceded by the indexes that locate its type in the file. */
final class ProtobufTranscoder implements Transcoder {
  private interface MessageWriter {
    void accept(ProtoMessage message, JsonWriter output) throws IOException;
  }

  private interface ValueWriter {
    void accept(Object value, JsonWriter output) throws IOException;
  }

  private record MessageType(
      Descriptor descriptor, MessageWriter writer, List<MessageType> nestedTypes) {}

  private final Map<Descriptor, MessageWriter> writersByType = new HashMap<>();
  private final List<MessageType> types;

  private final String messageIndexes;
  private final IngestorPaths paths;

  ProtobufTranscoder(RegisteredSchema schema, String messageIndexes, IngestorPaths paths) {
    this.paths = paths;
    this.messageIndexes = messageIndexes;
    types = createTypes(ProtoFiles.parseSchema(schema).getMessageTypes());
  }

  @Override
  public void writeJson(byte[] message, JsonWriter output) {
    ByteBuffer body = ByteBuffer.wrap(message);
    MessageType type = readType(body);
    try {
      type.writer.accept(new ProtoMessage(type.descriptor, body), output);
    } catch (IOException | DateTimeException | ArithmeticException e) {
      throw createError(e);
    }
  }

  @Override
  public boolean hasSeveralFields(byte[] message) {
    List<FieldDescriptor> fields = readType(ByteBuffer.wrap(message)).descriptor.getFields();
    return fields.size() > 1
        && fields.stream()
            .map(FieldDescriptor::getContainingOneof)
            .anyMatch(oneof -> oneof == null || oneof.getFieldCount() < fields.size());
  }

  /** Moves {@code message} past its header and indexes. */
  private MessageType readType(ByteBuffer message) {
    CodedInputStream input =
        CodedInputStream.newInstance(
            message.array(),
            message.arrayOffset() + HEADER_LENGTH,
            message.limit() - HEADER_LENGTH);
    try {
      // An empty list of indexes stands for the first type.
      int indexCount = input.readSInt32();
      MessageType type = selectType(types, indexCount <= 0 ? indexCount : input.readSInt32());
      for (int depth = 1; depth < indexCount; depth++) {
        type = selectNestedType(type.nestedTypes, input.readSInt32());
      }
      message.position(HEADER_LENGTH + input.getTotalBytesRead());
      return type;
    } catch (IOException e) {
      throw createError(e);
    }
  }

  private static FormatException createError(Exception cause) {
    return new FormatException("Invalid Protobuf message: " + cause.getMessage());
  }

  /**
   * Some serializers count the entry type of each map, as descriptors do, and others only the
   * declared messages.
   */
  private MessageType selectNestedType(List<MessageType> all, int index) throws IOException {
    List<MessageType> declared =
        all.stream().allMatch(type -> ProtoFiles.isDeclared(type.descriptor))
            ? all
            : all.stream().filter(type -> ProtoFiles.isDeclared(type.descriptor)).toList();
    MessageType counted = selectType(all, index);
    if (messageIndexes.equals("declared") || !ProtoFiles.isDeclared(counted.descriptor)) {
      return selectType(declared, index);
    }
    if (messageIndexes.isEmpty()
        && index < declared.size()
        && !declared.get(index).descriptor.equals(counted.descriptor)) {
      throw new IOException(
          "index=%d is %s if the producer counts map entries, and otherwise %s; set schemaRegistry.messageIndexes to descriptor or declared"
              .formatted(
                  index,
                  counted.descriptor.getFullName(),
                  declared.get(index).descriptor.getFullName()));
    }
    return counted;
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
      return createFieldWriter(fields.getFirst());
    }
    return switch (type.getFullName()) {
      case "google.protobuf.Timestamp" ->
          (message, output) ->
              Transcoder.writeInstant(
                  Instant.ofEpochSecond(
                      (Long) message.readField(fields.get(0)),
                      (Integer) message.readField(fields.get(1))),
                  output);
      case "google.type.Date" ->
          (message, output) ->
              output.writeString(
                  String.format(
                      Locale.ROOT,
                      "%04d-%02d-%02d",
                      (Integer) message.readField(fields.get(0)),
                      (Integer) message.readField(fields.get(1)),
                      (Integer) message.readField(fields.get(2))));
      case "confluent.type.Decimal" ->
          (message, output) ->
              Transcoder.writeDecimal(
                  (byte[]) message.readField(fields.get(0)),
                  (Integer) message.readField(fields.get(2)),
                  output);
      default -> {
        MessageWriter known = writersByType.get(type);
        yield known == null ? createObjectWriter(type) : known;
      }
    };
  }

  private MessageWriter createTypedTimeWriter(Descriptor type) {
    List<FieldDescriptor> fields = type.getFields();
    if (!type.getFullName().equals("google.protobuf.Timestamp")) {
      return createMessageWriter(type);
    }
    return (message, output) ->
        Transcoder.writeTypedTime(
            LocalDateTime.ofEpochSecond((Long) message.readField(fields.get(0)), 0, ZoneOffset.UTC)
                .plusNanos((Integer) message.readField(fields.get(1))),
            true,
            output);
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
      MessageWriter value =
          field.isRepeated() ? createCollectionWriter(field) : createFieldWriter(field);
      boolean hasDefault = !field.hasPresence() || field.hasDefaultValue();
      members.add((message, output) -> {
        if (hasDefault || message.hasField(field)) {
          output.writeName(name);
          value.accept(message, output);
        }
      });
    }
    return writer;
  }

  private MessageWriter createFieldWriter(FieldDescriptor field) {
    ValueWriter value = createValueWriter(field);
    return (message, output) -> value.accept(message.readField(field), output);
  }

  private MessageWriter createCollectionWriter(FieldDescriptor field) {
    boolean isMap = field.isMapField();
    ValueWriter item = isMap ? createEntryWriter(field.getMessageType()) : createValueWriter(field);
    // An empty list is an absent one. If its message can be a record itself, null lets the decoder
    // decide.
    boolean isNullIfEmpty =
        !isMap
            && Objects.requireNonNullElse(paths.recordsPath(), "").endsWith(field.getName())
            && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
            && hasReadFieldsOfElements(field);
    return (message, output) -> {
      if (isNullIfEmpty && !message.hasField(field)) {
        output.writeNull();
        return;
      }
      output.startContainer(isMap ? '{' : '[');
      message.visitElements(field, next -> item.accept(next, output));
      output.endContainer(isMap ? '}' : ']');
    };
  }

  /**
   * Returns whether the message of {@code list} has each field that the ingestor reads from an
   * element.
   */
  private boolean hasReadFieldsOfElements(FieldDescriptor list) {
    IngestorPaths root = new IngestorPaths(paths.rootTypesByPath(), Map.of(), null);
    List<String> names =
        list.getMessageType().getFields().stream()
            .filter(field -> isRead(field, root))
            .map(FieldDescriptor::getName)
            .toList();
    return !names.isEmpty()
        && names.stream().allMatch(name -> list.getContainingType().findFieldByName(name) != null);
  }

  /**
   * Returns whether {@code field}, or a value in it, can fill one of its message's {@code paths}.
   */
  private static boolean isRead(FieldDescriptor field, IngestorPaths paths) {
    IngestorPaths member = paths.selectMember(field.getName());
    if (member.typesByPath().isEmpty() || member.findTarget() != null || field.isMapField()) {
      return !member.typesByPath().isEmpty();
    }
    if (field.isRepeated()) {
      return member.listMemberNames().stream().anyMatch(name -> name.matches("[0-9]+"));
    }
    return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
        && (field.getMessageType().getFile().getName().equals("google/protobuf/struct.proto")
            || field.getMessageType().getFields().stream()
                .anyMatch(child -> isRead(child, member)));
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
          JsonWriter.encodeName(formatKey(keyField, ((ProtoMessage) entry).readField(keyField))));
      value.accept(((ProtoMessage) entry).readField(valueField), output);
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
      case BYTES -> (value, output) -> output.writeBase64((byte[]) value);
      case ENUM ->
          (value, output) -> {
            EnumValueDescriptor constant = field.getEnumType().findValueByNumber((Integer) value);
            output.writeString(constant == null ? value.toString() : constant.getName());
          };
      case MESSAGE, GROUP -> {
        MessageWriter nested =
            paths.hasTimeFormat(field.getName())
                ? createTypedTimeWriter(field.getMessageType())
                : createMessageWriter(field.getMessageType());
        yield (value, output) -> nested.accept((ProtoMessage) value, output);
      }
    };
  }
}
