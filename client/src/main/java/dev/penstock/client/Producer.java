package dev.penstock.client;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.FieldBinding;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends records to one ingestor, exactly once and in call order for each key. Thread-safe.
 *
 * <p>Failovers and backpressure are retried without a time limit. A future fails only with a {@link
 * PenstockException}. Futures complete on an I/O thread, so their callbacks must not block. The
 * send methods block while {@link ProducerOptions#maxBufferedBytes} are unacknowledged.
 */
public interface Producer extends AutoCloseable {
  /** Returns the ingestor's latest known layout. */
  IngestorLayout getLayout();

  /** Returns the cluster's unique id, or an empty string if the server is older than 0.3.0. */
  String getClusterId();

  /** Returns the restores in the cluster's ancestry, as of the latest layout. */
  RestoreHistory getRestoreHistory();

  /**
   * Returns the name of the ingestor's current period between renames, and then those of the
   * periods that it continues, nearest first. An id that no rename has involved is its own only
   * period. The list is empty if the server is older than 0.5.0.
   */
  List<String> getLineage();

  /** Returns the value to which the token limits the records, or null if it is no site token. */
  @Nullable FieldBinding getBinding();

  /**
   * Queues one record, to be batched with others for the interval that the server advertises.
   * Values are String, Boolean, Number, Instant (or Long nanoseconds) and byte[].
   */
  CompletableFuture<Receipt> send(Map<String, ?> record);

  /**
   * Splits {@code batch} by partition, encodes it on the calling thread and sends it. Small parts
   * are merged while their partition has several unanswered requests.
   */
  CompletableFuture<Receipts> sendBatch(Batch batch);

  /**
   * Sends encoded records at once. The array must not be modified until the future completes.
   *
   * @param partitionIndex what {@code Keys.selectPartition} returns for every key in the payload.
   *     Once the ingestor's partition count has changed, the producer decodes and divides each
   *     payload itself
   * @param format {@code json} (one object per line), {@code csv} (with a header) or {@code binary}
   */
  CompletableFuture<Receipts> sendEncoded(int partitionIndex, String format, byte[] payload);

  /** Returns the size of the unacknowledged records. */
  long getBufferedBytes();

  /** Returns how many times a connection was lost or a request was refused and sent again. */
  long getRetryCount();

  /** Sends queued records now. The future completes when all earlier sends have an outcome. */
  CompletableFuture<Void> flush();

  /** Closes the connections and fails unacknowledged sends. Call {@link #flush} first. */
  @Override
  void close();
}
