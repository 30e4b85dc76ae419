package dev.penstock.operator.state;

import static dev.penstock.operator.state.OpenWindowCounts.TIME_UNIT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.TimeRanges;
import java.util.ArrayDeque;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class TimeCoverageTest {
  private final TimeCoverage coverage = new TimeCoverage();

  @Test
  void coversEveryRangeUntilItIsRemoved() {
    Random random = new Random(1);
    ArrayDeque<Long> firstUnits = new ArrayDeque<>();
    for (long step = 0; step < 5000; step++) {
      firstUnits.add(10 * (step - 2500) + 1000L * random.nextInt(20));
      coverage.addRange(firstUnits.getLast(), firstUnits.getLast() + 2, 1);
      if (firstUnits.size() > 200) {
        long unit = firstUnits.remove();
        coverage.addRange(unit, unit + 2, -1);
      }
      TimeRanges union = coverage.getUnion(false);
      assertThat(union.ranges()).hasSizeLessThanOrEqualTo(8);
      assertThat(firstUnits).allMatch(unit -> covers(union, unit) && covers(union, unit + 2));
    }

    firstUnits.forEach(unit -> coverage.addRange(unit, unit + 2, -1));
    assertThat(coverage.getUnion(false)).isEqualTo(TimeRanges.NONE);
  }

  @Test
  void keepsTheWidestGapAndDropsARemovedRangeWhenIdle() {
    coverage.addRange(0, 0, 1);
    for (long unit = 1_000_000; unit < 1_002_000; unit += 2) {
      coverage.addRange(unit, unit, 1);
    }
    assertThat(covers(coverage.getUnion(false), 0)).isTrue();
    assertThat(covers(coverage.getUnion(false), 1)).isFalse();

    coverage.addRange(0, 0, -1);
    assertThat(covers(coverage.getUnion(true), 0)).isFalse();
  }

  private static boolean covers(TimeRanges ranges, long unit) {
    return ranges.overlaps(unit * TIME_UNIT_NANOS, unit * TIME_UNIT_NANOS + 1);
  }
}
