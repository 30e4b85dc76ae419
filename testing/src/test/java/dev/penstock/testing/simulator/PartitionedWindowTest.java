package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows with several instances, across edits of partition counts and behind a keyed relay. */
final class PartitionedWindowTest {
  private static final String MINUTE =
      "{'window': {'time': 'time', 'size': '60s', 'idleTimeout': '1h'}}";

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @ParameterizedTest
  @CsvSource({"2, 4, 4", "4, 2, 2", "1, 3, 1", "4, 3, 1"})
  void windowKeepsWaitingForARepartitionedIngestorThatLagsInEventTime(
      int oldCount, int newCount, int instanceCount) {
    cluster.applyChange(
        List.of(
            createIngestor("a", 1, oldCount),
            createIngestor("b", 2, 4),
            createJunction("minutes", "'a', 'b'", MINUTE),
            createEmitter()));
    cluster.appendTimes("p.a", 1);
    cluster.appendTimes("p.b", 2);
    cluster.applyChange(List.of(createIngestor("a", 1, newCount)));
    cluster.appendTimes("p.b", 60);

    assertThat(cluster.getNode("p.minutes").instances()).hasSize(instanceCount);
    assertThat(awaitOutputs("recordCount")).isEmpty();
    cluster.appendTimes("p.a", 3, 60);
    assertThat(awaitOutputs("recordCount")).containsExactly("3 false");
  }

  @Test
  void firstWindowOfANewKeyIsCompleteAfterARepartitioning() {
    cluster.applyChange(
        List.of(
            createIngestor("a", 1, 1), createJunction("minutes", "'a'", MINUTE), createEmitter()));
    cluster.appendRecords("p.a", List.of("other"));
    cluster.applyChange(List.of(createIngestor("a", 1, 4)));
    cluster.appendTimes("p.a", 1, 2, 60);

    assertThat(awaitOutputs("recordCount")).containsExactly("2 false");
  }

  @Test
  void windowThatIsAddedAfterARepartitioningIsPartial() {
    cluster.applyChange(
        List.of(
            createIngestor("a", 1, 1),
            createJunction("minutes", "'a'", "{'filter': 'false'}"),
            createEmitter()));
    cluster.appendTimes("p.a", 1);
    cluster.applyChange(List.of(createIngestor("a", 1, 4)));
    cluster.applyChange(List.of(createJunction("minutes", "'a'", MINUTE)));
    cluster.appendTimes("p.a", 2, 60);

    assertThat(awaitOutputs("recordCount")).containsExactly("1 true");
  }

  @Test
  void largeFieldsMoveWithTheirWindows() {
    String steps =
        "{'set': {'text': '\\u0027%s\\u0027 + string(int(time))'}}, ".formatted("x".repeat(300))
            + MINUTE.replace("}}", ", 'lateness': '10m'}}");
    cluster.applyChange(
        List.of(
            createIngestor("a", 1, 2), createJunction("minutes", "'a'", steps), createEmitter()));
    cluster.appendTimes("p.a", 1, 61, 121);
    cluster.applyChange(List.of(createIngestor("a", 1, 3)));
    cluster.appendTimes("p.a", 1000);

    assertThat(awaitOutputs("text"))
        .map(text -> text.substring(300))
        .containsExactly("1 false", "61 false", "121 false");
  }

