package dev.penstock.connectors.schemaregistry;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.WireFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The positions of one encoded message's fields. Values are read on demand, so its memory does not
 * depend on the number of nested messages, as that of a {@code DynamicMessage} does.
 *
 * <p>A value is a boxed number, a Boolean, a String, a byte[] or another of these. An enum is its
 * number.
 */
final class ProtoMessage {
  /** Bounds the copies that the merged messages around one value may need. */
  private static final int MAX_MERGED_BYTES = 16 << 20;

  private static final int ABSENT = -1;

  interface ValueVisitor {
    void visitValue(Object value) throws IOException;
  }

  private interface OccurrenceVisitor {
    void visitOccurrence(CodedInputStream input, int start, int tag) throws IOException;
  }

  private final byte[] data;
  private final int end;
  private final int mergedBytes;

  /** For each field, the offsets of the tags of its first and last occurrences that count. */
  private final int[] firstOffsets;

  private final int[] lastOffsets;

  ProtoMessage(Descriptor type, ByteBuffer bytes) throws IOException {
    this(type, bytes, 0);
  }

  private ProtoMessage(Descriptor type, ByteBuffer bytes, int mergedBytes) throws IOException {
    this.mergedBytes = mergedBytes;
    data = bytes.array();
    end = bytes.arrayOffset() + bytes.limit();
    int start = bytes.arrayOffset() + bytes.position();
    firstOffsets = new int[type.getFields().size()];
    lastOffsets = new int[firstOffsets.length];
    Arrays.fill(firstOffsets, ABSENT);
    CodedInputStream input = openInput(start);
    while (!input.isAtEnd()) {
      int offset = start + input.getTotalBytesRead();
      int tag = input.readTag();
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (!input.skipField(tag)) {
        throw new IOException("it ends a group that has not started");
      }
      if (field != null && isOccurrence(field, tag)) {
        addOccurrence(field, offset);
      }
    }
  }

  boolean hasField(FieldDescriptor field) {
    return firstOffsets[field.getIndex()] != ABSENT;
  }

  /** Returns a singular field's last value, the merge of its messages, or its default. */
  Object readField(FieldDescriptor field) throws IOException {
    int offset = lastOffsets[field.getIndex()];
    if (isMessage(field) && firstOffsets[field.getIndex()] != offset) {
      return mergeMessages(field);
    }
    if (!hasField(field)) {
      return switch (field.getDefaultValue()) {
        case EnumValueDescriptor constant -> constant.getNumber();
        case ByteString bytes -> bytes.toByteArray();
        case Object value -> value;
      };
    }
    CodedInputStream input = openInput(offset);
    return readValue(field, input, offset, input.readTag());
  }

  /** Visits the elements of a repeated field, whether they are packed or not. */
  void visitElements(FieldDescriptor field, ValueVisitor visitor) throws IOException {
    visitOccurrences(
        field,
        (input, start, tag) -> {
          if (!isPacked(field, tag)) {
            visitor.visitValue(readValue(field, input, start, tag));
            return;
          }
          int outerLimit = input.pushLimit(input.readRawVarint32());
          while (!input.isAtEnd()) {
            visitor.visitValue(readValue(field, input, start, tag));
          }
          input.popLimit(outerLimit);
        });
  }

  /** A member of a {@code oneof} clears the others. */
  private void addOccurrence(FieldDescriptor field, int offset) {
    if (!hasField(field)) {
      OneofDescriptor oneof = field.getContainingOneof();
      for (int i = 0; oneof != null && i < oneof.getFieldCount(); i++) {
        firstOffsets[oneof.getField(i).getIndex()] = ABSENT;
      }
      firstOffsets[field.getIndex()] = offset;
    }
    lastOffsets[field.getIndex()] = offset;
  }

  private void visitOccurrences(FieldDescriptor field, OccurrenceVisitor visitor)
      throws IOException {
    if (!hasField(field)) {
      return;
    }
    int start = firstOffsets[field.getIndex()];
    CodedInputStream input = openInput(start);
    while (start + input.getTotalBytesRead() <= lastOffsets[field.getIndex()]) {
      int tag = input.readTag();
      if (WireFormat.getTagFieldNumber(tag) == field.getNumber() && isOccurrence(field, tag)) {
        visitor.visitOccurrence(input, start, tag);
      } else {
        input.skipField(tag);
      }
    }
  }

  /** The concatenation of encoded messages is their merge. */
  private ProtoMessage mergeMessages(FieldDescriptor field) throws IOException {
    ByteArrayOutputStream merged = new ByteArrayOutputStream(0);
    visitOccurrences(
        field,
        (input, start, tag) -> {
          ByteBuffer body = readBody(input, start, tag);
          merged.write(data, body.position(), body.remaining());
        });
    if (mergedBytes + merged.size() > MAX_MERGED_BYTES) {
      throw new IOException(
          "its nested fields that occur twice exceed maxBytes=" + MAX_MERGED_BYTES);
    }
    return new ProtoMessage(
        field.getMessageType(), ByteBuffer.wrap(merged.toByteArray()), mergedBytes + merged.size());
  }

  /** {@code input} has begun at the offset {@code start}. */
  private Object readValue(FieldDescriptor field, CodedInputStream input, int start, int tag)
      throws IOException {
    return switch (field.getType()) {
      case BOOL -> input.readBool();
      case INT32, UINT32, ENUM -> input.readInt32();
      case INT64, UINT64 -> input.readInt64();
      case SINT32 -> input.readSInt32();
      case SINT64 -> input.readSInt64();
      case FIXED32, SFIXED32 -> input.readFixed32();
      case FIXED64, SFIXED64 -> input.readFixed64();
      case FLOAT -> input.readFloat();
      case DOUBLE -> input.readDouble();
      case STRING -> field.needsUtf8Check() ? input.readStringRequireUtf8() : input.readString();
      case BYTES -> input.readByteArray();
      case MESSAGE, GROUP ->
          new ProtoMessage(field.getMessageType(), readBody(input, start, tag), mergedBytes);
    };
  }

  private ByteBuffer readBody(CodedInputStream input, int start, int tag) throws IOException {
    if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP) {
      int bodyStart = input.getTotalBytesRead();
      input.skipField(tag);
      int bodyEnd = input.getTotalBytesRead() - CodedOutputStream.computeUInt32SizeNoTag(tag);
      return ByteBuffer.wrap(data, start + bodyStart, bodyEnd - bodyStart);
    }
    int length = input.readRawVarint32();
    input.skipRawBytes(length);
    return ByteBuffer.wrap(data, start + input.getTotalBytesRead() - length, length);
  }

  private CodedInputStream openInput(int offset) {
    return CodedInputStream.newInstance(data, offset, end - offset);
  }

  private static boolean isMessage(FieldDescriptor field) {
    return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
  }

  /** A value of another wire type is an unknown field. */
  private static boolean isOccurrence(FieldDescriptor field, int tag) {
    return WireFormat.getTagWireType(tag) == field.getLiteType().getWireType()
        || isPacked(field, tag);
  }

  private static boolean isPacked(FieldDescriptor field, int tag) {
    return field.isPackable()
        && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
  }
}
