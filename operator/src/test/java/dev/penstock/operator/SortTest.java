package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.SECOND;
import static dev.penstock.operator.JunctionFixture.createReading;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.RecordFailure;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A {@code sort} across barriers, and its maximum holding time. */
class SortTest {
  private static final String SORT = "{sort: {time: 'time', lateness: '10s', maxHoldTime: '15s'}}";

  private final JunctionFixture fixture = new JunctionFixture("{steps: [" + SORT + "]}");

  @Test
  void keepsTheIdTheRevisionAndTheLaterStepsOfEachRecord() {
    fixture.stopsCalls = true;
    processTimes(5, 1);
    fixture.passBarrier(false);
    processTimes(4);
    fixture.passBarrier(false);
    fixture.promoteFollower();
    fixture.junction =
        JunctionFixture.compile(
            "{steps: [{drop: ['kwh']}, " + SORT + ", {set: {value: '-value'}}]}");

    assertThat(processTimes(2, 14)).containsExactly("1-1 default 1", "1-3 default -2");
    assertThat(fixture.getOldestHeldRevision()).isEqualTo(1);
    assertThat(processTimes(16)).containsExactly("1-2 default 4", "1-0 default 5");
    assertThat(fixture.getOldestHeldRevision()).isEqualTo(3);
    assertThat(fixture.outputs)
        .allMatch(run -> run.origin().revision() == run.getRevision(0))
        .extracting(run -> run.getRevision(0))
        .containsExactly(1L, 3L, 2L, 1L);
  }

  @Test
  void sortsAndCountsTheRecordsThatAreLateOnlyThroughADrain() {
    assertThat(processTimes(1, 20)).containsExactly("1-0 default 1");
    assertThat(fixture.drain(10, "value")).containsExactly("1-1 default 20");
    fixture.passBarrier(false);

    assertThat(processTimes(15, 0, 20, 21)).isEmpty();
    fixture.promoteFollower();
    assertThat(processTimes(14, 26)).containsExactly("1-6 default 14", "1-2 default 15");

    assertThat(fixture.reorderedCount).isEqualTo(2);
    assertThat(fixture.failures).extracting(RecordFailure::id).containsExactly("1-3");
  }

  @Test
  void holdsADrainedRecordForItsWholeTimeInALaterSort() {
    JunctionFixture later = new JunctionFixture("{steps: [" + SORT + "]}");
    long arrivalNanos = fixture.ingestTimeNanos;
    processTimes(5);
    // Behind a keyed relay, the stream's time at a drain can precede that of its rows.
    fixture.ingestTimeNanos -= 3600 * SECOND;
    assertThat(fixture.drain(10, "value")).hasSize(1);
    assertThat(later.processOutputs(fixture, "value")).isEmpty();

    later.ingestTimeNanos = arrivalNanos + SECOND;
    assertThat(later.processRows(List.of(createReading("other", 0, 0)), "value")).isEmpty();
    assertThat(later.drain(10, "value")).contains("1-0 default 5");
  }

  @Test
  void releasesARecordAfterMaxHoldTimeAlthoughItsKeyIsNeverIdle() {
    processTimes(5);
    fixture.ingestTimeNanos += 8 * SECOND;
    assertThat(processTimes(3, 6)).isEmpty();
    fixture.promoteFollower();
    fixture.ingestTimeNanos += 7 * SECOND;

    assertThat(fixture.processRows(List.of(createReading("other", 0, 0)), "value"))
        .containsExactly("1-1 default 3", "1-0 default 5");
    assertThat(processTimes(4)).containsExactly("1-4 default 4");
    assertThat(fixture.reorderedCount).isEqualTo(1);
  }

  @Test
  void failsNoRecordThatASortUpstreamHeldWhileItsKeyLookedIdle() {
    JunctionFixture second =
        new JunctionFixture("{steps: [{sort: {time: 'time', lateness: '1s'}}]}");
    second.processRows(List.of(createReading("a", 9, 9)));
    processTimes(5);
    fixture.ingestTimeNanos += 5 * SECOND;
    processTimes(20);

    assertThat(second.processOutputs(fixture, "value"))
        .containsExactly("1-0 default 9", "1-0 default 5");
    assertThat(second.reorderedCount).isEqualTo(1);
  }

  @Test
  void reportsAFailureOfALaterStepWithTheRevisionOfTheRecord() {
    fixture.junction =
        JunctionFixture.compile("{steps: [" + SORT + ", {set: {value: '1 / value'}}]}");
    processTimes(0);
    fixture.passBarrier(false);

    assertThat(processTimes(20)).isEmpty();

    assertThat(fixture.failures)
        .extracting(failure -> failure.id() + " " + failure.revision())
        .containsExactly("1-0 1");
  }

  private List<String> processTimes(long... seconds) {
    return fixture.processRows(
        Arrays.stream(seconds).mapToObj(time -> createReading("a", time, time)).toList(), "value");
  }
}
