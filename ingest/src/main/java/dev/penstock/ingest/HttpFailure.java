package dev.penstock.ingest;

import dev.penstock.core.data.Schema;
import org.jspecify.annotations.Nullable;

/** Ends an HTTP request with an error status. */
final class HttpFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final transient @Nullable Schema schema;

  HttpFailure(int status, String detail) {
    this(status, detail, null);
  }

  /** Creates a failure whose response includes the ingestor's {@code schema}. */
  HttpFailure(int status, String detail, @Nullable Schema schema) {
    super(detail, null, false, false);
    this.status = status;
    this.schema = schema;
  }

  int getStatus() {
    return status;
  }

  @Nullable Schema getSchema() {
    return schema;
  }
}
