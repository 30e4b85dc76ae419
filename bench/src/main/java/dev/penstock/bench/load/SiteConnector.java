package dev.penstock.bench.load;

import dev.penstock.bench.history.RecordId;
import dev.penstock.bench.reference.Readings;
import dev.penstock.bench.workload.LoadPlan;
import dev.penstock.bench.workload.Workload;
import dev.penstock.client.ClientOptions;
import dev.penstock.client.PenstockClient;
import dev.penstock.client.Producer;
import dev.penstock.client.ProducerOptions;
import dev.penstock.client.Receipts;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Keys;
import dev.penstock.core.format.Encoder;
import dev.penstock.core.format.Format;
import dev.penstock.core.format.Formats;
import dev.penstock.core.format.OutputBuffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Opens the native and HTTP connections of a source process. Thread-safe. */
final class SiteConnector implements AutoCloseable {
  /** A site with this much unacknowledged defers its readings, whose latency keeps counting. */
  private static final long MAX_BUFFERED_BYTES = 8L << 20;

  private final ClusterAccess cluster;
  private final SiteTokens tokens;
  private final PenstockClient client;
  private final ExecutorService requests = Executors.newVirtualThreadPerTaskExecutor();
  private final Format format;
  private final Encoder encoder;

  SiteConnector(ClusterAccess cluster, LoadPlan plan, SiteTokens tokens) throws IOException {
    this.tokens = tokens;
    this.cluster = cluster;
    Workload workload = plan.getWorkload();
    client =
        new PenstockClient(
            ClientOptions.of(cluster.readClusterFile())
                .withThreadCount(workload.processes().threads()));
    format = Formats.getByName(workload.load().format());
    encoder = format.createEncoder(plan.getReadings().getSchema());
  }

  CompletableFuture<SiteConnection> openConnection(LoadPlan.Site site) {
    String ingestor = site.pipeline().getNodeId(LoadPlan.INGESTOR);
    if (site.usesHttp()) {
      return CompletableFuture.completedFuture(
          new HttpConnection(ingestor, site.index(), tokens.getSecret(site)));
    }
    String producerFormat = format.getName().equals("json") ? "json" : "binary";
    return client
        .openProducer(
            ingestor,
            new ProducerOptions(producerFormat, Integer.MAX_VALUE),
            tokens.getSecret(site))
        .thenApply(NativeConnection::new);
  }

  @Override
  public void close() {
    requests.shutdownNow();
    client.close();
  }

  private byte[] encodeBatch(Batch batch) {
    OutputBuffer output = new OutputBuffer();
    encoder.encodeBatch(batch, output);
    return output.toByteArray();
  }

  private final class NativeConnection implements SiteConnection {
    private final Producer producer;

    NativeConnection(Producer producer) {
      this.producer = producer;
    }

    @Override
    public boolean isWritable() {
      return producer.getBufferedBytes() < MAX_BUFFERED_BYTES;
    }

    @Override
    public CompletableFuture<Receipts> sendBatch(Batch batch) {
      return format.getName().equals("csv") ? sendEncodedParts(batch) : producer.sendBatch(batch);
    }

    /** Sends each partition's rows as one encoded payload, and reassembles the receipts. */
    private CompletableFuture<Receipts> sendEncodedParts(Batch batch) {
      int partitionCount = producer.getLayout().partitionCount();
      Column keys = batch.columns().get(batch.schema().indexOf(Readings.KEY_FIELD));
      ReceiptList merged = ReceiptList.allocateRows(batch.rowCount());
      CompletableFuture<Receipts> result = CompletableFuture.completedFuture(merged);
      for (int i = 0; i < partitionCount; i++) {
        int partition = i;
        int[] rows =
            IntStream.range(0, batch.rowCount())
                .filter(row -> Keys.selectPartition(keys, row, partitionCount) == partition)
                .toArray();
        if (rows.length > 0) {
          result =
              result.thenCombine(
                  producer.sendEncoded(
                      partition,
                      format.getName(),
                      encodeBatch(batch.selectRows(rows, rows.length))),
                  (_, part) -> {
                    for (int j = 0; j < rows.length; j++) {
                      merged.setRow(
                          rows[j],
                          part.getPartitionId(j),
                          part.getRecordNumber(j),
                          part.getRevision(j));
                    }
                    return merged;
                  });
        }
      }
      return result;
    }

    @Override
    public long getRetryCount() {
      return producer.getRetryCount();
    }

    @Override
    public void close() {
      producer.close();
    }
  }

  /** Has one request in flight. */
  private final class HttpConnection implements SiteConnection {
    private final String path;
    private final String authorization;
    private final int serverHint;
    private final String producerId = UUID.randomUUID().toString();
    private CompletableFuture<?> request = CompletableFuture.completedFuture(null);
    private long sequence;

    HttpConnection(String ingestor, int serverHint, String secret) {
      authorization = "Bearer " + secret;
      path = "/v1/ingestors/" + ingestor + "/records?receipts=true";
      this.serverHint = serverHint;
    }

    @Override
    public boolean isWritable() {
      return request.isDone();
    }

    @Override
    public CompletableFuture<Receipts> sendBatch(Batch batch) {
      Map<String, String> headers =
          Map.of(
              "Authorization",
              authorization,
              "Content-Type",
              format.getContentType(),
              "Penstock-Producer-Id",
              producerId,
              "Penstock-Sequence",
              Long.toString(++sequence));
      CompletableFuture<Receipts> result =
          CompletableFuture.supplyAsync(() -> postBatch(headers, encodeBatch(batch)), requests);
      request = result;
      return result;
    }

    private Receipts postBatch(Map<String, String> headers, byte[] body) {
      ClusterAccess.Response response;
      try {
        response = cluster.sendRequest(serverHint, "POST", path, headers, body);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      if (response.status() != 200) {
        throw new IllegalStateException(
            "status=%d, body=%s".formatted(response.status(), response.body()));
      }
      JsonNode items = response.body().path("receipts");
      ReceiptList receipts = ReceiptList.allocateRows(items.size());
      for (int row = 0; row < items.size(); row++) {
        RecordId id = RecordId.parseId(items.path(row).path("id").asString());
        receipts.setRow(
            row, id.partitionId(), id.recordNumber(), items.path(row).path("revision").asLong());
      }
      return receipts;
    }

    @Override
    public long getRetryCount() {
      return 0;
    }

    @Override
    public void close() {}
  }
}
