package dev.penstock.log.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.log.LogConfig;
import dev.penstock.runtime.Shard;
import org.junit.jupiter.api.Test;

final class DiskBudgetTest {
  private static final long GIB = 1L << 30;

  @Test
  void externalFilesReduceAConfiguredBudgetByTheirSize() {
    assertThat(getLimitBytes(10 * GIB, 4 * GIB))
        .isEqualTo(getLimitBytes(6 * GIB, 0))
        .isLessThan(getLimitBytes(10 * GIB, 0));
  }

  private static long getLimitBytes(long budgetBytes, long externalBytes) {
    DiskBudget budget =
        new DiskBudget(
            LogConfig.createDefault().withDiskBudgetBytes(budgetBytes).storage(),
            Shard.createSingle());
    budget.updateBudget(0, externalBytes, 100 * GIB);
    return budget.getSpillLimitBytes();
  }
}
