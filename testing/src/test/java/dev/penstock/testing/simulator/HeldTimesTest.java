package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A window of two minutes waits for the rows that a window or sort upstream holds. */
final class HeldTimesTest {
  private static final String DROP =
      "{'drop': ['windowStart', 'windowEnd', 'recordCount', 'partial']}";
  private static final String MINUTES =
      "{'window': {'time': 'time', 'size': '60s', 'idleTimeout': '100s'}}, " + DROP;
  private static final String SORT =
      "{'sort': {'time': 'time', 'lateness': '30s', 'idleTimeout': '100s'}}";
  private static final String LAST_WINDOW =
      "{'window': {'time': 'time', 'size': '120s', 'idleTimeout': '200s'}}";
  private static final String SET_SENT =
      "{'set': {'sent': 'time + (key == \\'silent\\' ? duration(\\'9h\\') : duration(\\'0s\\'))'}}, ";
  private static final int PERIOD_SECONDS = 5;

  private final ScriptedCluster cluster =
      new ScriptedCluster(new SimulatedCluster(new Simulation(1), 3, EngineLimits.DEFAULT));

  @ParameterizedTest
  @ValueSource(longs = {0, 60})
  void awaitsAnUpstreamWindowThatWaitsForAnIngestor(long lagStartSeconds) {
    startGraph(MINUTES);
    for (long seconds = 0; seconds <= 300; seconds += 60) {
      appendReading("p.in", "steady", seconds);
      appendReading("p.in", "shared", seconds);
      if (seconds <= lagStartSeconds || seconds == 300) {
        appendReading("p.other", "shared", seconds);
      }
      runForSeconds(PERIOD_SECONDS);
    }

    assertThat(listWindows()).containsExactly("4", "4");
  }

  @ParameterizedTest
  @ValueSource(strings = {MINUTES, SORT})
  void awaitsTheLastRowOfASilentKey(String steps) {
    startGraph(steps);
    appendReading("p.in", "silent", 60);
    appendSteadyReadings(0, 300);
    assertThat(listWindows()).isEmpty();

    runForSeconds(90);
    assertThat(listWindows()).containsExactly("3", "2");
  }

  @Test
  void marksOnlyTheWindowPartialInWhichAKeysClockHasStopped() {
    startGraph(MINUTES);
    for (long seconds = 0; seconds < 60 * 60; seconds += 60) {
      appendReading("p.in", "stopped", 60);
      appendSteadyReadings(seconds, seconds);
    }

    assertThat(listWindows()).hasSize(29).startsWith("2 partial").containsOnly("2 partial", "2");
    assertThat(listWindows()).containsOnlyOnce("2 partial");
  }

  @Test
  void awaitsTheRowsThatASortHoldsByAnotherTime() {
    startGraph(
        "{'set': {'sent': 'time + (key == \\'silent\\' ? duration(\\'9h\\') : duration(\\'1s\\'))'}}, "
            + SORT.replace("'time': 'time'", "'time': 'sent'"));
    appendReading("p.in", "silent", 60);
    appendSteadyReadings(0, 300);
    assertThat(listWindows()).isEmpty();

    // The sort never runs empty.
    appendSteadyReadings(360, 1800);
    assertThat(listWindows()).startsWith("3", "2").doesNotContain("2 partial");
  }

  /** No row that has left the first junction shows that the two fields can differ. */
  @ParameterizedTest
  @ValueSource(strings = {MINUTES, SORT})
  void awaitsTheFirstRowThatIsHeldByAnotherTime(String steps) {
    startGraph(SET_SENT + steps.replace("'time': 'time'", "'time': 'sent'"));
    appendReading("p.in", "silent", 60);
    appendSteadyReadings(0, 1800);

    assertThat(listWindows()).startsWith("3", "2");
  }

