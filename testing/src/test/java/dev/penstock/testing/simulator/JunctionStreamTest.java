package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.core.data.Batch;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.Operation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stream of {@code p.sorted} across changes while it holds records. */
final class JunctionStreamTest {
  private static final int LARGE_RECORD_COUNT = 40;

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @BeforeEach
  void createGraph() {
    applyChange(
        createNode("p.a", "data-1", INGESTOR),
        createNode("p.b", "data-4", INGESTOR),
        createSort("'a'", 1),
        createEmitter("sorted", "json"));
  }

  @Test
  void resumesOverlappingSegmentsInStreamOrderAfterAFailover() {
    cluster.appendTimes("p.a", 12, 15);
    applyChange(createEmitter("sorted", "csv"));
    cluster.appendTimes("p.a", 11, 14, 16, 23);
    assertThat(awaitOutputs()).containsExactly("11 csv", "12 json");

    cluster.simulation.getServer("data-9").kill();
    cluster.appendTimes("p.a", 30);

    assertThat(awaitOutputs()).containsExactly("11 csv", "12 json", "14 csv", "15 json", "16 csv");
    assertRetired();
  }

  @Test
  void releasesHeldRecordsThroughALogThatTheirSuccessorHasFilled() {
    applyChange(
        createNode(
            "p.relay",
            "data-2",
            "'kind': 'relay', 'durability': 'replicated', 'maxBacklog': '64KiB', 'inputs': ['a']"),
        createSort("'relay'", 1));
    cluster.appendTimes("p.a", 1);
    applyChange(createEmitter("relay", "csv"));
    for (int index = 0; index < 25; index++) {
      cluster.appendRecords("p.a", List.of("x".repeat(4000)));
      cluster.simulation.runFor(Duration.ofMillis(200));
    }

    cluster.appendTimes("p.a", 100);

    assertThat(awaitOutputs()).hasSize(27).startsWith("1 json").endsWith("100 csv");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appendsAForcedBarrierWithoutTheUnreachableInput(boolean disconnectsInput) {
    applyChange(createSort("'a', 'b'", 1));
    cluster.appendTimes("p.b", 1);
    List<String> replicas = cluster.getNode("p.b").instances().getFirst().replicas();
    cluster.members.sliceListener =
        (_, item) -> {
          if (item instanceof SliceItem.PendingChange) {
            cluster.members.sliceListener = (_, _) -> {};
            cluster.simulation.schedule(
                Duration.ZERO,
                () ->
                    replicas
                        .subList(0, 2)
                        .forEach(server -> cluster.simulation.getServer(server).cutPower()));
          }
        };
    Operation edit = disconnectsInput ? createSort("'a'", 1) : createSort("'a', 'b'", 2);
    ChangeRequest request =
        new ChangeRequest("forced", "operator", "", null, null, false, List.of(edit));
    cluster.members.runOn(
        "control-1",
        member -> {
          var _ = member.control().submitChange(request);
        });
    cluster.simulation.runFor(Duration.ofSeconds(3));
    cluster.members.await(
        member -> member.control().runCommand("operator", new AdminCommand.ForceActivation(3)));
    if (disconnectsInput) {
      applyChange(createEmitter("sorted", "csv"));
    }
    cluster.appendTimes("p.a", 2);
    cluster.simulation.runFor(Duration.ofSeconds(10));

    String primary = cluster.getNode("p.sorted").instances().getFirst().primary();
    assertThat(cluster.members.getStatus(primary).tasks())
        .filteredOn(task -> task.nodeId().equals("p.sorted"))
        .singleElement()
        .satisfies(task -> {
          assertThat(task.error()).isNull();
          assertThat(task.inputCount()).isEqualTo(2);
        });

    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    applyChange(Operation.delete("p.out"), Operation.delete("p.sorted"));
    assertThat(awaitOutputs()).containsExactly("1 json", disconnectsInput ? "2 csv" : "2 json");
    assertRetired();
  }

  @Test
  void marksAWindowPartialAfterADiscardInFrontOfAnotherLog() {
    String steps = "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}";
    String junction = "'kind': 'junction', 'inputs': ['a'], 'steps': [%s]";
    applyChange(
        createNode("p.first", "data-2", junction.formatted(steps)),
        createNode(
            "p.relay",
            "data-3",
            "'kind': 'relay', 'durability': 'replicated', 'inputs': ['first']"),
        createNode(
            "p.sorted",
            "data-7",
            "'kind': 'junction', 'inputs': ['relay'], 'steps': [{'window': {'time': 'time', 'size': '10s', 'idleTimeout': '1h'}}]"),
        new Operation.AllowStateReset());
    cluster.appendTimes("p.a", 0);
    cluster.setPaused("p.first", true);
    cluster.appendTimes("p.a", 1);
    applyChange(
        createNode("p.first", "data-2", junction.formatted(steps + ", {'filter': 'true'}")),
        new Operation.KeepWindows());
    AdminCommand discard = new AdminCommand.DiscardBacklog("p.first", 3, Map.of());
    cluster.members.await(member -> member.control().runCommand("operator", discard));
    cluster.setPaused("p.first", false);

    cluster.appendTimes("p.a", 2, 60);

    assertThat(awaitOutputs()).hasSize(1);
    assertThat(cluster.getOutputs().getFirst().fields()).containsEntry("partial", true);
  }

  @Test
  void ordersAKeyThatMovesBetweenTwoSortsOfAReplicatedRelay() {
    applyChange(
        createFilter("left", "a", "size(key) == 1"),
        createFilter("right", "a", "size(key) != 1"),
        createSort("'left'", 1),
        createOtherSort("right"),
        createNode(
            "p.relay",
            "data-3",
            "'kind': 'relay', 'durability': 'replicated', 'inputs': ['sorted', 'other']"),
        createEmitter("relay", "json"));
    cluster.appendTimes("p.a", 5);
    cluster.appendRecords("p.a", List.of("other"));

    applyChange(
        createFilter("left", "a", "size(key) != 1"), createFilter("right", "a", "size(key) == 1"));
    cluster.appendTimes("p.a", 6, 100);

    assertThat(awaitOutputs()).isEmpty();
    expireIdleTimeouts();
    assertThat(awaitOutputs()).hasSize(4).containsSubsequence("5 json", "6 json", "100 json");
  }

  @Test
  void ordersAnEmitterOutsideTheScopeBehindAWaitingOneOfItsSink() {
    String sibling = "'kind': 'emitter', 'inputs': ['%s'], 'sink': {'destination': 1}";
    applyChange(
        createFilter("even", "sorted", "int(time) % 2 == 0"),
        createFilter("odd", "sorted", "int(time) % 2 == 1"),
        createFilter("direct", "a", "int(time) % 2 == 1"),
        createEmitter("even", "json"),
        createNode("p.sibling", "data-8", sibling.formatted("direct")));
    cluster.setPaused("p.direct", true);
    cluster.appendRecords("p.a", List.of("other"));

    applyChange(
        Operation.delete("p.sibling"),
        createNode("p.successor", "data-8", sibling.formatted("odd")));
    cluster.appendTimes("p.a", 1, 2, 100);
    cluster.setPaused("p.direct", false);

    assertThat(awaitOutputs()).containsExactly("1 json", "2 json");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheSortedOrderWhileAnEmitterOfTheSinkWaits(boolean failsOver) {
    String sibling = "'kind': 'emitter', 'inputs': ['%s'], 'sink': {'destination': 1}";
    applyChange(
        createFilter("even", "sorted", "int(time) % 2 == 0"),
        createFilter("odd", "sorted", "int(time) % 2 == 1"),
        createFilter("direct", "a", "false"),
        createEmitter("even", "json"),
        createNode("p.sibling", "data-8", sibling.formatted("direct")));
    cluster.setPaused("p.direct", true);
    cluster.appendTimes("p.a", 6);
    applyChange(createNode("p.sibling", "data-8", sibling.formatted("odd")));
    cluster.appendTimes("p.a", 1, 2, 3, 4, 15);
    assertThat(awaitOutputs()).isEmpty();
    if (failsOver) {
      cluster.simulation.getServer("data-9").kill();
    }
    cluster.appendTimes("p.a", 100);
    assertThat(awaitOutputs()).isEmpty();
    cluster.setPaused("p.direct", false);

    assertThat(awaitOutputs())
        .containsExactly("1 json", "2 json", "3 json", "4 json", "6 json", "15 json");
    assertRetired();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void defersTheLaterRowsOfBothEmittersOfASinkInACycleOfWaits(boolean failsOver) {
    String sibling = "'kind': 'emitter', 'inputs': ['%s'], 'sink': {'destination': 1}";
    applyChange(
        createFilter("even", "sorted", "int(time) % 2 == 0"),
        createFilter("odd", "sorted", "int(time) % 2 == 1"),
        createFilter("direct", "a", "false"),
        createEmitter("even", "json"),
        createNode("p.sibling", "data-8", sibling.formatted("odd")));
    cluster.appendTimes("p.a", 7);
    applyChange(createNode("p.sibling", "data-8", sibling.formatted("direct")));
    applyChange(createNode("p.sibling", "data-8", sibling.formatted("odd")));
    cluster.appendTimes("p.a", 1, 2, 3, 4, 15);
    assertThat(awaitOutputs()).isEmpty();
    if (failsOver) {
      cluster.simulation.getServer("data-8").kill();
      cluster.simulation.getServer("data-9").kill();
    }
    cluster.appendTimes("p.a", 100);

    assertThat(awaitOutputs())
        .containsExactly("7 json", "1 json", "2 json", "3 json", "4 json", "15 json");
    assertRetired();
  }

  @Test
  void keepsTheSortOrderDuringAShortWaitForPredecessors() {
    applyChange(
        createFilter("even", "sorted", "int(time) % 2 == 0"),
        createFilter("direct", "a", "false"),
        createEmitter("even', 'direct", "json"));
    cluster.setPaused("p.direct", true);
    cluster.setPaused("p.out", true);
    cluster.appendTimes("p.a", 12, 16);
    applyChange(createEmitter("sorted", "json"));
    cluster.appendTimes("p.a", 11, 14, 30);
    cluster.members.await(member ->
        member.control().runCommand("operator", new AdminCommand.PauseEmitter("p.out", false)));
    cluster.simulation.runFor(Duration.ofMillis(300));
    cluster.setPaused("p.direct", false);

    assertThat(awaitOutputs()).containsExactly("11 json", "12 json", "14 json", "16 json");
  }

  @Test
  void keepsTheSortOrderIfAChangeOnlyNarrowsThePathsOfTwoSorts() {
    applyChange(
        createFilter("left", "a", "size(key) == 1"),
        createFilter("right", "a", "size(key) != 1"),
        createSort("'left'", 1),
        createOtherSort("right"),
        createEmitter("sorted', 'other", "json"));
    cluster.appendTimes("p.a", 12, 15);
    cluster.appendRecords("p.a", List.of("other"));
    applyChange(
        createFilter("valid", "sorted', 'other", "size(key) > 0"), createEmitter("valid", "json"));
    cluster.appendTimes("p.a", 11, 14, 30);

    assertThat(awaitOutputs()).containsExactly("11 json", "12 json", "14 json", "15 json");
  }

  @Test
  void finishesTheOlderSegmentsOfARelayWhoseLogIsFull() {
    String relay =
        "'kind': 'relay', 'durability': 'replicated', 'maxBacklog': '64KiB', 'inputs': ['%s']";
    applyChange(
        createFilter("all", "sorted", "true"),
        createNode("p.relay", "data-3", relay.formatted("sorted")),
        createEmitter("relay", "json"));
    cluster.appendTimes("p.a", 1);
    for (String input : List.of("all", "a", "sorted")) {
      applyChange(createNode("p.relay", "data-3", relay.formatted(input)));
    }
    appendLargeRecords();
    expireIdleTimeouts();

    assertThat(awaitOutputs()).hasSize(LARGE_RECORD_COUNT + 1).startsWith("1 json");
    assertRetired();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasesHeldRecordsThroughANewInputThatIsFullBeforeItsBarrier(boolean failsOver) {
    cluster.appendTimes("p.a", 1);
    applyChange(createOtherSort("a"), createEmitter("other", "json"));
    appendLargeRecords();
    applyChange(createSort("'other'", 1));
    if (failsOver) {
      cluster.simulation.getServer("data-7").kill();
    }
    cluster.appendTimes("p.a", 100, 200);

    assertThat(awaitOutputs()).hasSize(LARGE_RECORD_COUNT + 1).startsWith("1 json");
  }

  @Test
  void alignsADrainWhoseInputWasPausedBehindAnEarlierOne() {
    applyChange(
        createNode("p.c", "data-5", INGESTOR),
        createFilter("first", "a", "true"),
        createFilter("second", "b", "true"),
        createFilter("third", "c", "true"),
        createSort("'first', 'second', 'third'", 1),
        createNode(
            "p.counter",
            "data-3",
            "'kind': 'junction', 'inputs': ['sorted'], 'steps': [{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}]"),
        createEmitter("counter", "json"));
    cluster.setPaused("p.second", true);
    applyChange(createFilter("second", "b", "size(key) > 0"));
    applyChange(createFilter("first", "a", "size(key) > 0"));
    cluster.appendTimes("p.a", 5, 100);
    cluster.appendTimes("p.c", 6, 100);
    cluster.setPaused("p.first", true);
    cluster.setPaused("p.second", false);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.setPaused("p.first", false);

    assertThat(awaitOutputs()).containsExactly("5 json", "6 json");
  }

  @Test
  void keepsTheOrderOfOlderSegmentsAroundAnExhaustedOneDuringAWait() {
    applyChange(
        createFilter("early", "sorted", "int(time) < 50"),
        createFilter("direct", "a", "false"),
        createEmitter("early', 'direct", "json"));
    cluster.setPaused("p.direct", true);
    cluster.appendTimes("p.a", 1, 3, 5, 7, 9);
    applyChange(createEmitter("early', 'direct", "csv"));
    applyChange(createEmitter("early', 'direct", "json"));
    cluster.appendTimes("p.a", 0, 2, 4, 6, 8);
    cluster.setPaused("p.out", true);
    applyChange(createEmitter("sorted", "json"));
    cluster.appendTimes("p.a", 100);

    cluster.setPaused("p.out", false);
    assertThat(awaitOutputs()).isEmpty();
    cluster.setPaused("p.direct", false);

    assertThat(awaitOutputs()).hasSize(10).isSorted();
  }

  private void expireIdleTimeouts() {
    cluster.simulation.skipTime(Duration.ofHours(2));
    cluster.simulation.runFor(Duration.ofMinutes(2));
  }

  /** Appends more than 64 KiB of one key. Each record makes a sort release the previous one. */
  private void appendLargeRecords() {
    for (int index = 1; index <= LARGE_RECORD_COUNT; index++) {
      List<Object> row = List.of("x".repeat(4000), Duration.ofMinutes(index).toNanos());
      assertThat(
              cluster.submitBatch(
                  cluster.getNode("p.a"), Batch.fromRows(ScriptedCluster.SCHEMA, List.of(row))))
          .isInstanceOf(AppendResult.Accepted.class);
      cluster.simulation.runFor(Duration.ofMillis(200));
    }
  }

  private static Operation createOtherSort(String input) {
    return createNode(
        "p.other",
        "data-6",
        "'kind': 'junction', 'inputs': ['%s'], 'maxBacklog': '64KiB', 'steps': [{'sort': {'time': 'time', 'lateness': '10s', 'idleTimeout': '1h'}}]"
            .formatted(input));
  }

  private static Operation createFilter(String name, String input, String condition) {
    return createNode(
        "p." + name,
        "data-2",
        "'kind': 'junction', 'inputs': ['%s'], 'steps': [{'filter': '%s'}]"
            .formatted(input, condition));
  }

  private void assertRetired() {
    List<ChangeView> changes =
        cluster.members.await(member -> member.control().getHistory(Long.MAX_VALUE, 10));
    assertThat(changes).allMatch(change -> change.state() == ChangeView.State.RETIRED);
  }

  private static Operation createSort(String inputs, int idleHours) {
    return createNode(
        "p.sorted",
        "data-7",
        "'kind': 'junction', 'inputs': [%s], 'steps': [{'sort': {'time': 'time', 'lateness': '10s', 'idleTimeout': '%dh'}}]"
            .formatted(inputs, idleHours));
  }

  private static Operation createEmitter(String input, String format) {
    return createNode(
        "p.out",
        "data-9",
        "'kind': 'emitter', 'inputs': ['%s'], 'format': '%s', 'sink': {'destination': 1}"
            .formatted(input, format));
  }

  private void applyChange(Operation... operations) {
    cluster.applyChange(List.of(operations));
  }

  /** Returns the event time in seconds and the format of each delivery. */
  private List<String> awaitOutputs() {
    cluster.simulation.runFor(Duration.ofSeconds(10));
    return cluster.getOutputs().stream()
        .map(output ->
            Duration.ofNanos((Long) output.fields().get("time")).toSeconds()
                + " "
                + output.format())
        .toList();
  }
}
