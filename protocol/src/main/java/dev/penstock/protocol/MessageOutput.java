package dev.penstock.protocol;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects one message in a single pass. Large arrays are referenced, and so copied only once. */
public final class MessageOutput {
  /** Writes a message. It runs again with a larger buffer if the message does not fit. */
  interface Writer {
    void writeMessage(MessageOutput output) throws IOException;
  }

  private record Reference(int position, byte[] bytes) {}

  private static final int MIN_REFERENCED_BYTES = 256;
  private static final ThreadLocal<byte[]> BUFFERS =
      ThreadLocal.withInitial(() -> new byte[64 << 10]);

  final CodedOutputStream stream;
  private final byte[] buffer;
  private final int start;
  private final List<Reference> references = new ArrayList<>();
  private int referencedBytes;

  private MessageOutput(byte[] buffer, int start) {
    this.buffer = buffer;
    this.start = start;
    this.stream = CodedOutputStream.newInstance(buffer, start, buffer.length - start);
  }

  /**
   * Returns what {@code writer} writes, which must not call this method itself. The result is valid
   * until this thread's next call.
   */
  static MessageOutput collectMessage(Writer writer) throws IOException {
    for (byte[] buffer = BUFFERS.get(); ; buffer = new byte[Math.multiplyExact(buffer.length, 4)]) {
      try {
        MessageOutput output = new MessageOutput(buffer, 0);
        writer.writeMessage(output);
        return output;
      } catch (CodedOutputStream.OutOfSpaceException _) {
        // The next iteration has a larger buffer.
      }
    }
  }

  /** Writes a field of type {@code bytes}. The caller must not change {@code bytes} afterwards. */
  void writeBytes(int number, byte[] bytes) throws IOException {
    if (bytes.length < MIN_REFERENCED_BYTES) {
      stream.writeByteArray(number, bytes);
    } else {
      stream.writeTag(number, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      stream.writeUInt32NoTag(bytes.length);
      references.add(new Reference(getPosition(), bytes));
      referencedBytes += bytes.length;
    }
  }

  /**
   * Writes a field of type {@code string}. The JDK converts a long one with vector instructions.
   */
  void writeString(int number, String text) throws IOException {
    if (text.length() < MIN_REFERENCED_BYTES) {
      stream.writeString(number, text);
    } else {
      writeBytes(number, text.getBytes(StandardCharsets.UTF_8));
    }
  }

  /**
   * Returns the output for the content of a field, until {@link #endMessage}.
   *
   * @param isDelimited whether tags enclose the content, instead of its length preceding it
   */
  MessageOutput startMessage(int number, boolean isDelimited) throws IOException {
    if (!isDelimited) {
      return new MessageOutput(buffer, getPosition());
    }
    stream.writeTag(number, WireFormat.WIRETYPE_START_GROUP);
    return this;
  }

  @SuppressWarnings("ReferenceEquality") // startMessage returns this for a delimited message.
  void endMessage(int number, MessageOutput nested) throws IOException {
    if (nested == this) {
      stream.writeTag(number, WireFormat.WIRETYPE_END_GROUP);
    } else {
      writeBytes(number, nested.toByteArray());
    }
  }

  private int getPosition() {
    return start + stream.getTotalBytesWritten();
  }

  int getSizeBytes() {
    return stream.getTotalBytesWritten() + referencedBytes;
  }

  /** Returns arrays whose concatenation is the message. The referenced ones are not copied. */
  List<byte[]> toParts() {
    List<byte[]> parts = new ArrayList<>();
    int source = start;
    for (Reference reference : references) {
      parts.add(Arrays.copyOfRange(buffer, source, reference.position));
      parts.add(reference.bytes);
      source = reference.position;
    }
    parts.add(Arrays.copyOfRange(buffer, source, getPosition()));
    return parts;
  }

  byte[] toByteArray() {
    byte[] bytes = new byte[getSizeBytes()];
    int source = start;
    int target = 0;
    for (Reference reference : references) {
      System.arraycopy(buffer, source, bytes, target, reference.position - source);
      target += reference.position - source;
      source = reference.position;
      System.arraycopy(reference.bytes, 0, bytes, target, reference.bytes.length);
      target += reference.bytes.length;
    }
    System.arraycopy(buffer, source, bytes, target, bytes.length - target);
    return bytes;
  }
}
