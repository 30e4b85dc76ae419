package dev.penstock.testing.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Replays through a state whose history has more than a bad change and its revert. Afterwards the
 * sink has the right rows, or is untouched.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ReplayHistoryTest extends ReplayFixture {
  private static final String TOTAL =
      "{state: {total: {initial: 0, update: state.total + value}}}, {set: {total: state.total}}";
  private static final String TIME = "{set: {time: timestamp(value)}}, ";
  private static final String WINDOW =
      TIME
          + "{window: {time: time, size: 100s, idleTimeout: 1h, aggregates: {total: {sum: value}}}}";
  private static final String PRICED_WINDOW =
      "middle: {kind: junction, inputs: [clean], steps: ["
          + TIME
          + "{window: {time: time, size: 100s, idleTimeout: 1h, aggregates: {value: {sum: value}}}}]}\n"
          + "      priced: {kind: junction, inputs: [middle], steps: [%s]}";
  private static final String SORT = TIME + "{sort: {time: time, lateness: 50s, idleTimeout: 1h}}";
  private static final String IDLE_WINDOW =
      TIME
          + "{window: {time: time, size: 100s, idleTimeout: 1s, aggregates: {value: {sum: value}}}}";
  private static final String IDLE_SORT =
      TIME + "{sort: {time: time, lateness: 50s, idleTimeout: 1s}}";
  private static final String PASS = "{filter: value >= 0}";
  private static final String DROP = "{filter: value < 0}";

  /**
   * The pipeline {@code source -> clean -> step -> out}, with the unconnected ingestor {@code
   * other}.
   */
  private final class Graph {
    final String name;
    final Pipeline pipeline;
    String cleanInputs = "source";
    String stepInputs = "clean";
    String stepName = "step";
    String stepProperties = "";
    String emitterInput = "step";
    String steps;
    String furtherNodes = "";
    String key = "k";
    String sourceName = "source";
    String sourceProperties = "";

    Graph(String name, String steps) {
      this.name = name;
      this.steps = steps;
      pipeline = createPipeline(name);
    }

    String applySteps(String cleanSteps) throws IOException {
      return pipeline.applyText(
          """
          pipelines:
            %s:
              nodes:
                %s: {%skind: ingestor, key: key, schema: {key: string, value: int}}
                other: {kind: ingestor, key: key, schema: {key: string, value: int}}
                clean: {kind: junction, inputs: [%s], steps: [%s]}
                %s: {%skind: junction, inputs: [%s], steps: [%s]}
                out: {kind: emitter, inputs: [%s], sink: {type: http, url: "%s"}}
                %s
          """
              .formatted(
                  name,
                  sourceName,
                  sourceProperties,
                  cleanInputs,
                  cleanSteps,
                  stepName,
                  stepProperties,
                  stepInputs,
                  steps,
                  emitterInput.equals("step") ? stepName : emitterInput,
                  sink.getUrl(name),
                  furtherNodes));
    }

    void sendValues(String ingestor, long... values) throws IOException {
      for (long value : values) {
        sendValue(name + "." + ingestor, key, value);
      }
    }

    void discardValue(String junction, long value) throws IOException {
      pipeline.runJson("pause", name + "." + junction, "--yes");
      sendValues("source", value);
      pipeline.runJson("backlog", "discard", name + "." + junction, "--all", "--yes");
      pipeline.runJson("resume", name + "." + junction, "--yes");
    }

    void waitForTotals(Long... totals) {
      waitUntil(() -> assertTotals(totals));
    }

    long waitForFirstTotal() {
      waitUntil(() -> assertThat(getLatestById(name)).isNotEmpty());
      return sink.getDeliveries(name).getFirst().path("total").asLong();
    }

    void assertTotals(Long... totals) {
      assertThat(getLatestById(name).values())
          .extracting(record -> record.path("total").asLong())
          .containsExactlyInAnyOrder(totals);
    }

    void replayExactly(String revision, String... options) {
      assertThat(replayFrom(pipeline, name, revision, options).path("exact").asBoolean()).isTrue();
    }

    void assertUntouched(String revision, String cause, String... options) throws IOException {
      Map<String, JsonNode> rows = getLatestById(name);
      assertRefused(pipeline, name, revision, cause, options);
      assertThat(getLatestById(name)).isEqualTo(rows);
    }

    /** The expected failure {@code bugId}: a replay after which the totals have the {@code sum}. */
    void expectSum(String bugId, String revision, long sum, String... options) {
      expectExactReplay(
          bugId, pipeline, name, revision, () -> assertThat(sumTotals()).isEqualTo(sum), options);
    }

    /** The expected failure {@code bugId}: a replay that changes none of the sink's rows. */
    void expectSameRows(String bugId, String revision) {
      Map<String, JsonNode> rows = getLatestById(name);
      expectExactReplay(
          bugId,
          pipeline,
          name,
          revision,
          () -> assertThat(getLatestById(name)).containsAllEntriesOf(rows));
    }

    long sumTotals() {
      return getLatestById(name).values().stream()
          .mapToLong(row -> row.path("total").asLong())
          .sum();
    }
  }

  private static String multiplyValue(int factor) {
    return "{set: {value: value * " + factor + "}}";
  }

  @Test
  void correctsTheTotalsOfAnIngestorOutsideTheChange() throws IOException {
    Graph graph = new Graph("second", TOTAL);
    graph.stepInputs = "clean, other";
    graph.applySteps(PASS);
    graph.sendValues("source", 1);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1000);
    graph.applySteps(PASS);
    graph.sendValues("other", 10);
    graph.waitForTotals(1L, 11L);

    graph.replayExactly(badRevision, "--install-state");

    graph.waitForTotals(1L, 1001L, 1011L);
  }

  @Test
  void keepsThePriceOfEarlierRecordsThroughTwoForwardFixes() throws IOException {
    Graph graph = new Graph("priced", TOTAL);
    graph.applySteps(multiplyValue(10));
    graph.sendValues("source", 1000);
    String badRevision = graph.applySteps(multiplyValue(200));
    graph.sendValues("source", 1);
    graph.applySteps(multiplyValue(20));
    graph.replayExactly(badRevision, "--install-state");
    graph.waitForTotals(10_000L, 10_020L);

    badRevision = graph.applySteps(multiplyValue(300));
    graph.sendValues("source", 1);
    graph.applySteps(multiplyValue(30));
    graph.replayExactly(badRevision, "--install-state");

    graph.sendValues("source", 1);
    graph.waitForTotals(10_000L, 10_020L, 10_050L, 10_080L);
  }

  @Test
  void ignoresTheBackfillOfAnotherEmitter() throws IOException {
    Graph graph = new Graph("backfilled", TOTAL);
    String firstRevision = graph.applySteps(multiplyValue(10));
    graph.sendValues("source", 1000);
    graph.furtherNodes =
        "copy: {kind: emitter, inputs: [step], sink: {type: http, url: '%s'}}"
            .formatted(sink.getUrl("backfilledCopy"));
    graph.applySteps(multiplyValue(20));
    graph.pipeline.runJson(
        "replay",
        "backfilled.copy",
        "--from-revision",
        firstRevision,
        "--rebuild-state",
        "--id-suffix",
        "",
        "--yes");
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1);
    graph.applySteps(multiplyValue(20));

    graph.replayExactly(badRevision, "--install-state");

    graph.waitForTotals(10_000L, 10_020L);
  }

  @Test
  void keepsTheStepsThatAReplayGaveAnIngestorWithoutItsBarrier() throws IOException {
    Graph graph = new Graph("repeated", TOTAL);
    String priced = "priced: {kind: junction, inputs: [other], steps: [%s]}";
    graph.stepInputs = "clean, priced";
    graph.furtherNodes = priced.formatted(multiplyValue(10));
    graph.applySteps(PASS);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1);
    graph.sendValues("other", 100);
    graph.applySteps(PASS);
    graph.furtherNodes = priced.formatted(multiplyValue(20));
    graph.applySteps(PASS);
    graph.replayExactly(badRevision, "--install-state");
    graph.waitForTotals(1L, 2001L);
    badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1);
    graph.applySteps(PASS);

    graph.replayExactly(badRevision, "--install-state");

    graph.waitForTotals(1L, 2001L, 2002L);
  }

  @Test
  void repeatsAnEarlierFilterInTheJunctionOfAWindow() throws IOException {
    Graph graph = new Graph("edited", TOTAL);
    String window =
        "middle: {kind: junction, inputs: [clean], steps: [{filter: value > %d}, "
            + TIME
            + "{window: {time: time, size: 100s, idleTimeout: 1h, aggregates: {value: {sum: value}}}}]}";
    graph.stepInputs = "middle";
    graph.furtherNodes = window.formatted(1);
    graph.applySteps(PASS);
    graph.sendValues("source", 1, 2, 100);
    graph.furtherNodes = window.formatted(0);
    graph.applySteps(PASS);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 200);
    graph.applySteps(PASS);
    graph.waitForTotals(2L, 102L);

    graph.replayExactly(badRevision);

    graph.waitForTotals(2L, 102L, 302L);
  }

  @Test
  void keepsThePriceOfARecordThatASortHeldAtTheStart() throws IOException {
    Graph graph = new Graph("held", TOTAL);
    graph.cleanInputs = "sorted";
    graph.furtherNodes =
        "sorted: {kind: junction, inputs: [source], steps: ["
            + TIME
            + "{sort: {time: time, lateness: 50s, idleTimeout: 1h}}]}";
    graph.applySteps(multiplyValue(10));
    graph.sendValues("source", 1);
    String badRevision = graph.applySteps(multiplyValue(200));
    graph.sendValues("source", 100);
    graph.applySteps(multiplyValue(20));
    graph.sendValues("source", 200, 300);
    graph.waitForTotals(10L, 20_010L, 24_010L);

    graph.replayExactly(badRevision);
    graph.assertTotals(10L, 2010L, 6010L);
  }

  /** The record 30 follows the record 20 of the range, so its total was wrong too. */
  @Test
  void correctsTheTotalOfASortedRecordFromBeforeTheRange() throws IOException {
    String steps = SORT + ", " + TOTAL + ", {set: {total: total * %d}}";
    Graph graph = new Graph("overtaken", steps.formatted(10));
    graph.applySteps(PASS);
    graph.sendValues("source", 30);
    graph.steps = steps.formatted(1000);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 20);
    graph.steps = steps.formatted(100);
    graph.applySteps(PASS);
    graph.sendValues("source", 200);
    graph.waitForTotals(300L);

    graph.replayExactly(badRevision);
    graph.assertTotals(2000L, 500L);
  }

  @Test
  void omitsADeadLetterFromTheWarmUp() throws IOException {
    Graph graph = new Graph("lettered", TOTAL + ", {set: {share: 10 / (value - 1000)}}");
    graph.applySteps(PASS);
    graph.sendValues("source", 1000, 1);
    graph.waitForTotals(1L);
    graph.steps = TOTAL + ", {set: {share: 10 / (value + 1)}}";
    graph.applySteps(PASS);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1);
    graph.applySteps(PASS);

    graph.replayExactly(badRevision);

    graph.assertTotals(1L, 2L);
  }

  @Test
  void keepsStateExpiredAfterExpireAfterWasRaised() throws Exception {
    String steps = TOTAL.replace("value}", "value, expireAfter: %s}");
    Graph graph = new Graph("revived", steps.formatted("1s"));
    graph.applySteps(PASS);
    graph.sendValues("source", 1000);
    Thread.sleep(1100);
    graph.steps = steps.formatted("1h");
    graph.applySteps(PASS);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1);
    graph.applySteps(PASS);

    graph.replayExactly(badRevision, "--install-state");
    graph.sendValues("source", 1);
    graph.waitForTotals(1000L, 1L, 2L);
  }

  @Test
  void repeatsEachResetOfAJunctionBeforeAnOlderState() throws IOException {
    Graph graph = new Graph("upstreamResets", "{deduplicate: {fields: [value], within: 1h}}");
    graph.emitterInput = "totals";
    graph.furtherNodes = "totals: {kind: junction, inputs: [step], steps: [" + TOTAL + "]}";
    graph.stepInputs = "source";
    graph.applySteps(PASS);
    for (String changeId : List.of("firstReset", "secondReset")) {
      graph.sendValues("source", 1000);
      resetStep(changeId, graph.name, graph.steps);
    }
    String steps = graph.steps;
    graph.steps = DROP + ", " + steps;
    String badRevision = graph.applySteps(PASS);
    graph.sendValues("source", 1);
    graph.steps = steps;
    graph.applySteps(PASS);

    graph.replayExactly(badRevision);
    graph.assertTotals(1000L, 2000L, 2001L);
  }

  @Test
  void repeatsAVariableThatWasRemovedBeforeTheRange() throws IOException {
    Graph graph =
        new Graph(
            "removed",
            "{state: {count: {initial: 0, update: state.count + 1}}}, {set: {value: value * state.count}}, "
                + TOTAL);
    graph.stepProperties = "resetState: true, ";
    graph.applySteps(PASS);
    graph.sendValues("source", 10, 100);
    graph.steps = TOTAL;
    graph.applySteps(PASS);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1);
    graph.applySteps(PASS);

    graph.replayExactly(badRevision, "--install-state");
    graph.sendValues("source", 1);
    graph.waitForTotals(10L, 210L, 211L, 212L);
  }

  @Test
  void repeatsAnEarlierReplayThatStartedAtATime() throws Exception {
    Graph graph = new Graph("timedFix", TOTAL);
    graph.applySteps(multiplyValue(10));
    graph.sendValues("source", 1000);
    Thread.sleep(20);
    String startTime = Instant.now().toString();
    Thread.sleep(20);
    graph.sendValues("source", 1);
    graph.applySteps(multiplyValue(20));
    graph.pipeline.runJson(
        "replay",
        "timedFix.out",
        "--from-time",
        startTime,
        "--rebuild-state",
        "--install-state",
        "--yes");
    graph.waitForTotals(10_000L, 10_020L);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1);
    graph.applySteps(multiplyValue(20));

    graph.replayExactly(badRevision, "--install-state");
    graph.waitForTotals(10_000L, 10_020L, 10_040L);
  }

  @Test
  void repeatsAnEarlierFilterBeforeAResampleInTwoRepairs() throws IOException {
    Graph graph =
        new Graph(
            "resampledTwice",
            TIME + "{resample: {time: time, every: 10s, counter: value, as: total}}");
    graph.applySteps("{filter: value != 25}");
    graph.sendValues("source", 0, 10, 25);
    graph.applySteps(PASS);
    for (long value : List.of(20L, 40L)) {
      String badRevision = graph.applySteps(DROP);
      graph.sendValues("source", value);
      graph.applySteps(PASS);
      graph.sendValues("source", value + 10);
      graph.replayExactly(badRevision, "--install-state");
    }
    graph.waitForTotals(10L, 10L, 10L, 10L, 10L);
  }

  /** The warm-up omits the first reads, which have expired. */
  @Test
  void installsAResampleFromAWarmUpThatCoversItsExpiry() throws Exception {
    Graph graph =
        new Graph(
            "boundedResample",
            TIME
                + "{resample: {time: time, every: 1s, counter: value, as: total, correctFor: 1s, maxClockSkew: 1s, expireAfter: 1s}}");
    graph.applySteps(PASS);
    graph.sendValues("source", 1);
    Thread.sleep(5100);
    String badRevision = graph.applySteps(DROP);
    graph.pipeline.sendValues(10, 17);
    graph.applySteps(PASS);

    graph.assertUntouched(badRevision, "too short", "--install-state", "--warm-up", "3s");
    graph.replayExactly(badRevision, "--install-state", "--warm-up", "5s");

    graph.assertTotals(1L, 1L, 1L, 1L, 1L, 1L, 1L);
  }

  /** The window leaves without a record, so no entry tells which price it got. */
  @Test
  void keepsThePriceOfAnIdleWindow() throws Exception {
    Graph graph = new Graph("idle", TOTAL);
    String nodes = PRICED_WINDOW.replace("1h", "1s");
    graph.stepInputs = "priced";
    graph.furtherNodes = nodes.formatted(multiplyValue(10));
    graph.applySteps(PASS);
    graph.sendValues("source", 1);
    graph.waitForTotals(10L);
    Thread.sleep(2100);
    graph.furtherNodes = nodes.formatted(multiplyValue(20));
    graph.applySteps(PASS);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 100);
    graph.applySteps(PASS);

    graph.replayExactly(badRevision);
    graph.assertTotals(10L, 2010L);
  }

  /** The other ingestor has no former flow, because it has no records. */
  @ParameterizedTest
  @ValueSource(strings = {"source", "other"})
  void keepsThePriceOfAWindowWithAnEmptyIngestor(String ingestor) throws IOException {
    Graph graph = new Graph(ingestor + "Only", TOTAL);
    graph.cleanInputs = "source, other";
    graph.stepInputs = "priced";
    graph.furtherNodes = PRICED_WINDOW.formatted(multiplyValue(10));
    graph.applySteps("{filter: value > 0}");
    graph.sendValues(ingestor, 1);
    graph.furtherNodes = PRICED_WINDOW.formatted(multiplyValue(20));
    graph.applySteps(PASS);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues(ingestor, 100);
    graph.applySteps(PASS);
    graph.waitForTotals(10L);

    graph.replayExactly(badRevision);

    graph.assertTotals(10L, 2010L);
  }

  /** The record 100 leaves by idleTimeout, long before the record 600 follows it. */
  @ParameterizedTest
  @ValueSource(strings = {IDLE_WINDOW, IDLE_SORT})
  void expiresStateFromTheEmissionOfAnIdleRow(String holder) throws Exception {
    Graph graph =
        new Graph(
            holder.equals(IDLE_SORT) ? "expiredSort" : "expiredWindow",
            TOTAL.replace("value}", "value, expireAfter: 10s}"));
    graph.stepInputs = "middle";
    graph.furtherNodes = "middle: {kind: junction, inputs: [clean], steps: [" + holder + "]}";
    String revision = graph.applySteps(PASS);
    graph.sendValues("source", 100);
    graph.waitForTotals(100L);
    Thread.sleep(13_000);
    graph.sendValues("source", 600);
    graph.waitForTotals(100L, 600L);

    graph.replayExactly(revision);

    graph.assertTotals(100L, 600L);
  }

  /** The live part has the time of the record 1, or that of the change. */
  @Test
  void keepsTheTotalBehindASplitPartWhoseTimeDecidesAnExpiry() throws Exception {
    Graph graph = new Graph("expiredPart", TOTAL.replace("value}", "value, expireAfter: 6s}"));
    graph.stepInputs = "priced";
    graph.furtherNodes = PRICED_WINDOW.formatted(multiplyValue(1));
    graph.applySteps("{filter: value > 0}");
    graph.sendValues("source", 1);
    Thread.sleep(6100);
    String revision = graph.applySteps(PASS);
    graph.sendValues("source", 10, 200);
    waitUntil(() -> assertThat(getLatestById(graph.name)).hasSize(2));
    Map<String, JsonNode> rows = getLatestById(graph.name);

    Pipeline.Result result =
        graph.pipeline.runCommand(
            "replay", "expiredPart.out", "--from-revision", revision, "--rebuild-state", "--yes");

    assertThat(getLatestById(graph.name)).isEqualTo(rows);
    assertThat(result.exitCode() == 0 || result.err().contains("expireAfter"))
        .as(result.toString())
        .isTrue();
  }

  /** A junction reports no positions of an ingestor whose records pass a keyed relay. */
  @Test
  void refusesASplitWithoutTheBarrierOfAnIngestor() throws IOException {
    Graph graph = new Graph("unreported", WINDOW);
    graph.stepInputs = "clean, keyed";
    graph.furtherNodes = "keyed: {kind: relay, inputs: [other], key: key}";
    graph.applySteps(PASS);
    String badRevision = graph.applySteps("{filter: value != 1}");
    graph.sendValues("source", 1, 2);
    graph.sendValues("other", 40);
    graph.applySteps(PASS);
    graph.waitForFirstTotal();

    assertRefused(graph.pipeline, graph.name, badRevision, "without a barrier in unreported.other");
    graph.expectSum("repair-19", badRevision, 43);
  }

  /** The tolerance of two heartbeat intervals includes every distance of up to 3 s. */
  @Test
  void refusesAnIdleRowNearTheExpiryOfItsKey() throws Exception {
    Graph graph =
        new Graph(
            "nearExpiry", IDLE_WINDOW + ", " + TOTAL.replace("value}", "value, expireAfter: 1s}"));
    String revision = graph.applySteps(PASS);
    graph.sendValues("source", 100, 200, 300, 400, 500, 600);
    waitUntil(() -> assertThat(getLatestById(graph.name)).hasSize(6));

    graph.assertUntouched(revision, "of its key's expireAfter");
  }

  @ParameterizedTest
  @ValueSource(strings = {IDLE_WINDOW, IDLE_SORT})
  void omitsAnIdleRowFromTheStateAfterAReset(String holder) throws Exception {
    Graph graph = new Graph(holder.equals(IDLE_SORT) ? "resetSort" : "resetWindow", TOTAL);
    graph.stepInputs = "middle";
    graph.furtherNodes = "middle: {kind: junction, inputs: [clean], steps: [" + holder + "]}";
    graph.applySteps(PASS);
    graph.sendValues("source", 1);
    graph.waitForTotals(1L);
    Thread.sleep(2100);
    resetStep(graph.name, graph.name, "middle", TOTAL);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 200);
    graph.applySteps(PASS);
    Thread.sleep(1100);

    graph.replayExactly(badRevision);

    graph.assertTotals(1L, 200L);
  }

  @Test
  void refusesToDivideAWindowThatWaitedForAnotherInput() throws Exception {
    Graph graph = new Graph("lagging", WINDOW.replace("1h", "1s"));
    graph.stepInputs = "clean, middle";
    graph.furtherNodes =
        "middle: {kind: junction, inputs: [other], steps: [{deduplicate: {fields: [value], within: 1h}}]}";
    String revision = graph.applySteps(PASS);
    graph.pipeline.runJson("pause", "lagging.middle", "--yes");
    graph.sendValues("source", 10);
    Thread.sleep(3100);
    graph.sendValues("source", 1);
    graph.pipeline.runJson("resume", "lagging.middle", "--yes");
    waitUntil(() -> assertThat(graph.sumTotals()).isEqualTo(11));

    graph.assertUntouched(revision, "idleTimeout divides a window of lagging.step");
    graph.expectSameRows("replay7-7", revision);
  }

  /** The live sort accepts the record 5, because its release of 10 waits for the paused input. */
  @Test
  void refusesARecordThatIsTooOldForASortThatWaitedForAnotherInput() throws IOException {
    Graph graph = new Graph("laggingSort", SORT + ", " + TOTAL);
    graph.stepInputs = "clean, middle";
    graph.furtherNodes =
        "middle: {kind: junction, inputs: [other], steps: [{deduplicate: {fields: [value], within: 1h}}]}";
    String revision = graph.applySteps(PASS);
    graph.pipeline.runJson("pause", "laggingSort.middle", "--yes");
    graph.sendValues("source", 10, 100, 5);
    graph.pipeline.runJson("resume", "laggingSort.middle", "--yes");
    graph.waitForFirstTotal();

    assertRefused(graph.pipeline, graph.name, revision, "too old for the sort of laggingSort.step");
    graph.expectSameRows("ops9-5", revision);
  }

  @Test
  void ignoresATooOldRecordFromAfterTheRange() throws IOException {
    Graph graph = new Graph("oldAfterRange", SORT + ", {set: {total: value}}");
    graph.stepInputs = "clean, other";
    graph.sourceProperties = "partitions: 1, ";
    graph.applySteps(PASS);
    String badRevision = graph.applySteps(multiplyValue(2));
    graph.sendValues("source", 10);
    String endRevision = graph.applySteps(PASS);
    graph.sendValues("source", 1000);
    graph.waitForFirstTotal();
    graph.sendValues("source", 5);

    graph.replayExactly(badRevision, "--before-revision", endRevision);
  }

  /** The window of the record 1 is complete before the range, and leaves under the bad price. */
  @Test
  void correctsAWindowThatWaitedFromBeforeTheRange() throws IOException {
    Graph graph = new Graph("waitingEarlier", "{set: {total: value}}");
    String nodes =
        PRICED_WINDOW.replace("[clean]", "[clean, lagging]")
            + "\n      lagging: {kind: junction, inputs: [other], steps: [{filter: 'true'}]}";
    graph.stepInputs = "priced";
    graph.sourceProperties = "partitions: 1, ";
    graph.furtherNodes = nodes.formatted(multiplyValue(1));
    graph.applySteps(PASS);
    graph.sendValues("source", 1);
    graph.pipeline.runJson("pause", "waitingEarlier.lagging", "--yes");
    graph.sendValues("source", 150);
    String earlierRevision = new Graph("waitingUnrelated", TOTAL).applySteps(PASS);
    graph.furtherNodes = nodes.formatted(multiplyValue(100));
    graph.applySteps(PASS);
    graph.pipeline.runJson("resume", "waitingEarlier.lagging", "--yes");
    graph.waitForFirstTotal();
    graph.furtherNodes = nodes.formatted(multiplyValue(1));
    graph.applySteps(PASS);
    graph.sendValues("source", 300);
    waitUntil(() -> assertThat(getLatestById(graph.name)).hasSize(2));

    graph.replayExactly(earlierRevision);

    graph.assertTotals(1L, 150L);
  }

  @Test
  void refusesDuplicatesAmongTheWindowsOfASplit() throws IOException {
    Graph graph =
        new Graph("splitDuplicates", "{deduplicate: {fields: [windowStart], within: 1h}}");
    graph.stepInputs = "priced";
    graph.furtherNodes = PRICED_WINDOW.formatted(PASS);
    graph.sourceProperties = "partitions: 1, ";
    String revision = graph.applySteps(PASS);
    graph.pipeline.sendValues(1, 2);
    graph.applySteps("{filter: value > 0}");
    graph.waitForFirstTotal();

    graph.assertUntouched(revision, "released by time");
    graph.expectSameRows("ops9-6", revision);
  }

  /** The record 2 is late in ingest order, but its live window still waits for the paused input. */
  @Test
  void refusesALateRecordOfAWindowThatWaitedForAnotherInput() throws Exception {
    Graph graph = new Graph("laggingLate", WINDOW);
    graph.stepInputs = "clean, middle";
    graph.furtherNodes =
        "middle: {kind: junction, inputs: [other], steps: [{deduplicate: {fields: [value], within: 1h}}]}";
    String revision = graph.applySteps(PASS);
    graph.pipeline.runJson("pause", "laggingLate.middle", "--yes");
    graph.sendValues("source", 10, 150, 160, 2);
    Thread.sleep(2000);
    graph.pipeline.runJson("resume", "laggingLate.middle", "--yes");
    graph.waitForTotals(12L);

    graph.assertUntouched(revision, "A record is late for a window of laggingLate.step");
  }

  @Test
  void repricesAWindowThatBecameIdleWhileItsJunctionWasPaused() throws Exception {
    Graph unrelated = new Graph("pausedUnrelated", TOTAL);
    String revision = unrelated.applySteps(PASS);
    unrelated.sendValues("source", 1);
    Graph graph = new Graph("pausedWindow", TOTAL);

    String badRevision = repricePausedWindow(graph, "4s", null);
    unrelated.replayExactly(revision);

    graph.replayExactly(badRevision);

    graph.assertTotals(20L, 2020L);
  }

  @Test
  void keepsThePriceOfAPausedWindowIfAnotherIngestorSent() throws Exception {
    Graph graph = new Graph("pausedShared", TOTAL);
    graph.cleanInputs = "source, other";

    assertFirstTotalIsKept(graph, repricePausedWindow(graph, "4s", "other"));
  }

  /** The window becomes idle within two heartbeat intervals of its partition's last entry. */
  @Test
  void keepsThePriceOfAWindowThatBecameIdleJustAfterAPause() throws Exception {
    Graph graph = new Graph("pausedLate", TOTAL);
    graph.cleanInputs = "source, other";

    assertFirstTotalIsKept(graph, repricePausedWindow(graph, "1s", "other"));
  }

  /** The paused input usually delays the first window until after the edit of its price. */
  @Test
  void repricesAWindowThatWaitedThroughAnEditOfItsPrice() throws Exception {
    Graph graph = new Graph("waitingPrice", TOTAL);
    repriceWaitingWindow(graph, 20);
    long firstTotal = graph.waitForFirstTotal();
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 300);
    graph.applySteps(PASS);
    graph.waitForTotals(firstTotal, firstTotal + 3000);

    graph.replayExactly(badRevision);
    graph.assertTotals(firstTotal, firstTotal + 3000, firstTotal + 9000);
  }

  @Test
  void correctsAWindowThatWaitedUntilTheBadChange() throws Exception {
    Graph graph = new Graph("waitingStart", TOTAL);
    String badRevision = repriceWaitingWindow(graph, 1000);
    long firstTotal = graph.waitForFirstTotal();
    graph.furtherNodes = graph.furtherNodes.replace(multiplyValue(1000), multiplyValue(10));
    graph.applySteps(PASS);
    graph.sendValues("source", 300);
    graph.waitForTotals(firstTotal, firstTotal + 1500);

    graph.replayExactly(badRevision);
    graph.assertTotals(10L, 1510L);
  }

  /** Returns the revision of the edit. */
  private String repriceWaitingWindow(Graph graph, int price) throws IOException {
    String nodes =
        PRICED_WINDOW.replace("[clean]", "[clean, lagging]")
            + "\n      lagging: {kind: junction, inputs: [other], steps: [{deduplicate: {fields: [value], within: 1h}}]}";
    graph.stepInputs = "priced";
    graph.furtherNodes = nodes.formatted(multiplyValue(10));
    graph.applySteps(PASS);
    graph.pipeline.runJson("pause", graph.name + ".lagging", "--yes");
    graph.sendValues("source", 1, 150);
    graph.furtherNodes = nodes.formatted(multiplyValue(price));
    String revision = graph.applySteps(PASS);
    graph.pipeline.runJson("resume", graph.name + ".lagging", "--yes");
    return revision;
  }

  /** The filtered records of the other partition show no heartbeat of the window's partition. */
  @Test
  void keepsThePriceOfAPausedWindowWithSeveralInstances() throws Exception {
    Graph graph = new Graph("pausedInstances", TOTAL);
    graph.sourceProperties = "partitions: 4, ";
    assertFirstTotalIsKept(graph, repricePausedWindow(graph, "1s", "source"));
  }

  /** Timing decides under which price the live junction has emitted the first window. */
  private static void assertFirstTotalIsKept(Graph graph, String badRevision) {
    long firstTotal = graph.waitForFirstTotal();

    graph.replayExactly(badRevision);

    graph.assertTotals(firstTotal, firstTotal + 2000);
  }

  /**
   * Returns the revision of a later bad change. {@code activeIngestor} gets a filtered record at
   * the end of the pause, unless it is null.
   */
  private String repricePausedWindow(
      Graph graph, String idleTimeout, @Nullable String activeIngestor) throws Exception {
    String nodes = PRICED_WINDOW.replace("1h", idleTimeout);
    graph.stepInputs = "priced";
    graph.furtherNodes = nodes.formatted(multiplyValue(10));
    graph.applySteps(PASS);
    graph.pipeline.runJson("pause", graph.name + ".middle", "--yes");
    graph.sendValues("source", 1);
    Thread.sleep(6100);
    if (activeIngestor != null) {
      graph.key = "filtered";
      graph.sendValues(activeIngestor, -1);
      graph.key = "k";
    }
    graph.furtherNodes = nodes.formatted(multiplyValue(20));
    graph.applySteps(PASS);
    graph.pipeline.runJson("resume", graph.name + ".middle", "--yes");
    graph.waitForFirstTotal();
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 100);
    graph.applySteps(PASS);
    return badRevision;
  }

  @Test
  void keepsThePriceOfAWindowThatASplitReleasedInTheWarmUp() throws IOException {
    Graph graph = new Graph("released", TOTAL);
    graph.stepInputs = "priced";
    graph.furtherNodes = PRICED_WINDOW.formatted(multiplyValue(10));
    graph.applySteps("{filter: value > 0}");
    graph.sendValues("source", 1);
    graph.furtherNodes = PRICED_WINDOW.formatted(multiplyValue(20));
    graph.applySteps(PASS);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 100);
    graph.applySteps(PASS);
    graph.waitForTotals(10L);

    graph.replayExactly(badRevision);

    graph.assertTotals(10L, 2010L);
  }

  @Test
  void warmsUpAStateThatWasRenamedAfterTheRange() throws IOException {
    Graph graph = new Graph("variable", TOTAL);
    graph.stepInputs = "source";
    graph.applySteps(PASS);
    graph.sendValues("source", 1000);
    graph.steps = DROP + ", " + TOTAL;
    String badRevision = graph.applySteps(PASS);
    graph.sendValues("source", 1);
    graph.steps = TOTAL;
    String revertRevision = graph.applySteps(PASS);
    resetStep(
        "variable",
        "{state: {sum: {initial: 0, update: state.sum + value}}}, {set: {total: state.sum}}");
    graph.waitForTotals(1000L);

    graph.replayExactly(badRevision, "--before-revision", revertRevision);

    graph.assertTotals(1000L, 1001L);
  }

  @Test
  void refusesARangeWhoseStateAnotherVariableHasReplaced() throws IOException {
    Graph graph = new Graph("succeeded", TOTAL);
    graph.stepProperties = "resetState: true, ";
    graph.applySteps(PASS);
    graph.sendValues("source", 1000);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1);
    graph.steps =
        "{state: {sum: {initial: 5, update: state.sum + value}}}, {set: {total: state.sum}}";
    graph.applySteps(PASS);
    graph.waitForTotals(1000L);

    graph.assertUntouched(badRevision, "cannot rebuild");
  }

  @Test
  void keepsThePriceOfRecordsBeforeAStartTime() throws IOException {
    Graph graph = new Graph("timed", TOTAL);
    graph.applySteps(multiplyValue(10));
    graph.sendValues("source", 1000);
    graph.applySteps(multiplyValue(20));
    String startTime = Instant.now().minusMillis(1).toString();
    graph.sendValues("source", 1);
    graph.waitForTotals(10_000L, 10_020L);

    JsonNode replay =
        graph.pipeline.runJson(
            "replay", "timed.out", "--from-time", startTime, "--rebuild-state", "--yes");

    assertThat(replay.path("outputs").asInt()).isOne();
    graph.waitForTotals(10_000L, 10_020L);
  }

  @Test
  void keepsThePriceOfEarlierRecordsInAKeptWindow() throws IOException {
    Graph graph = new Graph("keptPrice", WINDOW.replace("1h,", "1h, onChange: keep,"));
    graph.applySteps(multiplyValue(1));
    graph.sendValues("source", 1);
    String badRevision = graph.applySteps(multiplyValue(20));
    graph.sendValues("source", 2);
    graph.applySteps(multiplyValue(2));
    graph.sendValues("source", 100);
    graph.waitForTotals(41L);

    graph.replayExactly(badRevision);

    graph.waitForTotals(5L);
  }

  @Test
  void skipsTheRecordsOfADisconnection() throws IOException {
    Graph graph = new Graph("reconnected", TOTAL);
    graph.cleanInputs = "source, other";
    graph.applySteps(PASS);
    graph.sendValues("other", 1);
    graph.cleanInputs = "source";
    graph.applySteps(PASS);
    graph.sendValues("other", 999);
    graph.cleanInputs = "source, other";
    graph.applySteps(PASS);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1);
    graph.applySteps(PASS);

    graph.replayExactly(badRevision, "--install-state");

    graph.sendValues("source", 1);
    graph.waitForTotals(1L, 2L, 3L);
  }

  @Test
  void releasesTheRowsOfASortBeforeItsReset() throws IOException {

    Graph drained = new Graph("drained", TOTAL);
    String revision =
        drained.pipeline.applyText(
            """
            pipelines:
              drained:
                nodes:
                  source: {kind: ingestor, key: key, schema: {key: string, value: int}}
                  step: {kind: junction, inputs: [source], steps: [%s]}
                  totals: {kind: junction, inputs: [step], steps: [%s]}
                  out: {kind: emitter, inputs: [totals], sink: {type: http, url: "%s"}}
            """
                .formatted(SORT, TOTAL, sink.getUrl("drained")));
    drained.sendValues("source", 1, 100);
    resetStep("drained", SORT);
    drained.sendValues("source", 200, 300);
    drained.waitForTotals(1L, 101L, 301L);

    drained.replayExactly(
        revision, "--before-revision", Long.toString(Long.parseLong(revision) + 1));
    drained.waitForTotals(1L, 101L, 301L);
    assertThat(
            replayFrom(drained.pipeline, "drained", revision, "--allow-partial")
                .path("outputs")
                .asInt())
        .isEqualTo(3);

    drained.waitForTotals(1L, 101L, 301L);
  }

  @Test
  void restoresADiscardInTheRangeAlsoForLaterReplays() throws IOException {
    Graph graph = new Graph("discarded", TOTAL);
    String firstRevision = graph.applySteps(PASS);
    graph.discardValue("step", 999);
    graph.sendValues("source", 1);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1);
    graph.applySteps(PASS);
    graph.waitForTotals(1L);

    graph.replayExactly(firstRevision, "--install-state");
    graph.replayExactly(badRevision);
    graph.waitForTotals(999L, 1000L, 1001L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"step", "clean"})
  void skipsADiscardBeforeTheRange(String junction) throws IOException {
    Graph graph = new Graph(junction + "Discard", TOTAL);
    graph.applySteps(PASS);
    graph.sendValues("source", 10);
    graph.waitForTotals(10L);
    graph.discardValue(junction, 999);
    graph.sendValues("source", 100);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1);
    graph.applySteps(PASS);

    graph.replayExactly(badRevision, "--install-state");
    graph.sendValues("source", 1);
    graph.waitForTotals(10L, 110L, 111L, 112L);
  }

  @Test
  void refusesToUndoTheDiscardOfARunningJunction() throws IOException {
    Graph graph = new Graph("runningDiscard", TOTAL);
    graph.applySteps(PASS);
    graph.sendValues("source", 10);
    graph.waitForTotals(10L);
    graph.pipeline.runJson("backlog", "discard", "runningDiscard.step", "--all", "--yes");
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1);
    graph.applySteps(PASS);

    graph.assertUntouched(badRevision, "was discarded", "--install-state");
    graph.expectSum("repair-7", badRevision, 10 + 11, "--install-state");
  }

  @Test
  void refusesWindowsAfterADiscardUntilTheyHaveBeenSplit() throws IOException {
    Graph graph = new Graph("skipped", WINDOW);
    String firstRevision = graph.applySteps(PASS);
    graph.discardValue("step", 1);
    graph.sendValues("source", 10, 100);
    graph.waitForTotals(10L);
    graph.assertUntouched(firstRevision, "was discarded");

    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 200);
    graph.applySteps(PASS);
    graph.replayExactly(badRevision);

    graph.waitForTotals(10L, 100L, 200L);
  }

  @Test
  void refusesASecondReplayOfWindowsUnderOtherSteps() throws IOException {
    Graph graph = new Graph("twice", WINDOW);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1, 10);
    graph.applySteps("{filter: value >= 5}");
    graph.replayExactly(badRevision);
    graph.replayExactly(badRevision);
    graph.waitForTotals(10L);
    graph.applySteps(PASS);

    graph.assertUntouched(badRevision, "earlier replay");
  }

  /**
   * The second ingestor's record is accepted before the split, and reaches the junction after it.
   */
  @Test
  void repeatsASplitWithoutTheBarrierOfAnIngestor() throws IOException {
    Graph graph = new Graph("unaligned", WINDOW);
    graph.stepInputs = "clean, lagging";
    graph.furtherNodes =
        "lagging: {kind: junction, inputs: [other], steps: [{deduplicate: {fields: [value], within: 1h}}]}";
    graph.applySteps(PASS);
    String badRevision = graph.applySteps("{filter: value != 1}");
    graph.sendValues("source", 1, 2);
    graph.pipeline.runJson("pause", "unaligned.lagging", "--yes");
    graph.sendValues("other", 40);
    graph.applySteps(PASS);
    graph.waitForTotals(2L);
    graph.pipeline.runJson("resume", "unaligned.lagging", "--yes");
    graph.sendValues("other", 100);
    graph.sendValues("source", 100);
    graph.waitForTotals(2L, 40L);

    graph.replayExactly(badRevision);
    graph.assertTotals(3L, 40L);
  }

  @Test
  void correctsAKeyThatAnIngestorWithoutABarrierShares() throws IOException {
    Graph graph = new Graph("sharedKey", WINDOW);
    graph.stepInputs = "clean, other";
    graph.applySteps(PASS);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1);
    graph.applySteps(PASS);
    graph.sendValues("other", 2);

    graph.replayExactly(badRevision);
    graph.assertTotals(1L);
  }

  @Test
  void keepsTheWindowsOfAnIngestorWithoutABarrierAndWithItsOwnKeys() throws IOException {
    Graph graph = new Graph("separate", WINDOW);
    graph.stepInputs = "clean, other";
    graph.applySteps(PASS);
    String badRevision = graph.applySteps("{filter: value != 1}");
    graph.sendValues("source", 1, 2);
    graph.key = "other";
    graph.sendValues("other", 20);
    graph.applySteps(PASS);
    graph.waitForTotals(2L, 20L);

    graph.replayExactly(badRevision);

    graph.waitForTotals(3L, 20L);
  }

  @Test
  void refusesRecordsThatPassedAFormerWindow() throws IOException {
    Graph graph = new Graph("replaced", WINDOW);
    String badRevision = graph.applySteps("{filter: value != 1}");
    graph.sendValues("source", 10, 1);
    graph.applySteps(PASS);
    graph.waitForTotals(10L);
    graph.stepName = "successor";
    graph.applySteps(PASS);

    graph.assertUntouched(badRevision, "window of replaced.step");
  }

  @Test
  void warmsUpAStateThatWasDeletedAfterTheRangeAndRestored() throws IOException {
    Graph graph = new Graph("restored", TOTAL);
    graph.applySteps(PASS);
    graph.sendValues("source", 1000);
    String badRevision = graph.applySteps("{filter: value != 1}");
    graph.sendValues("source", 10, 1);
    graph.applySteps(PASS);
    graph.waitForTotals(1000L, 1010L);
    graph.stepName = "stateless";
    graph.steps = "{set: {total: 0}}";
    String deletingRevision = graph.applySteps(PASS);
    graph.stepName = "step";
    graph.steps = TOTAL;
    graph.applySteps(PASS);

    graph.sendValues("source", 5);
    graph.waitForTotals(1000L, 1010L, 5L);

    graph.assertUntouched(deletingRevision, "cannot rebuild");
    graph.replayExactly(badRevision, "--install-state");

    graph.sendValues("source", 1);
    graph.waitForTotals(1000L, 1010L, 1011L, 5L, 6L);
  }

  /** The live graph emits the intervals after the revert's split, and the replay before it. */
  @Test
  void correctsIntervalsThatTheBadChangeMovedAcrossASplit() throws IOException {
    Graph graph =
        createChain(
            "resampled",
            "{resample: {time: time, every: 10s, counter: value, as: wh}}, {set: {value: wh, time: intervalStart}}");
    graph.sendValues("source", 0);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 100);
    graph.applySteps(PASS);
    graph.sendValues("source", 110);
    graph.waitForTotals(100L);

    graph.replayExactly(badRevision, "--install-state");
    graph.replayExactly(badRevision, "--install-state");
    assertThat(getLatestById("resampled").values())
        .filteredOn(
            window -> window.path("windowStart").asString().startsWith("1970-01-01T00:00:00"))
        .extracting(window -> window.path("total").asLong())
        .containsExactly(100L);
  }

  @Test
  void refusesAWindowThatHasTheDuplicateOfADroppedRecord() throws IOException {
    Graph graph = createChain("resent", "{deduplicate: {fields: [value], within: 1h}}");
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 10);
    graph.applySteps(PASS);
    graph.sendValues("source", 20);
    graph.replayExactly(badRevision);
    graph.waitForTotals(10L);

    badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 30);
    graph.applySteps(PASS);
    graph.sendValues("source", 30, 40);
    graph.waitForTotals(10L, 20L);
    graph.assertUntouched(badRevision, "open windows with other records");

    graph.sendValues("source", 100);
    graph.replayExactly(badRevision);
    graph.waitForTotals(10L, 20L, 30L, 40L);
  }

  @Test
  void correctsAWindowBehindASort() throws IOException {
    Graph graph = createChain("sortedWindow", SORT.replace(TIME, ""));
    graph.sendValues("source", 10);
    String badRevision = graph.applySteps("{filter: value != 20}");
    graph.sendValues("source", 20, 30);
    graph.applySteps(PASS);
    graph.waitForTotals(10L, 30L);

    graph.replayExactly(badRevision);
    graph.assertTotals(10L, 50L);
  }

  /** The second emitter observes the order of the sort, so no change drains it. */
  @Test
  void correctsAWindowBehindAnObservedSort() throws IOException {
    Graph graph = new Graph("observedSort", WINDOW.replace(TIME, ""));
    graph.stepInputs = "middle";
    graph.furtherNodes =
        "middle: {kind: junction, inputs: [clean], steps: [%s]}\n      sorted: {kind: emitter, inputs: [middle], sink: {type: http, url: \"%s\"}}"
            .formatted(SORT, sink.getUrl("observedSortRows"));
    graph.applySteps(PASS);
    String badRevision = graph.applySteps("{filter: value != 20}");
    graph.sendValues("source", 10, 20);
    graph.applySteps(PASS);
    graph.sendValues("source", 200, 400);
    waitUntil(() -> assertThat(graph.sumTotals()).isGreaterThanOrEqualTo(10));

    assertRefused(
        graph.pipeline, graph.name, badRevision, "split the windows of observedSort.step");
    graph.expectSum("sorts7-7", badRevision, 30);
  }

  @Test
  void warmsUpWithTheRecordsOfARenamedIngestor() throws IOException {
    Graph graph = new Graph("renamedSource", TOTAL);
    graph.applySteps(PASS);
    graph.sendValues("source", 10);
    graph.sourceName = "renamed";
    graph.cleanInputs = "renamed";
    graph.sourceProperties = "renamedFrom: source, ";
    graph.applySteps(PASS);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("renamed", 1);
    graph.applySteps(PASS);
    graph.waitForTotals(10L);

    graph.assertUntouched(badRevision, "renamed", "--install-state");
    graph.expectSum("replay5-9", badRevision, 10 + 11, "--install-state");
  }

  /** The layout with the first record is deleted once its retention has passed. */
  @Test
  void correctsAResampleWhoseFirstRecordsHaveLeftTheRetention() throws Exception {
    Graph graph =
        new Graph(
            "unboundedResample",
            TIME
                + "{resample: {time: time, every: 1s, counter: value, as: total, correctFor: 1h}}");
    graph.sourceProperties = "retention: 1s, partitions: 1, ";
    graph.applySteps(PASS);
    graph.sendValues("source", 1);
    graph.sourceProperties = "retention: 1s, partitions: 2, ";
    graph.applySteps(PASS);
    Thread.sleep(8000);
    graph.sourceProperties = "retention: 1h, partitions: 2, ";
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 4);
    graph.applySteps(PASS);

    graph.expectSum("J12", badRevision, 3, "--install-state");
  }

  @Test
  void correctsAWindowThatStayedOpenThroughAnEditOfPartitions() throws IOException {
    Graph graph =
        new Graph(
            "keptOpen",
            TIME
                + "{window: {time: time, size: 100s, idleTimeout: 1h, onChange: keep, aggregates: {total: {sum: value}}}}");
    graph.sourceProperties = "partitions: 1, ";
    graph.applySteps(PASS);
    graph.sendValues("source", 1);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 2);
    graph.sourceProperties = "partitions: 2, ";
    graph.applySteps(PASS);
    graph.sendValues("source", 4, 100);
    graph.waitForTotals(1L + 4);

    graph.expectSum("D10", badRevision, 1 + 2 + 4);
  }

  /** Returns an applied graph in which a junction with {@code step} precedes a window. */
  private Graph createChain(String name, String step) throws IOException {
    Graph graph = new Graph(name, WINDOW.replace(TIME, ""));
    graph.stepInputs = "middle";
    graph.furtherNodes = "middle: {kind: junction, inputs: [clean], steps: [" + TIME + step + "]}";
    graph.applySteps(PASS);
    return graph;
  }

  @Test
  void deliversNothingAfterItsCancellation() throws IOException {
    Pipeline pipeline = createPipeline("cancelled");
    pipeline.ingestorProperties = "partitions: 1";
    String badRevision = pipeline.applyGraph(DROP + ", " + TOTAL, "cancelled");
    pipeline.sendValues(0, 599);
    pipeline.applyGraph(multiplyValue(2) + ", " + TOTAL, "cancelled");
    String id =
        replayFrom(pipeline, "cancelled", badRevision, "--rate=40", "--detach")
            .path("id")
            .asString();
    waitUntil(() -> assertThat(sink.getRecords("cancelled")).isNotEmpty());
    pipeline.runJson("replays", "--cancel", id);
    pipeline.applyGraph(PASS + ", " + TOTAL, "cancelled");

    // It takes long enough for many deliveries of the cancelled replay.
    replayFrom(pipeline, "cancelled", badRevision, "--rate=300");

    assertThat(getLatestById("cancelled").values())
        .extracting(record -> record.path("value").asLong())
        .containsExactlyInAnyOrderElementsOf(LongStream.range(0, 600).boxed().toList());
    List<JsonNode> deliveries = sink.getDeliveries("cancelled");
    assertThat(deliveries.subList(deliveries.size() - 600, deliveries.size()))
        .extracting(record -> record.path("value").asLong())
        .isSorted();
  }

  @Test
  void startsAFifthReplayOnOneServer() throws IOException {
    Pipeline pipeline = createPipeline("fifth");
    pipeline.ingestorProperties = "partitions: 1";
    String revision = pipeline.applyGraph(PASS, "fifth");
    pipeline.sendValues(0, 999);
    List<String> ids = new ArrayList<>();
    for (int count = 0; count < 5; count++) {
      ids.add(
          replayFrom(pipeline, "fifth", revision, "--rate=1", "--detach").path("id").asString());
    }

    for (String id : ids) {
      waitUntil(
          () -> assertThat(api.get("/v1/replays/" + id).path("outputs").asInt()).isPositive());
    }
    ids.forEach(id -> pipeline.runJson("replays", "--cancel", id));
  }

  /** Runs last, because it evicts the history. */
  @Test
  @Order(Integer.MAX_VALUE)
  void rebuildsAStateThatIsOlderThanTheHistoryUnlessAnEditHasExpired() throws IOException {
    Graph totals = new Graph("expired", TOTAL);
    Graph windows = new Graph("expiredWindows", WINDOW);
    Graph reset = new Graph("expiredReset", TOTAL);
    reset.stepInputs = "source";
    for (Graph graph : List.of(totals, windows, reset)) {
      graph.applySteps(PASS);
      graph.sendValues("source", 1000);
    }
    resetStep("expiredReset", TOTAL);
    reset.sendValues("source", 10);
    totals.applySteps("{filter: value > 0}");
    for (int index = 0; index < 350; index++) {
      api.post(
          "/v1/changes",
          parseJson(
              "{'id':'long%d','operations':[{'op':'put','node':'long.in','definition':{'kind':'ingestor','key':'key','schema':{'key':'string'},'description':'%s'}}]}"
                  .formatted(index, Integer.toString(index % 10).repeat(100_000))));
    }
    String badRevision = totals.applySteps(DROP);
    totals.sendValues("source", 1);
    totals.applySteps(PASS);
    totals.waitForTotals(1000L);
    totals.assertUntouched(badRevision, "history no longer holds", "--install-state");
    String refusedRevision = badRevision;

    String windowRevision = windows.applySteps(DROP);
    windows.sendValues("source", 1001);
    windows.applySteps(PASS);
    windows.replayExactly(windowRevision);
    windows.waitForTotals(1000L, 1001L);

    reset.steps = DROP + ", " + TOTAL;
    badRevision = reset.applySteps(PASS);
    reset.sendValues("source", 1);
    reset.steps = TOTAL;
    reset.applySteps(PASS);
    reset.replayExactly(badRevision, "--install-state");
    reset.sendValues("source", 1);
    reset.waitForTotals(1000L, 10L, 11L, 12L);
    totals.expectSum("repair-8", refusedRevision, 1000 + 1001, "--install-state");
  }
}
