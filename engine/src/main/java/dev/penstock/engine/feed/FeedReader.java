package dev.penstock.engine.feed;

import dev.penstock.engine.entry.Mark;
import org.jspecify.annotations.Nullable;

/**
 * One task's position in a feed. A reader that does not read holds no entry in memory, except a
 * barrier at which it waits.
 */
public final class FeedReader {
  private final Feed feed;
  private final FeedBudget.Borrower borrower;
  private final Runnable onChange;
  private Mark mark;
  private @Nullable Subscription subscription;

  /** The next entry if it is a barrier that the reader has seen, whatever the buffer evicts. */
  private @Nullable FeedEntry pendingBarrier;

  private boolean hasGap;
  private int sliceIndex;

  FeedReader(Feed feed, Mark mark, FeedBudget.Borrower borrower, Runnable onChange) {
    this.borrower = borrower;
    this.feed = feed;
    this.mark = mark;
    this.onChange = onChange;
    feed.addReader(this);
  }

  /** Returns the point after the last entry of which every slice has been read. */
  public Mark getMark() {
    return mark;
  }

  /** Returns the highest revision that the log has reported active on the partition. */
  public long getActiveRevision() {
    return feed.getActiveRevision();
  }

  /** Returns whether the log has released the next entry, so another task has the cursor. */
  public boolean hasGap() {
    return hasGap;
  }

  /** Returns whether the reader is known to have read every entry of the stream. */
  public boolean isCaughtUp() {
    return subscription != null && subscription.isAtHead(mark.position());
  }

  /**
   * Returns the next entry, or null after arranging for {@code onChange} to run when it arrives. An
   * entry above the subscription's window also needs {@link #requestLargeEntry}.
   */
  public @Nullable FeedEntry peek() {
    FeedEntry entry = feed.findEntryAfter(mark.position());
    if (entry == null && pendingBarrier != null) {
      return pendingBarrier;
    }
    if (entry == null && !hasGap) {
      Subscription source = feed.getSubscriptionAt(mark);
      useSubscription(source);
      source.releaseUnreadEntries();
    }
    return entry == null ? null : entry.getSlice(sliceIndex);
  }

  /** Moves past the entry that {@link #peek} returned. */
  public void advance(FeedEntry slice) {
    FeedEntry entry = slice.getWhole();
    entry.getSubscription().onProgress();
    if (slice.getPosition() < entry.getPosition()) {
      sliceIndex++;
      return;
    }
    sliceIndex = 0;
    pendingBarrier = null;
    mark = entry.getHeader().mark();
    if (entry.getSubscription().isOpen()) {
      useSubscription(entry.getSubscription());
    }
    feed.onRead(entry);
  }

  /** Takes note that the task cannot read until its output has capacity again. */
  public void markBlocked() {
    feed.getBudget().removeWaiter(this);
    if (subscription != null) {
      subscription.onReaderBlocked();
    }
  }

  /**
   * Ends the subscription if it has a loan. The next {@link #peek} may fetch records again. It does
   * not fetch a barrier again, because a reader that waits there would do so without end.
   */
  public void releaseLoan() {
    FeedEntry next = feed.findEntryAfter(mark.position());
    if (next != null && next.getBarrier() != null) {
      pendingBarrier = next;
    }
    if (subscription != null && subscription.hasLoanOf(borrower)) {
      subscription.revokeLoan();
    }
  }

  public void close() {
    feed.getBudget().removeWaiter(this);
    if (subscription != null) {
      subscription.removeReader();
    }
    feed.removeReader(this);
  }

  /** Returns whether the log is known to have the entry for which {@link #peek} returned null. */
  public boolean isEntryAnnounced() {
    return subscription != null && subscription.isNextEntryAnnounced();
  }

  /** Borrows credit if the reader waits for an entry that exceeds its subscription's window. */
  public void requestLargeEntry() {
    if (subscription != null && subscription.getTailPosition() == mark.position()) {
      subscription.borrowCredit(borrower, this);
    }
  }

  void wake() {
    onChange.run();
  }

  void onGap(long position) {
    hasGap |= mark.position() == position;
  }

  private void useSubscription(Subscription next) {
    Subscription previous = subscription;
    if (!next.equals(previous)) {
      subscription = next;
      next.addReader();
      if (previous != null) {
        previous.removeReader();
      }
    }
  }
}
