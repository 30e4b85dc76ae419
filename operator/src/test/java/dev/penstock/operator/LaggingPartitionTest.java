package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.SECOND;
import static dev.penstock.operator.JunctionFixture.createReading;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void completesAChainedWindowWithTheRecordsThatAnotherPartitionReleased() {
    JunctionFixture sort = new JunctionFixture(SORT);
    processTimes(sort, 2, 1, 0, 1, 20);
    processTimes(sort, 2, 3, 0, 70, 200);
    processTimes(sort, 1, 9, 2, 200);
    processTimes(sort, 2, 10, 10, 202);

    assertThat(parseValues(new JunctionFixture(WINDOW).processOutputs(sort, "value")))
        .containsExactly(21);
  }

  @Test
  void keepsAChainedWindowOpenForAPartitionThatHasNotReachedItUpstream() {
    JunctionFixture first =
        new JunctionFixture("{steps: [{window: {time: 'time', size: '1s', idleTimeout: '10s'}}]}");
    JunctionFixture second = new JunctionFixture(WINDOW);
    processTimes(first, 2, 1, 1, 1);
    processTimes(first, 1, 2, 2, 70);
    assertThat(processTimes(first, 2, 20, 20, 20)).containsExactly(1, 70);
    assertThat(processTimes(first, 2, 40, 40, 30)).containsExactly(20);
    assertThat(second.processOutputs(first)).isEmpty();

    assertThat(processTimes(first, 2, 41, 41, 65, 66)).containsExactly(30, 65);

    assertThat(parseValues(second.processOutputs(first, "value"))).containsExactly(51);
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
  void completesNoWindowOnTheOutputsOfADrain() {
    JunctionFixture sort = new JunctionFixture(SORT);
    JunctionFixture window = new JunctionFixture(WINDOW);
    processTimes(sort, 1, 1, 1, 55, 62);
    sort.drain(10);
    processTimes(sort, 1, 2, 2, 58);
    assertThat(window.processOutputs(sort)).isEmpty();

    processTimes(sort, 1, 3, 3, 63, 80);

    assertThat(parseValues(window.processOutputs(sort, "value"))).containsExactly(55 + 58);
  }

  /** The stream's time and eviction stay behind the store's earliest due time. */
  @ParameterizedTest
  @CsvSource({"100000, false, false", "10000, true, false", "10000, true, true"})
  void reportsTheDueTimeUntilEveryDueWindowHasLeft(
      int keyCount, boolean failsOver, boolean stopsCalls) {
    JunctionFixture fixture =
        new JunctionFixture(WINDOW.replace("'60s'", "'60s', idleTimeout: '1h'"));
    fixture.otherIngestorsNanos = START_NANOS - SECOND;
    for (long second : List.of(0L, 60L)) {
      Lists.partition(
              IntStream.range(0, keyCount)
                  .mapToObj(key -> createReading("k" + key, second, 1))
                  .toList(),
              10_000)
          .forEach(fixture::processRows);
    }
    if (failsOver) {
      fixture.promoteFollower();
    }
    fixture.stopsCalls = stopsCalls;

    int windowCount = 0;
    for (int second = 60; second < 120; second++) {
      windowCount += processTimes(fixture, 1, second, second, 0).length;
      if (windowCount < keyCount) {
        assertThat(fixture.store.getEarliestDueNanos()).isLessThanOrEqualTo(START_NANOS);
      }
    }

    assertThat(windowCount).isEqualTo(keyCount);
    assertThat(fixture.store.getEarliestDueNanos()).isEqualTo(Long.MAX_VALUE);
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
