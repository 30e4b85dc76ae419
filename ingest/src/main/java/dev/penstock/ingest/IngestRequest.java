package dev.penstock.ingest;

import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An authorized {@code POST /v1/ingestors/{id}/records}.
 *
 * @param headers returns the value of a request header, or null
 * @param parameters the first value of each query parameter
 */
public record IngestRequest(
    String ingestorId, Function<String, @Nullable String> headers, Map<String, String> parameters) {
  /** Is {@code true} if the source's protocol defines epoch numbers as nanoseconds by default. */
  public static final String DEFAULT_NANOS_HEADER = "Penstock-Default-Nanoseconds";
}
