package dev.penstock.core.format;

import dev.penstock.core.data.KeyFields;
import dev.penstock.core.data.Schema;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An encoding of records. {@link Formats} finds one by name or content type. Thread-safe. */
public interface Format {
  /** Returns the name used in graph files. */
  String getName();

  /** Returns the content type of an encoded body. */
  String getContentType();

  /**
   * Returns a decoder specialized for {@code schema}. Keep it for as long as the schema applies.
   *
   * @throws FormatException if {@code options} do not fit {@code schema}
   */
  default Decoder createDecoder(Schema schema, DecodeOptions options) {
    return StreamDecoder.toDecoder(createStreamDecoders(schema, options));
  }

  /** Like {@link #createDecoder}, for inputs that arrive in pieces. Each input needs its own. */
  Supplier<StreamDecoder> createStreamDecoders(Schema schema, DecodeOptions options);

  /**
   * Returns an encoder specialized for {@code schema}. Keep it for as long as the schema applies.
   */
  Encoder createEncoder(Schema schema);

  /** Creates an encoder that knows which fields hold the key, unless {@code keyFields} is null. */
  default Encoder createEncoder(Schema schema, @Nullable KeyFields keyFields) {
    return createEncoder(schema);
  }
}
