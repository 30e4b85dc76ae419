package dev.penstock.runtime.mesh;

import dev.penstock.protocol.RecordCodec;
import dev.penstock.protocol.Schemas;
import dev.penstock.runtime.ClusterTiming;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.Network.Endpoint;
import dev.penstock.runtime.Network.Lane;
import dev.penstock.runtime.Network.ResetCause;
import dev.penstock.runtime.ShardAddresses;
import dev.penstock.runtime.Worker;
import dev.penstock.runtime.system.NettyEventLoop;
import dev.penstock.runtime.tls.TlsIdentity;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.ImmediateExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Network} between real servers: one session per peer, made of one mutual-TLS connection
 * per lane in use. All state and all sockets belong to the event loop.
 */
public final class MeshNetwork implements Network {
  /** The largest encoded message. */
  public static final int MAX_MESSAGE_BYTES = 96 << 20;

  static final long TICK_NANOS = 50_000_000;
  static final RecvByteBufAllocator RECEIVE_ALLOCATOR =
      new AdaptiveRecvByteBufAllocator(2048, 8192, 256 << 10);
  private static final int MAX_CERTIFICATE_CHECKS_PER_TICK = 4;
  private static final int TCP_USER_TIMEOUT_MILLIS = 5_000;
  private static final Logger LOG = LoggerFactory.getLogger(MeshNetwork.class);

