package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.Guard;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Guarded changes on a simulated cluster. */
class GuardTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Field("key", FieldType.STRING, false),
          new Field("time", FieldType.TIMESTAMP, false),
          new Field("value", FieldType.INT, false));
  private static final String INGESTOR =
      "'kind': 'ingestor', 'key': 'key', 'schema': {'key': 'string', 'time': 'timestamp', 'value': 'int'}";
  private static final String PASS = "{'filter': 'value >= 0'}";
  private static final String BAD_FILTER = "{'filter': 'value >= 95'}";
  private static final String HARMLESS = ", {'set': {'twice': 'value * 2'}}";
  private static final String WINDOW = "{'window': {'time': 'time', 'size': '1h'}}";
  private static final String DEDUPLICATE =
      "{'deduplicate': {'fields': ['value'], 'within': '1h'}}";
  private static final String COUNT =
      "{'state': {'count': {'initial': 0, 'update': 'state.count + 1'}}}";

  private ScriptedCluster cluster = createCluster(1);
  private String ingestorId = "p.in";
  private long nextSequence;
  private int pendingAppendCount;
  private List<String> scopes = List.of();

  static Stream<Arguments> listBadChanges() {
    return Stream.of(
        Arguments.of(PASS, BAD_FILTER, "p.out lost 95% of its outputs"),
        Arguments.of(PASS, "{'filter': 'value >= 30'}", "p.out lost 30%"),
        Arguments.of(PASS, "{'filter': '100 / value > 0'}", "p.step fails on records"),
        Arguments.of(
            WINDOW, BAD_FILTER + ", " + WINDOW, "p.step lost 95% of the records in its windows"),
        Arguments.of(
            PASS, "{'deduplicate': {'fields': ['key', 'value'], 'within': '1h'}}", "p.out lost"),
        Arguments.of(COUNT, COUNT + ", {'filter': 'state.count <= 100'}", "p.out lost 100%"));
  }

  static Stream<Arguments> listHarmlessChanges() {
    String deduplicate = "{'deduplicate': {'fields': ['key', 'value'], 'within': '1h'}}";
    return Stream.of(
        Arguments.of(PASS, PASS + HARMLESS),
        Arguments.of(PASS, "{'filter': 'value >= 10'}"),
        Arguments.of(
            "{'filter': '100 / (value + 1) > 0'}",
            "{'filter': '100 / (value + 1) > 0'}" + HARMLESS),
        Arguments.of(deduplicate, deduplicate + HARMLESS),
        Arguments.of(WINDOW, WINDOW + HARMLESS),
        Arguments.of(PASS, PASS + ", {'sort': {'time': 'time', 'lateness': '1h'}}"),
        Arguments.of(COUNT, COUNT + ", {'filter': 'state.count > 100'}"));
  }

  @ParameterizedTest
  @MethodSource("listBadChanges")
  void revertsWithinTenSeconds(String before, String after, String expectedReason) {
    createPipeline(before, "");
    Map<String, String> original = getDefinitions();
    ChangeView change = applyGuarded("10m", createJunction(after));

    for (int second = 0; second < 10; second++) {
      appendValues(0, 100);
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }

    Guard guard = getGuard(change);
    assertThat(guard.state()).isEqualTo(Guard.State.REVERTED);
    assertThat(guard.reason()).contains(expectedReason);
    assertThat(getDefinitions()).isEqualTo(original);
    ChangeView revert = getHistory().getFirst();
    assertThat(revert.revision()).isEqualTo(guard.revertRevision());
    assertThat(revert.author()).isEqualTo("guard");
    assertThat(revert.message()).isEqualTo("Revert revision 2: " + guard.reason());
  }

  @Test
  void revertsAChangeThatAddedAWindowBehindASort() {
    String sort = "{'sort': {'time': 'time', 'lateness': '1s', 'idleTimeout': '1s'}}";
    createPipeline(sort, "");
    ChangeView change =
        applyGuarded(
            "10m",
            createJunction(BAD_FILTER + ", " + sort),
            createNode(
                "p.totals", "'kind': 'junction', 'inputs': ['step'], 'steps': [" + WINDOW + "]"));

    for (int second = 0; second < 10; second++) {
      appendValues(0, 100);
      cluster.simulation.runFor(Duration.ofSeconds(2));
    }

    assertThat(getGuard(change).state())
        .as(getGuard(change).reason())
        .isEqualTo(Guard.State.REVERTED);
  }

  @ParameterizedTest
  @MethodSource("listHarmlessChanges")
  void passesWithBurstsIdlePeriodsAndAStalledSink(String before, String after) {
    createPipeline(before, "");
    ChangeView change = applyGuarded("30s", createJunction(after));
    cluster.members.stalledDestinations.add(0);

    appendValues(0, 100);
    cluster.simulation.runFor(Duration.ofSeconds(10));
    for (int burst = 0; burst < 10; burst++) {
      appendValues(-100, 0);
    }
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(getGuard(change).state()).isEqualTo(Guard.State.WATCHING);
    assertThat(getGuard(change).counts().recordCount()).isEqualTo(1100);
    cluster.simulation.runFor(Duration.ofSeconds(15));

    assertThat(getGuard(change).state()).isEqualTo(Guard.State.PASSED);
    assertThat(getHistory()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"value + 1, PASSED", "REJECTED, REVERTED"})
  void revertsOnlyIfTheSinkRejectsMoreThanBefore(String expression, Guard.State expectedState) {
    long rejectedValue =
        LongStream.range(0, 1000).filter(SimulatedSinks::rejectsValue).findFirst().orElseThrow();
    createPipeline(PASS, ", 'onReject': 'deadLetter'");
    ChangeView change =
        applyGuarded(
            "5s",
            createJunction(
                "{'set': {'value': '"
                    + expression.replace("REJECTED", Long.toString(rejectedValue))
                    + "'}}"));

    appendValues(0, 100);
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(getGuard(change).state()).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({
    "in2, out, 95, REVERTED",
    "in, out2, 95, REVERTED",
    "in2, out2, 95, REVERTED",
    "in2, out2, 0, PASSED"
  })
  void comparesAddedNodesWithThoseThatTheyReplace(
      String ingestor, String emitter, int minValue, Guard.State expectedState) {
    createPipeline(PASS, "");
    ingestorId = "p." + ingestor;
    List<Operation> operations = new ArrayList<>();
    operations.add(
        createNode(
            "p.step",
            "'kind': 'junction', 'inputs': ['%s'], 'steps': [{'filter': 'value >= %d'}]"
                .formatted(ingestor, minValue)));
    if (!ingestor.equals("in")) {
      operations.add(new Operation.Delete("p.in"));
      operations.add(createNode(ingestorId, INGESTOR));
    }
    if (!emitter.equals("out")) {
      operations.add(new Operation.Delete("p.out"));
      operations.add(
          createNode(
              "p." + emitter,
              "'kind': 'emitter', 'inputs': ['step'], 'sink': {'type': 'simulated', 'destination': 0}"));
    }
    ChangeView change = applyGuarded("5s", operations.toArray(Operation[]::new));

    appendValues(0, 100);
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(getGuard(change).state()).as(getGuard(change).reason()).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({
    "value, 13, false, REVERTED",
    "value, value + 1, false, PASSED",
    "value, value % 2 == 0 ? 13 : value, false, REVERTED",
    "value, value % 2 == 0 ? 13 : value, true, REVERTED",
    "value % 2 == 0 ? 13 : value, value % 2 == 1 ? 13 : value, false, PASSED"
  })
  void comparesTheRejectionsOfAnEmitterWithThoseOfItsPredecessor(
      String before, String expression, boolean isRenamed, Guard.State expectedState) {
    createPipeline("{'set': {'value': '%s'}}".formatted(before), ", 'onReject': 'deadLetter'");

    Guard guard =
        appendAndWait(
            applyGuarded(
                "5s",
                createJunction("{'set': {'value': '%s'}}".formatted(expression)),
                Operation.delete("p.out"),
                createNode(
                    "p.renamed",
                    (isRenamed ? "'renamedFrom': 'out', " : "")
                        + "'kind': 'emitter', 'inputs': ['step'], 'onReject': 'deadLetter', 'sink': {'type': 'simulated', 'destination': 0}")));

    assertThat(guard.state()).as(guard.reason()).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({"13, REVERTED", "value % 2 == 0 ? 13 : value, FAILED"})
  void revertsAReplacedEmitterWithoutABaselineOnlyIfItsSinkRejectsEverything(
      String expression, Guard.State expectedState) {
    createPipeline(PASS, ", 'onReject': 'deadLetter'");
    restartEmitterAndLeader();

    Guard guard =
        appendAndWait(
            applyGuarded(
                "5s",
                createJunction("{'set': {'value': '%s'}}".formatted(expression)),
                Operation.delete("p.out"),
                createNode(
                    "p.other",
                    "'kind': 'emitter', 'inputs': ['step'], 'onReject': 'deadLetter', 'sink': {'type': 'simulated', 'destination': 0}")));

    assertThat(guard.reason()).contains("0 of 0 before the change");
    assertThat(guard.state()).as(guard.reason()).isEqualTo(expectedState);
  }

  @Test
  void keepsAFilterWhoseLossALaterEditUpstreamCauses() {
    String junction = "'kind': 'junction', 'inputs': ['%s'], 'steps': [%s]";
    cluster.applyChange(
        List.of(
            createNode("p.in", INGESTOR),
            createNode("p.first", junction.formatted("in", PASS)),
            createNode("p.step", junction.formatted("first", PASS)),
            createEmitter("")));
    ChangeView change =
        applyGuarded(
            "5s", createNode("p.step", junction.formatted("first", "{'filter': 'value < 1000'}")));
    cluster.applyChange(
        List.of(
            createNode("p.first", junction.formatted("in", "{'set': {'value': 'value * 1000'}}"))));

    Guard guard = appendAndWait(change);

    assertThat(guard.state()).isEqualTo(Guard.State.FAILED);
    assertThat(guard.reason()).contains("a later change");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        ", {'drop': ['recordCount']}",
        ", {'filter': 'size(key) > 0'}, {'drop': ['recordCount']}"
      })
  void revertsAChangeThatMakesMostRecordsLate(String laterSteps) {
    String window =
        "{'set': {'time': 'timestamp(value < 10 ? 600 : 0)'}}, {'window': {'time': 'time', 'size': '1m', 'lateness': '%s'}}"
            + laterSteps;
    cluster.applyChange(
        List.of(
            createNode("p.in", INGESTOR),
            createJunction(window.formatted("1h")),
            createNode(
                "p.out",
                "'kind': 'emitter', 'inputs': ['step:default'], 'sink': {'type': 'simulated', 'destination': 0}")));

    Guard guard = appendAndWait(applyGuarded("5s", createJunction(window.formatted("0s"))));

    assertThat(guard.state()).isEqualTo(Guard.State.REVERTED);
    assertThat(guard.reason()).contains("lost 90% of the records in its windows");
  }

  @Test
  void ignoresAFailureThatOnlyTemporaryStateHas() {
    createPipeline(COUNT, "");
    appendValues(0, 20_000);
    ChangeView change =
        applyGuarded(
            "5s",
            createJunction(COUNT + ", {'filter': 'value != 5 || 1 / (state.count / 20000) < 2'}"));

    for (int count = 0; count < 6; count++) {
      appendValues(0, 2000);
      cluster.simulation.runFor(Duration.ofMillis(600));
    }

    Guard guard = waitForOutcome(change);
    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.PASSED);
  }

  /** The live window has another id than the temporary one, which lacks its first record. */
  @ParameterizedTest
  @CsvSource({"total == 0 ? 0 : 100 / total, REVERTED", "100 / total, PASSED"})
  void judgesAFailureOnAWindowThatWasOpenAtTheChange(String before, Guard.State expectedState) {
    String window =
        "{'set': {'time': 'timestamp(value * 60)'}}, {'window': {'time': 'time', 'size': '1h', 'idleTimeout': '1h', 'aggregates': {'total': {'sum': 'value / 1000'}}}}";
    String rate = "{'set': {'rate': '%s'}}";
    createChain(window, rate.formatted(before));
    appendValues(0, 10);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    ChangeView change = applyGuarded("5s", createChainNode(1, rate.formatted("1000 / total")));
    cluster.simulation.runFor(Duration.ofSeconds(1));

    appendValues(10, 100);

    Guard guard = waitForOutcome(change);
    assertThat(guard.state()).as(guard.reason()).isEqualTo(expectedState);
  }

  @Test
  void revertsForAFailureOnAWindowDownstreamOfTheEditedNode() {
    String window =
        "{'set': {'time': 'timestamp(value * 60)'}}, {'window': {'time': 'time', 'size': '1h', 'idleTimeout': '1h'}}";
    createChain(window, "{'set': {'divisor': '1'}}", "{'set': {'rate': '1 / divisor'}}");
    appendValues(0, 10);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    ChangeView change = applyGuarded("5s", createChainNode(1, "{'set': {'divisor': '0'}}"));
    cluster.simulation.runFor(Duration.ofSeconds(1));

    appendValues(10, 100);

    Guard guard = waitForOutcome(change);
    assertThat(guard.reason()).contains("fails on records that pass without the change");
  }

  /** Without the change, only the first record of a key fails. No sample has that of "k". */
  @ParameterizedTest
  @CsvSource({
    "2, 1 / (earlier * 0), REVERTED",
    "1, state.count * 0, FAILED",
    "2, 2 / earlier, PASSED"
  })
  void distrustsAFailureOfBothVersionsOnEmptyState(
      int index, String expression, Guard.State expectedState) {
    String earlier = COUNT + ", {'set': {'earlier': '%s'}}";
    String rate = "{'set': {'rate': '%s'}}";
    createChain(PASS, earlier.formatted("state.count - 1"), rate.formatted("1 / earlier"));
    appendValues(0, 10);
    for (int count = 0; count < 3; count++) {
      appendKey("other", 5000);
    }
    cluster.simulation.runFor(Duration.ofSeconds(1));
    ChangeView change =
        applyGuarded(
            "5s", createChainNode(index, (index == 1 ? earlier : rate).formatted(expression)));
    cluster.simulation.runFor(Duration.ofSeconds(1));

    appendValues(0, 1);
    appendKey("new", 1);

    Guard guard = waitForOutcome(change);
    assertThat(guard.state()).as(guard.reason()).isEqualTo(expectedState);
  }

  /** The live count is above 10,000, and the temporary one starts from one sample. */
  @Test
  void reportsADropThatOnlyLongLivedStateCauses() {
    createChain(COUNT);
    for (int count = 0; count < 3; count++) {
      appendKey("k", 5000);
    }
    ChangeView change =
        applyGuarded("5s", createChainNode(0, COUNT + ", {'filter': 'state.count < 10000'}"));

    Guard guard = appendAndWait(change);

    assertThat(cluster.getOutputs()).hasSize(15_000);
    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.FAILED);
  }

  /** Without the change, only the first record of a key fails. No sample has that of "k". */
  @Test
  void reportsAnEditUpstreamOfStateThatFailsLikeAFirstRecord() {
    String amount = "{'set': {'amount': '%d'}}";
    createChain(
        amount.formatted(1),
        COUNT + ", {'set': {'divisor': '(state.count - 1) * amount'}}",
        "{'set': {'rate': '1 / divisor'}}");
    appendValues(0, 10);
    for (int count = 0; count < 3; count++) {
      appendKey("other", 5000);
    }
    ChangeView change = applyGuarded("5s", createChainNode(0, amount.formatted(0)));

    appendValues(0, 1);

    Guard guard = waitForOutcome(change);
    assertThat(cluster.members.readDeadLetters("p.n2")).hasSize(3);
    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.FAILED);
  }

  /** On temporary state, neither threshold lets a record pass. */
  @ParameterizedTest
  @CsvSource({"1, 500000, FAILED", "2, 6000, PASSED"})
  void judgesAThresholdAboveTheTemporaryStateByLiveCounts(
      int note, int threshold, Guard.State expectedState) {
    String steps = COUNT + ", {'set': {'note': '%d'}}, {'filter': 'state.count > %d'}";
    createChain(steps.formatted(1, 6000));
    for (int count = 0; count < 3; count++) {
      appendKey("k", 5000);
    }

    Guard guard =
        appendAndWait(applyGuarded("5s", createChainNode(0, steps.formatted(note, threshold))));

    assertThat(guard.state()).as(guard.reason()).isEqualTo(expectedState);
  }

  /** The new primary has no counts from before the change. */
  @Test
  void reportsADropOnLongLivedStateAfterAFailover() {
    String steps = COUNT + ", {'filter': 'state.count > %d'}";
    createChain(steps.formatted(10_000));
    for (int count = 0; count < 3; count++) {
      appendKey("k", 5000);
    }
    ChangeView change = applyGuarded("20s", createChainNode(0, steps.formatted(500_000)));
    cluster.simulation.getServer(cluster.getNode("p.n0").instances().getFirst().primary()).kill();
    cluster.simulation.runFor(Duration.ofSeconds(8));

    Guard guard = appendAndWait(change);

    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.FAILED);
    assertThat(guard.reason()).contains("p.out lost 100%");
  }

  @Test
  void passesAnUnreadEditBeforeAFilterOnLongLivedState() {
    String steps = COUNT + ", {'set': {'note': '%d'}}, {'filter': 'state.count < 10000'}";
    createChain(steps.formatted(1));
    for (int count = 0; count < 3; count++) {
      appendKey("k", 5000);
    }

    Guard guard = appendAndWait(applyGuarded("5s", createChainNode(0, steps.formatted(2))));

    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.PASSED);
  }

  @Test
  void revertsNoFilterThatOnlyTemporaryStateFails() {
    createChain(COUNT);
    for (int count = 0; count < 3; count++) {
      appendKey("k", 5000);
    }

    Guard guard =
        appendAndWait(
            applyGuarded("5s", createChainNode(0, COUNT + ", {'filter': 'state.count > 10000'}")));

    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.FAILED);
  }

  @Test
  void passesAnEditedFilterOnStateThatKeepsItsRecords() {
    createChain(COUNT, "{'filter': 'value < 50'}");
    appendValues(0, 100);

    Guard guard =
        appendAndWait(
            applyGuarded("5s", createChainNode(0, COUNT + ", {'filter': 'state.count > 0'}")));

    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.PASSED);
  }

  /** The live count is above 10,000, and the temporary one starts from one sample. */
  @Test
  void reportsARouteThatOnlyLongLivedStateTakes() {
    String junction =
        "'kind': 'junction', 'inputs': ['in'], 'steps': ["
            + COUNT
            + "], 'routes': [{'name': 'other', 'when': 'state.count > %d'}]";
    createChain(COUNT);
    cluster.applyChange(
        List.of(
            createNode("p.n0", junction.formatted(1_000_000)),
            createNode(
                "p.out",
                "'kind': 'emitter', 'inputs': ['n0:default'], 'sink': {'type': 'simulated', 'destination': 0}")));
    for (int count = 0; count < 3; count++) {
      appendKey("k", 5000);
    }

    Guard guard = appendAndWait(applyGuarded("5s", createNode("p.n0", junction.formatted(10_000))));

    assertThat(cluster.getOutputs()).hasSize(15_000);
    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.FAILED);
  }

  static Stream<Arguments> listChangesBehindState() {
    String above = COUNT + ", {'filter': 'state.count > 10000'}";
    String below = COUNT + ", {'filter': 'state.count < 10000'}";
    String always = COUNT + ", {'filter': 'state.count > 0'}";
    String sort = ", {'sort': {'time': 'time', 'lateness': '1s', 'idleTimeout': '1s'}}";
    String smallDrop = "{'filter': 'value >= 5'}";
    String fullWindows = ", {'filter': 'recordCount > 10000'}";
    return Stream.of(
        createChainCase(Guard.State.FAILED, COUNT + sort, below + sort),
        createChainCase(Guard.State.FAILED, COUNT + sort, above + sort),
        createChainCase(
            Guard.State.REVERTED, always + sort + ";" + PASS, always + sort + ";" + BAD_FILTER),
        createChainCase(Guard.State.FAILED, COUNT + ", " + WINDOW, below + ", " + WINDOW),
        createChainCase(Guard.State.FAILED, COUNT + ", " + WINDOW, above + ", " + WINDOW),
        createChainCase(Guard.State.FAILED, WINDOW, WINDOW + fullWindows),
        createChainCase(
            Guard.State.REVERTED, WINDOW + fullWindows, BAD_FILTER + ", " + WINDOW + fullWindows),
        // The live junction has no output with or without the change.
        createChainCase(Guard.State.FAILED, below, below + ", " + BAD_FILTER),
        createChainCase(Guard.State.FAILED, below + ";" + PASS, below + ";" + BAD_FILTER),
        // The samples have the same few outputs with and without the change.
        createChainCase(
            Guard.State.FAILED,
            COUNT + ", {'filter': 'state.count > 10000 || value >= 95'}",
            COUNT + ", " + BAD_FILTER),
        createChainCase(Guard.State.FAILED, above + ";" + PASS, above + ";" + BAD_FILTER),
        createChainCase(Guard.State.PASSED, above + ";" + PASS, above + ";" + smallDrop),
        createChainCase(Guard.State.REVERTED, always + ";" + PASS, always + ";" + BAD_FILTER),
        createChainCase(Guard.State.PASSED, always + ";" + PASS, always + ";" + smallDrop),
        createChainCase(Guard.State.REVERTED, always, always + ", " + BAD_FILTER),
        createChainCase(Guard.State.PASSED, always, always + ", " + smallDrop),
        createChainCase(
            Guard.State.REVERTED,
            PASS + ";" + always + ", " + WINDOW,
            BAD_FILTER + ";" + always + ", " + WINDOW),
        createChainCase(
            Guard.State.FAILED, COUNT, COUNT + ", {'set': {'rate': '1 / (state.count / 20000)'}}"),
        // Only the live state has the values from 0 to 99.
        createChainCase(
            Guard.State.FAILED, DEDUPLICATE + ";" + PASS, DEDUPLICATE + ";" + BAD_FILTER));
  }

  /** A semicolon separates the steps of two junctions. */
  private static Arguments createChainCase(Guard.State expectedState, String before, String after) {
    return Arguments.of(before.split(";"), after.split(";"), expectedState);
  }

  /** The live count is above 30,000, and the temporary one starts from one sample. */
  @ParameterizedTest
  @MethodSource("listChangesBehindState")
  void decidesBehindStateOnlyIfTheLiveCountsAgree(
      String[] before, String[] after, Guard.State expectedState) {
    createChain(before);
    appendValues(0, 100);
    for (int count = 0; count < 6; count++) {
      appendKey("k", 5000);
    }
    cluster.simulation.runFor(Duration.ofSeconds(3));

    Guard guard =
        appendAndWait(
            applyGuarded(
                "5s",
                IntStream.range(0, after.length)
                    .mapToObj(index -> createChainNode(index, after[index]))
                    .toArray(Operation[]::new)));

    assertThat(guard.state()).as(guard.reason()).isEqualTo(expectedState);
  }

  /** The guarded filter passes every record on temporary state, and none on the live state. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "upstream",
        "guarded",
        "downstream",
        "emitter",
        "rename",
        "replacement",
        "lateReplacement",
        "insertion"
      })
  void passesNoDropBehindStateAfterALaterEdit(String laterEdit) {
    String below = COUNT + ", {'filter': 'state.count < 10000'}";
    createChain(PASS, COUNT, PASS);
    for (int count = 0; count < 6; count++) {
      appendKey("k", 5000);
    }
    cluster.simulation.runFor(Duration.ofSeconds(3));
    ChangeView change = applyGuarded("10s", createChainNode(1, below));
    appendValues(0, 100);
    String emitter =
        "'kind': 'emitter', 'inputs': ['%s'], 'sink': {'type': 'simulated', 'destination': 0}%s";
    boolean isLate = laterEdit.equals("lateReplacement");
    if (isLate) {
      cluster.applyChange(List.of(Operation.delete("p.out")));
    }

    cluster.applyChange(
        switch (laterEdit) {
          case "lateReplacement" -> List.of(createNode("p.next", emitter.formatted("n2", "")));
          case "upstream" -> List.of(createChainNode(0, PASS + HARMLESS));
          case "guarded" -> List.of(createChainNode(1, below + HARMLESS));
          case "downstream" -> List.of(createChainNode(2, PASS + HARMLESS));
          case "emitter" ->
              List.of(createNode("p.out", emitter.formatted("n2", ", 'format': 'csv'")));
          case "rename" ->
              List.of(
                  Operation.delete("p.out"),
                  createNode("p.next", emitter.formatted("n2", ", 'renamedFrom': 'out'")));
          case "replacement" ->
              List.of(Operation.delete("p.out"), createNode("p.next", emitter.formatted("n2", "")));
          default ->
              List.of(createChainNode(3, PASS), createNode("p.out", emitter.formatted("n3", "")));
        });

    Guard guard = appendAndWait(change);
    assertThat(cluster.getOutputs().stream().map(RunHistory.Output::id).distinct().count())
        .isEqualTo(30_000);
    Runnable assertion =
        () ->
            assertThat(guard.state())
                .as(guard.reason())
                .isIn(Guard.State.FAILED, Guard.State.REVERTED);
    if (isLate) {
      expectFailure("leads12-3", assertion);
    } else {
      assertion.run();
    }
  }

  /** Only the records after the change have duplicates, so the earlier counts confirm nothing. */
  @ParameterizedTest
  @CsvSource({"value >= 190, REVERTED", "value >= 105, PASSED"})
  void judgesAFilterBehindDeduplicateByItsCurrentCounts(
      String condition, Guard.State expectedState) {
    createChain(DEDUPLICATE);
    appendValues(0, 100);
    ChangeView change =
        applyGuarded(
            "5s",
            createNode("p.in", INGESTOR + ", 'partitions': 2"),
            createChainNode(0, DEDUPLICATE + ", {'filter': '" + condition + "'}"));

    for (int count = 0; count < 2; count++) {
      cluster.submitToKeyPartition(cluster.getNode("p.in"), createBatch(100, 200));
    }

    Guard guard = waitForOutcome(change);
    assertThat(guard.state()).as(guard.reason()).isEqualTo(expectedState);
  }

  @Test
  void waitsForTheLiveCountsOfAJunctionThatIsBehind() {
    createChain(DEDUPLICATE);
    appendValues(0, 100);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.setPaused("p.n0", true);
    ChangeView change =
        applyGuarded("20s", createChainNode(0, DEDUPLICATE + ", {'filter': 'value >= 190'}"));
    appendValues(100, 200);
    cluster.simulation.runFor(Duration.ofSeconds(12));

    cluster.setPaused("p.n0", false);

    Guard guard = waitForOutcome(change);
    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.REVERTED);
  }

  @Test
  void passesAnAddedAggregateBehindDeduplicate() {
    String steps = DEDUPLICATE + ", {'window': {'time': 'time', 'size': '1h'%s}}";
    createChain(steps.formatted(""));
    appendValues(0, 100);
    ChangeView change =
        applyGuarded(
            "5s",
            createChainNode(0, steps.formatted(", 'aggregates': {'peak': {'max': 'value'}}")));

    appendValues(100, 200);

    Guard guard = waitForOutcome(change);
    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.PASSED);
  }

  /** The sample from before the change lacks the key, whose live watermark is at 10 hours. */
  @ParameterizedTest
  @CsvSource({"0, FAILED", "36001, PASSED"})
  void countsTheLiveLateRecordsOfARetimedWindow(int seconds, Guard.State expectedState) {
    String steps = "{'set': {'time': 'timestamp(%d)'}}, " + WINDOW;
    createChain(steps.formatted(36_000));
    appendKey("k", 1);
    appendKey("other", 5000);
    appendKey("other", 5000);

    Guard guard = appendAndWait(applyGuarded("5s", createChainNode(0, steps.formatted(seconds))));

    assertThat(guard.state()).as(guard.reason()).isEqualTo(expectedState);
  }

  @Test
  void passesNoFilterOnTheLengthOfASession() {
    createChain(
        "{'set': {'time': 'timestamp(value)'}}, {'window': {'time': 'time', 'gap': '30s'}}",
        "{'filter': 'true'}");
    appendSessionValues(0, 3600);
    appendKey("other", 5000);
    appendKey("other", 5000);
    ChangeView change =
        applyGuarded(
            "5s", createChainNode(1, "{'filter': 'int(windowEnd) - int(windowStart) < 1800'}"));

    appendSessionValues(3600, 3700);

    Guard guard = waitForOutcome(change);
    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.FAILED);
  }

  /** Appends every twentieth value of the range for each of 20 keys. */
  private void appendSessionValues(long start, long end) {
    appendBatch(
        Batch.fromRows(
            SCHEMA,
            LongStream.range(start, end)
                .mapToObj(value -> List.<Object>of("k" + value % 20, 0L, value))
                .toList()));
  }

  /** The route has a tenth of the records, so a ratio to all of them would hide the drop. */
  @ParameterizedTest
  @CsvSource({"state.count < 10000 || value < 3, FAILED", "state.count > 0, PASSED"})
  void checksAFilterOnStateBehindARoute(String condition, Guard.State expectedState) {
    String counter = "'kind': 'junction', 'inputs': ['n0:low'], 'steps': [%s]";
    createChain(PASS, COUNT);
    cluster.applyChange(
        List.of(
            createNode(
                "p.n0",
                "'kind': 'junction', 'inputs': ['in'], 'routes': [{'name': 'low', 'when': 'value < 10'}]"),
            createNode("p.n1", counter.formatted(COUNT))));
    for (int count = 0; count < 3; count++) {
      appendKey("k", 5000);
    }
    ChangeView change =
        applyGuarded(
            "10s",
            createNode("p.n1", counter.formatted(COUNT + ", {'filter': '" + condition + "'}")));

    for (int count = 0; count < 10; count++) {
      appendValues(0, 100);
    }

    Guard guard = waitForOutcome(change);
    assertThat(guard.state()).as(guard.reason()).isEqualTo(expectedState);
  }

  /** The live counts of {@code p.n1} are mostly those of an ingestor outside the scope. */
  @Test
  void distrustsLiveCountsThatIncludeAnotherIngestor() {
    String step = "{'set': {'limit': '%d'}}";
    createChain(step.formatted(1_000_000), PASS);
    cluster.applyChange(
        List.of(
            createNode("p.other", INGESTOR),
            createNode(
                "p.feed",
                "'kind': 'junction', 'inputs': ['other'], 'steps': [%s]"
                    .formatted(step.formatted(1_000_000))),
            createNode(
                "p.n1",
                "'kind': 'junction', 'inputs': ['n0', 'feed'], 'steps': [%s, {'filter': 'state.count < limit'}]"
                    .formatted(COUNT))));
    for (int count = 0; count < 3; count++) {
      appendKey("k", 5000);
    }
    ChangeView change = applyGuarded("5s", createChainNode(0, step.formatted(10_000)));
    appendValues(0, 100);
    ingestorId = "p.other";

    appendKey("k", 5000);

    Guard guard = waitForOutcome(change);
    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.FAILED);
  }

  /** The last junction fails on the value 0, or on the first record of a key. */
  @ParameterizedTest
  @CsvSource({"0, value", "2, value", "0, earlier", "2, earlier"})
  void passesAnEditOfAFieldThatAFailureBehindStateDoesNotRead(int index, String divisor) {
    String label = "{'set': {'label': '%d'}}";
    createChain(
        label.formatted(1),
        COUNT + ", {'set': {'earlier': 'state.count - 1'}}",
        label.formatted(1),
        "{'set': {'rate': '1 / %s'}}".formatted(divisor));

    Guard guard = appendAndWait(applyGuarded("5s", createChainNode(index, label.formatted(2))));

    assertThat(cluster.members.readDeadLetters("p.n3")).hasSize(1);
    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.PASSED);
  }

  @Test
  void passesTheRenameOfAFailingJunctionBesideALaterChange() {
    String step = "{'filter': '100 / value > 0'}";
    createChain(step);
    ChangeView change =
        applyGuarded(
            "10s",
            Operation.delete("p.n0"),
            createNode(
                "p.step",
                "'kind': 'junction', 'renamedFrom': 'n0', 'inputs': ['in'], 'steps': ["
                    + step
                    + "]"),
            createEmitter(""));
    cluster.applyChange(List.of(createNode("q.in", INGESTOR)));
    restartEmitterAndLeader();

    Guard guard = appendAndWait(change);

    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.PASSED);
  }

  /** {@code p.quality} fails on the value 0 without the change. */
  @ParameterizedTest
  @CsvSource({"value, REVERTED", "value + 1, PASSED", "1 + 0 / value, FAILED"})
  void distinguishesTheFailuresOfTwoBranches(String divisor, Guard.State expectedState) {
    String step = "{'set': {'divisor': '%s'}}";
    createChain(step.formatted("1"), "{'set': {'rate': '100 / divisor'}}");
    cluster.applyChange(
        List.of(
            createNode(
                "p.quality",
                "'kind': 'junction', 'inputs': ['n0'], 'steps': [{'set': {'score': '100 / value'}}]"),
            createNode(
                "p.dashboard",
                "'kind': 'emitter', 'inputs': ['quality'], 'sink': {'type': 'simulated', 'destination': 1}")));

    Guard guard = appendAndWait(applyGuarded("5s", createChainNode(0, step.formatted(divisor))));

    assertThat(guard.state()).as(guard.reason()).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void passesAFailureThatMovesAlongItsPath(int index) {
    String failing = "{'filter': '100 / value > 0'}";
    createChain(index == 0 ? failing : PASS, index == 0 ? PASS : failing);

    Guard guard =
        appendAndWait(
            applyGuarded("5s", createChainNode(index, PASS), createChainNode(1 - index, failing)));

    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.PASSED);
  }

  @Test
  void waitsForTheFailuresOfALaggingJunction() {
    createPipeline(PASS, "");
    ChangeView change = applyGuarded("3s", createJunction("{'filter': '1 / (value - 1000) < 2'}"));
    cluster.setPaused("p.step", true);
    appendValues(1000, 51_000);
    appendValues(51_000, 101_000);
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.setPaused("p.step", false);

    Guard guard = waitForOutcome(change);

    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.REVERTED);
  }

  /** One record in 100,000 fails, and it is the first of a burst, whose end a sample takes. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "value >= 0 | 1 / (value - 1000) < 2 | | REVERTED",
        "value >= 0 | 1 / (value - 1000) < 2 | {'sort': {'time': 'time', 'lateness': '1s', 'idleTimeout': '1s'}}, | REVERTED",
        "1 / (value - 1000) < 2 | 1 / (value - 1000) < 3 | | PASSED",
        "1 / (value - 1000) < 2 | 1 / (value - 1000) + 1 / (value - 1001) < 3 | | REVERTED",
        "state.count > 0 | value == 1000 ? 1 / (state.count - 103) < 2 : true | {'state': {'count': {'initial': 0, 'update': 'state.count + 1'}}}, | FAILED"
      })
  void accountsForLiveFailuresThatNoSampleHas(
      String before, String after, String firstStep, Guard.State expectedState) {
    String steps = Objects.toString(firstStep, "") + "{'filter': '%s'}";
    createPipeline(steps.formatted(before), "");
    appendValues(200, 201);
    appendValues(2000, 2001);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    ChangeView change = applyGuarded("5s", createJunction(steps.formatted(after)));
    cluster.simulation.runFor(Duration.ofSeconds(1));

    appendValues(1000, 51_000);
    appendValues(51_000, 101_000);

    Guard guard = waitForOutcome(change);
    assertThat(cluster.members.readDeadLetters("p.step")).isNotEmpty();
    assertThat(guard.state()).as(guard.reason()).isEqualTo(expectedState);
  }

  @Test
  void keepsALaterChangeOfAnotherNode() {
    createPipeline(PASS, "");
    ChangeView change = applyGuarded("10m", createJunction(BAD_FILTER));
    cluster.applyChange(List.of(createEmitter(", 'format': 'csv'")));

    appendValues(0, 100);
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(getGuard(change).state()).isEqualTo(Guard.State.REVERTED);
    assertThat(getDefinitions().get("p.out")).contains("csv");
  }

  @Test
  void failsIfALaterChangeNeedsTheGuardedOne() {
    createPipeline(PASS, "");
    ChangeView change = applyGuarded("10m", createJunction(BAD_FILTER + HARMLESS));
    cluster.applyChange(
        List.of(
            createNode(
                "p.later",
                "'kind': 'junction', 'inputs': ['step'], 'steps': [{'filter': 'twice > 0'}]")));

    assertThat(getGuard(change).state()).isEqualTo(Guard.State.FAILED);
    assertThat(getGuard(change).reason()).contains("cannot be reverted", "p.later");
  }

  @ParameterizedTest
  @CsvSource({"false, false, REVERTED", "true, false, FAILED", "true, true, FAILED"})
  void discardsOnlyTheStateOfItsOwnChange(
      boolean isAddedLater, boolean allowsReset, Guard.State expectedState) {
    createPipeline(PASS, "");
    String relay = "'kind': 'relay', 'inputs': ['step'], 'key': '%s'";
    cluster.applyChange(List.of(createNode("p.relay", relay.formatted("key"))));
    Operation totals =
        createNode(
            "q.totals",
            "'kind': 'junction', 'inputs': ['p.relay'], 'steps': [%s]%s"
                .formatted(COUNT, allowsReset ? ", 'resetState': true" : ""));
    if (!isAddedLater) {
      cluster.applyChange(List.of(totals));
    }
    ChangeView change =
        applyGuarded(
            "10m",
            createJunction(BAD_FILTER),
            createNode("p.relay", relay.formatted("value")),
            new Operation.AllowStateReset());
    if (isAddedLater) {
      cluster.applyChange(List.of(totals));
    }

    Guard guard = appendAndWait(change);

    assertThat(guard.state()).as(guard.reason()).isEqualTo(expectedState);
    assertThat(guard.reason()).contains(isAddedLater ? "q.totals" : "p.out lost");
  }

  @Test
  void neverSplitsUpsertedTotals() {
    String window = "{'window': {'time': 'time', 'size': '%s', 'correctFor': '1d'}}";
    cluster.applyChange(
        List.of(
            createNode("p.in", INGESTOR),
            createJunction(window.formatted("1h")),
            createNode(
                "p.out",
                "'kind': 'emitter', 'inputs': ['step'], 'sink': {'type': 'simulated', 'destination': 0, 'upsertKey': ['key']}")));
    ChangeView change =
        applyGuarded(
            "10m",
            createJunction(BAD_FILTER + ", " + window.formatted("2h")),
            new Operation.AllowStateReset());

    Guard guard = appendAndWait(change);

    assertThat(guard.state()).isEqualTo(Guard.State.FAILED);
    assertThat(guard.reason()).contains("would overwrite the first");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'set': {'value': '13'}}",
        "{'filter': 'value < 100'}",
        "{'filter': '1 / (value - 105) < 2'}"
      })
  void ignoresTheNodesOfALaterChange(String laterStep) {
    createPipeline(PASS, "");
    ChangeView change = applyGuarded("5s", createJunction("{'set': {'value': 'value + 100'}}"));
    cluster.applyChange(
        List.of(
            createNode(
                "q.step", "'kind': 'junction', 'inputs': ['p.step'], 'steps': [" + laterStep + "]"),
            createNode(
                "q.out",
                "'kind': 'emitter', 'inputs': ['step'], 'onReject': 'deadLetter', 'sink': {'type': 'simulated', 'destination': 1}")));

    Guard guard = appendAndWait(change);

    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.PASSED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'set': {'value': 'value + 100'}} | {'set': {'value': '13'}} | FAILED",
        "{'set': {'value': 'value + 100'}} | {'filter': 'value < 100'} | FAILED",
        "{'set': {'value': 'value + 100'}} | {'filter': 'value >= -1'} | PASSED",
        "{'filter': 'value >= 95'} | {'filter': 'value >= -1'} | REVERTED"
      })
  void revertsOnlyForWhatALaterEditCannotHaveCaused(
      String step, String laterStep, Guard.State expectedState) {
    String junction = "'kind': 'junction', 'inputs': ['step'], 'steps': [%s]";
    cluster.applyChange(
        List.of(
            createNode("p.in", INGESTOR),
            createJunction(PASS),
            createNode("p.later", junction.formatted(PASS)),
            createNode(
                "p.out",
                "'kind': 'emitter', 'inputs': ['later'], 'onReject': 'deadLetter', 'sink': {'type': 'simulated', 'destination': 0}")));
    appendValues(0, 100);
    ChangeView change = applyGuarded("5s", createJunction(step));
    cluster.applyChange(List.of(createNode("p.later", junction.formatted(laterStep))));

    Guard guard = appendAndWait(change);

    assertThat(guard.state()).as(guard.reason()).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({"false, value * 13, PASSED", "true, value * 13, FAILED", "false, 13, REVERTED"})
  void keepsTheBaselineOfRejectionsThroughAFailover(
      boolean isBeforeChange, String expression, Guard.State expectedState) {
    String step = "{'set': {'value': 'value %% 2 == 0 ? %s : value'}}";
    createPipeline(
        step.formatted(expression.equals("13") ? "value" : "13"), ", 'onReject': 'deadLetter'");
    if (isBeforeChange) {
      restartEmitterAndLeader();
    }
    ChangeView change = applyGuarded("30s", createJunction(step.formatted(expression)));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    restartEmitterAndLeader();

    Guard guard = appendAndWait(change);

    assertThat(guard.state()).as(guard.reason()).isEqualTo(expectedState);
  }

  @Test
  void passesAnEditOfPartitionsBeforeKeyedState() {
    String relay = "'kind': 'relay', 'inputs': ['in'], 'key': 'key', 'partitions': %d";
    cluster.applyChange(
        List.of(
            createNode("p.in", INGESTOR),
            createNode("p.relay", relay.formatted(2)),
            createNode(
                "p.step",
                "'kind': 'junction', 'inputs': ['relay'], 'steps': [%s, {'filter': 'state.count > 100'}]"
                    .formatted(COUNT)),
            createEmitter("")));
    appendValues(0, 100);

    Guard guard = appendAndWait(applyGuarded("5s", createNode("p.relay", relay.formatted(4))));

    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.PASSED);
  }

  @ParameterizedTest
  @CsvSource({"4, step, false", "1, step, true", "1, sums, false", "4, sums, true"})
  void comparesTheWindowsOfAReplacedJunction(int partitionCount, String name, boolean dropsCount) {
    for (String filter : List.of(PASS, BAD_FILTER)) {
      cluster = createCluster(1);
      String steps = WINDOW + (dropsCount ? ", {'drop': ['recordCount']}" : "");
      cluster.applyChange(
          List.of(
              createNode("p.in", INGESTOR + ", 'partitions': 1"),
              createJunction(steps),
              createEmitter("")));
      List<Operation> operations = new ArrayList<>();
      if (!name.equals("step")) {
        operations.add(Operation.delete("p.step"));
      }
      operations.add(createNode("p.in", INGESTOR + ", 'partitions': " + partitionCount));
      operations.add(
          createNode(
              "p." + name,
              "'kind': 'junction', 'inputs': ['in'], 'steps': [%s, %s]".formatted(filter, steps)));
      operations.add(
          createNode(
              "p.out",
              "'kind': 'emitter', 'inputs': ['%s'], 'sink': {'type': 'simulated', 'destination': 0}"
                  .formatted(name)));

      Guard guard = appendAndWait(applyGuarded("5s", operations.toArray(Operation[]::new)));

      assertThat(guard.reason())
          .contains(
              filter.equals(PASS) ? "No output fell" : "lost 95% of the records in its windows");
    }
  }

  @Test
  void failsIfNoJunctionContinuesAWindow() {
    createPipeline(WINDOW, "");

    Guard guard = appendAndWait(applyGuarded("5s", createJunction(BAD_FILTER)));

    assertThat(guard.state()).isEqualTo(Guard.State.FAILED);
    assertThat(guard.reason()).contains("windows of p.step");
  }

  @Test
  void failsWithoutAnyRecord() {
    createPipeline(PASS, "");

    Guard guard = waitForOutcome(applyGuarded("5s", createJunction(BAD_FILTER)));

    assertThat(guard.state()).isEqualTo(Guard.State.FAILED);
    assertThat(guard.reason()).contains("no record");
  }

  @ParameterizedTest
  @CsvSource({"0, 0, PASSED", "0, -95, FAILED", "95, 0, REVERTED"})
  void distinguishesOtherDataFromADropAfterASchemaEdit(
      int minValue, int firstValue, Guard.State expectedState) {
    createPipeline(PASS, "");
    ChangeView change =
        applyGuarded(
            "5s",
            createNode(
                "p.in",
                "'kind': 'ingestor', 'key': 'key', 'schema': {'key': 'string', 'value': 'int'}"),
            createJunction("{'filter': 'value >= %d'}".formatted(minValue)));

    appendBatch(
        createBatch(firstValue, firstValue + 100)
            .project(Schema.of(SCHEMA.getField(0), SCHEMA.getField(2))));

    assertThat(waitForOutcome(change).state()).isEqualTo(expectedState);
  }

  @Test
  void revertsWithTheRightsOfTheAuthor() {
    createPipeline(PASS, "");
    cluster.applyChange(
        List.of(
            createNode(
                "p.copy",
                "'kind': 'emitter', 'inputs': ['in'], 'sink': {'type': 'simulated', 'destination': 1, 'token': {'file': 'copy'}}")));
    scopes = List.of("p");

    Guard guard =
        appendAndWait(applyGuarded("10m", createJunction(BAD_FILTER), Operation.delete("p.copy")));

    assertThat(guard.state()).as(guard.reason()).isEqualTo(Guard.State.REVERTED);
  }

  /**
   * Each seed kills the leader and a data server at other times, and every second one also edits
   * the node again.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void revertsOnceAcrossFaultsAndNeverUndoesALaterEdit(long seed) {
    cluster = createCluster(seed);
    Simulation simulation = cluster.simulation;
    createPipeline(PASS, "");
    Map<String, String> original = getDefinitions();
    ChangeView change = applyGuarded("2s", createJunction(BAD_FILTER));
    boolean hasLaterEdit = seed % 2 == 0;
    appendValues(0, 100);

    for (String server :
        List.of(
            Objects.requireNonNull(simulation.getLeaderName()), cluster.members.pickDataServer())) {
      simulation.schedule(
          Duration.ofMillis(simulation.getRandom().nextInt(3000)),
          simulation.getServer(server)::kill);
    }
    if (hasLaterEdit) {
      ChangeRequest edit =
          new ChangeRequest(
              "later",
              "operator",
              "",
              null,
              null,
              false,
              List.of(createJunction(BAD_FILTER + HARMLESS)));
      simulation.schedule(
          Duration.ofMillis(simulation.getRandom().nextInt(2000, 4000)),
          () -> cluster.members.submitUntilActive(edit, _ -> {}));
    }
    simulation.runFor(Duration.ofSeconds(13));

    List<ChangeView> reverts =
        getHistory().stream().filter(view -> view.author().equals("guard")).toList();
    if (hasLaterEdit) {
      assertThat(getHistory().getFirst().id()).isEqualTo("later");
    } else {
      assertThat(getDefinitions()).isEqualTo(original);
    }
    assertThat(reverts).hasSizeLessThan(2);
    assertThat(getGuard(change).state())
        .isEqualTo(reverts.isEmpty() ? Guard.State.FAILED : Guard.State.REVERTED);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("guard.seedCount", 20));
  }

  private static ScriptedCluster createCluster(long seed) {
    return new ScriptedCluster(
        SimulatedCluster.createWithDefaultExecution(new Simulation(seed), 3));
  }

  private void createPipeline(String steps, String emitterProperties) {
    cluster.applyChange(
        List.of(
            createNode("p.in", INGESTOR), createJunction(steps), createEmitter(emitterProperties)));
    appendValues(0, 100);
    cluster.simulation.runFor(Duration.ofSeconds(1));
  }

  /** Creates one junction for each of {@code steps}, in series between an ingestor and a sink. */
  private void createChain(String... steps) {
    List<Operation> operations =
        new ArrayList<>(List.of(createNode("p.in", INGESTOR + ", 'partitions': 1")));
    for (int index = 0; index < steps.length; index++) {
      operations.add(createChainNode(index, steps[index]));
    }
    operations.add(
        createNode(
            "p.out",
            "'kind': 'emitter', 'inputs': ['n%d'], 'sink': {'type': 'simulated', 'destination': 0}"
                .formatted(steps.length - 1)));
    cluster.applyChange(operations);
  }

  private static Operation createChainNode(int index, String steps) {
    return createNode(
        "p.n" + index,
        "'kind': 'junction', 'inputs': ['%s'], 'steps': [%s]"
            .formatted(index == 0 ? "in" : "n" + (index - 1), steps));
  }

  private void appendKey(String key, int count) {
    appendBatch(Batch.fromRows(SCHEMA, Collections.nCopies(count, List.of(key, 0L, 1L))));
  }

  private ChangeView applyGuarded(String duration, Operation... operations) {
    ChangeRequest request =
        new ChangeRequest(
            "guarded",
            "operator",
            "",
            null,
            List.of(),
            null,
            false,
            List.of(operations),
            scopes,
            false,
            false,
            false,
            Guard.createWatching(duration, 0.2, scopes));
    ChangeView change = cluster.members.await(member -> member.control().submitChange(request));
    assertThat(change.refusal()).isNull();
    return change;
  }

  private void restartEmitterAndLeader() {
    Simulation simulation = cluster.simulation;
    simulation.getServer(cluster.getNode("p.out").instances().getFirst().primary()).kill();
    simulation.getServer(Objects.requireNonNull(simulation.getLeaderName())).kill();
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(8));
  }

  private Guard appendAndWait(ChangeView change) {
    appendValues(0, 100);
    return waitForOutcome(change);
  }

  private Guard waitForOutcome(ChangeView change) {
    for (int second = 0;
        second < 40 && getGuard(change).state() == Guard.State.WATCHING;
        second++) {
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
    return getGuard(change);
  }

  private void appendValues(long start, long end) {
    appendBatch(createBatch(start, end));
  }

  private static Batch createBatch(long start, long end) {
    return Batch.fromRows(
        SCHEMA,
        LongStream.range(start, end).mapToObj(value -> List.<Object>of("k", 0L, value)).toList());
  }

  private void appendBatch(Batch batch) {
    pendingAppendCount++;
    cluster.members.appendUntilAccepted(
        new AppendRequest(
            cluster.getNode(ingestorId).nodeKey(), "source", nextSequence++, -1, 0, batch),
        _ -> pendingAppendCount--);
    cluster.simulation.runUntil(() -> pendingAppendCount == 0, Duration.ofSeconds(10));
  }

  private Guard getGuard(ChangeView change) {
    return Objects.requireNonNull(
        cluster.members.await(member -> member.control().getChange(change.id())).guard());
  }

  private List<ChangeView> getHistory() {
    return cluster.members.await(member -> member.control().getHistory(Long.MAX_VALUE, 10));
  }

  private Map<String, String> getDefinitions() {
    return cluster
        .members
        .await(member -> member.control().getGraph(null))
        .definitionJsonByNodeId();
  }

  private static Operation createJunction(String steps) {
    return createNode("p.step", "'kind': 'junction', 'inputs': ['in'], 'steps': [" + steps + "]");
  }

  private static Operation createEmitter(String properties) {
    return createNode(
        "p.out",
        "'kind': 'emitter', 'inputs': ['step'], 'sink': {'type': 'simulated', 'destination': 0}"
            + properties);
  }

  private static Operation createNode(String nodeId, String properties) {
    return Operation.put(nodeId, ("{" + properties + "}").replace('\'', '"'));
  }
}
