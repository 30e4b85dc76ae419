package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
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
        createNode(
            "p.other",
            "data-7",
            "'kind': 'junction', 'inputs': ['right'], 'steps': [{'sort': {'time': 'time', 'lateness': '10s', 'idleTimeout': '1h'}}]"),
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

    List<String> outputs = awaitOutputs();
    expectFailure("streams-1", () -> assertThat(outputs).isEmpty());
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

    List<String> outputs = awaitOutputs();
    assertThat(outputs).hasSize(2);
    expectFailure("streams-2", () -> assertThat(outputs).containsExactly("1 json", "2 json"));
  }

  @Test
  void finishesASegmentWhileALaterOneWaitsAtASharedSink() {
    assertThat(StreamRun.runSeed(3451).outputCount()).isPositive();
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
