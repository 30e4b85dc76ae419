package dev.penstock.log;

import dev.penstock.log.ReplicationMessage.Entries;
import dev.penstock.log.ReplicationMessage.Fetch;
import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.log.storage.StoredLog;
import dev.penstock.runtime.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a replica's unreadable entries with copies from its peers, which it asks in turn until
 * one has them. Deferred entries wait for space, unless they are required. Used only on the event
 * loop.
 */
final class Repairer {
  static final long RETRY_NANOS = 100_000_000;

  private final ServerContext context;
  private final StoredLog log;
  private final Runnable onRepaired;
  private List<String> sources = List.of();
  private int sourceIndex;
  private boolean isWriting;
  private long requiredEndOffset;
  private boolean ignoresBudget;
  private EventLoop.@Nullable Timer timer;

  Repairer(ServerContext context, StoredLog log, Runnable onRepaired) {
    this.onRepaired = onRepaired;
    this.context = context;
    this.log = log;
  }

  void setVoters(List<String> voters) {
    sources = voters.stream().filter(server -> !server.equals(context.name())).toList();
    repairIfNeeded();
  }

  void setIgnoresBudget(boolean newIgnoresBudget) {
    ignoresBudget = newIgnoresBudget;
    repairIfNeeded();
  }

  boolean hasSources() {
    return !sources.isEmpty();
  }

  /** Copies the entries that are deferred now, even beyond the disk budget. */
  void requireDeferredEntries() {
    if (log.hasDeferredEntries()) {
      requiredEndOffset = log.getEndOffset();
      repairIfNeeded();
    }
  }

  void repairIfNeeded() {
    long offset = log.findCorruptOffset();
    if (offset < 0 || timer != null || isWriting || sources.isEmpty()) {
      return;
    }
    if (!ignoresBudget
        && offset >= requiredEndOffset
        && log.hasDeferredEntries()
        && log.getSpace().isSpaceCritical()) {
      return;
    }
    sourceIndex %= sources.size();
    context
        .transport()
        .getPeer(sources.get(sourceIndex))
        .sendMessage(new Fetch(log.getLogId(), log.getGenerationAt(offset), offset));
    timer =
        context
            .loop()
            .schedule(
                RETRY_NANOS,
                () -> {
                  timer = null;
                  sourceIndex++;
                  repairIfNeeded();
                });
  }

  void handleFetched(Entries entries) {
    if (isWriting
        || entries.isEmpty()
        || entries.offset() != log.findCorruptOffset()
        || entries.entryGeneration() != log.getGenerationAt(entries.offset())) {
      return;
    }
    if (entries.releasedCount() > 0) {
      long endOffset = Math.min(entries.getEndOffset(), log.getEndOf(entries.entryGeneration()));
      log.releaseRanges(OffsetRanges.of(entries.offset(), endOffset));
      onRepaired.run();
      return;
    }
    isWriting = true;
    log.repairEntries(
        entries.entryGeneration(),
        entries.offset(),
        entries.payloads(),
        () -> {
          isWriting = false;
          onRepaired.run();
          if (timer != null && log.findCorruptOffset() != entries.offset()) {
            timer.cancel();
            timer = null;
          }
          repairIfNeeded();
        });
  }
}
