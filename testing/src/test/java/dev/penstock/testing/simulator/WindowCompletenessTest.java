package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A window of {@code p.minutes} is marked complete exactly if it has all its records. */
final class WindowCompletenessTest {
  private static final long START_EPOCH_SECONDS = 1_800_000_000;
  private static final String MINUTE =
      "{'window': {'time': 'time', 'size': '60s', 'maxClockSkew': '5s', 'idleTimeout': '1h'}}";

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @Test
  void countsTheRecordsWhoseOptionalIntHasNoValueForAMean() {
    startGraph(
        createJunction(
            "minutes",
            "'a'",
            MINUTE.replace(
                "}}", ", 'aggregates': {'m': {'mean': 'int(time) > 2 ? int(time) : null'}}}}")));
    cluster.appendTimes("p.a", 1, 2, 3, 6, 60);

    assertThat(awaitWindows()).containsExactly("4 false");
    assertThat(cluster.getOutputs().getFirst().fields()).containsEntry("m", 4.5);
  }

  @Test
  void marksTheIntervalsThatWereEmittedBeforeAResetAsPartial() {
    Operation.Put junction = (Operation.Put) createJunction("minutes", "'a'", MINUTE);
    startGraph(junction);
    cluster.appendTimes("p.a", 0, 60, 61, 62);
    cluster.applyChange(
        List.of(new Operation.Put(junction.nodeId(), junction.definitionJson(), true)));
    // The reset has discarded the watermark, so the first two records are not late.
    cluster.appendTimes("p.a", 1, 2, 63);
    appendLaterMinute();

    assertThat(awaitWindows()).containsExactly("1 false", "3 true", "2 true", "1 true", "1 false");
  }

  @Test
  void marksTheRestOfASplitWindowAsPartialAfterAnEditOfItsTime() {
    startGraph(createJunction("minutes", "'a'", MINUTE));
    cluster.appendTimes("p.a", 60, 61, 62);
    String steps =
        "{'set': {'readAt': 'time'}}, " + MINUTE.replace("'time': 'time'", "'time': 'readAt'");
    cluster.applyChange(List.of(createJunction("minutes", "'a'", steps)));
    cluster.appendTimes("p.a", 63, 64);
    appendLaterMinute();

    assertThat(awaitWindows()).containsExactly("3 true", "2 true", "1 false");
  }

  @Test
  void marksTheRestOfASplitWindowAsPartialAfterItsRemovalIsReverted() {
    splitAndRestoreWindow();
    cluster.appendTimes("p.a", 63, 64);
    appendLaterMinute();

    assertThat(awaitWindows()).containsExactly("3 true", "2 true", "1 false");
  }

