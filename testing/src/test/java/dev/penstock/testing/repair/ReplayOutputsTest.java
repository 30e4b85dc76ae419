package dev.penstock.testing.repair;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** What a replay does about the outputs at its sink that it does not correct. */
class ReplayOutputsTest extends ReplayFixture {
  private static final String COUNT = "{state: {count: {initial: 0, update: state.count + 1}}}, ";
  private static final String WINDOW =
      "{set: {time: timestamp(value)}}, {window: {time: time, size: 100s, idleTimeout: 1h}}";
  private static final String SUM =
      "{set: {time: timestamp(value)}}, {window: {time: time, size: 100s, idleTimeout: 1h, aggregates: {value: {sum: value}}}}";
  private static final String SORT =
      "{set: {time: timestamp(value)}}, {sort: {time: time, lateness: 50s, idleTimeout: 1h}}";
  private static final String PASS = "{filter: value >= 0}";
  private static final String BELOW_THREE = "{filter: value < 3}";

  /**
   * The values 7 and 14 are readings of one key and time. The value 8 is another key's, and keeps
   * the factor of its revision.
   */
  @ParameterizedTest
  @CsvSource({"points, false", "countedPoints, true"})
  void keepsTheLaterCorrectionOfAnInfluxPoint(String name, boolean hasState) throws IOException {
    Pipeline pipeline = createPipeline(name);
    String graph = formatInfluxGraph(name, hasState ? COUNT : "");
    String badRevision = pipeline.applyText(graph.formatted(0));
    pipeline.sendValues(7, 7);
    pipeline.sendValues(9, 9);
    String revertRevision = pipeline.applyText(graph.formatted(10));
    pipeline.sendValues(14, 15);
    pipeline.applyText(graph.formatted(100));
    waitUntil(
        () -> assertThat(readPoints(name)).isEqualTo(Map.of("k0", 140L, "k1", 150L, "k2", 0L)));

    JsonNode replay = replayFrom(pipeline, name, badRevision, "--before-revision", revertRevision);

    assertThat(readPoints(name)).isEqualTo(Map.of("k0", 1400L, "k1", 150L, "k2", 900L));
    assertThat(replay.path("records").asInt()).isEqualTo(2);
    assertThat(replay.path("exact").asBoolean()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "discardedPoint, '', true",
    "countedDiscardedPoint, '" + COUNT + "', true",
    "filteredPoint, '', false",
    "countedFilteredPoint, '" + COUNT + "', false"
  })
  void deliversNoLaterInfluxPointThatWasDropped(String name, String steps, boolean isDiscarded)
      throws IOException {
    Pipeline pipeline = createPipeline(name);
    String graph = formatInfluxGraph(name, steps);
    String badRevision = pipeline.applyText(graph.formatted(0));
    pipeline.sendValues(7, 7);
    String revertRevision = pipeline.applyText(graph.formatted(10));
    waitUntil(() -> assertThat(readPoints(name)).isEqualTo(Map.of("k0", 0L)));
    if (isDiscarded) {
      pipeline.runJson("pause", name + ".out", "--yes");
      pipeline.sendValues(14, 14);
      pipeline.runJson("backlog", "discard", name + ".out", "--all", "--yes");
      pipeline.runJson("resume", name + ".out", "--yes");
    } else {
      pipeline.applyText(formatInfluxGraph(name, steps + "{filter: value < 14}, ").formatted(10));
      pipeline.sendValues(14, 14);
      pipeline.applyText(graph.formatted(10));
    }

    JsonNode replay = replayFrom(pipeline, name, badRevision, "--before-revision", revertRevision);

    assertThat(readPoints(name)).isEqualTo(Map.of("k0", 70L));
    assertThat(replay.path("exact").asBoolean()).isFalse();
  }

