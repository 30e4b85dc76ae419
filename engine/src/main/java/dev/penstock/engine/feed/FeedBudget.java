package dev.penstock.engine.feed;

import dev.penstock.engine.api.EngineLimits;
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

  /** Lanes that advance at one pace: those of a task, towards one destination if it has any. */
  public record Borrower(long taskId, @Nullable String destination) {}

  record Loan(Borrower borrower, long partitionId, int sizeBytes) {}

  private final EngineLimits limits;
  private final Map<Borrower, List<Loan>> loansByBorrower = new HashMap<>();
  private final Set<FeedReader> waiters = new LinkedHashSet<>();
  private int subscriptionCount;
  private long borrowedBytes;

  FeedBudget(EngineLimits limits) {
    this.limits = limits;
  }

  void addSubscriptions(int deltaCount) {
    subscriptionCount += deltaCount;
  }

  int getWindowBytes() {
    int maxBytes = limits.subscriptionWindowBytes();
    long shareBytes = (long) maxBytes * FULL_WINDOW_COUNT / Math.max(1, subscriptionCount);
    return Math.clamp(shareBytes, maxBytes / MIN_WINDOW_DIVISOR, maxBytes);
  }

  /** Returns whether even a borrower without a loan must wait. */
  boolean isExhausted() {
    return borrowedBytes >= limits.sinkWindowBytes();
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
            ? !isExhausted()
            : borrowedBytes < limits.retainedFeedBytes()
                || loans.stream().anyMatch(other -> other.partitionId == loan.partitionId);
    if (isGranted) {
      loansByBorrower.computeIfAbsent(loan.borrower, _ -> new ArrayList<>()).add(loan);
      borrowedBytes += loan.sizeBytes;
    } else {
      waiters.add(reader);
    }
    return isGranted;
  }

  void repayLoan(Loan loan) {
    Objects.requireNonNull(loansByBorrower.get(loan.borrower)).remove(loan);
    loansByBorrower.remove(loan.borrower, List.of());
    borrowedBytes -= loan.sizeBytes;
    List<FeedReader> retried = List.copyOf(waiters);
    waiters.clear();
    retried.forEach(FeedReader::requestLargeEntry);
  }

  void removeWaiter(FeedReader reader) {
    waiters.remove(reader);
  }
}
