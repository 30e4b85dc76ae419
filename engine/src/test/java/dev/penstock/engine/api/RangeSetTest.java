package dev.penstock.engine.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RangeSetTest {
  @Test
  void matchesABitSetAndMergesAdjacentRanges() {
    Random random = new Random(1);
    RangeSet set = new RangeSet();
    BitSet expected = new BitSet();
    for (int step = 0; step < 300; step++) {
      int start = random.nextInt(1000);
      int end = start + random.nextInt(12);
      set.addRange(start, end);
      expected.set(start, end);

      RangeSet copy = RangeSet.of(set.toBounds());
      assertThat(IntStream.range(0, 1020).filter(copy::contains).toArray())
          .isEqualTo(expected.stream().toArray());
      assertThat((long) set.getRangeCount())
          .isEqualTo(expected.stream().filter(bit -> !expected.get(bit + 1)).count());
    }
  }
}