  /**
   * No change has the second ingestor in scope, unless {@code isShared}. It corrects the key k0,
   * and its reading of k1 is corrected by the first.
   */
  @ParameterizedTest
  @CsvSource({
    "otherIngestor, '', false, true",
    "otherIngestorWithoutEnd, '', false, false",
    "sharedSteps, '', true, true",
    "countedOtherIngestor, '" + COUNT + "', false, true",
    "countedOtherIngestorWithoutEnd, '" + COUNT + "', false, false"
  })
  void keepsTheInfluxCorrectionOfAnotherIngestor(
      String name, String steps, boolean isShared, boolean hasEnd) throws IOException {
    Pipeline pipeline = createPipeline(name);
    Pipeline other = createPipeline(name + "Other");
    String graph =
        """
        pipelines:
          %1$sOther:
            nodes:
              source: {kind: ingestor, key: key, schema: {key: string, value: int}}
              step: {kind: junction, inputs: [source], steps: [{set: {time: timestamp(1), wh: value * %4$s}}]}
          %1$s:
            nodes:
              source: {kind: ingestor, key: key, partitions: 2, schema: {key: string, value: int}}
              step: {kind: junction, inputs: [source], steps: [%2$s{set: {time: timestamp(1), wh: value * %%1$d}}]}
              out: {kind: emitter, inputs: [step, %1$sOther.step], format: influx, tags: [], sink: {type: http, url: "%3$s"}}
        """
            .formatted(name, steps, sink.getUrl(name), isShared ? "%1$d" : "10");
    pipeline.applyText(graph.formatted(10));
    String badRevision = pipeline.applyText(graph.formatted(0));
    long expectedCount = 0;
    for (long value : new long[] {7, 14, 15, 22}) {
      (value == 14 || value == 15 ? other : pipeline).sendValues(value, value);
      long lineCount = ++expectedCount;
      waitUntil(() -> assertThat(sink.getLines(name)).hasSize((int) lineCount));
    }
    String revertRevision = pipeline.applyText(graph.formatted(10));
    String[] options = hasEnd ? new String[] {"--before-revision", revertRevision} : new String[0];

    JsonNode replay = replayFrom(pipeline, name, badRevision, options);

    assertThat(readPoints(name)).isEqualTo(Map.of("k0", 140L, "k1", 220L));
    assertThat(replay.path("records").asInt()).isEqualTo(isShared ? 4 : 2);
    assertThat(replay.path("exact").asBoolean()).as(replay.toString()).isTrue();
  }

  @Test
  void countsThePointsOfFormerTagsBehindAWindow() throws IOException {
    Pipeline pipeline = createPipeline("formerTags");
    String graph =
        """
        pipelines:
          formerTags:
            nodes:
              source: {kind: ingestor, key: key, schema: {key: string, value: int}}
              step: {kind: junction, inputs: [source], steps: [%s, {set: {site: "1"}}]}
              out: {kind: emitter, inputs: [step], format: influx, tags: [%%s], sink: {type: http, url: "%s"}}
        """
            .formatted(SUM, sink.getUrl("formerTags"));
    String badRevision = pipeline.applyText(graph.formatted("site"));
    pipeline.sendValues(7, 7);
    pipeline.sendValues(140, 140);
    waitUntil(() -> assertThat(sink.getLines("formerTags")).hasSize(1));
    pipeline.applyText(graph.formatted(""));

    JsonNode replay = replayFrom(pipeline, "formerTags", badRevision);

    assertThat(replay.path("surplusOutputs").asInt()).as(replay.toString()).isOne();
    assertThat(replay.path("exact").asBoolean()).isFalse();
  }

  @Test
  void countsASurplusRecordThatASortHeldThroughTheRevert() throws IOException {
    JsonNode replay = replayHeldRecords("heldSurplus", "");

    assertThat(replay.path("surplusOutputs").asInt()).as(replay.toString()).isOne();
    assertThat(replay.path("exact").asBoolean()).isFalse();
  }

  @Test
  void countsAHeldSurplusRecordWithAFieldThatTheRevertRemoves() throws IOException {
    JsonNode replay = replayHeldRecords("heldField", "{set: {extra: value}}, ");

    expectFailure("ops12-8", () -> assertThat(replay.path("surplusOutputs").asInt()).isOne());
  }

