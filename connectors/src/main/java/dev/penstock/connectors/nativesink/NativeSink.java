package dev.penstock.connectors.nativesink;

import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.FrameHandler;
import dev.penstock.client.protocol.Transport;
import dev.penstock.client.sink.SinkSession;
import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SinkType;
import dev.penstock.connectors.budget.ConnectionQuota;
import dev.penstock.connectors.delivery.Bisector;
import dev.penstock.connectors.delivery.Chunk;
import dev.penstock.connectors.delivery.PeerAddress;
import dev.penstock.connectors.delivery.RequestSizer;
import dev.penstock.connectors.delivery.StreamSettings;
import dev.penstock.connectors.delivery.StreamSink;
import io.netty.channel.ChannelHandlerContext;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Delivers over one pipelined connection. When it ends, everything unacknowledged is sent again in
 * order on the next. After a rejection, deliveries are sent one at a time and bisected, so a record
 * becomes a dead letter only if nothing else was in flight. Confined to the sink's I/O thread.
 */
final class NativeSink extends StreamSink {
  private static final int MAX_ANSWER_BYTES = 128 << 10;

  private final InetSocketAddress address;
  private final ConnectionQuota quota;
  private final RequestSizer sizer = new RequestSizer();
  private final Bisector bisector = new Bisector();
  private final ArrayDeque<Chunk> inFlight = new ArrayDeque<>();
  private @Nullable Connection connection;

  private boolean checkScheduled;
  private volatile boolean isSessionDeferred;

  /** Whether a connection has failed since the last acknowledgement. */
  private boolean hasFailed;

  private int timeoutCount;
  private long lastProgressNanos;

  NativeSink(String nodeId, InetSocketAddress address, SinkType.Context context) {
    super(nodeId, context);
    quota = createQuota();
    this.address = address;
  }

  static StreamSettings readSettings(PropertyReader sink) {
    return StreamSettings.read(sink, sink.readBoolean("tls"), Map.of());
  }

  @Override
  public void setSessionDeferred(boolean isDeferred) {
    if (isSessionDeferred != isDeferred) {
      isSessionDeferred = isDeferred;
      dispatchLater();
    }
  }

  @Override
  protected StreamSettings applySettings(JsonNode sink) {
    quota.getBackoff().reset();
    return readSettings(PropertyReader.of(sink));
  }

  @Override
  protected void sendQueued(Credentials credentials) {
    // Only the handshake uses the trust store and the token, so new ones need a new connection.
    if (connection != null && !connection.credentials.equals(credentials)) {
      if (!inFlight.isEmpty()) {
        return;
      }
      closeChannels();
    }
    if (connection != null) {
      connection.sendHelloIfDue();
    }
    if (getQueue().isEmpty() && inFlight.isEmpty()) {
      setError(null);
      quota.releaseBuffer();
      if (connection == null) {
        quota.releaseConnection();
      }
    } else if (connection != null) {
      connection.sendChunks();
    } else if (!quota.getBackoff().isDelaying()) {
      openConnection(credentials);
    }
  }

  @Override
  protected void connectAhead(Credentials credentials) {
    if (connection == null && getQueue().isEmpty() && quota.hasSpareConnections(1)) {
      openConnection(credentials);
    }
  }

  @Override
  protected boolean hasPendingConnection() {
    return connection != null && !connection.ready;
  }

  @Override
  protected void closeChannels() {
    Connection closing = connection;
    connection = null;
    inFlight.clear();
    quota.releaseConnection();
    quota.getBackoff().reset();
    if (closing != null) {
      closing.closeConnection("Closed");
    }
  }

  private void openConnection(Credentials credentials) {
    if (!quota.acquireConnection()) {
      setError(Objects.requireNonNullElse(getError(), ConnectionQuota.WAITING_STATUS));
      return;
    }
    lastProgressNanos = System.nanoTime();
    connection = new Connection(credentials);
    Transport.connect(
        getLoop(), address, credentials.tls(), connection::closeConnection, connection);
    scheduleCheck();
  }

