package dev.penstock.core.data;

import org.jspecify.annotations.Nullable;

/**
 * A record on which a node failed: its {@code _id}, the cause, and its fields as a JSON object.
 *
 * @param key the ingestor's key as {@link Keys#encodeKey} returns it. Null in an ingestor's letter,
 *     whose fields hold the key, and in one that release 0.2.0 or an earlier one has stored
 * @param ingestTimeNanos 0 in a letter that one of those releases has stored
 * @param upstreamNodeId the node that failed, if a log owner downstream of it reports the failure
 * @param writerKey the key of the node that wrote the letter, which outlasts renames; 0 if unknown
 * @param part null unless the record's fields are divided among several letters
 */
public record RecordFailure(
    String id,
    long revision,
    String error,
    String dataJson,
    @Nullable String key,
    long ingestTimeNanos,
    @Nullable String upstreamNodeId,
    long writerKey,
    @Nullable Part part) {
  /** Identifies one of the {@code count} letters of a record. They are stored in index order. */
  public record Part(int index, int count) {}

  public RecordFailure(
      String id,
      long revision,
      String error,
      String dataJson,
      @Nullable String key,
      long ingestTimeNanos) {
    this(id, revision, error, dataJson, key, ingestTimeNanos, null, 0, null);
  }

  public RecordFailure(String id, long revision, String error, String dataJson) {
    this(id, revision, error, dataJson, null, 0);
  }

  public RecordFailure withUpstreamNodeId(String nodeId) {
    return new RecordFailure(
        id, revision, error, dataJson, key, ingestTimeNanos, nodeId, writerKey, part);
  }

  public RecordFailure withWriterKey(long nodeKey) {
    return new RecordFailure(
        id, revision, error, dataJson, key, ingestTimeNanos, upstreamNodeId, nodeKey, part);
  }

  public RecordFailure withData(String newDataJson, @Nullable Part newPart) {
    return new RecordFailure(
        id, revision, error, newDataJson, key, ingestTimeNanos, upstreamNodeId, writerKey, newPart);
  }
}