  /**
   * A sort holds the values 7 and 14 through the revert of a filter behind it. Both pass the bad
   * filter, and only 14 passes the current one. The bad revision starts with {@code badSteps}.
   */
  private JsonNode replayHeldRecords(String name, String badSteps) throws IOException {
    Pipeline pipeline = createPipeline(name);
    String steps = SORT + ", {filter: value > %d}";
    pipeline.applyGraph(steps.formatted(10), name);
    String badRevision = pipeline.applyGraph(badSteps + steps.formatted(0), name);
    pipeline.sendValues(7, 7);
    pipeline.sendValues(14, 14);
    String revertRevision = pipeline.applyGraph(steps.formatted(10), name);
    pipeline.sendValues(140, 140);
    waitUntil(() -> assertThat(sink.getValues(name, "value")).contains(7L, 14L));
    return replayFrom(pipeline, name, badRevision, "--before-revision", revertRevision);
  }

  /** Only if {@code isPausedEarly} has the sink no output of the bad revision. */
  @ParameterizedTest
  @CsvSource({
    "discardedSurplus, discard, --all, true",
    "reprocessedSurplus, reprocess, --allow-reorder, true",
    "deliveredSurplus, discard, --all, false"
  })
  void countsNoSurplusThatARepairHasWithheld(
      String name, String action, String option, boolean isPausedEarly) throws IOException {
    Pipeline pipeline = createPipeline(name);
    pipeline.applyGraph("{filter: value < 3}", name);
    if (isPausedEarly) {
      pipeline.runJson("pause", name + ".out", "--yes");
    }
    String badRevision = pipeline.applyGraph("{filter: value > 1}", name);
    pipeline.sendValues(1, 3);
    if (!isPausedEarly) {
      waitUntil(() -> assertThat(sink.getValues(name, "value")).contains(3L));
      pipeline.runJson("pause", name + ".out", "--yes");
    }
    pipeline.applyGraph("{filter: value < 3}", name);
    pipeline.runJson("backlog", action, name + ".out", option, "--yes");
    pipeline.runJson("resume", name + ".out", "--yes");

    JsonNode replay = replayFrom(pipeline, name, badRevision);

    assertThat(sink.getValues(name, "value").contains(3L)).isEqualTo(!isPausedEarly);
    assertThat(replay.path("exact").asBoolean()).isEqualTo(isPausedEarly);
  }

  /** Returns a graph with a placeholder for the factor of {@code wh}. */
  private String formatInfluxGraph(String name, String steps) {
    return """
    pipelines:
      %s:
        nodes:
          source: {kind: ingestor, key: key, partitions: 2, schema: {key: string, value: int}}
          step: {kind: junction, inputs: [source], steps: [%s{set: {time: timestamp(1), wh: value * %%d}}]}
          out: {kind: emitter, inputs: [step], format: influx, tags: [], sink: {type: http, url: "%s"}}
    """
        .formatted(name, steps, sink.getUrl(name));
  }

  /** Returns the last value of {@code wh} for each key. */
  private Map<String, Long> readPoints(String path) {
    Map<String, Long> values = new HashMap<>();
    for (String line : sink.getAllLines(path)) {
      values.put(
          line.replaceAll(".*,key=(\\w+).*", "$1"),
          Long.parseLong(line.replaceAll(".*,wh=(\\d+).*", "$1")));
    }
    return values;
  }

  @ParameterizedTest
  @CsvSource({"surplus, ''", "countedSurplus, '" + COUNT + "'"})
  void isInexactIfOnlyTheBadChangeGaveARecordAnOutput(String name, String steps)
      throws IOException {
    Pipeline pipeline = createPipeline(name);
    String badRevision = pipeline.applyGraph(steps + "{filter: value > 1}", name);
    String surplusId = pipeline.sendValues(1, 3).getLast();
    pipeline.applyGraph(steps + "{filter: value < 3}", name);

    JsonNode replay = replayFrom(pipeline, name, badRevision);

    assertThat(replay.path("exact").asBoolean()).isFalse();
    assertThat(replay.path("surplusOutputs").asInt()).isOne();
    assertThat(replay.path("notes").toString()).contains(surplusId);
    assertThat(sink.getValues(name, "value")).contains(1L, 2L);
  }

