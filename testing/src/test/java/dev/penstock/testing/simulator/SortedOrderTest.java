package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.core.data.Batch;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Without allowReorder, a sort's outputs stay in the order of event time through a change. */
final class SortedOrderTest {
  private static final String SORT = "{'sort': {'time': 'time', 'lateness': '60s'}}";
  private static final String SHORT_SORT = SORT.replace("}}", ", 'maxHoldTime': '60s'}}");
  private static final String COUNTER =
      "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, {'set': {'n': 'state.n'}}";
  private static final String WINDOW = "{'window': {'time': 'time', 'size': '60s'}}";
  private static final String FILTER = "{'filter': 'size(key) > 0'}";

  /** The default of {@link #SORT}: its lateness, idleTimeout and maxClockSkew. */
  private static final Duration MAX_HOLD_TIME = Duration.ofMinutes(12);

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

  @ParameterizedTest
  @ValueSource(strings = {"emitter", "sort", "failover"})
  void holdsRecordsBeforeAKeyedRelay(String edit) {
    createSort(SORT);
    cluster.applyChange(
        List.of(
            createKeyedRelay("sort"),
            createJunction("count", "'spread'", COUNTER),
            createEmitter("out", "count")));
    cluster.appendTimes("p.a", 0, 2);
    applyChange(
        edit.equals("sort")
            ? createJunction("sort", "'a'", FILTER + ", " + SORT)
            : createNode(
                "p.out",
                "data-2",
                "'kind': 'emitter', 'inputs': ['count'], 'format': 'csv', 'sink': {'destination': 1}"));
    if (edit.equals("failover")) {
      cluster.simulation.getServer("data-8").kill();
    }
    cluster.appendTimes("p.a", 1, 3);

    checkCounts();
    assertThat(cluster.getOutputs())
        .extracting(RunHistory.Output::format)
        .isEqualTo(
            edit.equals("sort")
                ? Collections.nCopies(4, "json")
                : List.of("json", "csv", "json", "csv"));
  }

