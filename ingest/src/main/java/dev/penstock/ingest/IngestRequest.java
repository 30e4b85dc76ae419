package dev.penstock.ingest;

import dev.penstock.core.data.FieldBinding;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An authorized {@code POST /v1/ingestors/{id}/records}.
 *
 * @param headers returns the value of a request header, or null
 * @param parameters the first value of each query parameter
 * @param isInfluxWrite whether it is InfluxDB's write call, which accepts the valid lines of any
 *     body
 * @param binding that of the token
 */
public record IngestRequest(
    String ingestorId,
    Function<String, @Nullable String> headers,
    Map<String, String> parameters,
    boolean isInfluxWrite,
    @Nullable FieldBinding binding) {
  /** Is {@code true} if the source's protocol defines epoch numbers as nanoseconds by default. */
  public static final String DEFAULT_NANOS_HEADER = "Penstock-Default-Nanoseconds";

  public IngestRequest(
      String ingestorId,
      Function<String, @Nullable String> headers,
      Map<String, String> parameters) {
    this(ingestorId, headers, parameters, false, null);
  }
}
