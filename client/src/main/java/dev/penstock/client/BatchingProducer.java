package dev.penstock.client;

import dev.penstock.client.protocol.Frame;
import dev.penstock.core.data.Batch;
import dev.penstock.core.format.Formats;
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
 */
final class BatchingProducer implements Producer {
  private static final int ROW_BATCH_BYTES = 512 << 10;
  private static final int REQUEST_OVERHEAD_BYTES = 256;
  private static final int LAYOUT_TIMEOUT_SECONDS = 5;

  private final ProducerSession session;
  private final ProducerOptions options;
  private final Frame.Layout firstLayout;

  private final Map<Long, CompletableFuture<Void>> outstanding = new ConcurrentHashMap<>(4);
  private long requestCount;

  private @Nullable RowBuffer rows;
  private long bufferedBytes;

  BatchingProducer(ProducerSession session, ProducerOptions options) {
    this.session = session;
    this.options = options;
    firstLayout = session.getLayout();
    session.addEndListener(this::submitRows);
  }

  @Override
  public IngestorLayout getLayout() {
    Frame.Layout layout = session.getLayout();
    return new IngestorLayout(layout.schema(), layout.keyField(), layout.primaries().size());
  }

  @Override
  public CompletableFuture<Receipt> send(Map<String, ?> record) {
    try {
      Frame.Layout layout = session.getLayout();
      List<@Nullable Object> row;
      try {
        row = RowBuffer.convertRecord(layout.schema(), record);
      } catch (PenstockException _) {
        layout = refreshLayout();
        row = RowBuffer.convertRecord(layout.schema(), record);
      }
      return addRow(layout, row);
    } catch (PenstockException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<Receipts> sendBatch(Batch batch) {
    try {
      List<EncodedRequest> requests =
          EncodedRequest.encodeBatch(batch, session.getLayout(), options.format());
      submitInOrder(requests);
      return BatchReceipts.combineOutcomes(requests);
    } catch (PenstockException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<Receipts> sendEncoded(
      int partitionIndex, String format, byte[] payload) {
    if (session.getLayout().firstPartitionId() == firstLayout.firstPartitionId()) {
      return sendEncoded(partitionIndex, firstLayout.primaries().size(), format, payload);
    }
    Objects.checkIndex(partitionIndex, Integer.MAX_VALUE);
    return submitEncoded(partitionIndex, 0, format, payload);
  }

  @Override
  public CompletableFuture<Receipts> sendEncoded(
      int partitionIndex, int partitionCount, String format, byte[] payload) {
    Objects.checkIndex(partitionIndex, partitionCount);
    return submitEncoded(partitionIndex, partitionCount, format, payload);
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

  private CompletableFuture<Receipts> submitEncoded(
      int partitionIndex, int partitionCount, String format, byte[] payload) {
    Formats.getByName(format);
    EncodedRequest request =
        new EncodedRequest(
            partitionIndex, partitionCount, new int[0], format, payload, new CompletableFuture<>());
    try {
      submitInOrder(List.of(request));
      return request.outcome().copy();
    } catch (PenstockException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** The schema may have changed since the layout was received. */
  private Frame.Layout refreshLayout() {
    if (!session.isOnIoThread()) {
      try {
        session.refreshLayout().get(LAYOUT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      } catch (ExecutionException | TimeoutException _) {
        // The known layout decides.
      }
    }
    return session.getLayout();
  }

  private synchronized CompletableFuture<Receipt> addRow(
      Frame.Layout layout, List<@Nullable Object> row) {
    long rowBytes = RowBuffer.estimateBytes(row);
    waitForCapacity(rowBytes);
    if (rows != null
        && (!rows.getSchema().equals(layout.schema())
            || rows.getSizeBytes() + rowBytes > ROW_BATCH_BYTES)) {
      submitRows();
    }
    boolean first = rows == null;
    RowBuffer buffer = rows == null ? new RowBuffer(layout.schema()) : rows;
    rows = buffer;
    bufferedBytes += rowBytes;
    CompletableFuture<Receipt> outcome = buffer.addRow(row, rowBytes);
    if (first
        && !session.schedule(
            TimeUnit.MICROSECONDS.toNanos(layout.batchIntervalMicros()), this::submitRows)) {
      submitRows();
    }
    return outcome;
  }

  private synchronized void submitRows() {
    RowBuffer buffer = rows;
    if (buffer == null) {
      return;
    }
    rows = null;
    for (EncodedRequest request :
        EncodedRequest.encodeBatch(buffer.buildBatch(), session.getLayout(), options.format())) {
      int[] sourceRows = request.sourceRows();
      submitRequest(request);
      track(
          request
              .outcome()
              .whenComplete(
                  (receipts, failure) -> buffer.completeRows(sourceRows, receipts, failure)),
          request);
    }
    releaseBytes(buffer.getSizeBytes());
  }

  private synchronized void submitInOrder(List<EncodedRequest> requests) {
    long sizeBytes = 0;
    for (EncodedRequest request : requests) {
      sizeBytes += request.payload().length;
    }
    waitForCapacity(sizeBytes);
    submitRows();
    for (EncodedRequest request : requests) {
      submitRequest(request);
      track(request.outcome(), request);
    }
  }

  private void submitRequest(EncodedRequest request) {
    if (request.payload().length <= Frame.MAX_PAYLOAD_BYTES) {
      session.submitRequest(request);
    } else {
      request
          .outcome()
          .completeExceptionally(
              new PenstockException(
                  PenstockException.Code.INVALID_RECORDS,
                  "Payload too large: sizeBytes=%d, maxBytes=%d"
                      .formatted(request.payload().length, Frame.MAX_PAYLOAD_BYTES)));
    }
  }

  /** Counts {@code request} as buffered, and includes it in flushes, until it has an outcome. */
  private void track(CompletableFuture<?> outcome, EncodedRequest request) {
    long sizeBytes = (long) request.payload().length + REQUEST_OVERHEAD_BYTES;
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
