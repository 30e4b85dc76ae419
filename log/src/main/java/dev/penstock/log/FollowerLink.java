package dev.penstock.log;

import dev.penstock.log.ReplicationMessage.Acknowledge;
import dev.penstock.log.ReplicationMessage.Align;
import dev.penstock.log.ReplicationMessage.Append;
import dev.penstock.log.ReplicationMessage.Entries;
import dev.penstock.log.ReplicationMessage.Refuse;
import dev.penstock.log.ReplicationMessage.Response;
import dev.penstock.log.ReplicationMessage.Seal;
import dev.penstock.log.ReplicationMessage.Sealed;
import dev.penstock.log.ReplicationMessage.Session;
import dev.penstock.log.storage.LogState;
import dev.penstock.log.storage.StoredLog;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A primary's side of one follower of one log. Used only on the event loop.
 *
 * <p>A session goes from sealing (no answer yet) to sealed to replicating; a reset or a refusal
 * closes it. Lanes are not ordered with each other, so a session changes lane only when nothing is
 * in flight.
 */
final class FollowerLink {
  private static final Logger LOGGER = LoggerFactory.getLogger(FollowerLink.class);
  private static final long MIN_RETRY_NANOS = 2_000_000;
  private static final long MAX_RETRY_NANOS = 200_000_000;
  private static final long MAX_LIVE_CHUNK_COUNT = 2;

  private record InFlight(
      long endOffset, long byteCount, PeerChannel.Share channel, long sendNanos) {}

  private final ServerContext context;
  private final Primary primary;
  private final StoredLog log;
  private final Peer peer;
  private final PeerChannel.Share liveChannel;
  private final PeerChannel.Share catchUpChannel;
  private final ArrayDeque<InFlight> inFlight = new ArrayDeque<>();
  private @Nullable Session session;
  private @Nullable Sealed sealed;
  private EventLoop.@Nullable Timer retryTimer;
  private long retryNanos = MIN_RETRY_NANOS;
  private long incarnation;
  private boolean isReplicating;
  private boolean isLagging;
  private boolean isReading;
  private boolean isCaughtUp;
  private boolean isReplaying;
  private boolean isOutOfSpace;

  /** Whether a released entry has proved unreadable, so that the follower must start after it. */
  private boolean skipsReleasedEntries;

  private long nextOffset;
  private long syncedOffset;
  private long catchUpOffset;
  private long sentCommitOffset;
  private long sentReleaseOffset;

  FollowerLink(ServerContext context, Primary primary, StoredLog log, String server) {
    this.context = context;
    this.primary = primary;
    this.log = log;
    this.peer = context.transport().getPeer(server);
    liveChannel = peer.getLiveChannel().openShare(log.getPipeline().getName());
    catchUpChannel = peer.getCatchUpChannel().openShare(log.getPipeline().getName());
    peer.addLink(this);
  }

  Peer getPeer() {
    return peer;
  }

  @Nullable Sealed getSealed() {
    return sealed;
  }

  long getIncarnation() {
    return incarnation;
  }

  long getSyncedOffset() {
    return syncedOffset;
  }

  boolean isReplicating() {
    return isReplicating;
  }

  boolean isLive() {
    return isReplicating && !isLagging;
  }

  boolean isCaughtUp() {
    return isCaughtUp && !isReplaying;
  }

  boolean isOutOfSpace() {
    return isOutOfSpace;
  }

  void openSession() {
    closeSession();
    if (peer.isReachable()) {
      session = context.transport().createSession(primary.getGeneration());
      peer.sendMessage(new Seal(log.getLogId(), session, primary.getVoters()));
    }
  }

  /** Closes the session and opens another one after a backoff. */
  void reopenLater() {
    closeSession();
    retryTimer = context.loop().schedule(retryNanos, this::openSession);
    retryNanos = Math.min(MAX_RETRY_NANOS, 2 * retryNanos);
    primary.handleLinkChange();
  }

  void handlePeerReset() {
    closeSession();
    primary.handleLinkChange();
  }

  void close() {
    closeSession();
    liveChannel.removeLink(this);
    catchUpChannel.removeLink(this);
    peer.removeLink(this);
  }

