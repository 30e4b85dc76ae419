package dev.penstock.runtime;

import java.nio.ByteBuffer;

/** The former location of {@link dev.penstock.protocol.RecordCodec}. */
public record RecordCodec<T>(dev.penstock.protocol.RecordCodec<T> codec) {
  public static <T> RecordCodec<T> of(Class<T> type) {
    return new RecordCodec<>(dev.penstock.protocol.RecordCodec.of(type));
  }

  public byte[] encode(T value) {
    return codec.encode(value);
  }

  public T decode(ByteBuffer bytes) {
    return codec.decode(bytes);
  }
}
