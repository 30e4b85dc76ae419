package dev.penstock.engine.partition;

import dev.penstock.engine.owner.LogWriter;
import dev.penstock.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Detects that a partition's entries do not commit. The partition then appends neither records nor
 * heartbeats, so an entry's ingest time proves that sources got receipts at about that time. A
 * {@code silence} relies on that.
 */
final class CommitMonitor {
  private static final long MAX_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private final LogWriter writer;
  private final Runnable onStallEnd;

  /** Whether the entries that were appended until {@link #sampleNanos} are uncommitted. */
  private boolean awaitsCommit;

  private long sampleNanos;

  CommitMonitor(EventLoop loop, LogWriter writer, Runnable onStallEnd) {
    this.loop = loop;
    this.writer = writer;
    this.onStallEnd = onStallEnd;
  }

  boolean isStalled() {
    return awaitsCommit && loop.getMonotonicNanos() - sampleNanos > MAX_COMMIT_NANOS;
  }

  /** Call it after each append. */
  void observeAppend() {
    if (!awaitsCommit && writer.getLog().getCommitOffset() < writer.getLog().getEndOffset()) {
      awaitsCommit = true;
      sampleNanos = loop.getMonotonicNanos();
      writer.runAfterCommit(() -> {
        boolean wasStalled = isStalled();
        awaitsCommit = false;
        observeAppend();
        if (wasStalled) {
          onStallEnd.run();
        }
      });
    }
  }
}
