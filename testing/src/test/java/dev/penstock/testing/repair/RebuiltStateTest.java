package dev.penstock.testing.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Replays through stateful junctions on one cluster of real processes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RebuiltStateTest extends ReplayFixture {
  private static final String PASS = "{filter: value >= 0}, ";
  private static final String DROP_ODD = "{filter: value % 2 == 0}, ";
  private static final String TIME = "{set: {time: timestamp(value)}}, ";
  private static final String RESAMPLE =
      "{set: {second: value / 7 % 100}}, {set: {time: timestamp(second), total: second * second}}, {resample: {time: time, every: 1s, counter: total, as: increase, correctFor: 1h}}";
  private static final String TWO_INGESTORS =
      """
      pipelines:
        %s:
          nodes:
            source: {kind: ingestor, key: key, schema: {key: string, value: int}}
            other: {kind: ingestor, key: key, schema: {key: string, value: int}}
            step: {kind: junction, inputs: [%s], steps: [%s]}
            out: {kind: emitter, inputs: [step], sink: {type: http, url: "%s"}}
      """;
  private static final String COUNT =
      "{state: {count: {initial: 0, update: state.count + 1}}}, {set: {count: state.count}}";

  @Test
  void repairsAFilterBeforeDeduplicateAndStillDropsDuplicates() throws IOException {
    String deduplicate =
        "{set: {reading: value % 70}}, {deduplicate: {fields: [key, reading], within: 10m}}";
    Pipeline pipeline = createPipeline("unique");
    pipeline.applyGraph(PASS + deduplicate, "unique");
    List<String> ids = new ArrayList<>(pipeline.sendValues(0, 29));
    String badRevision = pipeline.applyGraph(DROP_ODD + deduplicate, "unique");
    ids.addAll(pipeline.sendValues(30, 99).subList(0, 40));
    String fixedRevision = pipeline.applyGraph(PASS + deduplicate, "unique");

    assertThat(
            pipeline
                .runCommand("replay", "unique.out", "--from-revision", badRevision, "--yes")
                .err())
        .contains("--rebuild-state");
    JsonNode replay =
        pipeline.runJson(
            "replay",
            "unique.out",
            "--from-revision",
            badRevision,
            "--before-revision",
            fixedRevision,
            "--rebuild-state",
            "--warm-up=1d",
            "--yes");

    assertThat(replay.path("exact").asBoolean()).isTrue();
    assertThat(replay.path("notes")).isEmpty();
    assertThat(replay.path("outputs").asInt()).isEqualTo(40);
    waitUntil(() -> assertThat(getLatestById("unique")).containsOnlyKeys(ids));
  }

  @Test
  void refusesAWarmUpThatIsTooShort() throws IOException {
    Pipeline pipeline = createPipeline("short");
    pipeline.applyGraph(PASS + COUNT, "short");
    pipeline.sendValues(0, 13);
    String revision = pipeline.applyGraph(COUNT, "short");
    pipeline.sendValues(14, 27);

    assertThat(
            pipeline
                .runCommand(
                    "replay",
                    "short.out",
                    "--from-revision",
                    revision,
                    "--rebuild-state",
                    "--warm-up=0s",
                    "--yes")
                .err())
        .contains("too short", "short.step", "--allow-partial");
    assertThat(
            pipeline
                .runJson(
                    "replay",
                    "short.out",
                    "--from-revision",
                    revision,
                    "--rebuild-state",
                    "--warm-up=0s",
                    "--allow-partial",
                    "--yes")
                .path("exact")
                .asBoolean())
        .isFalse();
  }

  /**
   * The count starts with the step, at value 14, and is continued across an edit of the partitions.
   */
  @Test
  void installsTheRebuiltState() throws IOException {
    Pipeline pipeline = createPipeline("count");
    pipeline.applyGraph("{set: {count: 0}}", "count");
    pipeline.sendValues(0, 13);
    pipeline.applyGraph(PASS + COUNT, "count");
    pipeline.sendValues(14, 27);
    String badRevision = pipeline.applyGraph(DROP_ODD + COUNT, "count");
    pipeline.sendValues(28, 55);
    pipeline.ingestorProperties = "partitions: 3";
    pipeline.applyGraph(PASS + COUNT, "count");
    pipeline.sendValues(56, 69);
    waitUntil(() -> assertThat(getLatestById("count")).hasSize(56));

    String id =
        pipeline
            .runJson(
                "replay",
                "count.out",
                "--from-revision",
                badRevision,
                "--rebuild-state",
                "--install-state",
                "--detach",
                "--yes")
            .path("id")
            .asString();
    int nextValue = 70;
    for (;
        api.get("/v1/replays/" + id).path("state").asString().equals("running");
        nextValue += 7) {
      pipeline.sendValues(nextValue, nextValue + 6);
    }
    pipeline.sendValues(nextValue, nextValue + 6);

    assertThat(pipeline.runJson("replays", id).path("installedRevision").asLong()).isPositive();
    int recordCount = nextValue + 7;
    waitUntil(() -> assertThat(getLatestById("count")).hasSize(recordCount));
    assertThat(getLatestById("count").values())
        .allSatisfy(record ->
            assertThat(record.path("count").asLong())
                .isEqualTo(Math.max(0, record.path("value").asLong() / 7 - 1)));
  }

  /**
   * Without a bad change, a replay must repeat every output exactly, also the parts of split
   * windows.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "window | {window: {time: time, size: 20s, aggregates: {sum: {sum: value}}}}",
        "sort | {sort: {time: time, lateness: 20s}}"
      })
  void repeatsTheOutputsOfAJunctionThatHoldsRows(String name, String step) throws IOException {
    String steps = "{set: {time: timestamp(value)}}, " + step;
    Pipeline pipeline = createPipeline(name);
    pipeline.applyGraph(PASS + steps, name);
    pipeline.sendValues(0, 49);
    String revision = pipeline.applyGraph("{filter: value > -1}, " + steps, name);
    pipeline.sendValues(50, 109);
    String nextRevision = pipeline.applyGraph(PASS + steps, name);
    pipeline.sendValues(110, 199);
    waitUntil(() ->
        assertThat(sink.getValues(name, "value"))
            .containsAll(LongStream.range(160, 167).boxed().toList()));
    List<String> originals =
        sink.getLines(name).stream()
            .filter(line -> !line.contains("\"_revision\":" + nextRevision + ","))
            .toList();

    pipeline.ingestorProperties = "partitions: 3";
    pipeline.applyReorderingGraph(PASS + steps, name);
    JsonNode replay =
        pipeline.runJson(
            "replay",
            name + ".out",
            "--from-revision",
            revision,
            "--before-revision",
            nextRevision,
            "--rebuild-state",
            "--yes");

    assertThat(sink.getLines(name))
        .filteredOn(line -> !line.contains("\"_revision\":" + nextRevision + ","))
        .isEqualTo(originals);
    assertThat(originals)
        .filteredOn(line -> line.contains("\"_revision\":" + revision + ","))
        .isNotEmpty()
        .hasSize(replay.path("outputs").asInt());
  }

  /** The live sort holds the altered records, and only the temporary one holds the dropped ones. */
  @ParameterizedTest
  @CsvSource({"heldAltered, value >= 0, 10", "heldDropped, value < 0, 1"})
  void isRefusedUntilASortHasReleasedTheRange(String name, String badFilter, int badFactor)
      throws IOException {
    String graph =
        """
        pipelines:
          %s:
            nodes:
              source: {kind: ingestor, key: key, schema: {key: string, value: int}}
              step: {kind: junction, inputs: [source], steps: [{filter: %%s}, {set: {scaled: value * %%d}}]}
              sorted: {kind: junction, inputs: [step], steps: [%s{sort: {time: time, lateness: 1h}}]}
              out: {kind: emitter, inputs: [sorted], sink: {type: http, url: "%s"}}
        """
            .formatted(name, TIME, sink.getUrl(name));
    Pipeline pipeline = createPipeline(name);
    String badRevision = pipeline.applyText(graph.formatted(badFilter, badFactor));
    pipeline.sendValues(7, 20);
    pipeline.applyText(graph.formatted("value >= 0", 1));

    assertRefused(pipeline, name, badRevision, name + ".sorted still holds records");

    pipeline.sendValues(7000, 7006);
    assertThat(replayFrom(pipeline, name, badRevision).path("exact").asBoolean()).isTrue();
    assertThat(getLatestById(name).values())
        .hasSize(14)
        .allSatisfy(record -> assertThat(record.path("scaled")).isEqualTo(record.path("value")));
  }

  /** The bad filter delays the first windows until after the split of the second ones. */
  @Test
  void refusesASplitBehindAWindowThatHoldsTheRange() throws IOException {
    String graph =
        """
        pipelines:
          delayed:
            nodes:
              source: {kind: ingestor, key: key, schema: {key: string, value: int}}
              first: {kind: junction, inputs: [source], steps: [{filter: %s}, %s{window: {time: time, size: 7s, idleTimeout: 1h, onChange: keep}}]}
              second: {kind: junction, inputs: [first], steps: [{window: {time: time, size: 1h}}]}
              out: {kind: emitter, inputs: [second], sink: {type: http, url: "%s"}}
        """;
    String url = sink.getUrl("delayed");
    Pipeline pipeline = createPipeline("delayed");
    pipeline.applyText(graph.formatted("value >= 0", TIME, url));
    pipeline.sendValues(0, 13);
    String badRevision = pipeline.applyText(graph.formatted("value < 0", TIME, url));
    pipeline.sendValues(14, 20);
    pipeline.applyText(graph.formatted("value >= 0", TIME, url));

    replayInexactly(pipeline, "delayed", badRevision, "split the windows of delayed.second");
  }

  /** The first windows close after the revert, and open the second ones under its revision. */
  @Test
  void isRefusedWhileALaterWindowHoldsAKeptWindow() throws IOException {
    String graph =
        """
        pipelines:
          forwarded:
            nodes:
              source: {kind: ingestor, key: key, schema: {key: string, value: int}}
              first: {kind: junction, inputs: [source], steps: [{filter: %s}, %s{window: {time: time, size: 14s, idleTimeout: 1h, onChange: keep}}]}
              second: {kind: junction, inputs: [first], steps: [{window: {time: time, size: 1h, onChange: keep}}]}
              out: {kind: emitter, inputs: [second], sink: {type: http, url: "%s"}}
        """;
    String url = sink.getUrl("forwarded");
    Pipeline pipeline = createPipeline("forwarded");
    String badRevision = pipeline.applyText(graph.formatted("value < 7", TIME, url));
    pipeline.sendValues(0, 13);
    pipeline.applyText(graph.formatted("value >= 0", TIME, url));
    pipeline.sendValues(14, 20);

    replayInexactly(pipeline, "forwarded", badRevision, "forwarded.second can still hold");
  }

  @Test
  void givesNoSecondIdToAWindowThatWasIdleBeforeAnEditOfPartitions() throws IOException {
    String steps = TIME + "{window: {time: time, size: 1h, idleTimeout: 1s, onChange: keep}}";
    Pipeline pipeline = createPipeline("regrown");
    pipeline.applyGraph(PASS + steps, "regrown");
    pipeline.sendValues(0, 6);
    waitUntil(() -> assertThat(getLatestById("regrown")).hasSize(7));
    pipeline.ingestorProperties = "partitions: 3";
    pipeline.applyGraph(PASS + steps, "regrown");
    String badRevision = pipeline.applyGraph(DROP_ODD + steps, "regrown");
    pipeline.applyGraph(PASS + steps, "regrown");

    assertThat(replayFrom(pipeline, "regrown", badRevision).path("exact").asBoolean()).isTrue();

    assertThat(getLatestById("regrown")).hasSize(7);
  }

  @Test
  void isRefusedIfAKeyWasIdleInASortBeforeAWindow() throws IOException {
    String graph =
        """
        pipelines:
          divided:
            nodes:
              source: {kind: ingestor, key: key, schema: {key: string, value: int}}
              first: {kind: junction, inputs: [source], steps: [%s{sort: {time: time, lateness: 1h, idleTimeout: 1s}}]}
              second: {kind: junction, inputs: [first], steps: [{window: {time: time, size: 1h, idleTimeout: 1s}}]}
              out: {kind: emitter, inputs: [second], sink: {type: http, url: "%s"}}
        """
            .formatted(TIME, sink.getUrl("divided"));
    Pipeline pipeline = createPipeline("divided");
    String revision = pipeline.applyText(graph);
    pipeline.sendValues(0, 6);
    waitUntil(() -> assertThat(getLatestById("divided")).hasSize(7));

    replayInexactly(pipeline, "divided", revision, "idleTimeout of divided.first");
  }

  /** The key is idle only under the bad filter, so the live graph has two parts. */
  @Test
  void isRefusedIfADeliveredPartRemainsBesideItsCorrection() throws IOException {
    String steps =
        "{filter: %s}, {set: {time: timestamp(0)}}, {window: {time: time, size: 1h, idleTimeout: 10s}}";
    Pipeline pipeline = createPipeline("surplus");
    String badRevision = pipeline.applyGraph(steps.formatted("value % 7000000 == 0"), "surplus");
    for (int value = 0; sink.getRecords("surplus").isEmpty() && value < 7_000_000; value += 7) {
      pipeline.sendValues(value, value);
    }
    pipeline.sendValues(7_000_000, 7_000_000);
    pipeline.applyGraph(steps.formatted("value >= 0"), "surplus");
    waitUntil(() -> assertThat(getLatestById("surplus")).hasSize(2));

    replayInexactly(pipeline, "surplus", badRevision, "more parts than their corrections");
  }

  /** The window's junction is paused until the bad change behind it is active. */
  @Test
  void correctsIdleWindowsInARangeWithoutRecords() throws IOException {
    String graph =
        """
        pipelines:
          idle:
            nodes:
              source: {kind: ingestor, key: key, partitions: 4, schema: {key: string, value: int}}
              totals: {kind: junction, inputs: [source], steps: [%s{window: {time: time, size: 1h, idleTimeout: 10s}}]}
              step: {kind: junction, inputs: [totals], steps: [{set: {scaled: recordCount * %d}}]}
              out: {kind: emitter, inputs: [step], sink: {type: http, url: "%s"}}
        """;
    Pipeline pipeline = createPipeline("idle");
    pipeline.applyText(graph.formatted(TIME, 1, sink.getUrl("idle")));
    pipeline.runJson("pause", "idle.totals", "--yes");
    pipeline.sendValues(0, 13);
    String badRevision = pipeline.applyText(graph.formatted(TIME, 10, sink.getUrl("idle")));
    pipeline.runJson("resume", "idle.totals", "--yes");
    waitUntil(() -> assertThat(sink.getValues("idle", "scaled")).hasSize(7).containsOnly(20L));
    pipeline.applyText(graph.formatted(TIME, 1, sink.getUrl("idle")));

    assertThat(replayFrom(pipeline, "idle", badRevision).path("exact").asBoolean()).isTrue();

    assertThat(getLatestById("idle").values())
        .extracting(record -> record.path("scaled").asLong())
        .hasSize(7)
        .containsOnly(2L);
  }

  @Test
  void emitsTheIntervalsAcrossAResetByTheBadChange() throws IOException {
    Pipeline pipeline = createPipeline("across");
    pipeline.applyGraph(RESAMPLE, "across");
    sendReads(pipeline, 0, 0, 1);
    String badRevision = resetStep("across", RESAMPLE);
    sendReads(pipeline, 1, 3, 4);

    pipeline.runJson(
        "replay",
        "across.out",
        "--from-revision",
        badRevision,
        "--rebuild-state",
        "--install-state",
        "--yes");

    assertThat(listIncreases("across")).containsExactly(1L, 4L, 4L, 7L);
  }

  /** The bad change drops or adds the first record of some windows. */
  @ParameterizedTest
  @CsvSource({"dropped, value % 2 == 0, value >= 0, 2", "added, value >= 0, value >= 7, 1"})
  void correctsAWindowUnderItsDeliveredId(
      String name, String badFilter, String filter, long recordCount) throws IOException {
    String steps =
        "{filter: %s}, " + TIME + "{window: {time: time, size: 1h}}, {drop: [windowStart]}";
    Pipeline pipeline = createPipeline(name);
    String badRevision = pipeline.applyGraph(steps.formatted(badFilter), name);
    pipeline.sendValues(0, 13);
    pipeline.applyGraph(steps.formatted(filter), name);
    waitUntil(() -> assertThat(getLatestById(name)).hasSize(7));

    JsonNode replay = replayFrom(pipeline, name, badRevision);

    assertThat(replay.path("notes")).isEmpty();
    assertThat(getLatestById(name).values())
        .extracting(record -> record.path("recordCount").asLong())
        .hasSize(7)
        .containsOnly(recordCount);
  }

  /** The windows stay open through the changes, and the bad one delays their emission. */
  @Test
  void correctsWindowsThatTheChangesHaveKept() throws IOException {
    String steps = TIME + "{window: {time: time, size: 28s, slide: 14s, onChange: keep}}";
    Pipeline pipeline = createPipeline("kept");
    pipeline.applyGraph(PASS + steps, "kept");
    pipeline.sendValues(0, 20);
    String badRevision = pipeline.applyGraph(DROP_ODD + steps, "kept");
    pipeline.sendValues(21, 62);
    pipeline.ingestorProperties = "partitions: 3";
    pipeline.applyGraph(PASS + steps, "kept");
    pipeline.sendValues(63, 118);
    waitUntil(() -> assertThat(getLatestById("kept")).hasSize(56));

    replayInexactly(pipeline, "kept", badRevision, "changed partitions");

    assertThat(getLatestById("kept").values())
        .hasSize(56)
        .filteredOn(record -> record.path("windowStart").asString().startsWith("1970"))
        .extracting(record -> record.path("recordCount").asLong())
        .hasSize(49)
        .containsOnly(4L);
  }

  /** A read that the bad change has dropped ends an interval, which a later read had emitted. */
  @Test
  void correctsAResampledIntervalUnderItsDeliveredId() throws IOException {
    String steps =
        "{set: {time: timestamp(value / 7), total: (value / 7) * (value / 7)}}, {resample: {time: time, every: 1s, counter: total, as: increase}}";
    Pipeline pipeline = createPipeline("reads");
    String badRevision = pipeline.applyGraph("{filter: value / 7 != 1}, " + steps, "reads");
    pipeline.sendValues(0, 27);
    pipeline.applyGraph(steps, "reads");
    waitUntil(() -> assertThat(getLatestById("reads")).hasSize(21));

    replayInexactly(pipeline, "reads", badRevision, "--install-state");

    assertThat(getLatestById("reads").values())
        .hasSize(21)
        .allSatisfy(record ->
            assertThat(record.path("increase").asLong())
                .isEqualTo(
                    2 * Instant.parse(record.path("intervalStart").asString()).getEpochSecond()
                        + 1));
  }

  /** The first record of each window would give it the id of the next delivered one. */
  @Test
  void givesNoTwoCorrectionsOneId() throws IOException {
    String window = "{window: {time: time, size: 7s}}";
    Pipeline pipeline = createPipeline("shifted");
    String badRevision =
        pipeline.applyGraph("{set: {time: timestamp(value + 7)}}, " + window, "shifted");
    pipeline.sendValues(0, 20);
    pipeline.applyGraph(TIME + window, "shifted");
    waitUntil(() -> assertThat(getLatestById("shifted")).hasSize(21));

    replayFrom(pipeline, "shifted", badRevision);

    assertThat(getLatestById("shifted").values())
        .extracting(record -> record.path("key") + "/" + record.path("windowStart"))
        .hasSize(28)
        .doesNotHaveDuplicates();
  }

  /** The bad change has connected another ingestor, and the fix renames the junction. */
  @RepeatedTest(4)
  void correctsChainedWindowsWhoseFirstRecordCameFromAnotherIngestor(RepetitionInfo repetition)
      throws IOException {
    // Either ingestor can have the lower partition id.
    String name = "chain" + repetition.getCurrentRepetition();
    String graph =
        """
        pipelines:
          NAMEStray:
            nodes:
              source: {kind: ingestor, key: key, schema: {key: string, value: int}}
          NAME:
            nodes:
              source: {kind: ingestor, key: key, partitions: 2, schema: {key: string, value: int}}
              %s: {kind: junction, %s, steps: [%s{window: {time: time, size: 1h, aggregates: {count: {count: value}}}}]}
              day: {kind: junction, inputs: [%1$s], steps: [{window: {time: time, size: 1d, aggregates: {count: {sum: count}}}}]}
              out: {kind: emitter, inputs: [day], sink: {type: http, url: "%s"}}
        """
            .replace("NAME", name);
    Pipeline pipeline = createPipeline(name);
    String url = sink.getUrl(name);
    String badRevision =
        pipeline.applyText(
            graph.formatted("hour", "inputs: [source, " + name + "Stray.source]", TIME, url));
    createPipeline(name + "Stray").sendValues(0, 6);
    pipeline.sendValues(7, 20);
    pipeline.applyText(graph.formatted("hourly", "renamedFrom: hour, inputs: [source]", TIME, url));
    waitUntil(() -> assertThat(getLatestById(name)).hasSize(7));

    pipeline.runJson(
        "replay",
        name + ".out",
        "--from-revision",
        badRevision,
        "--rebuild-state",
        "--allow-partial",
        "--yes");

    assertThat(getLatestById(name).values())
        .extracting(record -> record.path("count").asLong())
        .hasSize(7)
        .containsOnly(2L);
  }

  /** Each window has records of all partitions, which arrive in an order that is not stored. */
  @Test
  void correctsWindowsBehindAKeyedRelay() throws IOException {
    String graph =
        """
        pipelines:
          shuffled:
            nodes:
              source: {kind: ingestor, key: key, partitions: 4, schema: {key: string, value: int}}
              step: {kind: junction, inputs: [source], steps: [%s{set: {group: value / 14, time: timestamp(0)}}]}
              byGroup: {kind: relay, inputs: [step], key: group, partitions: 2}
              total: {kind: junction, inputs: [byGroup], steps: [{window: {time: time, size: 1h}}]}
              out: {kind: emitter, inputs: [total], sink: {type: http, url: "%s"}}
        """;
    Pipeline pipeline = createPipeline("shuffled");
    String badRevision = pipeline.applyText(graph.formatted(DROP_ODD, sink.getUrl("shuffled")));
    for (int first = 0; first < 280; first += 14) {
      pipeline.sendValues(first, first + 13);
    }
    pipeline.applyText(graph.formatted(PASS, sink.getUrl("shuffled")));
    waitUntil(() -> assertThat(getLatestById("shuffled")).hasSize(20));

    replayFrom(pipeline, "shuffled", badRevision);

    assertThat(getLatestById("shuffled").values())
        .extracting(record -> record.path("recordCount").asLong())
        .hasSize(20)
        .containsOnly(14L);
  }

  /**
   * The live graph has more versions of some intervals than the replay, and fewer of others. The
   * last interval with a dropped read is emitted after the range.
   */
  @Test
  void givesTheLastCorrectionTheHighestDeliveredVersion() throws IOException {
    Pipeline pipeline = createPipeline("versions");
    pipeline.applyGraph(RESAMPLE, "versions");
    sendReads(pipeline, 0, 0, 2);
    String badRevision = pipeline.applyGraph("{filter: value < 0}, " + RESAMPLE, "versions");
    sendReads(pipeline, 1, 1, 3, 4);
    String fixedRevision = pipeline.applyGraph(RESAMPLE, "versions");
    sendReads(pipeline, 2, 7, 6, 5);
    waitUntil(() -> assertThat(sink.getRecords("versions")).hasSize(16));

    pipeline.runJson(
        "replay",
        "versions.out",
        "--from-revision",
        badRevision,
        "--before-revision",
        fixedRevision,
        "--rebuild-state",
        "--allow-partial",
        "--yes");

    assertThat(getLatestById("versions")).hasSize(16);
    assertThat(listIncreases("versions")).containsExactly(1L, 3L, 5L, 7L, 9L, 11L, 13L);
  }

  /** The bad change drops a backfill. After the replays, another read fills its gap. */
  @Test
  void repairsABillingJobSoThatLaterCorrectionsAreRight() throws IOException {
    String graph =
        """
        pipelines:
          billing:
            nodes:
              source: {kind: ingestor, key: key, schema: {key: string, value: int}}
              step: {kind: junction, inputs: [source], steps: [FILTER%s]}
              totals: {kind: junction, inputs: [step], steps: [{window: {time: intervalStart, size: 2s, correctFor: 1h, aggregates: {increase: {sum: change}}}}, {set: {intervalStart: windowStart}}]}
              out: {kind: emitter, inputs: [step], sink: {type: http, url: "%s"}}
              totalsOut: {kind: emitter, inputs: [totals], sink: {type: http, url: "%s"}}
        """
            .formatted(RESAMPLE, sink.getUrl("intervals"), sink.getUrl("totals"));
    Pipeline pipeline = createPipeline("billing");

    pipeline.applyText(graph.replace("FILTER", PASS));
    sendReads(pipeline, 0, 0, 7);
    String badRevision = pipeline.applyText(graph.replace("FILTER", "{filter: value < 0}, "));
    sendReads(pipeline, 1, 1, 2, 4, 5, 6);
    pipeline.applyText(graph.replace("FILTER", PASS));

    for (String emitterId : List.of("billing.out", "billing.totalsOut")) {
      JsonNode replay =
          pipeline.runJson(
              "replay",
              emitterId,
              "--from-revision",
              badRevision,
              "--rebuild-state",
              "--install-state",
              "--yes");
      assertThat(replay.path("exact").asBoolean()).isTrue();
    }
    assertThat(listIncreases("intervals")).containsExactly(1L, 3L, 6L, 6L, 9L, 11L, 13L);
    assertThat(listIncreases("totals")).containsExactly(4L, 12L, 20L, 13L);
    sendReads(pipeline, 2, 3, 9);

    waitUntil(() -> {
      assertThat(listIncreases("intervals"))
          .containsExactly(1L, 3L, 5L, 7L, 9L, 11L, 13L, 16L, 16L);
      assertThat(listIncreases("totals")).startsWith(4L, 12L, 20L, 29L);
    });
  }

  @Test
  void installsTheReadsOfAResampleTwice() throws IOException {
    Pipeline pipeline = createPipeline("installed");
    String revision = pipeline.applyGraph(RESAMPLE, "installed");
    for (int round = 0; round < 2; round++) {
      sendReads(pipeline, round, 4 * round, 4 * round + 2, 4 * round + 3);
      pipeline.runJson(
          "replay",
          "installed.out",
          "--from-revision",
          revision,
          "--rebuild-state",
          "--install-state",
          "--yes");
    }
    sendReads(pipeline, 2, 1, 5);

    waitUntil(
        () -> assertThat(listIncreases("installed")).containsExactly(1L, 3L, 5L, 7L, 9L, 11L, 13L));
  }

  @Test
  void isRefusedWhileTheSinkHasIntervalsThatOnlyTheBadChangeProduced() throws IOException {
    Pipeline pipeline = createPipeline("ahead");
    pipeline.applyGraph(RESAMPLE, "ahead");
    sendReads(pipeline, 0, 0, 1, 2);
    String revision =
        pipeline.applyGraph(
            RESAMPLE.replace("timestamp(second)", "timestamp(second + 4)"), "ahead");
    sendReads(pipeline, 1, 3, 5, 4);
    pipeline.applyGraph(RESAMPLE, "ahead");
    String[] command = {
      "replay",
      "ahead.out",
      "--from-revision",
      revision,
      "--rebuild-state",
      "--install-state",
      "--yes"
    };

    assertRefused(pipeline, "ahead", revision, "only an earlier revision", "--install-state");

    sendReads(pipeline, 2, 6, 7, 8, 9);
    assertThat(pipeline.runJson(command).path("exact").asBoolean(false)).isTrue();
    assertThat(listIncreases("ahead")).containsExactly(1L, 3L, 5L, 7L, 9L, 11L, 13L, 15L, 17L);
  }

  @Test
  void isRefusedIfTheBadChangeEmittedIntervalsBeforeTheFirstRead() throws IOException {
    Pipeline pipeline = createPipeline("behind");
    pipeline.applyGraph(RESAMPLE, "behind");
    sendReads(pipeline, 0, 10, 11);
    String revision =
        pipeline.applyGraph(
            RESAMPLE.replace("timestamp(second)", "timestamp(second - 8)"), "behind");
    sendReads(pipeline, 1, 12, 13);
    pipeline.applyGraph(RESAMPLE, "behind");

    assertRefused(pipeline, "behind", revision, "only an earlier revision", "--install-state");
  }

  @Test
  void warmsUpTheStateFromBeforeAResetInTheRange() throws IOException {
    Pipeline pipeline = createPipeline("reset");
    pipeline.applyGraph(COUNT, "reset");
    pipeline.sendValues(0, 6);
    String revision = pipeline.applyGraph(PASS + COUNT, "reset");
    pipeline.sendValues(7, 13);
    resetStep("reset", PASS + COUNT);
    pipeline.sendValues(14, 20);

    assertThat(replayFrom(pipeline, "reset", revision).path("outputs").asInt()).isEqualTo(14);

    assertThat(sink.getRecords("reset"))
        .hasSize(21)
        .allSatisfy(record ->
            assertThat(record.path("count").asLong())
                .isEqualTo(record.path("value").asLong() / 7 % 2 + 1));
  }

  @Test
  void refusesAWarmUpThatLacksADisconnectedIngestor() throws IOException {
    Pipeline pipeline = createPipeline("departed");
    String url = sink.getUrl("departed");
    pipeline.applyText(TWO_INGESTORS.formatted("departed", "source, other", COUNT, url));
    pipeline.applyText(TWO_INGESTORS.formatted("departed", "source", COUNT, url));
    String revision =
        pipeline.applyText(TWO_INGESTORS.formatted("departed", "source", PASS + COUNT, url));
    pipeline.sendValues(0, 6);

    replayInexactly(pipeline, "departed", revision, "disconnected the ingestor departed.other");
  }

  /** Sends one key's reads at {@code seconds}. Calls of one test need ascending {@code round}s. */
  private static void sendReads(Pipeline pipeline, int round, int... seconds) throws IOException {
    for (int index = 0; index < seconds.length; index++) {
      long value = 7 * (100L * (10L * round + index) + seconds[index]);
      pipeline.sendValues(value, value);
    }
  }

  /** Returns the increase in the highest version of each interval, in the order of their starts. */
  private List<Long> listIncreases(String path) {
    Map<String, Long> increases = new TreeMap<>();
    getLatestById(path).values().stream()
        .sorted(Comparator.comparingLong(record -> record.path("version").asLong()))
        .forEach(record ->
            increases.put(
                record.path("intervalStart").asString(), record.path("increase").asLong()));
    return List.copyOf(increases.values());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "corrected | source | {window: {time: time, size: 1h, correctFor: 1d}} | later live correction",
        "silent | source | {silence: {after: 1h}} | a timing or a boundary",
        "session | source | {window: {time: time, gap: 1h}} | a timing or a boundary",
        "merged | source, other | {deduplicate: {fields: [value], within: 1h}} | order that no log stores"
      })
  void refusesWhatItCannotRepeatExactly(String name, String inputs, String step, String cause)
      throws IOException {
    Pipeline pipeline = createPipeline(name);
    String revision =
        pipeline.applyText(TWO_INGESTORS.formatted(name, inputs, TIME + step, sink.getUrl(name)));
    pipeline.sendValues(0, 6);

    replayInexactly(pipeline, name, revision, cause);
  }

  /** The values from 70 repeat readings under their keys, and those from 100 under all keys. */
  @Test
  void refusesADeduplicateOnlyIfTwoPartitionsHaveEqualRecords() throws IOException {
    Pipeline pipeline = createPipeline("unkeyed");
    String graph =
        """
        pipelines:
          unkeyed:
            nodes:
              source: {kind: ingestor, key: key, partitions: 2, schema: {key: string, value: int}}
              read: {kind: junction, inputs: [source], steps: [{set: {reading: "value < 100 ? value %% 70 : 0"}}]}
              step: {kind: junction, inputs: [read], steps: [{deduplicate: {fields: [reading], within: 1h}}]}
              out: {kind: emitter, inputs: [step], sink: {type: http, url: "%s"}}
        """
            .formatted(sink.getUrl("unkeyed"));
    String revision = pipeline.applyText(graph);
    pipeline.sendValues(0, 6);
    pipeline.sendValues(70, 76);
    assertThat(replayFrom(pipeline, "unkeyed", revision).path("exact").asBoolean()).isTrue();

    pipeline.sendValues(100, 106);

    replayInexactly(pipeline, "unkeyed", revision, "duplicates in different partitions");
  }

  /** A window waits for each partition that has sent its key, until a successor sends it. */
  @Test
  void closesTheWindowsOfTwoIngestorsAfterAnEditOfPartitions() throws IOException {
    Pipeline pipeline = createPipeline("grown");
    String graph =
        TWO_INGESTORS.formatted(
            "grown",
            "source, other",
            TIME + "{window: {time: time, size: 14s, idleTimeout: 1d, onChange: keep}}",
            sink.getUrl("grown"));
    String revision = pipeline.applyText(graph);
    pipeline.sendValues(0, 6);
    pipeline.applyText(graph.replace("source: {", "source: {partitions: 2, "));
    pipeline.sendValues(7, 48);
    waitUntil(() -> assertThat(getLatestById("grown")).hasSize(21));

    assertThat(
            replayInexactly(pipeline, "grown", revision, "changed partitions")
                .path("outputs")
                .asInt())
        .isEqualTo(21);
    assertThat(getLatestById("grown")).hasSize(21);
  }

  /**
   * Asserts that the replay is refused for {@code cause}, and then runs it with --allow-partial.
   */
  private JsonNode replayInexactly(Pipeline pipeline, String name, String revision, String cause)
      throws IOException {
    assertRefused(pipeline, name, revision, cause);
    JsonNode replay = replayFrom(pipeline, name, revision, "--allow-partial");
    assertThat(replay.path("exact").asBoolean()).isFalse();
    assertThat(replay.path("notes").toString()).contains(cause);
    return replay;
  }

  /** Runs last, because it leaves a server down. */
  @Test
  @Order(Integer.MAX_VALUE)
  void continuesAfterACancellationAndOnAnotherServer() throws IOException {
    Pipeline pipeline = createPipeline("moved");
    String badRevision = pipeline.applyGraph("{filter: value < 0}, " + COUNT, "moved");
    for (int first = 0; first < 140; first += 14) {
      pipeline.sendValues(first, first + 13);
    }
    pipeline.applyGraph(PASS + COUNT, "moved");
    JsonNode replay =
        pipeline.runJson(
            "replay",
            "moved.out",
            "--from-revision",
            badRevision,
            "--rebuild-state",
            "--rate=40",
            "--detach",
            "--yes");
    String id = replay.path("id").asString();
    waitUntil(() -> assertThat(api.get("/v1/replays/" + id).path("outputs").asInt()).isPositive());

    pipeline.runJson("replays", "--cancel", id);
    pipeline.runJson("replay", "--resume", id, "--detach", "--yes");
    String server = replay.at("/servers/0").asString();
    for (JsonNode entry :
        JsonMapper.shared().readTree(directory.resolve("cluster.json")).path("servers")) {
      if (entry.path("name").asString().equals(server)) {
        ProcessHandle process = ProcessHandle.of(entry.path("pid").asLong()).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
      }
    }

    assertThat(pipeline.runJson("replays", id).path("outputs").asInt()).isEqualTo(140);
    assertThat(sink.getRecords("moved"))
        .hasSize(140)
        .allSatisfy(record ->
            assertThat(record.path("count").asLong())
                .isEqualTo(record.path("value").asLong() / 7 + 1));
  }
}
