package dev.penstock.connectors.http;

import dev.penstock.connectors.budget.ConnectionQuota;
import dev.penstock.connectors.delivery.Bisector;
import dev.penstock.connectors.delivery.Chunk;
import dev.penstock.connectors.delivery.DeliveryQueue;
import dev.penstock.connectors.delivery.RequestSizer;
import dev.penstock.connectors.delivery.StreamSink;
import dev.penstock.connectors.delivery.StreamSink.Credentials;
import dev.penstock.core.format.Formats;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One queue with one request in flight. Every request is a prefix of the queue, so a retry, or a
 * request that the sink handles after its timeout, can only repeat records and never reorder them.
 * A request that is rejected as invalid is bisected. Nothing is encoded until the connection is
 * established. Confined to the sink's I/O thread.
 */
final class HttpLane implements HttpConnection.Listener {
  /** A connection that was opened ahead of its first request would block a serial server. */
  private static final long MAX_UNUSED_MILLIS = 1_000;

  /** A firewall may drop a connection that is idle for longer, without telling us. */
  private static final long MAX_IDLE_MILLIS = 50_000;

  /**
   * A connection whose requests keep failing is replaced at this age, by one to the next address.
   */
  private static final long MAX_FAILING_AGE_MILLIS = 2_000;

  /**
   * The pages with which nginx, Apache and Go refuse a connection's TLS, whatever its records are.
   * They match from the start of the body, because a rejection can quote a record's text.
   */
  private static final Pattern CONNECTION_REFUSAL =
      Pattern.compile(
          "<html>\\s*<head><title>400 (The SSL certificate error|No required SSL certificate was sent|The plain HTTP request was sent to HTTPS port)</title>"
              + "|<!DOCTYPE (?s:.*)Reason: You're speaking plain HTTP to an SSL-enabled server port\\.<br />"
              + "|Client sent an HTTP request to an HTTPS server");

  private static final Pattern HTML_PAGE = Pattern.compile("(?i)\\s*<(!DOCTYPE html|html)");
  private static final long LEASE_CHECK_INTERVAL_MILLIS = 100;

  private record Request(
      HttpConnection connection, Chunk chunk, int bodyBytes, Credentials credentials) {}

  private final HttpSink sink;
  private final ConnectionQuota quota;
  private final DeliveryQueue queue = new DeliveryQueue();
  private RequestSizer sizer = new RequestSizer();
  private final Bisector bisector = new Bisector();
  private @Nullable HttpConnection connection;
  private @Nullable Request request;
  private @Nullable Future<?> checkTimer;
  private @Nullable Future<?> leaseTimer;
  private @Nullable String error;
  private boolean isConnectionUsed;

  /**
   * The HTML page of a 400 that would have made a dead letter. While it is set, {@code OPTIONS}
   * replaces each request: a proxy that refuses the connection answers that with the same page.
   */
  private @Nullable String suspectPage;

  /** Whether the last request was an {@code OPTIONS} that got another answer. */
  private boolean hasPassedProbe;

  /** When the current request was sent, or else when the connection became idle. */
  private long activityNanos;

  private int timeoutCount;

  HttpLane(HttpSink sink) {
    this.sink = sink;
    quota = sink.createQuota();
  }

  DeliveryQueue getQueue() {
    return queue;
  }

  ConnectionQuota getQuota() {
    return quota;
  }

  boolean isBusy() {
    return request != null || quota.getBackoff().isDelaying();
  }

  @Nullable String getError() {
    return error;
  }

  void copyLimits(HttpLane other) {
    sizer.copyFrom(other.sizer);
  }

  void resetLimits() {
    sizer = new RequestSizer();
    hasPassedProbe = false;
    quota.getBackoff().reset();
  }

  void connectAhead(Credentials credentials) {
    if (connection == null && queue.isEmpty() && quota.hasSpareConnections(1)) {
      openConnection(credentials);
    }
  }

  boolean hasPendingConnection() {
    return connection != null && !connection.isConnected();
  }

  void sendNext(Credentials credentials) {
    while (!isBusy() && queue.hasPermittedRows() && !sink.isPaused()) {
      if (connection == null || !connection.isReusable(credentials.tls())) {
        openConnection(credentials);
        return;
      }
      if (!connection.isConnected()) {
        return;
      }
      int maxBytes = sink.getSettings().maxRequestBytes();
      Chunk chunk =
          queue.takeChunk(quota, bisector.getRowLimit(), Math.min(maxBytes, sizer.getLimitBytes()));
      if (chunk == null) {
        setError(ConnectionQuota.WAITING_STATUS);
        return;
      }
      sendChunk(connection, chunk, maxBytes, credentials);
    }
    if (request == null && (!queue.hasPermittedRows() || sink.isPaused()) && connection == null) {
      quota.releaseConnection();
    }
    if (request == null && !queue.hasPermittedRows()) {
      quota.releaseBuffer();
    }
    if (request == null && queue.isEmpty()) {
      setError(null);
    }
  }

