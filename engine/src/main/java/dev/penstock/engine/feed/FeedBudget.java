package dev.penstock.engine.feed;

import dev.penstock.engine.api.EngineLimits;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Shard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the entries that a server has asked for and not yet read. Each subscription's window
 * shrinks with their number. An entry above the window needs a loan of its size, which only a
 * reader that waits for the entry takes.
 */
public final class FeedBudget {
  /** Up to this number of subscriptions, each has the full window. */
  private static final int FULL_WINDOW_COUNT = 32;

  private static final int MIN_WINDOW_DIVISOR = 16;

  /** Publishers pace larger entries, so their loans leave a reserve for the others. */
  private static final int MAX_SMALL_LOAN_BYTES = 4 << 20;

  /** Lanes that advance at one pace: those of a task, towards one destination if it has any. */
  public record Borrower(long taskId, @Nullable String destination) {}

  record Loan(Borrower borrower, long partitionId, int sizeBytes) {}

  private final EngineLimits limits;
  private final Map<Borrower, List<Loan>> loansByBorrower = new HashMap<>();
  private final Set<FeedReader> waiters = new LinkedHashSet<>();

  /** The subscriptions with a loan whose reader waits for its sink, oldest first. */
  private final LinkedHashSet<Subscription> blockedSubscriptions = new LinkedHashSet<>();

  private final EventLoop loop;

  /** Whether a borrower without a loan waits. */
  private boolean isStarved;

  private final Shard.Account subscriptionCount;

  /** A shard gets at least an equal part of a limit, so it waits only for loans of its own. */
  private final Shard.Account borrowed;

  FeedBudget(EventLoop loop, EngineLimits limits) {
    this.loop = loop;
    this.limits = limits;
    subscriptionCount = loop.getShard().openAccount("subscription-count");
    borrowed = loop.getShard().openAccount("borrowed-feed-bytes");
  }

  void addSubscriptions(int deltaCount) {
    subscriptionCount.addUsage(deltaCount);
  }

  int getWindowBytes() {
    int maxBytes = limits.subscriptionWindowBytes();
    long shareBytes =
        (long) maxBytes * FULL_WINDOW_COUNT / Math.max(1, subscriptionCount.getTotalUsage());
    return Math.clamp(shareBytes, maxBytes / MIN_WINDOW_DIVISOR, maxBytes);
  }

  /** Returns whether even a borrower without a loan must wait. */
  boolean isExhausted() {
    return !isBelowLimit(limits.sinkWindowBytes());
  }

  /**
   * Grants {@code loan}, or has {@code reader} ask again in its turn. A borrower's first loan has a
   * higher limit, so that a slow sink with many inputs delays no other. A lane merges several logs,
   * and can repay its first loan only when it has them all.
   */
  boolean tryBorrow(Loan loan, FeedReader reader) {
    List<Loan> loans = loansByBorrower.get(loan.borrower);
    boolean isGranted =
        loans == null
            ? isBelowLimit(
                limits.sinkWindowBytes()
                    - (loan.sizeBytes > MAX_SMALL_LOAN_BYTES ? limits.retainedFeedBytes() : 0))
            : isBelowLimit(limits.retainedFeedBytes())
                || loans.stream().anyMatch(other -> other.partitionId == loan.partitionId);
    if (isGranted) {
      loansByBorrower.computeIfAbsent(loan.borrower, _ -> new ArrayList<>()).add(loan);
      borrowed.addUsage(loan.sizeBytes);
    } else {
      waiters.add(reader);
      if (loans == null && !isStarved) {
        isStarved = true;
        loop.execute(this::revokeLoans);
      }
    }
    return isGranted;
  }

  private boolean isBelowLimit(long serverLimitBytes) {
    return borrowed.getUsage() < borrowed.getLimit(serverLimitBytes);
  }

  void repayLoan(Loan loan) {
    Objects.requireNonNull(loansByBorrower.get(loan.borrower)).remove(loan);
    loansByBorrower.remove(loan.borrower, List.of());
    borrowed.addUsage(-loan.sizeBytes);
    List<FeedReader> retried = List.copyOf(waiters);
    waiters.clear();
    isStarved = false;
    retried.forEach(FeedReader::requestLargeEntry);
  }

  /** Lets the budget take the loan of {@code subscription} back if another borrower needs it. */
  void markBlocked(Subscription subscription) {
    if (blockedSubscriptions.add(subscription) && isStarved) {
      loop.execute(this::revokeLoans);
    }
  }

  void markUnblocked(Subscription subscription) {
    blockedSubscriptions.remove(subscription);
  }

  private void revokeLoans() {
    while (isStarved && !blockedSubscriptions.isEmpty()) {
      blockedSubscriptions.removeFirst().revokeLoan();
    }
  }

  void removeWaiter(FeedReader reader) {
    waiters.remove(reader);
  }
}
