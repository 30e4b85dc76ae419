package dev.penstock.engine.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.runtime.Shard;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HeldRowBudgetTest {
  @Test
  void leavesSpaceForADeliveringLaneBesideStalledOnes() {
    HeldRowBudget budget = new HeldRowBudget(Shard.createSingle());
    for (int lane = 0; lane < 256; lane++) {
      fillLane(budget, 0);
    }

    assertThat(fillLane(budget, 10_000)).isGreaterThan(5000);
  }

  @Test
  void countsTheRowsOfAllShards() {
    List<HeldRowBudget> budgets = Shard.createShards(2).stream().map(HeldRowBudget::new).toList();
    budgets.getFirst().addUsage(HeldRowBudget.MAX_SERVER_ROW_COUNT, 36 << 20);

    assertThat(fillLane(budgets.getLast(), 0)).isEqualTo(HeldRowBudget.MIN_LANE_ROW_COUNT);
    assertThat(budgets.getLast().admitsStep(1000, 4, 0)).isFalse();
  }

  private static int fillLane(HeldRowBudget budget, long recentlyDeliveredCount) {
    int rowCount = 0;
    for (; budget.admitsRow(rowCount, recentlyDeliveredCount); rowCount++) {
      budget.addUsage(1, 0);
    }
    return rowCount;
  }

  @Test
  void admitsStepsOfADeliveringLaneWhileStalledOnesHoldAllBytes() {
    HeldRowBudget budget = new HeldRowBudget(Shard.createSingle());
    budget.addUsage(64, 64 * 1_800_000L);

    assertThat(budget.admitsStep(1000, 4, 100)).isTrue();
    assertThat(budget.admitsStep(1000, 4, 0)).isFalse();
    assertThat(budget.admitsStep(8 << 20, 4, 100)).isFalse();
  }
}