  void close() {
    closeConnection();
    quota.getBackoff().reset();
    queue.clear();
    request = null;
  }

  @Override
  public void handleConnected() {
    sink.dispatchLater();
  }

  @Override
  public void handleWritten() {
    quota.releaseBuffer();
  }

  @Override
  public void handleResponse(int status, String body, @Nullable String retryAfter) {
    Request answered = Objects.requireNonNull(request);
    long latencyNanos = System.nanoTime() - activityNanos;
    request = null;
    activityNanos += latencyNanos;
    timeoutCount = 0;
    if (connection == null
        || !connection.isReusable(answered.credentials.tls())
        || quota.isTurnOver()) {
      closeConnection();
    }
    Chunk chunk = answered.chunk;
    boolean mayReject = hasPassedProbe;
    hasPassedProbe = false;
    if (suspectPage != null) {
      handleProbeResponse(answered, status, body);
    } else if (status == 400 && !mayReject && needsProbe(chunk, body)) {
      suspectPage = body;
      queue.restoreChunk(chunk);
    } else if (status / 100 == 2) {
      boolean full = chunk.isFull() && !bisector.isLimiting(chunk.getRowCount());
      sink.recordResponse(latencyNanos, answered.bodyBytes, full);
      sizer.recordSuccess(chunk.getEstimatedBytes());
      bisector.recordSuccess(chunk.getRowCount());
      markHealthy();
      chunk.acknowledge();
    } else {
      handleErrorStatus(
          answered, status, body, retryAfter, TimeUnit.NANOSECONDS.toMillis(latencyNanos));
    }
    sink.dispatch();
  }

  private static boolean needsProbe(Chunk chunk, String body) {
    return chunk.getRowCount() == 1
        && chunk.isolatesRejected()
        && HTML_PAGE.matcher(body).lookingAt()
        && !CONNECTION_REFUSAL.matcher(body).lookingAt();
  }

  private void handleProbeResponse(Request answered, int status, String body) {
    if (status == 400 && body.equals(suspectPage)) {
      closeConnection();
      retryLater(
          answered.chunk,
          "HTTP 400 for %s, and for an OPTIONS request without records: %s"
              .formatted(
                  answered.chunk.describeRecords(),
                  StreamSink.quoteAnswer(body, answered.credentials)));
    } else {
      suspectPage = null;
      hasPassedProbe = true;
      queue.restoreChunk(answered.chunk);
    }
  }

  @Override
  public void handleClose(String cause) {
    failConnection(cause);
  }

  private void sendChunk(
      HttpConnection target, Chunk chunk, int maxBytes, Credentials credentials) {
    ByteBuffer body;
    try {
      body = suspectPage == null ? chunk.encodeBody() : ByteBuffer.allocate(0);
    } catch (RuntimeException e) {
      quota.releaseBuffer();
      handleRejection(
          chunk, "Cannot encode %s: %s".formatted(chunk.describeRecords(), e.getMessage()));
      return;
    }
    if (body.remaining() > maxBytes && chunk.getRowCount() > 1) {
      quota.releaseBuffer();
      queue.restoreChunk(chunk);
      bisector.restartAt(chunk.getRowCount() / 2);
      return;
    }
    request = new Request(target, chunk, body.remaining(), credentials);
    if (chunk.getFormat().equals("influx")) {
      scheduleLeaseCheck();
    }
    activityNanos = System.nanoTime();
    isConnectionUsed = true;
    String contentType = Formats.getByName(chunk.getFormat()).getContentType();
    try {
      target.sendRequest(
          sink.formatHead(
              suspectPage == null ? "POST" : "OPTIONS",
              contentType,
              body.remaining(),
              chunk.getHeaders(),
              credentials),
          body);
    } catch (OutOfMemoryError e) {
      failConnection("Cannot allocate the request: " + e.getMessage());
    }
  }

  private void handleErrorStatus(
      Request answered, int status, String body, @Nullable String retryAfter, long latencyMillis) {
    Chunk chunk = answered.chunk;
    String cause =
        "HTTP %d for %s: %s"
            .formatted(
                status,
                chunk.describeRecords(),
                StreamSink.quoteAnswer(body, answered.credentials));
    // With Retry-After, a 413 is temporary (RFC 9110, section 15.5.14).
    boolean isTooLarge = status == 413 && retryAfter == null;
    if (isTooLarge && chunk.getRowCount() > 1) {
      sizer.recordTooLarge(chunk.getEstimatedBytes());
    }
    if (isTooLarge
        || (status == 400 && !CONNECTION_REFUSAL.matcher(body).lookingAt())
        || status == 422) {
      handleRejection(chunk, cause);
      return;
    }
    long pauseMillis =
        retryAfter == null ? 0 : RetryAfter.parseDelayMillis(retryAfter, Instant.now());
    // Smaller requests only make a limit on the request rate worse.
    if (status == 413 || (status != 429 && pauseMillis == 0)) {
      sizer.recordFailure(chunk.getEstimatedBytes(), latencyMillis);
    }
    if (quota.getBackoff().isFailing()) {
      answered.connection.reportFailure();
      if (answered.connection.getAgeMillis() >= MAX_FAILING_AGE_MILLIS) {
        closeConnection();
      }
    }
    if (pauseMillis > 0) {
      sink.pauseRequests(pauseMillis);
      cause += " (Retry-After: waiting %d s)".formatted(Math.ceilDiv(pauseMillis, 1000));
    }
    retryLater(chunk, cause);
  }

