package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.SECOND;
import static dev.penstock.operator.JunctionFixture.createReading;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WindowTest {
  private static final String DEFINITION =
      "{steps: [{window: {time: 'time', size: '10s', lateness: '2s', aggregates: {sum: {sum: 'value'}}}}]}";

  private final JunctionFixture fixture = new JunctionFixture(DEFINITION);

  @Test
  void computesEveryAggregate() {
    fixture.junction =
        JunctionFixture.compile(
            """
            {steps: [{window: {time: 'time', size: '10s', aggregates: {n: {count: 'status'}, low: {min: 'value'}, high: {max: 'kwh'},
              mean: {mean: 'value'}, first: {first: 'value'}, last: {last: 'string(value)'}, none: {sum: 'value > 99 ? value : null'}}}}]}\
            """);
    assertThat(
            fixture.processRows(
                List.of(
                    createReading("a", -5, 4),
                    createReading("a", -1, 9),
                    createReading("a", -9, -1),
                    createReading("a", 0, 0)),
                "windowStart",
                "windowEnd",
                "recordCount",
                "n",
                "low",
                "high",
                "mean",
                "first",
                "last",
                "none"))
        .containsExactly("1-0/w~9 default -10000000000 0 3 2 -1 4.5 4.0 -1 9 null");
  }

  @Test
  void acceptsLatenessAndThenUsesLateRoute() {
    assertThat(
            process(
                List.of(
                    createReading("a", 1, 1),
                    createReading("a", 11, 2),
                    createReading("a", 9, 4),
                    createReading("a", 12, 8),
                    createReading("a", 9, 16))))
        .containsExactly("1-0/w~9 default a 2 5 false", "1-4/late late a 1 16 true");
  }

  @Test
  void wrongClockClosesNoWindow() {
    assertThat(
            process(
                List.of(
                    createReading("a", 1, 1),
                    createReading("b", 1, 1),
                    createReading("a", 4_000_000_000L, 2),
                    createReading("a", 2, 4),
                    createReading("a", 900, 0))))
        .containsExactly("1-2/late late a 1 2 true", "1-0/w~9 default a 2 5 false");
  }

  @Test
  void emitsSilentKeyAndMarksItsBackfillPartial() {
    process(List.of(createReading("a", 1, 1)));
    fixture.ingestTimeNanos += 60 * SECOND;
    assertThat(process(List.of(createReading("b", 70, 0))))
        .containsExactly("1-0/w~9 default a 1 1 true");
    assertThat(
            process(
                List.of(
                    createReading("a", 2, 2),
                    createReading("a", 15, 4),
                    createReading("a", 25, 0))))
        .containsExactly("1-2/w~9 default a 1 2 true", "1-3/w~9 default a 1 4 false");
  }

  @Test
  void emitsAnOldPartThroughItsOwnStepsBeforeTheNextOutputOfItsKey() {
    fixture.stopsCalls = true;
    fixture.junction =
        JunctionFixture.compile(
            """
            {steps: [{state: {n: {initial: 0, update: 'state.n + 1'}}},
              {window: {time: 'time', size: '10s', aggregates: {low: {min: 'kwh'}, sum: {sum: 'state.n'}}}}, {set: {sum: '-sum'}}]}\
            """);
    process(List.of(createReading("a", 15, 1)));
    fixture.changeInput(true);
    fixture.promoteFollower();
    fixture.junction = JunctionFixture.compile(DEFINITION.replace("'value'", "'value * 100'"));
    assertThat(fixture.getOldestHeldRevision()).isEqualTo(1);

    assertThat(
            process(
                List.of(
                    createReading("a", 1, 7),
                    createReading("a", 16, 2),
                    createReading("a", 30, 3),
                    createReading("a", 50, 0))))
        .containsExactly(
            "1-0/w~9 default a 1 -1 true",
            "1-1/late late a 1 700 true",
            "1-2/w~9 default a 1 200 true",
            "1-3/w~9 default a 1 300 false");
    assertThat(fixture.outputs).extracting(run -> run.getRevision(0)).containsExactly(1L, 2L);
    assertThat(fixture.getOldestHeldRevision()).isEqualTo(2);
  }

  @Test
  void splitsWithoutVisitingAKeyAndEmitsEachOldPartOnceInBoundedSteps() {
    process(
        IntStream.range(0, 6000).mapToObj(i -> createReading("m" + i / 2, 9 + i % 2, 1)).toList());
    fixture.maxDeltaBytes = 0;
    fixture.passBarrier(false);
    assertThat(fixture.emitOldParts(77)).isEmpty();
    assertThat(fixture.getOldestHeldRevision()).isEqualTo(2);
    fixture.passBarrier(true);
    assertThat(fixture.maxDeltaBytes).isLessThan(500);
    assertThat(process(List.of(createReading("m1", 9, 50)))).hasSize(2);
    fixture.passBarrier(true);
    fixture.promoteFollower();
    assertThat(fixture.getOldestHeldRevision()).isEqualTo(2);

    assertThat(fixture.emitOldParts(77, "partial"))
        .hasSize(5999)
        .doesNotHaveDuplicates()
        .allMatch(line -> line.endsWith(" true"));

    assertThat(fixture.outputs)
        .filteredOn(run -> run.origin().revision() != 2)
        .extracting(run -> run.getRowCount() + " " + run.getId(0) + " " + run.getRevision(0))
        .containsExactly("1 1-6000/w~9 3");
    assertThat(fixture.getOldestHeldRevision()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksTheWindowsOfAKeyThatAChangeMayHaveMovedHerePartial(boolean splits) {
    fixture.junction =
        JunctionFixture.compile(
            DEFINITION.replace("lateness: '2s'", "maxClockSkew: '15s', idleTimeout: '1h'"));
    long now = fixture.ingestTimeNanos / SECOND;
    process(List.of(createReading("returns", now - 100, 1)));
    fixture.changeInput(splits);
    fixture.changeInput(splits);
    fixture.emitOldParts(10);
    fixture.ingestTimeNanos += 40 * SECOND;

    for (String key : List.of("new", "returns")) {
      List<List<Object>> rows =
          LongStream.of(-100, 0, 10, 20, 30)
              .mapToObj(offset -> createReading(key, now + offset, 1))
              .toList();
      assertThat(fixture.processRows(rows, "partial"))
          .extracting(line -> line.endsWith("true"))
          .containsExactly(true, true, true, false);
    }
  }

  @Test
  void marksAWindowPartialIfAChangeMayHaveMovedItsKeyToTheSortBeforeIt() {
    JunctionFixture sort = new JunctionFixture("{steps: [{sort: {time: 'time', lateness: '1s'}}]}");
    sort.changeInput(false);
    sort.processRows(
        List.of(createReading("a", 5, 1), createReading("a", 15, 1), createReading("a", 25, 1)));

    assertThat(fixture.processOutputs(sort, "partial")).containsExactly("1-0/w~9 default true");
  }

  @Test
  void givesWindowsTheSameIdsInAnyBatches() {
    List<List<Object>> rows =
        IntStream.range(0, 60).mapToObj(i -> createReading("m" + i % 3, i, i)).toList();
    List<List<String>> results = new ArrayList<>();
    for (int batchSize : new int[] {1, 7, 60}) {
      JunctionFixture sliding = new JunctionFixture(DEFINITION.replace("lateness", "slide"));
      List<String> lines = new ArrayList<>();
      Lists.partition(rows, batchSize)
          .forEach(batch -> lines.addAll(sliding.processRows(batch, "sum")));
      lines.addAll(sliding.drain(batchSize, "sum"));
      results.add(lines);
    }

    assertThat(results.getFirst())
        .extracting(line -> line.substring(0, line.indexOf(' ')))
        .doesNotHaveDuplicates()
        .contains("1-0/w~9", "1-0/w4~9");
    assertThat(results)
        .allSatisfy(
            lines -> assertThat(lines).containsExactlyInAnyOrderElementsOf(results.getFirst()));
  }

  private List<String> process(List<List<Object>> rows) {
    return fixture.processRows(rows, "meter", "recordCount", "sum", "partial");
  }
}
