package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ReplayRequest;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The timeouts of windows and sorts count the time that passes, whatever the wall clocks show. */
final class ClockStepTest {
  private static final String SESSION =
      "{'window': {'time': 'time', 'gap': '60s', 'idleTimeout': '60s'}}";
  private static final String SORT =
      "{'sort': {'time': 'time', 'lateness': '100s', 'idleTimeout': '60s', 'maxHoldTime': '90s'}}";
  private static final Duration STEP = Duration.ofHours(1);

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  /** A path has a keyed relay for K, a replicated relay for R, a sort for S and a window for W. */
  @ParameterizedTest
  @CsvSource({
    "'', 1, a, data-1",
    "'', 3, a, all",
    "R, 1, a, data-1",
    "K, 1, a, data-1",
    "KK, 2, a, all",
    "WKW, 1, a, data-1",
    "'', 1, ab, data-1",
    "'', 1, ab, data-2",
    "'', 1, ab, all",
    "K, 2, ab, all"
  })
  void keepsASessionWholeAcrossAStep(
      String path, int partitionCount, String ingestors, String server) {
    startGraph(path, partitionCount, ingestors, SESSION);
    cluster.appendTimes("p.a", 0);
    runFor(10);
    stepClocks(server);
    runFor(20);
    cluster.appendTimes("p.a", 10);
    runFor(20);
    assertThat(listValues("recordCount")).isEmpty();

    runFor(80);
    assertThat(listValues("recordCount")).containsExactly(2L);
  }

  @ParameterizedTest
  @CsvSource({"'', a, data-1", "K, a, data-1", "'', ab, data-1", "'', ab, all"})
  void sortsPunctualRecordsAcrossAStep(String path, String ingestors, String server) {
    startGraph(path, 1, ingestors, SORT);
    cluster.appendTimes("p.a", 20);
    stepClocks(server);
    runFor(20);
    cluster.appendTimes("p.a", 10);
    runFor(100);

    assertThat(listValues("time")).containsExactly(10_000_000_000L, 20_000_000_000L);
    assertThat(cluster.members.readDeadLetters("p.step")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"'', 1, data-1", "'', 2, all", "K, 1, data-1"})
  void replaysAWindowWholeAcrossAStep(String path, int partitionCount, String server) {
    startGraph(path, partitionCount, "a", SESSION.replace("gap", "size"));
    cluster.appendTimes("p.a", 0);
    stepClocks(server);
    runFor(20);
    cluster.appendTimes("p.a", 10);
    runFor(100);
    // The replay ends at the time of the leader's clock.
    cluster.simulation.skipTime(STEP.multipliedBy(2));

    ReplayLeaseTest.startReplay(cluster, "replay", ReplayRequest.UNLIMITED, true, false);
    runFor(20);

    assertThat(listValues("recordCount")).containsExactly(2L, 2L);
  }

  @ParameterizedTest
  @CsvSource({
    "S, a, all",
    "S, ab, all",
    "S, ab, data-1",
    "SR, a, all",
    "SS, a, all",
    "SK, a, all",
    "KS, a, all"
  })
  void keepsAnActiveSessionWholeBehindASortOfSeveralPartitions(
      String path, String ingestors, String server) {
    startGraph(path, 3, ingestors, SESSION);
    for (long second = 0; second < 20; second++) {
      if (second % 5 == 4) {
        stepClocks(server);
      }
      cluster.appendTimes("p.a", second);
      runFor(1);
    }

    assertThat(listValues("recordCount")).isEmpty();
  }

  /** The sort has deferred the key {@code other} to a time inside the step. */
  @Test
  void passesAStepOnThroughASortWithADueKey() {
    startGraph("S", 1, "ab", SESSION);
    cluster.appendTimes("p.a", 0);
    runFor(15);
    cluster.appendRecords("p.a", List.of("other"));
    stepClocks("all");
    runFor(20);
    cluster.appendTimes("p.a", 10);
    runFor(100);

    assertThat(listValues("recordCount")).containsExactlyInAnyOrder(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"barrier", "failover", "partitions", "pause"})
  void keepsASessionWholeThroughAnEventAfterTheStep(String event) {
    startGraph("", 1, "a", SESSION);
    cluster.appendTimes("p.a", 0);
    cluster.setPaused("p.step", event.equals("pause"));
    stepClocks("all");
    switch (event) {
      case "barrier" -> cluster.applyChange(List.of(createEmitter("other", 2)));
      case "partitions" -> cluster.applyChange(List.of(createIngestor("a", "data-1", 2)));
      case "failover" -> {
        runFor(15);
        cluster.simulation.getServer("data-3").kill();
      }
      default -> {}
    }
    runFor(20);
    cluster.appendTimes("p.a", 10);
    cluster.setPaused("p.step", false);
    runFor(90);

    assertThat(listValues("recordCount")).containsExactly(2L);
  }

