package dev.penstock.core.format;

import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HexFormat;

/**
 * Writes the JSON form of a message in another encoding, in the spelling that the JSON decoder
 * reads fastest. Within a {@link Decoder}, the text counts against that decode's size limit. Not
 * thread-safe.
 */
public final class JsonWriter {
  private static final int MAX_DEPTH = 100;

  private final OutputBuffer output;
  private final ValueWriter values = new ValueWriter();
  private final long maxBytes = Math.min(DecodeLimit.getMaxBytes(), Decoder.MAX_BATCH_BYTES);
  private int depth;

  public JsonWriter(OutputBuffer output) {
    this.output = output;
  }

  /** Returns the argument of {@link #writeName}. */
  public static byte[] encodeName(String name) {
    OutputBuffer encoded = new OutputBuffer(name.length());
    new JsonWriter(encoded).writeString(name);
    encoded.getArray()[encoded.size() - 1] = ':';
    return encoded.toByteArray();
  }

  public void writeName(byte[] encodedName) {
    output.writeBytes(encodedName);
  }

  /** Starts an object or an array with its opening {@code bracket}. */
  public void startContainer(char bracket) {
    if (++depth > MAX_DEPTH) {
      throw new FormatException("The message is nested too deeply: maxDepth=" + MAX_DEPTH);
    }
    output.writeByte(bracket);
  }

  public void endContainer(char bracket) {
    if (output.getArray()[output.size() - 1] == ',') {
      output.setSize(output.size() - 1);
    }
    output.writeByte(bracket);
    depth--;
    endValue();
  }

  public void writeNull() {
    writeLiteral("null");
  }

  public void writeBool(boolean value) {
    endValue(ValueWriter.writeBool(value ? 1 : 0, reserveValue(), output.size()));
  }

  public void writeInt(long value) {
    endValue(ValueWriter.writeInt(value, reserveValue(), output.size()));
  }

  public void writeDouble(double value) {
    endValue(
        ValueWriter.writeDouble(Double.doubleToRawLongBits(value), reserveValue(), output.size()));
  }

  public void writeTimestamp(long epochNanos) {
    output.writeByte('"');
    output.setSize(values.writeTimestamp(epochNanos, reserveValue(), output.size()));
    output.writeByte('"');
    endValue();
  }

  public void writeString(String text) {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    writeString(utf8, utf8.length);
  }

  /** Writes {@code bytes} as a string, or as an invalid value if they are not UTF-8. */
  public void writeBytesAsString(byte[] bytes) {
    if (Bytes.isUtf8(bytes, 0, bytes.length)) {
      writeString(bytes, bytes.length);
    } else {
      writeInvalidValue("bytes that are not UTF-8");
    }
  }

  /**
   * Writes a value that the decoder can skip, and that fails a record if it fills a field of any
   * type: {@code description} and an unpaired surrogate. The error quotes it.
   */
  public void writeInvalidValue(String description) {
    writeLiteral("\"" + description + "\\udc00\"");
  }

  /** The JSON decoder validates the encoding. */
  public void writeString(byte[] utf8, int length) {
    output.writeByte('"');
    int start = 0;
    for (int index = 0; index < length; index++) {
      byte next = utf8[index];
      if ((next >= 0 && next < ' ') || next == '"' || next == '\\') {
        output.writeBytes(utf8, start, index - start);
        output.writeBytes(
            ("\\u00" + HexFormat.of().toHexDigits(next)).getBytes(StandardCharsets.UTF_8));
        start = index + 1;
        checkSize();
      }
    }
    output.writeBytes(utf8, start, length - start);
    output.writeByte('"');
    endValue();
  }

  public void writeBase64(byte[] bytes) {
    byte[] encoded = Base64.getEncoder().encode(bytes);
    writeString(encoded, encoded.length);
  }

  /** Writes a value that is JSON already. */
  public void writeLiteral(String json) {
    byte[] utf8 = json.getBytes(StandardCharsets.UTF_8);
    writeLiteral(utf8, 0, utf8.length);
  }

  public void writeLiteral(byte[] json, int offset, int length) {
    output.writeBytes(json, offset, length);
    endValue();
  }

  private byte[] reserveValue() {
    return output.reserve(ValueWriter.MAX_LENGTH);
  }

  private void endValue(int end) {
    output.setSize(end);
    endValue();
  }

  private void endValue() {
    output.writeByte(depth == 0 ? '\n' : ',');
    checkSize();
  }

  private void checkSize() {
    if (output.size() > maxBytes) {
      throw new DecodeLimit.ExceededException();
    }
  }
}
