package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.createReading;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.RecordFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoppedCallTest {
  private static final String LIST = IntStream.range(0, 30).boxed().toList().toString();

  @Test
  void stoppedCallsChangeNeitherTheOutputNorTheState() {
    String definition =
        """
        {steps: [{deduplicate: {fields: ['meter', 'value'], within: '1h'}},
          {state: {total: {initial: 0, update: 'state.total + 100 / (value % 37) + LIST.filter(i, LIST.exists(j, i + j == state.total)).size()'}}},
          {set: {total: 'state.total'}},
          {window: {time: 'time', size: '10s', aggregates: {sum: {sum: 'total'}}}},
          {filter: 'LIST.all(i, LIST.all(j, i + j != -1 - sum))'}]}
        """
            .replace("LIST", LIST);
    JunctionFixture whole = new JunctionFixture(definition);
    JunctionFixture divided = new JunctionFixture(definition);
    divided.stopsCalls = true;

    for (int first = 0; first < 300; first += 100) {
      List<List<Object>> rows =
          IntStream.range(first, first + 100)
              .mapToObj(i -> createReading("m" + i % 7, i, i % 250))
              .toList();
      assertThat(divided.processRows(rows, "meter", "sum"))
          .isNotEmpty()
          .isEqualTo(whole.processRows(rows, "meter", "sum"));
      assertThat(divided.store.getSizeBytes())
          .isEqualTo(divided.follower.getSizeBytes())
          .isEqualTo(whole.store.getSizeBytes());
    }
    assertThat(divided.failures).isNotEmpty().isEqualTo(whole.failures);
    assertThat(divided.stoppedCallCount).isGreaterThan(20);
  }

  @Test
  void failsOnlyTheRecordThatExceedsTheOperationLimit() {
    JunctionFixture fixture =
        new JunctionFixture(
            "{steps: [{filter: '[meter.split(\"x\")].all(list, list.all(a, !(status in list)))'}]}");

    assertThat(
            fixture.processRows(
                List.of(
                    createReading("ax".repeat(9000), 0, 0), createReading("ax".repeat(900), 0, 0))))
        .containsExactly("1-1 default");
    assertThat(fixture.failures)
        .extracting(RecordFailure::error)
        .singleElement()
        .asString()
        .contains("maxOperationCount");
  }
}
