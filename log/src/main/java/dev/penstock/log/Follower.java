package dev.penstock.log;

import dev.penstock.log.ReplicationMessage.Acknowledge;
import dev.penstock.log.ReplicationMessage.Align;
import dev.penstock.log.ReplicationMessage.Append;
import dev.penstock.log.ReplicationMessage.Entries;
import dev.penstock.log.ReplicationMessage.Refuse;
import dev.penstock.log.ReplicationMessage.Sealed;
import dev.penstock.log.ReplicationMessage.Session;
import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.log.storage.StoredLog;
import org.jspecify.annotations.Nullable;

/** A follower's side of one session. Used only on the event loop. */
final class Follower {
  private final ServerContext context;
  private final Replica replica;
  private final StoredLog log;
  private final Peer primary;
  private final long primaryIncarnation;
  private final Session session;
  private boolean isAligned;
  private boolean isClosed;
  private @Nullable Acknowledge sentAcknowledge;
  private long catchUpOffset;
  private long syncedOffset = -1;
  private long primaryCommitOffset;
  private long primaryReleaseOffset;
  private OffsetRanges primaryReleasedRanges = OffsetRanges.EMPTY;

  Follower(
      ServerContext context,
      Replica replica,
      StoredLog log,
      Peer primary,
      long primaryIncarnation,
      Session session) {
    this.context = context;
    this.replica = replica;
    this.log = log;
    this.primary = primary;
    this.primaryIncarnation = primaryIncarnation;
    this.session = session;
  }

  boolean isSession(long senderIncarnation, Session senderSession) {
    return primaryIncarnation == senderIncarnation && session.equals(senderSession);
  }

  /** Answers the seal once it is durable. */
  void start() {
    Sealed sealed = new Sealed(log.getLogId(), session, replica.isTrusted(), log.getState());
    runAfterSync(() -> primary.sendMessage(sealed));
  }

  void close() {
    isClosed = true;
  }

  /** Tells the primary that this session is over. */
  void sendRefusal() {
    primary.sendMessage(new Refuse(log.getLogId(), session, log.getSealedGeneration()));
  }

  void handleAlign(Align align) {
    if (align.isRestart()) {
      log.restartAt(align.offset(), align.previousGeneration());
    } else {
      log.truncateFrom(align.offset());
    }
    replica.getRetention().checkMissingEntries();
    isAligned = true;
    catchUpOffset = align.catchUpOffset();
    acknowledgeAfterSync();
  }

  void handleAppend(Append append) {
    Entries entries = append.entries();
    if (!isAligned) {
      // Only offsets can overtake the alignment, on the other lane. Later messages repeat them.
      return;
    }
    if (entries != null) {
      if (entries.offset() != log.getEndOffset()) {
        sendRefusal();
        return;
      }
      entries.appendTo(log, Long.MAX_VALUE);
      if (entries.releasedCount() > 0) {
        replica.getRetention().checkMissingEntries();
      }
      acknowledgeAfterSync();
    }
    boolean hadDeferredEntries = log.hasDeferredEntries();
    primaryCommitOffset = Math.max(primaryCommitOffset, append.commitOffset());
    primaryReleaseOffset = Math.max(primaryReleaseOffset, append.releaseOffset());
    log.advanceCommit(primaryCommitOffset);
    log.advanceRelease(primaryReleaseOffset);
    if (append.releasedRanges() != null) {
      primaryReleasedRanges =
          primaryReleasedRanges
              .addAll(append.releasedRanges())
              .retainRange(primaryReleaseOffset, primaryCommitOffset);
    }
    log.releaseRanges(primaryReleasedRanges);
    replica.scheduleUpdate();
    if (hadDeferredEntries) {
      reportChanges();
    }
  }

  /** Repeats the last acknowledgement if one of its flags has changed. */
  void reportChanges() {
    if (syncedOffset >= 0 && !createAcknowledge().equals(sentAcknowledge)) {
      sendAcknowledge();
    }
  }

  private void acknowledgeAfterSync() {
    long endOffset = log.getEndOffset();
    runAfterSync(() -> {
      syncedOffset = Math.max(syncedOffset, endOffset);
      sendAcknowledge();
    });
  }

  private void sendAcknowledge() {
    if (syncedOffset >= catchUpOffset && !log.hasDeferredEntries()) {
      replica.markTrusted();
    }
    sentAcknowledge = createAcknowledge();
    primary.sendMessage(sentAcknowledge);
  }

  private Acknowledge createAcknowledge() {
    return new Acknowledge(
        log.getLogId(),
        session,
        syncedOffset,
        log.getSpace().isOutOfSpace(),
        replica.isReplaying(),
        log.getSpace().isSpaceCritical(),
        log.hasDeferredEntries(),
        replica.getRetention().getBackfillSources(),
        replica.lacksMemory());
  }

  private void runAfterSync(Runnable action) {
    context
        .store()
        .flushThenRun(() -> {
          if (!isClosed) {
            action.run();
          }
        });
  }
}
