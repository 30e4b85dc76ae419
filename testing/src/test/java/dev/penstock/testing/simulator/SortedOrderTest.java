package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Without allowReorder, a sort's outputs stay in the order of event time through a change. */
final class SortedOrderTest {
  private static final String SORT = "{'sort': {'time': 'time', 'lateness': '60s'}}";
  private static final String COUNTER =
      "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, {'set': {'n': 'state.n'}}";
  private static final String FILTER = "{'filter': 'size(key) > 0'}";

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private int requestCount;

  @Test
  void holdsRecordsBeforeUnchangedStateInTheSameJunction() {
    createSort(SORT + ", " + COUNTER);

    checkCountsAcross(createJunction("sort", "'a'", SORT + ", " + FILTER + ", " + COUNTER));
  }

  @Test
  void holdsRecordsBeforeUnchangedStateInALaterJunction() {
    createSort(SORT);
    applyChange(createJunction("count", "'sort'", COUNTER), createEmitter("out", "count"));

    checkCountsAcross(createJunction("sort", "'a'", FILTER + ", " + SORT));
  }

  @Test
  void holdsRecordsThroughAnEditOfTheLateness() {
    createSort(SORT + ", " + COUNTER);

    checkCountsAcross(createJunction("sort", "'a'", SORT.replace("60s", "70s") + ", " + COUNTER));
  }

  @Test
  void countsHeldRecordsInTheStateThatAChangeRemoves() {
    createSort(SORT + ", " + COUNTER);
    cluster.appendTimes("p.a", 0, 100, 102);
    applyChange(createJunction("sort", "'a'", SORT), new Operation.AllowStateReset());
    cluster.appendTimes("p.a", 101);

    assertThat(awaitSeconds()).containsExactly(0L, 100L, 101L, 102L);
    assertThat(listCounts()).containsExactly(1L, 2L, null, 3L);
  }

  @Test
  void refusesAnEditOfTheStateBehindTheSort() {
    createSort(SORT + ", " + COUNTER);

    assertThat(
            submitChange(createJunction("sort", "'a'", SORT + ", " + COUNTER.replace("+ 1", "+ 2")))
                .detail())
        .contains("drains the sort in p.sort", "allowReorder=true");
  }

  @Test
  void passesHeldRecordsInOrderAfterTheSinkHasWaitedForAnotherSort() {
    createTwoSorts();
    cluster.appendTimes("p.border", 500);
    cluster.appendTimes("p.b", 5);
    moveBorderToSouth();
    cluster.appendTimes("p.b", 3, 100);

    assertThat(awaitSeconds()).containsExactly(500L, 3L, 5L, 100L);
  }

  @Test
  void awaitsNoLaterRecordsOfAnotherSortAfterAChangeThatMovesNoKey() {
    createTwoSorts();
    cluster.appendTimes("p.a", 500);
    moveBorderToSouth();
    cluster.appendTimes("p.a", 550);
    cluster.appendTimes("p.b", 5);
    applyChange(createJunction("both", "'north', 'south'", FILTER));
    cluster.appendTimes("p.b", 3, 100);
    cluster.appendTimes("p.a", 570);
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(listSeconds()).containsExactly(500L, 3L, 5L);
  }

  @Test
  void refusesToReturnAnIngestorUntilItsMoveHasRetired() {
    createTwoSorts();
    cluster.appendTimes("p.a", 500);
    moveBorderToSouth();
    Operation[] revert = {
      createJunction("north", "'a', 'border'", SORT), createJunction("south", "'b'", SORT)
    };

    assertThat(submitChange(revert).detail()).contains("p.north", "allowReorder=true");
    assertThat(awaitSeconds()).containsExactly(500L);
    applyChange(revert);
  }

