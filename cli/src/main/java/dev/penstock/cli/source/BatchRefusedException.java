package dev.penstock.cli.source;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The ingestor has none of a batch's records, and will never accept it under this sequence. */
final class BatchRefusedException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient @Nullable InputSchema schema;

  BatchRefusedException(String detail, @Nullable InputSchema schema) {
    super("The ingestor refused the records: " + detail);
    this.schema = schema;
  }

  /** Returns the ingestor's schema, if the response has it. */
  @Nullable InputSchema getSchema() {
    return schema;
  }
}
