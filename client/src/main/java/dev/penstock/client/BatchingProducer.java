package dev.penstock.client;

import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.SchemaHashCache;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.FieldBinding;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.Formats;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The thread-safe face of a {@link ProducerSession}: validation, batching, encoding and the bound
 * on buffered bytes. Requests are handed to the session under this object's lock, in call order.
 *
 * <p>A schema change can make the producer resend rows that it has batched. Later requests to their
 * partition therefore wait for the answer, and later rows join one batch meanwhile.
 */
final class BatchingProducer implements Producer {
  private static final int ROW_BATCH_BYTES = 512 << 10;

  private static final int LAYOUT_TIMEOUT_SECONDS = 5;

  /** What waits to be sent to one partition. */
  private static final class Partition {
    final SubmissionQueue queue;

    /** Accepts rows until it is encoded, or another request follows it. */
    @Nullable RowBuffer rows;

    boolean areRowsQueued;

    Partition(Object lock) {
      queue = new SubmissionQueue(lock);
    }
  }

  private final ProducerSession session;
  private final ProducerOptions options;
  private final SchemaHashCache schemaHashes = new SchemaHashCache();

  private final Map<Long, CompletableFuture<Void>> outstanding = new ConcurrentHashMap<>(4);
  private final Map<Integer, Partition> partitionsByIndex = new HashMap<>(2);
  private final long initialPartitionId;

  /** Identifies the layout of {@link #partitionsByIndex}. */
  private long firstPartitionId;

  /** Completes when the queues of earlier layouts are empty. */
  private CompletableFuture<Void> formerQueues = CompletableFuture.allOf();

  private long requestCount;

  private boolean isSubmissionScheduled;
  private long bufferedBytes;

  BatchingProducer(ProducerSession session, ProducerOptions options) {
    this.session = session;
    this.options = options;
    initialPartitionId = session.getLayout().firstPartitionId();
    firstPartitionId = initialPartitionId;
    session.addEndListener(this::submitRows);
  }

  @Override
  public IngestorLayout getLayout() {
    Frame.Layout layout = session.getLayout();
    return new IngestorLayout(
        layout.schema(), layout.keyField(), layout.primaries().size(), layout.options());
  }

  @Override
  public String getClusterId() {
    return session.getLayout().clusterId();
  }

  @Override
  public RestoreHistory getRestoreHistory() {
    Frame.Layout layout = session.getLayout();
    return new RestoreHistory(layout.restoreGaps(), layout.timeNanos());
  }

  @Override
  public List<String> getLineage() {
    return session.getLayout().lineage();
  }

  @Override
  public @Nullable FieldBinding getBinding() {
    return session.getLayout().binding();
  }

