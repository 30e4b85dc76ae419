package dev.penstock.log;

import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.Shard;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries the replication messages of all logs of a server. Used only on the event loop. */
final class Transport {
  private static final Logger LOGGER = LoggerFactory.getLogger(Transport.class);

  /** Handles one incoming message. */
  interface Receiver {
    void receiveMessage(Peer sender, long senderIncarnation, ReplicationMessage message);
  }

  final LogConfig config;
  final FlushScheduler flushScheduler;
  final CatchUpThrottle catchUpThrottle;

  private final EventLoop loop;
  private final long incarnation;
  private final Receiver receiver;
  private final Network.Endpoint<ReplicationFrame> endpoint;
  private final Map<String, Peer> peers = new HashMap<>();
  private final LinkedHashSet<Peer> readyPeers = new LinkedHashSet<>();
  private final LinkedHashSet<Peer> sendingPeers = new LinkedHashSet<>();
  private boolean isSendScheduled;
  private long lastSessionNumber;

  /** Each flush runs {@code flushStorage} first, so that the local sync overlaps replication. */
  Transport(
      EventLoop loop,
      Network network,
      long incarnation,
      LogConfig config,
      Runnable flushStorage,
      Receiver receiver) {
    this.loop = loop;
    this.incarnation = incarnation;
    this.config = config;
    this.receiver = receiver;
    this.catchUpThrottle = new CatchUpThrottle(loop, config);
    this.flushScheduler =
        new FlushScheduler(
            loop,
            () -> {
              flushStorage.run();
              flushPeers();
            });
    this.endpoint = network.openEndpoint(ReplicationFrame.class, this::receiveFrame);
    network.addPeerListener((server, _) -> {
      Peer peer = peers.get(server);
      if (peer != null) {
        peer.handleReset();
      }
    });
  }

  Shard getShard() {
    return loop.getShard();
  }

  Peer getPeer(String server) {
    return peers.computeIfAbsent(server, name -> new Peer(name, this));
  }

  ReplicationMessage.Session createSession(long generation) {
    return new ReplicationMessage.Session(generation, ++lastSessionNumber);
  }

  void markReady(Peer peer) {
    readyPeers.add(peer);
  }

  void scheduleSend(Peer peer) {
    sendingPeers.add(peer);
    if (!isSendScheduled) {
      isSendScheduled = true;
      loop.execute(() -> {
        isSendScheduled = false;
        sendQueued();
      });
    }
  }

  void sendFrame(
      String server, Network.Lane lane, boolean isProbe, List<ReplicationMessage> messages) {
    endpoint.send(
        server,
        lane,
        new ReplicationFrame(ReplicationFrame.VERSION, incarnation, isProbe, messages));
  }

  private void flushPeers() {
    while (!readyPeers.isEmpty()) {
      readyPeers.removeFirst().pollLinks();
    }
    sendQueued();
  }

  private void sendQueued() {
    while (!sendingPeers.isEmpty()) {
      sendingPeers.removeFirst().sendQueued();
    }
  }

  private void receiveFrame(String server, ReplicationFrame frame) {
    if (frame.version() != ReplicationFrame.VERSION) {
      LOGGER.error(
          "Unsupported replication protocol: server={}, version={}, supportedVersion={}",
          server,
          frame.version(),
          ReplicationFrame.VERSION);
      return;
    }
    Peer peer = getPeer(server);
    peer.markReachable();
    if (frame.isProbe()) {
      sendFrame(server, Network.Lane.LIVE, false, List.of());
    }
    for (ReplicationMessage message : frame.messages()) {
      receiver.receiveMessage(peer, frame.incarnation(), message);
    }
  }
}
