package dev.penstock.connectors.session;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.Decoder;
import dev.penstock.core.format.Format;
import dev.penstock.core.format.Formats;
import dev.penstock.core.format.IngestorOptions;
import dev.penstock.core.format.MessageKeys;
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

  /** The format of a payload after any transcoding. */
  private final String payloadFormat;

  private final Schema schema;
  private final DecodeOptions mergedOptions;
  private final boolean discardsByDefault;
  private final @Nullable MessageKeys keys;
  private final Map<String, String> options;
  private final Map<String, String> ingestorOptions;
  private final Map<Map<String, String>, Decoder> decodersByValues = new HashMap<>();

  /**
   * Throws {@link FormatException} if the options of {@code ingestor} or its source are invalid.
   */
  public MessageDecoders(JsonNode ingestor, String format, Schema schema) {
    this.format = format;

    ingestorOptions = IngestorOptions.readOptions(ingestor.path("options"));
    options = IngestorOptions.readOptions(ingestor.path("source").path("options"));
    boolean hasRegistry = ingestor.path("source").has("schemaRegistry");
    payloadFormat = hasRegistry ? "json" : format;
    discardsByDefault =
        hasRegistry
            && !ingestorOptions.containsKey("ignoreUnknown")
            && !options.containsKey("ignoreUnknown");
    if (hasRegistry) {
      // A registry's compatibility rules assume that a reader skips the fields that it lacks.
      ingestorOptions.putIfAbsent("ignoreUnknown", "true");
      // A transcoded decimal has a point, which this option could turn into digit grouping.
      ingestorOptions.remove("decimal");
      options.remove("decimal");
    }
    mergedOptions = IngestorOptions.mergeOptions(ingestorOptions, options, payloadFormat, Set.of());
    String keyField = ingestor.path("source").path("keyField").asString("");
    keys = schema.indexOf(keyField) < 0 ? null : new MessageKeys(schema, keyField, mergedOptions);
    this.schema = schema;
    ingestorOptions.remove("constant." + keyField);
    getDecoder(Map.of());
  }

  String getFormat() {
    return format;
  }

  /** Returns null without {@code keyField}, which the decoders of this class leave optional. */
  @Nullable MessageKeys getKeys() {
    return keys;
  }

  /** Returns a decoder that refuses unknown fields, or null unless only a default discards them. */
  @Nullable Decoder createStrictDecoder() {
    return discardsByDefault ? createDecoder(Map.of("ignoreUnknown", "false"), Map.of()) : null;
  }

  boolean hasRecordsPath() {
    return mergedOptions.arrays().recordsPath() != null;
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
    return decodersByValues.computeIfAbsent(fieldValues, values -> createDecoder(Map.of(), values));
  }

  /** Returns the zone in which two different local times may be decoded to one instant, or null. */
  @Nullable ZoneId findAmbiguousZone() {
    return mergedOptions.repeatedHour() == null ? null : mergedOptions.timeZone();
  }

  private int getMaxCachedCount() {
    int decoderBytes = DECODER_BYTES + FIELD_BYTES * schema.size();
    return Math.min(MAX_CACHED_COUNT, SourceMemory.scaleLimit(MAX_CACHED_BYTES) / decoderBytes);
  }

  private Decoder createDecoder(Map<String, String> addedOptions, Map<String, String> fieldValues) {
    Map<String, String> all = new TreeMap<>(options);
    all.putAll(addedOptions);
    fieldValues.forEach((field, value) -> all.put("constant." + field, value));
    Format payloads = Formats.getByName(payloadFormat);
    DecodeOptions merged =
        IngestorOptions.mergeOptions(ingestorOptions, all, payloadFormat, fieldValues.keySet())
            .withFieldNameFallback();
    return keys == null
        ? payloads.createDecoder(schema, merged)
        : keys.createPayloadDecoder(payloads, merged);
  }
}