  /** Each of the 7 keys has an open window at both changes. Each primary runs a part. */
  @Test
  void correctsWindowsThatSeveralInstancesKeptOpen() throws IOException {
    Pipeline pipeline = createPipeline("instances");
    String graph =
        """
        pipelines:
          instances:
            nodes:
              source: {kind: ingestor, key: key, partitions: 4, schema: {key: string, value: int}}
              sums: {kind: junction, inputs: [source], steps: [%s]}
              step: {kind: junction, inputs: [sums], steps: [{set: {price: "%%d"}}]}
              out: {kind: emitter, inputs: [step], sink: {type: http, url: "%s"}}
        """
            .formatted(WINDOW, sink.getUrl("instances"));
    pipeline.applyText(graph.formatted(1));
    pipeline.sendValues(1, 7);
    String badRevision = pipeline.applyText(graph.formatted(100));
    pipeline.sendValues(101, 107);
    pipeline.applyText(graph.formatted(1));
    pipeline.sendValues(201, 207);
    waitUntil(() -> assertThat(getLatestById("instances")).hasSize(14));

    JsonNode replay = replayFrom(pipeline, "instances", badRevision);

    assertThat(replay.path("exact").asBoolean()).isTrue();
    assertThat(getLatestById("instances").values())
        .hasSize(14)
        .allMatch(row -> row.path("price").asInt() == 1);
  }

  @ParameterizedTest
  @CsvSource({"otherCopy, copy == 1, 1", "sameCopy, copy <= 0, 0"})
  void countsAnOutputWithAnotherIdSuffix(String name, String condition, int surplusCount)
      throws IOException {
    Pipeline pipeline = createPipeline(name);
    String steps = "{explode: {values: '[value, value]', as: part, index: copy}}, {filter: %s}";
    String badRevision = pipeline.applyGraph(steps.formatted(condition), name);
    pipeline.sendValues(1, 1);
    pipeline.applyGraph(steps.formatted("copy == 0"), name);

    JsonNode replay = replayFrom(pipeline, name, badRevision);

    assertThat(replay.path("surplusOutputs").asInt()).isEqualTo(surplusCount);
    assertThat(getLatestById(name)).hasSize(1 + surplusCount);
  }

  /** The bad change passes the record only through a second input, which has an id suffix. */
  @ParameterizedTest
  @CsvSource({"rewired, value < 0", "rewiredBoth, value > 0"})
  void countsAnOutputOfAnInputThatOnlyTheBadChangeHad(String name, String condition)
      throws IOException {
    Pipeline pipeline = createPipeline(name);
    pipeline.applyText(formatGraph(name, "step", formatJunction("step", "source", PASS)));
    String badRevision =
        pipeline.applyText(
            formatGraph(
                name,
                "step, copy",
                formatJunction("step", "source", "{filter: " + condition + "}"),
                formatJunction("copy", "source", PASS)));
    pipeline.sendValues(1, 1);
    pipeline.applyText(formatGraph(name, "step", formatJunction("step", "source", PASS)));

    assertSurplus(replayFrom(pipeline, name, badRevision), 1);
    assertThat(getLatestById(name)).hasSize(2);
  }

