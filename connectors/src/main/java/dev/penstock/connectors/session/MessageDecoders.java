package dev.penstock.connectors.session;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.Decoder;
import dev.penstock.core.format.Formats;
import dev.penstock.core.format.IngestorOptions;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The decoders of one source, by the field values that come from outside a message's payload. Not
 * thread-safe.
 */
public final class MessageDecoders {
  private static final int MAX_CACHED_COUNT = 1024;

  private static final int MAX_CACHED_BYTES = 16 << 20;

  /** About the heap that a decoder needs for each field, and for itself. */
  private static final int FIELD_BYTES = 400;

  private static final int DECODER_BYTES = 1024;

  private final String format;
  private final Schema schema;
  private final Map<String, String> options;
  private final Map<String, String> ingestorOptions;
  private final Map<Map<String, String>, Decoder> decodersByValues = new HashMap<>();

  /**
   * Throws {@link FormatException} if the options of {@code ingestor} or its source are invalid.
   */
  public MessageDecoders(JsonNode ingestor, String format, Schema schema) {
    this.format = format;
    this.schema = schema;
    ingestorOptions = IngestorOptions.readOptions(ingestor.path("options"));
    options = IngestorOptions.readOptions(ingestor.path("source").path("options"));
    getDecoder(Map.of());
  }

  /** Decodes one message, whose records take {@code fieldValues} for the fields that they lack. */
  public Batch decodeMessage(byte[] payload, Map<String, String> fieldValues) {
    return getDecoder(fieldValues).decodeWithinLimits(payload, 0, payload.length);
  }

  /** Throws {@link FormatException} if one of {@code fieldValues} does not fit its field. */
  Decoder getDecoder(Map<String, String> fieldValues) {
    if (decodersByValues.size() > 1 && decodersByValues.size() > getMaxCachedCount()) {
      decodersByValues.clear();
    }
    return decodersByValues.computeIfAbsent(fieldValues, this::createDecoder);
  }

  /** Returns the zone in which two different local times may be decoded to one instant, or null. */
  @Nullable ZoneId findAmbiguousZone() {
    DecodeOptions parsed = IngestorOptions.mergeOptions(ingestorOptions, options, format, Set.of());
    return parsed.repeatedHour() == null ? null : parsed.timeZone();
  }

  private int getMaxCachedCount() {
    int decoderBytes = DECODER_BYTES + FIELD_BYTES * schema.size();
    return Math.min(MAX_CACHED_COUNT, SourceMemory.scaleLimit(MAX_CACHED_BYTES) / decoderBytes);
  }

  private Decoder createDecoder(Map<String, String> fieldValues) {
    Map<String, String> all = new TreeMap<>(options);
    fieldValues.forEach((field, value) -> all.put("constant." + field, value));
    return Formats.getByName(format)
        .createDecoder(
            schema,
            IngestorOptions.mergeOptions(ingestorOptions, all, format, fieldValues.keySet())
                .withFieldNameFallback());
  }
}
