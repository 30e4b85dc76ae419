package dev.penstock.ingest;

import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendResult;
import java.util.Map;

/** The outcome of an append whose batch was decoded under a schema that may be out of date. */
sealed interface AppendOutcome {
  /** The partition's answer. */
  record Answered(AppendResult result) implements AppendOutcome {}

  /** The request has not been appended, and must be decoded again under these. */
  record StaleSchema(Schema schema, Map<String, String> options) implements AppendOutcome {}

  static AppendOutcome createRefusal(Partitions.Reason reason, String detail) {
    return new Answered(new AppendResult.Refused(reason, detail, -1));
  }

  /** Returns whether the partition refused the request for {@code reason}. */
  default boolean isRefusal(Partitions.Reason reason) {
    return this instanceof Answered(AppendResult.Refused refused) && refused.reason() == reason;
  }
}
