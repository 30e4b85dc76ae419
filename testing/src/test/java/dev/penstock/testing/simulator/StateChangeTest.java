package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What changes do to the state of {@code p.junction}, which reads {@code p.a} and {@code p.b}. */
final class StateChangeTest {
  private static final Operation KEEP = new Operation.KeepWindows();
  private static final String COUNTER =
      "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, {'set': {'n': 'state.n'}}";
  private static final String OTHER = "{'state': {'other': {'initial': 0, 'update': 1}}}";
  private static final String WINDOW =
      "{'window': {'time': 'time', 'size': '1s', 'idleTimeout': '60s'}}";
  private static final String SORT = "{'sort': {'time': 'time', 'lateness': '60s'}}";

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsARemovedVariableEmptyWhenItReturns(boolean hasLaggingInput) {
    startGraph(OTHER + ", " + COUNTER);
    cluster.appendRecords("p.a", List.of("a"));
    cluster.appendRecords("p.b", List.of("b"));
    if (hasLaggingInput) {
      stallInputB();
    }
    cluster.appendRecords("p.b", List.of("b"));

    cluster.applyChange(List.of(createJunction(OTHER), new Operation.AllowStateReset()));
    cluster.applyChange(List.of(createJunction(OTHER + ", " + COUNTER)));
    cluster.appendRecords("p.a", List.of("a"));
    cluster.appendRecords("p.b", List.of("b"));
    finishOutputs();

    assertThat(getOutputs("a")).extracting(fields -> fields.get("n")).containsExactly(1L, 1L);
    assertThat(getOutputs("b")).extracting(fields -> fields.get("n")).containsExactly(1L, 2L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hidesTheStateOfALaterRevisionFromALaggingInput(boolean failsOver) {
    startGraph(COUNTER);
    stallInputB();
    cluster.appendRecords("p.b", List.of("both"));
    cluster.applyChange(List.of(createJunction(COUNTER.replace("+ 1", "+ 1000"))));
    if (failsOver) {
      cluster.simulation.getServer("data-3").kill();
    }
    cluster.appendRecords("p.a", List.of("both"));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    finishOutputs();

    assertThat(getOutputs("both")).extracting(fields -> fields.get("n")).containsOnly(1L, 1001L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mixesNoRevisionsInAWindowWhoseInputsChangeDuringALag(boolean removesInput) {
    String junction = "'kind': 'junction', 'inputs': ['convert'], 'steps': [" + WINDOW + "]";
    startGraph(WINDOW);
    cluster.applyChange(
        List.of(
            createConversion(removesInput ? "'a', 'clean'" : "'clean'", 1),
            createNode("p.clean", "data-2", "'kind': 'junction', 'inputs': ['b'], 'steps': []"),
            createNode("p.junction", "data-3", junction)));
    cluster.setPaused("p.clean", true);
    cluster.appendRecords("p.b", List.of("both"));
    if (removesInput) {
      cluster.applyChange(List.of(createConversion("'a'", 1)));
    }
    cluster.applyChange(List.of(createConversion(removesInput ? "'a'" : "'a', 'clean'", 1000)));
    cluster.appendRecords("p.a", List.of("both"));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.setPaused("p.clean", false);
    finishOutputs();

    assertThat(getOutputs("both"))
        .extracting(fields -> fields.get("factor"), fields -> fields.get("recordCount"))
        .containsExactlyInAnyOrder(tuple(1L, 1L), tuple(1000L, 1L));
  }

  @Test
  void splitsTheWindowsThatASinkLeaves() {
    startGraph(WINDOW);
    cluster.applyChange(List.of(createSecondEmitter()));
    cluster.appendRecords("p.a", List.of("a"));

    cluster.applyChange(List.of(Operation.delete("p.out")));
    cluster.appendRecords("p.a", List.of("a", "a"));
    finishOutputs();

    assertThat(cluster.getOutputs())
        .extracting(output -> output.destination() + ":" + output.fields().get("recordCount"))
        .containsExactlyInAnyOrder("1:1", "2:1", "2:2");
  }

  @ParameterizedTest
  @ValueSource(strings = {WINDOW, "{'sort': {'time': 'time', 'lateness': '60s'}}"})
  void deliversHeldRecordsToTheSinkOfTheirRevision(String step) {
    startGraph(step);
    cluster.appendRecords("p.a", List.of("a"));

    cluster.applyChange(List.of(Operation.delete("p.out"), createSecondEmitter()));
    finishOutputs();

    assertThat(getOutputs("a")).hasSize(1);
    assertThat(cluster.getOutputs().getFirst().destination()).isOne();
  }

  @Test
  void keepsTheOrderOfASortForItsLaterStateWhenTheSinkIsReplaced() {
    startGraph("{'sort': {'time': 'time', 'lateness': '60s'}}, " + COUNTER);
    cluster.appendTimes("p.a", 1, 5);

    cluster.applyChange(List.of(Operation.delete("p.out"), createSecondEmitter()));
    cluster.appendTimes("p.a", 2);
    finishOutputs();

    assertThat(cluster.getOutputs())
        .extracting(
            RunHistory.Output::destination,
            StateChangeTest::getSecond,
            output -> output.fields().get("n"))
        .containsExactlyInAnyOrder(tuple(1, 1L, 1L), tuple(2, 2L, 2L), tuple(1, 5L, 3L));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void deliversHeldRecordsThroughLaterStateToTheLastSink(boolean isSeparate, boolean deletesState) {
    startGraph(isSeparate ? SORT : SORT + ", " + COUNTER);
    String input = isSeparate ? "count" : "junction";
    if (isSeparate) {
      cluster.applyChange(List.of(createCounter("'junction'"), createEmitter(input)));
    }
    cluster.appendTimes("p.a", 5, 1);

    cluster.applyChange(
        deletesState
            ? List.of(Operation.delete("p.out"), Operation.delete("p.count"), createSecondEmitter())
            : List.of(Operation.delete("p.out")));
    assertThat(cluster.getOutputs()).isEmpty();
    if (!deletesState) {
      cluster.applyChange(List.of(createEmitter(input)));
    }
    cluster.appendTimes("p.a", 2, 6);
    // Each of these releases one record, which fixes the order across sinks.
    for (long seconds : List.of(62L, 63L, 66L, 67L)) {
      cluster.appendTimes("p.a", seconds);
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(cluster.getOutputs())
        .extracting(output ->
            output.destination() + ":" + getSecond(output) + " " + output.fields().get("n"))
        .containsExactlyElementsOf(
            deletesState
                ? List.of("1:1 1", "2:2 null", "1:5 2", "2:6 null")
                : List.of("1:1 1", "1:2 2", "1:5 3", "1:6 4"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheOrderOfAKeyThatIsRoutedAroundKeptWindows(boolean mergesInState) {
    String router =
        "'kind': 'junction', 'inputs': ['a'], 'routes': [{'name': 'held', 'when': 'size(key) > %d'}]";
    startGraph(SORT);
    cluster.applyChange(
        List.of(
            createNode("p.router", "data-3", router.replace("%d", "0")),
            createNode(
                "p.junction",
                "data-3",
                "'kind': 'junction', 'inputs': ['router:held'], 'steps': [" + SORT + "]"),
            createCounter("'junction', 'router:default'"),
            createEmitter(mergesInState ? "count" : "junction', 'router:default")));
    cluster.appendTimes("p.a", 1, 2);

    cluster.applyChange(List.of(createNode("p.router", "data-3", router.replace("%d", "1")), KEEP));
    cluster.appendTimes("p.a", 3, 4);
    finishOutputs();

    assertThat(cluster.getOutputs())
        .extracting(StateChangeTest::getSecond)
        .containsExactly(1L, 2L, 3L, 4L);
  }

  @ParameterizedTest
  @CsvSource({"junction, a, false", "a, junction, false", "junction, a, true"})
  void deliversEachRecordOnceToASinkThatIsRewiredAroundASharedSort(
      String oldInput, String newInput, boolean keepsWindows) {
    startGraph(SORT);
    cluster.applyChange(List.of(createEmitter(oldInput), createSecondEmitter()));
    cluster.appendTimes("p.a", 1, 2);

    cluster.applyChange(
        keepsWindows ? List.of(createEmitter(newInput), KEEP) : List.of(createEmitter(newInput)));
    cluster.appendTimes("p.a", 3, 4, 0);
    finishOutputs();

    assertThat(listSeconds(1))
        .isEqualTo(
            newInput.equals("a") ? List.of(1L, 2L, 3L, 4L, 0L) : List.of(1L, 2L, 0L, 3L, 4L));
    assertThat(listSeconds(2)).containsExactly(0L, 1L, 2L, 3L, 4L);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true"})
  void deliversEachRecordOnceWhenAKeyMovesBetweenFiltersBehindAndAroundASort(
      boolean wasSorted, boolean usesTwoChanges) {
    startFilteredPaths(SORT, wasSorted);

    Operation direct = createFilter("p.direct", "a", wasSorted);
    if (usesTwoChanges) {
      cluster.applyChange(List.of(direct));
    }
    cluster.applyChange(List.of(direct, createFilter("p.sorted", "junction", !wasSorted)));

    assertEachRecordArrivesOnce(/* allowsReorder= */ wasSorted && usesTwoChanges);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void deliversHeldRecordsWhenTwoChangesMoveAKeyAroundAFilteredSort(
      boolean wasSorted, boolean editsDirectPathFirst) {
    startFilteredPaths("{'filter': 'size(key) < 9'}, " + SORT, wasSorted);

    List<Operation> edits =
        List.of(
            createFilter("p.direct", "a", wasSorted),
            createFilter("p.sorted", "junction", !wasSorted));
    for (Operation edit : editsDirectPathFirst ? edits : edits.reversed()) {
      cluster.applyChange(List.of(edit));
    }

    assertEachRecordArrivesOnce(/* allowsReorder= */ wasSorted && editsDirectPathFirst);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsNoHeldRecordAfterAnEarlierChangeRemovedThePathAroundASort(boolean deletesEmitter) {
    startFilteredPaths(SORT, false);
    cluster.applyChange(List.of(createSecondEmitter()));

    cluster.applyChange(
        List.of(
            Operation.delete("p.direct"),
            deletesEmitter ? Operation.delete("p.out") : createEmitter("sorted")));
    assertThat(listSeconds(2)).isEmpty();
    cluster.applyChange(
        List.of(createFilter("p.sorted", "junction", true), createEmitter("sorted")));

    assertEachRecordArrivesOnce(/* allowsReorder= */ false);
    assertThat(listSeconds(2)).containsExactly(3L, 4L);
  }

  @Test
  void sortsAnOlderRecordAfterAnEditOfAFilterBehindASort() {
    startGraph(SORT);
    cluster.applyChange(
        List.of(
            createFilter("p.sorted", "junction", true),
            createEmitter("sorted"),
            createSecondEmitter()));
    cluster.appendTimes("p.a", 1, 5);

    cluster.applyChange(List.of(createStep("p.sorted", "junction", "{'filter': 'size(key) < 9'}")));
    cluster.appendTimes("p.a", 2);
    finishOutputs();

    assertThat(List.of(listSeconds(1), listSeconds(2))).containsOnly(List.of(1L, 2L, 5L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"size(key) != 1", "size(key) > 2"})
  void sortsAnOlderRecordAfterAnEditBehindASortWhoseInputTheOtherPathDrops(String directFilter) {
    startGraph("{'filter': 'size(key) == 1'}, " + SORT);
    cluster.applyChange(
        List.of(
            createFilter("p.sorted", "junction", true),
            createStep("p.direct", "a", "{'filter': '" + directFilter + "'}"),
            createEmitter("sorted', 'direct")));
    cluster.appendTimes("p.a", 1, 5);

    cluster.applyChange(List.of(createStep("p.sorted", "junction", "{'filter': 'size(key) < 9'}")));
    cluster.appendTimes("p.a", 2, 6);
    finishOutputs();

    assertThat(listSeconds(1)).containsExactly(1L, 2L, 5L, 6L);
  }

  @ParameterizedTest
  @CsvSource({"junction, a, false", "junction, a, true", "a, junction, true"})
  void deliversEachRecordOnceToARedirectedEmitterThatIsRewiredAroundASort(
      String oldInput, String newInput, boolean hasSibling) {
    startGraph(SORT);
    if (hasSibling) {
      cluster.applyChange(List.of(createEmitter(oldInput), createSecondEmitter()));
    }
    cluster.appendTimes("p.a", 1, 2);

    String moved = "'kind': 'emitter', 'inputs': ['" + newInput + "'], 'sink': {'destination': 3}";
    cluster.applyChange(
        List.of(createNode("p.out", "data-2", moved), new Operation.RedirectBacklog()));
    cluster.appendTimes("p.a", 3, 4);
    finishOutputs();

    // A redirect can repeat a delivered record under the same id.
    assertThat(
            cluster.getOutputs().stream()
                .filter(output -> output.destination() != 2)
                .map(output -> Map.entry(output.id(), getSecond(output)))
                .distinct())
        .extracting(Map.Entry::getValue)
        .containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void deliversHeldRecordsWhenALaterChangeAddsThePathAroundASort() {
    startGraph(SORT);
    cluster.applyChange(
        List.of(createFilter("p.sorted", "junction", true), createEmitter("sorted")));
    cluster.appendTimes("p.a", 1, 2);

    cluster.applyChange(List.of(createFilter("p.sorted", "junction", false)));
    cluster.applyChange(
        List.of(createFilter("p.direct", "a", true), createEmitter("sorted', 'direct")));
    cluster.appendTimes("p.a", 3, 4);
    finishOutputs();

    assertThat(listSeconds(1)).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void needsAllowReorderWhenALaterChangeAddsThePathAroundAKeptSort() {
    startGraph(SORT);
    cluster.applyChange(
        List.of(
            createStep("p.classify", "a", "{'set': {'isLarge': 'size(key) == 1'}}"),
            createStep("p.junction", "classify", SORT),
            createStep("p.sorted", "junction", "{'filter': 'isLarge'}"),
            createEmitter("sorted")));
    cluster.appendTimes("p.a", 1, 2);

    cluster.applyChange(
        List.of(
            createStep("p.classify", "a", "{'set': {'isLarge': 'size(key) > 1'}}"),
            new Operation.KeepWindows()));
    List<Operation> bypass =
        List.of(
            createStep("p.direct", "classify", "{'filter': '!isLarge'}"),
            createEmitter("sorted', 'direct"));
    ChangeRequest orderedRequest =
        new ChangeRequest(
            "ordered",
            "operator",
            "",
            null,
            List.of(),
            null,
            false,
            bypass,
            List.of(),
            true,
            false);
    assertThat(
            cluster
                .members
                .await(member -> member.control().submitChange(orderedRequest))
                .refusal()
                .detail())
        .contains("both through and around", "allowReorder");
    cluster.applyChange(bypass);
    cluster.appendTimes("p.a", 3, 4);
    finishOutputs();

    assertThat(listSeconds(1)).containsExactly(1L, 2L, 3L, 4L);
  }

  @ParameterizedTest
  @CsvSource({"isSorted, !isSorted", "!isSorted, isSorted"})
  void deliversHeldRecordsWhenAFilterAfterTheMergeSelectsThePathAroundASort(
      String oldFilter, String newFilter) {
    startGraph(SORT);
    cluster.applyChange(
        List.of(
            createStep("p.sorted", "junction", "{'set': {'isSorted': 'true'}}"),
            createStep("p.direct", "a", "{'set': {'isSorted': 'false'}}"),
            createStep("p.merged", "sorted', 'direct", "{'filter': '" + oldFilter + "'}"),
            createEmitter("merged")));
    cluster.appendTimes("p.a", 1, 2);

    cluster.applyChange(
        List.of(createStep("p.merged", "sorted', 'direct", "{'filter': '" + newFilter + "'}")));

    assertEachRecordArrivesOnce(/* allowsReorder= */ false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", {'explode': {'values': '[0, 1]', 'as': 'copy'}}"})
  void keepsTheOrderOfWindowsThatCopiesOfOneRecordClose(String explode) {
    String copy = explode.isEmpty() ? "0" : "copy";
    String branch =
        "'kind': 'junction', 'inputs': ['a'], 'steps': [{'filter': true}"
            + explode
            + ", {'set': {'time': 'timestamp(int(time) + "
            + copy
            + " + OFFSET)'}}]";
    startGraph(WINDOW);
    cluster.applyChange(
        List.of(
            createNode("p.early", "data-3", branch.replace("OFFSET", "0")),
            createNode("p.later", "data-3", branch.replace("OFFSET", "2")),
            createNode(
                "p.junction",
                "data-3",
                "'kind': 'junction', 'inputs': ['early', 'later'], 'steps': ["
                    + WINDOW
                    + "], 'routes': [{'name': 'low', 'when': 'int(time) % 4 == 0'}]"),
            createEmitter("junction:low', 'junction:default")));

    cluster.appendTimes("p.a", 0, 4, 8);
    finishOutputs();

    assertThat(listSeconds(1)).hasSize(explode.isEmpty() ? 6 : 12).isSorted();
    assertThat(cluster.getOutputs()).extracting(RunHistory.Output::id).doesNotHaveDuplicates();
  }

  @Test
  void losesNoSortedRecordWhenStateIsDisconnectedAndReconnected() {
    startGraph(SORT);
    cluster.applyChange(List.of(createCounter("'junction', 'b'"), createEmitter("count")));
    cluster.appendTimes("p.a", 1, 5);

    cluster.applyChange(List.of(createCounter("'b'")));
    cluster.applyChange(List.of(createCounter("'junction', 'b'")));
    cluster.appendTimes("p.a", 2, 6);
    finishOutputs();

    assertThat(listSeconds(1)).containsExactly(1L, 5L, 2L, 6L);
    assertThat(getJunctionStatus().tasks())
        .filteredOn(task -> task.nodeId().equals("p.junction"))
        .extracting(Inspector.TaskStatus::reorderedCount)
        .containsExactly(1L);
  }

  @Test
  void deliversASortedRecordUnderItsOwnRevision() {
    startGraph("{'sort': {'time': 'time', 'lateness': '60s'}}");
    cluster.appendRecords("p.a", List.of("a"));

    cluster.applyChange(
        List.of(
            createNode(
                "p.out",
                "data-2",
                "'kind': 'emitter', 'inputs': ['convert'], 'sink': {'destination': 1}"),
            createConversion("'junction'", 2)));
    finishOutputs();

    assertThat(getOutputs("a")).hasSize(1);
    assertThat(getOutputs("a").getFirst()).doesNotContainKey("factor");
  }

  @Test
  void revivesNoExpiredEntryWhenTheExpiryIsRaised() {
    String step = "{'deduplicate': {'fields': ['key'], 'within': '%s'}}";
    startGraph(step.replace("%s", "5s"));
    cluster.appendRecords("p.a", List.of("expired"));
    cluster.simulation.runFor(Duration.ofSeconds(6));
    cluster.appendRecords("p.a", List.of("live"));

    cluster.applyChange(List.of(createJunction(step.replace("%s", "1h"))));
    cluster.simulation.runFor(Duration.ofSeconds(6));
    cluster.appendRecords("p.a", List.of("expired", "live"));
    finishOutputs();

    assertThat(getOutputs("expired")).hasSize(2);
    assertThat(getOutputs("live")).hasSize(1);
  }

  @Test
  void keepsWindowsOpenAcrossEditsOfOtherStepsAndAFailover() {
    startGraph(WINDOW);
    cluster.appendRecords("p.a", List.of("a", "both"));
    cluster.appendRecords("p.b", List.of("both"));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(countOpenWindows()).isEqualTo(2);

    String note = "{'set': {'note': 'size(key) > 0 ? key : null'}}, ";
    cluster.applyChange(List.of(createJunction(note + WINDOW + ", {'set': {'v': 2}}"), KEEP));
    cluster.simulation.getServer("data-3").kill();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.appendRecords("p.a", List.of("a", "both", "new"));
    cluster.appendRecords("p.b", List.of("both"));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    assertThat(cluster.getOutputs()).isEmpty();
    finishOutputs();

    assertThat(cluster.getOutputs())
        .extracting(RunHistory.Output::fields)
        .extracting(
            f -> f.get("key"), f -> f.get("recordCount"), f -> f.get("note"), f -> f.get("v"))
        .containsExactlyInAnyOrder(
            tuple("a", 2L, null, 2L), tuple("both", 4L, null, 2L), tuple("new", 1L, "new", 2L));
    assertThat(countOpenWindows()).isZero();
  }

  @Test
  void keepsTheWindowsOfAReplacedIngestor() {
    startGraph(WINDOW);
    cluster.appendRecords("p.a", List.of("a"));
    cluster.appendRecords("p.b", List.of("b"));

    cluster.applyChange(
        List.of(
            Operation.delete("p.a"),
            createNode("p.a", "data-1", ScriptedCluster.INGESTOR),
            createJunction(WINDOW + ", {'set': {'v': 2}}"),
            KEEP));

    assertThat(cluster.getOutputs()).isEmpty();
    cluster.appendRecords("p.b", List.of("b"));
    finishOutputs();

    assertThat(getOutputs("a")).extracting(fields -> fields.get("recordCount")).containsExactly(1L);
    assertThat(getOutputs("b")).extracting(fields -> fields.get("recordCount")).containsExactly(2L);
  }

  private void startGraph(String steps) {
    cluster.applyChange(
        List.of(
            createNode("p.a", "data-1", ScriptedCluster.INGESTOR),
            createNode("p.b", "data-2", ScriptedCluster.INGESTOR),
            createJunction(steps),
            createEmitter("junction")));
  }

  /** Sends the seconds 1 and 2 to a sink with filters behind and around {@code p.junction}. */
  private void startFilteredPaths(String steps, boolean isSorted) {
    startGraph(steps);
    cluster.applyChange(
        List.of(
            createFilter("p.sorted", "junction", isSorted),
            createFilter("p.direct", "a", !isSorted),
            createEmitter("sorted', 'direct")));
    cluster.appendTimes("p.a", 1, 2);
  }

  /**
   * Sends the seconds 3 and 4, which must follow 1 and 2 at the first sink.
   *
   * @param allowsReorder whether a revision has sent a held key both through and around the sort
   */
  private void assertEachRecordArrivesOnce(boolean allowsReorder) {
    cluster.appendTimes("p.a", 3, 4);
    finishOutputs();
    if (allowsReorder) {
      assertThat(listSeconds(1)).isIn(List.of(1L, 2L, 3L, 4L), List.of(3L, 4L, 1L, 2L));
    } else {
      assertThat(listSeconds(1)).containsExactly(1L, 2L, 3L, 4L);
    }
  }

  private static Operation createFilter(String nodeId, String input, boolean passesRecords) {
    return createStep(
        nodeId, input, "{'filter': 'size(key) %s 1'}".formatted(passesRecords ? "==" : "!="));
  }

  private static Operation createStep(String nodeId, String input, String step) {
    return createNode(
        nodeId,
        "data-3",
        "'kind': 'junction', 'inputs': ['%s'], 'steps': [%s]".formatted(input, step));
  }

  private static Operation createJunction(String steps) {
    return createNode(
        "p.junction",
        "data-3",
        "'kind': 'junction', 'maxBacklog': '64KiB', 'inputs': ['a', 'b'], 'steps': ["
            + steps
            + "]");
  }

  private static Operation createCounter(String inputs) {
    return createNode(
        "p.count",
        "data-3",
        "'kind': 'junction', 'inputs': [" + inputs + "], 'steps': [" + COUNTER + "]");
  }

  private static Operation createEmitter(String input) {
    return createNode(
        "p.out",
        "data-2",
        "'kind': 'emitter', 'inputs': ['" + input + "'], 'sink': {'destination': 1}");
  }

  private List<Long> listSeconds(int destination) {
    return cluster.getOutputs().stream()
        .filter(output -> output.destination() == destination)
        .map(StateChangeTest::getSecond)
        .toList();
  }

  private static long getSecond(RunHistory.Output output) {
    return TimeUnit.NANOSECONDS.toSeconds(
        (Long) Objects.requireNonNull(output.fields().get("time")));
  }

  private static Operation createSecondEmitter() {
    return createNode(
        "p.second",
        "data-2",
        "'kind': 'emitter', 'inputs': ['junction'], 'sink': {'destination': 2}");
  }

  private static Operation createConversion(String inputs, int factor) {
    return createNode(
        "p.convert",
        "data-3",
        "'kind': 'junction', 'inputs': [%s], 'steps': [{'set': {'factor': %d}}]"
            .formatted(inputs, factor));
  }

  /** Fills the junction's backlog for {@code p.b} only. */
  private void stallInputB() {
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.members.stalledDestinations.add(1);
    cluster.appendRecords(
        "p.b", IntStream.range(0, 20_000).mapToObj(index -> "bulk" + index).toList());
    cluster.simulation.runFor(Duration.ofSeconds(1));
  }

  private void finishOutputs() {
    cluster.members.stalledDestinations.clear();
    cluster.simulation.runFor(Duration.ofMinutes(3));
  }

  private Inspector.ServerStatus getJunctionStatus() {
    String primary = cluster.getNode("p.junction").instances().getFirst().primary();
    return cluster.members.await(member -> member.inspector().getStatus(primary, null));
  }

  private long countOpenWindows() {
    return getJunctionStatus().logs().stream()
        .flatMap(log -> log.tables().stream())
        .flatMap(table -> table.openWindowCounts().values().stream())
        .mapToLong(Long::longValue)
        .sum();
  }

  private List<Map<String, Object>> getOutputs(String key) {
    return cluster.getOutputs().stream()
        .map(RunHistory.Output::fields)
        .filter(fields -> key.equals(fields.get("key")))
        .toList();
  }
}
