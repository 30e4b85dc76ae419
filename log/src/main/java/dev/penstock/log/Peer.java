package dev.penstock.log;

import dev.penstock.runtime.Network;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The traffic of all logs to one other server, and its links. Used only on the event loop. */
final class Peer {
  /** The catch-up window is this fraction of the live one. */
  private static final int CATCH_UP_WINDOW_DIVISOR = 4;

  private final String name;
  private final Transport transport;
  private final Set<FollowerLink> links = new LinkedHashSet<>();
  private final PeerChannel live;
  private final PeerChannel catchUp;
  private boolean isReachable = true;

  Peer(String name, Transport transport) {
    this.name = name;
    this.transport = transport;
    LogConfig config = transport.config;
    this.live =
        new PeerChannel(
            this, transport, Network.Lane.LIVE, config.chunkBytes(), config.windowBytes());
    long catchUpBytes = Math.ceilDiv(config.windowBytes(), CATCH_UP_WINDOW_DIVISOR);
    this.catchUp =
        new PeerChannel(this, transport, Network.Lane.CATCH_UP, catchUpBytes, catchUpBytes);
  }

  String getName() {
    return name;
  }

  PeerChannel getLiveChannel() {
    return live;
  }

  PeerChannel getCatchUpChannel() {
    return catchUp;
  }

  boolean isReachable() {
    return isReachable;
  }

  void addLink(FollowerLink link) {
    links.add(link);
  }

  void removeLink(FollowerLink link) {
    links.remove(link);
  }

  void sendMessage(ReplicationMessage message) {
    live.sendMessage(message, 0);
  }

  void pollLinks() {
    live.pollLinks();
    catchUp.pollLinks();
  }

  void sendQueued() {
    live.sendQueued();
    catchUp.sendQueued();
  }

  /** Closes the sessions. Until the peer answers, one probe stands in for all its logs. */
  void handleReset() {
    boolean wasReachable = isReachable;
    isReachable = links.isEmpty();
    if (!isReachable) {
      transport.sendFrame(name, Network.Lane.LIVE, true, List.of());
      if (wasReachable) {
        List.copyOf(links).forEach(FollowerLink::handlePeerReset);
      }
    }
  }

  void markReachable() {
    if (!isReachable) {
      isReachable = true;
      List.copyOf(links).forEach(FollowerLink::openSession);
    }
  }
}
