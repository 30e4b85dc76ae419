package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.RecordFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No call of a junction writes more state than a log entry holds, however many keys are due. */
class DeltaSizeTest {
  private static final int KEY_COUNT = 200;
  private static final int MAX_DELTA_BYTES = 4 << 20;

  @Test
  void emitsDueSlidingWindowsInBoundedSteps() {
    JunctionFixture fixture =
        new JunctionFixture("{steps: [{window: {time: 'time', size: '1000s', slide: '10s'}}]}");
    long nowSeconds = fixture.ingestTimeNanos / SECOND;
    for (int key = 0; key < KEY_COUNT; key++) {
      fixture.processRows(
          List.of(
              createRow("m" + key, nowSeconds, 1000), createRow("m" + key, nowSeconds + 10, 1000)));
    }
    fixture.ingestTimeNanos += 10 * SECOND;

    assertThat(runSweeps(fixture)).hasSize(KEY_COUNT);
    assertThat(fixture.maxDeltaBytes).isLessThan(MAX_DELTA_BYTES);
  }

  @Test
  void failsNoSortedRecordForTheStateOfOtherKeys() {
    JunctionFixture fixture =
        new JunctionFixture(
            "{steps: [{sort: {time: 'time', lateness: '60s'}}, {state: {n: {initial: 0, update: 'state.n + 1'}}}]}");
    long nowSeconds = fixture.ingestTimeNanos / SECOND;
    for (int key = 0; key < KEY_COUNT; key++) {
      fixture.processRows(
          List.of(
              createRow("m" + key, nowSeconds - 55, 1),
              createRow("m" + key, nowSeconds + 10, 100_000)));
    }
    fixture.ingestTimeNanos += 10 * SECOND;

    assertThat(runSweeps(fixture)).hasSize(KEY_COUNT);
    assertThat(fixture.failures).isEmpty();
  }

  @Test
  void flushesInBoundedStepsWhileLargeWindowsOfALaterEpochRemain() {
    JunctionFixture fixture =
        new JunctionFixture("{steps: [{window: {time: 'time', size: '1m'}}]}");
    for (int statusLength : new int[] {1, 100_000}) {
      for (int key = 0; key < KEY_COUNT; key++) {
        fixture.processRows(List.of(createRow("m" + key, 0, statusLength)));
      }
    }

    assertThat(fixture.drain(4096)).hasSize(KEY_COUNT);
    assertThat(fixture.maxDeltaBytes).isLessThan(MAX_DELTA_BYTES);
  }

  @Test
  void evictsLargeKeysInBoundedSteps() {
    JunctionFixture fixture =
        new JunctionFixture(
            "{steps: [{deduplicate: {fields: ['meter', 'status'], within: '1s'}}]}");
    for (int key = 0; key < KEY_COUNT; key++) {
      fixture.processRows(List.of(createRow("m" + key, 0, 100_000)));
    }
    fixture.ingestTimeNanos += 60 * SECOND;
    fixture.evictExpired();

    assertThat(fixture.follower.getKeyCount()).isZero();
    assertThat(fixture.maxDeltaBytes).isLessThan(MAX_DELTA_BYTES);
  }

  @Test
  void failsARecordWhoseValueEverySlidingWindowWouldCopy() {
    assertOnlyLargeRecordFails(
        "{window: {time: 'time', size: '24h', slide: '15m', aggregates: {latest: {last: 'status'}}}}");
  }

  @Test
  void failsARecordWhoseValueEveryVariableWouldCopy() {
    String variables =
        IntStream.range(0, 96)
            .mapToObj(i -> "v" + i + ": {initial: 'status', update: 'status'}")
            .collect(Collectors.joining(", "));
    assertOnlyLargeRecordFails("{state: {" + variables + "}}, {filter: 'value > 0'}");
  }

  private static void assertOnlyLargeRecordFails(String steps) {
    JunctionFixture fixture = new JunctionFixture("{steps: [" + steps + "]}");
    for (int statusLength : new int[] {1, 800_000, 1}) {
      fixture.processRows(List.of(createRow("m", 0, statusLength)));
    }

    assertThat(fixture.maxDeltaBytes).isLessThan(MAX_DELTA_BYTES);
    assertThat(fixture.failures).extracting(RecordFailure::id).containsExactly("1-1");
  }

  /** Returns what the batches of another key emit. */
  private static List<String> runSweeps(JunctionFixture fixture) {
    List<String> outputs = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      outputs.addAll(
          fixture.processRows(List.of(createRow("other", fixture.ingestTimeNanos / SECOND, 1))));
    }
    return outputs;
  }

  private static List<Object> createRow(String meter, long timeSeconds, int statusLength) {
    return List.of(meter, timeSeconds * SECOND, 0L, 0.0, "x".repeat(statusLength));
  }
}
