package dev.penstock.connectors.budget;

import dev.penstock.connectors.delivery.Chunk;
import dev.penstock.connectors.delivery.DeliveryQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What one connection of a sink holds of the {@link ConnectorBudget}. After a refusal the quota
 * waits in line, and calls its listener when the call would succeed. Not thread-safe.
 */
public final class ConnectionQuota {
  public static final String WAITING_STATUS =
      "Waiting for a connection or a request buffer: the pipeline uses its whole share of this server's";

  /**
   * A connection may always encode this much, so stalled sinks only make others' requests smaller.
   */
  private static final int UNCHARGED_BYTES = 32 << 10;

  /** A connection is kept for this long although others wait, which bounds the reconnections. */
  private static final long MIN_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final FairSemaphore connections;
  private final FairSemaphore bufferBytes;
  private final Backoff backoff;
  private final Runnable onGranted;
  private FairSemaphore.@Nullable Permit connection;
  private FairSemaphore.@Nullable Permit buffer;
  private long connectNanos;

  ConnectionQuota(
      FairSemaphore connections, FairSemaphore bufferBytes, Backoff backoff, Runnable onGranted) {
    this.connections = connections;
    this.bufferBytes = bufferBytes;
    this.backoff = backoff;
    this.onGranted = onGranted;
  }

  public Backoff getBackoff() {
    return backoff;
  }

  /** Returns whether the pipeline may open {@code count} connections that it could do without. */
  public boolean hasSpareConnections(int count) {
    return connections.getSpareAmount(backoff.getAccount()) >= count;
  }

  /** Returns whether the caller may connect now. */
  public boolean acquireConnection() {
    if (connection == null) {
      connection = connections.acquire(backoff.getAccount(), 1, onGranted);
    }
    connectNanos = System.nanoTime();
    return connection.isGranted();
  }

  /**
   * Removes the next request from {@code queue}, cut to the memory that the pipeline may use, and
   * charges it until {@link #releaseBuffer}. Returns null if a large first row has to wait.
   */
  public @Nullable Chunk takeChunk(DeliveryQueue queue, int maxRowCount, long maxBytes) {
    long spareBytes = Math.max(UNCHARGED_BYTES, bufferBytes.getSpareAmount(backoff.getAccount()));
    return chargeChunk(queue, queue.takeChunk(maxRowCount, Math.min(maxBytes, spareBytes)));
  }

  /** Returns whether the connection should be closed between two requests, for another sink. */
  public boolean isTurnOver() {
    return connection != null
        && System.nanoTime() - connectNanos > MIN_TURN_NANOS
        && (connection.hasWaitingSibling() || connection.blocksSmallerUser());
  }

  /** Returns whether a stalled request should be aborted, because a smaller user waits. */
  public boolean blocksSmallerUser() {
    return (connection != null && connection.blocksSmallerUser())
        || (buffer != null && buffer.blocksSmallerUser());
  }

  public void releaseBuffer() {
    if (buffer != null) {
      buffer.release();
      buffer = null;
    }
  }

  /** Releases the connection and its buffer, or stops waiting for them. */
  public void releaseConnection() {
    releaseBuffer();
    if (connection != null) {
      connection.release();
      connection = null;
    }
  }

  private @Nullable Chunk chargeChunk(DeliveryQueue queue, Chunk chunk) {
    long sizeBytes = chunk.getEstimatedBytes();
    if (sizeBytes <= UNCHARGED_BYTES) {
      releaseBuffer();
      return chunk;
    }
    if (buffer == null) {
      buffer = bufferBytes.acquire(backoff.getAccount(), sizeBytes, onGranted);
    }
    if (buffer.isGranted()) {
      return chunk;
    }
    queue.restoreChunk(chunk);
    return null;
  }
}
