package dev.penstock.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DynamicMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a record or a sealed interface of records as the Protocol Buffers message of the same
 * name. {@code docs/development.md} says how Java types map to a schema. Thread-safe.
 */
public final class RecordCodec<T> {
  private static final ClassValue<RecordCodec<?>> CODECS =
      new ClassValue<>() {
        @Override
        protected RecordCodec<?> computeValue(Class<?> type) {
          return new RecordCodec<>(type);
        }
      };

  private final Class<T> type;
  private final MessageBinding binding;
  private final @Nullable Descriptor version1Layout;

  private RecordCodec(Class<T> type) {
    Descriptor message = Schemas.CURRENT.getMessage(type);
    this.type = type;
    this.binding = MessageBinding.bind(message, type);
    this.version1Layout = Schemas.CURRENT.findVersion1Layout(message);
  }

  /**
   * Returns the codec of {@code type}, which must not be recursive.
   *
   * @throws IllegalArgumentException if {@code type} and its schema differ
   */
  @SuppressWarnings("unchecked") // CODECS holds each class's own codec.
  public static <T> RecordCodec<T> of(Class<T> type) {
    return (RecordCodec<T>) CODECS.get(type);
  }

  /** Encodes {@code value} into an array of the exact size, which may be 0. */
  public byte[] encode(T value) {
    return collectMessage(value).toByteArray();
  }

  /**
   * Returns arrays whose concatenation is the result of {@link #encode}. It is a single array up to
   * {@code maxCopiedBytes}. Above that, the large arrays in {@code value} are parts themselves.
   */
  public List<byte[]> encodeParts(T value, int maxCopiedBytes) {
    MessageOutput output = collectMessage(value);
    return output.getSizeBytes() <= maxCopiedBytes
        ? List.of(output.toByteArray())
        : output.toParts();
  }

  private MessageOutput collectMessage(T value) {
    try {
      return MessageOutput.collectMessage(output -> binding.writeFields(output, value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the bytes that release 0.1.0 hashed for {@code value}, or null if it could not
   * represent it. Only lists, variants, strings and booleans are supported.
   */
  public byte @Nullable [] encodeVersion1(T value) {
    try {
      return Version1Encoder.encodeMessage(
          DynamicMessage.parseFrom(Objects.requireNonNull(version1Layout), encode(value)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public T decode(byte[] bytes) {
    return decode(ByteBuffer.wrap(bytes));
  }

  /**
   * Decodes all remaining bytes of {@code bytes}, which release 0.1.0 may have stored. Unknown
   * fields are skipped.
   *
   * @throws IllegalArgumentException if the bytes are malformed or hold an unknown variant
   */
  public T decode(ByteBuffer bytes) {
    try {
      boolean isVersion1 =
          bytes.hasRemaining() && bytes.get(bytes.position()) == Version1Decoder.FIRST_BYTE;
      CodedInputStream input =
          version1Layout != null && isVersion1
              ? CodedInputStream.newInstance(Version1Decoder.convertMessage(bytes, version1Layout))
              : CodedInputStream.newInstance(bytes);
      return type.cast(binding.readFields(input, 0));
    } catch (IOException | RuntimeException e) { // A constructor may reject its components.
      throw new IllegalArgumentException(
          "Cannot decode " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }
}
