package dev.penstock.log;

import dev.penstock.log.storage.PipelineUsage;
import dev.penstock.runtime.DelayWindow;
import dev.penstock.runtime.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/**
 * One lane to a peer, which the pipelines take turns to use. Each pipeline's unacknowledged bytes
 * have a {@link DelayWindow}. An acknowledgement follows the follower's sync, so the window keeps a
 * pipeline from building a queue on the link or in the follower's write-ahead log. Used only on the
 * event loop.
 */
final class PeerChannel {
  private final Peer peer;
  private final Transport transport;
  private final Network.Lane lane;
  private final long minShareBytes;
  private final long windowBytes;
  private final Map<String, Share> shares = new HashMap<>();
  private final LinkedHashSet<Share> readyShares = new LinkedHashSet<>();

  /** The shares that have ready links, and wait for an acknowledgement. */
  private final LinkedHashSet<Share> blockedShares = new LinkedHashSet<>();

  private List<ReplicationMessage> queued = new ArrayList<>();
  private long queuedBytes;
  private long inFlightBytes;

  /** One pipeline's part of the channel. */
  final class Share {
    private final String pipeline;
    private final DelayWindow window;
    private final LinkedHashSet<FollowerLink> readyLinks = new LinkedHashSet<>();
    private int linkCount;
    private long ownBytes;

    private Share(String pipeline) {
      this.pipeline = pipeline;
      window =
          new DelayWindow(
              minShareBytes, minShareBytes, windowBytes, transport.loop.getMonotonicNanos());
    }

    void sendMessage(ReplicationMessage message, long payloadBytes) {
      PeerChannel.this.sendMessage(message, payloadBytes);
    }

    /** Lets {@code link} send at the next flush that finds the window open. */
    void markReady(FollowerLink link) {
      if (readyLinks.add(link) && readyLinks.size() == 1) {
        readyShares.add(this);
        transport.markReady(peer);
      }
    }

    /** Returns the size of the next message. One entry is sent even if it is larger. */
    int getMessageLimitBytes() {
      return Math.clamp(window.getLimitBytes() - ownBytes, 1, transport.config.chunkBytes());
    }

    void acquireWindow(long byteCount) {
      ownBytes += byteCount;
      inFlightBytes += byteCount;
    }

    void recordLatency(long sendNanos, long nowNanos) {
      window.recordLatency(sendNanos, nowNanos);
    }

    void releaseWindow(long byteCount) {
      ownBytes -= byteCount;
      inFlightBytes -= byteCount;
      if (!blockedShares.isEmpty()) {
        blockedShares.removeIf(Share::tryUnblock);
      }
    }

    /** Ends the use that {@link #openShare} started for {@code link}. */
    void removeLink(FollowerLink link) {
      readyLinks.remove(link);
      if (readyLinks.isEmpty()) {
        readyShares.remove(this);
        blockedShares.remove(this);
      }
      if (--linkCount == 0) {
        shares.remove(pipeline);
      }
    }

    private boolean tryUnblock() {
      if (!isOpen()) {
        return false;
      }
      readyShares.add(this);
      transport.markReady(peer);
      transport.flushScheduler.requestImmediateFlush();
      return true;
    }

    private boolean isOpen() {
      return ownBytes < window.getLimitBytes()
          && (inFlightBytes < windowBytes
              || PipelineUsage.mayUseReserve(ownBytes, inFlightBytes, windowBytes));
    }
  }

  /** A pipeline's window is from {@code minShareBytes} to the channel's {@code windowBytes}. */
  PeerChannel(
      Peer peer, Transport transport, Network.Lane lane, long minShareBytes, long windowBytes) {
    this.peer = peer;
    this.transport = transport;
    this.lane = lane;
    this.minShareBytes = minShareBytes;
    this.windowBytes = windowBytes;
  }

  /** Returns the share of {@code pipeline} for one more link. */
  Share openShare(String pipeline) {
    Share share = shares.computeIfAbsent(pipeline, Share::new);
    share.linkCount++;
    return share;
  }

  /** Queues a message for the frame that is sent after the current loop tasks. */
  void sendMessage(ReplicationMessage message, long payloadBytes) {
    queued.add(message);
    queuedBytes += payloadBytes;
    if (queuedBytes >= transport.config.chunkBytes()) {
      sendQueued();
    } else {
      transport.scheduleSend(peer);
    }
  }

  /** Lets the pipelines send one message at a time, in turn, while their windows are open. */
  void pollLinks() {
    while (!readyShares.isEmpty()) {
      Share share = readyShares.removeFirst();
      if (!share.isOpen()) {
        share.window.markFull();
        blockedShares.add(share);
        continue;
      }
      FollowerLink link = share.readyLinks.removeFirst();
      if (!share.readyLinks.isEmpty()) {
        readyShares.add(share);
      }
      link.sendNext(share);
    }
  }

  void sendQueued() {
    if (!queued.isEmpty()) {
      List<ReplicationMessage> messages = queued;
      queued = new ArrayList<>();
      queuedBytes = 0;
      transport.sendFrame(peer.getName(), lane, false, messages);
    }
  }
}
