package dev.penstock.operator;

import static dev.penstock.operator.JunctionFixture.SECOND;
import static dev.penstock.operator.JunctionFixture.createReading;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.core.data.RestoreGap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Steps in a restored cluster. */
final class RestoreContextTest {
  private static final RestoreEpoch EPOCH = RestoreEpoch.NONE.createSuccessor(0);

  private JunctionFixture fixture;

  @Test
  void sortsTheRecordsThatAreSentAgainAfterALongOutage() {
    restoreSortWithHeldRecord();
    fixture.ingestTimeNanos += 5 * SECOND;

    assertThat(processReading("a", 2)).isEmpty();
    assertThat(processReading("a", 100)).containsExactly("1-1 default 2", "1-0 default 4");
    assertThat(fixture.failures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"6, 8", "6, 30"})
  void passesTheRecordsOfASourceThatContinuesAfterAnother(long firstSeconds, long secondSeconds) {
    restoreSortWithHeldRecord();
    fixture.inputPartitionIds = Set.of(1L, 2L);
    fixture.partitionId = 2;
    fixture.ingestTimeNanos += 2 * SECOND;
    processReading("a", firstSeconds);
    processReading("a", secondSeconds);
    fixture.ingestTimeNanos += 11 * SECOND;
    fixture.partitionId = 1;
    processReading("a", 5);

    assertThat(fixture.failures).isEmpty();
    assertThat(fixture.reorderedCount).isEqualTo(1);
  }

  /** The backup knows neither the key b nor that the second partition sends the key a. */
  @ParameterizedTest
  @CsvSource({"a", "b"})
  void passesTheRecordsOfASourceThatFirstSentTheKeyAfterTheCut(String meter) {
    restoreSortWithHeldRecord();
    fixture.inputPartitionIds = Set.of(1L, 2L);
    processReading(meter, 6);
    processReading(meter, 100);
    fixture.ingestTimeNanos += 11 * SECOND;
    fixture.partitionId = 2;
    processReading(meter, 5);
    processReading(meter, 50);

    assertThat(fixture.failures).isEmpty();
    assertThat(fixture.reorderedCount).isEqualTo(2);

    // It is also too late for its own source.
    processReading(meter, 7);
    assertThat(fixture.failures).hasSize(1);
  }

  @Test
  void failsALateRecordFromAfterTheRestore() {
    restoreSortWithHeldRecord();
    fixture.inputPartitionIds = Set.of(1L, 2L);
    fixture.ingestTimeNanos += 3600 * SECOND;
    long nowSeconds = fixture.ingestTimeNanos / SECOND;
    processReading("b", nowSeconds);
    fixture.ingestTimeNanos += 11 * SECOND;
    fixture.partitionId = 2;
    processReading("b", nowSeconds - 1);

    assertThat(fixture.failures).hasSize(1);
  }

  @Test
  void passesTheRecordsOfASourceThatContinuesAfterTheIdleTimeout() {
    restoreSortWithHeldRecord();
    fixture.ingestTimeNanos += 11 * SECOND;

    assertThat(processReading("a", 2)).containsExactly("1-0 default 4", "1-1 default 2");
    assertThat(fixture.reorderedCount).isEqualTo(1);
    assertThat(fixture.failures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{state: {n: {initial: 0, update: 'state.n + 1'}}} | false | false",
        "{state: {n: {initial: 0, update: 'state.n + 1'}}} | true | true",
        "{deduplicate: {fields: ['meter', 'value'], within: '1h'}} | false | false",
        "{deduplicate: {fields: ['meter', 'value'], within: '1h'}} | true | true",
        "{deduplicate: {fields: ['status', 'value'], within: '1h'}} | false | true",
      })
  void tagsAnOutputThatDependsOnTheOrderOfPartitions(
      String step, boolean hasInterleavedIngestors, boolean isTagged) {
    fixture = new JunctionFixture("{steps: [" + step + "]}");
    fixture.inputPartitionIds = Set.of(1L, 2L);
    fixture.restores = new RestoreContext(EPOCH, List.of(), hasInterleavedIngestors);

    assertThat(processReading("a", 1))
        .containsExactly(isTagged ? "1-0/@1 default 1" : "1-0 default 1");
  }

  private void restoreSortWithHeldRecord() {
    fixture = new JunctionFixture("{steps: [{sort: {time: 'time', lateness: '10s'}}]}");
    processReading("a", 4);
    long cutNanos = fixture.ingestTimeNanos + SECOND;
    fixture.ingestTimeNanos += 86_400 * SECOND;
    fixture.restores =
        new RestoreContext(
            EPOCH, List.of(new RestoreGap(cutNanos, fixture.ingestTimeNanos, "")), false);
  }

  private List<String> processReading(String meter, long seconds) {
    return fixture.processRows(List.of(createReading(meter, seconds, seconds)), "value");
  }
}
