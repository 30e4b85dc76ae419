package dev.penstock.engine.feed;

import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.RevisionRange;
import dev.penstock.engine.execution.Scheduler;
import dev.penstock.engine.protocol.RecordKeys;
import dev.penstock.operator.Junction;
import dev.penstock.runtime.Shard;
import java.util.Arrays;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Collects the keys of one partition's backlog from the log in which its stream starts. No node
 * between that log and a task changes a key, and that log also has the records which wait at a
 * paused node upstream. The scan fails if the log has released them, or if there are too many keys.
 */
public final class KeyScan implements Scheduler.Pollable {
  /** The limit for all scans of a server, which then occupy about 8 MiB. */
  private static final long MAX_KEY_COUNT = 500_000;

  private final Feeds feeds;
  private final long partitionId;
  private final Scheduler.Share share;
  private final Runnable onScanned;
  private final Shard.Account keyCount;
  private final FeedBudget.Borrower borrower;
  private LongHashSet hashes = new LongHashSet();
  private @Nullable FeedReader reader;
  private Mark mark;
  private boolean isVariableLength;

  /** Every record of a lower revision has been scanned. */
  private long scannedRevision;

  private long endRevision;
  private boolean isScheduled;
  private boolean isClosed;

  /** {@code start} is a mark in the log {@code partitionId}. */
  public KeyScan(
      Feeds feeds,
      long taskId,
      long partitionId,
      Mark start,
      Scheduler.Share share,
      Runnable onScanned) {
    this.feeds = feeds;
    this.partitionId = partitionId;
    this.share = share;
    this.onScanned = onScanned;
    mark = start;
    borrower = new FeedBudget.Borrower(taskId, "key-scan");
    keyCount = feeds.getLinks().getLoop().getShard().openAccount("scanned-key-count");
  }

  /**
   * Returns whether the backlog from before {@code revision} is known to have none of {@code keys}.
   * It continues the scan up to that revision, and runs {@code onScanned} there.
   */
  public boolean excludesKeys(long revision, RecordKeys keys) {
    if (revision > endRevision) {
      endRevision = revision;
      wake();
    }
    // A key of another type has another hash, but can have the same state entry.
    return !isClosed
        && scannedRevision >= revision
        && (hashes.isEmpty()
            || Arrays.stream(keys.hashes())
                .noneMatch(
                    hash -> keys.isVariableLength() != isVariableLength || hashes.contains(hash)));
  }

  @Override
  public boolean poll() {
    isScheduled = !isClosed && scannedRevision < endRevision && scanEntry();
    return isScheduled;
  }

  @Override
  public boolean isNew(long nowNanos) {
    return false;
  }

  public void close() {
    isClosed = true;
    closeReader();
    keyCount.addUsage(-hashes.size());
    hashes = new LongHashSet();
  }

  private void wake() {
    if (!isScheduled && !isClosed) {
      isScheduled = true;
      share.addLane(this);
    }
  }

  /** Returns whether it has passed an entry. */
  private boolean scanEntry() {
    if (reader == null) {
      reader = feeds.openUnsharedReader(partitionId, mark, borrower, this::wake);
    }
    FeedEntry entry = reader.peek();
    if (entry == null) {
      if (reader.hasGap()) {
        close();
      } else {
        reader.requestLargeEntry();
      }
      return false;
    }
    boolean hasKeys = tryAddKeys(entry.getRecords());
    reader.advance(entry);
    mark = reader.getMark();
    RevisionRange revisions = entry.getHeader().mark().revisions();
    if (revisions != null) {
      scannedRevision = Math.min(revisions.barrierRevision(), revisions.oldestHeldRevision());
    } else if (entry.getBarrier() != null) {
      scannedRevision = entry.getBarrier().revision();
    }
    if (!hasKeys) {
      close();
    } else if (scannedRevision >= endRevision) {
      closeReader();
      onScanned.run();
    }
    return true;
  }

  private boolean tryAddKeys(Junction.@Nullable Output output) {
    if (output != null && output.records().getRowCount() > 0) {
      RecordKeys keys = RecordKeys.fromRecords("", output.records());
      int previousCount = hashes.size();
      // The type of the key can change at a barrier.
      if (previousCount > 0 && keys.isVariableLength() != isVariableLength) {
        return false;
      }
      isVariableLength = keys.isVariableLength();
      Arrays.stream(keys.hashes()).forEach(hashes::add);
      keyCount.addUsage(hashes.size() - previousCount);
    }
    return keyCount.getUsage() <= keyCount.getLimit(MAX_KEY_COUNT);
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }
}
