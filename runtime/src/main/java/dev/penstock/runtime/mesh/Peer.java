package dev.penstock.runtime.mesh;

import dev.penstock.core.Backoff;
import dev.penstock.runtime.Network.Lane;
import dev.penstock.runtime.Network.ResetCause;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What outlives the sessions with one server: its address and the reconnection backoff. */
final class Peer {
  private static final Backoff BACKOFF = Backoff.ofMillis(10, 100);
  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

  final String name;
  private final MeshNetwork mesh;
  private @Nullable HostPort address;
  private @Nullable Session session;
  private long backoffNanos;
  private boolean recentlyConnected;

  Peer(MeshNetwork mesh, String name, @Nullable HostPort address) {
    this.address = address;
    this.mesh = mesh;
    this.name = name;
  }

  @Nullable HostPort getAddress() {
    return address;
  }

  void setAddress(HostPort address) {
    this.address = address;
    if (session != null) {
      session.dialLanes();
    }
  }

  Session getOrOpenSession() {
    if (session == null) {
      session = new Session(mesh, this, backoffNanos, recentlyConnected);
      mesh.sessions.add(session);
    }
    return session;
  }

  /** Returns the session that an inbound connection joins, or null if that session has ended. */
  @Nullable Session acceptSession(Hello hello) {
    if (hello.peerSessionId() != 0 && (session == null || session.id != hello.peerSessionId())) {
      return null;
    }
    address = HostPort.parse(hello.address());
    if (session != null && !session.matchesPeerSession(hello.sessionId())) {
      session.reset(ResetCause.CLOSED);
    }
    return getOrOpenSession();
  }

  boolean isConnected() {
    return session != null && session.isConnected(Lane.LIVE);
  }

  long getRetransmissionCount() {
    return session == null ? 0 : session.getRetransmissionCount();
  }

  void onProofOfLiveness() {
    if (session != null) {
      session.onProofOfLiveness();
    }
  }

  /** Forgets a session that no protocol has seen, because it has carried no message. */
  void onUnusedSessionReset() {
    session = null;
  }

  void onSessionReset(ResetCause cause, boolean established) {
    session = null;
    recentlyConnected = established;
    if (established) {
      LOG.info("Session ended: peer={}, cause={}", name, cause);
      backoffNanos = 0;
    } else {
      backoffNanos = BACKOFF.getNextDelayNanos(backoffNanos);
    }
    mesh.notifyReset(name, cause);
  }
}
