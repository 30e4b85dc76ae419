package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.SECOND;
import static dev.penstock.operator.JunctionFixture.createReading;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.StateTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void rewritesASmallPartOfEachOfManyLargeKeys() {
    JunctionFixture sort = new JunctionFixture(SORT);
    for (long first = 0; first < 20_000; first += 1000) {
      sort.processRows(createInterleavedRows(first, first + 1000), "value");
    }
    sort.maxDeltaBytes = 0;

    assertThat(sort.processRows(createInterleavedRows(20_000, 20_010), "value")).hasSize(80);
    assertThat(sort.maxDeltaBytes).isLessThan(512 << 10);
  }

  /** Returns one reading for each second of each of eight keys. */
  private static List<List<Object>> createInterleavedRows(long start, long end) {
    return LongStream.range(8 * start, 8 * end)
        .mapToObj(index -> List.<Object>of("m" + index % 8, index / 8 * SECOND, index, 0.0, ""))
        .toList();
  }

  /** Times repeat and are out of order, some records are large, and each seed ends another way. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void sortsTheRecordsOfPagesStably(int seed) {
    Random random = new Random(seed);
    JunctionFixture sort =
        new JunctionFixture(
            "{steps: [{sort: {time: 'time', lateness: '1000s', idleTimeout: '1h', maxHoldTime: '%s'}}]}"
                .formatted(seed % 4 == 3 ? "30m" : "1d"));
    List<List<Object>> rows = new ArrayList<>();
    List<String> lines = new ArrayList<>();
    while (rows.size() < 9000) {
      int start = rows.size();
      for (int count = random.nextInt(1, 300); count > 0; count--) {
        long second = rows.size() / 3L + (random.nextInt(50) == 0 ? random.nextInt(900) : 900);
        String status = "x".repeat(random.nextInt(20) == 0 ? 300 : 0);
        rows.add(List.of("m", second * SECOND, (long) rows.size(), 0.0, status));
      }
      lines.addAll(sort.processRows(rows.subList(start, rows.size()), "value"));
      switch (random.nextInt(12)) {
        case 0 -> sort.promoteFollower();
        case 1 -> sort.passBarrier(false);
        default -> {}
      }
    }
    assertThat(countStoredFields(sort)).isPositive();
    if (seed % 4 == 0) {
      lines.addAll(sort.drain(700, "value"));
    } else if (seed % 4 == 1) {
      lines.addAll(processRange(sort, 10_000, 10_001, ""));
    } else {
      sort.ingestTimeNanos += (seed % 4 == 2 ? 3601 : 1801) * SECOND;
      lines.addAll(
          sort.processRows(
              List.of(List.of(seed < 4 ? "m" : "other", 10_000 * SECOND, 0L, 0.0, "")), "value"));
    }

    assertThat(sort.failures).isEmpty();
    assertThat(lines)
        .isEqualTo(
            rows.stream()
                .sorted(Comparator.comparing(row -> (Long) row.get(1)))
                .map(row -> "1-%d default %<d".formatted((Long) row.get(2)))
                .toList());
    assertThat(countStoredFields(sort)).isZero();
  }

  private static long countStoredFields(JunctionFixture sort) {
    return sort.store.getTableUsages().stream()
        .filter(table -> table.tableName().endsWith(StateTable.FIELDS_SUFFIX))
        .mapToLong(StateStore.TableUsage::keyCount)
        .sum();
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
