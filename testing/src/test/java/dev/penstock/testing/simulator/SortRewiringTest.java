package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of the records of p.b at a sink that enters or leaves a sort which p.a feeds too. */
final class SortRewiringTest {
  private static final String SORT = "{'sort': {'time': 'time', 'lateness': '60s'}}";
  private static final String COUNTER = "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}";
  private static final Operation DELETE_SORT = Operation.delete("p.sort");
  private static final Operation DELETE_SECOND = Operation.delete("p.second");

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @BeforeEach
  void createGraph() {
    applyChange(
        createNode("p.a", "data-1", INGESTOR),
        createNode("p.b", "data-2", INGESTOR),
        createJunction("sort", "'a', 'b'", SORT),
        createEmitter("sort"),
        SequencedCluster.createEmitter("p.second", "data-2", "sort", 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheOrderWhenTheSinkLeavesTheSort(boolean deletesSort) {
    holdRecords();

    if (deletesSort) {
      applyChange(createEmitter("b', 'a"), DELETE_SECOND, DELETE_SORT);
    } else {
      applyChange(createEmitter("b', 'a"));
    }

    assertNextRecordFollowsHeldOne();
  }

  @Test
  void keepsTheOrderThroughAFurtherChangeAndAFailover() {
    holdRecords();
    applyChange(createEmitter("b', 'a"));
    applyChange(
        createJunction("all", "'b', 'a'", ""),
        Operation.delete("p.out"),
        SequencedCluster.createEmitter("p.direct", "data-2", "all", 1));

    cluster.simulation.getServer("data-2").kill();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(60));

    assertNextRecordFollowsHeldOne();
  }

  @Test
  void keepsTheOrderBehindAnotherLog() {
    applyChange(createJunction("count", "'sort'", COUNTER), createEmitter("count"));
    holdRecords();

    applyChange(createJunction("count", "'b', 'a'", COUNTER), DELETE_SECOND, DELETE_SORT);

    assertNextRecordFollowsHeldOne();
  }

  @Test
  void keepsTheOrderWhenAnotherSortReplacesIt() {
    holdRecords();

    applyChange(
        createJunction("other", "'b', 'a'", SORT.replace("60s", "1s")),
        SequencedCluster.createEmitter("p.direct", "data-2", "other", 1),
        Operation.delete("p.out"),
        DELETE_SECOND,
        DELETE_SORT);

    assertNextRecordFollowsHeldOne();
  }

  @Test
  void keepsTheOrderWhenTheSortIsEdited() {
    holdRecords();

    applyChange(createJunction("sort", "'a', 'b'", SORT.replace("60s", "1s")));

    assertNextRecordFollowsHeldOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", COUNTER})
  void keepsTheOrderWhenTheJunctionLosesItsSortStep(String steps) {
    holdRecords();

    applyChange(createJunction("sort", "'a', 'b'", steps));

    assertNextRecordFollowsHeldOne();
  }

  @Test
  void keepsTheOrderWhenALaterChangeConnectsTheSinkAgain() {
    holdRecords();
    applyChange(Operation.delete("p.out"), DELETE_SECOND, DELETE_SORT);
    cluster.simulation.runFor(Duration.ofSeconds(10));

    applyChange(SequencedCluster.createEmitter("p.direct", "data-2", "b", 1));

    assertNextRecordFollowsHeldOne();
  }

  @Test
  void keepsTheOrderWhenTheSinkEntersTheSort() {
    applyChange(createJunction("direct", "'b'", ""), createEmitter("a', 'direct"));
    cluster.appendTimes("p.a", 1, 100, 101);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.setPaused("p.direct", true);
    cluster.appendTimes("p.b", 102);

    applyChange(createEmitter("sort"));
    cluster.appendTimes("p.b", 103);
    cluster.simulation.runFor(Duration.ofMinutes(2));
    assertThat(listSeconds(2)).contains(103L);
    resumeDelivery("p.direct");

    assertDeliveredInOrder();
  }

  @Test
  void neitherHoldsNorAwaitsAnIngestorOutsideTheSort() {
    applyChange(
        createNode("p.c", "data-1", INGESTOR),
        createNode("p.d", "data-1", INGESTOR),
        SequencedCluster.createEmitter("p.paused", "data-2", "c", 1));
    cluster.setPaused("p.paused", true);
    applyChange(Operation.delete("p.paused"));
    holdRecords();

    applyChange(
        createEmitter("b', 'a"),
        DELETE_SECOND,
        DELETE_SORT,
        SequencedCluster.createEmitter("p.added", "data-2", "d", 1));
    cluster.appendTimes("p.d", 7);
    cluster.appendTimes("p.b", 103);
    assertThat(listSeconds(1)).containsExactly(7L);
    cluster.setPaused("p.out", false);
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(listSeconds(1)).containsExactly(7L, 1L, 100L, 101L, 102L, 103L);
  }

  @Test
  void awaitsNoUnrelatedBacklogWhoseUpstreamVersionsHaveRetired() {
    applyChange(
        createNode("p.c", "data-1", INGESTOR),
        createJunction("filter", "'c'", "{'filter': 'true'}"),
        createJunction("count", "'filter'", COUNTER),
        SequencedCluster.createEmitter("p.paused", "data-2", "count", 1));
    cluster.setPaused("p.paused", true);
    cluster.appendTimes("p.c", 7);
    applyChange(createJunction("filter", "'c'", ""));
    cluster.simulation.runFor(Duration.ofSeconds(10));

    applyChange(createEmitter("b', 'a"), DELETE_SECOND, DELETE_SORT);
    cluster.appendTimes("p.b", 103);
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(listSeconds(1)).containsExactly(103L);
  }

  @Test
  void keepsTheOrderWhenOnlyOneIngestorLeavesTheSort() {
    holdRecords();

    applyChange(createJunction("sort", "'a'", SORT), createEmitter("sort', 'b"));
    deliverNextRecord();

    assertDeliveredInOrder();
  }

  @Test
  void keepsTheOrderWhenFiltersMoveAKeyAroundTheSort() {
    applyChange(
        createJunction("first", "'b'", "{'filter': 'true'}"),
        createJunction("bypass", "'b'", "{'filter': 'false'}"),
        createJunction("sort", "'a', 'first'", SORT),
        createEmitter("sort', 'bypass"));
    holdRecords();

    applyChange(
        createJunction("first", "'b'", "{'filter': 'false'}"),
        createJunction("bypass", "'b'", "{'filter': 'true'}"));

    assertNextRecordFollowsHeldOne();
  }

  @Test
  void awaitsNoHeldRecordAfterAnEditThatMovesNoKey() {
    applyChange(
        createJunction("common", "'b'", "{'set': {'x': '1'}}"),
        createJunction("sort", "'common'", SORT),
        createEmitter("sort', 'common"));
    cluster.appendTimes("p.b", 100);

    applyChange(createJunction("common", "'b'", "{'set': {'x': '2'}}"));
    cluster.appendTimes("p.b", 101);
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(listSeconds(1)).containsExactly(100L, 101L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheOrderAfterBothEmittersOfASinkHaveLeftTheSort(boolean deletesSort) {
    holdRecords();
    applyChange(
        Operation.delete("p.out"), SequencedCluster.createEmitter("p.next", "data-2", "sort", 1));
    cluster.appendTimes("p.b", 103);

    Operation reroute = SequencedCluster.createEmitter("p.next", "data-2", "b", 1);
    cluster.applyChange(
        deletesSort ? List.of(reroute, DELETE_SECOND, DELETE_SORT) : List.of(reroute));
    cluster.simulation.runFor(Duration.ofSeconds(75));
    resumeDelivery("p.out");

    assertDeliveredInOrder();
  }

  /** Leaves 1 in the backlog of p.out, and 100 to 102 in the sort. */
  private void holdRecords() {
    cluster.setPaused("p.out", true);
    cluster.appendTimes("p.a", 1, 100, 101);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(listSeconds(2)).containsExactly(1L);
    cluster.appendTimes("p.b", 102);
  }

  private void assertNextRecordFollowsHeldOne() {
    deliverNextRecord();
    assertDeliveredInOrder();
  }

  private void deliverNextRecord() {
    cluster.appendTimes("p.b", 103);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    resumeDelivery("p.out");
  }

  private void resumeDelivery(String nodeId) {
    cluster.setPaused(nodeId, false);
    // A sort that stays holds its records until its idle timeout.
    cluster.simulation.runFor(Duration.ofSeconds(75));
    assertThat(listSeconds(1)).containsExactlyInAnyOrder(1L, 100L, 101L, 102L, 103L);
  }

  private void assertDeliveredInOrder() {
    assertThat(listSeconds(1)).containsSubsequence(102L, 103L);
  }

  private void applyChange(Operation... operations) {
    cluster.applyChange(List.of(operations));
  }

  private static Operation createEmitter(String inputs) {
    return SequencedCluster.createEmitter("p.out", "data-2", inputs, 1);
  }

  private List<Long> listSeconds(int destination) {
    return cluster.getOutputs().stream()
        .filter(output -> output.destination() == destination)
        .map(output -> (Long) Objects.requireNonNull(output.fields().get("time")))
        .map(TimeUnit.NANOSECONDS::toSeconds)
        .toList();
  }
}