  /** The bad change inserts the junction {@code extra}, and replaces the filter. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "insertedSet | {set: {value: value * 2}} | value < 6 | 0",
        "insertedCopy | {explode: {values: '[value]', as: part}} | value < 3 | 2",
        "insertedState | " + COUNT + PASS + " | value < 3 | 0",
        "insertedStateSurplus | " + COUNT + PASS + " | value < 4 | 1"
      })
  void countsTheOutputsOfAJunctionThatOnlyTheBadChangeHad(
      String name, String steps, String condition, int surplusCount) throws IOException {
    Pipeline pipeline = createPipeline(name);
    String graph = formatGraph(name, "step", formatJunction("step", "source", BELOW_THREE));
    pipeline.applyText(graph);
    String badRevision =
        pipeline.applyText(
            formatGraph(
                name,
                "step",
                formatJunction("extra", "source", steps),
                formatJunction("step", "extra", "{filter: " + condition + "}")));
    pipeline.sendValues(1, 3);
    pipeline.applyText(graph);

    assertSurplus(replayFrom(pipeline, name, badRevision), surplusCount);
    assertThat(getLatestById(name)).hasSize(2 + surplusCount);
  }

  @ParameterizedTest
  @CsvSource({"renamedSource, value > 1, 1", "renamedSourceExact, value > 1 && value < 3, 0"})
  void countsTheSurplusOfARenamedIngestor(String name, String condition, int surplusCount)
      throws IOException {
    Pipeline pipeline = createPipeline(name);
    String graph = formatGraph(name, "step", formatJunction("step", "source", BELOW_THREE));
    String badRevision = pipeline.applyText(graph.replace("value < 3", condition));
    pipeline.sendValues(1, 3);
    pipeline.applyText(graph);
    pipeline.applyText(
        graph
            .replace("source: {", "renamed: {renamedFrom: source, ")
            .replace("[source]", "[renamed]"));

    assertSurplus(replayFrom(pipeline, name, badRevision), surplusCount);
  }

  /** The sink {@code dead} accepts nothing, so the new one gets only what is redirected. */
  @ParameterizedTest
  @CsvSource({
    "redirected, '', true",
    "redirectedWindow, ', " + WINDOW + "', true",
    "unredirected, '', false"
  })
  void countsTheSurplusOfARedirectedBacklog(String name, String steps, boolean isRedirected)
      throws IOException {
    Pipeline pipeline = createPipeline(name);
    String formerPath = isRedirected ? "dead" : name + "Former";
    String badRevision = pipeline.applyGraph("{filter: value > 1}" + steps, formerPath);
    pipeline.sendValues(1, 3);
    pipeline.applyGraph(BELOW_THREE + steps, formerPath);
    pipeline.applyGraph(BELOW_THREE + steps, name);
    if (isRedirected) {
      pipeline.runJson(
          "backlog", "redirect", name + ".out", "--id-suffix=", "--allow-reorder", "--yes");
    }

    assertSurplus(replayFrom(pipeline, name, badRevision, "--id-suffix="), isRedirected ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"otherTag, harbor, 1", "sameTag, mill, 0"})
  void countsAnInfluxPointWithAnotherTag(String name, String badFeeder, int surplusCount)
      throws IOException {
    Pipeline pipeline = createPipeline(name);
    String graph = formatInfluxGraph(name, "{set: {feeder: \"'FEEDER'\"}}, ");
    String badRevision = pipeline.applyText(graph.replace("FEEDER", badFeeder).formatted(0));
    pipeline.sendValues(1, 1);
    pipeline.applyText(graph.replace("FEEDER", "mill").formatted(10));

    assertSurplus(replayFrom(pipeline, name, badRevision), surplusCount);
  }

  /** Both replays deliver the same records, and only the first had the slow filter. */
  @Test
  void isFasterThanASlowBadChange() throws IOException {
    Pipeline pipeline = createPipeline("slow");
    String list = "[" + "1, ".repeat(39) + "1]";
    String badRevision =
        pipeline.applyGraph(
            "{filter: '%s.all(a, %s.all(b, %s.all(c, a + b + c + value > 0)))'}"
                .formatted(list, list, "[1, 1, 1, 1]"),
            "slow");
    pipeline.sendValues(1, 1000);
    String revertRevision = pipeline.applyGraph(PASS, "slow");
    pipeline.sendValues(1001, 2000);
    waitUntil(() -> assertThat(getLatestById("slow")).hasSize(2000));

    Duration slowDuration =
        measureDuration(
            replayFrom(pipeline, "slow", badRevision, "--before-revision", revertRevision));
    Duration usualDuration = measureDuration(replayFrom(pipeline, "slow", revertRevision));

    expectFailure(
        "replay10-9", () -> assertThat(slowDuration).isLessThan(usualDuration.multipliedBy(3)));
  }

  private static Duration measureDuration(JsonNode replay) {
    return Duration.between(
        Instant.parse(replay.path("startedAt").asString()),
        Instant.parse(replay.path("finishedAt").asString()));
  }

