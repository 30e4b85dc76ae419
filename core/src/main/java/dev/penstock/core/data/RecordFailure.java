package dev.penstock.core.data;

import org.jspecify.annotations.Nullable;

/**
 * A record on which a node failed: its {@code _id}, the cause, and its fields as a JSON object.
 *
 * @param key its key, as {@link Keys#formatKey} writes it; null if it is unknown
 * @param reprocessed whether it failed in a reprocessed backlog, after the node had passed it to
 *     its other consumers
 * @param sinkKey its key before the first keyed relay, in the same form; null if it has passed none
 */
public record RecordFailure(
    String id,
    long revision,
    String error,
    String dataJson,
    @Nullable String key,
    boolean reprocessed,
    @Nullable String sinkKey) {
  /** Creates a failure without a key. */
  public RecordFailure(String id, long revision, String error, String dataJson) {
    this(id, revision, error, dataJson, null, false, null);
  }

  /** Returns this as a failure of a reprocessed backlog. */
  public RecordFailure markReprocessed(String errorPrefix) {
    return new RecordFailure(id, revision, errorPrefix + error, dataJson, key, true, sinkKey);
  }
}
