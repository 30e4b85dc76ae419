package dev.penstock.core.format;

import dev.penstock.core.data.Batch;
import java.util.function.Supplier;

/** Decodes one input piece by piece, with the result of decoding it at once. Not thread-safe. */
public interface StreamDecoder {
  /**
   * Decodes the complete records in {@code data[offset..offset + length)}. The next call must start
   * with the bytes that this one did not consume.
   *
   * @param last whether the input ends here, in which case everything is consumed
   * @throws FormatException if a record is invalid; lines count from the start of the input
   */
  Chunk decode(byte[] data, int offset, int length, boolean last);

  /** Decoded rows, possibly none, and the number of bytes that they took. */
  record Chunk(Batch batch, int consumedByteCount) {}

  /** Returns the state after the bytes that have been consumed. */
  Position getPosition();

  /**
   * Makes a new decoder continue where another of the same format was, whose schema may differ.
   *
   * @throws FormatException if the input's header does not fit this decoder's schema
   */
  void restorePosition(Position position);

  /** A decoder's state between two calls, independent of its schema. Immutable. */
  interface Position {}

  /** Returns a decoder of whole inputs, each with its own of {@code decoders}. */
  static Decoder toDecoder(Supplier<StreamDecoder> decoders) {
    return (data, offset, length) -> decoders.get().decode(data, offset, length, true).batch();
  }
}
