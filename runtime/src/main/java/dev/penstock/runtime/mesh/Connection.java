package dev.penstock.runtime.mesh;

import dev.penstock.protocol.RecordCodec;
import dev.penstock.runtime.Network.Lane;
import dev.penstock.runtime.Network.ResetCause;
import dev.penstock.runtime.ShardAddresses;
import dev.penstock.runtime.tls.TlsIdentity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TLS connection: its handshake and its inbound frames. A frame is a 32-bit payload length, a
 * 32-bit protocol id and the payload. The first one is a {@link Hello}, with the wire version in
 * place of the protocol id.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach exceptionCaught or channelInactive.
final class Connection extends ByteToMessageDecoder {
  static final int HEADER_BYTES = 8;
  static final int HEARTBEAT_PROTOCOL_ID = 0;

  /**
   * A larger payload stays on the heap, and passes through direct buffers in pieces. The receiver
   * allocates and decodes it on a worker.
   */
  static final int MAX_BUFFERED_FRAME_BYTES = 2 << 20;

  private static final int WIRE_VERSION = 5;
  private static final int MAX_HELLO_BYTES = 4096;
  private static final long HANDSHAKE_TIMEOUT_NANOS =
      Session.HANDSHAKE_TICKS * MeshNetwork.TICK_NANOS;
  private static final RecordCodec<Hello> HELLO_CODEC = RecordCodec.of(Hello.class);
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private final MeshNetwork mesh;
  private final @Nullable Lane dialedLane;
  private final X509Certificate ownCertificate;
  private @Nullable X509Certificate peerCertificate;
  private @Nullable Session session;
  private @Nullable Channel channel;
  private Lane lane = Lane.CONTROL;
  private @Nullable ByteBuffer largePayload;
  private int largeProtocolId;
  private boolean isWaitingForWorker;
  private boolean established;
  private volatile boolean closed;

  /** Creates an inbound connection. */
  Connection(MeshNetwork mesh) {
    this(mesh, null, null);
  }

  /** Creates an outbound connection. */
  Connection(MeshNetwork mesh, @Nullable Session session, @Nullable Lane dialedLane) {
    this.mesh = mesh;
    this.session = session;
    this.dialedLane = dialedLane;
    this.ownCertificate = mesh.getIdentity().getCertificate();
  }

  Channel getChannel() {
    return Objects.requireNonNull(channel);
  }

  /** Returns the shard that an outbound connection dials. */
  int getPeerShardIndex() {
    return ShardAddresses.getShardIndex(Objects.requireNonNull(session).getPeerName());
  }

  long getRetransmissionCount() {
    return channel instanceof EpollSocketChannel socket && socket.isActive()
        ? socket.tcpInfo().totalRetrans()
        : 0;
  }

