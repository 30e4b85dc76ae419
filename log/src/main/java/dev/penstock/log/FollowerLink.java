package dev.penstock.log;

import dev.penstock.core.Backoff;
import dev.penstock.log.ReplicationMessage.Acknowledge;
import dev.penstock.log.ReplicationMessage.Align;
import dev.penstock.log.ReplicationMessage.Append;
import dev.penstock.log.ReplicationMessage.Entries;
import dev.penstock.log.ReplicationMessage.Ping;
import dev.penstock.log.ReplicationMessage.Pong;
import dev.penstock.log.ReplicationMessage.Refuse;
import dev.penstock.log.ReplicationMessage.Response;
import dev.penstock.log.ReplicationMessage.Seal;
import dev.penstock.log.ReplicationMessage.Sealed;
import dev.penstock.log.ReplicationMessage.Session;
import dev.penstock.log.storage.LogState;
import dev.penstock.log.storage.OffsetRanges;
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
  private static final Backoff BACKOFF = Backoff.ofMillis(2, 200);

  private record InFlight(long endOffset, long byteCount, Peer.Channel channel) {}

  private final ServerContext context;
  private final Primary primary;
  private final StoredLog log;
  private final Peer peer;
  private final ArrayDeque<InFlight> inFlight = new ArrayDeque<>();
  private @Nullable Session session;
  private @Nullable Sealed sealed;
  private EventLoop.@Nullable Timer retryTimer;
  private long retryNanos = BACKOFF.minNanos();
  private long incarnation;
  private boolean isReplicating;
  private boolean isLagging;
  private boolean isReading;
  private boolean isCaughtUp;
  private boolean isReplaying;
  private boolean lacksMemory;
  private boolean isOutOfSpace;
  private boolean isSpaceCritical;
  private boolean hasDeferredEntries;
  private List<String> backfillSources = List.of();
  private long nextOffset;
  private long syncedOffset;
  private long catchUpOffset;
  private long sentCommitOffset;
  private long sentReleaseOffset;
  private OffsetRanges sentReleasedRanges = OffsetRanges.EMPTY;
  private long answeredPingNumber;

  FollowerLink(ServerContext context, Primary primary, StoredLog log, String server) {
    this.context = context;
    this.primary = primary;
    this.log = log;
    this.peer = context.transport().getPeer(server);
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
    return isCaughtUp && !isReplaying && !hasDeferredEntries;
  }

  boolean lacksMemory() {
    return lacksMemory;
  }

  boolean hasDeferredEntries() {
    return hasDeferredEntries;
  }

  List<String> getBackfillSources() {
    return backfillSources;
  }

  boolean isOutOfSpace() {
    return isOutOfSpace;
  }

  long getAnsweredPingNumber() {
    return answeredPingNumber;
  }

  void sendPing(long number) {
    if (sealed != null) {
      peer.sendMessage(new Ping(log.getLogId(), sealed.session(), number));
    }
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
    retryNanos = BACKOFF.getNextDelayNanos(retryNanos);
    primary.handleLinkChange();
  }

  void handlePeerReset() {
    closeSession();
    primary.handleLinkChange();
  }

  void close() {
    closeSession();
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
      case Pong pong -> {
        answeredPingNumber = pong.number();
        primary.runConfirmedActions();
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
    nextOffset = Math.max(commonOffset, log.getReleaseOffset());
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
    inFlight.add(new InFlight(nextOffset, 0, peer.getLiveChannel()));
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
  void sendNext(Peer.Channel channel) {
    Session current = session;
    if (current == null || !isReplicating || isReading || channel != getChannel()) {
      return;
    }
    if (nextOffset == log.getEndOffset() || (isOutOfSpace && !primary.isQuorumOutOfSpace())) {
      if (nextOffset < log.getCommitOffset()) {
        markSkipped();
      }
      if (sentCommitOffset < log.getCommitOffset()
          || sentReleaseOffset < log.getReleaseOffset()
          || !sentReleasedRanges.equals(log.getReleasedRanges())) {
        sendAppend(current, null);
      }
      return;
    }
    if (!inFlight.isEmpty() && inFlight.getLast().channel != channel) {
      return;
    }
    long generation = log.getGenerationAt(nextOffset);
    if (isSpaceCritical && nextOffset >= log.getStartOffset() && !isNearCommit()) {
      // A quorum without this follower holds the committed entries. New commits need only later
      // ones.
      long count = Math.min(log.getCommitOffset(), log.getEndOf(generation)) - nextOffset;
      sendCatchUp(current, new Entries(generation, nextOffset, List.of(), 0, count));
      return;
    }
    if (isLagging || nextOffset < log.getStartOffset()) {
      readForCatchUp(current);
      return;
    }
    List<byte[]> payloads =
        log.getReader()
            .readCached(nextOffset, log.getEndOf(generation), context.config().chunkBytes());
    if (payloads.isEmpty()) {
      isLagging = true;
    } else {
      sendAppend(current, new Entries(generation, nextOffset, payloads));
    }
    if (nextOffset < log.getEndOffset()) {
      markReady();
    }
  }

  private void markSkipped() {
    catchUpOffset = log.getEndOffset();
    if (isCaughtUp) {
      isCaughtUp = false;
      primary.markStatusChanged();
    }
  }

  private void readForCatchUp(Session current) {
    int chunkBytes = context.config().chunkBytes();
    isReading = true;
    peer.getCatchUpChannel().acquireWindow(chunkBytes);
    Entries.read(
        log,
        nextOffset,
        chunkBytes,
        entries -> {
          long delayNanos =
              current.equals(session) && primary.hasLiveQuorum()
                  ? context.transport().catchUpThrottle.reserveBytes(entries.getByteCount())
                  : 0;
          context.loop().schedule(delayNanos, () -> finishCatchUpRead(current, entries));
        });
  }

  private void finishCatchUpRead(Session current, Entries entries) {
    peer.getCatchUpChannel().releaseWindow(context.config().chunkBytes());
    if (!current.equals(session)) {
      return;
    }
    isReading = false;
    if (entries.isEmpty()) {
      reopenLater();
      return;
    }
    sendCatchUp(current, entries);
  }

  private void sendCatchUp(Session current, Entries entries) {
    sendAppend(current, entries);
    isLagging = !isNearCommit();
    markReady();
    context.transport().flushScheduler.requestImmediateFlush();
  }

  private void sendAppend(Session current, @Nullable Entries entries) {
    Peer.Channel channel = getChannel();
    long byteCount = 0;
    if (entries != null) {
      byteCount = entries.getByteCount();
      nextOffset = entries.getEndOffset();
      inFlight.add(new InFlight(nextOffset, byteCount, channel));
      channel.acquireWindow(byteCount);
    }
    sentCommitOffset = log.getCommitOffset();
    sentReleaseOffset = log.getReleaseOffset();
    boolean hasNewRanges = !sentReleasedRanges.equals(log.getReleasedRanges());
    sentReleasedRanges = log.getReleasedRanges();
    channel.sendMessage(
        new Append(
            log.getLogId(),
            current,
            entries,
            sentCommitOffset,
            sentReleaseOffset,
            hasNewRanges ? sentReleasedRanges : null),
        byteCount);
  }

  private void handleAcknowledge(Acknowledge message) {
    syncedOffset = Math.max(syncedOffset, message.syncedOffset());
    isSpaceCritical = message.isSpaceCritical();
    boolean hasDrainedOtherLane = false;
    while (!inFlight.isEmpty() && inFlight.getFirst().endOffset <= syncedOffset) {
      InFlight acknowledged = inFlight.removeFirst();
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
      retryNanos = BACKOFF.minNanos();
    }
    if (becomesCaughtUp
        || isOutOfSpace != message.isOutOfSpace()
        || isReplaying != message.isReplaying()
        || lacksMemory != message.lacksMemory()
        || hasDeferredEntries != message.hasDeferredEntries()
        || !backfillSources.equals(message.backfillSources())) {
      backfillSources = message.backfillSources();
      hasDeferredEntries = message.hasDeferredEntries();
      isReplaying = message.isReplaying();
      lacksMemory = message.lacksMemory();
      isOutOfSpace = message.isOutOfSpace();
      primary.handleLinkChange();
    }
    primary.advanceCommit();
  }

  /** Returns whether the committed entries that the follower lacks are one cached chunk at most. */
  private boolean isNearCommit() {
    long commitOffset = log.getCommitOffset();
    int chunkBytes = context.config().chunkBytes();
    return nextOffset + log.getReader().readCached(nextOffset, commitOffset, chunkBytes).size()
        >= commitOffset;
  }

  private Peer.Channel getChannel() {
    return isLagging ? peer.getCatchUpChannel() : peer.getLiveChannel();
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
    isReplicating = isReading = isCaughtUp = isOutOfSpace = isSpaceCritical = false;
    syncedOffset = sentCommitOffset = sentReleaseOffset = 0;
    sentReleasedRanges = OffsetRanges.EMPTY;
  }
}
