package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.SECOND;
import static dev.penstock.operator.JunctionFixture.createReading;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.RecordFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code countDistinct}, sessions and {@code silence}. */
class OutageStepsTest {
  private static final String SESSIONS =
      """
      {steps: [{window: {time: 'time', gap: '10s', lateness: '%s', aggregates: {sum: {sum: 'value'},
        kinds: {countDistinct: 'value'}, first: {first: 'value'}, last: {last: 'value'}, mean: {mean: 'value'}}}}]}\
      """;

  @Test
  void countsDistinctValuesAcrossBatchesAndAFailover() {
    JunctionFixture fixture =
        new JunctionFixture(
            """
            {steps: [{window: {time: 'time', size: '10s', aggregates: {numbers: {countDistinct: 'value'},
              texts: {countDistinct: 'status'}, zeros: {countDistinct: 'kwh * 0.0'}, none: {countDistinct: 'value > 999 ? value : null'}}}}]}\
            """);
    fixture.processRows(
        LongStream.range(-5, 40).mapToObj(value -> createReading("a", 1, value)).toList());
    fixture.promoteFollower();
    fixture.processRows(
        LongStream.range(30, 60).mapToObj(value -> createReading("a", 2, value)).toList());

    assertThat(
            fixture.processRows(
                List.of(createReading("a", 10, 0)), "numbers", "texts", "zeros", "none"))
        .containsExactly("1-0/w~9 default 65 1 1 0");
  }

  @Test
  void failsARecordWhoseValueExceedsTheLimitOfItsWindow() {
    JunctionFixture fixture =
        new JunctionFixture(
            "{steps: [{window: {time: 'time', size: '10s', aggregates: {texts: {countDistinct: 'status'}}}}]}");
    for (String character : List.of("a", "b", "a")) {
      fixture.processRows(List.of(List.of("a", 0L, 0L, 0.0, character.repeat(600_000))));
    }

    assertThat(fixture.failures)
        .singleElement()
        .extracting(RecordFailure::error)
        .asString()
        .contains("distinct values exceed");
    assertThat(fixture.drain(1, "recordCount", "texts")).containsExactly("1-0/w~9 default 2 1");
  }

  @Test
  void endsASessionAfterMoreThanOneGap() {
    JunctionFixture fixture = new JunctionFixture(SESSIONS.formatted("0s"));

    assertThat(sendReadings(fixture, 0, 1, 10, 2, 5, 2, 20, 4)).isEmpty();
    assertThat(sendReadings(fixture, 31, 8, 29, 16))
        .containsExactly(
            "1-0/w~9 default 0 30000000000 4 9 3 1 4 2.25 false",
            "1-5/late late 29000000000 39000000000 1 16 1 16 16 16.0 true");
  }

  @Test
  void mergesTheSessionsThatALateRecordConnects() {
    JunctionFixture fixture = new JunctionFixture(SESSIONS.formatted("1m"));
    sendReadings(fixture, 30, 1, 32, 2, 12, 2);
    fixture.promoteFollower();

    assertThat(sendReadings(fixture, 21, 4, 5, 6, 103, 0))
        .containsExactly("1-2/w~9 default 5000000000 42000000000 5 15 4 6 2 3.0 false");
  }

  @Test
  void marksBothPartsOfASplitSession() {
    JunctionFixture fixture = new JunctionFixture(SESSIONS.formatted("0s"));
    sendReadings(fixture, 0, 1);
    fixture.passBarrier(true);

    assertThat(sendReadings(fixture, 10, 1, 30, 1, 50, 1))
        .extracting(line -> line.endsWith("true"))
        .containsExactly(true, true, false);
  }

  @Test
  void emitsTheLastRecordOnceAndThenTheNextOne() {
    JunctionFixture fixture =
        new JunctionFixture("{steps: [{silence: {after: '5s'}}, {set: {twice: '2 * value'}}]}");
    fixture.processRows(
        List.of(createReading("a", 0, 1), createReading("a", 0, 2), createReading("b", 0, 3)));
    fixture.promoteFollower();
    List<String> lines = new ArrayList<>();
    for (int second = 1; second <= 12; second++) {
      fixture.ingestTimeNanos += SECOND;
      lines.addAll(
          fixture.processRows(
              List.of(createReading(second < 11 ? "b" : "a", 0, second)), "twice", "silent"));
    }

    assertThat(lines)
        .containsExactly("1-1/silent~9 silent 4 true", "1-13/restored~9 restored 22 false");
    assertThat(fixture.drain(10)).isEmpty();
  }

  @Test
  void keepsTheRecordOfTheLaterIngestorWhateverTheirClocksShow() {
    JunctionFixture fixture = new JunctionFixture("{steps: [{silence: {after: '5s'}}]}");
    long startNanos = fixture.ingestTimeNanos;
    fixture.otherIngestorsNanos = startNanos;
    List<String> lines = new ArrayList<>();
    // The backlog of partition 2, whose clock is an hour ahead, surrounds its successor's record.
    for (int partitionId : List.of(2, 1, 2)) {
      fixture.partitionId = partitionId;
      fixture.revision = partitionId == 1 ? 2 : 1;
      fixture.ingestTimeNanos = startNanos + (partitionId == 1 ? 0 : 3600 * SECOND);
      lines.addAll(fixture.processRows(List.of(createReading("a", 0, partitionId))));
    }
    fixture.partitionId = 1;
    fixture.revision = 2;
    for (int second = 1; second <= 5; second++) {
      assertThat(lines).isEmpty();
      fixture.ingestTimeNanos = startNanos + second * SECOND;
      for (int batch = 0; batch < 8; batch++) {
        lines.addAll(fixture.processRows(List.of(createReading("b", 0, 0)), "value"));
      }
    }

    assertThat(lines).containsExactly("1-1/silent~9 silent 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{steps: [{window: {time: 'time', gap: '1s', size: '1s'}}]} | cannot have 'size'",
        "{steps: [{window: {time: 'time', gap: '1s', correctFor: '1s'}}]} | cannot have 'correctFor'",
        "{steps: [{silence: {expireAfter: '1d'}}]} | after",
        "{steps: [{silence: {after: '1s'}}], routes: [{name: 'a', when: 'true'}]} | only the routes",
        "{steps: [{silence: {after: '1s'}}, {deduplicate: {fields: ['meter'], within: '1s'}}]} | next junction"
      })
  void refusesAnInvalidDefinition(String definition, String cause) {
    assertThatThrownBy(() -> JunctionFixture.compile(definition)).hasMessageContaining(cause);
  }

  /** {@code pairs} alternate between a reading's event time in seconds and its value. */
  private static List<String> sendReadings(JunctionFixture fixture, long... pairs) {
    return fixture.processRows(
        IntStream.range(0, pairs.length / 2)
            .mapToObj(index -> createReading("a", pairs[2 * index], pairs[2 * index + 1]))
            .toList(),
        "windowStart",
        "windowEnd",
        "recordCount",
        "sum",
        "kinds",
        "first",
        "last",
        "mean",
        "partial");
  }
}
