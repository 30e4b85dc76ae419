package dev.penstock.ingest;

import org.jspecify.annotations.Nullable;

/** Ends an HTTP request with an error status. */
final class HttpFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final transient @Nullable IngestorRoute route;

  HttpFailure(int status, String detail) {
    this(status, detail, null);
  }

  /** Creates a failure whose response includes the schema and options of {@code route}. */
  HttpFailure(int status, String detail, @Nullable IngestorRoute route) {
    super(detail, null, false, false);
    this.status = status;
    this.route = route;
  }

  int getStatus() {
    return status;
  }

  @Nullable IngestorRoute getRoute() {
    return route;
  }
}