  @Test
  void holdsRecordsBeforeASecondSortWithAShorterTimeout() {
    createSort(SORT);
    cluster.applyChange(
        List.of(
            createJunction("second", "'sort'", SORT.replace("60s", "1s") + ", " + COUNTER),
            createEmitter("out", "second")));

    checkCountsAcross(createJunction("valid", "'second'", FILTER), createEmitter("out", "valid"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addsHeldRecordsToWindowPartsOfTheirRevision(boolean failsOver) {
    createSort(SORT + ", " + COUNTER);
    String window =
        "{'set': {'n': 'n * %d'}}, {'window': {'time': 'time', 'size': '60s', 'aggregates': {'n': {'sum': 'n'}}}}, {'set': {'version': '%<d'}}";
    applyChange(
        createJunction("totals", "'sort'", window.formatted(1)), createEmitter("out", "totals"));
    cluster.appendTimes("p.a", 0, 2);
    applyChange(
        createJunction("totals", "'sort'", window.formatted(100)),
        SequencedCluster.createEmitter("p.out", "data-2", "totals", 2));
    if (failsOver) {
      killPrimary("p.totals");
    }
    cluster.appendTimes("p.a", 1, 3);
    cluster.simulation.runFor(Duration.ofMinutes(5));

    assertThat(cluster.getOutputs())
        .extracting(output ->
            "sink=%d version=%s n=%s partial=%s"
                .formatted(
                    output.destination(),
                    output.fields().get("version"),
                    output.fields().get("n"),
                    output.fields().get("partial")))
        .containsExactly(
            "sink=1 version=1 n=1 partial=true",
            "sink=1 version=1 n=3 partial=true",
            "sink=2 version=100 n=600 partial=true");
    assertRetired();
  }

  @Test
  void marksAnOpenWindowPartialWhenAHeldRecordOfItsIntervalArrives() {
    createSort(SORT + ", " + COUNTER);
    applyChange(createJunction("totals", "'sort'", WINDOW), createEmitter("out", "totals"));
    cluster.appendTimes("p.a", 2);
    applyChange(SequencedCluster.createEmitter("p.out", "data-2", "totals", 2));
    cluster.appendTimes("p.a", 1, 61, 200);
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getOutputs())
        .extracting(output -> output.destination() + " " + output.fields().get("partial"))
        .containsExactly("1 true", "2 true");
  }

  @Test
  void acceptsTheSplitWindowsOfAStreamWhoseTimeHasNotStarted() {
    String window = WINDOW.replace("}}", ", 'idleTimeout': '1h'}}");
    applyChange(
        createNode("p.a", "data-1", INGESTOR),
        createKeyedRelay("a"),
        createJunction("totals", "'spread'", window),
        createJunction("sort", "'totals'", SORT),
        createEmitter("out", "sort"));
    long seconds = 1_700_000_000;
    cluster.appendTimes("p.a", seconds);
    cluster.applyChange(List.of(createJunction("totals", "'spread'", FILTER + ", " + window)));

    assertThat(awaitSeconds()).containsExactly(seconds);
  }

  @Test
  void deliversAnIngestorThatLeavesASortAndLaterBypassesIt() {
    createSort(SORT);
    applyChange(
        createNode("p.b", "data-1", INGESTOR),
        createJunction("sort", "'a', 'b'", SORT),
        createJunction("count", "'sort'", COUNTER),
        createEmitter("out", "count"));
    cluster.appendTimes("p.b", 1);
    cluster.applyChange(List.of(createJunction("sort", "'a'", SORT)));
    cluster.applyChange(List.of(createJunction("count", "'sort', 'b'", COUNTER)));
    cluster.appendTimes("p.b", 2);
    cluster.applyChange(List.of(createJunction("count", "'sort', 'b'", FILTER + ", " + COUNTER)));
    cluster.appendTimes("p.b", 3);

    assertThat(awaitSeconds()).containsExactly(1L, 2L, 3L);
    assertRetired();
  }

  @Test
  void refusesToReplaceAnIngestorByOneWithMorePartitions() {
    createSort(SORT);
    cluster.appendTimes("p.a", 5);

    assertThat(
            submitChange(
                    Operation.delete("p.a"),
                    createNode("p.b", "data-1", INGESTOR + ", 'partitions': 4"),
                    createJunction("sort", "'b'", SORT),
                    new Operation.AllowStateReset())
                .detail())
        .contains("drains the sort in p.sort", "allowReorder=true");
  }

  @ParameterizedTest
  @CsvSource({
    "sort, 59s, true",
    "sort, 60s, true",
    "sort, 1d, false",
    "window, 59s, true",
    "window, 60s, false"
  })
  void refusesADrainBeforeAStepWithAShorterTimeout(String type, String timeout, boolean isRefused) {
    createSort(SORT);
    String step =
        (type.equals("sort") ? SORT : WINDOW).replace("}}", ", 'idleTimeout': '" + timeout + "'}}");
    cluster.applyChange(
        List.of(
            createJunction("second", "'sort'", step),
            createEmitter("out", "second"),
            createJunction("count", "'sort'", WINDOW + ", " + COUNTER)));
    cluster.appendTimes("p.a", 5);

    assertThat(submitChange(Operation.delete("p.count"), new Operation.AllowStateReset()) != null)
        .isEqualTo(isRefused);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToReturnASinkOnlyIfItHasHadAnotherPath(boolean hasOtherPath) {
    createSort(SORT);
    cluster.appendTimes("p.a", 5);
    applyChange(SequencedCluster.createEmitter("p.out", "data-2", "a", hasOtherPath ? 1 : 2));

    if (hasOtherPath) {
      assertThat(submitChange(createEmitter("out", "sort")).detail()).contains("allowReorder=true");
      assertThat(awaitSeconds()).containsExactly(5L);
    }
    applyChange(createEmitter("out", "sort"));
    cluster.appendTimes("p.a", 6, 7);
    assertThat(awaitSeconds()).containsExactly(5L, 6L, 7L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToMoveAnIngestorBetweenSortsUntilItsDepartureHasRetired(boolean isOneChange) {
    createTwoSorts();
    cluster.appendTimes("p.border", 5);
    Operation departure = createJunction("north", "'a'", SORT);
    Operation arrival = createJunction("south", "'b', 'border'", SORT);
    if (!isOneChange) {
      applyChange(departure);
    }

    assertThat(submitChange(departure, arrival).detail())
        .contains("the sort in p.north holds", "allowReorder=true");
    applyChange(departure);
    assertThat(awaitSeconds()).containsExactly(5L);
    applyChange(arrival);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesAnIdleIngestorBetweenSortsThatHoldOtherRecords(boolean hasHadRecords) {
    createTwoSorts();
    if (hasHadRecords) {
      cluster.appendTimes("p.border", 1);
      cluster.simulation.runFor(Duration.ofSeconds(90));
      killPrimary("p.border");
      assertThat(submitChange(createRequest(true, createBorderMove()))).isNotNull();
      assertThat(submitChange(createBorderMove())).isNotNull();
      cluster.simulation.runFor(MAX_HOLD_TIME);
    }
    cluster.appendTimes("p.a", 500);
    cluster.appendTimes("p.b", 15);

    assertThat(submitChange(createRequest(true, createBorderMove()))).isNull();
    applyChange(createBorderMove());
    cluster.appendTimes("p.border", 14, 13);

    assertThat(awaitSeconds()).endsWith(500L, 13L, 14L, 15L);
    assertRetired();
  }

  /** The first record arrives before, during or after the check, the commit and the barrier. */
  @Test
  void sortsTheFirstRecordOfAnIngestorThatRacesWithItsMove() {
    Set<Boolean> refusals = new HashSet<>();
    for (int delayMillis = 0; delayMillis < 60; delayMillis += 3) {
      refusals.add(new SortedOrderTest().checkMoveWithFirstRecord(Duration.ofMillis(delayMillis)));
    }

    assertThat(refusals).containsExactlyInAnyOrder(false, true);
  }

  private boolean checkMoveWithFirstRecord(Duration delay) {
    createTwoSorts();
    CompletableFuture<ChangeView> view = new CompletableFuture<>();
    ChangeRequest request = createRequest(false, createBorderMove());
    cluster.members.call(member -> member.control().submitChange(request), view::complete);
    cluster.simulation.runFor(delay);
    cluster.appendTimes("p.border", 5);
    cluster.simulation.runUntil(view::isDone, Duration.ofSeconds(10));
    cluster.appendTimes("p.border", 3);

    assertThat(awaitSeconds()).as("delay=%s", delay).containsExactly(3L, 5L);
    return view.join().refusal() != null;
  }

  @ParameterizedTest
  @CsvSource({"majority, 2", "leader, 4", "primary, 4"})
  void sortsTheFirstRecordOfAnIngestorWhoseMoveMeetsAFault(String fault, int stepMillis) {
    for (int delayMillis = 4; delayMillis <= 20; delayMillis += stepMillis) {
      new SortedOrderTest().checkMoveWithFault(fault, Duration.ofMillis(delayMillis));
    }
  }

  private void checkMoveWithFault(String fault, Duration delay) {
    createTwoSorts();
    long partitionId = cluster.getNode("p.border").nodeKey();
    ChangeRequest request = createRequest(false, createBorderMove());
    CompletableFuture<ChangeView> view = new CompletableFuture<>();
    cluster.members.call(member -> member.control().submitChange(request), view::complete);
    cluster.simulation.runFor(delay);
    List<String> servers =
        switch (fault) {
          case "leader" -> List.of(cluster.simulation.getLeaderName());
          case "majority" -> List.of("control-1", "control-2", "control-3");
          default -> List.of("data-1");
        };
    servers.forEach(name -> cluster.simulation.getServer(name).pause());
    CompletableFuture<AppendResult> receipt = new CompletableFuture<>();
    Batch batch =
        Batch.fromRows(ScriptedCluster.SCHEMA, List.of(List.of("k", TimeUnit.SECONDS.toNanos(5))));
    cluster.members.appendUntilAccepted(
        new AppendRequest(partitionId, "first", 0, -1, 0, batch), receipt::complete);
    cluster.simulation.runFor(Duration.ofSeconds(15));
    servers.forEach(name -> cluster.simulation.getServer(name).resume());
    cluster.simulation.runUntil(() -> view.isDone() && receipt.isDone(), Duration.ofSeconds(20));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.appendTimes("p.border", 3);

    assertThat(awaitSeconds().stream().distinct()).as("delay=%s", delay).containsExactly(3L, 5L);
  }

  @Test
  void refusesToMoveARenamedIngestorWhoseFormerRecordsAreHeld() {
    createTwoSorts();
    cluster.appendTimes("p.border", 5);
    applyChange(
        Operation.delete("p.border"),
        createNode("p.renamed", "data-1", INGESTOR + ", 'renamedFrom': 'border'"),
        createJunction("north", "'a', 'renamed'", SORT));

    assertThat(
            submitChange(
                createJunction("north", "'a'", SORT),
                createJunction("south", "'b', 'renamed'", SORT)))
        .isNotNull();
  }

  @Test
  void drainsASortOnceItsIngestorHasBeenIdleForMaxHoldTime() {
    createSort(SORT + ", " + COUNTER);
    cluster.appendTimes("p.a", 0);
    cluster.simulation.runFor(MAX_HOLD_TIME.plusSeconds(1));

    applyChange(createJunction("sort", "'a'", SORT + ", " + COUNTER.replace("+ 1", "+ 2")));
    cluster.appendTimes("p.a", 2, 1);

    assertThat(awaitSeconds()).containsExactly(0L, 1L, 2L);
    assertThat(listCounts()).containsExactly(1L, 3L, 5L);
  }

  @Test
  void drainsASortThatTheChangeResetsExplicitly() {
    createSort(SORT);
    cluster.appendTimes("p.a", 5, 3);
    Operation.Put sort = (Operation.Put) createJunction("sort", "'a'", SORT);

    applyChange(new Operation.Put(sort.nodeId(), sort.definitionJson(), true));

    assertThat(listSeconds()).containsExactly(3L, 5L);
  }

  @ParameterizedTest
  @CsvSource({"sort, spread", "spread, sort", "spread, sibling", "spread, next"})
  void refusesToMoveASinkToAnotherStreamOfItsSort(String oldInput, String newInput) {
    createSort(SORT);
    cluster.applyChange(
        List.of(
            createKeyedRelay("sort"),
            createKeyedRelay("sibling", "sort"),
            createKeyedRelay("next", "spread"),
            createEmitter("out", oldInput)));
    cluster.appendTimes("p.a", 5);

    assertThat(submitChange(createEmitter("out", newInput)))
        .isNotNull()
        .extracting(ChangeView.Refusal::detail)
        .asString()
        .contains("the sort in p.sort holds", "allowReorder=true");
  }

  @Test
  void refusesToAddASinkToARelayOfItsFormerSortUntilItsBacklogHasRetired() {
    createSort(SORT);
    cluster.appendTimes("p.a", 5);
    applyChange(Operation.delete("p.out"));
    Operation[] arrival = {createKeyedRelay("sort"), createEmitter("again", "spread")};

    assertThat(submitChange(arrival)).isNotNull();
    assertThat(awaitSeconds()).containsExactly(5L);
    applyChange(arrival);
  }

  @Test
  void acceptsAnotherSortedIngestorOfASinkAfterARename() {
    createSort(SORT);
    cluster.appendTimes("p.a", 5);
    applyChange(createIngestorRename());

    applyChange(
        createNode("p.b", "data-1", INGESTOR),
        createJunction("south", "'b'", SORT),
        createEmitter("southOut", "south"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsRecordsBeforeASecondSortThroughAnEditUpstream(boolean failsOver) {
    createSort(SORT);
    cluster.applyChange(
        List.of(
            createJunction("second", "'sort'", SORT),
            createJunction("count", "'second'", COUNTER),
            createEmitter("out", "count")));
    cluster.appendTimes("p.a", 0, 2);
    applyChange(createJunction("sort", "'a'", FILTER + ", " + SORT));
    if (failsOver) {
      killPrimary("p.second");
    }
    // The key stays active in the first sort for longer than the idleTimeout of the second.
    for (int i = 0; i < 3; i++) {
      cluster.appendTimes("p.a", 3);
      cluster.simulation.runFor(Duration.ofSeconds(25));
    }
    cluster.appendTimes("p.a", 1);
    cluster.simulation.runFor(Duration.ofSeconds(90));

    assertThat(awaitSeconds()).containsExactly(0L, 1L, 2L, 3L, 3L, 3L);
    assertThat(listCounts()).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
    assertRetired();
  }

  @ParameterizedTest
  @CsvSource({"a, false", "a, true", "renamed, false", "renamed, true"})
  void addsHeldRecordsToAnOpenSessionThroughAnEditUpstream(String ingestor, boolean failsOver) {
    createSortBeforeSession();
    if (ingestor.equals("a")) {
      applyChange(createJunction("sort", "'a'", FILTER + ", " + SORT));
    } else {
      applyChange(createIngestorRename());
    }
    if (failsOver) {
      killPrimary("p.totals");
    }
    cluster.simulation.runFor(Duration.ofSeconds(40));
    cluster.appendTimes("p." + ingestor, 10, 30, 100);
    cluster.simulation.runFor(Duration.ofMinutes(5));

    assertThat(cluster.getOutputs())
        .extracting(output -> output.fields().get("n"))
        .containsExactly(4L, 1L);
    assertRetired();
  }

  @ParameterizedTest
  @ValueSource(strings = {"relay", "sort"})
  void holdsRecordsBeforeAnotherStreamThroughARenameOfTheIngestor(String kind) {
    createSort(SORT);
    applyChange(
        kind.equals("relay")
            ? createKeyedRelay("sort")
            : createJunction("spread", "'sort'", SORT.replace("60s", "1s")),
        createJunction("count", "'spread'", COUNTER),
        createEmitter("out", "count"));
    cluster.appendTimes("p.a", 0, 2);
    applyChange(createIngestorRename());
    cluster.appendTimes("p.renamed", 1, 3);

    checkCounts();
  }

  @Test
  void acceptsAnEditOfPartitionsBeforeASortAndASession() {
    createSortBeforeSession();

    expectNeedlessRefusal("last8-4", createNode("p.a", "data-1", INGESTOR + ", 'partitions': 3"));
  }

  @Test
  void acceptsAnOptionalFieldBeforeTwoSorts() {
    createSort(SORT);
    applyChange(createJunction("second", "'sort'", SORT), createEmitter("out", "second"));
    cluster.appendTimes("p.a", 5);

    expectNeedlessRefusal(
        "last8-4",
        createNode(
            "p.a", "data-1", INGESTOR.replace("'schema': {", "'schema': {'note': 'string?', ")));
  }

  private void expectNeedlessRefusal(String bugId, Operation... operations) {
    ChangeView.Refusal refusal = submitChange(operations);

    assertThat(refusal == null || refusal.detail().contains("allowReorder=true")).isTrue();
    expectFailure(bugId, () -> assertThat(refusal).isNull());
  }

  @Test
  void acceptsTheRemovalOfAKeyedRelayBehindASort() {
    createSort(SORT);
    applyChange(
        createKeyedRelay("sort"), createEmitter("spreadOut", "spread"), Operation.delete("p.out"));
    cluster.appendTimes("p.a", 5);

    expectNeedlessRefusal(
        "edits5-4", Operation.delete("p.spread"), createEmitter("spreadOut", "sort"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainsAnObservedSortBeforeASplitOnlyWithAllowReorder(boolean allowsReorder) {
    createSort(SORT);
    applyChange(createJunction("totals", "'sort'", WINDOW));
    cluster.appendTimes("p.a", 5);
    Operation edit = createJunction("sort", "'a'", FILTER + ", " + SORT);
    if (allowsReorder) {
      cluster.applyChange(List.of(edit));
    } else {
      applyChange(edit);
    }
    cluster.simulation.runFor(Duration.ofSeconds(2));

    assertThat(listSeconds()).hasSize(allowsReorder ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sort", "spread"})
  void releasesHeldRecordsWhileTheSinkThatAwaitsThemFillsTheIngestor(String oldInput) {
    applyChange(
        createNode("p.a", "data-1", INGESTOR + ", 'partitions': 1, 'maxBacklog': '64KiB'"),
        createJunction("sort", "'a'", SORT),
        createKeyedRelay("sort"),
        createEmitter("out", oldInput));
    cluster.appendTimes("p.a", 5);
    applyChange(createEmitter("out", "a"));
    cluster.appendRecords("p.a", List.of("x".repeat(128 << 10)));

    assertThat(awaitSeconds()).hasSize(2).startsWith(5L);
    assertRetired();
  }

  @Test
  void acceptsTheSplitWindowsBehindAPausedInputOfAKeyedRelay() {
    String window = WINDOW.replace("'60s'", "'1s', 'idleTimeout': '1h'");
    applyChange(
        createNode("p.a", "data-1", INGESTOR),
        createNode("p.b", "data-1", INGESTOR),
        createJunction("east", "'a'", ""),
        createJunction("west", "'b'", ""),
        createKeyedRelay("east', 'west"),
        createJunction("totals", "'spread'", window),
        createJunction("sort", "'totals'", SORT.replace("}}", ", 'maxClockSkew': '5s'}}")),
        createEmitter("out", "sort"));
    cluster.setPaused("p.west", true);
    cluster.simulation.runFor(Duration.ofSeconds(30));
    long seconds = 1_800_000_030;
    cluster.appendTimes("p.a", seconds);
    applyChange(createJunction("east", "'a'", FILTER));
    cluster.setPaused("p.west", false);

    assertThat(awaitSeconds()).containsExactly(seconds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sortsRecordsForASinkThatJoinsAtOrAfterADrain(boolean isOneChange) {
    applyChange(
        createNode("p.a", "data-1", INGESTOR),
        createJunction("sort", "'a'", SORT),
        createJunction("totals", "'sort'", WINDOW));
    cluster.appendTimes("p.a", 1, 5);
    Operation drain = createJunction("totals", "'sort'", WINDOW + ", " + COUNTER);
    if (!isOneChange) {
      applyChange(drain);
    }
    applyChange(drain, createEmitter("out", "sort"));
    cluster.appendTimes("p.a", 4, 3, 6);

    assertThat(awaitSeconds()).containsExactly(3L, 4L, 6L);
  }

  @ParameterizedTest
  @CsvSource({"sort, false", "sort, true", "session, false", "session, true"})
  void passesAnOlderRecordBeforeTheDrainedOnesTimeOutInALaterStep(String type, boolean failsOver) {
    createSortBeforeCoveringStep(type);
    applyChange(createJunction("sort", "'a'", FILTER + ", " + SHORT_SORT));
    if (failsOver) {
      killPrimary("p.sort");
    }
    cluster.simulation.runFor(Duration.ofSeconds(25));
    cluster.appendTimes("p.a", 3);
    cluster.simulation.runFor(Duration.ofMinutes(5));

    if (type.equals("sort")) {
      assertThat(listSeconds()).containsExactly(3L, 5L);
    } else {
      assertThat(listCounts()).containsExactly(2L);
    }
  }

  @Test
  void refusesANewSinkOfASortThatIsDrainedIntoALaterStep() {
    createSortBeforeCoveringStep("sort");
    Operation edit = createJunction("second", "'sort'", FILTER + ", " + SHORT_SORT);

    assertThat(submitChange(edit, SequencedCluster.createEmitter("p.new", "data-2", "sort", 2)))
        .isNotNull();
    applyChange(edit);
  }

  @Test
  void refusesANewSinkForMaxHoldTimeAfterADrainIntoALaterStep() {
    createSortBeforeCoveringStep("sort");
    applyChange(createJunction("second", "'sort'", FILTER + ", " + SHORT_SORT));
    Operation newSink = SequencedCluster.createEmitter("p.new", "data-2", "sort", 2);

    assertThat(submitChange(newSink))
        .isNotNull()
        .extracting(ChangeView.Refusal::detail)
        .asString()
        .contains("An earlier change has drained the sort in p.sort", "the sink of p.new");
    applyChange(SequencedCluster.createEmitter("p.behind", "data-2", "second", 3));
    cluster.appendTimes("p.a", 4, 3);
    cluster.simulation.runFor(Duration.ofSeconds(55));
    cluster.appendTimes("p.a", 7);
    applyChange(newSink);
    cluster.appendTimes("p.a", 9, 8);
    cluster.simulation.runFor(Duration.ofMinutes(5));

    assertThat(listSeconds(1)).containsExactly(3L, 4L, 5L, 7L, 8L, 9L);
    assertThat(listSeconds(2)).containsExactly(8L, 9L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"remove", "disconnect"})
  void sortsOlderRecordsAfterADrainThatEndsTheLaterSort(String edit) {
    createSortBeforeCoveringStep("sort");
    cluster.applyChange(
        edit.equals("remove")
            ? List.of(createJunction("second", "'sort'", FILTER))
            : List.of(
                createNode("p.b", "data-1", INGESTOR),
                createJunction("second", "'b'", SHORT_SORT),
                createEmitter("out", "sort")));
    cluster.appendTimes("p.a", 4, 3);
    cluster.simulation.runFor(Duration.ofMinutes(5));

    assertThat(listSeconds()).containsExactly(5L, 3L, 4L);
  }

  private void createSortBeforeCoveringStep(String type) {
    String session =
        "{'window': {'time': 'time', 'gap': '30s', 'lateness': '60s', 'idleTimeout': '60s', 'aggregates': {'n': {'sum': '1'}}}}";
    applyChange(
        createNode("p.a", "data-1", INGESTOR),
        createJunction("sort", "'a'", SHORT_SORT),
        createJunction("second", "'sort'", type.equals("sort") ? SHORT_SORT : session),
        createEmitter("out", "second"));
    cluster.appendTimes("p.a", 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"disconnect", "delete", "recreate"})
  void refusesADrainUntilTheRecordsOfAFormerIngestorHaveLeft(String edit) {
    createSort(SORT);
    Operation sortOfBoth = createJunction("sort", "'a', 'next'", SORT);
    applyChange(createNode("p.next", "data-1", INGESTOR), sortOfBoth);
    cluster.appendTimes("p.a", 5);
    Operation sortOfNext = createJunction("sort", "'next'", SORT);
    if (edit.equals("disconnect")) {
      applyChange(sortOfNext);
    } else {
      applyChange(sortOfNext, Operation.delete("p.a"));
    }
    if (edit.equals("recreate")) {
      applyChange(createNode("p.a", "data-1", INGESTOR), sortOfBoth);
    }
    Operation[] drain = {
      Operation.delete("p.sort"),
      createJunction("resorted", "'next'", SORT),
      createEmitter("out", "resorted"),
      new Operation.AllowStateReset()
    };

    assertThat(submitChange(drain))
        .isNotNull()
        .extracting(ChangeView.Refusal::detail)
        .asString()
        .contains("drains the sort in p.sort");
    assertThat(awaitSeconds()).containsExactly(5L);
    applyChange(drain);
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
    cluster.appendTimes("p.a", 5);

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
    cluster.appendTimes("p.border", 3);
    cluster.appendTimes("p.b", 100);

    assertThat(awaitSeconds()).containsExactly(500L, 3L, 5L, 100L);
  }

  @Test
  void passesTheRecordsOfAnUnmovedIngestorWhileTheSinkWaitsForAnotherSort() {
    createTwoSorts();
    cluster.appendTimes("p.border", 500);
    cluster.appendTimes("p.b", 5);
    moveBorderToSouth();
    cluster.appendTimes("p.b", 3, 100);
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(listSeconds()).containsExactly(3L, 5L);
    assertThat(awaitSeconds()).containsExactlyInAnyOrder(3L, 5L, 100L, 500L);
  }

  @Test
  void awaitsNoLaterRecordsOfAnotherSortAfterAChangeThatMovesNoKey() {
    createTwoSorts();
    cluster.appendTimes("p.a", 500);
    moveBorderToSouth();
    cluster.appendTimes("p.a", 550);
    cluster.appendTimes("p.border", 5);
    applyChange(createJunction("both", "'north', 'south'", FILTER));
    cluster.appendTimes("p.border", 3, 100);
    cluster.appendTimes("p.a", 570);
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(listSeconds()).containsExactly(500L, 3L, 5L);
  }

  @Test
  void refusesToReturnAnIngestorToItsFormerSort() {
    createTwoSorts();
    cluster.appendTimes("p.a", 500);
    moveBorderToSouth();
    Operation[] revert = {
      createJunction("north", "'a', 'border'", SORT), createJunction("south", "'b'", SORT)
    };

    assertThat(submitChange(revert).detail()).contains("allowReorder=true");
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

  private void createSortBeforeSession() {
    String session =
        "{'window': {'time': 'time', 'gap': '30s', 'idleTimeout': '30s', 'aggregates': {'n': {'sum': '1'}}}}";
    applyChange(
        createNode("p.a", "data-1", INGESTOR),
        createJunction("sort", "'a'", SORT),
        createJunction("totals", "'sort'", session),
        createEmitter("out", "totals"));
    cluster.appendTimes("p.a", 0, 20);
  }

  private static Operation[] createIngestorRename() {
    return new Operation[] {
      Operation.delete("p.a"),
      createNode("p.renamed", "data-1", INGESTOR + ", 'renamedFrom': 'a'"),
      createJunction("sort", "'renamed'", SORT)
    };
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
    cluster.applyChange(List.of(createBorderMove()));
  }

  private static Operation[] createBorderMove() {
    return new Operation[] {
      createJunction("north", "'a'", SORT), createJunction("south", "'b', 'border'", SORT)
    };
  }

  private static Operation createKeyedRelay(String input) {
    return createKeyedRelay("spread", input);
  }

  private static Operation createKeyedRelay(String name, String input) {
    return createNode(
        "p." + name,
        "data-8",
        "'kind': 'relay', 'key': 'key', 'partitions': 3, 'inputs': ['%s']".formatted(input));
  }

  private void killPrimary(String nodeId) {
    cluster.simulation.getServer(cluster.getNode(nodeId).instances().getFirst().primary()).kill();
  }

  private void assertRetired() {
    List<ChangeView> changes =
        cluster.members.await(member -> member.control().getHistory(Long.MAX_VALUE, 10));
    assertThat(changes).allMatch(change -> change.state() == ChangeView.State.RETIRED);
  }

  /** Sends 0 and 2 before the change and 1 and 3 after it. */
  private void checkCountsAcross(Operation... change) {
    cluster.appendTimes("p.a", 0, 2);
    applyChange(change);
    cluster.appendTimes("p.a", 1, 3);

    checkCounts();
  }

  private void checkCounts() {
    assertThat(awaitSeconds()).containsExactly(0L, 1L, 2L, 3L);
    assertRetired();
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
    return submitChange(createRequest(false, operations));
  }

  private ChangeRequest createRequest(boolean isDryRun, Operation... operations) {
    return new ChangeRequest(
        "ordered" + requestCount++,
        "operator",
        "",
        null,
        List.of(),
        null,
        isDryRun,
        List.of(operations),
        List.of(),
        true,
        false);
  }

  private ChangeView.Refusal submitChange(ChangeRequest request) {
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
    return listSeconds(cluster.getOutputs().stream());
  }

  private List<Long> listSeconds(int destination) {
    return listSeconds(
        cluster.getOutputs().stream().filter(output -> output.destination() == destination));
  }

  private static List<Long> listSeconds(Stream<RunHistory.Output> outputs) {
    return outputs
        .map(output -> (Long) Objects.requireNonNull(output.fields().get("time")))
        .map(TimeUnit.NANOSECONDS::toSeconds)
        .toList();
  }

  private List<Object> listCounts() {
    return cluster.getOutputs().stream().<Object>map(output -> output.fields().get("n")).toList();
  }
}