  /** The revert also makes {@code value} a double, which the records of the range do not fit. */
  @ParameterizedTest
  @CsvSource({"retyped, --rate=1000", "retypedInstallation, --install-state"})
  void refusesAStateWithoutTheRecordsOfAFormerType(String name, String option) throws IOException {
    Pipeline pipeline = createPipeline(name);
    String graph =
        formatGraph(name, "step", formatJunction("step", "source", COUNT + "{filter: 'true'}"));
    String badRevision = pipeline.applyText(graph.replace("'true'", "'false'"));
    pipeline.sendValues(1, 3);
    pipeline.applyText(graph.replace("value: int", "value: double"));

    assertRefused(pipeline, name, badRevision, "The rebuilt state lacks records", option);
  }

  @Test
  void isInexactIfOnlyTheBadChangeHadAWindow() throws IOException {
    Pipeline pipeline = createPipeline("formerWindow");
    String badRevision = pipeline.applyGraph(WINDOW, "formerWindow");
    pipeline.sendValues(1, 1);
    pipeline.applyGraph(PASS, "formerWindow");

    JsonNode replay = replayFrom(pipeline, "formerWindow", badRevision);

    assertThat(getLatestById("formerWindow")).hasSize(2);
    assertThat(replay.path("exact").asBoolean()).isFalse();
  }

  /**
   * The junction {@code holder} has the values 1 to 3 at the revert, which edits only {@code step}.
   * The windows of the values 101 to 103 leave under the revert, and the sorted records under their
   * own revision.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "laterWindow | " + SUM + " | value % 100 > 1 | 1",
        "laterWindowExact | " + SUM + " | value % 100 < 2 | 0",
        "laterSort | " + SORT + " | value % 100 > 1 | 2",
        "laterSortExact | " + SORT + " | value % 100 < 2 | 0"
      })
  void countsTheSurplusOfAFilterBehindHeldRows(
      String name, String holder, String condition, int surplusCount) throws IOException {
    Pipeline pipeline = createPipeline(name);
    String graph =
        formatGraph(
            name,
            "step",
            formatJunction("holder", "source", holder),
            formatJunction("step", "holder", "{filter: CONDITION}"));
    pipeline.applyText(graph.replace("CONDITION", "value % 100 < 3"));
    String badRevision = pipeline.applyText(graph.replace("CONDITION", condition));
    sendValues(name, 1, 2, 3, 101, 102, 103);
    String revertRevision = pipeline.applyText(graph.replace("CONDITION", "value % 100 < 3"));
    sendValues(name, 201, 202, 203);

    assertSurplus(
        replayFrom(pipeline, name, badRevision, "--before-revision", revertRevision), surplusCount);
    assertThat(getLatestById(name)).hasSize(4 + surplusCount);
  }

  /** The bad filter passes the intervals of a third key, or drops those of the second. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "laterResample | '' | true | 1",
        "laterResampleExact | '' | key == \"k1\" | 0",
        "laterVersions | , correctFor: 1h | true | 1",
        "laterVersionsExact | , correctFor: 1h | key == \"k1\" | 0"
      })
  void countsTheSurplusOfAFilterBehindAResample(
      String name, String properties, String condition, int surplusCount) throws IOException {
    Pipeline pipeline = createPipeline(name);
    String steps =
        "{set: {time: timestamp(value)}}, {resample: {time: time, counter: value, every: 50s, as: usage%s}}, {filter: '%%s'}"
            .formatted(properties);
    String badRevision = pipeline.applyGraph(steps.formatted(condition), name);
    sendValues(name, 1, 2, 3, 101, 102, 103, 201, 202, 203);
    pipeline.applyGraph(steps.formatted("key != \"k3\""), name);

    JsonNode replay = replayFrom(pipeline, name, badRevision, "--install-state");

    long deliveredCount =
        getLatestById(name).values().stream()
            .filter(row -> row.path("key").asString().equals("k3"))
            .count();
    assertThat(deliveredCount > 0).isEqualTo(surplusCount > 0);
    assertSurplus(replay, (int) deliveredCount);
  }

  private static void assertSurplus(JsonNode replay, int surplusCount) {
    assertThat(replay.path("surplusOutputs").asInt()).as(replay.toString()).isEqualTo(surplusCount);
    assertThat(replay.path("exact").asBoolean()).as(replay.toString()).isEqualTo(surplusCount == 0);
  }

  /** The key of a value is its remainder modulo 100. */
  private void sendValues(String name, int... values) throws IOException {
    for (int value : values) {
      sendValue(name + ".source", "k" + value % 100, value);
    }
  }

