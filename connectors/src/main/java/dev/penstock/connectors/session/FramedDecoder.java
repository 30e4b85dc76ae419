package dev.penstock.connectors.session;

import dev.penstock.connectors.schemaregistry.SchemaCache;
import dev.penstock.connectors.schemaregistry.Transcoder;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.format.Decoder;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.JsonWriter;
import dev.penstock.core.format.MessageKeys;
import dev.penstock.core.format.OutputBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Decodes whole messages: the payload, which may refer to a registered schema, and the key. Only
 * {@link #decodeRun} is thread-safe.
 */
public final class FramedDecoder {
  private static final byte[] NO_BYTES = {};
  private static final int TRANSCODING_GROWTH_BYTES = 64;
  private static final long REPLAY_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A message whose decoding needs no further request to the registry. */
  public record Message(
      byte[] payload,
      @Nullable Transcoder transcoder,
      byte @Nullable [] key,
      @Nullable Transcoder keyTranscoder) {}

  private final MessageDecoders decoders;
  private final Decoder plainDecoder;
  private final @Nullable SchemaCache schemas;
  private final @Nullable MessageKeys keys;
  private final boolean isJson;
  private @Nullable String registryError;
  private long registryErrorNanos;
  private @Nullable Transcoder latestTranscoder;
  private final @Nullable Decoder strictDecoder;

  /** The schemas of which {@link #findDiscardedField} has seen a message. */
  private final Set<Transcoder> checkedTranscoders = Collections.newSetFromMap(new WeakHashMap<>());

  public FramedDecoder(MessageDecoders decoders, @Nullable SchemaCache schemas) {
    this.decoders = decoders;
    this.schemas = schemas;
    plainDecoder = decoders.getDecoder(Map.of());
    keys = decoders.getKeys();
    strictDecoder = decoders.createStrictDecoder();
    isJson = decoders.getFormat().equals("json");
  }

  /** May block, and throw {@link SchemaCache.UnavailableException}. */
  public Message prepareMessage(String topic, byte[] payload, byte @Nullable [] key) {
    if (schemas == null) {
      return new Message(payload, null, key, null);
    }
    return new Message(
        payload,
        schemas.resolveTranscoder(topic, payload, decoders.getFormat()),
        key,
        key != null
                && keys != null
                && keys.getField().type() != FieldType.BYTES
                && SchemaCache.hasHeader(key)
            ? schemas.resolveTranscoder(topic, key, null)
            : null);
  }

  /**
   * Like {@link #prepareMessage}, for a replay, which counts an unavailable registry as the failure
   * of that letter. The letters of the next seconds then fail without waiting for it.
   */
  public Message prepareDeadLetter(String topic, byte[] payload, byte @Nullable [] key) {
    if (registryError == null || System.nanoTime() - registryErrorNanos > REPLAY_BACKOFF_NANOS) {
      try {
        if (schemas != null) {
          schemas.skipReplicationDelay();
        }
        return prepareMessage(topic, payload, key);
      } catch (SchemaCache.UnavailableException e) {
        registryError = SessionThread.describeFailure(e, "");
        registryErrorNanos = System.nanoTime();
      }
    }
    throw new FormatException(registryError);
  }

  /** Returns a warning if {@code message} is the first of its schema, and has an unknown field. */
  @Nullable String findDiscardedField(Message message) {
    if (strictDecoder == null || Objects.equals(message.transcoder, latestTranscoder)) {
      return null;
    }
    latestTranscoder = message.transcoder;
    if (!checkedTranscoders.add(message.transcoder) || findError(plainDecoder, message) != null) {
      return null;
    }
    String error = findError(strictDecoder, message);
    return error == null ? null : "A registered schema has a field that is discarded: " + error;
  }

  private static @Nullable String findError(Decoder decoder, Message message) {
    Decoder bound = (_, _, _) -> decodePayloads(decoder, List.of(message));
    try {
      var _ = bound.tryDecode(NO_BYTES, 0, 0, Decoder.MAX_RECORD_BYTES);
      return null;
    } catch (FormatException e) {
      return e.getMessage();
    }
  }

  /** Decodes one message, whose records take {@code fieldValues} for the fields that they lack. */
  public Batch decodeMessage(Message message, Map<String, String> fieldValues) {
    return bindMessage(message, fieldValues).decodeWithinLimits(NO_BYTES, 0, 0);
  }

  /** Returns null as soon as the records exceed {@code maxBytes}. */
  @Nullable Batch tryDecodeMessage(Message message, Map<String, String> fieldValues, int maxBytes) {
    return bindMessage(message, fieldValues).tryDecode(NO_BYTES, 0, 0, maxBytes);
  }

  /** Returns a bound on the rows of {@code message} if it may be part of a run, and otherwise 0. */
  int countRowsInRun(Message message) {
    byte[] payload = message.payload;
    if (!isJson) {
      return schemas == null ? 0 : decoders.hasRecordsPath() ? payload.length : 1;
    }
    // "}\n{" is invalid inside a JSON value, so no valid text joins two such messages into one.
    int start = schemas == null ? 0 : Transcoder.HEADER_LENGTH;
    if (payload.length <= start || payload[start] != '{' || payload[payload.length - 1] != '}') {
      return 0;
    }
    int count = 0;
    for (byte next : payload) {
      count += next == '{' ? 1 : 0;
    }
    if (decoders.hasRecordsPath()) {
      // An element need not be an object.
      for (byte next : payload) {
        count += next == ',' ? 1 : 0;
      }
    }
    return count;
  }

  /** Decodes small messages together. Returns null if their records are unexpectedly large. */
  @Nullable Batch decodeRun(List<Message> messages) {
    Decoder run =
        (_, _, _) -> {
          if (keys == null || !decoders.hasRecordsPath()) {
            Batch batch = decodePayloads(plainDecoder, messages);
            if (keys == null) {
              return batch;
            } else if (batch.rowCount() == messages.size()) {
              return keys.fillField(batch, row -> decodeKey(messages.get(row)));
            }
          }
          return Batch.concatenate(
              messages.stream().map(message -> decodeAlone(plainDecoder, message)).toList());
        };
    return run.tryDecode(NO_BYTES, 0, 0, Decoder.MAX_RECORD_BYTES);
  }

  /** Returns a decoder that ignores its input, so that its limits cover the transcoding too. */
  private Decoder bindMessage(Message message, Map<String, String> fieldValues) {
    Decoder decoder = decoders.getDecoder(fieldValues);
    return (_, _, _) -> decodeAlone(decoder, message);
  }

  private Batch decodeAlone(Decoder decoder, Message message) {
    Batch batch =
        message.transcoder == null
            ? decoder.decode(message.payload)
            : decodePayloads(decoder, List.of(message));
    return keys == null ? batch : keys.fillField(batch, _ -> decodeKey(message));
  }

  private static Batch decodePayloads(Decoder decoder, List<Message> messages) {
    int expectedLength = 0;
    for (Message message : messages) {
      expectedLength +=
          message.payload.length + (message.transcoder == null ? 1 : TRANSCODING_GROWTH_BYTES);
    }
    OutputBuffer text = new OutputBuffer(expectedLength + TRANSCODING_GROWTH_BYTES);
    JsonWriter writer = new JsonWriter(text);
    for (Message message : messages) {
      if (message.transcoder == null) {
        writer.writeLiteral(message.payload, 0, message.payload.length);
      } else {
        message.transcoder.writeJson(message.payload, writer);
      }
    }
    return decoder.decode(text.getArray(), 0, text.size());
  }

  /** A key with a schema is a value, or a record with one value or with a member of that name. */
  private byte @Nullable [] decodeKey(Message message) {
    if (message.key == null || message.keyTranscoder == null) {
      return message.key;
    }
    String name = Objects.requireNonNull(keys).getField().name();
    try {
      OutputBuffer text = new OutputBuffer(2 * message.key.length);
      message.keyTranscoder.writeJson(message.key, new JsonWriter(text));
      JsonNode key = JsonMapper.shared().readTree(text.getArray(), 0, text.size());
      boolean hasOneField = key.size() == 1 && !message.keyTranscoder.hasSeveralFields(message.key);
      JsonNode value = !key.isObject() ? key : hasOneField ? key.iterator().next() : key.path(name);
      if (!value.isValueNode()) {
        throw new FormatException("it has no single value, and none of that name");
      }
      return value.isNull() ? null : value.asString().getBytes(StandardCharsets.UTF_8);
    } catch (FormatException | JacksonException e) {
      throw new FormatException(
          "Cannot read keyField '%s' from the key: %s".formatted(name, e.getMessage()));
    }
  }
}