  void handleResponse(long senderIncarnation, Response response) {
    if (!response.session().equals(session)) {
      return;
    }
    switch (response) {
      case Sealed message -> {
        sealed = message;
        incarnation = senderIncarnation;
        primary.handleSealed(this);
      }
      case Acknowledge message -> {
        if (isReplicating && senderIncarnation == incarnation) {
          handleAcknowledge(message);
        }
      }
      case Refuse _ -> reopenLater();
    }
  }

  /** Aligns a sealed follower with the primary's log, and starts sending entries. */
  void startReplication() {
    if (sealed == null) {
      return;
    }
    LogState follower = sealed.state();
    long commonOffset = log.getState().findCommonOffset(follower);
    if (follower.commitOffset() > Math.max(commonOffset, log.getReleaseOffset())) {
      LOGGER.error(
          "Excluding a replica with committed entries that the primary lacks: logId={}, server={},"
              + " commitOffset={}, commonOffset={}",
          log.getLogId(),
          peer.getName(),
          follower.commitOffset(),
          commonOffset);
      return;
    }
    // The follower may have deleted entries whose release never reached this replica. If they are
    // unreadable here, no repair can succeed.
    long releaseOffset = log.getState().mergeReleaseOffset(follower).releaseOffset();
    log.advanceCommit(releaseOffset);
    log.advanceRelease(releaseOffset);
    isReplicating = true;
    // A restart at the release offset would discard the entries that the follower retains.
    boolean keepsRetainedEntries =
        follower.retainOffset() > 0
            && !skipsReleasedEntries
            && commonOffset > 0
            && commonOffset >= Math.max(follower.commitOffset(), log.getStartOffset());
    skipsReleasedEntries = false;
    nextOffset =
        keepsRetainedEntries ? commonOffset : Math.max(commonOffset, log.getReleaseOffset());
    catchUpOffset = log.getEndOffset();
    isLagging = !isNearCommit();
    peer.sendMessage(
        new Align(
            log.getLogId(),
            sealed.session(),
            nextOffset,
            commonOffset < nextOffset,
            log.getGenerationAt(nextOffset - 1),
            catchUpOffset));
    inFlight.add(new InFlight(nextOffset, 0, liveChannel, 0));
    markReady();
    context.transport().flushScheduler.requestImmediateFlush();
  }

  /** Queues this link for the next flush, because there are new entries or offsets. */
  void markReady() {
    if (isReplicating) {
      getChannel().markReady(this);
    }
  }

  /** Sends one message, now that {@code channel} has an open window. */
  void sendNext(PeerChannel.Share channel) {
    Session current = session;
    if (current == null || !isReplicating || isReading || channel != getChannel()) {
      return;
    }
    if (nextOffset == log.getEndOffset() || (isOutOfSpace && !primary.isQuorumOutOfSpace())) {
      if (sentCommitOffset < log.getCommitOffset() || sentReleaseOffset < log.getReleaseOffset()) {
        sendAppend(current, null);
      }
      return;
    }
    boolean hasOtherLane = !inFlight.isEmpty() && inFlight.getLast().channel != channel;
    long generation = log.getGenerationAt(nextOffset);
    if (isLagging || nextOffset < log.getStartOffset()) {
      if (!hasOtherLane) {
        readForCatchUp(current, generation);
      }
      return;
    }
    int chunkBytes = context.config().chunkBytes();
    List<byte[]> payloads =
        log.readCached(nextOffset, log.getEndOf(generation), channel.getMessageLimitBytes());
    // On the live lane, the entries of all other logs would wait for a large one.
    if (payloads.isEmpty() || payloads.getFirst().length > MAX_LIVE_CHUNK_COUNT * chunkBytes) {
      isLagging = true;
    } else if (hasOtherLane) {
      return;
    } else {
      sendAppend(current, new Entries(generation, nextOffset, payloads));
    }
    if (nextOffset < log.getEndOffset()) {
      markReady();
    }
  }

