package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.SECOND;
import static dev.penstock.operator.JunctionFixture.createReading;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** One key arrives through the partitions 1 and 2, which are read at different ingest times. */
class LaggingPartitionTest {
  private static final long START_NANOS = 1_000_000 * SECOND;
  private static final String SORT =
      "{steps: [{sort: {time: 'time', lateness: '10s', idleTimeout: '1h'}}]}";
  private static final String WINDOW =
      "{steps: [{window: {time: 'time', size: '60s', aggregates: {value: {sum: 'value'}}}}, {filter: '!partial'}]}";

  @Test
  void dropsExactlyTheRecordsThatAreWithinTheDurationOfOneThatPassed() {
    String definition = "{steps: [{deduplicate: {fields: ['meter'], within: '%ds'}}]}";
    JunctionFixture fixture = new JunctionFixture(definition.formatted(5));
    Random random = new Random(1);
    List<Long> passedSeconds = new ArrayList<>();
    long[] seconds = new long[2];
    for (int run = 0; run < 60; run++) {
      int withinSeconds = 3 + random.nextInt(5);
      fixture.junction = JunctionFixture.compile(definition.formatted(withinSeconds));
      int index = random.nextInt(2);
      for (int count = random.nextInt(40); count > 0; count--) {
        seconds[index] += random.nextInt(12);
        long now = seconds[index];
        boolean isNew =
            passedSeconds.stream().allMatch(passed -> Math.abs(now - passed) >= withinSeconds);
        assertThat(processTimes(fixture, index + 1, now, seconds[1 - index], 0))
            .as("run=%d, now=%d", run, now)
            .hasSize(isNew ? 1 : 0);
        if (isNew) {
          passedSeconds.add(now);
        }
      }
      fixture.promoteFollower();
    }

    fixture.ingestTimeNanos = 2 * START_NANOS;
    fixture.evictExpired();
    assertThat(fixture.follower.getKeyCount()).isZero();
  }

  @Test
  void makesNoPartitionTheOwnerOfAKeyThatItHasOnlyFlushed() {
    JunctionFixture sort = new JunctionFixture(SORT);
    processTimes(sort, 1, 1, 0, 1);
    processTimes(sort, 2, 2, 1, 2);
    sort.partitionId = 3;
    sort.epoch++;
    assertThat(sort.flushWindows(10)).hasSize(2);

    processTimes(sort, 1, 3, 2, 20, 100);

    assertThat(processTimes(sort, 2, 4, 4, 21, 100)).containsExactly(20, 21);
  }

  @Test
  void completesAChainedWindowWithTheRecordsThatAnotherPartitionReleased() {
    JunctionFixture sort = new JunctionFixture(SORT);
    processTimes(sort, 2, 1, 0, 1, 20);
    processTimes(sort, 2, 3, 0, 70, 200);
    long[] releasedAt9 = processTimes(sort, 1, 9, 2, 200);
    long[] releasedAt4 = processTimes(sort, 2, 4, 9, 201);
    long[] releasedAt10 = processTimes(sort, 2, 10, 10, 202);
    long[] releasedAt11 = processTimes(sort, 1, 11, 10, 203);

    JunctionFixture window = new JunctionFixture(WINDOW);
    assertThat(processTimes(window, 2, 4, 4, releasedAt4)).isEmpty();
    assertThat(processTimes(window, 1, 9, 9, releasedAt9)).isEmpty();
    assertThat(processTimes(window, 2, 10, 10, releasedAt10)).isEmpty();
    assertThat(processTimes(window, 1, 11, 11, releasedAt11)).containsExactly(21);
  }

  @Test
  void completesAChainedWindowOnlyAtTheIngestTimeOfTheRecordThatPassedIt() {
    JunctionFixture window = new JunctionFixture(WINDOW);

    assertThat(processTimes(window, 2, 9, 0, 70)).isEmpty();
    assertThat(processTimes(window, 1, 4, 9, 1)).isEmpty();
    assertThat(processTimes(window, 1, 5, 9, 20)).isEmpty();
    assertThat(processTimes(window, 1, 10, 9, 80)).containsExactly(21);
  }

  @Test
  void completesNoWindowOnTheOutputsOfABarrierThatOvertookAnother() {
    JunctionFixture window = new JunctionFixture(WINDOW);
    window.idSuffix = "/r2p0/p.sort/i0";
    assertThat(processTimes(window, 2, 4, 4, 20, 70)).isEmpty();
    assertThat(processTimes(window, 1, 5, 5, 1)).isEmpty();

    window.idSuffix = "/w0";
    assertThat(processTimes(window, 1, 6, 6, 80)).containsExactly(21);
  }

  @Test
  void failsTheHeldRecordsThatALaggingBarrierHasOvertaken() {
    JunctionFixture sort = new JunctionFixture(SORT);
    sort.epoch = 1;
    sort.processRows(List.of(createReading("m", 1, 1), createReading("m", 3, 3)));
    sort.epoch = 0;
    sort.processRows(List.of(createReading("m", 0, 0), createReading("m", 2, 2)));
    sort.epoch = 1;

    assertThat(parseValues(sort.flushWindows(10, "value"))).containsExactly(0, 2);
    assertThat(parseValues(sort.processRows(List.of(createReading("m", 99, 99)), "value")))
        .containsExactly(3);
    assertThat(sort.failures)
        .singleElement()
        .asString()
        .contains("already released", "\"value\":1");
  }

  @Test
  void releasesNoRecordBeforeOneThatAwaitsALaggingFlush() {
    JunctionFixture sort = new JunctionFixture(SORT);
    processTimes(sort, 1, 1, 1, 6);
    processTimes(sort, 2, 2, 2, 7);
    sort.epoch++;
    sort.laggingPartitionId = 2;
    processTimes(sort, 1, 3, 3, 8, 50);

    // By now 8 is complete, and 50 is idle.
    assertThat(processTimes(sort, 1, 4000, 4000, 100)).isEmpty();
    sort.laggingPartitionId = 0;

    assertThat(processTimes(sort, 1, 4001, 4001, 200)).containsExactly(6, 7, 8, 50, 100);
    assertThat(sort.failures).isEmpty();
  }

  /** Processes readings whose values are their event times, and returns the outputs' values. */
  private static long[] processTimes(
      JunctionFixture fixture,
      long partitionId,
      long ingestSeconds,
      long otherIngestSeconds,
      long... eventSeconds) {
    fixture.partitionId = partitionId;
    fixture.ingestTimeNanos = START_NANOS + ingestSeconds * SECOND;
    fixture.otherIngestorsNanos = START_NANOS + otherIngestSeconds * SECOND;
    return parseValues(
        fixture.processRows(
            Arrays.stream(eventSeconds).mapToObj(time -> createReading("m", time, time)).toList(),
            "value"));
  }

  private static long[] parseValues(List<String> outputs) {
    return outputs.stream()
        .mapToLong(line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)))
        .toArray();
  }
}
