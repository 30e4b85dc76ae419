package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.core.data.Batch;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.ExecutionLimits;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.Operation;
import dev.penstock.operator.BatchLimit;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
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

  private ScriptedCluster cluster = new ScriptedCluster(1);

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAnInputAfterEditsThatCannotAffectTheState(boolean failsOver) {
    startGraph(COUNTER);
    setPaused(true);
    cluster.appendTimes("p.b", 0);

    applyChange(createJunction("right", "'b'", "{'set': {'added': 1}}"));
    applyChange(createJunction("junction", BOTH_INPUTS, COUNTER + ", {'set': {'n': 'n * 10'}}"));
    if (failsOver) {
      cluster.simulation.getServer("data-3").kill();
    }
    cluster.appendTimes("p.a", 0);
    assertThat(awaitValues()).containsExactly(10L);
    applyChange(
        createNode(
            "p.left", "data-1", "'kind': 'junction', 'inputs': ['a'], 'steps': [" + FILTER + "]"));
    cluster.appendTimes("p.a", 0);

    assertThat(awaitValues()).containsExactly(10L, 20L);
    setPaused(false);
    assertThat(awaitValues()).containsExactly(10L, 20L, 3L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void continuesAnInputThatSharesNoReplicatedRelayWithTheLaggingOne(String name) {
    startGraph(COUNTER);
    String left = name.equals("a") ? "'relay'" : "'a'";
    String right = name.equals("b") ? "'relay'" : "'b'";
    applyChange(
        createRelay(name), createJunction("left", left, ""), createJunction("right", right, ""));
    setPaused(true);
    cluster.appendTimes("p.b", 0);

    applyChange(createJunction("right", right, FILTER));
    applyChange(createJunction("left", left, FILTER));
    cluster.appendTimes("p.a", 0);

    assertThat(awaitValues()).containsExactly(1L);
  }

  @Test
  void holdsAnInputWhoseEditHasTheLaggingOneInScopeAtTheFirstKeyOfTheBacklog() {
    startGraph(COUNTER);
    setPaused(true);
    cluster.appendRecords("p.b", List.of("b"));

    applyChange(createJunction("left", "'a'", FILTER), createJunction("right", "'b'", FILTER));
    cluster.appendRecords("p.a", List.of("a"));
    cluster.appendRecords("p.a", List.of("b"));

    assertThat(awaitValues()).containsExactly(1L);
    setPaused(false);
    assertThat(awaitValues()).containsExactlyInAnyOrder(1L, 1L, 2L);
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
    if (editedName.equals("left")) {
      startGraph(SORT);
    } else {
      startDrainedSort();
    }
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

    releaseHeldRecords();
    assertThat(awaitValues()).containsExactlyElementsOf(listAllSeconds());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsALateRecordOfAnInputThatIsNewToTheKeyUnlessItLags(boolean lags) {
    startGraph(SORT);
    cluster.appendTimes("p.a", 0, 1, 2, 3);
    setPaused(lags);
    cluster.appendTimes("p.a", 4, 6, 8);

    cluster.appendTimes("p.b", 5, 7);
    setPaused(false);
    releaseHeldRecords();

    if (lags) {
      // The sort releases nothing until the lagging input has confirmed its progress.
      assertThat(awaitValues()).containsExactlyElementsOf(listAllSeconds());
      assertThat(cluster.members.readDeadLetters("p.junction")).isEmpty();
      return;
    }
    assertThat(awaitValues()).containsExactly(0L, 1L, 2L, 3L, 4L, 6L, 7L, 8L);
    assertThat(cluster.members.readDeadLetters("p.junction"))
        .singleElement()
        .satisfies(letter -> assertThat(letter.dataJson()).contains("00:00:05"));
  }

  @Test
  void sortsTheBacklogOfAnInputOutsideTheScopeBehindAReplicatedRelay() {
    startGraph(SORT);
    applyChange(createRelay("b"), createJunction("right", "'relay'", ""));
    appendLaggingTimes("p.a");

    applyChange(createJunction("left", "'a'", FILTER));
    setPaused(false);
    releaseHeldRecords();

    assertThat(awaitValues()).containsExactlyElementsOf(listAllSeconds());
  }

  @Test
  void releasesAnInputThatAWindowUpstreamHoldsForAFullBacklog() {
    startDrainedSort();
    String window =
        "'kind': 'junction', 'maxBacklog': '64KiB', 'inputs': ['a', 'b'], 'steps': [{'window': {'time': 'time', 'size': '1s', 'idleTimeout': '1h'}}]";
    applyChange(
        createNode("p.c", "data-1", INGESTOR),
        createNode("p.first", "data-2", window),
        createJunction("left", "'a', 'c'", ""),
        createJunction("right", "'first'", ""));
    cluster.appendTimes("p.c", 1);
    cluster.simulation.getServer("data-1").stepClock(Duration.ofSeconds(30));
    applyChange(
        createJunction("left", "'a', 'c'", FILTER),
        createJunction("junction", BOTH_INPUTS, SORT.replace("1h", "2h")));
    for (int round = 0; round < 3; round++) {
      // The window emits times beyond maxClockSkew at once.
      cluster.appendTimes("p.a", LongStream.range(8_000_000_000L, 8_000_003_000L).toArray());
    }

    applyChange(createNode("p.first", "data-2", window.replace("'size': '1s'", "'size': '2s'")));
    cluster.simulation.runFor(Duration.ofSeconds(30));

    assertThat(awaitValues()).containsExactly(1L);
  }

  @ParameterizedTest
  @CsvSource({"p.a, false", "p.b, false", "p.b, true"})
  void sortsEachRevisionIntoItsSinkWhenThatMovesDuringALag(String ownerId, boolean failsOver) {
    startGraph(SORT);
    applyChange(createEmitter("p.out", 2));
    appendLaggingTimes(ownerId);

    applyChange(createEmitter("p.out", 3));
    cluster.appendTimes("p.a", 9, 7);
    applyChange(createEmitter("p.out", 4));
    if (failsOver) {
      cluster.simulation.getServer("data-3").kill();
      cluster.simulation.runFor(Duration.ofSeconds(10));
    }
    setPaused(false);

    releaseHeldRecords();
    assertThat(awaitValues()).hasSize(11);
    assertThat(listValues(2)).containsExactlyElementsOf(listAllSeconds());
    assertThat(listValues(3)).containsExactly(7L, 9L);
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "true, false"})
  void deliversALaterRecordToTheNewSinkDespiteADisconnectedInput(
      boolean hasOtherSink, boolean isOneChange) {
    startGraph(SORT);
    if (hasOtherSink) {
      applyChange(createEmitter("p.other", 3));
    }
    setPaused(true);
    cluster.appendTimes("p.b", 0);

    Operation disconnection = createJunction("junction", "'left'", SORT);
    if (isOneChange) {
      applyChange(disconnection, createEmitter("p.out", 2));
    } else {
      applyChange(disconnection);
      applyChange(createEmitter("p.out", 2));
    }
    cluster.appendTimes("p.a", 1, 10);
    setPaused(false);

    assertThat(awaitValues()).isNotEmpty();
    assertThat(listValues(1)).containsExactly(0L);
    assertThat(listValues(2)).containsExactly(1L);
  }

  @ParameterizedTest
  @CsvSource({"p.a, left", "p.b, left", "p.a, right", "p.b, right"})
  void sortsTheRecordsThatFollowAnEditDuringALag(String ownerId, String editedName) {
    startGraph(SORT);
    appendLaggingTimes(ownerId);

    applyChange(createJunction(editedName, editedName.equals("left") ? "'a'" : "'b'", FILTER));
    cluster.appendTimes("p.a", 10, 12, 100);
    cluster.appendTimes("p.b", 9, 11, 100);
    setPaused(false);

    assertThat(awaitValues())
        .containsExactlyElementsOf(LongStream.rangeClosed(0, 12).boxed().toList());
  }

  @Test
  void deliversALaterRecordToTheNewSinkDespiteAnEditedInput() {
    startGraph(SORT + ", {'state': {'seen': {'initial': 0, 'update': 1}}}");
    setPaused(true);
    cluster.appendTimes("p.b", 0);
    applyChange(createJunction("right", "'b'", FILTER));

    applyChange(createEmitter("p.out", 2));
    cluster.appendTimes("p.a", 1, 10);
    cluster.appendTimes("p.b", 10);
    setPaused(false);

    assertThat(awaitValues()).containsExactlyInAnyOrder(0L, 1L);
    assertThat(listValues(2)).containsExactly(1L);
  }

  @Test
  void hidesTheLaterLogicOfARenamedNodeFromItsBacklog() {
    startGraph(COUNTER);
    applyChange(createJunction("old", "'right'", ""), createJunction("junction", "'old'", COUNTER));
    setPaused(true);
    cluster.appendTimes("p.b", 0);
    applyChange(
        Operation.delete("p.old"),
        createNode(
            "p.new",
            "data-3",
            "'kind': 'junction', 'renamedFrom': 'old', 'inputs': ['right'], 'steps': ["
                + FILTER
                + "]"),
        createJunction("junction", "'new'", COUNTER));

    applyChange(createJunction("new", BOTH_INPUTS, FILTER));
    cluster.appendTimes("p.a", 0);

    assertThat(awaitValues()).isEmpty();
    setPaused(false);
    assertThat(awaitValues()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"data-2, 60", "data-3, -60"})
  void sortsALaggingInputAfterACorrectedClockStep(String server, int stepSeconds) {
    startGraph(SORT);
    cluster.simulation.getServer(server).stepClock(Duration.ofSeconds(stepSeconds));
    cluster.appendRecords("p.b", List.of("other"));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.simulation.getServer(server).stepClock(Duration.ofSeconds(-stepSeconds));

    setPaused(true);
    appendAlternatingTimes();
    setPaused(false);
    assertThat(awaitValues()).hasSize(9);
    cluster.simulation.runFor(Duration.ofMinutes(2));

    assertThat(awaitValues()).containsExactlyElementsOf(listAllSeconds());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sortsALaggingInputWhoseTimeIsAheadAcrossAFailover(boolean hasRelay) {
    startGraph(SORT);
    if (hasRelay) {
      applyChange(createRelay("b"), createJunction("right", "'relay'", ""));
    }
    cluster.simulation.getServer("data-2").stepClock(Duration.ofMinutes(1));
    cluster.appendRecords("p.b", List.of("other"));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.simulation.getServer("data-2").stepClock(Duration.ofMinutes(-1));
    setPaused(true);
    cluster.simulation.getServer("data-3").kill();
    cluster.simulation.runFor(Duration.ofSeconds(10));

    appendAlternatingTimes();

    assertSortedAfterLag();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sortsALaggingInputWhileTheOtherClockIsBehind(boolean isCorrected) {
    cluster.simulation.getServer("data-1").stepClock(Duration.ofMinutes(-1));
    startGraph(SORT);
    cluster.appendRecords("p.b", List.of("other"));
    setPaused(true);

    appendAlternatingTimes();
    if (isCorrected) {
      cluster.simulation.getServer("data-1").stepClock(Duration.ofMinutes(1));
    }

    assertSortedAfterLag();
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "keyedRelay", "keyedRelayAndIngestor"})
  void sortsALaggingInputWhoseClockIsSlightlyAhead(String topology) {
    cluster.simulation.getServer("data-1").stepClock(Duration.ofMillis(-90));
    startSort(topology);
    cluster.appendTimes("p.a", 0);
    cluster.appendRecords("p.b", List.of("other"));
    cluster.simulation.runFor(Duration.ofMillis(20));
    cluster.members.await(member ->
        member.control().runCommand("operator", new AdminCommand.PauseEmitter("p.right", true)));
    cluster.simulation.runFor(Duration.ofMillis(20));

    submitTime("p.b", 1);
    submitTime("p.a", 2);
    submitTime("p.a", 10);

    assertThat(awaitValues("k")).isEmpty();
    setPaused(false);
    releaseHeldRecords();
    assertThat(awaitValues("k")).containsExactly(0L, 1L, 2L, 10L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "keyedRelay", "keyedRelayAndIngestor"})
  void sortsALaggingInputAfterASlowClockWasCorrectedBeforeAFailover(String topology) {
    cluster.simulation.getServer("data-1").stepClock(Duration.ofMinutes(-1));
    startSort(topology);
    cluster.appendRecords("p.b", List.of("other"));
    setPaused(true);
    appendAlternatingTimes();

    cluster.simulation.getServer("data-1").stepClock(Duration.ofMinutes(1));
    cluster.simulation.getServer("data-3").kill();
    cluster.appendRecords("p.a", List.of("other"));

    assertSortedAfterLag();
  }

  @Test
  void sortsALaggingInputAtTheBarrierOfAnIngestorWhoseClockIsBehind() {
    cluster.simulation.getServer("data-1").stepClock(Duration.ofMinutes(-1));
    startGraph(SORT);
    cluster.appendRecords("p.b", List.of("other"));
    setPaused(true);
    cluster.appendTimes("p.a", 0, 2);
    cluster.appendTimes("p.b", 1);

    applyChange(createJunction("left", "'a'", FILTER));
    setPaused(false);
    releaseHeldRecords();

    assertThat(awaitValues()).containsExactly(0L, 1L, 2L);
  }

  @Test
  void sortsALaggingInputAtABarrierFromBeforeAStepOfAllClocks() {
    startDrainedSort();
    cluster.appendRecords("p.b", List.of("other"));
    setPaused(true);
    cluster.appendTimes("p.a", 0, 2);
    cluster.appendTimes("p.b", 1);
    applyChange(createJunction("left", "'a'", FILTER));

    cluster.simulation.getServers().forEach(server -> server.stepClock(Duration.ofMinutes(1)));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    // An entry makes the junction read the clocks again.
    cluster.appendRecords("p.a", List.of("other"));
    setPaused(false);
    releaseHeldRecords();

    assertThat(awaitValues("k")).containsExactly(0L, 1L, 2L);
  }

  @Test
  void sortsALaggingInputWhoseLastCallBeforeADrainIsStopped() {
    // A batch with keyCount keys exceeds this cost on the store worker.
    ExecutionLimits execution = new ExecutionLimits(BatchLimit.DEFAULT, 50_000, 2);
    int keyCount = 1000;
    cluster =
        new ScriptedCluster(
            new SimulatedCluster(
                new Simulation(1),
                9,
                SimulatedCluster.replaceExecution(EngineLimits.DEFAULT, execution)));
    startDrainedSort();
    cluster.appendRecords("p.b", List.of("other"));
    setPaused(true);
    cluster.appendTimes("p.a", 0, 2);
    List<List<Object>> rows =
        IntStream.range(0, keyCount)
            .mapToObj(index ->
                List.<Object>of(index == 0 ? "k" : "key" + index, Duration.ofSeconds(1).toNanos()))
            .toList();
    var _ =
        cluster.submitBatch(cluster.getNode("p.b"), Batch.fromRows(ScriptedCluster.SCHEMA, rows));
    applyChange(createJunction("left", "'a'", FILTER));
    cluster.appendRecords("p.b", List.of("later"));

    setPaused(false);

    assertThat(awaitValues("k")).containsExactly(0L, 1L, 2L);
  }

  /** Returns as soon as the record is acknowledged. */
  private void submitTime(String nodeId, long seconds) {
    Batch batch =
        Batch.fromRows(
            ScriptedCluster.SCHEMA, List.of(List.of("k", Duration.ofSeconds(seconds).toNanos())));
    assertThat(cluster.submitBatch(cluster.getNode(nodeId), batch))
        .isInstanceOf(AppendResult.Accepted.class);
  }

  private void startSort(String topology) {
    if (topology.equals("direct")) {
      startGraph(SORT);
      return;
    }
    boolean rekeysBoth = topology.equals("keyedRelay");
    applyChange(
        createNode("p.a", "data-1", INGESTOR),
        createNode("p.b", "data-2", INGESTOR),
        createJunction("left", "'a'", ""),
        createJunction("right", "'b'", ""),
        createNode(
            "p.relay",
            "data-3",
            "'kind': 'relay', 'key': 'key', 'partitions': 2, 'inputs': [%s]"
                .formatted(rekeysBoth ? BOTH_INPUTS : "'right'")),
        createJunction("junction", rekeysBoth ? "'relay'" : "'left', 'relay'", SORT),
        createEmitter("p.out", 1));
  }

  private void appendAlternatingTimes() {
    for (long second = 0; second <= 11; second++) {
      cluster.appendTimes(second % 2 == 0 ? "p.a" : "p.b", second);
    }
  }

  private void assertSortedAfterLag() {
    assertThat(awaitValues()).isEmpty();
    setPaused(false);
    cluster.simulation.runFor(Duration.ofMinutes(2));
    assertThat(awaitValues()).containsExactlyElementsOf(listAllSeconds());
  }

  @Test
  void deliversEachRevisionToASinkThatReturns() {
    startGraph(SORT);
    cluster.appendTimes("p.a", 5);
    applyChange(createEmitter("p.out", 2));
    applyChange(createEmitter("p.out", 1));
    cluster.appendTimes("p.a", 4, 3, 100);

    assertThat(awaitValues()).containsExactly(3L, 4L, 5L);
  }

  private List<Object> listValues(int destination) {
    return cluster.getOutputs().stream()
        .filter(output -> output.destination() == destination)
        .<Object>map(output -> Objects.requireNonNull(output.fields().get("n")))
        .toList();
  }

  private static Operation createRelay(String input) {
    return createNode(
        "p.relay",
        "data-2",
        "'kind': 'relay', 'durability': 'replicated', 'inputs': ['" + input + "']");
  }

  private static Operation createEmitter(String nodeId, int destination) {
    return createNode(
        nodeId,
        "data-2",
        "'kind': 'emitter', 'inputs': ['junction'], 'sink': {'destination': " + destination + "}");
  }

  private void appendLaggingTimes(String ownerId) {
    cluster.appendTimes(ownerId, 0, 1, 2, 3);
    assertThat(awaitValues()).isNotEmpty();
    setPaused(true);
    if (ownerId.equals("p.b")) {
      cluster.appendTimes("p.a", 4, 6, 8);
      cluster.appendTimes("p.b", 5, 7);
    } else {
      // The sort awaits no ingestor that is new to the key, so 5 would be late after 8.
      cluster.appendTimes("p.b", 5, 7);
      cluster.appendTimes("p.a", 4, 6, 8);
    }
  }

  private void releaseHeldRecords() {
    cluster.appendTimes("p.a", 100);
    cluster.appendTimes("p.b", 100);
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
        createEmitter("p.out", 1));
  }

  /** Starts a sort that every edit upstream drains, because that splits the window behind it. */
  private void startDrainedSort() {
    startGraph(SORT);
    applyChange(
        createJunction("totals", "'junction'", "{'window': {'time': 'time', 'gap': '1h'}}"));
  }

  private void applyChange(Operation... operations) {
    cluster.applyChange(List.of(operations));
  }

  private void setPaused(boolean isPaused) {
    cluster.setPaused("p.right", isPaused);
  }

  private List<Object> awaitValues(String key) {
    cluster.simulation.runFor(Duration.ofSeconds(10));
    return cluster.getOutputs().stream()
        .filter(output -> output.fields().get("key").equals(key))
        .map(output -> output.fields().get("n"))
        .toList();
  }

  private List<Object> awaitValues() {
    cluster.simulation.runFor(Duration.ofSeconds(10));
    List<Object> values = new ArrayList<>();
    cluster.getOutputs().forEach(output -> values.add(output.fields().get("n")));
    return values;
  }
}
