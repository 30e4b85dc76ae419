package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.SECOND;
import static dev.penstock.operator.JunctionFixture.createReading;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
        .containsExactly("1-3/w0 default -10000000000 0 3 2 -1 4.5 4.0 -1 9 null");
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
        .containsExactly("1-3/w0 default a 2 5 false", "1-4/late late a 1 16 true");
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
        .containsExactly("1-2/late late a 1 2 true", "1-4/w0 default a 2 5 false");
  }

  @Test
  void emitsSilentKeyAndMarksItsBackfillPartial() {
    process(List.of(createReading("a", 1, 1)));
    fixture.ingestTimeNanos += 60 * SECOND;
    assertThat(process(List.of(createReading("b", 70, 0))))
        .containsExactly("1-1/i0 default a 1 1 true");
    assertThat(
            process(
                List.of(
                    createReading("a", 2, 2),
                    createReading("a", 15, 4),
                    createReading("a", 25, 0))))
        .containsExactly("1-3/w0 default a 1 2 true", "1-4/w0 default a 1 4 false");
  }

  @Test
  void changeSplitsWindowAndKeepsWatermark() {
    process(List.of(createReading("a", 15, 1)));
    assertThat(fixture.flushWindows(10)).isEmpty();
    fixture.epoch = 1;
    assertThat(fixture.flushWindows(10, "sum", "partial"))
        .containsExactly("1-1/r/i0/YQ.0.10000 default 1 true");
    fixture.junction = JunctionFixture.compile(DEFINITION.replace("'value'", "'value * 100'"));
    assertThat(
            process(
                List.of(
                    createReading("a", 1, 7),
                    createReading("a", 16, 2),
                    createReading("a", 30, 0))))
        .containsExactly("1-1/late late a 1 700 true", "1-3/w0 default a 1 200 true");
  }

  @Test
  void flushesEveryOldWindowOnceInBoundedSteps() {
    process(
        IntStream.range(0, 6000).mapToObj(i -> createReading("m" + i / 2, 9 + i % 2, 1)).toList());
    fixture.epoch = 1;
    process(List.of(createReading("m1", 9, 50)));
    fixture.promoteFollower();
    assertThat(fixture.flushWindows(77, "sum"))
        .hasSize(6000)
        .doesNotHaveDuplicates()
        .allMatch(line -> line.endsWith(" 1"));
    fixture.epoch = 2;
    assertThat(fixture.flushWindows(77, "sum", "partial"))
        .singleElement()
        .asString()
        .endsWith(" 50 true");
  }

  /** A deposed primary keeps its store, and with it the position of an interrupted flush. */
  @Test
  void startsEachBarrierWithANewScanAfterAnInterruptedFlush() {
    List<List<Object>> rows =
        IntStream.range(0, 100).mapToObj(i -> createReading("m" + i, 1, 1)).toList();
    process(rows);
    fixture.epoch = 2;
    assertThat(fixture.flushNextWindows(50)).hasSize(50);
    fixture.promoteFollower();
    assertThat(fixture.flushWindows(50)).hasSize(50);

    // A lagging partition passes two barriers in the same epoch of the junction.
    fixture.revision++;
    fixture.epoch = 1;
    process(rows);
    fixture.promoteFollower();
    fixture.epoch = 2;
    assertThat(fixture.flushWindows(50)).hasSize(100);
  }

  private List<String> process(List<List<Object>> rows) {
    return fixture.processRows(rows, "meter", "recordCount", "sum", "partial");
  }
}
