package dev.penstock.client.protocol;

import dev.penstock.core.data.KeyFields;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.Decoder;
import dev.penstock.core.format.Encoder;
import dev.penstock.core.format.Formats;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The process's shared encoders and decoders, which are costly to create. Thread-safe. */
public final class Codecs {
  private static final int MAX_ENTRY_COUNT = 4096;

  private record Key(String format, Schema schema, @Nullable Object options) {}

  private static final Map<Key, Encoder> ENCODERS = new ConcurrentHashMap<>();
  private static final Map<Key, Decoder> DECODERS = new ConcurrentHashMap<>();

  private Codecs() {}

  /** Throws {@link FormatException} if {@code format} is unknown. */
  public static Encoder getEncoder(String format, Schema schema) {
    return getEncoder(format, schema, null);
  }

  public static Encoder getEncoder(String format, Schema schema, @Nullable KeyFields keyFields) {
    return getOrCreate(
        ENCODERS,
        new Key(format, schema, keyFields),
        () -> Formats.getByName(format).createEncoder(schema, keyFields));
  }

  /** Throws {@link FormatException} if {@code format} is unknown or the options do not fit. */
  public static Decoder getDecoder(String format, Schema schema, DecodeOptions options) {
    return getOrCreate(
        DECODERS,
        new Key(format, schema, options),
        () -> Formats.getByName(format).createDecoder(schema, options));
  }

  private static <T> T getOrCreate(Map<Key, T> cache, Key key, Supplier<T> factory) {
    T codec = cache.get(key);
    if (codec == null) {
      if (cache.size() >= MAX_ENTRY_COUNT) {
        cache.clear();
      }
      codec = factory.get();
      cache.put(key, codec);
    }
    return codec;
  }
}
