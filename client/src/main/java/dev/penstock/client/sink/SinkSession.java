package dev.penstock.client.sink;

import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.FrameHandler;
import dev.penstock.client.protocol.Transport;
import io.netty.channel.ChannelHandlerContext;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sink's end of one emitter's connection, for applications that own their Netty pipeline. */
public final class SinkSession extends FrameHandler {
  /** The number of deliveries that an emitter may have unacknowledged on one connection. */
  public static final int DELIVERY_WINDOW = 64;

  private static final Logger LOGGER = LoggerFactory.getLogger(SinkSession.class);
  private static final int HANDSHAKE_TIMEOUT_SECONDS = 10;

  private final byte[] token;
  private final SinkHandler handler;
  private final ArrayDeque<CompletableFuture<?>> outcomes = new ArrayDeque<>();
  private @Nullable String nodeId;
  private long acknowledgedCount;

  /** Creates a session that requires {@code token}, unless that is empty. */
  public SinkSession(String token, SinkHandler handler) {
    this.token = token.getBytes(StandardCharsets.UTF_8);
    this.handler = handler;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    super.handlerAdded(context);
    var _ =
        context
            .executor()
            .schedule(
                () -> {
                  if (nodeId == null) {
                    closeConnection("Handshake timed out");
                  }
                },
                HANDSHAKE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
  }

  @Override
  protected void handleFrame(Frame frame, boolean admitted) {
    if (nodeId == null && frame instanceof Frame.Hello hello) {
      handleHello(hello);
    } else if (nodeId != null
        && frame instanceof Frame.Deliver deliver
        && outcomes.size() < DELIVERY_WINDOW) {
      handleDelivery(nodeId, deliver);
    } else {
      failConnection(
          Frame.Status.PROTOCOL_ERROR, "Unexpected frame: " + frame.getClass().getSimpleName());
    }
  }

  @Override
  protected void handleClose(String cause) {
    LOGGER.debug("Emitter disconnected: nodeId={}, cause={}", nodeId, cause);
    outcomes.clear();
  }

  private void handleHello(Frame.Hello hello) {
    if (token.length > 0
        && !MessageDigest.isEqual(token, hello.token().getBytes(StandardCharsets.UTF_8))) {
      failConnection(Frame.Status.UNAUTHORIZED, "The sink does not accept the emitter's token");
      return;
    }
    nodeId = hello.nodeId();
    setMaxFrameBytes(Frame.MAX_FRAME_BYTES);
    sendFrame(new Frame.Ready());
  }

  private void handleDelivery(String emitter, Frame.Deliver deliver) {
    byte[] payload = new byte[deliver.payload().remaining()];
    deliver.payload().get(payload);
    CompletableFuture<?> outcome;
    try {
      outcome =
          handler.handleDelivery(
              new SinkDelivery(
                  emitter, deliver.format(), deliver.schema(), deliver.recordCount(), payload));
    } catch (RuntimeException e) {
      outcome = CompletableFuture.failedFuture(e);
    }
    outcomes.add(outcome);
    if (outcome.isCompletedExceptionally()) {
      // Later deliveries must not reach the handler, whatever earlier ones are still pending.
      acknowledgeCompleted();
      reportFailure(outcome);
    } else if (outcome.isDone()) {
      acknowledgeCompleted();
    } else {
      var _ =
          outcome.whenComplete(
              (_, _) -> Transport.tryExecute(getChannel().eventLoop(), this::acknowledgeCompleted));
    }
  }

  private void acknowledgeCompleted() {
    long previousCount = acknowledgedCount;
    while (!outcomes.isEmpty() && outcomes.getFirst().state() == CompletableFuture.State.SUCCESS) {
      var _ = outcomes.removeFirst();
      acknowledgedCount++;
    }
    if (acknowledgedCount > previousCount) {
      sendFrame(new Frame.Acknowledge(acknowledgedCount));
    }
    if (!outcomes.isEmpty() && outcomes.getFirst().isCompletedExceptionally()) {
      reportFailure(outcomes.getFirst());
    }
  }

  private void reportFailure(CompletableFuture<?> outcome) {
    if (!outcome.isCancelled()
        && outcome.exceptionNow() instanceof RecordsRejectedException rejection) {
      failConnection(Frame.Status.INVALID_RECORDS, String.valueOf(rejection.getMessage()));
      return;
    }
    String cause = outcome.isCancelled() ? "cancelled" : outcome.exceptionNow().toString();
    failConnection(Frame.Status.UNAVAILABLE, "The sink's handler failed: " + cause);
  }
}
