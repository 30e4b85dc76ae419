package dev.penstock.runtime;

import dev.penstock.runtime.codec.ValueCodec;
import dev.penstock.runtime.codec.ValueCodecs;
import dev.penstock.runtime.codec.ValueInput;
import dev.penstock.runtime.codec.ValueOutput;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * The binary encoding of records, for messages and log entries. Thread-safe.
 *
 * <p>Supports records, sealed interfaces of records, enums, {@code boolean}, {@code int}, {@code
 * long}, {@code double}, their boxes, {@code String}, {@code byte[]}, {@code long[]}, {@code List}
 * and {@code Map}. Every reference may be null. Components are written in declaration order, and a
 * sealed interface's member or an enum's constant is tagged with the hash of its name, so renaming
 * or reordering them changes the format.
 */
public final class RecordCodec<T> {
  private final Class<T> type;
  private final ValueCodec root;

  private RecordCodec(Class<T> type) {
    this.type = type;
    this.root = ValueCodecs.getCodec(type);
  }

  /** Returns the codec of {@code type}, which must not be recursive. */
  public static <T> RecordCodec<T> of(Class<T> type) {
    return new RecordCodec<>(type);
  }

  /** Encodes {@code value} into an array of the exact size. */
  public byte[] encode(T value) {
    ValueOutput output = new ValueOutput();
    ValueCodecs.writeNullable(output, root, value);
    return output.toByteArray();
  }

  public T decode(byte[] bytes) {
    return decode(ByteBuffer.wrap(bytes));
  }

  /**
   * Decodes one value and advances {@code input}.
   *
   * @throws IllegalArgumentException if the bytes are malformed
   */
  public T decode(ByteBuffer input) {
    try {
      Object value = ValueCodecs.readNullable(new ValueInput(input), root);
      if (value == null) {
        throw new IllegalArgumentException("Null " + type.getSimpleName());
      }
      return type.cast(value);
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("Truncated " + type.getSimpleName(), e);
    }
  }
}