  private void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      var _ = schedule(getSettings().getCheckIntervalMillis(), this::checkProgress);
    }
  }

  private void checkProgress() {
    checkScheduled = false;
    if (connection == null) {
      return;
    }
    scheduleCheck();
    long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastProgressNanos);
    if (connection.ready) {
      connection.isDraining = quota.isTurnOver() || connection.peer.checkStale();
    }
    if (connection.ready && inFlight.isEmpty()) {
      connection.closeIfDrained();
    } else if (getSettings().isExpired(waitedMillis, timeoutCount, quota)) {
      timeoutCount++;
      connection.closeConnection("timed out after %d ms".formatted(waitedMillis));
    } else if (waitedMillis >= SLOW_ANSWER_MILLIS) {
      setError("Waiting for the acknowledgement of " + describePending());
    }
  }

  private String describePending() {
    return inFlight.isEmpty() ? "the connection" : inFlight.getFirst().describeRecords();
  }

  private void retryLater(String cause) {
    connection = null;
    quota.releaseConnection();
    if (inFlight.isEmpty() && getQueue().isEmpty()) {
      setError(null);
      return;
    }
    setError("No acknowledgement of %s: %s".formatted(describePending(), cause));
    if (!inFlight.isEmpty()) {
      sizer.recordFailure(
          inFlight.getFirst().getEstimatedBytes(),
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastProgressNanos));
    }
    hasFailed = true;
    restoreInFlight();
    startBackoff(quota.getBackoff());
  }

  /** Handles the end of a connection on which one of the deliveries in flight was invalid. */
  private void handleRejection(String detail) {
    boolean isIsolated =
        bisector.recordRejection(inFlight.stream().mapToInt(Chunk::getRowCount).sum());
    if (isIsolated && !inFlight.getFirst().isolatesRejected()) {
      retryLater(detail);
      return;
    }
    String cause = "Rejection of %s: %s".formatted(describePending(), detail);
    connection = null;
    quota.releaseConnection();
    quota.getBackoff().reset();
    setError(isIsolated ? null : cause);
    if (isIsolated) {
      inFlight.removeFirst().reject(cause);
    }
    restoreInFlight();
    dispatchLater();
  }

  private void restoreInFlight() {
    while (!inFlight.isEmpty()) {
      getQueue().restoreChunk(inFlight.removeLast());
    }
  }

  /** One TCP connection. */
  private final class Connection extends FrameHandler {
    private final Credentials credentials;
    private final PeerAddress peer = new PeerAddress(address);
    private boolean isHelloPending;
    private boolean ready;
    private long acknowledgedCount;
    private boolean isRejected;

    /**
     * Set while another sink waits for this connection's share of the budget, or its address is
     * stale.
     */
    private boolean isDraining;

    Connection(Credentials credentials) {
      this.credentials = credentials;
      setMaxFrameBytes(MAX_ANSWER_BYTES);
    }

    void sendChunks() {
      while (ready
          && !isClosed()
          && !isDraining
          && getQueue().hasPermittedRows()
          && inFlight.size() < getDeliveryWindow()
          && getChannel().isWritable()) {
        if (inFlight.isEmpty()) {
          lastProgressNanos = System.nanoTime();
        }
        Chunk chunk =
            getQueue()
                .takeChunk(
                    quota,
                    bisector.getRowLimit(),
                    Math.min(getSettings().maxRequestBytes(), sizer.getLimitBytes()));
        if (chunk == null) {
          setError(ConnectionQuota.WAITING_STATUS);
          return;
        }
        inFlight.add(chunk);
        try {
          sendFrame(
              new Frame.Deliver(
                  chunk.getFormat(),
                  chunk.getSchema(),
                  chunk.getRowCount(),
                  ByteBuffer.allocate(0)),
              chunk::writeBody);
          if (getChannel().isWritable()) {
            quota.releaseBuffer();
          }
        } catch (RuntimeException | OutOfMemoryError e) {
          isRejected = e instanceof RuntimeException;
          closeConnection(
              "Cannot encode %s: %s".formatted(chunk.describeRecords(), e.getMessage()));
        }
      }
    }

    /**
     * A sink that closes with unread deliveries resets the connection, which can discard its
     * Failure. So the first delivery after any failure is sent alone.
     */
    private int getDeliveryWindow() {
      return bisector.isActive() || hasFailed ? 1 : SinkSession.DELIVERY_WINDOW;
    }

    void closeIfDrained() {
      if (isDraining && inFlight.isEmpty()) {
        closeChannels();
        dispatchLater();
      }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      peer.recordConnection(context.channel());
      isHelloPending = true;
      sendHelloIfDue();
    }

    void sendHelloIfDue() {
      if (!isHelloPending || (isSessionDeferred && getQueue().isEmpty())) {
        return;
      }
      isHelloPending = false;
      lastProgressNanos = System.nanoTime();
      sendFrame(
          new Frame.Hello(
              Frame.VERSION,
              credentials.values().getOrDefault(StreamSettings.TOKEN, ""),
              getNodeId(),
              ""));
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (context.channel().isWritable() && !isClosed()) {
        quota.releaseBuffer();
        // A separate task, so that the thread's other sinks get a turn between large chunks.
        dispatchLater();
      }
    }

    @Override
    protected void handleFrame(Frame frame, boolean admitted) {
      switch (frame) {
        case Frame.Ready _ -> ready = true;
        case Frame.Acknowledge(long count)
            when count > acknowledgedCount && count - acknowledgedCount <= inFlight.size() -> {
          quota.getBackoff().reset();
          hasFailed = false;
          timeoutCount = 0;
          lastProgressNanos = System.nanoTime();
          setError(null);
          for (; acknowledgedCount < count; acknowledgedCount++) {
            sizer.recordSuccess(inFlight.getFirst().getEstimatedBytes());
            bisector.recordSuccess(inFlight.getFirst().getRowCount());
            inFlight.removeFirst().acknowledge();
          }
          closeIfDrained();
        }
        case Frame.Failure failure -> {
          isRejected = failure.status() == Frame.Status.INVALID_RECORDS;
          closeConnection(failure.status() + ": " + quoteAnswer(failure.detail(), credentials));
        }
        default ->
            failConnection(
                Frame.Status.PROTOCOL_ERROR,
                "Unexpected frame: " + frame.getClass().getSimpleName());
      }
      dispatch();
    }

    @Override
    protected void handleClose(String cause) {
      if (connection == null) {
        return;
      }
      if (isRejected && !inFlight.isEmpty()) {
        handleRejection(cause);
      } else {
        if (!ready || !inFlight.isEmpty()) {
          peer.reportFailure();
        }
        retryLater(cause);
      }
    }
  }
}
