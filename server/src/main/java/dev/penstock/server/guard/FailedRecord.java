package dev.penstock.server.guard;

import dev.penstock.core.data.Records;
import org.jspecify.annotations.Nullable;

/** A record on which a node has failed with the guarded change. */
record FailedRecord(String nodeId, String recordId) {
  static final String UNREPRODUCED =
      "the guard cannot reproduce that from the record alone, so it cannot tell the cause";

  /** Returns the id of the ingestor's record from which the output {@code id} derives. */
  static String removeSuffix(String id) {
    return id.split("[/" + Records.WINDOW_SEPARATOR + "]", 2)[0];
  }

  String getSourceId() {
    return removeSuffix(recordId);
  }

  long getPartitionId() {
    return Long.parseLong(recordId, 0, recordId.indexOf('-'), Character.MAX_RADIX);
  }

  long getRecordNumber() {
    return Long.parseLong(getSourceId().substring(recordId.indexOf('-') + 1));
  }

  /**
   * Omits the error, which can quote the record's values, because every token reads the history.
   */
  Finding createFinding(@Nullable String ambiguity) {
    return new Finding(
        "%s fails on records%s, such as %s"
            .formatted(nodeId, ambiguity == null ? " that pass without the change" : "", recordId),
        ambiguity);
  }
}
