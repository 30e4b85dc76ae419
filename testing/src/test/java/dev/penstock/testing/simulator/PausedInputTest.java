package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.core.data.Batch;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanSummary;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A change reaches a stateful junction while its input {@code lagging} has a backlog at the paused
 * junction {@code clean}. Its input {@code healthy} continues up to the first key of that backlog.
 */
final class PausedInputTest {
  private static final String COUNTER =
      "{'state': {'n': {'initial': 0, 'update': 'state.n + %d'}}}, {'set': {'n': 'state.n'}}";
  private static final String DEDUPLICATE =
      "{'deduplicate': {'fields': [%s], 'within': '1h'}}, {'set': {'n': %d}}";
  private static final String INPUTS = "'healthy', 'clean'";

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @ParameterizedTest
  @CsvSource({"1, false, false", "2, false, true", "1, true, true", "2, true, false"})
  void continuesOtherKeysThroughEditsOfTheState(
      int partitionCount, boolean isCleanStateful, boolean failsOver) {
    startGraph(partitionCount, isCleanStateful ? COUNTER.formatted(0) : "", COUNTER.formatted(1));
    appendKeys("p.healthy", "own");
    createBacklog();

    applyChange(createCounter(INPUTS, 10));
    appendKeys("p.healthy", "own");
    appendKeys("p.lagging", "later");
    failOver(failsOver);
    applyChange(createCounter(INPUTS, 100));
    appendKeys("p.healthy", "own", "later", "shared");

    assertThat(awaitValues("own")).containsExactly(1L, 11L, 111L);
    assertThat(awaitValues("shared")).isEmpty();
    assertThat(awaitValues("later")).isEmpty();
    cluster.setPaused("p.clean", false);
    assertThat(awaitValues("shared")).containsExactly(1L, 101L);
    assertThat(awaitValues("later")).containsExactly(10L, 110L);
  }

  @ParameterizedTest
  @CsvSource({"add, false", "add, true", "lagging, false", "lagging, true", "both, false"})
  void continuesOtherKeysThroughAnotherInstanceCount(String edit, boolean failsOver) {
    startGraph(2, "", COUNTER.formatted(1));
    appendKeys("p.healthy", "own", "idle", "shared");
    createBacklog();

    switch (edit) {
      case "add" ->
          applyChange(createIngestor("added", 1), createCounter(INPUTS + ", 'added'", 10));
      case "lagging" -> applyChange(createIngestor("lagging", 3), createCounter(INPUTS, 10));
      default ->
          applyChange(
              createIngestor("lagging", 4),
              createIngestor("healthy", 4),
              createCounter(INPUTS, 10));
    }
    appendKeys("p.healthy", "own");
    failOver(failsOver);
    appendKeys("p.healthy", "own", "new", "shared");

    assertThat(cluster.getNode("p.state").instances()).hasSize(edit.equals("both") ? 4 : 1);
    assertThat(awaitValues("own")).containsExactly(1L, 11L, 21L);
    assertThat(awaitValues("new")).containsExactly(10L);
    assertThat(awaitValues("shared")).containsExactly(1L);
    cluster.setPaused("p.clean", false);
    appendKeys("p.healthy", "own", "idle");
    assertThat(awaitValues("shared")).containsExactly(1L, 2L, 12L);
    assertThat(awaitValues("own")).containsExactly(1L, 11L, 21L, 31L);
    assertThat(awaitValues("idle")).containsExactly(1L, 11L);
  }

