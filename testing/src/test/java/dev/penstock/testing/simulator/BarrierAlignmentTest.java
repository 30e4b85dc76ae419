package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes above {@code p.junction} while its input from {@code p.b} lags in {@code p.right}. */
final class BarrierAlignmentTest {
  private static final String COUNTER =
      "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, {'set': {'n': 'state.n'}}";
  private static final String SORT =
      "{'sort': {'time': 'time', 'lateness': '1s', 'idleTimeout': '1h'}}, {'set': {'n': 'int(time)'}}";
  private static final String FILTER = "{'filter': 'size(key) > 0'}";
  private static final String BOTH_INPUTS = "'left', 'right'";

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAnInputWhoseEditDoesNotAffectTheLaggingOne(boolean disconnectsInput) {
    startGraph(COUNTER);
    setPaused(true);
    cluster.appendTimes("p.b", 0);
    applyChange(
        disconnectsInput
            ? createJunction("junction", "'left'", COUNTER)
            : createJunction("right", "'b'", FILTER));

    applyChange(createJunction("left", "'a'", FILTER));
    cluster.appendTimes("p.a", 0);

    assertThat(awaitValues()).containsExactly(1L);
    setPaused(false);
    assertThat(awaitValues()).containsExactly(1L, 2L);
  }

  @Test
  void holdsAnInputWhoseEditHasTheLaggingOneInScope() {
    startGraph(COUNTER);
    setPaused(true);
    cluster.appendRecords("p.b", List.of("b"));

    applyChange(createJunction("left", "'a'", FILTER), createJunction("right", "'b'", FILTER));
    cluster.appendRecords("p.a", List.of("a"));
    cluster.appendRecords("p.a", List.of("b"));
    List<Object> valuesDuringLag = awaitValues();
    setPaused(false);

    assertThat(valuesDuringLag).hasSizeLessThan(2);
    assertThat(awaitValues()).containsExactlyInAnyOrder(1L, 1L, 2L);
    expectFailure("state-36", () -> assertThat(valuesDuringLag).containsExactly(1L));
  }

  @Test
  void hidesALaterEditOfTheJunctionFromADisconnectedInput() {
    startGraph(COUNTER);
    setPaused(true);
    cluster.appendTimes("p.b", 0);
    applyChange(createJunction("junction", "'left'", COUNTER));

    applyChange(createJunction("junction", "'left'", COUNTER.replace("+ 1", "+ 1000")));
    cluster.appendTimes("p.a", 0);
    setPaused(false);

    assertThat(awaitValues()).containsExactlyInAnyOrder(1L, 1001L);
  }

  @ParameterizedTest
  @CsvSource({
    "p.a, junction, false",
    "p.a, junction, true",
    "p.b, junction, false",
    "p.a, left, false",
    "p.a, left, true",
    "p.b, left, false"
  })
  void sortsTheBacklogOfALaggingInput(String ownerId, String editedName, boolean failsOver) {
    startGraph(SORT);
    applyChange(createJunction("left", "'a'", FILTER));
    appendLaggingTimes(ownerId);

    applyChange(
        editedName.equals("left")
            ? createJunction("left", "'a'", "")
            : createJunction("junction", BOTH_INPUTS, SORT.replace("1h", "2h")));
    if (failsOver) {
      cluster.simulation.getServer("data-3").kill();
      cluster.simulation.runFor(Duration.ofSeconds(10));
    }
    setPaused(false);

    assertThat(awaitValues()).containsExactlyInAnyOrderElementsOf(listAllSeconds());
    if (editedName.equals("junction")) {
      assertThat(awaitValues()).containsExactlyElementsOf(listAllSeconds());
    }
  }

  @Test
  void sortsTheBacklogOfAnInputOutsideTheScopeBehindAReplicatedRelay() {
    startGraph(SORT);
    applyChange(
        createNode(
            "p.relay", "data-2", "'kind': 'relay', 'durability': 'replicated', 'inputs': ['b']"),
        createJunction("right", "'relay'", ""));
    appendLaggingTimes("p.a");

    applyChange(createJunction("left", "'a'", FILTER));
    setPaused(false);

    assertThat(awaitValues()).containsExactlyElementsOf(listAllSeconds());
  }

  @Test
  void releasesAnInputThatAWindowUpstreamHoldsForAFullBacklog() {
    startGraph(SORT);
    String window =
        "'kind': 'junction', 'maxBacklog': '64KiB', 'inputs': ['a', 'b'], 'steps': [{'window': {'time': 'time', 'size': '1s', 'idleTimeout': '1h'}}]";
    applyChange(
        createNode("p.c", "data-1", INGESTOR),
        createNode("p.first", "data-2", window),
        createJunction("left", "'a', 'c'", ""),
        createJunction("right", "'first'", ""));
    cluster.appendTimes("p.c", 1);
    cluster.simulation.getServer("data-1").stepClock(Duration.ofSeconds(60));
    applyChange(createJunction("left", "'a', 'c'", FILTER));
    for (int round = 0; round < 3; round++) {
      // The window emits times beyond maxClockSkew at once.
      cluster.appendTimes("p.a", LongStream.range(8_000_000_000L, 8_000_003_000L).toArray());
    }

    applyChange(createNode("p.first", "data-2", window.replace("'size': '1s'", "'size': '2s'")));
    assertThat(awaitValues()).isEmpty();
    cluster.simulation.runFor(Duration.ofSeconds(60));

    assertThat(awaitValues()).containsExactly(1L);
  }

  private void appendLaggingTimes(String ownerId) {
    cluster.appendTimes(ownerId, 0, 1, 2, 3);
    assertThat(awaitValues()).isNotEmpty();
    setPaused(true);
    cluster.appendTimes("p.a", 4, 6, 8);
    cluster.appendTimes("p.b", 5, 7);
  }

  private static List<Long> listAllSeconds() {
    return LongStream.rangeClosed(0, 8).boxed().toList();
  }

  private void startGraph(String steps) {
    applyChange(
        createNode("p.a", "data-1", INGESTOR),
        createNode("p.b", "data-2", INGESTOR),
        createJunction("left", "'a'", ""),
        createJunction("right", "'b'", ""),
        createJunction("junction", BOTH_INPUTS, steps),
        createNode(
            "p.out",
            "data-2",
            "'kind': 'emitter', 'inputs': ['junction'], 'sink': {'destination': 1}"));
  }

  private void applyChange(Operation... operations) {
    cluster.applyChange(List.of(operations));
  }

  private void setPaused(boolean isPaused) {
    cluster.setPaused("p.right", isPaused);
  }

  private List<Object> awaitValues() {
    cluster.simulation.runFor(Duration.ofSeconds(10));
    List<Object> values = new ArrayList<>();
    cluster.getOutputs().forEach(output -> values.add(output.fields().get("n")));
    return values;
  }
}