  @Test
  void deliversTheRecordsOfSortsThatExchangeIngestorsWithAllowReorder() {
    createTwoSorts();
    cluster.appendTimes("p.a", 505);
    cluster.appendTimes("p.b", 5);
    Operation[] exchange = {
      createJunction("north", "'b', 'border'", SORT), createJunction("south", "'a'", SORT)
    };

    assertThat(submitChange(exchange).detail()).contains("allowReorder=true");
    cluster.applyChange(List.of(exchange));
    cluster.appendTimes("p.b", 3);
    cluster.appendTimes("p.a", 4);

    assertThat(awaitSeconds()).containsExactlyInAnyOrder(505L, 5L, 3L, 4L);
  }

  @Test
  void movesNoKeyAtAPinWhileASortHoldsRecordsForARemovedEmitter() {
    cluster.applyChange(
        List.of(
            createNode("p.a", "data-1", INGESTOR),
            createJunction("north", "'a'", "{'filter': 'size(key) == 1'}, " + SORT),
            createJunction("south", "'a'", "{'filter': 'size(key) > 1'}, " + SORT),
            createJunction("both", "'north', 'south'", ""),
            createJunction("none", "'both'", "{'filter': 'size(key) == 0'}"),
            createEmitter("out", "both"),
            createEmitter("removed", "none")));
    cluster.appendRecords("p.a", List.of("other"));
    cluster.appendTimes("p.a", 5);
    applyChange(Operation.delete("p.removed"));
    applyChange(createNode("p.a", "data-2", INGESTOR));
    cluster.appendTimes("p.a", 3, 100);
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(listSeconds()).containsExactly(3L, 5L);
  }

  private void createTwoSorts() {
    applyChange(
        createNode("p.a", "data-1", INGESTOR),
        createNode("p.b", "data-1", INGESTOR),
        createNode("p.border", "data-1", INGESTOR),
        createJunction("north", "'a', 'border'", SORT),
        createJunction("south", "'b'", SORT),
        createJunction("both", "'north', 'south'", ""),
        createEmitter("out", "both"));
  }

  private void moveBorderToSouth() {
    applyChange(
        createJunction("north", "'a'", SORT), createJunction("south", "'b', 'border'", SORT));
  }

  /** Sends 0 and 2 before the change and 1 and 3 after it. */
  private void checkCountsAcross(Operation change) {
    cluster.appendTimes("p.a", 0, 2);
    applyChange(change);
    cluster.appendTimes("p.a", 1, 3);

    assertThat(awaitSeconds()).containsExactly(0L, 1L, 2L, 3L);
    assertThat(listCounts()).containsExactly(1L, 2L, 3L, 4L);
    List<Long> revisions = cluster.getOutputs().stream().map(RunHistory.Output::revision).toList();
    long revision = revisions.getFirst();
    assertThat(revisions).containsExactly(revision, revision + 1, revision, revision + 1);
  }

  private void createSort(String steps) {
    applyChange(
        createNode("p.a", "data-1", INGESTOR),
        createJunction("sort", "'a'", steps),
        createEmitter("out", "sort"));
  }

  private static Operation createEmitter(String name, String inputs) {
    return SequencedCluster.createEmitter("p." + name, "data-2", inputs, 1);
  }

  private void applyChange(Operation... operations) {
    assertThat(submitChange(operations)).isNull();
  }

  /** Submits a change without allowReorder, and returns its refusal or null. */
  private ChangeView.Refusal submitChange(Operation... operations) {
    ChangeRequest request =
        new ChangeRequest(
            "ordered" + requestCount++,
            "operator",
            "",
            null,
            List.of(),
            null,
            false,
            List.of(operations),
            List.of(),
            true,
            false);
    ChangeView view = cluster.members.await(member -> member.control().submitChange(request));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    return view.refusal();
  }

  /** Returns the delivered event times, once idleTimeout has released all records. */
  private List<Long> awaitSeconds() {
    cluster.simulation.runFor(Duration.ofSeconds(90));
    return listSeconds();
  }

  private List<Long> listSeconds() {
    return cluster.getOutputs().stream()
        .map(output -> (Long) Objects.requireNonNull(output.fields().get("time")))
        .map(TimeUnit.NANOSECONDS::toSeconds)
        .toList();
  }

  private List<Object> listCounts() {
    return cluster.getOutputs().stream().<Object>map(output -> output.fields().get("n")).toList();
  }
}