  private void handleRejection(Chunk chunk, String cause) {
    if (!bisector.recordRejection(chunk.getRowCount())) {
      queue.restoreChunk(chunk);
      setError(cause);
    } else if (chunk.isolatesRejected()) {
      markHealthy();
      chunk.reject(cause);
    } else {
      retryLater(chunk, cause);
    }
  }

  private void failConnection(String cause) {
    Request failed = request;
    boolean wasUsed = isConnectionUsed;
    request = null;
    if (failed != null && suspectPage != null) {
      // A sink may drop every OPTIONS request.
      suspectPage = null;
      hasPassedProbe = true;
    }
    if (connection != null && (failed != null || !wasUsed)) {
      connection.reportFailure();
    }
    closeConnection();
    if (failed != null) {
      sizer.recordFailure(
          failed.chunk.getEstimatedBytes(),
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - activityNanos));
      retryLater(
          failed.chunk, "No response for %s: %s".formatted(failed.chunk.describeRecords(), cause));
    } else if (wasUsed || queue.isEmpty() || isBusy()) {
      sink.dispatchLater();
    } else {
      startBackoff("No response for %s: %s".formatted(queue.describeFirstRecord(), cause));
    }
  }

  private void retryLater(Chunk chunk, String cause) {
    queue.restoreChunk(chunk);
    startBackoff(cause);
  }

  private void startBackoff(String cause) {
    setError(cause);
    sink.startBackoff(quota.getBackoff());
    if (quota.getBackoff().isFailing()) {
      sink.narrowIfAllFail();
    }
  }

  private void openConnection(Credentials credentials) {
    if (connection != null) {
      closeConnection();
    }
    if (!quota.acquireConnection()) {
      setError(error == null ? ConnectionQuota.WAITING_STATUS : error);
      return;
    }
    connection = HttpConnection.open(sink.getLoop(), sink.getTarget(), credentials.tls(), this);
    activityNanos = System.nanoTime();
    scheduleCheck();
  }

  private void scheduleCheck() {
    checkTimer = sink.schedule(sink.getSettings().getCheckIntervalMillis(), this::checkConnection);
  }

  private void scheduleLeaseCheck() {
    if (leaseTimer == null) {
      leaseTimer = sink.schedule(LEASE_CHECK_INTERVAL_MILLIS, this::checkLease);
    }
  }

  /**
   * InfluxDB keeps the last write of a point, so a request that waits in the socket of a server
   * that is cut off must not outlast the lease.
   */
  private void checkLease() {
    leaseTimer = null;
    if (request != null && request.chunk.isPermitted()) {
      scheduleLeaseCheck();
    } else if (request != null) {
      failConnection("the emitter's lease has ended");
    }
  }

  /** Ends a request that has timed out, and a connection that is not needed. */
  private void checkConnection() {
    scheduleCheck();
    long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - activityNanos);
    if (request == null) {
      long maxMillis = isConnectionUsed || !queue.isEmpty() ? MAX_IDLE_MILLIS : MAX_UNUSED_MILLIS;
      if (waitedMillis >= maxMillis || (isConnectionUsed && quota.isTurnOver())) {
        closeConnection();
        sink.dispatch();
      }
    } else if (sink.getSettings().isExpired(waitedMillis, timeoutCount, quota)) {
      timeoutCount++;
      failConnection("timed out after %d ms".formatted(waitedMillis));
    } else if (waitedMillis >= StreamSink.SLOW_ANSWER_MILLIS) {
      setError("Waiting for the response to " + request.chunk.describeRecords());
    }
  }

  private void markHealthy() {
    quota.getBackoff().reset();
    setError(null);
  }

  private void setError(@Nullable String cause) {
    if (!Objects.equals(error, cause)) {
      error = cause;
      sink.publishError();
    }
  }

  private void closeConnection() {
    if (connection != null) {
      connection.close();
      connection = null;
      Objects.requireNonNull(checkTimer).cancel(false);
    }
    isConnectionUsed = false;
    quota.releaseConnection();
  }
}