  @Test
  void keepsASessionWholeThroughAFailoverToAClockThatIsAhead() {
    cluster.simulation.getServer("data-1").stepClock(STEP.negated());
    startGraph("", 1, "a", SESSION);
    cluster.appendTimes("p.a", 0);
    runFor(20);
    cluster.simulation.getServer("data-1").kill();
    runFor(20);
    cluster.appendTimes("p.a", 10);
    runFor(90);

    assertThat(listValues("recordCount")).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "ab"})
  void countsTheTimeAroundAStepTowardTheIdleTimeout(String ingestors) {
    startGraph("", 1, ingestors, SESSION);
    cluster.appendTimes("p.a", 0);
    runFor(40);
    stepClocks("data-1");
    runFor(40);

    assertThat(listValues("partial")).containsExactly(true);
  }

  @ParameterizedTest
  @CsvSource({"data-1, 1", "data-1, -1", "data-2, 1", "data-2, -1"})
  void completesAWindowOfTwoIngestorsWhileAClockIsWrong(String server, int hours) {
    cluster.simulation.getServer(server).stepClock(Duration.ofHours(hours));
    startGraph("", 1, "ab", SESSION);
    cluster.appendTimes("p.a", 0, 100);
    runFor(5);
    assertThat(listValues("partial")).containsExactly(false);

    runFor(90);
    assertThat(listValues("partial")).containsExactly(false, true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"data-1", "data-2"})
  void emitsAnIdleKeyOfTwoIngestorsWhileAClockIsAhead(String server) {
    stepClocks(server);
    startGraph("", 1, "ab", SESSION);
    cluster.appendTimes("p.a", 0);
    runFor(40);
    cluster.appendTimes("p.b", 10);
    runFor(40);
    assertThat(listValues("recordCount")).isEmpty();

    runFor(50);
    assertThat(listValues("recordCount")).containsExactly(2L);
  }

  @Test
  void stopsWaitingForAnIdleSourceWhoseClockIsAhead() {
    stepClocks("data-1");
    startGraph("", 1, "ab", SESSION);
    cluster.appendTimes("p.a", 0);
    for (int count = 1; count <= 9; count++) {
      cluster.appendTimes("p.b", 1000L * count);
      runFor(10);
    }

    assertThat(listValues("partial")).hasSize(9).containsOnly(false);
  }

  @Test
  void completesAWindowBehindAKeyedRelayWhileAClockIsWrong() {
    stepClocks("data-1");
    startGraph("K", 1, "ab", SESSION);
    cluster.appendTimes("p.a", 0, 100);
    runFor(10);
    List<Object> promptValues = listValues("partial");
    cluster.simulation.skipTime(STEP);
    runFor(10);

    assertThat(listValues("partial")).startsWith(false);
    expectFailure("history-43", () -> assertThat(promptValues).containsExactly(false));
  }

  private void startGraph(String path, int partitionCount, String ingestors, String steps) {
    List<Operation> operations = new ArrayList<>();
    operations.add(createIngestor("a", "data-1", partitionCount));
    operations.add(createIngestor("b", "data-2", partitionCount));
    String inputs = ingestors.equals("ab") ? "'a', 'b'" : "'a'";
    for (int index = 0; index < path.length(); index++) {
      String properties =
          switch (path.charAt(index)) {
            case 'K' -> "'kind': 'relay', 'key': 'key', 'partitions': 2";
            case 'R' -> "'kind': 'relay', 'durability': 'replicated'";
            case 'S' ->
                "'kind': 'junction', 'steps': [{'sort': {'time': 'time', 'lateness': '1s', 'idleTimeout': '1h', 'maxHoldTime': '10s'}}]";
            default ->
                "'kind': 'junction', 'steps': [{'window': {'time': 'time', 'size': '1s', 'idleTimeout': '2s'}}]";
          };
      operations.add(
          createNode("p.hop" + index, "data-3", properties + ", 'inputs': [" + inputs + "]"));
      inputs = "'hop" + index + "'";
    }
    operations.add(WindowCompletenessTest.createJunction("step", inputs, steps));
    operations.add(createEmitter("out", 1));
    cluster.applyChange(operations);
  }

  private static Operation createIngestor(String name, String server, int partitionCount) {
    return createNode("p." + name, server, INGESTOR + ", 'partitions': " + partitionCount);
  }

  private static Operation createEmitter(String name, int destination) {
    return SequencedCluster.createEmitter("p." + name, "data-4", "step", destination);
  }

  private void stepClocks(String name) {
    cluster.simulation.getServers().stream()
        .filter(server -> name.equals("all") || name.equals(server.getName()))
        .forEach(server -> server.stepClock(STEP));
  }

  private void runFor(long seconds) {
    cluster.simulation.runFor(Duration.ofSeconds(seconds));
  }

  private List<Object> listValues(String field) {
    return cluster.getOutputs().stream()
        .filter(output -> output.destination() == 1)
        .map(output -> output.fields().get(field))
        .toList();
  }
}