  @ParameterizedTest
  @CsvSource({"minutes, a, 1", "next, a, 1", "next, minutes, 1", "next, a, 2"})
  void marksTheRestOfASplitWindowAsPartialInAnotherJunctionOfItsSink(
      String name, String input, int destination) {
    startGraph(createJunction("minutes", "'a'", MINUTE));
    cluster.appendTimes("p.a", 60, 61, 62);
    cluster.applyChange(
        List.of(
            input.equals("a")
                ? Operation.delete("p.minutes")
                : createJunction("minutes", "'a'", ""),
            createJunction(name, "'" + input + "'", MINUTE),
            createEmitter(name, destination)));
    cluster.appendTimes("p.a", 63, 64);
    appendLaterMinute();

    assertThat(awaitWindows()).containsExactly("3 true", "2 true", "1 false");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", MINUTE})
  void marksTheRestOfASplitWindowAsPartialInARenamedJunction(String renamedSteps) {
    splitAndRemoveWindow();
    String renamed = "'kind': 'junction', 'renamedFrom': 'minutes', 'inputs': ['a'], 'steps': [";
    cluster.applyChange(
        List.of(
            Operation.delete("p.minutes"),
            createNode("p.next", "data-3", renamed + renamedSteps + "]"),
            createEmitter("next", 1)));
    cluster.applyChange(List.of(createJunction("next", "'a'", MINUTE)));
    cluster.appendTimes("p.a", 63, 64, 120);

    assertThat(awaitWindows()).containsExactly("3 true", "2 true");
  }

  @Test
  void marksTheRestOfASplitWindowAsPartialInAJunctionOfALaterChange() {
    splitAndRemoveWindow();
    cluster.applyChange(List.of(createJunction("next", "'a'", MINUTE), createEmitter("next", 1)));
    cluster.appendTimes("p.a", 63, 64, 120);

    assertThat(awaitWindows()).containsExactly("3 true", "2 true");
  }

  @Test
  void marksTheRestOfARestoredWindowAsPartialAfterALateRecord() {
    splitAndRestoreWindow();
    cluster.appendTimes("p.a", 0, 63, 64, 120);

    List<String> windows = awaitWindows();
    assertThat(windows).containsExactly("3 true", "1 true", "2 true");
  }

  @ParameterizedTest
  @CsvSource({"ingestor, true", "route, true", "commonFilter, false"})
  void marksAWindowPartialIfAChangeMovesSomeRecordsOfItsKeyToIt(String edit, boolean isPartial) {
    String router =
        "'kind': 'junction', 'inputs': ['clean'], 'routes': [{'name': 'odd', 'when': 'int(time) %% 2 == %d'}]";
    startGraph(
        createNode("p.b", "data-2", INGESTOR),
        createJunction("clean", "'a'", ""),
        createNode("p.router", "data-3", router.formatted(1)),
        createJunction("other", "'router:odd', 'b'", MINUTE),
        createJunction("minutes", "'router:default'", MINUTE));
    cluster.appendTimes("p.a", 0, 61);
    cluster.appendTimes("p.b", 61);

    cluster.applyChange(
        List.of(
            switch (edit) {
              case "ingestor" -> createJunction("minutes", "'router:default', 'b'", MINUTE);
              case "route" -> createNode("p.router", "data-3", router.formatted(2));
              default -> createJunction("clean", "'a'", "{'filter': 'size(key) < 9'}");
            }));
    cluster.appendTimes("p.a", 62, 120);

    assertThat(awaitWindows()).containsExactly("1 true", "1 " + isPartial);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", MINUTE})
  void marksTheRestOfASplitWindowAsPartialBehindASuccessorWithAnotherId(String firstSteps) {
    startGraph(createJunction("minutes", "'a'", MINUTE));
    cluster.appendTimes("p.a", 60, 61, 62);
    cluster.applyChange(
        List.of(
            Operation.delete("p.a"),
            Operation.delete("p.minutes"),
            createNode("p.b", "data-2", INGESTOR),
            createJunction("next", "'b'", firstSteps),
            createEmitter("next", 1)));
    cluster.applyChange(List.of(createJunction("next", "'b'", MINUTE)));
    cluster.appendTimes("p.b", 63, 64, 120);

    assertThat(awaitWindows()).containsExactly("3 true", "2 true");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void marksAWindowPartialIfSeveralChangesMoveSomeRecordsOfItsKeyToIt(
      boolean deletesOther, boolean splitsBetween) {
    String even = "{'filter': 'int(time) % 2 == 0'}, " + MINUTE;
    startGraph(
        createJunction("minutes", "'a'", even),
        createJunction("other", "'a'", even.replace("==", "!=")));
    cluster.appendTimes("p.a", 0, 61);

    cluster.applyChange(
        List.of(
            deletesOther
                ? Operation.delete("p.other")
                : createJunction("other", "'a'", "{'filter': false}, " + MINUTE)));
    if (splitsBetween) {
      cluster.applyChange(List.of(createJunction("minutes", "'a'", even.replace("1h", "2h"))));
    }
    cluster.applyChange(List.of(createJunction("minutes", "'a'", MINUTE)));
    cluster.appendTimes("p.a", 62, 120);

    assertThat(awaitWindows()).containsExactly("1 true", "1 true");
  }

  @Test
  void marksAWindowPartialWhoseRecordsWereDiscarded() {
    startGraph(createJunction("minutes", "'a'", MINUTE));
    cluster.appendTimes("p.a", 0);
    cluster.setPaused("p.minutes", true);
    cluster.appendTimes("p.a", 1);
    cluster.applyChange(
        List.of(
            createJunction("minutes", "'a'", "{'filter': true}, " + MINUTE),
            new Operation.KeepWindows()));
    AdminCommand discard = new AdminCommand.DiscardBacklog("p.minutes", 2, Map.of());
    cluster.members.await(member -> member.control().runCommand("operator", discard));
    cluster.setPaused("p.minutes", false);
    appendLaterMinute();

    assertThat(awaitWindows()).containsExactly("1 true", "1 false");
  }

  @Test
  void completesAChainedWindowWhicheverIngestorsHaveEmittedItsInputs() {
    startGraph(
        createNode("p.b", "data-2", INGESTOR),
        createJunction("quarters", "'a', 'b'", MINUTE.replace("60s", "15s")),
        createJunction("minutes", "'quarters'", MINUTE));
    appendQuarters();

    assertThat(awaitWindows()).containsExactly("4 false");
  }

  @Test
  void holdsAChainedWindowForAnIngestorThatIsBehindInEventTime() {
    startGraph(
        createNode("p.b", "data-2", INGESTOR),
        createJunction("quarters", "'a', 'b'", MINUTE.replace("60s", "15s").replace("1h", "1s")),
        createJunction("minutes", "'quarters'", MINUTE));
    appendWithIdleGaps("p.b", 0);
    appendWithIdleGaps("p.a", 0, 30, 60);
    appendWithIdleGaps("p.b", 30, 60);

    assertThat(awaitWindows()).containsExactly("4 false");
  }

  @Test
  void holdsAChainedWindowForARecordThatLagsBeyondTheFirstIdleTimeout() {
    startGraph(
        createNode("p.b", "data-2", INGESTOR),
        createJunction("clean", "'b'", ""),
        createJunction(
            "quarters", "'a', 'clean'", MINUTE.replace("60s", "15s").replace("1h", "2s")),
        createJunction("minutes", "'quarters'", MINUTE));
    cluster.setPaused("p.clean", true);
    cluster.appendTimes("p.b", 1);
    cluster.appendTimes("p.a", 20, 65);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    appendWithIdleGaps("p.b", 2);
    cluster.setPaused("p.clean", false);
    cluster.appendTimes("p.b", 70);

    assertThat(awaitWindows()).containsExactly("2 false");
  }

  @ParameterizedTest
  @CsvSource({"p.clean, sort", "p.sorted, sort", "p.clean, chain", "p.clean, relay"})
  void keepsASessionWholeWhileAPauseHoldsItsRecordsUpstream(String pausedId, String path) {
    String sort = "{'sort': {'time': 'time', 'lateness': '1s', 'idleTimeout': '1h'}}";
    startGraph(
        createNode("p.b", "data-2", INGESTOR),
        createJunction("clean", "'b'", ""),
        createJunction("sorted", "'a', 'clean'", sort),
        path.equals("relay")
            ? createNode("p.next", "data-3", "'kind': 'relay', 'key': 'key', 'inputs': ['sorted']")
            : createJunction("next", "'sorted'", path.equals("chain") ? sort : ""),
        createJunction(
            "minutes",
            "'next'",
            "{'window': {'time': 'time', 'gap': '5s', 'idleTimeout': '12s'}}"));
    for (long second = 0; second < 45; second++) {
      if (second == 10 || second == 35) {
        cluster.setPaused(pausedId, second == 10);
      }
      cluster.appendTimes("p.a", second);
      // Behind a keyed relay, the session would wait for the held records of any key.
      if (!path.equals("relay")) {
        cluster.appendRecords("p.b", List.of("other"));
      }
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(cluster.getOutputs()).isEmpty();
    cluster.appendTimes("p.a", 100, 102, 104, 106);
    assertThat(awaitWindows()).containsExactly("45 false");
  }

  /** The window of {@code silent} becomes idle during the pause, in a partition that has no lag. */
  @ParameterizedTest
  @CsvSource({"p.clean, false", "p.quarters, false", "p.clean, true"})
  void holdsARekeyedWindowForARowThatAPauseHasKeptUpstream(String pausedId, boolean pausesOther) {
    startGraph(
        createNode("p.b", "data-2", INGESTOR),
        createJunction("clean", "'b'", ""),
        createJunction("check", "'a'", ""),
        createJunction(
            "quarters",
            "'check', 'clean'",
            MINUTE.replace("60s", "15s").replace("1h", "14s") + ", {'set': {'feeder': 1}}"),
        createNode(
            "p.spread", "data-3", "'kind': 'relay', 'key': 'feeder', 'inputs': ['quarters']"),
        createJunction("minutes", "'spread'", MINUTE.replace("1h", "25s")));
    cluster.appendRecords("p.a", List.of("silent"));
    cluster.appendTimes("p.a", 0, 60, 75);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.setPaused(pausedId, true);
    for (long second = 0; second < 40; second++) {
      cluster.appendTimes("p.a", 76);
      cluster.appendTimes("p.b", 76);
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
    cluster.setPaused("p.check", pausesOther);
    cluster.setPaused(pausedId, false);
    cluster.simulation.runFor(Duration.ofSeconds(pausesOther ? 30 : 0));
    cluster.setPaused("p.check", false);
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getOutputs())
        .isNotEmpty()
        .noneMatch(output -> output.id().endsWith("/late"));
  }

  @ParameterizedTest
  @CsvSource({"p.minutes, false", "p.minutes, true", "p.clean, false", "p.clean, true"})
  void keepsTheOutputsOfABacklogWhenAnotherIngestorIsConnected(String pausedId, boolean sendsKey) {
    String steps =
        MINUTE.replace("}}", ", 'aggregates': {'m': {'sum': 'size(key) > 1 ? 1 : null'}}}}");
    startGraph(createJunction("clean", "'a'", ""), createJunction("minutes", "'clean'", steps));
    cluster.setPaused(pausedId, true);
    cluster.appendTimes("p.a", 0, 120, 60);
    cluster.applyChange(
        List.of(
            createNode("p.b", "data-2", INGESTOR),
            createJunction("minutes", "'clean', 'b'", steps)));
    cluster.appendRecords("p.b", List.of(sendsKey ? "k" : "other"));
    cluster.setPaused(pausedId, false);

    assertThat(awaitWindows())
        .containsExactlyElementsOf(
            sendsKey ? List.of("1 false", "1 true", "1 true") : List.of("1 false", "1 true"));
  }

  @Test
  void keepsTheOutputsOfABacklogWhileTheBarrierOfANewInputLags() {
    startGraph(
        createNode("p.b", "data-2", INGESTOR),
        createJunction("right", "'b'", "{'state': {'n': {'initial': 0, 'update': 1}}}"),
        createJunction("clean", "'a'", ""),
        createJunction("minutes", "'clean'", MINUTE));
    cluster.setPaused("p.clean", true);
    cluster.setPaused("p.right", true);
    cluster.appendTimes("p.a", 0, 120, 60);
    cluster.applyChange(List.of(createJunction("minutes", "'clean', 'right'", MINUTE)));
    cluster.setPaused("p.clean", false);

    assertThat(awaitWindows()).containsExactly("1 false", "1 true");
  }

  @Test
  void completesNoChainedWindowOnTheWindowsThatAChangeSplits() {
    String steps = MINUTE.replace("'60s'", "'15s', 'lateness': '10s'");
    startGraph(
        createJunction("quarters", "'a'", steps), createJunction("minutes", "'quarters'", MINUTE));
    cluster.appendTimes("p.a", 5, 50, 62);
    cluster.applyChange(List.of(createJunction("quarters", "'a'", "{'filter': true}, " + steps)));
    cluster.appendTimes("p.a", 58, 90, 150);

    assertThat(awaitWindows()).containsExactly("2 true", "1 true", "1 true");
  }

  @Test
  void creditsNoEventTimeToTheIngestorOfTheLatestRecord() {
    startGraph(
        createNode("p.b", "data-2", INGESTOR),
        createJunction("quarters", "'a', 'b'", MINUTE.replace("60s", "15s").replace("1h", "2s")),
        createJunction("minutes", "'quarters'", MINUTE));
    appendWithIdleGaps("p.b", 0);
    cluster.appendTimes("p.a", 30, 60);
    appendWithIdleGaps("p.b", 15, 45, 60);

    assertThat(awaitWindows()).containsExactly("4 false");
  }

  @Test
  void creditsNoLaterStepOfASlidingWindowToADelayedIngestor() {
    String sliding = MINUTE.replace("'60s'", "'30s', 'slide': '15s'").replace("1h", "1s");
    startGraph(
        createNode("p.b", "data-2", INGESTOR),
        createJunction("sliding", "'a', 'b'", sliding),
        createJunction("minutes", "'sliding'", MINUTE));
    appendWithIdleGaps("p.a", 50);
    appendWithIdleGaps("p.b", 50);
    appendWithIdleGaps("p.a", 70);
    appendWithIdleGaps("p.b", 55, 70);

    assertThat(awaitWindows()).containsExactly("6 false");
  }

  private void appendWithIdleGaps(String nodeId, long... eventSeconds) {
    for (long second : eventSeconds) {
      cluster.appendTimes(nodeId, second);
      cluster.simulation.runFor(Duration.ofSeconds(5));
    }
  }

  @Test
  void completesAChainedWindowPromptlyBehindAReplicatedRelay() {
    startGraph(
        createNode("p.b", "data-2", INGESTOR),
        createJunction("quarters", "'a', 'b'", MINUTE.replace("60s", "15s")),
        createNode(
            "p.relay",
            "data-3",
            "'kind': 'relay', 'durability': 'replicated', 'inputs': ['quarters']"),
        createJunction("minutes", "'relay'", MINUTE));
    appendQuarters();

    assertThat(awaitWindows()).containsExactly("4 false");
  }

  @Test
  void completesAChainedWindowPromptlyWithManyIngestors() {
    List<String> names = IntStream.range(0, 33).mapToObj(index -> "in" + index).toList();
    String inputs = "'" + String.join("', '", names) + "'";
    startGraph(
        Stream.concat(
                names.stream().map(name -> createNode("p." + name, "data-1", INGESTOR)),
                Stream.of(
                    createJunction(
                        "quarters", inputs, MINUTE.replace("60s", "15s").replace("1h", "2s")),
                    createJunction("minutes", "'quarters'", MINUTE)))
            .toArray(Operation[]::new));
    names.forEach(name -> cluster.appendTimes("p." + name, 0));
    appendWithIdleGaps("p." + names.getLast(), 15);
    names.forEach(name -> cluster.appendTimes("p." + name, 60));

    assertThat(awaitWindows()).containsExactly("2 false");
  }

  private void appendQuarters() {
    for (long second = 0; second <= 75; second += 15) {
      for (String nodeId : second <= 15 ? List.of("p.a", "p.b") : List.of("p.b", "p.a")) {
        cluster.appendTimes(nodeId, second);
      }
    }
  }

  @Test
  void completesTheBacklogOfAnIngestorThatHasBeenReplacedTwice() {
    String steps =
        MINUTE.replace("}}", ", 'aggregates': {'m': {'sum': 'size(key) > 1 ? 1 : null'}}}}");
    startGraph(createJunction("minutes", "'a'", steps));
    cluster.setPaused("p.minutes", true);
    cluster.appendTimes("p.a", 0, 1, 60, 2);
    for (List<String> names : List.of(List.of("a", "b"), List.of("b", "c"))) {
      cluster.applyChange(
          List.of(
              Operation.delete("p." + names.getFirst()),
              createNode(
                  "p." + names.getLast(),
                  "data-1",
                  INGESTOR + ", 'renamedFrom': '" + names.getFirst() + "'"),
              createJunction("minutes", "'" + names.getLast() + "'", steps)));
    }
    cluster.setPaused("p.minutes", false);

    assertThat(awaitWindows()).containsExactly("2 false", "1 true", "1 true");
  }

  @ParameterizedTest
  @CsvSource({"p.a, p.b", "p.b, p.a"})
  void deliversTheWindowsOfAKeyFromTwoIngestorsInOrder(String firstId, String secondId) {
    startGraph(
        createNode("p.b", "data-2", INGESTOR), createJunction("minutes", "'a', 'b'", MINUTE));
    cluster.setPaused("p.out", true);
    List<String> nodeIds = List.of(firstId, secondId);
    for (long minute = 0; minute <= 8; minute++) {
      for (String nodeId : minute % 2 == 0 ? nodeIds : nodeIds.reversed()) {
        cluster.appendTimes(nodeId, minute * 60);
      }
      if (minute == 4) {
        cluster.applyChange(
            List.of(createJunction("minutes", "'a', 'b'", MINUTE.replace("1h", "2h"))));
      }
    }
    cluster.setPaused("p.out", false);

    assertThat(awaitWindows()).hasSize(8);
    assertWindowsSorted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheOrderOfASharedKeyWhenAChangeHasOnlyOneIngestorInScope(boolean disconnectsIngestor) {
    startGraph(
        createNode("p.b", "data-2", INGESTOR),
        createJunction("left", "'a'", ""),
        createJunction("right", "'b'", ""),
        createJunction("minutes", "'left', 'right'", MINUTE));
    cluster.setPaused("p.out", true);
    for (int minute = 0; minute < 4; minute++) {
      cluster.appendTimes("p.a", minute * 60L);
      cluster.appendTimes("p.b", minute * 60L);
      String filter = "{'filter': 'size(key) < " + (minute + 2) + "'}";
      cluster.applyChange(
          List.of(
              minute < 3
                  ? createJunction("left", "'a'", filter)
                  : disconnectsIngestor
                      ? createJunction("minutes", "'right'", MINUTE)
                      : createJunction("right", "'b'", filter)));
    }
    if (disconnectsIngestor) {
      cluster.appendTimes("p.b", 240, 300);
    }
    cluster.setPaused("p.out", false);

    assertThat(awaitWindows()).hasSize(disconnectsIngestor ? 5 : 4);
    assertWindowsSorted();
  }

  @Test
  void emitsTheWindowsThatAnotherIngestorHasSplitUnderTheirRevisionAfterAFailover() {
    startGraph(
        createNode("p.b", "data-2", INGESTOR),
        createJunction("left", "'a'", ""),
        createJunction("right", "'b'", ""),
        createJunction("minutes", "'left', 'right'", MINUTE));
    cluster.appendTimes("p.a", 0);
    cluster.applyChange(List.of(createJunction("left", "'a'", "{'filter': true}")));
    cluster.appendTimes("p.b", 60);
    cluster.setPaused("p.left", true);
    cluster.applyChange(List.of(createJunction("right", "'b'", "{'filter': true}")));
    // The successor does not know which keys were deferred.
    cluster.simulation.getServer("data-3").kill();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.applyChange(
        List.of(
            createNode(
                "p.new",
                "data-2",
                "'kind': 'emitter', 'inputs': ['minutes'], 'sink': {'destination': 2}")));
    cluster.setPaused("p.left", false);

    assertThat(awaitWindows()).containsExactly("1 true", "1 true");
    assertThat(cluster.getOutputs()).allMatch(output -> output.destination() == 1);
  }

  @Test
  void marksTheRestOfASplitWindowAsPartialAfterItsWholePipelineIsRestored() {
    startGraph(createJunction("minutes", "'a'", MINUTE));
    cluster.appendTimes("p.a", 60, 61, 62);
    cluster.applyChange(Stream.of("p.a", "p.minutes", "p.out").map(Operation::delete).toList());
    cluster.simulation.runFor(Duration.ofSeconds(2));
    startGraph(createJunction("minutes", "'a'", MINUTE));
    cluster.appendTimes("p.a", 63, 64, 120);

    assertThat(awaitWindows()).containsExactly("3 true", "2 true");
  }

  @ParameterizedTest
  @CsvSource({"p, 1, true", "p, 2, true", "q, 1, true", "q, 2, false"})
  void marksTheRestOfASplitWindowAsPartialBehindALaterIngestorOfItsPipelineOrSink(
      String pipeline, int destination, boolean isPartial) {
    startGraph(createJunction("minutes", "'a'", MINUTE));
    cluster.appendTimes("p.a", 60, 61, 62);
    cluster.applyChange(Stream.of("p.a", "p.minutes", "p.out").map(Operation::delete).toList());
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.applyChange(
        List.of(
            createNode(pipeline + ".b", "data-2", INGESTOR),
            createNode(
                pipeline + ".next",
                "data-3",
                "'kind': 'junction', 'inputs': ['b'], 'steps': [" + MINUTE + "]"),
            SequencedCluster.createEmitter(pipeline + ".sink", "data-3", "next", destination)));
    cluster.appendTimes(pipeline + ".b", 63, 64, 120);

    assertThat(awaitWindows()).containsExactly("3 true", "2 " + isPartial);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksTheRestOfAKeptWindowAsPartialAfterItsIngestorIsRestored(boolean isRepartitioned) {
    startGraph(createJunction("minutes", "'a'", MINUTE), createNode("p.b", "data-2", INGESTOR));
    cluster.appendTimes("p.a", 60, 61, 62);
    cluster.applyChange(
        List.of(createJunction("minutes", "'b'", MINUTE), new Operation.KeepWindows()));
    if (isRepartitioned) {
      cluster.applyChange(List.of(createNode("p.a", "data-1", INGESTOR + ", 'partitions': 2")));
    }
    cluster.applyChange(List.of(Operation.delete("p.a")));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.applyChange(Stream.of("p.minutes", "p.out").map(Operation::delete).toList());
    startGraph(createJunction("minutes", "'a'", MINUTE));
    cluster.appendTimes("p.a", 63, 64, 120);

    assertThat(awaitWindows()).containsExactly("3 true", "2 true");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesNoWindowThatAFormerOneWithALargerSkewHasHad(boolean isDeletedEarlier) {
    String window = "{'window': {'time': 'time', 'size': '1s', 'maxClockSkew': '%ds'}}";
    long second = START_EPOCH_SECONDS + 60;
    startGraph(createJunction("minutes", "'a'", window.formatted(600)));
    cluster.appendTimes("p.a", second);
    if (isDeletedEarlier) {
      cluster.applyChange(List.of(Operation.delete("p.minutes"), Operation.delete("p.out")));
    }
    List<Operation> operations =
        new ArrayList<>(
            List.of(createJunction("next", "'a'", window.formatted(1)), createEmitter("next", 1)));
    if (!isDeletedEarlier) {
      operations.add(Operation.delete("p.minutes"));
    }
    cluster.applyChange(operations);
    cluster.simulation.runFor(Duration.ofSeconds(60));
    cluster.appendTimes("p.a", second - 10, second, second + 1);

    assertThat(awaitWindows()).containsExactly("1 true", "1 true", "1 true");
  }

  @Test
  void completesNoWindowThatASiblingWithALargerSkewHasLostInAnEarlierChange() {
    String window = "{'window': {'time': 'time', 'size': '1s', 'maxClockSkew': '%ds'}}";
    String filter = "{'filter': 'size(key) == %d'}";
    long second = START_EPOCH_SECONDS + 60;
    startGraph(
        createJunction("formerKeys", "'a'", filter.formatted(1)),
        createJunction("nextKeys", "'a'", filter.formatted(2)),
        createJunction("former", "'formerKeys'", window.formatted(600)),
        createJunction("next", "'nextKeys'", window.formatted(1)),
        createJunction("minutes", "'former', 'next'", ""));
    cluster.appendTimes("p.a", second);
    cluster.applyChange(List.of(createJunction("formerKeys", "'a'", filter.formatted(3))));
    cluster.applyChange(List.of(createJunction("nextKeys", "'a'", filter.formatted(1))));
    cluster.simulation.runFor(Duration.ofSeconds(60));
    cluster.appendTimes("p.a", second - 10, second, second + 1);

    assertThat(awaitWindows()).containsExactly("1 true", "1 true", "1 true");
  }

  @Test
  void completesAWindowBesideASiblingWhoseEarlierEditHasMovedNoKey() {
    String window = "{'window': {'time': 'time', 'size': '1s', 'maxClockSkew': '%ds'}}";
    String filter = "{'filter': 'size(key) == %d'}";
    long second = START_EPOCH_SECONDS + 60;
    startGraph(
        createJunction("sibling", "'a'", window.formatted(600)),
        createJunction("nextKeys", "'a'", filter.formatted(2)),
        createJunction("minutes", "'nextKeys'", window.formatted(1)));
    cluster.appendTimes("p.a", START_EPOCH_SECONDS);
    cluster.applyChange(
        List.of(createJunction("sibling", "'a'", window.formatted(600) + ", {'set': {'n': '1'}}")));
    cluster.applyChange(List.of(createJunction("nextKeys", "'a'", filter.formatted(1))));
    cluster.simulation.runFor(Duration.ofSeconds(60));
    cluster.appendTimes("p.a", second, second + 1);

    assertThat(awaitWindows()).startsWith("1 false");
  }

  /** Opens and closes a window that starts more than {@code maxClockSkew} after every change. */
  private void appendLaterMinute() {
    cluster.simulation.runFor(Duration.ofSeconds(130));
    long endSeconds =
        (START_EPOCH_SECONDS + TimeUnit.NANOSECONDS.toSeconds(cluster.simulation.getNowNanos()))
            / 60
            * 60;
    cluster.appendTimes("p.a", endSeconds - 60, endSeconds);
  }

  private void splitAndRemoveWindow() {
    startGraph(createJunction("minutes", "'a'", MINUTE));
    cluster.appendTimes("p.a", 60, 61, 62);
    cluster.applyChange(List.of(createJunction("minutes", "'a'", "")));
  }

  private void splitAndRestoreWindow() {
    splitAndRemoveWindow();
    cluster.applyChange(List.of(createJunction("minutes", "'a'", MINUTE)));
  }

  private void assertWindowsSorted() {
    assertThat(cluster.getOutputs())
        .extracting(output -> output.fields().get("windowStart"))
        .isSorted();
  }

  private void startGraph(Operation... nodes) {
    cluster.applyChange(
        Stream.concat(
                Stream.of(nodes),
                Stream.of(createNode("p.a", "data-1", INGESTOR), createEmitter("minutes", 1)))
            .toList());
  }

  private static Operation createEmitter(String input, int destination) {
    return createNode(
        "p.out",
        "data-3",
        "'kind': 'emitter', 'inputs': ['%s'], 'sink': {'destination': %d}"
            .formatted(input, destination));
  }

  static Operation createJunction(String name, String inputs, String steps) {
    return createNode(
        "p." + name,
        "data-3",
        "'kind': 'junction', 'inputs': [" + inputs + "], 'steps': [" + steps + "]");
  }

  /** Returns {@code recordCount} and {@code partial} of each output. */
  private List<String> awaitWindows() {
    cluster.simulation.runFor(Duration.ofSeconds(10));
    return cluster.getOutputs().stream()
        .map(output -> output.fields().get("recordCount") + " " + output.fields().get("partial"))
        .toList();
  }
}
