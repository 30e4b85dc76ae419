package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HeldRecordSizeTest {
  private static final int RECORD_COUNT = 200;
  private static final int RECORD_BYTES = 4096;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesEachLargeRecordOfASortOnce(boolean endsWithBarrier) {
    JunctionFixture fixture =
        new JunctionFixture("{steps: [{sort: {time: 'time', lateness: '100s'}}]}");
    fixture.stopsCalls = true;
    List<String> lines = new ArrayList<>();
    for (long index = 0; index < RECORD_COUNT; index++) {
      long second = index ^ 3;
      lines.addAll(
          fixture.processRows(
              List.of(List.of("m", second * SECOND, 0L, 0.0, createStatus(second))), "status"));
      fixture.promoteFollower();
    }
    if (endsWithBarrier) {
      lines.addAll(fixture.drain(7, "status"));
    } else {
      fixture.ingestTimeNanos += 200 * SECOND;
      lines.addAll(
          fixture.processRows(List.of(JunctionFixture.createReading("other", 0, 0)), "status"));
    }

    assertThat(lines).hasSize(RECORD_COUNT);
    for (int second = 0; second < RECORD_COUNT; second++) {
      assertThat(lines.get(second)).endsWith(" " + createStatus(second));
    }
    assertThat(fixture.store.getSizeBytes()).isLessThan(RECORD_BYTES);
    assertThat(fixture.maxDeltaBytes).isLessThan(4 * RECORD_BYTES);
  }

  private static String createStatus(long second) {
    return second + "x".repeat(RECORD_BYTES);
  }
}
