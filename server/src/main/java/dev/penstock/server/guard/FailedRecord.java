package dev.penstock.server.guard;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import org.jspecify.annotations.Nullable;

/** A record on which a node has failed, in the live flow or in an evaluation. */
record FailedRecord(String nodeId, RecordFailure letter) {
  static final String UNREPRODUCED =
      "the guard cannot reproduce that from the record alone, so it cannot tell the cause";

  /** Returns the id of the ingestor's record from which the failed one derives. */
  String getSourceId() {
    return letter.id().split("[/" + Records.WINDOW_SEPARATOR + "]", 2)[0];
  }

  /** Returns the key of a record that derives from a window, or else null. */
  @Nullable String findWindowKey() {
    return letter.id().indexOf(Records.WINDOW_SEPARATOR) < 0 ? null : letter.key();
  }

  long getPartitionId() {
    return Long.parseLong(letter.id(), 0, letter.id().indexOf('-'), Character.MAX_RADIX);
  }

  long getRecordNumber() {
    return Long.parseLong(getSourceId().substring(letter.id().indexOf('-') + 1));
  }

  /**
   * Omits the error, which can quote the record's values, because every token reads the history.
   */
  Finding createFinding(@Nullable String ambiguity) {
    return new Finding(
        "%s fails on records%s, such as %s"
            .formatted(
                nodeId, ambiguity == null ? " that pass without the change" : "", letter.id()),
        ambiguity);
  }
}