  /** Each of the two steps holds the first row for 100 s, and the steady key never leaves them. */
  @ParameterizedTest
  @CsvSource({
    "sort, sent, sort, sent",
    "sort, sent, sort, time",
    "window, sent, window, sent",
    "sort, sent, window, time"
  })
  void awaitsARowThatTwoStepsHoldInTurn(
      String firstType, String firstTime, String secondType, String secondTime) {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", INGESTOR),
            createJunction("first", "'in'", SET_SENT + defineHolder(firstType, firstTime)),
            createJunction(
                "second",
                "'first'",
                defineHolder(secondType, secondTime) + ", {'set': {'region': 1}}"),
            createNode(
                "p.relay", "data-3", "'kind': 'relay', 'key': 'region', 'inputs': ['second']"),
            createJunction("last", "'relay'", LAST_WINDOW.replace("200s", "1h")),
            createEmitter("p.out", "data-2", "last", 1)));
    appendReading("p.in", "silent", 60);
    appendSteadyReadings(0, 5400);

    assertThat(listWindows()).startsWith("3", "2").containsOnly("3", "2");
  }

  /** The silent key's row is in the window of 9 h, and its time is before that by 9 h. */
  @Test
  void awaitsARowWhoseTimeIsAtAVaryingDistanceBeforeItsWindow() {
    startGraph(
        MINUTES
            + ", {'set': {'time': 'time - (key == \\'silent\\' ? duration(\\'9h\\') : duration(\\'0s\\'))'}}");
    appendReading("p.in", "silent", 9 * 3600 + 60);
    appendSteadyReadings(0, 1800);

    assertThat(listWindows()).startsWith("3", "2");
  }

  private static String defineHolder(String type, String timeField) {
    return (type.equals("sort") ? SORT : MINUTES)
        .replace("'time': 'time'", "'time': '" + timeField + "'");
  }

  @Test
  void doesNotAwaitTheLaterRowsOfAStuckClock() {
    startGraph(
        SORT.replace("'100s'", "'100s', 'maxHoldTime': '40s'")
            + ", {'filter': 'key == \\'steady\\''}, {'set': {'time': 'time + duration(\\'1s\\')'}}");
    for (long seconds = 0; seconds <= 3600; seconds += 60) {
      appendReading("p.in", "stuck", 86_400);
      appendSteadyReadings(seconds, seconds);
    }

    assertThat(listWindows()).hasSizeGreaterThan(20).containsOnly("2");
  }

  @Test
  void doesNotAwaitAKeyInAnotherInterval() {
    startGraph(MINUTES);
    appendReading("p.in", "backfill", 0);
    appendSteadyReadings(600, 900);

    assertThat(listWindows()).containsExactly("2", "2");
  }

  @Test
  void doesNotAwaitSlidingWindowsThatEndLater() {
    startGraph(
        "{'window': {'time': 'time', 'size': '1h', 'slide': '60s'}}, {'set': {'time': 'windowEnd'}}, "
            + DROP);
    appendSteadyReadings(60, 360);

    assertThat(listWindows()).containsExactly("2", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {MINUTES, SORT})
  void awaitsTheFirstRowOfAKeyThatAnotherInputHasPassed(String steps) {
    startGraphWithoutRelay(steps);
    appendReading("p.other", "steady", 60);
    appendSteadyReadings(0, 120);
    assertThat(listWindows()).isEmpty();

    appendReading("p.other", "steady", 120);
    appendReading("p.other", "steady", 180);
    runForSeconds(PERIOD_SECONDS);
    assertThat(listWindows()).containsExactly("3");
  }

  @Test
  void doesNotAwaitOtherKeysOfAnInputThatHasPassedTheWindow() {
    startGraphWithoutRelay(MINUTES);
    appendReading("p.other", "silent", 60);
    for (long seconds = 0; seconds <= 180; seconds += 60) {
      appendReading("p.other", "steady", seconds);
    }
    runForSeconds(PERIOD_SECONDS);

    assertThat(listWindows()).containsExactly("2");
  }

  private void startGraphWithoutRelay(String holderSteps) {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", INGESTOR),
            createNode("p.other", "data-2", INGESTOR + ", 'partitions': 2"),
            createJunction("first", "'other'", holderSteps),
            createJunction("last", "'in', 'first'", LAST_WINDOW),
            createEmitter("p.out", "data-2", "last", 1)));
  }

  private void startGraph(String holderSteps) {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", INGESTOR),
            createNode("p.other", "data-2", INGESTOR),
            createJunction("first", "'in', 'other'", holderSteps + ", {'set': {'region': 1}}"),
            createNode(
                "p.relay", "data-3", "'kind': 'relay', 'key': 'region', 'inputs': ['first']"),
            createJunction("last", "'relay'", LAST_WINDOW),
            createEmitter("p.out", "data-2", "last", 1)));
  }

  private void appendSteadyReadings(long firstSeconds, long lastSeconds) {
    for (long seconds = firstSeconds; seconds <= lastSeconds; seconds += 60) {
      appendReading("p.in", "steady", seconds);
      runForSeconds(PERIOD_SECONDS);
    }
  }

  private void appendReading(String nodeId, String key, long seconds) {
    Batch batch =
        Batch.fromRows(
            ScriptedCluster.SCHEMA, List.of(List.of(key, TimeUnit.SECONDS.toNanos(seconds))));
    assertThat(cluster.submitBatch(cluster.getNode(nodeId), batch))
        .isInstanceOf(AppendResult.Accepted.class);
  }

  private void runForSeconds(long seconds) {
    cluster.simulation.runFor(Duration.ofSeconds(seconds));
  }

  /** Returns the record count of each output, and whether it is partial. */
  private List<String> listWindows() {
    return cluster.getOutputs().stream()
        .map(RunHistory.Output::fields)
        .map(fields ->
            fields.get("recordCount") + (fields.get("partial").equals(true) ? " partial" : ""))
        .toList();
  }
}
