package dev.penstock.core.data;

import org.jspecify.annotations.Nullable;

/**
 * A record on which a node failed: its {@code _id}, the cause, and its fields as a JSON object.
 *
 * @param key the ingestor's key as {@link Keys#encodeKey} returns it. Null in an ingestor's letter,
 *     whose fields hold the key, and in one that release 0.2.0 or an earlier one has stored
 * @param ingestTimeNanos 0 in a letter that one of those releases has stored
 */
public record RecordFailure(
    String id,
    long revision,
    String error,
    String dataJson,
    @Nullable String key,
    long ingestTimeNanos) {
  public RecordFailure(String id, long revision, String error, String dataJson) {
    this(id, revision, error, dataJson, null, 0);
  }
}
