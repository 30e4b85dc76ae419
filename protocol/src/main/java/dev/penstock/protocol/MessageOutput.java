package dev.penstock.protocol;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects one message in a single pass. Large arrays are referenced, and so copied only once. */
public final class MessageOutput extends OutputStream {
  private static final int BUFFER_BYTES = 256;

  final CodedOutputStream stream = CodedOutputStream.newInstance(this, BUFFER_BYTES);

  private final List<byte[]> parts = new ArrayList<>();
  private int sizeBytes;

  MessageOutput() {}

  /** Writes a field of type {@code bytes}. The caller must not change {@code bytes} afterwards. */
  void writeBytes(int number, byte[] bytes) throws IOException {
    if (bytes.length < BUFFER_BYTES) {
      stream.writeByteArray(number, bytes);
    } else {
      stream.writeTag(number, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      stream.writeUInt32NoTag(bytes.length);
      stream.flush();
      addPart(bytes);
    }
  }

  /** Returns the output for the fields of a nested message, until {@link #endMessage}. */
  MessageOutput startMessage(int number, boolean isDelimited) throws IOException {
    if (!isDelimited) {
      return new MessageOutput();
    }
    stream.writeTag(number, WireFormat.WIRETYPE_START_GROUP);
    return this;
  }

  void endMessage(int number, MessageOutput nested) throws IOException {
    if (nested == this) {
      stream.writeTag(number, WireFormat.WIRETYPE_END_GROUP);
    } else {
      writeBytes(number, nested.toByteArray());
    }
  }

  byte[] toByteArray() throws IOException {
    stream.flush();
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    byte[] bytes = new byte[sizeBytes];
    int position = 0;
    for (byte[] part : parts) {
      System.arraycopy(part, 0, bytes, position, part.length);
      position += part.length;
    }
    return bytes;
  }

  @Override
  public void write(int value) {
    addPart(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    addPart(Arrays.copyOfRange(bytes, offset, offset + length));
  }

  private void addPart(byte[] part) {
    parts.add(part);
    sizeBytes += part.length;
  }
}
