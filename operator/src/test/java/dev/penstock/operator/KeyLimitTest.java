package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.SECOND;
import static dev.penstock.operator.JunctionFixture.createReading;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The limit on what one key holds makes no record late. */
final class KeyLimitTest {
  private static final String SORT = "{steps: [{sort: {time: 'time', lateness: '100h'}}]}";

  @Test
  void sortsThousandsOfRecordsOfOneKey() {
    JunctionFixture sort = new JunctionFixture(SORT);
    assertThat(processRange(sort, 1, 12_000, "")).isEmpty();
    assertThat(processRange(sort, 0, 1, "")).isEmpty();

    assertThat(sort.drain(4096, "value")).hasSize(12_000).first().isEqualTo("1-11999 default 0");
    assertThat(sort.failures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"100000, 0", "40000, 240", "6000, 4096"})
  void reordersARecordWithinLatenessAtTheSizeLimitOfASort(int recordCount, int statusLength) {
    JunctionFixture sort = new JunctionFixture(SORT);
    List<String> lines = processRange(sort, 1, recordCount, "x".repeat(statusLength));
    assertThat(lines).isNotEmpty();
    sort.promoteFollower();
    lines.addAll(processRange(sort, 0, 1, ""));

    JunctionFixture window =
        new JunctionFixture("{steps: [{window: {time: 'time', size: '60s'}}]}");
    assertThat(window.processOutputs(sort, "partial"))
        .isNotEmpty()
        .allMatch(line -> line.endsWith(" true"));
    lines.addAll(processRange(sort, 900_000, 900_001, ""));
    assertThat(sort.failures).isEmpty();
    assertThat(sort.reorderedCount).isEqualTo(1);
    assertThat(lines).hasSize(recordCount);
  }

  @Test
  void keepsTheEntryOfALargeKeyBelowTheLimitOfABatch() {
    JunctionFixture sort = new JunctionFixture(SORT);
    processRange(sort, 0, 80_000, "");

    assertThat(sort.maxDeltaBytes).isLessThan(3 << 20);
  }

  @Test
  void releasesALargeKeyThroughAStepThatEnlargesItsRecords() {
    JunctionFixture sort =
        new JunctionFixture(
            SORT.replace("]}", ", {set: {note: \"status + '" + "x".repeat(600) + "'\"}}]}"));
    List<String> lines = processRange(sort, 0, 40_000, "");
    lines.addAll(processRange(sort, 900_000, 900_001, ""));

    assertThat(sort.failures).isEmpty();
    assertThat(lines).hasSize(40_000);
  }

  /** The outputs have at least 50 MB. */
  @ParameterizedTest
  @CsvSource({"12000, 0, false", "12000, 0, true", "4000, 1500, false"})
  void releasesALargeKeyInSeveralCalls(int recordCount, int statusLength, boolean isDrained) {
    JunctionFixture sort =
        new JunctionFixture(
            SORT.replace("]}", ", {set: {a: NOTE, b: NOTE, c: NOTE, d: NOTE, e: NOTE}}]}")
                .replace("NOTE", "\"status + '" + "x".repeat(1000) + "'\""));
    processRange(sort, 0, recordCount, "x".repeat(statusLength));
    sort.stopsCalls = true;
    List<String> lines = processRange(sort, 900_000, 900_001, "");
    assertThat(lines.size()).isBetween(1, recordCount - 1);
    sort.promoteFollower();
    sort.passBarrier(false);
    assertThat(sort.getOldestHeldRevision()).isEqualTo(1);

    if (isDrained) {
      lines.addAll(sort.drain(1000, "value"));
      assertThat(lines.removeLast()).endsWith(" 900000");
    }
    for (long second = 900_001; second < 900_004; second++) {
      lines.addAll(processRange(sort, second, second + 1, ""));
    }
    assertThat(sort.failures).isEmpty();
    assertThat(sort.reorderedCount).isZero();
    assertThat(lines)
        .isEqualTo(
            LongStream.range(0, recordCount).mapToObj(n -> "1-" + n + " default " + n).toList());
  }

  @Test
  void processesWholeBatchesAtTheSizeLimitOfLargeRecords() {
    JunctionFixture sort = new JunctionFixture(SORT);
    sort.batchLimit = BatchLimit.DEFAULT;

    assertThat(processRange(sort, 0, 6000, "x".repeat(2500))).hasSizeBetween(2500, 3000);
    assertThat(sort.failures).isEmpty();
  }

  @Test
  void keepsTheWatermarkAtTheWindowLimit() {
    JunctionFixture window = new JunctionFixture("{steps: [{window: {time: 'time', size: '1s'}}]}");
    window.otherIngestorsNanos = window.ingestTimeNanos - SECOND;
    assertThat(processRange(window, 0, 4098, "")).hasSize(2);

    window.partitionId = 2;
    assertThat(window.processRows(List.of(createReading("m", 1, 1)), "partial"))
        .containsExactly("2-4098/w~9 default true");
  }

  /** Processes one reading for each second from {@code start} to before {@code end}. */
  private static List<String> processRange(
      JunctionFixture fixture, long start, long end, String status) {
    List<String> lines = new ArrayList<>();
    long batchSize = status.isEmpty() ? 10_000 : 500;
    for (long first = start; first < end; first += batchSize) {
      lines.addAll(
          fixture.processRows(
              LongStream.range(first, Math.min(end, first + batchSize))
                  .mapToObj(second -> List.<Object>of("m", second * SECOND, second, 0.0, status))
                  .toList(),
              "value"));
    }
    return lines;
  }
}
