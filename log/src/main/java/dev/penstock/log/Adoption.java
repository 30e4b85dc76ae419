package dev.penstock.log;

import dev.penstock.log.ReplicationMessage.Entries;
import dev.penstock.log.ReplicationMessage.Fetch;
import dev.penstock.log.ReplicationMessage.Sealed;
import dev.penstock.log.storage.LogState;
import dev.penstock.log.storage.StoredLog;
import java.util.Objects;

/** Copies the most advanced sealed log into a new primary's log. Used only on the event loop. */
final class Adoption {
  private final ServerContext context;
  private final StoredLog log;
  private final FollowerLink source;
  private final ReplicationMessage.Session session;
  private final LogState target;
  private final Runnable onDone;
  private boolean isCancelled;

  Adoption(
      ServerContext context, StoredLog log, FollowerLink source, LogState target, Runnable onDone) {
    this.context = context;
    this.log = log;
    this.source = source;
    this.session = Objects.requireNonNull(source.getSealed()).session();
    this.target = target;
    this.onDone = onDone;
  }

  void start() {
    long commonOffset = log.getState().findCommonOffset(target);
    if (commonOffset < target.releaseOffset() && log.getCommitOffset() <= target.releaseOffset()) {
      log.restartAt(
          target.releaseOffset(), target.history().getGenerationAt(target.releaseOffset() - 1));
    } else {
      log.truncateFrom(commonOffset);
    }
    fetchNext();
  }

  void cancel() {
    isCancelled = true;
  }

  /** Returns whether the session that described the adopted log is still open. */
  boolean isSourceSealed() {
    Sealed current = source.getSealed();
    return current != null && current.session().equals(session);
  }

  void handleFetched(Peer sender, Entries entries) {
    if (sender != source.getPeer()
        || entries.offset() != log.getEndOffset()
        || entries.entryGeneration() != target.history().getGenerationAt(entries.offset())) {
      return;
    }
    if (entries.isEmpty()) {
      source.reopenLater();
      return;
    }
    entries.appendTo(log, target.history().getEndOf(entries.entryGeneration(), target.endOffset()));
    if (log.getEndOffset() == target.endOffset()) {
      fetchNext();
    } else {
      context.store().flushThenRun(this::fetchNext);
    }
  }

  private void fetchNext() {
    if (isCancelled) {
      return;
    }

    log.advanceCommit(target.commitOffset());
    log.advanceRelease(target.releaseOffset());
    long offset = log.getEndOffset();
    if (offset == target.endOffset()) {
      onDone.run();
    } else {
      long generation = target.history().getGenerationAt(offset);
      source.getPeer().sendMessage(new Fetch(log.getLogId(), generation, offset));
    }
  }
}
