package dev.penstock.connectors.budget;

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
  private final RetryScheduler backoff;
  private final Runnable onGranted;
  private FairSemaphore.@Nullable Permit connection;
  private FairSemaphore.@Nullable Permit buffer;
  private long connectNanos;

  ConnectionQuota(
      FairSemaphore connections,
      FairSemaphore bufferBytes,
      RetryScheduler backoff,
      Runnable onGranted) {
    this.connections = connections;
    this.bufferBytes = bufferBytes;
    this.backoff = backoff;
    this.onGranted = onGranted;
  }

  public RetryScheduler getBackoff() {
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

  /** Returns the largest buffer that the pipeline's share allows now. */
  public long getAvailableBufferBytes() {
    return bufferBytes.getAvailableAmount(backoff.getAccount());
  }

  /** Returns the size to which the next request should be cut. */
  public long getSpareBufferBytes() {
    return Math.max(UNCHARGED_BYTES, bufferBytes.getSpareAmount(backoff.getAccount()));
  }

  /**
   * Returns whether the caller may encode {@code sizeBytes} now, which is charged until {@link
   * #releaseBuffer}.
   */
  public boolean acquireBuffer(long sizeBytes) {
    if (sizeBytes <= UNCHARGED_BYTES) {
      releaseBuffer();
      return true;
    }
    if (buffer == null) {
      buffer = bufferBytes.acquire(backoff.getAccount(), sizeBytes, onGranted);
    }
    return buffer.isGranted();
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

  /** Returns whether another sink of the buffer's account waits for one. */
  public boolean blocksSiblingBuffer() {
    return buffer != null && buffer.hasWaitingSibling();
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
}
