package dev.penstock.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.RestoreEpoch;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

final class RecordNumbersTest {
  private static final long NOW_NANOS = 1_800_000_000_000_000_000L;

  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void givesEachRestoreItsOwnNumbers() {
    long originalNumber = selectNumber(2, 40);
    assertThat(originalNumber).isEqualTo(NOW_NANOS);
    RestoreEpoch epoch = RestoreEpoch.NONE;
    for (int restoreCount = 1; restoreCount <= 50; restoreCount++) {
      epoch = epoch.createSuccessor(random.nextLong());
      // The first generation after a restore may fail before it appends a record.
      long generation = epoch.getFirstGeneration() + restoreCount % 2;
      long number = selectNumber(generation, originalNumber);
      long siblingNumber = selectNumber(generation, originalNumber);
      assertThat(number - originalNumber).isGreaterThan(1L << 54);
      assertThat(Math.abs(number - siblingNumber)).isGreaterThan(1L << 40);
      assertThat(selectNumber(generation + 1, number) - number).isBetween(0L, 1L << 40);
      originalNumber = number;
    }
  }

  private long selectNumber(long generation, long nextNumber) {
    return RecordNumbers.selectFirstNumber(generation, nextNumber, NOW_NANOS, random);
  }
}
