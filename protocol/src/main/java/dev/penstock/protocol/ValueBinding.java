package dev.penstock.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.Map;

/** Maps one occurrence of a field to one Java value. Immutable. */
abstract class ValueBinding {
  final FieldDescriptor field;
  final int number;

  /** The field's number and wire type. */
  final int tag;

  ValueBinding(FieldDescriptor field) {
    this.field = field;
    this.number = field.getNumber();
    this.tag = (number << 3) | field.getLiteType().getWireType();
  }

  /** Throws {@link IllegalArgumentException} if {@code field} cannot hold {@code type}. */
  static ValueBinding bind(FieldDescriptor field, Type type) {
    boolean isMatch =
        switch (field.getJavaType()) {
          case INT -> type == int.class || type == Integer.class;
          case LONG -> type == long.class || type == Long.class;
          case BOOLEAN -> type == boolean.class || type == Boolean.class;
          case DOUBLE -> type == double.class || type == Double.class;
          case STRING -> type == String.class;
          case BYTE_STRING -> type == byte[].class;
          case ENUM -> type instanceof Class<?> rawType && rawType.isEnum();
          case MESSAGE -> true;
          case FLOAT -> false;
        };
    if (!isMatch) {
      throw createMismatch(field, type);
    }
    return switch (field.getJavaType()) {
      case ENUM -> new EnumValue(field, (Class<?>) type);
      case MESSAGE -> new MessageValue(field, MessageBinding.bind(field.getMessageType(), type));
      default -> new Scalar(field);
    };
  }

  static IllegalArgumentException createMismatch(FieldDescriptor field, Type type) {
    return new IllegalArgumentException(
        "field=%s in %s cannot hold type=%s"
            .formatted(field.getFullName(), field.getFile().getName(), type.getTypeName()));
  }

  /** Writes the tag and {@code value}. */
  abstract void writeValue(MessageOutput output, Object value) throws IOException;

  /** Reads the value that follows {@link #tag}. */
  abstract Object readValue(CodedInputStream input) throws IOException;

  static final class Scalar extends ValueBinding {
    private final FieldDescriptor.Type type;

    Scalar(FieldDescriptor field) {
      super(field);
      type = field.getType();
    }

    /** Writes a value of an integer type without a tag. */
    void writeInteger(CodedOutputStream stream, long value) throws IOException {
      switch (type) {
        case SINT64, SINT32 -> stream.writeSInt64NoTag(value);
        case FIXED64, SFIXED64 -> stream.writeFixed64NoTag(value);
        case FIXED32, SFIXED32 -> stream.writeFixed32NoTag((int) value);
        default -> stream.writeInt64NoTag(value);
      }
    }

    long readInteger(CodedInputStream input) throws IOException {
      return switch (type) {
        case SINT64, SINT32 -> input.readSInt64();
        case FIXED64, SFIXED64 -> input.readFixed64();
        case FIXED32, SFIXED32 -> input.readFixed32();
        default -> input.readInt64();
      };
    }

    @Override
    void writeValue(MessageOutput output, Object value) throws IOException {
      switch (type) {
        case STRING -> output.writeString(number, (String) value);
        case BYTES -> output.writeBytes(number, (byte[]) value);
        case BOOL -> output.stream.writeBool(number, (Boolean) value);
        case DOUBLE -> output.stream.writeDouble(number, (Double) value);
        default -> {
          output.stream.writeUInt32NoTag(tag);
          writeInteger(output.stream, ((Number) value).longValue());
        }
      }
    }

    @Override
    Object readValue(CodedInputStream input) throws IOException {
      return switch (type) {
        case STRING -> input.readString();
        case BYTES -> input.readByteArray();
        case BOOL -> input.readBool();
        case DOUBLE -> input.readDouble();
        case INT32, SINT32, UINT32, FIXED32, SFIXED32 -> (int) readInteger(input);
        default -> readInteger(input);
      };
    }
  }

  private static final class EnumValue extends ValueBinding {
    private final int[] numbersByOrdinal;
    private final Map<Integer, Object> constantsByNumber = new HashMap<>();

    EnumValue(FieldDescriptor field, Class<?> type) {
      super(field);
      Object[] constants = type.getEnumConstants();
      numbersByOrdinal = new int[constants.length];
      for (int ordinal = 0; ordinal < constants.length; ordinal++) {
        String name =
            Names.getValuePrefix(field.getEnumType()) + ((Enum<?>) constants[ordinal]).name();
        EnumValueDescriptor value = field.getEnumType().findValueByName(name);
        if (value == null) {
          throw new IllegalArgumentException(
              "enum=%s in %s lacks value=%s"
                  .formatted(
                      field.getEnumType().getName(),
                      field.getEnumType().getFile().getName(),
                      name));
        }
        numbersByOrdinal[ordinal] = value.getNumber();
        constantsByNumber.put(value.getNumber(), constants[ordinal]);
      }
    }

    @Override
    void writeValue(MessageOutput output, Object value) throws IOException {
      output.stream.writeEnum(number, numbersByOrdinal[((Enum<?>) value).ordinal()]);
    }

    @Override
    Object readValue(CodedInputStream input) throws IOException {
      int valueNumber = input.readEnum();
      Object constant = constantsByNumber.get(valueNumber);
      if (constant == null) {
        throw new IOException("Unknown value=" + valueNumber + " of field=" + field.getFullName());
      }
      return constant;
    }
  }

  private static final class MessageValue extends ValueBinding {
    private final MessageBinding message;
    private final boolean isDelimited;

    MessageValue(FieldDescriptor field, MessageBinding message) {
      super(field);
      this.message = message;
      this.isDelimited = field.getType() == FieldDescriptor.Type.GROUP;
    }

    @Override
    void writeValue(MessageOutput output, Object value) throws IOException {
      MessageOutput nested = output.startMessage(number, isDelimited);
      message.writeFields(nested, value);
      output.endMessage(number, nested);
    }

    @Override
    Object readValue(CodedInputStream input) throws IOException {
      if (isDelimited) {
        return message.readFields(input, (number << 3) | WireFormat.WIRETYPE_END_GROUP);
      }
      int outerLimit = input.pushLimit(input.readRawVarint32());
      Object value = message.readFields(input, 0);
      input.popLimit(outerLimit);
      return value;
    }
  }
}
