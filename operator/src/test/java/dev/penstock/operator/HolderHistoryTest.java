package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.SECOND;
import static dev.penstock.operator.JunctionFixture.createReading;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Records;
import dev.penstock.operator.state.StateStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded sequences of records, edits, drains and failovers. Each input's value is its revision. */
class HolderHistoryTest {
  private final JunctionFixture fixture = new JunctionFixture("{}");
  private final Map<Long, Long> inputCounts = new HashMap<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void countsEachRecordInOneWindowOfItsRevision(long seed) {
    runHistory(
        seed,
        revision ->
            "{window: {time: 'time', size: '%ds', lateness: '4s'}}, {set: {count: 'recordCount', logic: %d}}"
                .formatted(5 + revision % 3, revision));

    assertThat(fixture.failures).isEmpty();
    assertThat(countOutputs()).isEqualTo(inputCounts);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void releasesEachSortedRecordOnceUnderItsRevision(long seed) {
    runHistory(
        seed, "{sort: {time: 'time', lateness: '10s'}}, {set: {count: 1, logic: %d}}"::formatted);

    assertThat(fixture.failures).isEmpty();
    assertThat(countOutputs()).isEqualTo(inputCounts);
    Map<Object, Long> latestTimes = new HashMap<>();
    int reorderedCount = 0;
    for (Records run : fixture.outputs) {
      for (int row = 0; row < run.getRowCount(); row++) {
        long time = getNumber(run, row, "time");
        reorderedCount +=
            latestTimes.merge(run.batch().getValue(row, 0), time, Math::max) > time ? 1 : 0;
      }
    }
    assertThat(fixture.reorderedCount).isPositive().isEqualTo(reorderedCount);
  }

  private void runHistory(long seed, LongFunction<String> stepsByRevision) {
    Random random = new Random(seed);
    for (int change = 0; change < 40; change++) {
      fixture.junction =
          JunctionFixture.compile("{steps: [" + stepsByRevision.apply(fixture.revision) + "]}");
      long oldestHeldRevision = fixture.getOldestHeldRevision();
      int runCount = fixture.outputs.size();
      for (int batch = random.nextInt(4); batch > 0; batch--) {
        processBatch(random);
      }
      switch (random.nextInt(5)) {
        case 0 -> fixture.drain(3);
        case 1 -> fixture.emitOldParts(3);
        default -> restoreFromCheckpoint();
      }
      assertThat(fixture.outputs.subList(runCount, fixture.outputs.size()))
          .allMatch(run -> run.origin().revision() >= oldestHeldRevision);
      fixture.changeInput(true);
      assertThat(fixture.getOldestHeldRevision()).isBetween(oldestHeldRevision, fixture.revision);
    }
    fixture.drain(3);
  }

  private void processBatch(Random random) {
    fixture.ingestTimeNanos += random.nextInt(3) * SECOND;
    List<List<Object>> rows = new ArrayList<>();
    for (int count = 1 + random.nextInt(12); count > 0; count--) {
      long timeSeconds = fixture.ingestTimeNanos / SECOND - random.nextInt(10);
      rows.add(createReading("m" + random.nextInt(10), timeSeconds, fixture.revision));
    }
    inputCounts.merge(fixture.revision, (long) rows.size(), Long::sum);
    fixture.processRows(rows);
  }

  private void restoreFromCheckpoint() {
    byte[] checkpoint = fixture.store.startCheckpoint(false).readNext(Integer.MAX_VALUE);
    fixture.store.close();
    fixture.store = StateStore.create();
    if (checkpoint != null) {
      fixture.store.applyDelta(checkpoint);
    }
  }

  /** Checks each output's id and logic, and returns the number of their records by revision. */
  private Map<Long, Long> countOutputs() {
    Map<Long, Long> counts = new HashMap<>();
    List<String> ids = new ArrayList<>();
    for (Records run : fixture.outputs) {
      for (int row = 0; row < run.getRowCount(); row++) {
        assertThat(
                List.of(
                    run.getRevision(row),
                    getNumber(run, row, "value"),
                    getNumber(run, row, "logic")))
            .containsOnly(run.origin().revision());
        counts.merge(run.getRevision(row), getNumber(run, row, "count"), Long::sum);
        ids.add(run.getId(row));
      }
    }
    assertThat(ids).doesNotHaveDuplicates();
    return counts;
  }

  private static long getNumber(Records records, int row, String field) {
    return (Long) records.batch().getValue(row, records.batch().schema().indexOf(field));
  }
}