  /** May be called on any thread. */
  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    if (channel != null) {
      channel.close();
    }
  }

  void onConnectFailed(Throwable cause) {
    boolean refused =
        cause instanceof ConnectException && String.valueOf(cause.getMessage()).contains("refused");
    fail(refused ? ResetCause.REFUSED : ResetCause.SILENT);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    mesh.loop.schedule(
        HANDSHAKE_TIMEOUT_NANOS,
        () -> {
          if (!established) {
            fail(ResetCause.SILENT);
          }
        });
  }

  @Override
  public void channelActive(ChannelHandlerContext context) throws Exception {
    super.channelActive(context);
    if (session != null) {
      session.onTcpConnected();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
    if (event instanceof SslHandshakeCompletionEvent handshake
        && handshake.isSuccess()
        && session != null
        && dialedLane != null) {
      // A hello that reached another server would replace this one's session with it.
      if (!getCertifiedName().equals(ShardAddresses.getServer(session.getPeerName()))) {
        throw new IllegalArgumentException(
            "Wrong peer: expectedName=%s, certifiedName=%s"
                .formatted(session.getPeerName(), getCertifiedName()));
      }
      sendHello(session.createHello(dialedLane));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    fail(ResetCause.CLOSED);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    // The superclass would request another read.
    if (!isWaitingForWorker) {
      super.channelReadComplete(context);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!closed && !(cause instanceof IOException)) {
      LOG.warn(
          "Closing a peer connection: remote={}, {}", getChannel().remoteAddress(), "" + cause);
    }
    // A write can fail inside a flush, where listeners must not run.
    mesh.loop.execute(() -> fail(ResetCause.CLOSED));
    close();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused)
      throws IOException {
    if (established && session != null) {
      session.onBytesReceived();
    }
    while (!closed
        && !isWaitingForWorker
        && !readLargeFrame(context, input)
        && input.readableBytes() >= HEADER_BYTES) {
      int length = input.getInt(input.readerIndex());
      int protocolId = input.getInt(input.readerIndex() + Integer.BYTES);
      if (length < 0 || length > (established ? MeshNetwork.MAX_MESSAGE_BYTES : MAX_HELLO_BYTES)) {
        throw new IllegalArgumentException("Invalid frame length=" + length);
      }
      if (length > MAX_BUFFERED_FRAME_BYTES) {
        input.skipBytes(HEADER_BYTES);
        largeProtocolId = protocolId;
        runOnWorker(context, () -> ByteBuffer.allocate(length), buffer -> largePayload = buffer);
        return;
      }
      if (input.readableBytes() < HEADER_BYTES + length) {
        return;
      }
      ByteBuffer payload = input.nioBuffer(input.readerIndex() + HEADER_BYTES, length);
      input.skipBytes(HEADER_BYTES + length);
      if (established && session != null) {
        if (protocolId == HEARTBEAT_PROTOCOL_ID) {
          session.onHeartbeat(payload);
        } else {
          session.onMessage(lane);
          mesh.loop.runGuarded(mesh.decodeMessage(session.getPeerName(), protocolId, payload));
        }
      } else if (protocolId == WIRE_VERSION) {
        onHello(HELLO_CODEC.decode(payload));
      } else if (protocolId > 0 && protocolId < WIRE_VERSION) {
        mesh.notifyOutdatedPeer(getCertifiedName());
        fail(ResetCause.CLOSED);
      } else {
        throw new IllegalArgumentException(
            "Unsupported wireVersion=" + protocolId + ", expected " + WIRE_VERSION);
      }
    }
    if (closed) {
      input.skipBytes(input.readableBytes());
    }
  }

  /** Moves input to the large frame in progress, and returns false if there is none. */
  private boolean readLargeFrame(ChannelHandlerContext context, ByteBuf input) {
    ByteBuffer payload = largePayload;
    if (payload == null) {
      return false;
    }
    int length = Math.min(payload.remaining(), input.readableBytes());
    input.readBytes(payload.slice(payload.position(), length));
    if (payload.position(payload.position() + length).hasRemaining()) {
      return true;
    }
    largePayload = null;
    Session current = Objects.requireNonNull(session);
    current.onMessage(lane);
    int protocolId = largeProtocolId;
    runOnWorker(
        context,
        () -> mesh.decodeMessage(current.getPeerName(), protocolId, payload.flip()),
        Runnable::run);
    return true;
  }

  /** Reads and decodes no input until {@code callback} has run, which keeps the frames in order. */
  private <T> void runOnWorker(
      ChannelHandlerContext context, Callable<T> task, Consumer<T> callback) {
    isWaitingForWorker = true;
    context.channel().config().setAutoRead(false);
    mesh.getFrameWorker(lane)
        .submit(
            task,
            result -> {
              if (!closed) {
                callback.accept(result);
                resumeReading(context);
              }
            },
            failure -> exceptionCaught(context, failure));
  }

  private void resumeReading(ChannelHandlerContext context) {
    isWaitingForWorker = false;
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
    } catch (Exception e) {
      exceptionCaught(context, e);
    }
    context.channel().config().setAutoRead(!isWaitingForWorker);
  }

  private void onHello(Hello hello) throws IOException {
    verifyIdentity(hello);
    if (session == null) {
      session = mesh.getPeer(hello.name()).acceptSession(hello);
    }
    if (session == null || !session.matchesPeerSession(hello.sessionId())) {
      fail(ResetCause.CLOSED);
      return;
    }
    established = true;
    lane = hello.lane();
    session.attachConnection(this, hello);
    if (dialedLane == null) {
      sendHello(session.createHello(hello.lane()));
    }
    session.announceSlowdown();
  }

  private void verifyIdentity(Hello hello) throws IOException {
    String certifiedName = getCertifiedName();
    if (!hello.clusterId().equals(mesh.getClusterId())
        || !certifiedName.equals(ShardAddresses.getServer(hello.name()))
        || certifiedName.equals(ShardAddresses.getServer(mesh.getLocalName()))) {
      throw new IllegalArgumentException(
          "Wrong peer: name=%s, certifiedName=%s, clusterId=%s"
              .formatted(hello.name(), certifiedName, hello.clusterId()));
    }
  }

  /** Returns whether this server has replaced its certificate, or the peer's is revoked. */
  boolean hasStaleCertificate() {
    TlsIdentity identity = mesh.getIdentity();
    return !ownCertificate.equals(identity.getCertificate())
        || (peerCertificate != null && identity.isRevoked(peerCertificate));
  }

  /** Throws if the peer's certificate is revoked. */
  private String getCertifiedName() throws IOException {
    var tls = getChannel().pipeline().get(SslHandler.class).engine().getSession();
    X509Certificate certificate = (X509Certificate) tls.getPeerCertificates()[0];
    peerCertificate = certificate;
    String name = TlsIdentity.getName(certificate);
    if (mesh.getIdentity().isRevoked(certificate)) {
      throw new IllegalArgumentException(
          "Revoked certificate: name=%s, fingerprint=%s"
              .formatted(name, TlsIdentity.computeFingerprint(certificate)));
    }
    return name;
  }

  private void sendHello(Hello hello) {
    byte[] payload = HELLO_CODEC.encode(hello);
    ByteBuf frame = getChannel().alloc().buffer(HEADER_BYTES + payload.length);
    frame.writeInt(payload.length).writeInt(WIRE_VERSION).writeBytes(payload);
    getChannel().writeAndFlush(frame, getChannel().voidPromise());
  }

  private void fail(ResetCause cause) {
    close();
    if (session != null) {
      session.reset(cause);
    }
  }
}
