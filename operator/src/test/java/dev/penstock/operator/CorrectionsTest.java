package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.SECOND;
import static dev.penstock.operator.JunctionFixture.createReading;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.penstock.core.data.RecordFailure;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CorrectionsTest {
  private static final String[] WINDOW_FIELDS = {"total", "version", "partial"};

  @Test
  void emitsAWindowAgainUntilCorrectForHasPassed() {
    JunctionFixture fixture = new JunctionFixture(defineWindow("size: '10s', correctFor: '20s'"));
    fixture.stopsCalls = true;
    assertThat(sendValues(fixture, WINDOW_FIELDS, 1, 1, 29, 2))
        .containsExactly("1-0/w~9 default 1 1 false");
    fixture.promoteFollower();
    assertThat(sendValues(fixture, WINDOW_FIELDS, 2, 4, 11, 8, 3, 16, 30, 0, 4, 32))
        .containsExactly(
            "1-0/w~9.2 default 5 2 false",
            "1-3/w~9 default 8 1 false",
            "1-0/w~9.3 default 21 3 false",
            "1-1/w~9 default 2 1 false",
            "1-6/late late 32 0 true");
  }

  @Test
  void continuesAWindowThatWasEmittedAsIdle() {
    JunctionFixture fixture = new JunctionFixture(defineWindow("size: '10s', correctFor: '20s'"));
    sendValues(fixture, WINDOW_FIELDS, 1, 1);
    fixture.ingestTimeNanos += TimeUnit.DAYS.toNanos(100);
    assertThat(sendValues(fixture, WINDOW_FIELDS, 2, 2, 10, 0))
        .containsExactly("1-0/w~9 default 1 1 true", "1-0/w~9.2 default 3 2 false");
  }

  @Test
  void doesNotCorrectTheWindowsOfAnEarlierDefinition() {
    JunctionFixture fixture = new JunctionFixture(defineWindow("size: '10s', correctFor: '1h'"));
    sendValues(fixture, WINDOW_FIELDS, 1, 1, 11, 2);
    fixture.passBarrier(true);
    fixture.junction = JunctionFixture.compile(defineWindow("size: '5s', correctFor: '1h'"));
    assertThat(sendValues(fixture, WINDOW_FIELDS, 2, 4, 12, 8, 20, 0))
        .containsExactly(
            "1-1/w~9 default 2 1 true", "1-2/late late 4 0 true", "1-3/w~9 default 8 1 true");
  }

  @Test
  void treatsAnExpiredWindowAsFinal() {
    JunctionFixture fixture =
        new JunctionFixture(defineWindow("size: '10s', correctFor: '1m', expireAfter: '1m'"));
    sendValues(fixture, WINDOW_FIELDS, 1, 1, 11, 2);
    fixture.ingestTimeNanos += 40 * SECOND;
    sendValues(fixture, WINDOW_FIELDS, 12, 0);
    fixture.ingestTimeNanos += 20 * SECOND;
    assertThat(sendValues(fixture, WINDOW_FIELDS, 2, 4)).containsExactly("1-3/late late 4 0 true");
  }

  /** The times span the end of daylight saving time in 2026. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "size: '1h', lateness: '2h'|1",
        "size: '3h', slide: '1h'|3",
        "size: '1d', timeZone: 'Europe/Paris'|1",
        "size: '40m', timeZone: 'Europe/Paris'|1"
      })
  void countsEachRecordOnceInTheLastVersionOfEachOfItsWindows(
      String properties, int windowsPerRecord) {
    JunctionFixture fixture =
        new JunctionFixture(
            defineWindow(properties + ", correctFor: '9d', idleTimeout: '1m'")
                .replace("[", "[{set: {padding: '\"" + "x".repeat(300) + "\"'}}, "));
    long startSeconds = Instant.parse("2026-10-23T00:00:00Z").getEpochSecond();
    fixture.ingestTimeNanos = 2 * startSeconds * SECOND;
    Random random = new Random(1);
    String[] fields = {"windowStart", "total", "version"};
    List<String> lines = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      fixture.ingestTimeNanos += random.nextInt(70) * SECOND;
      lines.addAll(
          sendValues(fixture, fields, startSeconds + 300L * i - random.nextInt(100_000), 1));
    }
    lines.addAll(fixture.drain(100, fields));

    Map<String, Long> versions = new HashMap<>();
    Map<String, Long> totals = new HashMap<>();
    for (String line : lines) {
      String[] words = line.split(" ", -1);
      assertThat(Long.parseLong(words[4])).isEqualTo(versions.merge(words[2], 1L, Long::sum));
      totals.put(words[2], Long.parseLong(words[3]));
    }
    assertThat(totals.values().stream().mapToLong(Long::longValue).sum())
        .isEqualTo(1000L * windowsPerRecord);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsBoundedStateAndWritesSmallDeltas(boolean isWindow) {
    JunctionFixture fixture =
        new JunctionFixture(
            isWindow
                ? defineWindow("size: '10s', correctFor: '1h'")
                : defineResample("counter: 'value', correctFor: '1h'"));
    for (long i = 0; i < 5000; i++) {
      sendValues(fixture, new String[0], 10 * i, i);
    }
    assertThat(fixture.store.getKeyCount()).isLessThan(isWindow ? 370 : 55);
    assertThat(fixture.maxDeltaBytes).isLessThan(500);
  }

  @Test
  void retainsEveryWindowOfALargeKeyWithinCorrectFor() {
    JunctionFixture fixture = new JunctionFixture(defineWindow("size: '10s', correctFor: '1d'"));
    for (long i = 0; i < 100; i++) {
      fixture.processRows(List.of(List.of("a", 10 * i * SECOND, 1L, 0.0, "x".repeat(100_000))));
    }
    assertThat(fixture.maxDeltaBytes).isLessThan(300_000);
    assertThat(sendValues(fixture, WINDOW_FIELDS, 0, 1, 600, 1))
        .containsExactly("1-0/w~9.2 default 2 2 false", "1-60/w~9.2 default 2 2 false");
  }

  @Test
  void resamplesADoubleAcrossARollover() {
    JunctionFixture fixture =
        new JunctionFixture(defineResample("counter: 'kwh', rollover: 100, correctFor: '1h'"));
    // The counter is half of the value.
    assertThat(
            sendValues(
                fixture,
                new String[] {"wh", "estimated", "version", "change"},
                0,
                198,
                20,
                8,
                10,
                1))
        .containsExactly(
            "1-1/0 default 2.5 true 1 2.5",
            "1-1/1 default 2.5 true 1 2.5",
            "1-2/0 default 1.5 false 2 -1.0",
            "1-2/1 default 3.5 false 2 1.0");
  }

  /** The interval from 10 s has reads at 12, 15 and 18 s, of which one is first sent as 0. */
  @ParameterizedTest
  @ValueSource(longs = {12, 15, 18})
  void removesTheRolloverOfACorrectedRead(long wrongSeconds) {
    JunctionFixture fixture =
        new JunctionFixture(defineResample("counter: 'value', rollover: 1000, correctFor: '1h'"));
    String[] fields = {"intervalStart", "wh", "change"};
    List<String> lines = new ArrayList<>();
    for (long seconds : new long[] {10, 12, 15, 18, 20}) {
      lines.addAll(sendValues(fixture, fields, seconds, seconds == wrongSeconds ? 0 : seconds));
    }
    fixture.promoteFollower();
    lines.addAll(sendValues(fixture, fields, wrongSeconds, wrongSeconds));
    assertThat(lines).hasSize(2);
    assertThat(lines.getFirst()).endsWith(" 1010 1010");
    assertThat(lines.getLast()).endsWith(" 10 -1000");
  }

  /** Each interval has 200 reads. One in 50 is first wrong, and the counter rolls over twice. */
  @Test
  void correctsDenseReadsInAnyOrderWithSmallState() {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      JunctionFixture fixture =
          new JunctionFixture(
              defineResample("counter: 'value', rollover: 900, correctFor: '1h'")
                  .replace("10s", "200s"));
      List<Integer> times = new ArrayList<>(IntStream.rangeClosed(0, 2000).boxed().toList());
      if (seed % 2 == 1) {
        Collections.shuffle(times, random);
      }
      List<Integer> wrongTimes = times.stream().filter(_ -> random.nextInt(50) == 0).toList();
      String[] fields = {"change"};
      List<String> lines = new ArrayList<>();
      for (int time : times) {
        long value = wrongTimes.contains(time) ? random.nextInt(900) : time % 900;
        lines.addAll(sendValues(fixture, fields, time, value));
      }
      wrongTimes.forEach(time -> lines.addAll(sendValues(fixture, fields, time, time % 900)));
      assertThat(fixture.failures).as("seed=%d", seed).isEmpty();
      assertThat(lines.stream().mapToLong(line -> Long.parseLong(line.split(" ", -1)[2])).sum())
          .as("seed=%d", seed)
          .isEqualTo(2000);
      assertThat(fixture.maxDeltaBytes).isLessThan(8000);
    }
  }

  @Test
  void failsACorrectionAmongMoreDecreasesThanAnIntervalKeeps() {
    JunctionFixture fixture =
        new JunctionFixture(
            defineResample("counter: 'value', rollover: 10, correctFor: '1h'")
                .replace("10s", "200s"));
    List<String> lines = new ArrayList<>();
    for (int seconds = 0; seconds <= 200; seconds++) {
      lines.addAll(sendValues(fixture, new String[] {"wh"}, seconds, seconds % 2));
    }
    assertThat(lines).containsExactly("1-200/0 default 1000");
    assertThat(sendValues(fixture, new String[] {"wh"}, 3, 0, 197, 0))
        .containsExactly("1-202/0 default 990");
    assertThat(fixture.failures).singleElement().asString().contains("no longer stored");
  }

  @ParameterizedTest
  @ValueSource(longs = {50, 52, 54, 56})
  void correctsAReadWhoseNeighborsHaveNotExpired(long readCount) {
    JunctionFixture fixture =
        new JunctionFixture(
            defineResample("counter: 'value', correctFor: '70s', expireAfter: '140s'"));
    for (long i = 0; i < readCount; i++) {
      fixture.ingestTimeNanos += 10 * SECOND;
      sendValues(fixture, new String[0], 10 * i, 10 * i);
    }
    long seconds = 10 * (readCount - 5);
    assertThat(sendValues(fixture, new String[0], seconds, seconds + 1)).hasSize(2);
    assertThat(fixture.failures).isEmpty();
  }

  @Test
  void failsOnlyTheIntervalOnWhichALaterStepFails() {
    JunctionFixture fixture =
        new JunctionFixture(
            defineResample("counter: 'value'").replace("]", ", {set: {rate: '12 / wh'}}]"));
    assertThat(sendValues(fixture, new String[] {"rate"}, 0, 5, 10, 5, 20, 8, 30, 12))
        .containsExactly("1-2/0 default 4", "1-3/0 default 3");
    assertThat(fixture.failures).extracting(RecordFailure::id).containsExactly("1-1/0");
  }

  @Test
  void failsAReadOnWhoseOwnFieldALaterStepFails() {
    JunctionFixture fixture =
        new JunctionFixture(
            defineResample("counter: 'value', correctFor: '1h'")
                .replace("]", ", {set: {rate: '12 / wh', inverse: '12 / value'}}]"));
    assertThat(sendValues(fixture, new String[] {"change"}, 0, 5, 10, 0, 10, 8, 20, 8, 30, 12))
        .containsExactly("1-2/0 default 3", "1-4/0 default 4");
    assertThat(fixture.failures).extracting(RecordFailure::id).containsExactly("1-1", "1-3/0");
  }

  /** The versions of the first interval are 7, which fails, 3, 7 again and 5. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addsTheChangeOfAFailedVersionToTheNext(boolean isOneBatch) {
    JunctionFixture fixture =
        new JunctionFixture(
            defineResample("counter: 'value', correctFor: '1h'")
                .replace("]", ", {set: {rate: '12 / (wh - 7)'}}]"));
    fixture.stopsCalls = true;
    List<List<Object>> reads = new ArrayList<>(List.of(createReading("m", 0, 0)));
    IntStream.of(7, 3, 7, 5).forEach(value -> reads.add(createReading("m", 10, value)));
    List<String> lines = new ArrayList<>();
    for (List<List<Object>> batch : Lists.partition(reads, isOneBatch ? reads.size() : 1)) {
      lines.addAll(fixture.processRows(batch, "version", "change"));
      fixture.promoteFollower();
    }
    assertThat(lines).containsExactly("1-2/0 default 2 3", "1-4/0 default 4 2");
    assertThat(fixture.failures).extracting(RecordFailure::id).containsExactly("1-1/0", "1-3/0");
  }

  /** Each corrected read repeats the interval of the previous one. */
  @Test
  void writesALaterSortOnceForABatchOfCorrections() {
    JunctionFixture fixture =
        new JunctionFixture(
            defineResample("counter: 'value', correctFor: '1d'")
                .replace("]", ", {sort: {time: 'intervalStart', lateness: '1d'}}]"));
    for (long factor : new long[] {1, 2}) {
      fixture.processRows(
          IntStream.range(0, 500).mapToObj(i -> createReading("m", 10L * i, factor * i)).toList());
    }
    assertThat(fixture.maxDeltaBytes).isLessThan(500_000);
    assertThat(fixture.drain(4096)).hasSize(499 + 997);
  }

  @Test
  void passesTheValidIntervalsOfALongGapToALaterSort() {
    JunctionFixture fixture =
        new JunctionFixture(
            defineResample("counter: 'value', correctFor: '1d'")
                .replace(
                    "]",
                    ", {set: {inverse: '900 / change'}}, {sort: {time: 'intervalStart', lateness: '35d'}}]"));
    fixture.processRows(List.of(createReading("m", 0, 0), createReading("m", 28_800, 1440)));

    assertThat(fixture.failures).hasSize(1440);
    assertThat(fixture.drain(4096)).hasSize(1440);
  }

  @Test
  void keepsTheChangeOfAFailedVersionAfterTheFailingStepIsRemoved() {
    String definition = defineResample("counter: 'value', correctFor: '1h'");
    JunctionFixture fixture =
        new JunctionFixture(definition.replace("]", ", {set: {rate: '12 / (wh - 7)'}}]"));
    sendValues(fixture, new String[0], 0, 0, 10, 7);
    for (int seconds = 20; seconds < 1000; seconds += 10) {
      sendValues(fixture, new String[0], seconds, seconds);
    }
    fixture.junction = JunctionFixture.compile(definition);
    assertThat(sendValues(fixture, new String[] {"wh", "change"}, 10, 8))
        .containsExactly("1-100/0 default 8 8", "1-100/1 default 12 -1");
  }

  /** The gap has 12,000 intervals, which are too many to fill before the late read. */
  @Test
  void keepsTheWindowsOfAGapThatHadNoOutput() {
    JunctionFixture fixture =
        new JunctionFixture(
            defineResample("counter: 'value', correctFor: '10h'")
                .replace(
                    "]",
                    ", {window: {time: 'intervalStart', size: '1h', correctFor: '10h', aggregates: {total: {sum: 'change'}}}}]"));
    sendValues(fixture, new String[0], 0, 0, 10, 10, 120_010, 120_010, 120_020, 120_020);
    assertThat(sendValues(fixture, new String[0], 90_000, 90_000))
        .isNotEmpty()
        .noneMatch(line -> line.contains(" late"));
  }

  /** The gap starts 600 s before the read that ends it, and both steps correct for 60 s. */
  @Test
  void keepsTheWindowsOfAGapForAsLongAsAResampleCorrectsIt() {
    JunctionFixture fixture =
        new JunctionFixture(
            defineResample("counter: 'value', correctFor: '1m'")
                .replace(
                    "]",
                    ", {window: {time: 'intervalStart', size: '20s', correctFor: '1m', aggregates: {total: {sum: 'change'}}}}]"));
    String[] fields = {"windowStart", "total"};
    List<String> lines = new ArrayList<>(sendValues(fixture, fields, 0, 0, 600, 600, 650, 650));
    fixture.promoteFollower();
    lines.addAll(sendValues(fixture, fields, 590, 0));
    lines.addAll(fixture.drain(100, fields));
    Map<String, Long> totals = new HashMap<>();
    lines.forEach(line -> totals.put(line.split(" ", -1)[2], Long.valueOf(line.split(" ", -1)[3])));
    assertThat(lines).noneMatch(line -> line.contains(" late "));
    assertThat(totals.values().stream().mapToLong(Long::longValue).sum()).isEqualTo(650);
  }

  @Test
  void fillsAGapOnceItIsWithinTheLimit() {
    JunctionFixture fixture =
        new JunctionFixture(defineResample("counter: 'value', correctFor: '3d'"));
    String[] fields = {"wh", "version"};
    assertThat(sendValues(fixture, fields, 5, 0, 150_005, 150_000, 150_025, 150_020))
        .containsExactly("1-2/0 default 10 1");
    assertThat(sendValues(fixture, fields, 75_005, 75_000))
        .hasSize(15_000)
        .allMatch(line -> line.endsWith(" 10 1"));
  }

  @Test
  void failsReadsThatItCannotUse() {
    JunctionFixture fixture =
        new JunctionFixture(defineResample("counter: 'value', rollover: 100, correctFor: '1m'"));
    assertThat(
            sendValues(fixture, new String[] {"wh"}, 100, 1, 39, 0, 110, 100, 2_000_000, 2, 110, 3))
        .containsExactly("1-4/0 default 2");
    assertThat(fixture.failures)
        .extracting(RecordFailure::error)
        .containsExactly(
            "steps[0].resample: the read is more than correctFor older than the newest of its key",
            "steps[0].resample: the counter is negative, or not below rollover",
            "steps[0].resample: the event time is more than maxClockSkew after the ingest time");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "counter: 'meter'|type int or double",
        "counter: 'value', rollover: 1.5|a positive int",
        "counter: 'value', rollover: 'x'|a positive int",
        "counter: 'kwh', rollover: 0|a positive double",
        "counter: 'value', correctFor: '99d'|at most 300000 times"
      })
  void refusesAnInvalidResample(String properties, String expectedError) {
    assertThatThrownBy(() -> JunctionFixture.compile(defineResample(properties)))
        .hasMessageContaining(expectedError);
  }

  /** Sends one batch of a key. {@code pairs} alternate between a time in seconds and a value. */
  private static List<String> sendValues(JunctionFixture fixture, String[] fields, long... pairs) {
    return fixture.processRows(
        IntStream.range(0, pairs.length / 2)
            .mapToObj(i -> createReading("a", pairs[2 * i], pairs[2 * i + 1]))
            .toList(),
        fields);
  }

  private static String defineWindow(String properties) {
    return "{steps: [{window: {time: 'time', %s, aggregates: {total: {sum: 'value'}}}}]}"
        .formatted(properties);
  }

  private static String defineResample(String properties) {
    return "{steps: [{resample: {time: 'time', every: '10s', as: 'wh', %s}}]}"
        .formatted(properties);
  }
}
