package dev.penstock.runtime.mesh;

import dev.penstock.runtime.ClusterTiming;
import dev.penstock.runtime.Network.Lane;
import dev.penstock.runtime.Network.ResetCause;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections and queued messages between this server and one peer. Either end may dial a lane.
 * If both do, both connections stay, and each end sends on the one that it got first. The loss of
 * any connection ends the whole session.
 *
 * <p>A heartbeat carries the sender's {@link ClusterTiming#getSlowdownFactor}. Both ends use the
 * highest one that either has seen, and an end announces a higher one before it slows down.
 */
final class Session {
  private static final long MAX_QUEUED_BYTES = 256 << 20;
  private static final long HEARTBEAT_INTERVAL_NANOS = 200_000_000;

  /** Timeouts count ticks, not time, so that a pause of this process is no silence of the peer. */
  private static final int SILENCE_TICKS = 14;

  /** How long before its timeout a silent session asks for a proof of liveness. */
  private static final int PROOF_TICKS = 7;

  /** Ends a session that stays silent although its peer is alive. */
  private static final int MAX_EXTENSION_TICKS = 200;

  /** The first TLS handshake of a JVM on a busy machine takes longer than the silence timeout. */
  private static final int COLD_CONNECT_TICKS = 40;

  /**
   * A control server that has accepted the TCP connection may have a queue of handshakes. A new
   * attempt would waste its work and join the end of that queue.
   */
  static final int HANDSHAKE_TICKS = 400;

  /**
   * A session that has carried no message for this long tolerates a longer silence, and after twice
   * as long it sends fewer heartbeats. The gap between the two keeps one end from slowing down
   * while the other still expects the full rate. With a control server, only messages on the live
   * lane count, and the slowdown depends on the size of the cluster.
   */
  private static final int IDLE_TICKS = 30;

  private static final int IDLE_SLOWDOWN_FACTOR = 10;

  private static final Logger LOG = LoggerFactory.getLogger(Session.class);

  final long id;
  private final MeshNetwork mesh;
  private final Peer peer;
  private final Map<Lane, Outbox> outboxes = new EnumMap<>(Lane.class);
  private final List<Connection> connections = new ArrayList<>();
  private final int controlEndCount;
  private int connectTimeoutTicks;
  private int slowdownFactor = 1;
  private long peerSessionId;
  private long lastFlushNanos;
  private int silentTicks;
  private int extensionTicks;
  private long idleTicks;
  private boolean mayDial;
  private boolean isTcpConnected;
  private boolean flushScheduled;
  private boolean overflowed;
  private boolean closed;

  /** Whether a message has been sent or received. */
  private boolean isUsed;

  Session(MeshNetwork mesh, Peer peer, long backoffNanos, boolean recentlyConnected) {
    this.mesh = mesh;
    this.peer = peer;
    this.id = mesh.loop.getRandom().nextLong() | 1;
    this.connectTimeoutTicks = recentlyConnected ? SILENCE_TICKS : COLD_CONNECT_TICKS;
    this.controlEndCount = mesh.countControlEnds(peer.name);
    this.idleTicks = controlEndCount == 1 ? 2 * IDLE_TICKS + 1 : 0;
    this.lastFlushNanos = mesh.loop.getMonotonicNanos();
    mesh.loop.schedule(
        backoffNanos,
        () -> {
          mayDial = true;
          dialLanes();
        });
  }

  String getPeerName() {
    return peer.name;
  }

  Hello createHello(Lane lane) {
    return mesh.createHello(id, peerSessionId, lane);
  }

  long getRetransmissionCount() {
    return connections.stream().mapToLong(Connection::getRetransmissionCount).sum();
  }

  boolean matchesPeerSession(long candidateId) {
    return peerSessionId == 0 || peerSessionId == candidateId;
  }

  void send(Lane lane, int protocolId, List<byte[]> parts) {
    if (overflowed) {
      return;
    }
    onMessage(lane);
    Outbox outbox = openLane(lane);
    long payloadBytes = 0;
    for (int index = 0; index < parts.size(); index++) {
      payloadBytes += parts.get(index).length;
    }
    if (payloadBytes > MeshNetwork.MAX_MESSAGE_BYTES
        || outbox.getQueuedBytes() + payloadBytes > MAX_QUEUED_BYTES) {
      LOG.warn(
          "Resetting a session over its limits: peer={}, lane={}, queuedBytes={}, messageBytes={}",
          peer.name,
          lane,
          outbox.getQueuedBytes(),
          payloadBytes);
      overflowed = true;
      mesh.loop.execute(() -> reset(ResetCause.CLOSED));
      return;
    }
    outbox.addFrame(protocolId, parts, (int) payloadBytes);
    scheduleFlush();
  }

  Outbox openLane(Lane lane) {
    Outbox outbox = outboxes.get(lane);
    if (outbox == null) {
      outbox = getOutbox(lane);
      dialLanes();
    }
    return outbox;
  }

  boolean isConnected(Lane lane) {
    Outbox outbox = outboxes.get(lane);
    return outbox != null && outbox.isConnected();
  }

