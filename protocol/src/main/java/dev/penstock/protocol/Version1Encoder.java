package dev.penstock.protocol;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The inverse of {@link Version1Decoder}, for the values whose hash release 0.1.0 stored. */
final class Version1Encoder {
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final CodedOutputStream stream = CodedOutputStream.newInstance(bytes);
  private boolean hasUnknownField;

  private Version1Encoder() {}

  /** Returns null if {@code message} has a field that its layout lacks. */
  static byte @Nullable [] encodeMessage(Message message) throws IOException {
    Version1Encoder encoder = new Version1Encoder();
    encoder.writeValue(message);
    encoder.stream.flush();
    return encoder.hasUnknownField ? null : encoder.bytes.toByteArray();
  }

  private void writeValue(Object value) throws IOException {
    if (value instanceof Boolean flag) {
      stream.writeBoolNoTag(flag);
      return;
    }
    stream.writeBoolNoTag(true);
    switch (value) {
      case Message message -> writeFields(message);
      case String text -> {
        byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
        stream.writeSInt64NoTag(encoded.length);
        stream.writeRawBytes(encoded);
      }
      case List<?> list -> {
        stream.writeSInt64NoTag(list.size());
        for (Object element : list) {
          writeValue(element);
        }
      }
      default -> throw new IllegalArgumentException("Unsupported type=" + value.getClass());
    }
  }

  private void writeFields(Message message) throws IOException {
    hasUnknownField |= !message.getUnknownFields().asMap().isEmpty();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.getContainingOneof() == null) {
        writeValue(message.getField(field));
      } else if (message.hasField(field)) {
        int hash = field.getMessageType().getName().hashCode();
        stream.writeRawByte(hash >> 8);
        stream.writeRawByte(hash);
        writeFields((Message) message.getField(field));
      }
    }
  }
}
