package dev.penstock.testing.repair;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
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
    String steps;
    String furtherNodes = "";
    String key = "k";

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
                source: {kind: ingestor, key: key, schema: {key: string, value: int}}
                other: {kind: ingestor, key: key, schema: {key: string, value: int}}
                clean: {kind: junction, inputs: [%s], steps: [%s]}
                %s: {kind: junction, inputs: [%s], steps: [%s]}
                out: {kind: emitter, inputs: [%4$s], sink: {type: http, url: "%s"}}
                %s
          """
              .formatted(
                  name,
                  cleanInputs,
                  cleanSteps,
                  stepName,
                  stepInputs,
                  steps,
                  sink.getUrl(name),
                  furtherNodes));
    }

    void sendValues(String ingestor, long... values) throws IOException {
      for (long value : values) {
        api.send(
            "POST",
            "/v1/ingestors/%s.%s/records".formatted(name, ingestor),
            Map.of(
                "Content-Type",
                "application/x-ndjson",
                "Penstock-Producer-Id",
                UUID.randomUUID().toString(),
                "Penstock-Sequence",
                "1"),
            ("{\"key\":\"" + key + "\",\"value\":" + value + "}").getBytes(StandardCharsets.UTF_8));
      }
    }

    void discardValue(long value) throws IOException {
      pipeline.runJson("pause", name + ".step", "--yes");
      sendValues("source", value);
      pipeline.runJson("backlog", "discard", name + ".step", "--all", "--yes");
      pipeline.runJson("resume", name + ".step", "--yes");
    }

    void waitForTotals(Long... totals) {
      waitUntil(() -> assertTotals(totals));
    }

    void assertTotals(Long... totals) {
      assertThat(getLatestById(name).values())
          .extracting(record -> record.path("total").asLong())
          .containsExactlyInAnyOrder(totals);
    }

    void replayExactly(String revision, String... options) {
      assertThat(replayFrom(pipeline, name, revision, options).path("exact").asBoolean()).isTrue();
    }

    /**
     * Marks a replay that is refused because of an open bug, and should result in {@code totals}.
     */
    void expectFailedReplay(String bugId, String revision, List<Long> totals, String... options) {
      expectFailure(bugId, () -> replayExactly(revision, options));
      waitForTotals(totals.toArray(Long[]::new));
    }

    void assertUntouched(String revision, String cause, String... options) throws IOException {
      Map<String, JsonNode> rows = getLatestById(name);
      assertRefused(pipeline, name, revision, cause, options);
      assertThat(getLatestById(name)).isEqualTo(rows);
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
  void refusesToRepriceARecordThatASortHeldAtTheStart() throws IOException {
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

    graph.assertUntouched(badRevision, "held records from before the range");

    graph.expectFailedReplay("replay5-2", badRevision, List.of(10L, 2010L, 6010L));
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

    expectFailure("replay5-4", () -> graph.assertTotals(1L, 2L));
  }

  @Test
  void keepsThePriceOfAWindowThatASplitReleasedInTheWarmUp() throws IOException {
    Graph graph = new Graph("released", TOTAL);
    String nodes =
        "middle: {kind: junction, inputs: [clean], steps: ["
            + TIME
            + "{window: {time: time, size: 100s, idleTimeout: 1h, aggregates: {value: {sum: value}}}}]}\n"
            + "      priced: {kind: junction, inputs: [middle], steps: [%s]}";
    graph.stepInputs = "priced";
    graph.furtherNodes = nodes.formatted(multiplyValue(10));
    graph.applySteps("{filter: value > 0}");
    graph.sendValues("source", 1);
    graph.furtherNodes = nodes.formatted(multiplyValue(20));
    graph.applySteps(PASS);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 100);
    graph.applySteps(PASS);
    graph.waitForTotals(10L);

    graph.replayExactly(badRevision);

    expectFailure("replay5-3", () -> graph.assertTotals(10L, 2010L));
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

    expectFailure("replay5-6", () -> graph.assertTotals(1000L, 1001L));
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
    String sort = TIME + "{sort: {time: time, lateness: 50s, idleTimeout: 1h}}";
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
                .formatted(sort, TOTAL, sink.getUrl("drained")));
    drained.sendValues("source", 1, 100);
    resetStep("drained", sort);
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
  void refusesToUndoADiscardBeforeTheRangeAndRestoresOneInIt() throws IOException {
    Graph graph = new Graph("discarded", TOTAL);
    String firstRevision = graph.applySteps(PASS);
    graph.discardValue(999);
    graph.sendValues("source", 1);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1);
    graph.applySteps(PASS);
    graph.waitForTotals(1L);

    graph.assertUntouched(badRevision, "was discarded", "--install-state");

    graph.replayExactly(firstRevision, "--install-state");
    graph.replayExactly(badRevision);
    graph.waitForTotals(999L, 1000L, 1001L);
  }

  @Test
  void skipsADiscardBeforeTheRange() throws IOException {
    Graph graph = new Graph("earlierDiscard", TOTAL);
    graph.applySteps(PASS);
    graph.discardValue(999);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1);
    graph.applySteps(PASS);

    graph.expectFailedReplay("repair-7", badRevision, List.of(1L), "--install-state");
  }

  @Test
  void refusesWindowsAfterADiscardUntilTheyHaveBeenSplit() throws IOException {
    Graph graph = new Graph("skipped", WINDOW);
    String firstRevision = graph.applySteps(PASS);
    graph.discardValue(1);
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

  @Test
  void refusesASplitWithoutTheBarrierOfAnIngestor() throws IOException {
    Graph graph = new Graph("unaligned", WINDOW);
    graph.stepInputs = "clean, other";
    graph.applySteps(PASS);
    String badRevision = graph.applySteps(DROP);
    graph.sendValues("source", 1);
    graph.applySteps(PASS);
    graph.replayExactly(badRevision);
    graph.waitForTotals(1L);
    graph.sendValues("other", 2);

    graph.assertUntouched(badRevision, "without a barrier in unaligned.other");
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

    graph.expectFailedReplay("repair-19", badRevision, List.of(1L));
  }

  @Test
  void omitsTheWindowsOfAnIngestorWithoutABarrierAndWithItsOwnKeys() throws IOException {
    Graph graph = new Graph("separate", WINDOW);
    graph.stepInputs = "clean, other";
    graph.applySteps(PASS);
    String badRevision = graph.applySteps("{filter: value != 1}");
    graph.sendValues("source", 1, 2);
    graph.key = "other";
    graph.sendValues("other", 20);
    graph.applySteps(PASS);
    graph.waitForTotals(2L, 20L);

    assertThat(replayFrom(graph.pipeline, "separate", badRevision).path("outputs").asInt()).isOne();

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
  void refusesIntervalsThatTheBadChangeMovedAcrossASplit() throws IOException {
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

    graph.assertUntouched(badRevision, "more parts", "--install-state");
    graph.expectFailedReplay("repair-13", badRevision, List.of(100L), "--install-state");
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
  void refusesAStateThatIsOlderThanTheHistory() throws IOException {
    Graph totals = new Graph("expired", TOTAL);
    Graph windows = new Graph("expiredWindows", WINDOW);
    for (Graph graph : List.of(totals, windows)) {
      graph.applySteps(PASS);
      graph.sendValues("source", 1000);
    }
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

    String windowRevision = windows.applySteps(DROP);
    windows.sendValues("source", 1001);
    windows.applySteps(PASS);
    windows.replayExactly(windowRevision);
    windows.waitForTotals(1000L, 1001L);

    totals.expectFailedReplay("repair-8", badRevision, List.of(1000L, 1001L), "--install-state");
  }
}
