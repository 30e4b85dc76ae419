package dev.penstock.cli.source;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiException;
import dev.penstock.client.ClientOptions;
import dev.penstock.client.IngestorLayout;
import dev.penstock.client.PenstockClient;
import dev.penstock.client.Producer;
import dev.penstock.client.ProducerOptions;
import dev.penstock.client.RestoreHistory;
import dev.penstock.client.cluster.ClusterFile;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldBinding;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.Formats;
import dev.penstock.core.format.IngestorOptions;
import dev.penstock.core.format.OutputBuffer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Appends over HTTP, whose producer identities outlive a process. */
final class ClusterDestination implements Destination, AutoCloseable {
  private static final Duration LAYOUT_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterFile cluster;
  private final String ingestorId;
  private final ApiClient api;
  private final OutputBuffer body = new OutputBuffer();
  private String clusterId = "";
  private List<RestoreGap> restoreGaps = List.of();
  private List<String> lineage = List.of();
  private @Nullable FieldBinding binding;
  private Map<String, String> preconditions = Map.of();

  /** The cluster's wall clock less {@link System#nanoTime}. */
  private long clockOffsetNanos;

  ClusterDestination(ClusterFile cluster, String ingestorId, Duration retryTimeout)
      throws IOException {
    this.cluster = cluster;
    this.ingestorId = ingestorId;
    api = new ApiClient(cluster, retryTimeout);
  }

  /**
   * Uses the native protocol, which needs neither a control majority nor the right to read the
   * graph.
   */
  @Override
  public IngestorLayout fetchLayout() throws IOException {
    try (PenstockClient client = new PenstockClient(ClientOptions.of(cluster));
        Producer producer =
            client
                .openProducer(ingestorId, ProducerOptions.DEFAULT)
                .get(LAYOUT_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
      clusterId = producer.getClusterId();
      lineage = producer.getLineage();
      binding = producer.getBinding();
      RestoreHistory restores = producer.getRestoreHistory();
      restoreGaps = restores.gaps();
      // A server before release 0.5.0 reports no time.
      long nowNanos =
          restores.reportedNanos() == 0
              ? TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis())
              : restores.reportedNanos();
      clockOffsetNanos = nowNanos - System.nanoTime();
      return producer.getLayout();
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    } catch (TimeoutException e) {
      throw new IOException(
          "No server described ingestor %s within %d s"
              .formatted(ingestorId, LAYOUT_TIMEOUT.toSeconds()),
          e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while locating ingestor " + ingestorId);
    }
  }

  @Override
  public void appendBatch(
      String producerId, long sequence, Batch batch, Map<String, String> ingestorOptions)
      throws IOException {
    body.reset();
    Formats.BINARY.createEncoder(batch.schema()).encodeBatch(batch, body);
    Map<String, String> headers =
        Map.of(
            "Content-Type",
            Formats.BINARY.getContentType(),
            "Penstock-Exact-Schema",
            "true",
            "Penstock-Exact-Options",
            IngestorOptions.hashOptions(ingestorOptions),
            "Penstock-Producer-Id",
            producerId,
            "Penstock-Sequence",
            Long.toString(sequence));
    try {
      postRecords(headers, body.toByteArray());
    } catch (ApiException e) {
      if (e.getStatus() == 400) {
        Schema schema = parseSchema(e.getProblem().path("schema"));
        throw new BatchRefusedException(
            String.valueOf(e.getMessage()),
            schema == null
                ? null
                : new InputSchema(
                    schema, IngestorOptions.readOptions(e.getProblem().path("options"))));
      }
      if (e.getStatus() == 404) {
        throw new IOException(
            e.getMessage() + "; if it was renamed, put its new name in the command", e);
      }
      throw e;
    }
  }

  @Override
  public List<RestoreGap> getRestoreGaps() {
    return restoreGaps;
  }

  @Override
  public List<String> getLineage() {
    return lineage.isEmpty() ? List.of(ingestorId) : lineage;
  }

  @Override
  public @Nullable FieldBinding getBinding() {
    return binding;
  }

  @Override
  public long getClusterNanos() {
    return System.nanoTime() + clockOffsetNanos;
  }

  /** Sends a request without records, which conflicts with any that had some. */
  @Override
  public boolean probeRequest(String producerId, long sequence) throws IOException {
    Map<String, String> headers =
        Map.of(
            "Content-Type",
            Formats.JSON.getContentType(),
            "Penstock-Producer-Id",
            producerId,
            "Penstock-Sequence",
            Long.toString(sequence));
    try {
      postRecords(headers, new byte[] {'\n'});
      return false;
    } catch (ApiException e) {
      if (e.getStatus() == 409) {
        return true;
      }
      throw e;
    }
  }

  /** Makes every request fail that reaches the cluster after a restore which is not known yet. */
  void rejectLaterRestores() {
    long restoreNanos = restoreGaps.stream().mapToLong(RestoreGap::restoreNanos).max().orElse(0);
    preconditions = Map.of("Penstock-Known-Restore", Long.toString(restoreNanos));
  }

  private void postRecords(Map<String, String> headers, byte[] content) throws IOException {
    Map<String, String> allHeaders = new HashMap<>(headers);
    allHeaders.putAll(preconditions);
    api.send(
        "POST", "/v1/ingestors/" + ApiClient.encode(ingestorId) + "/records", allHeaders, content);
  }

  @Override
  public void close() {
    api.close();
  }

  /** Returns the id that came with the latest layout, or an empty string. */
  String getClusterId() {
    return clusterId;
  }

  private static @Nullable Schema parseSchema(JsonNode fields) {
    return fields.isEmpty()
        ? null
        : new Schema(
            fields
                .valueStream()
                .map(field ->
                    new Field(
                        field.path("name").asString(),
                        FieldType.valueOf(field.path("type").asString().toUpperCase(Locale.ROOT)),
                        field.path("optional").asBoolean()))
                .toList());
  }
}
