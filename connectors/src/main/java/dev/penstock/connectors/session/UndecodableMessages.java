package dev.penstock.connectors.session;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.FormatException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Decodes the messages in a source's dead letters again. Not thread-safe. */
public final class UndecodableMessages {
  private final MessageDecoders decoders;
  private final @Nullable IdentityHasher hasher;

  /** Decodes with the format, options and schema of the definition {@code ingestor}. */
  public UndecodableMessages(JsonNode ingestor, Schema schema) {
    JsonNode source = ingestor.has("source") ? ingestor.path("source") : ingestor;
    decoders =
        new MessageDecoders(
            PropertyReader.of(source), ingestor.path("format").asString("json"), schema);
    List<String> identityFields =
        source.path("identity").valueStream().map(JsonNode::asString).toList();
    hasher =
        identityFields.isEmpty()
            ? null
            : new IdentityHasher(schema, identityFields, decoders.findAmbiguousZone());
  }

  /** Returns whether the source drops repeated readings. */
  public boolean hasIdentity() {
    return hasher != null;
  }

  /**
   * Returns the two hashes by which the source recognizes each row, or none without an identity.
   */
  public long[] hashRows(Batch batch) {
    return hasher == null ? new long[0] : hasher.hashRows(batch);
  }

  /** Returns whether a dead letter's {@code data} holds a message instead of a record's fields. */
  public static boolean isMessage(JsonNode data) {
    return data.path("location").isString()
        && data.path("sizeBytes").isNumber()
        && data.path("base64").isString();
  }

  /** Returns the message's records, or throws {@link FormatException}. */
  public Batch decodeMessage(JsonNode data) {
    byte[] payload = Base64.getDecoder().decode(data.path("base64").asString());
    if (payload.length != data.path("sizeBytes").asLong()) {
      throw new FormatException(
          "The dead letter holds only part of the message: storedBytes=%d, sizeBytes=%d"
              .formatted(payload.length, data.path("sizeBytes").asLong()));
    }
    Map<String, String> fieldValues = new TreeMap<>();
    data.path("fieldValues")
        .properties()
        .forEach(field -> fieldValues.put(field.getKey(), field.getValue().asString()));
    return decoders.getDecoder(fieldValues).decodeWithinLimits(payload, 0, payload.length);
  }
}
