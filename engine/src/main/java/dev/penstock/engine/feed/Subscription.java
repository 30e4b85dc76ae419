package dev.penstock.engine.feed;

import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.link.LogLink;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A credit-based stream of entries into a feed. Credit returns when any reader reads an entry, so
 * it runs at the pace of its fastest reader. It ends when no reader uses it, or when its readers
 * leave many bytes unread, so that stalled readers hold no memory.
 */
final class Subscription implements LogLink.Participant {

  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Feed feed;
  private final LogLink link;
  private final Map<Long, LogResponse.Entries> earlyMessages = new HashMap<>();
  private final Set<FeedEntry> unreadEntries = new LinkedHashSet<>();
  private Mark tail;
  private long id;
  private long nextSequence;
  private long headPosition;
  private int unreadBytes;
  private int ungrantedBytes;

  /** The publisher's credit, plus the bytes that are in flight, unread or not yet granted again. */
  private int windowBytes;

  /** The size of the next entry, if the publisher has lacked the credit for it. */
  private int requiredBytes;

  private FeedBudget.@Nullable Loan loan;
  private int readerCount;
  private boolean isOpen = true;
  private boolean isIdleCheckScheduled;
  private boolean hasBeenRead;

  Subscription(Feed feed, LogLink link, Mark start) {
    this.feed = feed;
    this.link = link;
    tail = start;
    feed.getBudget().addSubscriptions(1);
    subscribe();
  }

  long getTailPosition() {
    return tail.position();
  }

  boolean isOpen() {
    return isOpen;
  }

  /** Returns whether the log's primary has answered, and has no entry after {@code position}. */
  boolean isAtHead(long position) {
    return isOpen && nextSequence > 0 && position >= headPosition;
  }

  /** Returns whether the publisher has asked for the credit to send its next entry. */
  boolean isNextEntryAnnounced() {
    return requiredBytes > 0;
  }

  void addReader() {
    readerCount++;
  }

  void removeReader() {
    if (--readerCount == 0) {
      close();
    }
  }

  /** Takes note that a reader has passed an entry or a slice of one. */
  void onProgress() {
    hasBeenRead = true;
    if (loan != null) {
      feed.getBudget().markUnblocked(this);
    }
  }

  boolean hasLoanOf(FeedBudget.Borrower borrower) {
    return loan != null && loan.borrower().equals(borrower);
  }

  void onReaderBlocked() {
    if (loan != null) {
      feed.getBudget().markBlocked(this);
    }
  }

  /** Ends the subscription. Its readers fetch the entry again if the buffer evicts it. */
  void revokeLoan() {
    close();
    feed.wakeReaders();
  }

  /** Returns the entry's credit on its first read, after which the buffer may evict it. */
  void onFirstRead(FeedEntry entry) {
    if (!unreadEntries.remove(entry)) {
      return;
    }
    feed.allowEviction(entry);
    unreadBytes -= entry.getSizeBytes();
    ungrantedBytes += entry.getSizeBytes();
    returnCredit();
  }

  /** Lets the publisher send an entry that exceeds the window, for which {@code reader} waits. */
  void borrowCredit(FeedBudget.Borrower borrower, FeedReader reader) {
    if (isOpen && requiredBytes > windowBytes && loan == null) {
      FeedBudget.Loan requested =
          new FeedBudget.Loan(borrower, feed.getPartitionId(), requiredBytes);
      if (feed.getBudget().tryBorrow(requested, reader)) {
        loan = requested;
        link.send(new LogRequest.GrantCredit(link.getLogId(), id, requiredBytes));
        windowBytes += requiredBytes;
      }
    }
  }

  /** Grants the bytes that have been read again, adjusted to the budget's current window. */
  private void returnCredit() {
    int targetBytes = feed.getBudget().getWindowBytes();
    int adjustmentBytes = Math.max(targetBytes - windowBytes, -ungrantedBytes);
    windowBytes += adjustmentBytes;
    ungrantedBytes += adjustmentBytes;
    boolean isAwaited = requiredBytes > 0 && unreadEntries.isEmpty();
    if (isOpen && ungrantedBytes >= (isAwaited ? 1 : targetBytes / 4)) {
      link.send(new LogRequest.GrantCredit(link.getLogId(), id, ungrantedBytes));
      ungrantedBytes = 0;
    }
    if (unreadEntries.isEmpty() || windowBytes <= targetBytes) {
      repayLoan();
    }
  }

