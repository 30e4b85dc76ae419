package dev.penstock.client.protocol;

import dev.penstock.core.HeapBudget;
import dev.penstock.core.data.KeyFields;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.Decoder;
import dev.penstock.core.format.Encoder;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.Formats;
import dev.penstock.core.format.IngestorOptions;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The process's shared encoders and decoders, which are costly to create. Thread-safe. */
public final class Codecs {
  private static final int MAX_ENTRY_COUNT = 4096;

  /** A codec needs about 400 bytes per field. */
  private static final long MAX_FIELD_COUNT = Math.min(500_000, HeapBudget.CODEC_CACHE_BYTES / 400);

  private record Cache<T>(Map<Key, T> codecs, AtomicLong fieldCount) {
    Cache() {
      this(new ConcurrentHashMap<>(), new AtomicLong());
    }
  }

  private record Key(String format, Schema schema, @Nullable Object options) {}

  private static final Cache<Encoder> ENCODERS = new Cache<>();
  private static final Cache<Decoder> DECODERS = new Cache<>();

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

  /** Returns the decoder of a native payload for an ingestor with {@code options}. */
  public static Decoder getAppendDecoder(
      String format, Schema schema, Map<String, String> options) {
    Decoder decoder =
        getDecoder(
            format, schema, IngestorOptions.mergeOptions(options, Map.of(), format, Set.of()));
    if (!format.equals("json")) {
      return decoder;
    }
    return (data, offset, length) -> {
      try {
        return decoder.decode(data, offset, length);
      } catch (FormatException e) {
        byte[] erased = NullMembers.eraseUnknownMembers(data, offset, length, schema);
        if (erased == null) {
          throw e;
        }
        return decoder.decode(erased);
      }
    };
  }

  private static <T> T getOrCreate(Cache<T> cache, Key key, Supplier<T> factory) {
    T codec = cache.codecs.get(key);
    if (codec == null) {
      if (cache.fieldCount.addAndGet(key.schema.size()) > MAX_FIELD_COUNT
          || cache.codecs.size() >= MAX_ENTRY_COUNT) {
        cache.codecs.clear();
        cache.fieldCount.set(key.schema.size());
      }
      codec = factory.get();
      cache.codecs.put(key, codec);
    }
    return codec;
  }
}