  @Test
  void movedWindowIsEmittedWhenItsKeyIsIdle() {
    cluster.applyChange(
        List.of(
            createIngestor("a", 1, 2),
            createJunction("minutes", "'a'", MINUTE.replace("1h", "6s")),
            createEmitter()));
    cluster.appendTimes("p.a", 1, 2);
    cluster.applyChange(List.of(createIngestor("a", 1, 3)));

    assertThat(cluster.getOutputs()).isEmpty();
    assertThat(awaitOutputs("recordCount")).containsExactly("2 true");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void windowBehindARelayWaitsForALaggingInputWhoseClockIsAhead(int partitionCount) {
    cluster.simulation.getServer("data-1").stepClock(Duration.ofMinutes(10));
    cluster.applyChange(
        List.of(
            createIngestor("a", 1, partitionCount),
            createIngestor("b", 2, 1),
            createJunction(
                "count", "'a'", "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}"),
            createNode(
                "p.relay",
                "data-3",
                "'kind': 'relay', 'inputs': ['count', 'b'], 'key': 'key', 'partitions': "
                    + partitionCount),
            createJunction("minutes", "'relay'", MINUTE),
            createEmitter()));
    cluster.setPaused("p.count", true);
    cluster.appendTimes("p.a", 1, 60);
    cluster.appendTimes("p.b", 2, 60);

    assertThat(awaitOutputs("recordCount")).isEmpty();
    cluster.setPaused("p.count", false);
    assertThat(awaitOutputs("recordCount")).containsExactly("2 false");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void windowBehindARelayDoesNotWaitForClosedPartitions(boolean replacesIngestor) {
    cluster.applyChange(
        List.of(
            createIngestor("a", 1, 2),
            createNode(
                "p.relay",
                "data-3",
                "'kind': 'relay', 'inputs': ['a'], 'key': 'key', 'partitions': 2"),
            createJunction("minutes", "'relay'", MINUTE),
            createEmitter()));
    cluster.appendTimes("p.a", 1);
    cluster.applyChange(
        replacesIngestor
            ? List.of(
                Operation.delete("p.a"), createIngestor("a", 1, 3), new Operation.KeepWindows())
            : List.of(createIngestor("a", 1, 3)));
    cluster.appendTimes("p.a", 2, 60);

    assertThat(awaitOutputs("recordCount")).containsExactly("2 false");
  }

  @Test
  void windowBehindARelayIsPartialAfterADiscardUpstream() {
    String counter = "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}";
    cluster.applyChange(
        List.of(
            createIngestor("a", 1, 2),
            createJunction("count", "'a'", counter),
            createNode(
                "p.relay",
                "data-3",
                "'kind': 'relay', 'inputs': ['count'], 'key': 'key', 'partitions': 2"),
            createJunction("minutes", "'relay'", MINUTE),
            createEmitter()));
    cluster.appendTimes("p.a", 1);
    cluster.setPaused("p.count", true);
    cluster.appendTimes("p.a", 2);
    cluster.applyChange(
        List.of(
            createJunction("count", "'a'", "{'filter': true}, " + counter),
            new Operation.KeepWindows()));
    AdminCommand discard = new AdminCommand.DiscardBacklog("p.count", 2, Map.of());
    cluster.members.await(member -> member.control().runCommand("operator", discard));
    cluster.setPaused("p.count", false);
    cluster.appendTimes("p.a", 3, 60);

    assertThat(awaitOutputs("recordCount")).containsExactly("2 true");
  }

  /** The relay's time stands still while {@code p.clean} is paused, and so lags behind its rows. */
  @ParameterizedTest
  @CsvSource({"minutes, relay", "count, second", "count, recount"})
  void windowIsPartialAfterADiscardBehindARelayWhoseTimeLags(String discardedName, String input) {
    String counter = "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}";
    String window = MINUTE.replace("'1h'", "'1h', 'maxClockSkew': '2s'");
    String relay = "'kind': 'relay', 'key': 'key', 'inputs': ";
    cluster.applyChange(
        List.of(
            createIngestor("a", 1, 1),
            createIngestor("b", 2, 1),
            createJunction("clean", "'b'", "{'filter': true}"),
            createNode("p.relay", "data-3", relay + "['a', 'clean']"),
            createJunction("count", "'relay'", counter),
            createJunction("recount", "'count'", counter),
            createNode("p.second", "data-3", relay + "['count']"),
            createJunction("minutes", "'" + input + "'", window),
            createEmitter()));
    cluster.setPaused("p.clean", true);
    cluster.setPaused("p." + discardedName, true);
    cluster.simulation.runFor(Duration.ofMinutes(3));
    long startSeconds = 1_800_000_180;
    cluster.appendTimes("p.a", startSeconds + 1);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    Map<Long, Long> positions =
        Map.of(cluster.getNode("p.relay").nodeKey(), cluster.getHeadPosition("p.relay"));
    AdminCommand discard = new AdminCommand.DiscardBacklog("p." + discardedName, 1, positions);
    cluster.members.await(member -> member.control().runCommand("operator", discard));
    cluster.setPaused("p." + discardedName, false);
    cluster.setPaused("p.clean", false);
    cluster.simulation.runFor(Duration.ofMinutes(1));
    cluster.appendTimes("p.a", startSeconds + 2, startSeconds + 60);

    assertThat(awaitOutputs("recordCount")).containsExactly("1 true");
  }

  @Test
  void windowBehindARelayHasAllPartsOfAnUploadForANewOrIdleKey() {
    cluster.applyChange(
        List.of(
            createIngestor("a", 1, 1),
            createIngestor("b", 2, 1),
            createNode("p.relay", "data-3", "'kind': 'relay', 'inputs': ['a', 'b'], 'key': 'key'"),
            createJunction("minutes", "'relay'", MINUTE.replace("1h", "6s")),
            createEmitter()));
    for (long startSeconds : List.of(0L, 600L)) {
      cluster.appendTimes("p.a", startSeconds, startSeconds + 60);
      cluster.appendTimes("p.b", startSeconds, startSeconds + 60);
      cluster.simulation.runFor(Duration.ofSeconds(20));
    }

    assertThat(awaitOutputs("recordCount"))
        .containsExactly("2 false", "2 true", "2 false", "2 true");
  }

  @Test
  void windowBehindARelayDoesNotWaitForADeletedIngestor() {
    String relay = "'kind': 'relay', 'key': 'key', 'inputs': ";
    cluster.applyChange(
        List.of(
            createIngestor("a", 1, 2),
            createIngestor("b", 2, 2),
            createNode("p.relay", "data-3", relay + "['a', 'b']"),
            createJunction("minutes", "'relay'", MINUTE),
            createEmitter()));
    cluster.appendTimes("p.b", 1);
    cluster.appendTimes("p.a", 2);
    cluster.applyChange(
        List.of(
            Operation.delete("p.b"),
            createNode("p.relay", "data-3", relay + "['a']"),
            new Operation.KeepWindows()));
    cluster.appendTimes("p.a", 60);

    assertThat(awaitOutputs("recordCount")).containsExactly("2 false");
  }

  private static Operation createIngestor(String name, int serverNumber, int partitionCount) {
    return createNode(
        "p." + name, "data-" + serverNumber, INGESTOR + ", 'partitions': " + partitionCount);
  }

  private static Operation createEmitter() {
    return createNode(
        "p.out", "data-3", "'kind': 'emitter', 'inputs': ['minutes'], 'sink': {'destination': 1}");
  }

  /** Returns {@code field} and {@code partial} of each output. */
  private List<String> awaitOutputs(String field) {
    cluster.simulation.runFor(Duration.ofSeconds(10));
    return cluster.getOutputs().stream()
        .map(output -> output.fields().get(field) + " " + output.fields().get("partial"))
        .toList();
  }
}