  @Test
  void looksUpATableThatOnlyTheBacklogCreates() {
    startGraph(2, "", COUNTER.formatted(1));
    createBacklog();

    applyChange(createIngestor("added", 1), createCounter(INPUTS + ", 'added'", 10));
    appendKeys("p.healthy", "own", "shared");

    assertThat(awaitValues("own")).containsExactly(10L);
    cluster.setPaused("p.clean", false);
    assertThat(awaitValues("shared")).containsExactly(1L, 11L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "time"})
  void passesABacklogOnlyIfADeduplicateComparesTheKey(String field) {
    String fields = "'" + field + "'";
    startGraph(1, "", DEDUPLICATE.formatted(fields, 1));
    createBacklog();

    applyChange(
        createJunction("state", INPUTS, DEDUPLICATE.formatted(fields, 2).replace("1h", "2h")));
    appendKeys("p.healthy", "own", "shared");
    List<Long> valuesDuringPause = awaitValues("own");
    cluster.setPaused("p.clean", false);

    assertThat(valuesDuringPause).hasSize(field.equals("key") ? 1 : 0);
    assertThat(awaitValues("own")).isEqualTo(valuesDuringPause);
    assertThat(awaitValues("shared")).containsExactly(1L);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void keepsStateExpiredForABacklogThatSeveralBarriersFollow(
      int partitionCount, boolean failsOver) {
    String steps =
        "{'state': {'n': {'initial': 0, 'update': 'state.n + 1', 'expireAfter': '%s'}}},"
            + " {'set': {'n': 'state.n * %d'}}";
    startGraph(partitionCount, "", steps.formatted("3s", 1));
    appendKeys("p.lagging", "shared");
    assertThat(awaitValues("shared")).containsExactly(1L);
    cluster.setPaused("p.clean", true);

    applyChange(createJunction("state", INPUTS, steps.formatted("15s", 10)));
    appendKeys("p.lagging", "shared");
    for (int factor : List.of(100, 1000)) {
      cluster.simulation.runFor(Duration.ofSeconds(16));
      applyChange(createJunction("state", INPUTS, steps.formatted("15s", factor)));
    }
    appendKeys("p.healthy", "own");
    assertThat(awaitValues("own")).containsExactly(1000L);
    failOver(failsOver);
    cluster.setPaused("p.clean", false);

    assertThat(awaitValues("shared")).containsExactly(1L, 10L);
  }

  @ParameterizedTest
  @CsvSource({"true, 40", "false, 15", "false, 40"})
  void keepsTheStateOfKeysWhoseRowsASortHoldsDuringAPause(
      boolean hasSeparateSort, long pauseSeconds) {
    runStepsThroughPause(
        COUNTER.formatted(1).replace("'initial'", "'expireAfter': '12s', 'initial'"),
        hasSeparateSort,
        pauseSeconds);

    assertThat(awaitValues("k")).hasSize(60);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheReadsOfAResampleWhileASortHoldsItsRows(boolean hasSeparateSort) {
    runStepsThroughPause(
        "{'set': {'n': 'int(time)'}}, {'resample': {'time': 'time', 'every': '1s',"
            + " 'counter': 'n', 'as': 'increase', 'expireAfter': '12s'}}",
        hasSeparateSort,
        40);

    assertThat(awaitValues("k")).hasSize(59);
  }

  private void runStepsThroughPause(String steps, boolean hasSeparateSort, long pauseSeconds) {
    String sort = "{'sort': {'time': 'time', 'lateness': '1s', 'idleTimeout': '3s'}}";
    applyChange(
        createIngestor("healthy", 1),
        createIngestor("lagging", 1),
        createJunction("clean", "'lagging'", ""),
        createJunction("sorted", INPUTS, hasSeparateSort ? sort : sort + ", " + steps),
        createJunction("state", "'sorted'", hasSeparateSort ? steps : ""),
        SequencedCluster.createEmitter("p.out", "data-4", "state", 1));
    for (long second = 0; second < 60; second++) {
      if (second == 10 || second == 10 + pauseSeconds) {
        cluster.setPaused("p.clean", second == 10);
      }
      cluster.appendTimes("p.healthy", second);
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void makesNoHeldRowLateAtABarrierThatFollowsAPause() {
    String sort = "{'sort': {'time': 'time', 'lateness': '1s', 'idleTimeout': '%s'}}";
    applyChange(
        createIngestor("healthy", 1),
        createIngestor("lagging", 1),
        createJunction("clean", "'lagging'", ""),
        createJunction(
            "sorted",
            INPUTS,
            sort.formatted("3s', 'maxHoldTime': '5s") + ", {'set': {'feeder': 1}}"),
        createNode("p.spread", "data-3", "'kind': 'relay', 'key': 'feeder', 'inputs': ['sorted']"),
        createJunction("state", "'spread'", sort.formatted("12s") + ", " + COUNTER.formatted(1)),
        SequencedCluster.createEmitter("p.out", "data-4", "state", 1));
    for (long second = 0; second < 45; second++) {
      if (second == 8 || second == 37) {
        cluster.setPaused("p.clean", second == 8);
      } else if (second == 33) {
        applyChange(SequencedCluster.createEmitter("p.out", "data-4", "state", 2));
      }
      cluster.appendTimes("p.healthy", second);
      cluster.submitBatch(
          cluster.getNode("p.lagging"),
          Batch.fromRows(
              ScriptedCluster.SCHEMA, List.of(List.of("other", TimeUnit.SECONDS.toNanos(second)))));
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
    cluster.simulation.runFor(Duration.ofSeconds(30));

    assertThat(awaitValues("k")).hasSize(45);
  }

  @ParameterizedTest
  @CsvSource({"1, 1h", "2, 1h", "1, 3s"})
  void keepsStateExpiredForAnInputThatIsConnectedDuringThePause(int partitionCount, String expiry) {
    String steps =
        "{'state': {'n': {'initial': 0, 'update': 'state.n + 1', 'expireAfter': '%s'}}},"
            + " {'set': {'n': 'state.n * %d'}}";
    applyChange(
        createIngestor("lagging", partitionCount),
        createJunction("clean", "'lagging'", ""),
        createJunction("state", "'clean'", steps.formatted("3s", 1)),
        SequencedCluster.createEmitter("p.out", "data-4", "state", 1));
    appendKeys("p.lagging", "own");
    cluster.simulation.runFor(Duration.ofSeconds(1));
    createBacklog();
    assertThat(awaitValues("own")).containsExactly(1L);

    applyChange(
        createIngestor("healthy", 1), createJunction("state", INPUTS, steps.formatted(expiry, 10)));
    appendKeys("p.healthy", "own");
    assertThat(awaitValues("own")).hasSize(expiry.equals("3s") ? 2 : 1);
    cluster.setPaused("p.clean", false);

    assertThat(awaitValues("own")).containsExactly(1L, 10L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void keepsTheSessionOfASharedKeyWholeThroughAPause(String pausedName) {
    List<String> names = List.of("a", "b", "c");
    for (String name : names) {
      applyChange(createIngestor(name, 1), createJunction(name + "Feed", "'" + name + "'", ""));
    }
    applyChange(
        createJunction(
            "sorted",
            "'aFeed', 'bFeed', 'cFeed'",
            "{'sort': {'time': 'time', 'lateness': '9s', 'idleTimeout': '6s'}}"),
        createJunction(
            "state",
            "'sorted'",
            "{'window': {'time': 'time', 'gap': '10s', 'idleTimeout': '15s'}}"),
        SequencedCluster.createEmitter("p.out", "data-4", "state", 1));
    for (long second = 0; second < 45; second++) {
      if (second == 8 || second == 35) {
        cluster.setPaused("p." + pausedName + "Feed", second == 8);
      }
      for (String name : names) {
        cluster.appendTimes("p." + name, 3 * second + names.indexOf(name));
      }
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(cluster.getOutputs()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emitsTheOverdueRowsOfAnotherFeedBeforeASplitOrADrain(boolean isSorted) {
    startHoldingGraph(isSorted, 1);
    for (long second = 0; second < 50; second++) {
      if (second == 10 || second == 34) {
        cluster.setPaused("p.clean", second == 10);
      } else if (second == 31) {
        applyChange(createJunction("clean", "'lagging'", "{'filter': 'size(key) > 0'}"));
      }
      cluster.appendTimes("p.healthy", second);
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }

    List<Long> counts = awaitValues("k");
    assertThat(counts).hasSizeGreaterThan(20).hasSameSizeAs(cluster.getOutputs());
  }

  /** The paused feed's records follow the barrier before a cut can confirm the pause. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void emitsTheOverdueRowsBeforeASplitIfAPausedPartitionIsIdle(int partitionCount) {
    startHoldingGraph(false, partitionCount);
    Operation edit = createJunction("clean", "'lagging'", "{'filter': 'size(key) > 0'}");
    ChangeRequest request =
        new ChangeRequest("edit", "operator", "", null, null, false, List.of(edit));
    for (long second = 0; second < 50; second++) {
      if (second == 10 || second == 34) {
        cluster.setPaused("p.clean", second == 10);
      } else if (second == 31) {
        assertThat(
                cluster.members.await(member -> member.control().submitChange(request)).refusal())
            .isNull();
      }
      cluster.appendTimes("p.healthy", second);
      for (int count = 0; count < 4; count++) {
        appendKeys("p.lagging", "other");
        cluster.simulation.runFor(Duration.ofMillis(250));
      }
    }
    List<Long> counts = awaitValues("k");
    long windowCount =
        cluster.getOutputs().stream()
            .filter(output -> output.fields().get("key").equals("k"))
            .count();

    assertThat(windowCount).isGreaterThan(20);
    Runnable assertion = () -> assertThat(counts).hasSize((int) windowCount);
    if (partitionCount == 1) {
      assertion.run();
    } else {
      expectFailure("core12-4", assertion);
    }
  }

  private void startHoldingGraph(boolean isSorted, int partitionCount) {
    String window = "{'window': {'time': 'time', 'size': '2s', 'idleTimeout': '9s'}}";
    applyChange(
        createIngestor("healthy", 1),
        createIngestor("lagging", partitionCount),
        createJunction("clean", "'lagging'", ""),
        createJunction(
            "first",
            INPUTS,
            isSorted
                ? "{'sort': {'time': 'time', 'lateness': '2s', 'idleTimeout': '6s'}}"
                : window),
        createJunction("second", "'first'", isSorted ? window : ""),
        createJunction(
            "state",
            "'second'",
            COUNTER.formatted(1).replace("'initial'", "'expireAfter': '12s', 'initial'")),
        SequencedCluster.createEmitter("p.out", "data-4", "state", 1));
  }

  @Test
  void announcesTheWaitForAPausedInput() {
    startGraph(1, "", COUNTER.formatted(1));
    assertThat(planPausedInputs(createCounter(INPUTS, 2))).isEmpty();
    createBacklog();

    assertThat(planPausedInputs(createCounter(INPUTS, 2)))
        .containsExactly(new PlanSummary.PausedInput("p.state", "p.clean"));
    assertThat(planPausedInputs(createJunction("clean", "'lagging'", "{'filter': true}")))
        .isEmpty();
  }

  private List<PlanSummary.PausedInput> planPausedInputs(Operation operation) {
    ChangeRequest request =
        new ChangeRequest("plan", "operator", "", null, null, true, List.of(operation));
    return cluster
        .members
        .await(member -> member.control().submitChange(request))
        .plan()
        .pausedInputs();
  }

  private void startGraph(int partitionCount, String cleanSteps, String steps) {
    applyChange(
        createIngestor("healthy", partitionCount),
        createIngestor("lagging", partitionCount),
        createJunction("clean", "'lagging'", cleanSteps),
        createJunction("state", INPUTS, steps),
        SequencedCluster.createEmitter("p.out", "data-4", "state", 1));
  }

  private void createBacklog() {
    cluster.setPaused("p.clean", true);
    appendKeys("p.lagging", "shared");
  }

  private void failOver(boolean failsOver) {
    if (failsOver) {
      cluster.simulation.runFor(Duration.ofSeconds(5));
      cluster.simulation.getServer("data-3").kill();
      cluster.simulation.runFor(Duration.ofSeconds(5));
    }
  }

  private static Operation createIngestor(String name, int partitionCount) {
    return createNode("p." + name, "data-1", INGESTOR + ", 'partitions': " + partitionCount);
  }

  private static Operation createCounter(String inputs, int increment) {
    return createJunction("state", inputs, COUNTER.formatted(increment));
  }

  private static Operation createJunction(String name, String inputs, String steps) {
    return createNode(
        "p." + name,
        "data-3",
        "'kind': 'junction', 'inputs': [%s], 'steps': [%s]".formatted(inputs, steps));
  }

  private void applyChange(Operation... operations) {
    cluster.applyChange(List.of(operations));
  }

  private void appendKeys(String ingestorId, String... keys) {
    for (String key : keys) {
      assertThat(
              cluster.submitToKeyPartition(
                  cluster.getNode(ingestorId), ScriptedCluster.createBatch(List.of(key))))
          .isInstanceOf(AppendResult.Accepted.class);
    }
  }

  /** Returns the values of the key's distinct outputs, in ascending order. */
  private List<Long> awaitValues(String key) {
    cluster.simulation.runFor(Duration.ofSeconds(5));
    return cluster.getOutputs().stream()
        .map(RunHistory.Output::fields)
        .filter(fields -> fields.get("key").equals(key))
        .map(fields -> (Long) fields.get("n"))
        .distinct()
        .sorted()
        .toList();
  }
}
