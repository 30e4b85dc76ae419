package dev.penstock.log;

import dev.penstock.log.ReplicationMessage.PingServer;
import dev.penstock.log.ReplicationMessage.PongServer;
import java.util.ArrayDeque;

/**
 * Confirms the sessions of all logs with one peer by one ping. Used only on the event loop.
 *
 * <p>A follower raises its <em>session epoch</em> for a peer whenever it closes a session of that
 * peer. So a session that was open in an epoch is open while the same incarnation reports it.
 */
final class PingBatcher {
  private record Waiter(long serverPingNumber, FollowerLink link, long logPingNumber) {}

  private final Peer peer;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long localEpoch = 1;
  private long pingCount;
  private boolean isPingQueued;

  PingBatcher(Peer peer) {
    this.peer = peer;
  }

  long getLocalEpoch() {
    return localEpoch;
  }

  void advanceLocalEpoch() {
    localEpoch++;
  }

  /** Passes {@code link} the answer to a ping that leaves after this call. */
  void requestPing(FollowerLink link, long logPingNumber) {
    if (!isPingQueued) {
      isPingQueued = true;
      peer.sendMessage(new PingServer(++pingCount));
    }
    waiters.add(new Waiter(pingCount, link, logPingNumber));
  }

  void handleFrameSent() {
    isPingQueued = false;
  }

  void handlePing(PingServer ping, long senderIncarnation) {
    peer.sendMessage(new PongServer(senderIncarnation, ping.number(), localEpoch));
  }

  void handlePong(PongServer pong, long senderIncarnation) {
    while (!waiters.isEmpty() && waiters.element().serverPingNumber <= pong.number()) {
      Waiter waiter = waiters.remove();
      waiter.link.handleServerPong(senderIncarnation, pong.sessionEpoch(), waiter.logPingNumber);
    }
  }

  /** Each link repeats its ping once it has a new session. */
  void handleReset() {
    waiters.clear();
  }
}
