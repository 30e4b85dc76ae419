package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.SECOND;
import static dev.penstock.operator.JunctionFixture.createReading;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.operator.state.StateStore;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Time zones, sliding windows, fast clocks and {@code sort}. */
class EventTimeTest {
  @ParameterizedTest
  @CsvSource({
    "Europe/Paris, 1d, 2026-10-23T22:00:00Z, 96 100 96",
    "Europe/Paris, 1d, 2026-03-27T23:00:00Z, 96 92 96",
    "Europe/Paris, 6h, 2026-10-24T16:00:00Z, 24 28 24",
    "Europe/Paris, 1h, 2026-10-24T23:00:00Z, 4 4 4 4",
    "Europe/Paris, 2h, 2026-03-28T23:00:00Z, 8 4 8",
    "America/Havana, 1d, 2026-10-31T04:00:00Z, 96 100 96",
    "America/Havana, 1d, 2026-03-07T05:00:00Z, 96 92 96",
    "Asia/Kathmandu, 1h, 2026-01-01T00:15:00Z, 4 4"
  })
  void alignsWindowsToLocalTime(String zone, String size, Instant start, String counts) {
    JunctionFixture fixture = createWindow("size: '" + size + "', timeZone: '" + zone + "'");
    fixture.ingestTimeNanos = Instant.parse("2027-01-01T00:00:00Z").getEpochSecond() * SECOND;
    long total = Arrays.stream(counts.split(" ")).mapToLong(Long::parseLong).sum();

    List<String> outputs =
        process(
            fixture,
            LongStream.rangeClosed(0, total).map(i -> start.getEpochSecond() + 900 * i).toArray(),
            "recordCount",
            "partial");

    assertThat(outputs)
        .containsExactlyElementsOf(
            Arrays.stream(counts.split(" ")).map(count -> "default " + count + " false").toList());
  }

  @Test
  void addsARecordToEverySlidingWindowThatHasItsTime() {
    JunctionFixture fixture = createWindow("size: '60s', slide: '20s'");

    assertThat(process(fixture, new long[] {59, 59, 60, 200}, "recordCount", "partial"))
        .containsExactly(
            "default 2 false", "default 3 false", "default 3 false", "default 1 false");
    // Its first window has closed, and the other two are open.
    assertThat(process(fixture, new long[] {199, 260}, "recordCount"))
        .containsExactly("late 1", "default 2", "default 2", "default 1");
  }

  @Test
  void letsNoFastClockCloseAWindowEarly() {
    JunctionFixture fixture = createWindow("size: '10s'");
    long now = fixture.ingestTimeNanos / SECOND;

    assertThat(process(fixture, new long[] {now, now + 300, now + 1}, "recordCount")).isEmpty();
    fixture.ingestTimeNanos += 10 * SECOND;
    assertThat(
            fixture.processRows(
                List.of(createReading("other", now, 0)), "meter", "recordCount", "partial"))
        .singleElement()
        .asString()
        .endsWith("default a 2 false");
  }

  @Test
  void sortsEachKeyAndFailsARecordThatComesTooLate() {
    JunctionFixture fixture =
        new JunctionFixture("{steps: [{sort: {time: 'time', lateness: '10s'}}]}");

    assertThat(process(fixture, new long[] {5, 3, 3, 9, 16, 4, 5, 12}, "value"))
        .containsExactly("default 3", "default 3", "default 5", "default 5");
    assertThat(fixture.failures).singleElement().asString().contains("already released");
    fixture.ingestTimeNanos += 10 * SECOND;
    assertThat(process(fixture, new long[] {17}, "value"))
        .containsExactly("default 9", "default 12", "default 16");
    assertThat(fixture.junction.getOutputSchema()).isEqualTo(JunctionFixture.SCHEMA);
    assertThat(fixture.drain(10, "value")).singleElement().asString().endsWith(" 17");
  }

  @Test
  void mergesWindowsOfOneRecordInTheirOrderWhateverRoutesTheyTook() {
    Junction junction =
        JunctionFixture.compile(
            "{steps: [{sort: {time: 'time', lateness: '20s'}}], routes: [{name: 'odd', when: 'value % 2 == 1'}]}");
    Batch batch =
        Batch.fromRows(
            JunctionFixture.SCHEMA,
            LongStream.concat(LongStream.range(0, 12), LongStream.of(99))
                .mapToObj(time -> createReading("a", time, time))
                .toList());
    Junction.Output output =
        junction.process(
            Records.of(new Origin(1, 0, 1, 100 * SECOND), batch, batch.columns().getFirst()),
            new Junction.StateContext(StateStore.create(), 1, 0));

    Records merged =
        RecordMerger.mergeInputs(
            List.of(RecordMerger.selectRoute(output, 1), RecordMerger.selectRoute(output, 0)));

    assertThat(
            IntStream.range(0, merged.getRowCount())
                .mapToObj(row -> merged.batch().getValue(row, 2)))
        .containsExactlyElementsOf(LongStream.range(0, 12).boxed().toList());
  }

  @Test
  void mergesIdleWindowsAfterClosedOnesAlthoughTheyHaveTheSuffixOfACopy() {
    Batch batch = Batch.fromRows(JunctionFixture.SCHEMA, List.of(createReading("a", 0, 0)));
    Records record = Records.of(new Origin(1, 0, 1, 0), batch, batch.columns().getFirst());

    Records merged =
        RecordMerger.mergeInputs(
            List.of(
                RecordMerger.appendSuffix(record, "/1/p.b/i0"),
                RecordMerger.appendSuffix(record, "/p.a/w0")));

    assertThat(merged.getId(0)).endsWith("/w0");
    assertThat(merged.getId(1)).endsWith("/i0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "size: '60s', slide: '7s' | divided by an integer",
        "size: '1d', slide: '1s' | divided by an integer",
        "size: '1d', timeZone: 'Paris' | Unknown time zone 'Paris'",
        "size: '7h', timeZone: 'Europe/Paris' | a divisor of 24h"
      })
  void refusesInvalidTiming(String properties, String message) {
    assertThatThrownBy(() -> createWindow(properties)).hasMessageContaining(message);
  }

  private static JunctionFixture createWindow(String properties) {
    return new JunctionFixture("{steps: [{window: {time: 'time', " + properties + "}}]}");
  }

  /** Processes one key's readings, whose values are their times, and omits the outputs' ids. */
  private static List<String> process(JunctionFixture fixture, long[] seconds, String... fields) {
    return fixture
        .processRows(
            Arrays.stream(seconds).mapToObj(time -> createReading("a", time, time)).toList(),
            fields)
        .stream()
        .map(line -> line.substring(line.indexOf(' ') + 1))
        .toList();
  }
}
