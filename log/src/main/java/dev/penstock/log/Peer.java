package dev.penstock.log;

import dev.penstock.runtime.Network;
import dev.penstock.runtime.Shard;
import dev.penstock.runtime.ShardAddresses;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The traffic of all logs to one shard of another server: shared frames, and the links that wait
 * for the windows, of which each pair of servers has one per lane. Used only on the event loop.
 */
final class Peer {
  /** The catch-up window is this fraction of the live one. */
  private static final int CATCH_UP_WINDOW_DIVISOR = 4;

  private final String name;
  private final String server;
  private final Transport transport;
  private final Set<FollowerLink> links = new LinkedHashSet<>();
  private final Channel live;
  private final Channel catchUp;
  private boolean isReachable = true;

  /** One lane to this peer. */
  final class Channel {
    private final Network.Lane lane;
    private final long windowBytes;
    private final LinkedHashSet<FollowerLink> readyLinks = new LinkedHashSet<>();
    private List<ReplicationMessage> queued = new ArrayList<>();
    private long queuedBytes;
    private long inFlightBytes;

    /** By server, the bytes in flight on this lane between all of its shards and the local ones. */
    private final Shard.Totals serverBytes;

    /** Whether the last poll has left links waiting for the window. */
    private boolean isBlocked;

    private Channel(Network.Lane lane, long windowBytes) {
      this.lane = lane;
      this.windowBytes = windowBytes;
      serverBytes = transport.getShard().openTotals("replication-bytes-" + lane);
    }

    /** Queues a message for the frame that is sent after the current loop tasks. */
    void sendMessage(ReplicationMessage message, long payloadBytes) {
      queued.add(message);
      queuedBytes += payloadBytes;
      if (queuedBytes >= transport.config.chunkBytes()) {
        sendQueued();
      } else {
        transport.scheduleSend(Peer.this);
      }
    }

    /** Lets {@code link} send at the next flush that finds the window open. */
    void markReady(FollowerLink link) {
      readyLinks.add(link);
      transport.markReady(Peer.this);
    }

    void acquireWindow(long byteCount) {
      inFlightBytes += byteCount;
      serverBytes.addValue(server, byteCount);
    }

    void releaseWindow(long byteCount) {
      boolean wasClosed = isBlocked || !isWindowOpen();
      isBlocked = false;
      inFlightBytes -= byteCount;
      serverBytes.addValue(server, -byteCount);
      if (wasClosed && !readyLinks.isEmpty()) {
        transport.markReady(Peer.this);
        transport.flushScheduler.requestImmediateFlush();
      }
    }

    /** An idle channel may always send, because only its own acknowledgements wake it. */
    boolean isWindowOpen() {
      return inFlightBytes == 0 || serverBytes.getTotal(server) < windowBytes;
    }

    private void pollLinks() {
      while (!readyLinks.isEmpty() && isWindowOpen()) {
        readyLinks.removeFirst().sendNext(this);
      }
      isBlocked = !readyLinks.isEmpty();
    }

    private void sendQueued() {
      if (!queued.isEmpty()) {
        List<ReplicationMessage> messages = queued;
        queued = new ArrayList<>();
        queuedBytes = 0;
        transport.sendFrame(name, lane, false, messages);
      }
    }
  }

  Peer(String name, Transport transport) {
    this.name = name;
    server = ShardAddresses.getServer(name);
    this.transport = transport;
    LogConfig config = transport.config;
    this.live = new Channel(Network.Lane.LIVE, config.windowBytes());
    this.catchUp =
        new Channel(
            Network.Lane.CATCH_UP, Math.ceilDiv(config.windowBytes(), CATCH_UP_WINDOW_DIVISOR));
  }

  String getName() {
    return name;
  }

  Channel getLiveChannel() {
    return live;
  }

  Channel getCatchUpChannel() {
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
    live.readyLinks.remove(link);
    catchUp.readyLinks.remove(link);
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
