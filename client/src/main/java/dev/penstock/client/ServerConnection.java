package dev.penstock.client;

import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.FrameHandler;
import dev.penstock.client.protocol.HostAddresses;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** A producer's connection to one server. Confined to the producer's I/O thread. */
final class ServerConnection extends FrameHandler {
  private static final int MAX_ANSWER_BYTES = 1 << 20;

  private final ProducerSession session;
  private final InetSocketAddress address;
  private final Frame.Hello hello;
  private long lastAnswerNanos = System.nanoTime();
  private long lastWriteNanos = lastAnswerNanos;
  private long unwrittenBytes;
  private boolean ready;

  /** The connected address, until it has answered the handshake with a layout. */
  private @Nullable InetAddress unconfirmedAddress;

  private boolean locating = true;

  ServerConnection(ProducerSession session, InetSocketAddress address, Frame.Hello hello) {
    this.session = session;
    this.address = address;
    this.hello = hello;
    setMaxFrameBytes(MAX_ANSWER_BYTES);
  }

  InetSocketAddress getAddress() {
    return address;
  }

  /** Returns whether the handshake has succeeded. */
  boolean isReady() {
    return ready;
  }

  /** Returns whether a request for the layout, or the handshake, is unanswered. */
  boolean isLocating() {
    return locating;
  }

  long getLastAnswerNanos() {
    return lastAnswerNanos;
  }

  /**
   * Returns for how long, as sampled by calls of this method, the socket has taken no queued bytes.
   */
  long measureWriteIdleNanos(long nowNanos) {
    ChannelOutboundBuffer queue = ready ? getChannel().unsafe().outboundBuffer() : null;
    long remainingBytes =
        queue == null ? 0 : queue.totalPendingWriteBytes() - queue.currentProgress();
    if (remainingBytes < unwrittenBytes) {
      lastWriteNanos = nowNanos;
    }
    unwrittenBytes = remainingBytes;
    return nowNanos - lastWriteNanos;
  }

  void requestLayout() {
    if (!locating) {
      locating = true;
      lastAnswerNanos = System.nanoTime();
      sendFrame(new Frame.Locate());
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (context.channel().remoteAddress() instanceof InetSocketAddress remote) {
      unconfirmedAddress = remote.getAddress();
    }
    sendFrame(hello);
  }

  @Override
  protected void handleFrame(Frame frame, boolean admitted) {
    lastAnswerNanos = System.nanoTime();
    if (frame instanceof Frame.Layout) {
      locating = false;
      ready = true;
      unconfirmedAddress = null;
    }
    session.handleFrame(this, frame);
  }

  @Override
  protected void handleClose(String cause) {
    ready = false;
    if (unconfirmedAddress != null) {
      HostAddresses.reportFailure(address, unconfirmedAddress);
    }
    session.handleDisconnect(this, cause);
  }
}
