package dev.penstock.connectors.schemaregistry;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.core.format.FormatException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The transcoders of one source, by topic and schema id. Not thread-safe. */
public final class SchemaCache {
  private static final int MAX_SCHEMA_COUNT = 1024;
  private static final int MAX_ENTRY_COUNT = 65_536;

  /** How long a replica of the registry may lack a schema that a producer already uses. */
  private static final long REPLICATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A topic full of unknown ids is delayed only once in this time. */
  private static final long DELAY_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The registry gave no definite answer, so the message must be tried again. */
  public static final class UnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnavailableException(int schemaId, Exception cause) {
      super("Cannot fetch schemaId=%d from the schema registry".formatted(schemaId), cause);
    }
  }

  /**
   * A schema, or the cause for which its messages are invalid.
   *
   * @param format null if the transcoder always throws
   * @param expiryNanos null unless the id was unknown
   */
  private record Entry(
      @Nullable String format, Transcoder transcoder, @Nullable Long expiryNanos) {}

  private record Usage(RegisteredSchema schema, boolean isKey) {}

  private final RegistrySettings settings;
  private final SecretResolver secrets;
  private final IngestorPaths paths;

  /** The entry of a key has the complement of its id. */
  private final Map<String, Int2ObjectHashMap<Entry>> entriesByTopicAndId = new HashMap<>();

  /** Lets topics share a transcoder. */
  private final Map<Usage, Entry> entriesBySchema = new HashMap<>();

  private int entryCount;
  private long delayStartNanos = System.nanoTime() - DELAY_INTERVAL_NANOS;

  public SchemaCache(RegistrySettings settings, SecretResolver secrets, IngestorPaths paths) {
    this.settings = settings;
    this.secrets = secrets;
    this.paths = paths;
  }

  /** Makes the next unknown id invalid at once, because its message is old. */
  public void skipReplicationDelay() {
    delayStartNanos = System.nanoTime() - REPLICATION_NANOS;
  }

  public static boolean hasHeader(byte[] message) {
    return message.length >= Transcoder.HEADER_LENGTH && message[0] == 0 && message[1] >= 0;
  }

  /**
   * Returns the transcoder of {@code message}, which throws if the message has no usable schema.
   * Blocks while it fetches a new one.
   *
   * @param format the format that the schema of a payload must have, or null for a key
   * @throws UnavailableException if the registry has not answered
   */
  public Transcoder resolveTranscoder(String topic, byte[] message, @Nullable String format) {
    if (!hasHeader(message)) {
      return createFailure(
          "The message is not in the wire format of schemaRegistry: expected the byte 0 and a schema id");
    }
    int schemaId = ByteBuffer.wrap(message).getInt(1);
    int entryId = format == null ? ~schemaId : schemaId;
    Entry entry = getEntries(topic).get(entryId);
    if (entry == null || (entry.expiryNanos != null && System.nanoTime() - entry.expiryNanos > 0)) {
      if (entriesBySchema.size() >= MAX_SCHEMA_COUNT || entryCount >= MAX_ENTRY_COUNT) {
        entriesByTopicAndId.clear();
        entriesBySchema.clear();
        entryCount = 0;
      }
      entry = loadEntry(schemaId, topic, format == null);
      entryCount += getEntries(topic).put(entryId, entry) == null ? 1 : 0;
    }
    return format == null || entry.format == null || format.equals(entry.format)
        ? entry.transcoder
        : createFailure(
            "The ingestor has format=%s, but schemaId=%d is of %s"
                .formatted(format, schemaId, entry.format));
  }

  private Int2ObjectHashMap<Entry> getEntries(String topic) {
    return entriesByTopicAndId.computeIfAbsent(topic, _ -> new Int2ObjectHashMap<>());
  }

  private Entry loadEntry(int schemaId, String topic, boolean isKey) {
    RegisteredSchema schema;
    try (RegistryClient client = new RegistryClient(settings, secrets)) {
      schema = client.fetchSchema(schemaId, topic + (isKey ? "-key" : "-value"));
    } catch (FormatException e) {
      return createUnsupportedEntry(schemaId, e);
    } catch (IOException | IllegalArgumentException e) {
      throw new UnavailableException(schemaId, e);
    }
    if (schema == null) {
      return createUnknownEntry(schemaId);
    }
    try {
      return entriesBySchema.computeIfAbsent(
          new Usage(schema, isKey),
          added -> new Entry(added.schema.format(), createTranscoder(added.schema, isKey), null));
    } catch (RuntimeException e) { // The parsers throw several unchecked types.
      return createUnsupportedEntry(schemaId, e);
    }
  }

  private Transcoder createTranscoder(RegisteredSchema schema, boolean isKey) {
    return switch (schema.format()) {
      case "avro" -> new AvroTranscoder(schema, paths, isKey);
      case "protobuf" -> new ProtobufTranscoder(schema, settings.messageIndexes(), paths);
      case "json" ->
          (message, output) ->
              output.writeLiteral(
                  message, Transcoder.HEADER_LENGTH, message.length - Transcoder.HEADER_LENGTH);
      default -> throw new FormatException("its type is not one of " + RegistrySettings.FORMATS);
    };
  }

  private Entry createUnknownEntry(int schemaId) {
    String error = "The schema registry has no schemaId=" + schemaId;
    long nowNanos = System.nanoTime();
    if (nowNanos - delayStartNanos >= DELAY_INTERVAL_NANOS) {
      delayStartNanos = nowNanos;
    }
    if (nowNanos - delayStartNanos < REPLICATION_NANOS) {
      throw new UnavailableException(schemaId, new IOException(error));
    }
    return new Entry(null, createFailure(error), nowNanos + REPLICATION_NANOS);
  }

  private static Entry createUnsupportedEntry(int schemaId, RuntimeException cause) {
    String error = "Cannot read schemaId=%d: %s".formatted(schemaId, cause.getMessage());
    return new Entry(null, createFailure(error), null);
  }

  private static Transcoder createFailure(String error) {
    return (_, _) -> {
      throw new FormatException(error);
    };
  }
}
