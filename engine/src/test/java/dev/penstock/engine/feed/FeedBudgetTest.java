package dev.penstock.engine.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.link.LogLinks;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The shards of a server share the limits of its feeds. */
final class FeedBudgetTest {
  private static final int SHARD_COUNT = 8;
  private static final int LOAN_BYTES = 1 << 20;

  private final List<FeedBudget> budgets = createBudgets();

  @Test
  void sharesTheLoansAndLeavesEachShardAnEqualPart() {
    long limitBytes = EngineLimits.DEFAULT.sinkWindowBytes();

    List<Long> borrowedBytes = budgets.stream().map(FeedBudgetTest::borrowAll).toList();

    assertThat(borrowedBytes.getFirst()).isEqualTo(limitBytes);
    assertThat(borrowedBytes.subList(1, SHARD_COUNT)).containsOnly(limitBytes / SHARD_COUNT);
  }

  @Test
  void shrinksTheWindowsWithTheSubscriptionsOfAllShards() {
    budgets.forEach(budget -> budget.addSubscriptions(32));

    assertThat(budgets.getFirst().getWindowBytes())
        .isEqualTo(EngineLimits.DEFAULT.subscriptionWindowBytes() / SHARD_COUNT);
  }

  private static long borrowAll(FeedBudget budget) {
    long taskId = 0;
    for (; !budget.isExhausted(); taskId++) {
      FeedBudget.Borrower borrower = new FeedBudget.Borrower(taskId, null);
      assertThat(budget.tryBorrow(new FeedBudget.Loan(borrower, 1, LOAN_BYTES), null)).isTrue();
    }
    return taskId * LOAN_BYTES;
  }

  private static List<FeedBudget> createBudgets() {
    return FeedReaderTest.createShards(SHARD_COUNT).stream()
        .map(shard -> new Feeds(new LogLinks(shard, (_, _, _) -> {}), EngineLimits.DEFAULT))
        .map(Feeds::getBudget)
        .toList();
  }
}