  private static String formatJunction(String nodeName, String input, String steps) {
    return "%s: {kind: junction, inputs: [%s], steps: [%s]}".formatted(nodeName, input, steps);
  }

  private String formatGraph(String name, String emitterInputs, String... junctions) {
    return """
    pipelines:
      %s:
        nodes:
          source: {kind: ingestor, key: key, partitions: 2, schema: {key: string, value: int}}
          %s
          out: {kind: emitter, inputs: [%s], sink: {type: http, url: "%s"}}
    """
        .formatted(name, String.join("\n      ", junctions), emitterInputs, sink.getUrl(name));
  }

  /** The value 14 corrects 7, the last record of the range, once the replay has started. */
  @ParameterizedTest
  @CsvSource({"concurrentPoint, ''", "countedConcurrentPoint, '" + COUNT + "'"})
  void keepsAnInfluxCorrectionThatArrivesDuringTheReplay(String name, String steps)
      throws IOException {
    Pipeline pipeline = createPipeline(name);
    String graph = formatInfluxGraph(name, steps);
    String badRevision = pipeline.applyText(graph.formatted(0));
    pipeline.sendValues(1, 6);
    pipeline.sendValues(7, 7);
    String revertRevision = pipeline.applyText(graph.formatted(10));
    String replayId =
        replayFrom(
                pipeline,
                name,
                badRevision,
                "--before-revision",
                revertRevision,
                "--rate=2",
                "--detach")
            .path("id")
            .asString();

    pipeline.sendValues(14, 14);

    waitUntil(() ->
        assertThat(api.get("/v1/replays/" + replayId).path("state").asString()).isEqualTo("done"));
    waitUntil(
        () -> assertThat(readPoints(name)).containsEntry("k0", 140L).containsEntry("k6", 60L));
  }

  /** Each value from 8 on corrects the point of the value that is lower by 7. */
  @ParameterizedTest
  @CsvSource({"repeatedPoint, ''", "countedRepeatedPoint, '" + COUNT + "'"})
  void keepsAnInfluxCorrectionThatArrivesAmongTheReplayedOnes(String name, String steps)
      throws IOException {
    Pipeline pipeline = createPipeline(name);
    String graph = formatInfluxGraph(name, steps);
    String badRevision = pipeline.applyText(graph.formatted(0));
    pipeline.sendValues(1, 7);
    String revertRevision = pipeline.applyText(graph.formatted(10));
    pipeline.sendValues(8, 14);
    waitUntil(() -> assertThat(sink.getAllLines(name)).hasSizeGreaterThanOrEqualTo(14));
    String replayId =
        replayFrom(
                pipeline,
                name,
                badRevision,
                "--before-revision",
                revertRevision,
                "--rate=2",
                "--detach")
            .path("id")
            .asString();
    waitUntil(() -> assertThat(sink.getAllLines(name)).hasSizeGreaterThan(21));

    pipeline.sendValues(15, 21);

    waitUntil(() ->
        assertThat(api.get("/v1/replays/" + replayId).path("state").asString()).isEqualTo("done"));
    waitUntil(() -> assertThat(readPoints(name).values()).allMatch(value -> value >= 150));
  }

  @Test
  void isInexactIfOnlyTheBadChangeOpenedAWindow() throws IOException {
    Pipeline pipeline = createPipeline("surplusWindow");
    String badRevision = pipeline.applyGraph("{filter: value > 1}, " + WINDOW, "surplusWindow");
    pipeline.sendValues(1, 3);
    pipeline.applyGraph("{filter: value < 3}, " + WINDOW, "surplusWindow");

    for (int count = 0; count < 2; count++) {
      JsonNode replay = replayFrom(pipeline, "surplusWindow", badRevision);

      assertThat(replay.path("exact").asBoolean()).isFalse();
      assertThat(replay.path("surplusOutputs").asInt()).isOne();
    }
  }
}