  private void repayLoan() {
    FeedBudget.Loan repaid = loan;
    if (repaid != null) {
      loan = null;
      feed.getBudget().markUnblocked(this);
      feed.getBudget().repayLoan(repaid);
    }
  }

  /**
   * Returns all credit, for a reader that waits at the tail. If it joined there, the entries before
   * it belong to readers that may be stalled or gone.
   */
  void releaseUnreadEntries() {
    while (!unreadEntries.isEmpty()) {
      onFirstRead(unreadEntries.iterator().next());
    }
  }

  void close() {
    endStream();
    unreadEntries.forEach(feed::allowEviction);
    unreadEntries.clear();
    repayLoan();
  }

  @Override
  public void resend() {
    long previousId = id;
    subscribe();
    unsubscribe(previousId);
  }

  @Override
  public void onResponse(LogResponse response) {
    LogResponse.Entries message = (LogResponse.Entries) response;
    feed.advanceActiveRevision(message.activeRevision());
    earlyMessages.put(message.sequence(), message);
    while (isOpen && (message = earlyMessages.remove(nextSequence)) != null) {
      nextSequence++;
      headPosition = message.headPosition();
      message.payloads().forEach(this::addEntry);
      if (message.requiredCreditBytes() > 0) {
        requiredBytes = message.requiredCreditBytes();
        returnCredit();
      }
      if (message.isHeadReleased() && tail.position() < headPosition) {
        closeAtGap();
      }
    }
    feed.wakeReaders();
  }

  private void addEntry(byte[] payload) {
    if (!isOpen) {
      return;
    }
    requiredBytes = 0;
    FeedEntry entry = new FeedEntry(feed, this, payload);
    if (entry.getHeader().previousPosition() != tail.position()) {
      closeAtGap();
    } else if (feed.addEntry(entry)) {
      tail = entry.getHeader().mark();
      unreadEntries.add(entry);
      unreadBytes += entry.getSizeBytes();
      scheduleIdleCheck();
    } else {
      // It has caught up with what another subscription has buffered. Its unread entries stay: a
      // full buffer would evict them at once, and its readers would subscribe again for ever.
      endStream();
    }
  }

  private void closeAtGap() {
    feed.reportGap(tail.position());
    // The readers of a closed segment still need the entries before the gap.
    endStream();
  }

  private void endStream() {
    if (isOpen) {
      isOpen = false;
      unsubscribe(id);
      feed.removeSubscription(this);
      feed.getBudget().addSubscriptions(-1);
    }
  }

  private void scheduleIdleCheck() {
    if (!isIdleCheckScheduled) {
      isIdleCheckScheduled = true;
      hasBeenRead = false;
      feed.getLoop().schedule(IDLE_TIMEOUT_NANOS, this::closeIfIdle);
    }
  }

  private void closeIfIdle() {
    isIdleCheckScheduled = false;
    long retainedBytes = unreadEntries.stream().mapToLong(FeedEntry::getRetainedBytes).sum();
    if (loan == null && retainedBytes <= feed.getBudget().getWindowBytes() / 4) {
      return;
    }
    // A slow reader gives up its loan if others cannot get one.
    if (hasBeenRead && (loan == null || !feed.getBudget().isExhausted())) {
      scheduleIdleCheck();
    } else if (unreadEntries.isEmpty()) {
      // The loan's entry has not arrived, so a reader that waits for it must subscribe again.
      revokeLoan();
    } else {
      close();
    }
  }

  private void subscribe() {
    id = link.allocateId();
    nextSequence = 0;
    ungrantedBytes = 0;
    requiredBytes = 0;
    windowBytes = feed.getBudget().getWindowBytes();
    earlyMessages.clear();
    link.join(id, this);
    link.send(
        new LogRequest.Subscribe(
            link.getLogId(),
            id,
            feed.getPartitionId(),
            tail.nextOffset(),
            windowBytes - unreadBytes,
            true));
  }

  private void unsubscribe(long subscriptionId) {
    link.send(new LogRequest.Unsubscribe(link.getLogId(), subscriptionId));
    link.leave(subscriptionId, this);
    if (unreadEntries.isEmpty()) {
      repayLoan();
    }
  }
}
