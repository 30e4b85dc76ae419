package dev.penstock.ingest;

import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.Frame.Status;
import dev.penstock.client.protocol.FrameHandler;
import dev.penstock.client.protocol.Transport;
import dev.penstock.core.data.FieldBinding;
import dev.penstock.engine.api.Partitions;
import dev.penstock.ingest.ClusterDirectory.Authorization;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.concurrent.EventExecutor;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The server's end of a producer's connection: the handshake, authorization and the admission of
 * frames. Confined to the channel's I/O thread; only appends and lookups run on the event loop.
 */
final class NativeSession extends FrameHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(NativeSession.class);
  private static final int LARGE_FRAME_BYTES = 16 << 10;
  private static final int HANDSHAKE_TIMEOUT_SECONDS = 10;
  private static final int LARGE_FRAME_TIMEOUT_SECONDS = 120;
  private static final int MIN_BYTES_PER_SECOND = 1 << 10;
  private static final long AUTHORIZATION_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** What the sessions of one shard share. */
  record Context(
      String clusterId,
      Function<EventExecutor, LoopHandOff> handOffs,
      ClusterDirectory directory,
      RouteCache routes,
      NativeRouter.Context routing,
      PipelineAccounts accounts,
      RejectionLog rejections,
      PipelineWorkers workers,
      SessionMover mover) {}

  private Context context;
  private Frame.@Nullable Hello hello;
  private String producerId = "";
  private @Nullable FieldBinding binding;

  /** Null until the producer is authorized and the channel is on its shard. */
  private @Nullable SessionAppends appends;

  private @Nullable Future<?> timeout;
  private long authorizedNanos;
  private int frameReservationBytes;
  private @Nullable ReceiveTicket receiveTicket;
  private boolean isDenied;

  NativeSession(Context context) {
    this.context = context;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext handlerContext) {
    super.handlerAdded(handlerContext);
    startTimeout(HANDSHAKE_TIMEOUT_SECONDS);
  }

  @Override
  protected boolean mayReadFrame(int length) {
    if (length <= LARGE_FRAME_BYTES) {
      return true;
    }
    receiveTicket =
        new ReceiveTicket(
            getAppends().getAccount().receiveWindow(),
            length,
            getChannel().eventLoop(),
            this::resumeReading);
    return receiveTicket.tryAcquire();
  }

  @Override
  protected boolean admitFrame(int length) {
    if (length <= Frame.MAX_HANDSHAKE_BYTES) {
      return true;
    }
    if (!getAppends().getAccount().memory().tryReserve(length)) {
      return false;
    }
    frameReservationBytes = length;
    if (length > LARGE_FRAME_BYTES) {
      startTimeout(LARGE_FRAME_TIMEOUT_SECONDS);
    }
    return true;
  }

  @Override
  protected void handleFrame(Frame frame, boolean admitted) {
    releaseFrame();
    if (isDenied) {
      return;
    }
    if (hello == null && frame instanceof Frame.Hello received) {
      handleHello(received);
    } else if (hello == null || appends == null || !appends.getLayout().hasRoute()) {
      failConnection(Status.PROTOCOL_ERROR, "A frame arrived before the handshake had finished");
    } else if (frame instanceof Frame.Locate) {
      appends.getLayout().locateIngestor();
    } else if (!(frame instanceof Frame.Append append)) {
      failConnection(
          Status.PROTOCOL_ERROR, "Unexpected frame: " + frame.getClass().getSimpleName());
    } else if (append.sequence() < 0
        || append.previousSequence() < -1
        || append.previousSequence() >= append.sequence()) {
      failConnection(
          Status.PROTOCOL_ERROR,
          "Invalid append: sequence=%d, previousSequence=%d"
              .formatted(append.sequence(), append.previousSequence()));
    } else if (!admitted) {
      appends.refuseForMemory(append);
    } else if (System.nanoTime() - authorizedNanos < AUTHORIZATION_LIFETIME_NANOS
        || authorize(hello)) {
      ReceiveTicket ticket = receiveTicket;
      receiveTicket = null;
      appends.queueAppend(append, ticket);
    }
    releaseReceiveTicket();
  }

  @Override
  protected void handleClose(String cause) {
    LOGGER.debug("Producer disconnected: producerId={}, cause={}", producerId, cause);
    releaseFrame();
    releaseReceiveTicket();
    if (appends != null) {
      appends.close();
    }
  }

  private SessionAppends getAppends() {
    return Objects.requireNonNull(appends);
  }

  /** Closes the connection after {@code seconds}, unless a large frame is making progress. */
  private void startTimeout(int seconds) {
    int startBytes = getReceivedBytes();
    timeout =
        getChannel()
            .eventLoop()
            .schedule(
                () -> {
                  if (getReceivedBytes() - startBytes >= seconds * MIN_BYTES_PER_SECOND) {
                    startTimeout(seconds);
                  } else {
                    closeConnection("Timed out while receiving a frame");
                  }
                },
                seconds,
                TimeUnit.SECONDS);
  }

  private void releaseReceiveTicket() {
    if (receiveTicket != null) {
      receiveTicket.release();
      receiveTicket = null;
    }
  }

  private void releaseFrame() {
    if (receiveTicket != null) {
      receiveTicket.markReceived();
    }
    if (frameReservationBytes > 0) {
      getAppends().getAccount().memory().release(frameReservationBytes);
      frameReservationBytes = 0;
    }
    if (timeout != null) {
      timeout.cancel(false);
      timeout = null;
    }
  }

  private void handleHello(Frame.Hello received) {
    if (received.producerId().isEmpty()
        || received.producerId().length() > Payloads.MAX_PRODUCER_ID_LENGTH) {
      failConnection(
          Status.PROTOCOL_ERROR,
          "producerId must have 1 to %d characters".formatted(Payloads.MAX_PRODUCER_ID_LENGTH));
    } else if (authorize(received)) {
      hello = received;
      producerId =
          Partitions.NATIVE_PRODUCER_PREFIX
              + Payloads.qualifyProducerId(received.producerId(), binding);
      context.mover.moveChannel(getChannel(), received, moved -> startProducer(moved, received));
    }
  }

  @Nullable FieldBinding getBinding() {
    return binding;
  }

  private void startProducer(Context shardContext, Frame.Hello received) {
    context = shardContext;
    appends =
        new SessionAppends(this, getChannel(), context, received.nodeId(), producerId, binding);
    setMaxFrameBytes(Frame.MAX_PAYLOAD_BYTES + Frame.MAX_HANDSHAKE_BYTES);
    getAppends().getLayout().locateIngestor();
  }

  /** Checks the token, which may have been revoked since the handshake. */
  private boolean authorize(Frame.Hello credentials) {
    Authorization authorization =
        context.directory.authorizeProducer(credentials.token(), credentials.nodeId());
    switch (authorization.kind()) {
      case GRANTED -> {
        authorizedNanos = System.nanoTime();
        binding = authorization.binding();
      }
      case DENIED -> confirmDenial(credentials);
      case UNAVAILABLE ->
          failConnection(
              Status.UNAVAILABLE,
              "The server does not know the token, and is starting or has no control leader");
    }
    return authorization.kind() == Authorization.Kind.GRANTED;
  }

  /**
   * A denial ends the producer. If the token turns out to be valid, the producer connects again.
   */
  private void confirmDenial(Frame.Hello credentials) {
    isDenied = true;
    var _ =
        context
            .directory
            .confirmDenial(credentials.token(), credentials.nodeId())
            .thenAcceptAsync(
                confirmed -> {
                  if (confirmed.kind() == Authorization.Kind.DENIED) {
                    failConnection(
                        Status.UNAUTHORIZED,
                        "The token is unknown, expired or revoked, or may not send to ingestor "
                            + credentials.nodeId());
                  } else {
                    failConnection(
                        Status.UNAVAILABLE, "The server's tokens may have been outdated");
                  }
                },
                this::runOnChannel);
  }

  void runOnChannel(Runnable task) {
    Transport.tryExecute(getChannel().eventLoop(), task);
  }
}