  /** Runs the key exchanges and signatures of the data plane, each of which takes milliseconds. */
  private static final Executor HANDSHAKE_EXECUTOR =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("tls-handshake").daemon().factory());

  /** Decodes a message and returns the task that delivers it. */
  private interface Decoder {
    Runnable decodeMessage(String peer, ByteBuffer payload);
  }

  final NettyEventLoop loop;
  final Plane plane;

  /** Receives each peer whose session is about to time out. */
  Consumer<String> silenceListener = _ -> {};

  final Set<Session> sessions = new LinkedHashSet<>();

  /** A certificate with the contexts that present it. */
  private record Tls(TlsIdentity identity, SslContext clientContext, SslContext serverContext) {
    Tls(TlsIdentity identity) throws IOException {
      this(identity, identity.createPeerClientContext(), identity.createPeerServerContext());
    }
  }

  private volatile Tls tls;

  /** The sessions that were open when the identity changed, and have not been checked since. */
  private final SequencedSet<Session> uncheckedSessions = new LinkedHashSet<>();

  private final String localName;
  private final Map<String, SiblingLink> siblings = new ConcurrentHashMap<>();
  private final Map<Integer, BiConsumer<String, Object>> receivers = new ConcurrentHashMap<>();
  private final Map<String, HostPort> addressesByServer = new HashMap<>();
  private final Map<String, List<Peer>> peersByServer = new HashMap<>();
  private final Worker resolver;
  private final Map<Integer, Decoder> decoders = new ConcurrentHashMap<>();
  private final Map<Lane, Worker> frameWorkers = new EnumMap<>(Lane.class);
  private final List<PeerListener> listeners = new CopyOnWriteArrayList<>();
  private final Map<String, Peer> peers = new HashMap<>();
  private final ArrayDeque<Session> unflushedSessions = new ArrayDeque<>();
  private final Set<String> monitoredServers = new HashSet<>();
  private final HostPort advertisedAddress;
  private Consumer<String> outdatedPeerListener = _ -> {};
  private boolean flushScheduled;
  private boolean isSuspended;
  private volatile boolean isCompressing;

  /** Creates the control plane's mesh of the server that {@code identity} names. */
  public MeshNetwork(NettyEventLoop loop, TlsIdentity identity, HostPort advertisedAddress)
      throws IOException {
    this(loop, Plane.CONTROL, identity, advertisedAddress);
  }

  /** Creates one mesh of the server that {@code identity} names. May be called on any thread. */
  public MeshNetwork(
      NettyEventLoop loop, Plane plane, TlsIdentity identity, HostPort advertisedAddress)
      throws IOException {
    this.plane = plane;
    this.loop = loop;
    this.tls = new Tls(identity);
    this.localName = ShardAddresses.formatAddress(identity.getName(), loop.getShard().getIndex());
    this.advertisedAddress = advertisedAddress;
    this.resolver = loop.createWorker("resolver");
    loop.execute(this::tick);
  }

  /** Lets the data meshes of one server's shards reach each other. Thread-safe. */
  public static void linkShards(List<MeshNetwork> meshes) {
    for (MeshNetwork source : meshes) {
      meshes.forEach(
          target -> source.siblings.put(target.localName, new SiblingLink(source, target)));
    }
  }

  /**
   * Accepts connections for this mesh alone. Call it off the loop, after the endpoints are open.
   */
  public void listen(InetSocketAddress bindAddress) throws IOException {
    MeshListener.listen(bindAddress, List.of(this));
  }

  /**
   * Ends every session and allows no new one while suspended, so that peers fail this server over.
   */
  public void setSuspended(boolean suspended) {
    isSuspended = suspended;
    if (suspended) {
      List.copyOf(sessions).forEach(session -> session.reset(ResetCause.CLOSED));
    }
  }

  /**
   * Marks {@code server} as a control server. Its sessions keep the short silence timeout when they
   * are idle, as far as the size of the cluster allows.
   */
  public void monitorServer(String server) {
    monitoredServers.add(server);
  }

  /** Returns how many ends of the session with {@code peer} are control servers. */
  int countControlEnds(String peer) {
    return (monitoredServers.contains(peer) ? 1 : 0)
        + (monitoredServers.contains(getLocalName()) ? 1 : 0);
  }

  @Override
  public int getSlowdownFactor() {
    return ClusterTiming.getSlowdownFactor(peersByServer.size());
  }

  @Override
  public long getRetransmissionCount(String server) {
    return getPeer(server).getRetransmissionCount();
  }

  /**
   * Compresses the messages from 2 KiB to 2 MiB that this server sends. It is off by default,
   * because it costs about 15% more processor time. Turn it on where replication fills the links
   * between servers; see journal/single-machine-speed.md.
   */
  public void enableCompression() {
    isCompressing = true;
  }

  @Override
  public boolean isConnected(String server) {
    return server.equals(getLocalName())
        || siblings.containsKey(server)
        || getPeer(server).isConnected();
  }

  @Override
  public void openSession(String server) {
    if (!isConnected(server)) {
      getPeer(server).getOrOpenSession().openLane(Lane.LIVE);
    }
  }

  /**
   * Uses {@code identity} for new connections, and soon resets each session that has another
   * certificate of this server, or a revoked one. It blocks, so call it off the loop.
   */
  public void setIdentity(TlsIdentity identity) throws IOException {
    tls = new Tls(identity);
    loop.execute(() -> uncheckedSessions.addAll(sessions));
  }

  /** Sets where {@code server} accepts connections. */
  public void setAddress(String server, HostPort address) {
    addressesByServer.put(server, address);
    var _ = getPeer(server);
    listPeers(server).forEach(peer -> peer.setAddress(address));
  }

  @Override
  public String getLocalName() {
    return localName;
  }

  @Override
  public <M> Endpoint<M> openEndpoint(Class<M> messageType, BiConsumer<String, M> receiver) {
    RecordCodec<M> codec = RecordCodec.of(messageType);
    int protocolId = Schemas.CURRENT.getProtocolId(messageType);
    Decoder decoder =
        (peer, payload) -> {
          M message = codec.decode(payload);
          return () -> receiver.accept(peer, message);
        };
    if (decoders.putIfAbsent(protocolId, decoder) != null) {
      throw new IllegalStateException("Endpoint is already open: type=" + messageType.getName());
    }
    receivers.put(protocolId, (peer, message) -> receiver.accept(peer, messageType.cast(message)));
    return (server, lane, message) -> {
      SiblingLink sibling = siblings.get(server);
      if (server.equals(getLocalName())) {
        loop.execute(() -> receiver.accept(server, message));
      } else if (sibling != null) {
        sibling.sendMessage(protocolId, message);
      } else {
        List<byte[]> parts = codec.encodeParts(message, Connection.MAX_BUFFERED_FRAME_BYTES);
        sendPayload(getPeer(server).getOrOpenSession(), lane, protocolId, parts);
      }
    };
  }

  @Override
  public void addPeerListener(PeerListener listener) {
    listeners.add(listener);
  }

  String getClusterId() {
    return tls.identity.getClusterId();
  }

  TlsIdentity getIdentity() {
    return tls.identity;
  }

  Hello createHello(long sessionId, long peerSessionId, Lane lane) {
    return new Hello(
        getClusterId(), getLocalName(), sessionId, peerSessionId, lane, "" + advertisedAddress);
  }

  Peer getPeer(String name) {
    return peers.computeIfAbsent(name, this::createPeer);
  }

  /** Returns the shards of {@code server} that this mesh knows. */
  List<Peer> listPeers(String server) {
    return peersByServer.getOrDefault(server, List.of());
  }

  private Peer createPeer(String name) {
    String server = ShardAddresses.getServer(name);
    Peer peer = new Peer(this, name, addressesByServer.get(server));
    peersByServer.computeIfAbsent(server, _ -> new ArrayList<>(1)).add(peer);
    return peer;
  }

  /** Passes on a message from another shard of this process, if this one runs its protocol. */
  void deliverMessage(String sender, int protocolId, Object message) {
    BiConsumer<String, Object> receiver = receivers.get(protocolId);
    if (receiver != null) {
      receiver.accept(sender, message);
    }
  }

  /** Returns the worker for the large frames of {@code lane}, so that no lane waits for another. */
  Worker getFrameWorker(Lane lane) {
    return frameWorkers.computeIfAbsent(lane, _ -> loop.createWorker("mesh-decoder"));
  }

  /**
   * Returns the task that passes a message to its endpoint. A server ignores protocols that it does
   * not run. May be called on any thread.
   */
  Runnable decodeMessage(String peer, int protocolId, ByteBuffer payload) {
    FrameCompression.Message message =
        protocolId == FrameCompression.PROTOCOL_ID
            ? FrameCompression.decompress(payload)
            : new FrameCompression.Message(protocolId, payload);
    Decoder decoder = decoders.get(message.protocolId());
    return decoder == null ? () -> {} : decoder.decodeMessage(peer, message.payload());
  }

  /** Sets what receives the name of each refused peer that has an older wire version. */
  public void setOutdatedPeerListener(Consumer<String> listener) {
    outdatedPeerListener = listener;
  }

  void notifyOutdatedPeer(String peer) {
    loop.runGuarded(() -> outdatedPeerListener.accept(peer));
  }

  void notifyReset(String peer, ResetCause cause) {
    loop.runGuarded(() -> listeners.forEach(listener -> listener.onPeerReset(peer, cause)));
  }

  /** Flushes {@code session} at the end of this loop iteration. */
  void scheduleFlush(Session session) {
    unflushedSessions.add(session);
    if (!flushScheduled) {
      flushScheduled = true;
      loop.getNettyLoop().executeAfterEventLoopIteration(() -> loop.runGuarded(this::flush));
    }
  }

  /** Connects to {@code address}. The connection reports its own success or failure. */
  void connect(HostPort address, Connection connection) {
    byte[] literal = NetUtil.createByteArrayFromIpAddressString(address.host());
    if (literal != null) {
      connect(
          new InetSocketAddress(InetAddress.ofLiteral(address.host()), address.port()), connection);
    } else {
      resolver.submit(
          () -> connection.isClosed() ? new InetSocketAddress(0) : address.resolve(),
          resolved -> connect(resolved, connection),
          failure -> LOG.debug("Cannot resolve address={}", address, failure));
    }
  }

  private void connect(InetSocketAddress address, Connection connection) {
    if (connection.isClosed() || isSuspended) {
      return;
    }
    new Bootstrap()
        .group(loop.getNettyLoop())
        .channelFactory(() -> {
          Channel channel = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
          loop.getNettyLoop().markPeer(channel);
          return channel;
        })
        .handler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                channel
                    .pipeline()
                    .addLast(new PreambleWriter(plane.getPreamble(connection.getPeerShardIndex())));
                initializeChannel(channel, tls.clientContext, connection);
              }
            })
        .connect(address)
        .addListener(future -> {
          if (!future.isSuccess()) {
            loop.execute(() -> connection.onConnectFailed(future.cause()));
          }
        });
  }

  /** Takes over a connection that {@link MeshListener} has registered with this mesh's loop. */
  void acceptChannel(Channel channel, ByteBuf received) {
    if (isSuspended) {
      var _ = channel.close();
    } else {
      initializeChannel(channel, tls.serverContext, new Connection(this));
      channel.config().setAutoRead(true);
      channel.pipeline().fireChannelRead(received).fireChannelReadComplete();
    }
  }

  private void initializeChannel(Channel channel, SslContext context, Connection connection) {
    channel.config().setAllocator(PooledByteBufAllocator.DEFAULT);
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setRecvByteBufAllocator(RECEIVE_ALLOCATOR);
    if (Epoll.isAvailable()) {
      // Ends a lane that is stuck while another one keeps the session alive.
      channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, TCP_USER_TIMEOUT_MILLIS);
    }
    SslHandler tls =
        context.newHandler(
            channel.alloc(),
            plane == Plane.CONTROL ? ImmediateExecutor.INSTANCE : HANDSHAKE_EXECUTOR);
    tls.setCloseNotifyFlushTimeoutMillis(1);
    tls.setHandshakeTimeoutMillis(0); // The connection has its own timeout.
    channel.pipeline().addLast(tls, connection);
  }

  private void sendPayload(Session session, Lane lane, int protocolId, List<byte[]> parts) {
    byte[] payload = parts.getFirst();
    if (isCompressing
        && parts.size() == 1
        && payload.length >= FrameCompression.MIN_PAYLOAD_BYTES
        && payload.length <= Connection.MAX_BUFFERED_FRAME_BYTES) {
      byte[] compressed = FrameCompression.compress(protocolId, payload);
      if (compressed.length < payload.length) {
        session.send(lane, FrameCompression.PROTOCOL_ID, List.of(compressed));
        return;
      }
    }
    session.send(lane, protocolId, parts);
  }

  private void flush() {
    while (!unflushedSessions.isEmpty()) {
      unflushedSessions.remove().flush();
    }
    flushScheduled = false;
  }

  private void tick() {
    List.copyOf(sessions).forEach(Session::tick);
    // One reset in each tick, because it causes new handshakes.
    boolean hasReset = false;
    for (int count = 0;
        !hasReset && count < MAX_CERTIFICATE_CHECKS_PER_TICK && !uncheckedSessions.isEmpty();
        count++) {
      hasReset = uncheckedSessions.removeFirst().resetIfCertificateIsStale();
    }
    loop.schedule(TICK_NANOS, this::tick);
  }

  /** Queues the plane's preamble, which leaves with the first message of the TLS handshake. */
  private static final class PreambleWriter extends ChannelInboundHandlerAdapter {
    private final byte preamble;

    PreambleWriter(byte preamble) {
      this.preamble = preamble;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      var _ = context.write(context.alloc().buffer(1).writeByte(preamble));
      context.fireChannelActive();
      context.pipeline().remove(this);
    }
  }
}
