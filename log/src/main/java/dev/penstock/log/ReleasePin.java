package dev.penstock.log;

import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.log.storage.StoredLog;

/**
 * Defers a primary's releases while a backup has yet to copy its log. Used only on the event loop.
 */
final class ReleasePin {
  private final StoredLog log;
  private boolean isPinned;
  private long deferredOffset;
  private OffsetRanges deferredRanges = OffsetRanges.EMPTY;

  ReleasePin(StoredLog log) {
    this.log = log;
  }

  boolean isPinned() {
    return isPinned;
  }

  void pinEntries() {
    isPinned = true;
  }

  /** Returns whether it has released entries. */
  boolean releaseBefore(long offset) {
    if (isPinned) {
      deferredOffset = Math.max(deferredOffset, offset);
      return false;
    }
    long previousOffset = log.getReleaseOffset();
    log.advanceRelease(offset);
    return log.getReleaseOffset() > previousOffset;
  }

  void releaseRanges(OffsetRanges ranges) {
    if (isPinned) {
      deferredRanges = deferredRanges.addAll(ranges);
    } else {
      log.releaseRanges(ranges);
    }
  }

  /** Performs the deferred releases if {@code isPrimary}. A later primary decides its own. */
  void unpinEntries(boolean isPrimary) {
    isPinned = false;
    if (isPrimary) {
      log.advanceRelease(deferredOffset);
      log.releaseRanges(deferredRanges);
    }
    deferredOffset = 0;
    deferredRanges = OffsetRanges.EMPTY;
  }
}
