package dev.penstock.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Converts the positional encoding of release 0.1.0, whose layouts are in {@code v1.proto}, to
 * Protocol Buffers. Fields are in order and have no numbers, a presence byte precedes each value
 * that is not a primitive, and a variant or an enum constant is 16 bits of its name's hash.
 */
final class Version1Decoder {
  /** The first byte of every value. It would be field number 0, so no message starts with it. */
  static final byte FIRST_BYTE = 1;

  private final CodedInputStream input;

  private Version1Decoder(CodedInputStream input) {
    this.input = input;
  }

  /** Reads a value with {@code layout}, and returns it as a message. */
  static byte[] convertMessage(ByteBuffer bytes, Descriptor layout) throws IOException {
    return MessageOutput.collectMessage(
            output -> {
              CodedInputStream input = CodedInputStream.newInstance(bytes.duplicate());
              input.readRawByte();
              new Version1Decoder(input).copyMessage(layout, output);
            })
        .toByteArray();
  }

  private void copyMessage(Descriptor layout, MessageOutput output) throws IOException {
    if (!layout.getOneofs().isEmpty()) {
      short hash = readHash();
      for (FieldDescriptor variant : layout.getFields()) {
        if ((short) variant.getMessageType().getName().hashCode() == hash) {
          copyValue(variant, output);
          return;
        }
      }
      throw new IOException("Unknown variant hash=" + hash + " of " + layout.getName());
    }
    for (FieldDescriptor field : layout.getFields()) {
      if (field.isRepeated()) {
        // An array that is an element of a list has the element's presence byte.
        if ((field.isPacked() && field.getName().equals("values")) || input.readBool()) {
          copyElements(field, output);
        }
      } else if ((isPrimitive(field) && !isMapEntry(layout)) || input.readBool()) {
        copyValue(field, output);
      }
    }
  }

  private void copyElements(FieldDescriptor field, MessageOutput output) throws IOException {
    boolean hasPresenceBytes = !field.isPacked() && !field.isMapField();
    for (int remaining = readCount(); remaining > 0; remaining--) {
      if (hasPresenceBytes && !input.readBool()) {
        throw new IOException("Null element in field=" + field.getFullName());
      }
      copyValue(field, output);
    }
  }

  private void copyValue(FieldDescriptor field, MessageOutput output) throws IOException {
    int number = field.getNumber();
    CodedOutputStream stream = output.stream;
    switch (field.getJavaType()) {
      case INT, LONG -> stream.writeSInt64(number, input.readSInt64());
      case BOOLEAN -> stream.writeBool(number, input.readBool());
      case DOUBLE -> stream.writeFixed64(number, input.readSInt64());
      case STRING, BYTE_STRING -> output.writeBytes(number, input.readRawBytes(readCount()));
      case ENUM -> stream.writeEnum(number, readEnumNumber(field));
      case MESSAGE -> {
        MessageOutput nested =
            output.startMessage(number, field.getType() == FieldDescriptor.Type.GROUP);
        copyMessage(field.getMessageType(), nested);
        output.endMessage(number, nested);
      }
      case FLOAT -> throw new IllegalStateException("Unsupported field=" + field.getFullName());
    }
  }

  private int readEnumNumber(FieldDescriptor field) throws IOException {
    short hash = readHash();
    int prefixLength = Names.getValuePrefix(field.getEnumType()).length();
    for (EnumValueDescriptor value : field.getEnumType().getValues()) {
      if ((short) value.getName().substring(prefixLength).hashCode() == hash) {
        return value.getNumber();
      }
    }
    throw new IOException("Unknown constant hash=" + hash + " of field=" + field.getFullName());
  }

  private short readHash() throws IOException {
    return (short) ((input.readRawByte() << 8) | (input.readRawByte() & 0xFF));
  }

  private int readCount() throws IOException {
    long count = input.readSInt64();
    if (count < 0 || count > Integer.MAX_VALUE) {
      throw new IOException("Invalid count=" + count);
    }
    return (int) count;
  }

  private static boolean isMapEntry(Descriptor layout) {
    return layout.getOptions().getMapEntry();
  }

  private static boolean isPrimitive(FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case INT, LONG, BOOLEAN, DOUBLE -> true;
      default -> false;
    };
  }
}
