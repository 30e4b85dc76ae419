package dev.penstock.connectors.nativesink;

import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.FrameHandler;
import dev.penstock.client.protocol.Transport;
import dev.penstock.client.sink.SinkSession;
import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SinkType;
import dev.penstock.connectors.delivery.Chunk;
import dev.penstock.connectors.delivery.StreamSettings;
import dev.penstock.connectors.delivery.StreamSink;
import io.netty.channel.ChannelHandlerContext;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Delivers over one pipelined connection. When it ends, everything unacknowledged is sent again in
 * order on the next. Confined to the sink's I/O thread.
 */
final class NativeSink extends StreamSink {
  private static final int MAX_ANSWER_BYTES = 128 << 10;

  private final String nodeId;
  private final InetSocketAddress address;
  private final ArrayDeque<Chunk> inFlight = new ArrayDeque<>();
  private @Nullable Connection connection;
  private boolean connectedBefore;
  private boolean backingOff;
  private boolean checkScheduled;
  private int failureCount;
  private int timeoutCount;
  private long lastProgressNanos;

  NativeSink(String nodeId, InetSocketAddress address, SinkType.Context context) {
    super(context);
    this.nodeId = nodeId;
    this.address = address;
  }

  static StreamSettings readSettings(PropertyReader sink) {
    return StreamSettings.read(sink, sink.readBoolean("tls"), Map.of());
  }

  @Override
  protected StreamSettings applySettings(JsonNode sink) {
    return readSettings(PropertyReader.of(sink));
  }

  @Override
  protected void sendQueued(Credentials credentials) {
    if (backingOff || (connectedBefore && getQueue().isEmpty())) {
      return;
    }
    if (connection == null) {
      connectedBefore = true;
      lastProgressNanos = System.nanoTime();
      connection = new Connection(credentials);
      Transport.connect(
          getLoop(), address, credentials.tls(), connection::closeConnection, connection);
    }
    connection.sendChunks();
    scheduleCheck();
  }

  @Override
  protected void closeChannels() {
    Connection closing = connection;
    connection = null;
    inFlight.clear();
    if (closing != null) {
      closing.closeConnection("Closed");
    }
  }

  private void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      var _ =
          schedule(
              Math.min(SLOW_ANSWER_MILLIS, getSettings().getTimeoutMillis(0)), this::checkProgress);
    }
  }

  private void checkProgress() {
    checkScheduled = false;
    if (connection == null || (connection.ready && inFlight.isEmpty())) {
      return;
    }
    long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastProgressNanos);
    if (waitedMillis >= getSettings().getTimeoutMillis(timeoutCount)) {
      timeoutCount++;
      connection.closeConnection("timed out after %d ms".formatted(waitedMillis));
      return;
    }
    if (waitedMillis >= SLOW_ANSWER_MILLIS) {
      setError("Waiting for the acknowledgement of " + describePending());
    }
    scheduleCheck();
  }

  private String describePending() {
    return inFlight.isEmpty() ? "the connection" : inFlight.getFirst().describeRecords();
  }

  private void retryLater(String cause) {
    connection = null;
    if (inFlight.isEmpty() && getQueue().isEmpty()) {
      setError(null);
      return;
    }
    setError("No acknowledgement of %s: %s".formatted(describePending(), cause));
    while (!inFlight.isEmpty()) {
      getQueue().restoreChunk(inFlight.removeLast());
    }
    backingOff = true;
    var _ =
        schedule(
            getBackoffMillis(++failureCount),
            () -> {
              backingOff = false;
              dispatch();
            });
  }

  /** One TCP connection. */
  private final class Connection extends FrameHandler {
    private final Credentials credentials;
    private boolean ready;
    private long acknowledgedCount;

    Connection(Credentials credentials) {
      this.credentials = credentials;
      setMaxFrameBytes(MAX_ANSWER_BYTES);
    }

    void sendChunks() {
      while (ready
          && !isClosed()
          && !getQueue().isEmpty()
          && inFlight.size() < SinkSession.DELIVERY_WINDOW
          && getChannel().isWritable()) {
        if (inFlight.isEmpty()) {
          lastProgressNanos = System.nanoTime();
        }
        Chunk chunk = getQueue().takeChunk(Integer.MAX_VALUE, getSettings().maxRequestBytes());
        inFlight.add(chunk);
        try {
          sendFrame(
              new Frame.Deliver(
                  chunk.getFormat(),
                  chunk.getSchema(),
                  chunk.getRowCount(),
                  ByteBuffer.allocate(0)),
              chunk::writeBody);
        } catch (RuntimeException e) {
          closeConnection(
              "Cannot encode %s: %s".formatted(chunk.describeRecords(), e.getMessage()));
        }
      }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      sendFrame(
          new Frame.Hello(
              Frame.VERSION,
              credentials.values().getOrDefault(StreamSettings.TOKEN, ""),
              nodeId,
              ""));
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (context.channel().isWritable()) {
        // A separate task, so that the thread's other sinks get a turn between large chunks.
        Transport.tryExecute(getLoop(), NativeSink.this::dispatch);
      }
    }

    @Override
    protected void handleFrame(Frame frame, boolean admitted) {
      switch (frame) {
        case Frame.Ready _ -> {
          ready = true;
          if (getQueue().isEmpty()) {
            setError(null);
          }
        }
        case Frame.Acknowledge(long count)
            when count > acknowledgedCount && count - acknowledgedCount <= inFlight.size() -> {
          failureCount = 0;
          timeoutCount = 0;
          lastProgressNanos = System.nanoTime();
          setError(null);
          for (; acknowledgedCount < count; acknowledgedCount++) {
            inFlight.removeFirst().acknowledge();
          }
        }
        case Frame.Failure failure ->
            closeConnection(failure.status() + ": " + quoteAnswer(failure.detail(), credentials));
        default ->
            failConnection(
                Frame.Status.PROTOCOL_ERROR,
                "Unexpected frame: " + frame.getClass().getSimpleName());
      }
      dispatch();
    }

    @Override
    protected void handleClose(String cause) {
      if (connection != null) {
        retryLater(cause);
      }
    }
  }
}
