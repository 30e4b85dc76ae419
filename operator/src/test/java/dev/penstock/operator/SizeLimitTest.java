package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.createReading;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SizeLimitTest {
  private static final String COUNTER =
      "{state: {count: {initial: 0, update: 'state.count + 1'}}}, {set: {count: 'state.count'}}";

  @Test
  void failsOnlyTheRecordThatExceedsTheBudgetAndLeavesItsStateUnchanged() {
    String explode =
        "{explode: {values: 'value > 0 ? [0, 1, 2, 3, 4, 5, 6, 7] : [0]', as: 'copy'}}, ";
    JunctionFixture fixture =
        new JunctionFixture(
            "{steps: [" + COUNTER + ", " + explode.repeat(12) + "{drop: ['copy']}]}");

    List<String> outputs =
        fixture.processRows(
            List.of(createReading("a", 0, 0), createReading("a", 0, 1), createReading("a", 0, 0)),
            "count");

    assertThat(outputs)
        .extracting(line -> line.substring(line.indexOf(' ')))
        .containsExactly(" default 1", " default 2");
    assertThat(fixture.failures).extracting(RecordFailure::id).containsExactly("1-1");
  }

  @Test
  void givesEveryRecordAnOutputOrAFailureOnceTheOutputIsFull() {
    JunctionFixture fixture =
        new JunctionFixture(
            "{steps: [" + "{set: {meter: 'meter + meter'}}, ".repeat(16) + COUNTER + "]}");

    List<String> outputs =
        fixture.processRows(
            IntStream.range(0, 1000).mapToObj(i -> createReading("a", 0, i)).toList(), "count");

    assertThat(outputs).hasSizeBetween(300, 320).last().asString().endsWith(" " + outputs.size());
    assertThat(fixture.failures).hasSize(1000 - outputs.size());
  }

  @Test
  void flushesLargeWindowsInSeveralStepsWithoutFailures() {
    JunctionFixture fixture =
        new JunctionFixture(
            "{steps: ["
                + "{set: {meter: 'meter + meter'}}, ".repeat(16)
                + "{window: {time: 'time', size: '1m'}}]}");
    for (int key = 100; key < 300; key++) {
      fixture.processRows(List.of(createReading(Integer.toString(key), 0, 0)));
    }

    assertThat(fixture.drain(4096)).hasSize(200);
    assertThat(fixture.failures).isEmpty();
  }

  @Test
  void dividesTheFieldsOfAVeryLargeRecordAmongSeveralDeadLetters() {
    String text = "k".repeat(5 << 20);
    Batch batch =
        Batch.fromRows(
            JunctionFixture.SCHEMA,
            List.of(createReading("a", 0, 0), List.of(text, 0L, 0L, 0.0, text)));
    Records records = Records.of(new Origin(1, 0, 1, 0), batch, batch.columns().getFirst());

    List<RecordFailure> letters =
        new FailedRecords(
            FailedRecords.createChunks(records, new TreeMap<>(Map.of(0, "first", 1, "second"))));

    assertThat(letters)
        .extracting(letter ->
            letter.id() + " " + JunctionFixture.parseJson(letter.dataJson()).propertyNames())
        .containsExactly(
            "1-0 [meter, time, value, kwh, status]",
            "1-1 [meter, time]",
            "1-1 [value, kwh, status]");
  }
}