  @Override
  public CompletableFuture<Receipt> send(Map<String, ?> record) {
    try {
      Frame.Layout layout = session.getLayout();
      List<@Nullable Object> row;
      try {
        row = RowBuffer.convertRecord(layout.schema(), record);
      } catch (PenstockException _) {
        return sendMismatchedRecord(record);
      }
      return addRow(layout, layout.schema(), record, row);
    } catch (PenstockException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<Receipts> sendBatch(Batch batch) {
    try {
      return submitInOrder(
          EncodedRequest.encodeBatch(session.getLayout(), batch, options.format(), 0));
    } catch (PenstockException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<Receipts> sendEncoded(
      int partitionIndex, String format, byte[] payload) {
    Frame.Layout layout = session.getLayout();
    // The caller may still select partitions by an earlier count.
    boolean isRepartitioned = layout.firstPartitionId() != initialPartitionId;
    Objects.checkIndex(
        partitionIndex, isRepartitioned ? Integer.MAX_VALUE : layout.primaries().size());
    Formats.getByName(format);
    EncodedRequest request =
        new EncodedRequest(
            layout.firstPartitionId(),
            partitionIndex,
            new int[0],
            null,
            format,
            payload,
            0,
            null,
            null);
    try {
      return submitInOrder(isRepartitioned ? dividePayload(request, layout) : List.of(request));
    } catch (PenstockException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public synchronized long getBufferedBytes() {
    return bufferedBytes;
  }

  @Override
  public long getRetryCount() {
    return session.getRetryCount();
  }

  @Override
  public synchronized CompletableFuture<Void> flush() {
    submitRows();
    return CompletableFuture.allOf(outstanding.values().toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void close() {
    session.close();
  }

  /** A payload that {@code layout} cannot decode may be for a schema that has changed. */
  private List<EncodedRequest> dividePayload(EncodedRequest request, Frame.Layout layout) {
    List<EncodedRequest> parts = request.divideRecords(layout);
    return parts.getFirst().source() == null && refreshLayout()
        ? request.divideRecords(session.getLayout())
        : parts;
  }

  /**
   * Sends a record that does not fit the known schema, which may have changed. If no server
   * confirms the schema, the partition answers with its own, to which the record is converted.
   */
  private CompletableFuture<Receipt> sendMismatchedRecord(Map<String, ?> record) {
    boolean isConfirmed = refreshLayout();
    Frame.Layout layout = session.getLayout();
    Schema schema =
        isConfirmed
            ? layout.schema()
            : RowBuffer.inferSchema(layout.schema(), layout.keyField(), record);
    return addRow(layout, schema, record, RowBuffer.convertRecord(schema, record));
  }

  /** Asks for the layout, and returns whether a current one has arrived. */
  private boolean refreshLayout() {
    CompletableFuture<Frame.Layout> received = session.refreshLayout();
    try {
      return !session.isOnIoThread()
          && received.get(LAYOUT_TIMEOUT_SECONDS, TimeUnit.SECONDS).current();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    } catch (ExecutionException | TimeoutException _) {
      return false;
    }
  }

  private synchronized CompletableFuture<Receipt> addRow(
      Frame.Layout layout, Schema schema, Map<String, ?> record, List<@Nullable Object> row) {
    long rowBytes = RowBuffer.estimateBytes(row);
    waitForCapacity(rowBytes);
    Partition partition =
        getPartition(
            selectPartition(schema, layout.keyField(), row, followLayout().primaries().size()));
    RowBuffer buffer = partition.rows;
    if (buffer == null
        || !buffer.getSchema().equals(schema)
        || buffer.getSizeBytes() + rowBytes > ROW_BATCH_BYTES) {
      closeRows(partition);
      buffer = new RowBuffer(schema);
      partition.rows = buffer;
      partition.areRowsQueued = false;
    }
    bufferedBytes += rowBytes;
    CompletableFuture<Receipt> outcome = new CompletableFuture<>();
    buffer.addRow(record, row, rowBytes, outcome);
    if (!isSubmissionScheduled) {
      isSubmissionScheduled = true;
      if (!session.schedule(
          TimeUnit.MICROSECONDS.toNanos(layout.batchIntervalMicros()), this::submitRows)) {
        submitRows();
      }
    }
    return outcome;
  }

  private static int selectPartition(
      Schema schema, String keyField, List<@Nullable Object> row, int partitionCount) {
    int field = schema.indexOf(keyField);
    ColumnBuilder keys = new ColumnBuilder(schema.getField(field).type(), 1);
    keys.appendValue(row.get(field));
    return Keys.selectPartition(keys.build(), 0, partitionCount);
  }

  /**
   * Returns the latest layout. The queues of a new partition count start after all earlier ones.
   */
  private Frame.Layout followLayout() {
    Frame.Layout layout = session.getLayout();
    if (layout.firstPartitionId() != firstPartitionId) {
      firstPartitionId = layout.firstPartitionId();
      List<Partition> former = List.copyOf(partitionsByIndex.values());
      partitionsByIndex.clear();
      for (Partition partition : former) {
        CompletableFuture<Void> emptied = new CompletableFuture<>();
        formerQueues = CompletableFuture.allOf(formerQueues, emptied);
        closeRows(partition);
        partition.queue.addSubmission(() -> {
          emptied.complete(null);
          return emptied;
        });
      }
    }
    return layout;
  }

  private Partition getPartition(int index) {
    return partitionsByIndex.computeIfAbsent(
        index,
        _ -> {
          Partition partition = new Partition(this);
          partition.queue.addSubmission(() -> formerQueues);
          return partition;
        });
  }

  private synchronized void submitRows() {
    isSubmissionScheduled = false;
    // A callback of a row that fails at once may add a partition.
    List.copyOf(partitionsByIndex.values()).forEach(this::queueRows);
  }

  /** Makes the next row of {@code partition} start a batch. */
  private void closeRows(Partition partition) {
    // A callback of a row that fails at once may add rows.
    while (partition.rows != null && !partition.areRowsQueued) {
      queueRows(partition);
    }
    partition.rows = null;
  }

  private void queueRows(Partition partition) {
    RowBuffer buffer = partition.rows;
    if (buffer == null || partition.areRowsQueued) {
      return;
    }
    partition.areRowsQueued = true;
    CompletableFuture<Void> finished = new CompletableFuture<>();
    var _ = track(finished, 0);
    partition.queue.addSubmission(() -> {
      if (buffer.equals(partition.rows)) {
        partition.rows = null;
      }
      sendRows(buffer, finished);
      return finished;
    });
  }

  /** Completes {@code finished} when every row has an outcome. */
  private void sendRows(RowBuffer buffer, CompletableFuture<Void> finished) {
    CompletableFuture<Void> outcome = CompletableFuture.allOf();
    for (EncodedRequest request : encodeRows(buffer)) {
      outcome =
          track(
              outcome.thenCompose(_ -> sendRowRequest(buffer, request)),
              request.getBufferedBytes());
    }
    releaseBytes(buffer.getSizeBytes());
    var _ = outcome.whenComplete((_, _) -> finished.complete(null));
  }

  /** The result completes normally when the rows of {@code request} have outcomes. */
  private CompletableFuture<Void> sendRowRequest(RowBuffer buffer, EncodedRequest request) {
    return session
        .submitRequest(request)
        .thenCompose(answers -> {
          CompletableFuture<Void> outcome = CompletableFuture.allOf();
          for (EncodedRequest.Answer answer : answers) {
            if (answer.failure() instanceof SchemaMismatchException mismatch) {
              outcome =
                  outcome.thenCompose(_ ->
                      resendRows(buffer.convertRows(answer.sourceRows(), mismatch.getSchema())));
            } else {
              buffer.completeRows(answer.sourceRows(), answer.accepted(), answer.failure());
            }
          }
          return outcome;
        });
  }

  private CompletableFuture<Void> resendRows(RowBuffer buffer) {
    CompletableFuture<Void> outcome = CompletableFuture.allOf();
    for (EncodedRequest request : encodeRows(buffer)) {
      outcome = outcome.thenCompose(_ -> sendRowRequest(buffer, request));
    }
    return outcome;
  }

  private List<EncodedRequest> encodeRows(RowBuffer buffer) {
    return EncodedRequest.encodeBatch(
        session.getLayout(),
        buffer.buildBatch(),
        options.format(),
        schemaHashes.getHash(buffer.getSchema()));
  }

  private synchronized CompletableFuture<Receipts> submitInOrder(List<EncodedRequest> requests) {
    long sizeBytes = 0;
    for (EncodedRequest request : requests) {
      sizeBytes += request.payload().length;
    }
    waitForCapacity(sizeBytes);
    Frame.Layout layout = followLayout();
    List<CompletableFuture<List<EncodedRequest.Answer>>> outcomes =
        new ArrayList<>(requests.size());
    for (EncodedRequest request : requests) {
      if (request.firstPartitionId() == layout.firstPartitionId()) {
        outcomes.add(queueRequest(request));
      } else {
        request.divideRecords(layout).forEach(part -> outcomes.add(queueRequest(part)));
      }
    }
    return EncodedRequest.joinAnswers(outcomes).thenCompose(BatchingProducer::collectReceipts);
  }

  private CompletableFuture<List<EncodedRequest.Answer>> queueRequest(EncodedRequest request) {
    CompletableFuture<List<EncodedRequest.Answer>> outcome = new CompletableFuture<>();
    var _ = track(outcome, request.getBufferedBytes());
    Partition partition = getPartition(request.partitionIndex());
    closeRows(partition);
    partition.queue.addSubmission(() -> {
      var _ = session.submitRequest(request).thenAccept(outcome::complete);
      return CompletableFuture.allOf();
    });
    return outcome;
  }

  private static CompletableFuture<Receipts> collectReceipts(List<EncodedRequest.Answer> answers) {
    List<Frame.Accepted> parts = new ArrayList<>(answers.size());
    List<int[]> sourceRows = new ArrayList<>(answers.size());
    for (EncodedRequest.Answer answer : answers) {
      if (answer.failure() != null) {
        return CompletableFuture.failedFuture(answer.failure());
      }
      parts.add(Objects.requireNonNull(answer.accepted()));
      sourceRows.add(answer.sourceRows());
    }
    return CompletableFuture.completedFuture(new BatchReceipts(parts, sourceRows));
  }

  /**
   * Counts {@code sizeBytes} as buffered, and delays flushes, until {@code outcome} completes. The
   * result completes after that.
   */
  private CompletableFuture<Void> track(CompletableFuture<?> outcome, long sizeBytes) {
    bufferedBytes += sizeBytes;
    CompletableFuture<Void> released = new CompletableFuture<>();
    long requestNumber = requestCount++;
    outstanding.put(requestNumber, released);
    var _ =
        outcome.whenComplete((_, _) -> {
          releaseBytes(sizeBytes);
          outstanding.remove(requestNumber);
          released.complete(null);
        });
    return released;
  }

  private synchronized void releaseBytes(long sizeBytes) {
    bufferedBytes -= sizeBytes;
    notifyAll();
  }

  private synchronized void waitForCapacity(long sizeBytes) {
    while (bufferedBytes > 0 && bufferedBytes + sizeBytes > options.maxBufferedBytes()) {
      submitRows();
      try {
        if (session.isOnIoThread()) {
          throw createBufferFullException();
        }
        if (bufferedBytes > 0) {
          wait();
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw createBufferFullException();
      }
    }
  }

  private PenstockException createBufferFullException() {
    return new PenstockException(
        PenstockException.Code.BUFFER_FULL,
        "The buffer is full: maxBufferedBytes=" + options.maxBufferedBytes());
  }
}