  /** Dials each lane that is in use and has no connection. */
  void dialLanes() {
    HostPort address = peer.getAddress();
    if (closed || !mayDial || address == null) {
      return;
    }
    outboxes.forEach((lane, outbox) -> {
      if (!outbox.dialed && !outbox.isConnected()) {
        outbox.dialed = true;
        Connection connection = new Connection(mesh, this, lane);
        connections.add(connection);
        mesh.connect(address, connection);
      }
    });
  }

  /** Takes note that the peer's host has accepted a connection. */
  void onTcpConnected() {
    isTcpConnected = true;
    if (controlEndCount == 1 && !outboxes.containsKey(Lane.LIVE)) {
      connectTimeoutTicks = HANDSHAKE_TICKS;
    }
  }

  /** Adds a connection whose handshake is complete. */
  void attachConnection(Connection connection, Hello hello) {
    peerSessionId = hello.sessionId();
    isTcpConnected = true;
    silentTicks = 0;
    if (!connections.contains(connection)) {
      connections.add(connection);
    }
    getOutbox(hello.lane()).offerChannel(connection.getChannel());
    scheduleFlush();
  }

  /** Takes note of a message, sent or received, that is no heartbeat. */
  void onMessage(Lane lane) {
    if (!isUsed) {
      isUsed = true;
      silentTicks = 0;
    }
    if (controlEndCount == 1 && lane != Lane.LIVE) {
      return;
    }
    if (idleTicks > IDLE_TICKS) {
      silentTicks = 0;
    }
    idleTicks = 0;
  }

  void onHeartbeat(ByteBuffer payload) {
    if (payload.hasRemaining()) {
      slowdownFactor = Math.clamp(payload.get(), slowdownFactor, ClusterTiming.MAX_SLOWDOWN_FACTOR);
    }
  }

  void onBytesReceived() {
    silentTicks = 0;
    extensionTicks = 0;
  }

  /** Restarts the silence timeout, because the peer has answered on another connection. */
  void onProofOfLiveness() {
    if (extensionTicks < MAX_EXTENSION_TICKS) {
      extensionTicks += silentTicks;
      silentTicks = 0;
    }
  }

  void flush() {
    flushScheduled = false;
    lastFlushNanos = mesh.loop.getMonotonicNanos();
    boolean wrote = false;
    for (Outbox outbox : outboxes.values()) {
      wrote |= !closed && outbox.flush();
    }
    if (!wrote && !closed) {
      sendHeartbeat();
    }
  }

  void tick() {
    if (closed) {
      return;
    }
    if (peerSessionId != 0 && controlEndCount < 2) {
      idleTicks++;
    }
    announceSlowdown();
    long intervalNanos =
        HEARTBEAT_INTERVAL_NANOS * (idleTicks > 2 * IDLE_TICKS ? getIdleFactor() : 1);
    long timeoutTicks = peerSessionId == 0 ? connectTimeoutTicks : getSilenceTicks();
    if (++silentTicks == timeoutTicks - PROOF_TICKS && isTcpConnected && isUsed) {
      mesh.silenceListener.accept(peer.name);
    }
    if (silentTicks > timeoutTicks) {
      reset(ResetCause.SILENT);
    } else if (mesh.loop.getMonotonicNanos() - lastFlushNanos >= intervalNanos) {
      scheduleFlush();
    }
  }

  /** Returns whether it has reset the session. */
  boolean resetIfCertificateIsStale() {
    boolean isStale = !closed && connections.stream().anyMatch(Connection::hasStaleCertificate);
    if (isStale) {
      reset(ResetCause.CLOSED);
    }
    return isStale;
  }

  void reset(ResetCause cause) {
    if (!closed) {
      closed = true;
      mesh.sessions.remove(this);
      connections.forEach(Connection::close);
      outboxes.values().forEach(Outbox::discardFrames);
      if (isUsed) {
        peer.onSessionReset(cause, peerSessionId != 0);
      } else {
        peer.onUnusedSessionReset();
      }
    }
  }

  /** Adopts and sends this server's slowdown factor, if it is higher than the session's. */
  void announceSlowdown() {
    if (peerSessionId != 0 && controlEndCount > 0 && mesh.getSlowdownFactor() > slowdownFactor) {
      slowdownFactor = mesh.getSlowdownFactor();
      sendHeartbeat();
    }
  }

  private int getIdleFactor() {
    return controlEndCount == 0 ? IDLE_SLOWDOWN_FACTOR : slowdownFactor;
  }

  private long getSilenceTicks() {
    return controlEndCount == 2
        ? SILENCE_TICKS
            + ClusterTiming.getStallToleranceNanos(slowdownFactor) / MeshNetwork.TICK_NANOS
        : (long) SILENCE_TICKS * (idleTicks > IDLE_TICKS ? getIdleFactor() : 1);
  }

  private void sendHeartbeat() {
    for (Outbox outbox : outboxes.values()) {
      if (outbox.isConnected()) {
        outbox.addFrame(
            Connection.HEARTBEAT_PROTOCOL_ID, List.of(new byte[] {(byte) slowdownFactor}), 1);
        outbox.flush();
        return;
      }
    }
  }

  private Outbox getOutbox(Lane lane) {
    return outboxes.computeIfAbsent(
        lane, _ -> new Outbox(() -> mesh.loop.schedule(0, this::scheduleFlush)));
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      mesh.scheduleFlush(this);
    }
  }
}