  private void readForCatchUp(Session current, long generation) {
    int chunkBytes = context.config().chunkBytes();
    isReading = true;
    catchUpChannel.acquireWindow(chunkBytes);
    log.readEntries(
        nextOffset,
        log.getEndOf(generation),
        chunkBytes,
        payloads -> {
          Entries entries = new Entries(generation, nextOffset, payloads);
          long delayNanos =
              current.equals(session)
                      && entries.offset() < log.getCommitOffset()
                      && primary.hasLiveQuorum()
                  ? context.transport().catchUpThrottle.reserveBytes(entries.getByteCount())
                  : 0;
          context.loop().schedule(delayNanos, () -> finishCatchUpRead(current, entries));
        });
  }

  private void finishCatchUpRead(Session current, Entries entries) {
    catchUpChannel.releaseWindow(context.config().chunkBytes());
    if (!current.equals(session)) {
      return;
    }
    isReading = false;
    if (entries.payloads().isEmpty()) {
      skipsReleasedEntries = entries.offset() < log.getReleaseOffset();
      reopenLater();
      return;
    }
    sendAppend(current, entries);
    isLagging = !isNearCommit();
    markReady();
    context.transport().flushScheduler.requestImmediateFlush();
  }

  private void sendAppend(Session current, @Nullable Entries entries) {
    PeerChannel.Share channel = getChannel();
    long byteCount = 0;
    if (entries != null) {
      // The empty entry that starts a generation is free, so that no window delays a failover.
      boolean isEmpty = entries.payloads().size() == 1 && entries.payloads().getFirst().length == 0;
      byteCount = isEmpty ? 0 : entries.getByteCount();
      nextOffset = entries.getEndOffset();
      inFlight.add(
          new InFlight(nextOffset, byteCount, channel, context.loop().getMonotonicNanos()));
      channel.acquireWindow(byteCount);
    }
    sentCommitOffset = log.getCommitOffset();
    sentReleaseOffset = log.getReleaseOffset();
    channel.sendMessage(
        new Append(log.getLogId(), current, entries, sentCommitOffset, sentReleaseOffset),
        byteCount);
  }

  private void handleAcknowledge(Acknowledge message) {
    syncedOffset = Math.max(syncedOffset, message.syncedOffset());
    boolean hasDrainedOtherLane = false;
    while (!inFlight.isEmpty() && inFlight.getFirst().endOffset <= syncedOffset) {
      InFlight acknowledged = inFlight.removeFirst();
      if (acknowledged.byteCount > 0) {
        acknowledged.channel.recordLatency(
            acknowledged.sendNanos, context.loop().getMonotonicNanos());
      }
      acknowledged.channel.releaseWindow(acknowledged.byteCount);
      hasDrainedOtherLane = inFlight.isEmpty() && acknowledged.channel != getChannel();
    }
    if (hasDrainedOtherLane) {
      markReady();
      context.transport().flushScheduler.requestImmediateFlush();
    }
    boolean becomesCaughtUp = !isCaughtUp && !isLagging && syncedOffset >= catchUpOffset;
    if (becomesCaughtUp) {
      isCaughtUp = true;
      retryNanos = MIN_RETRY_NANOS;
    }
    if (becomesCaughtUp
        || isOutOfSpace != message.isOutOfSpace()
        || isReplaying != message.isReplaying()) {
      isReplaying = message.isReplaying();
      isOutOfSpace = message.isOutOfSpace();
      primary.handleLinkChange();
    }
    primary.advanceCommit();
  }

  /** Returns whether the committed entries that the follower lacks are one cached chunk at most. */
  private boolean isNearCommit() {
    long commitOffset = log.getCommitOffset();
    int chunkBytes = context.config().chunkBytes();
    return nextOffset + log.readCached(nextOffset, commitOffset, chunkBytes).size() >= commitOffset;
  }

  private PeerChannel.Share getChannel() {
    return isLagging ? catchUpChannel : liveChannel;
  }

  private void closeSession() {
    if (retryTimer != null) {
      retryTimer.cancel();
      retryTimer = null;
    }
    inFlight.forEach(message -> message.channel.releaseWindow(message.byteCount));
    inFlight.clear();
    session = null;
    sealed = null;
    isReplicating = isReading = isCaughtUp = isOutOfSpace = false;
    syncedOffset = sentCommitOffset = sentReleaseOffset = 0;
  }
}
