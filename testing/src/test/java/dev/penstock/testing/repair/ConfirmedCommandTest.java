package dev.penstock.testing.repair;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A command does what was shown, and at most once, on real processes. */
final class ConfirmedCommandTest extends RepairFixture {
  private static final String PASS = "{filter: value >= 0}";
  private static final String COUNT = "{state: {count: {initial: 0, update: state.count + 1}}}";

  ConfirmedCommandTest() {
    super(1);
  }

  @Test
  void ignoresALateAttemptOfAPause() throws IOException {
    createPipeline("late").applyGraph(PASS, "late");
    api.post("/v1/nodes/late.out/pause", parseJson("{'id':'a'}"));
    api.send("POST", "/v1/nodes/late.out/resume", Map.of(), new byte[0]);
    api.post("/v1/nodes/late.out/pause", parseJson("{'id':'a'}"));

    assertThat(api.get("/v1/nodes/late.out/backlog").path("paused").asBoolean()).isFalse();
  }

  @Test
  void repeatsTheAnswersOfTokenCommands() throws IOException {
    JsonNode token = api.post("/v1/tokens", parseJson("{'id':'a','name':'deputy','role':'admin'}"));
    for (int attempt = 0; attempt < 2; attempt++) {
      api.send(
          "DELETE",
          "/v1/tokens/deputy",
          Map.of(),
          "{\"id\":\"b\"}".getBytes(StandardCharsets.UTF_8));
    }

    assertThat(api.post("/v1/tokens", parseJson("{'name':'deputy','role':'admin','id':'a'}")))
        .isEqualTo(token);
    assertThat(api.get("/v1/tokens").findValuesAsString("name")).doesNotContain("deputy");
    assertThat(api.post("/v1/tokens", parseJson("{'name':'deputy','role':'admin'}")))
        .isNotEqualTo(token);
  }

  @Test
  void keepsTheLettersThatFollowAPurge() throws IOException {
    Pipeline pipeline = createPipeline("purge");
    pipeline.applyGraph("{filter: 1 / (value - value) > 0}", "purge");
    pipeline.sendValues(1, 3);
    waitUntil(() -> assertThat(listLetters("purge.step")).hasSize(3));
    api.post("/v1/nodes/purge.step/dead-letters/purge", parseJson("{'id':'a'}"));
    pipeline.sendValues(4, 5);
    waitUntil(() -> assertThat(listLetters("purge.step")).hasSize(2));

    api.post("/v1/nodes/purge.step/dead-letters/purge", parseJson("{'id':'a'}"));

    assertThat(listLetters("purge.step")).hasSize(2);
  }

  @Test
  void redirectsOnlyWhatWasShownAndConfirmsARepetition() throws IOException {
    Pipeline pipeline = createPipeline("stale");
    pipeline.applyGraph(PASS, "dead");
    pipeline.sendValues(1, 3);
    String shownRevision = pipeline.applyGraph(PASS, "shown");
    String revision = pipeline.applyGraph(PASS, "current");
    createPipeline("unrelated").applyGraph(PASS, "");
    String path = "/v1/nodes/stale.out/backlog/redirect";

    assertThatThrownBy(() -> api.post(path, parseJson("{'revision':" + shownRevision + "}")))
        .hasMessageContaining("has changed the flows of stale.out");
    assertThatThrownBy(() -> api.post(path, parseJson("{'destinations':['other']}")))
        .hasMessageContaining("now waits for " + sink.getUrl("dead"));
    JsonNode body = parseJson("{'id':'a','idSuffix':'','revision':" + revision + "}");
    api.post(path, body);
    waitUntil(() -> assertThat(countBacklog("stale.out")).containsExactly(0L));

    assertThat(sink.getValues("current", "value")).containsExactlyInAnyOrder(1L, 2L, 3L);
    assertThat(api.post(path, body).path("committed").asBoolean()).isTrue();
  }

  @Test
  void refusesAnEndFromBeforeAChange() throws IOException {
    Pipeline pipeline = createPipeline("counted");
    pipeline.applyGraph(PASS, "dead");
    ObjectNode body = parseJson("{'all':true}");
    body.set("end", api.get("/v1/nodes/counted.out/backlog").path("end"));
    pipeline.sendValues(1, 3);
    pipeline.applyGraph("{filter: value > 0}", "dead");

    assertThatThrownBy(() -> api.post("/v1/nodes/counted.out/backlog/discard", body))
        .hasMessageContaining("has changed the flows");
  }

  @Test
  void countsRecordsUpstreamAndDiscardsExactlyThose() throws IOException {
    Pipeline pipeline = createPipeline("upstream");
    pipeline.applyGraph(COUNT, "dead");
    pipeline.sendValues(1, 2);
    waitUntil(() -> assertThat(countBacklog("upstream.step")).containsExactly(0L));
    pauseJunction(pipeline, "upstream.step");
    pipeline.sendValues(3, 10);
    pipeline.applyGraph(COUNT, "upstream");
    pipeline.sendValues(11, 15);

    waitUntil(() -> assertThat(countBacklog("upstream.out")).containsExactly(10L, 5L));
    waitUntil(() ->
        assertThat(api.get("/v1/nodes/upstream.out").path("backlogRecords").asLong())
            .isEqualTo(15));
    ObjectNode body = parseJson("{'all':true}");
    waitUntil(() -> {
      JsonNode backlog = api.get("/v1/nodes/upstream.out/backlog");
      assertThat(backlog.path("complete").asBoolean()).isTrue();
      body.set("end", backlog.path("end"));
    });
    pipeline.sendValues(16, 18);
    api.post("/v1/nodes/upstream.out/backlog/discard", body);

    pipeline.runJson("resume", "upstream.step", "--yes");

    waitUntil(() ->
        assertThat(sink.getValues("upstream", "value")).containsExactlyInAnyOrder(16L, 17L, 18L));
  }

  @Test
  void countsTheRecordsOfADeletedIngestorBetweenTwoLogs() throws IOException {
    String graph =
        """
        pipelines:
          deleted:
            nodes:
              %1$s: {kind: ingestor, key: key, partitions: 2, schema: {key: string, value: int}}
              buffer: {kind: relay, inputs: [%1$s], durability: replicated}
              step: {kind: junction, inputs: [buffer], steps: [%2$s]}
              out: {kind: emitter, inputs: [step], sink: {type: http, url: "%3$s"}}
        """;
    Pipeline pipeline = createPipeline("deleted");
    pipeline.applyText(graph.formatted("source", COUNT, sink.getUrl("dead")));
    pauseJunction(pipeline, "deleted.step");
    pipeline.sendValues(1, 10);
    pipeline.applyText(graph.formatted("source", COUNT, sink.getUrl("deleted")));
    pipeline.sendValues(11, 15);

    pipeline.applyText(graph.formatted("successor", COUNT, sink.getUrl("deleted")));

    // The end names the two partitions of each ingestor that the relay still reads.
    waitUntil(() ->
        assertThat(api.get("/v1/nodes/deleted.out/backlog").path("end").asString().split("_", -1))
            .hasSize(2));
    waitUntil(() -> assertThat(countBacklog("deleted.out")).containsExactlyInAnyOrder(10L, 5L, 0L));
  }

  @Test
  void countsTheRecordsThatASortWillReleaseIntoAnEndedRange() throws IOException {
    String steps =
        "{set: {time: timestamp(value + %d)}}, {set: {copy: time}}, {sort: {time: time, lateness: 1h}}";
    Pipeline pipeline = createPipeline("sorted");
    pipeline.applyGraph(steps.formatted(0), "sorted");
    pipeline.sendValues(1, 3);
    waitUntil(() -> assertThat(countBacklog("sorted.step")).containsExactly(0L));
    pauseJunction(pipeline, "sorted.step");
    pipeline.sendValues(4, 7);
    pipeline.applyGraph(steps.formatted(1), "sorted");
    pipeline.sendValues(8, 9);
    waitUntil(() -> assertThat(countBacklog("sorted.out")).containsExactly(7L, 0L));

    pipeline.runJson("resume", "sorted.step", "--yes");
    waitUntil(() -> assertThat(countBacklog("sorted.step")).containsExactly(0L));
    assertThat(countBacklog("sorted.out")).containsExactly(7L, 0L);

    api.post("/v1/nodes/sorted.out/backlog/discard", parseJson("{}"));
    pipeline.applyReorderingGraph(
        steps.formatted(1).replace("time: time,", "time: copy,"), "sorted");

    waitUntil(() -> assertThat(countBacklog("sorted.out")).containsExactly(0L));
    assertThat(sink.getValues("sorted", "value")).containsExactlyInAnyOrder(8L, 9L);
  }

  @Test
  void countsTheWindowsThatAJunctionWillEmitIntoAnEndedRange() throws IOException {
    String steps =
        "{set: {time: timestamp(value + %d)}}, {window: {time: time, size: 1h, idleTimeout: 1h}}";
    Pipeline pipeline = createPipeline("unemitted");
    pipeline.applyGraph(steps.formatted(0), "dead");
    pipeline.sendValues(1, 3);
    waitUntil(() -> assertThat(countBacklog("unemitted.step")).containsExactly(0L));
    pauseJunction(pipeline, "unemitted.step");
    pipeline.applyGraph(steps.formatted(1), "dead");
    waitUntil(() -> assertThat(countBacklog("unemitted.out")).hasSize(2));
    List<Long> counts = countBacklog("unemitted.out");
    assertThat(api.get("/v1/nodes/unemitted.out/backlog").path("complete").asBoolean()).isFalse();

    pipeline.runJson("resume", "unemitted.step", "--yes");

    waitUntil(() -> assertThat(countBacklog("unemitted.out")).containsExactly(3L, 0L));
    expectFailure("operator-75", () -> assertThat(counts).containsExactly(3L, 0L));
  }

  @Test
  void countsInterleavedRecordsInTheirOwnRanges() throws IOException {
    String steps =
        "{set: {time: timestamp(value + %d)}}, {set: {copy: time}}, {sort: {time: %s, lateness: 1h}}";
    Pipeline pipeline = createPipeline("mixed");
    pipeline.applyGraph(steps.formatted(0, "time"), "dead");
    pipeline.sendValues(1, 3);
    pipeline.applyGraph(steps.formatted(1, "time"), "dead");
    pipeline.sendValues(4, 8);
    pipeline.applyReorderingGraph(steps.formatted(1, "copy"), "mixed");

    waitUntil(() -> assertThat(countBacklog("mixed.step")).containsExactly(0L));
    waitUntil(() -> assertThat(countBacklog("mixed.out")).containsExactly(3L, 5L, 0L));
    waitUntil(() ->
        assertThat(api.get("/v1/nodes/mixed.out").path("backlogRecords").asLong()).isEqualTo(8));

    api.post(
        "/v1/nodes/mixed.out/backlog/redirect", parseJson("{'idSuffix':'','allowReorder':true}"));
    waitUntil(() -> assertThat(countBacklog("mixed.out")).containsExactly(0L));
    assertThat(sink.getValues("mixed", "value"))
        .containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L);
  }

  @Test
  void continuesTheStreamOfASortWhoseBacklogIsDiscarded() throws IOException {
    String steps =
        "{set: {time: timestamp(value)}}, {set: {copy: time}}, {sort: {time: %s, lateness: 1h}}";
    Pipeline pipeline = createPipeline("skipped");
    pipeline.applyGraph(steps.formatted("time"), "skipped");
    pipeline.sendValues(1, 2);
    waitUntil(() -> assertThat(countBacklog("skipped.step")).containsExactly(0L));
    pauseJunction(pipeline, "skipped.step");
    pipeline.sendValues(3, 4);
    pipeline.applyReorderingGraph(steps.formatted("copy"), "skipped");
    pipeline.sendValues(5, 6);
    pipeline.applyReorderingGraph(steps.formatted("time"), "skipped");
    pipeline.sendValues(7, 8);

    api.post("/v1/nodes/skipped.step/backlog/discard", parseJson("{}"));
    pipeline.runJson("resume", "skipped.step", "--yes");
    pipeline.applyReorderingGraph(steps.formatted("copy"), "skipped");

    waitUntil(() -> assertThat(countBacklog("skipped.out")).containsExactly(0L));
    assertThat(sink.getValues("skipped", "value")).containsExactlyInAnyOrder(1L, 2L, 7L, 8L);
  }

  @Test
  void reportsALowerBoundUntilTheSplitWindowsAreEmitted() throws IOException {
    String steps =
        "{set: {time: timestamp(value)}}, {window: {time: time, size: %dh, idleTimeout: 1h, aggregates: {value: {sum: value}}}}";
    String path = "/v1/nodes/parts.out/backlog";
    Pipeline pipeline = createPipeline("parts");
    pipeline.applyGraph(steps.formatted(1), "dead");
    pauseJunction(pipeline, "parts.step");
    pipeline.sendValues(1, 7);
    pipeline.applyGraph(steps.formatted(2), "dead");
    assertThat(api.get(path).path("complete").asBoolean()).isFalse();

    pipeline.runJson("resume", "parts.step", "--yes");

    waitUntil(() -> {
      JsonNode backlog = api.get(path);
      assertThat(backlog.path("complete").asBoolean()).isTrue();
      assertThat(backlog.at("/segments/0/records").asLong()).isEqualTo(7);
    });
  }

  @Test
  void countsTheWindowsThatATimeoutHasEmitted() throws IOException {
    Pipeline pipeline = createPipeline("idle");
    pipeline.applyGraph(
        "{set: {time: \"timestamp('2024-01-01T00:00:00Z')\"}}, {window: {time: time, size: 1m, idleTimeout: 1s, aggregates: {value: {sum: value}}}}",
        "dead");
    pipeline.sendValues(1, 7);
    waitUntil(
        () -> assertThat(api.get("/v1/nodes/idle.out").path("error").asString("")).contains("503"));
    waitUntil(() ->
        assertThat(api.get("/v1/nodes/idle.out").path("backlogRecords").asLong()).isEqualTo(7));

    waitUntil(() -> assertThat(countBacklog("idle.out")).containsExactly(7L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardsARemovedJunctionWithItsRemovedEmitter(boolean isStateful) throws IOException {
    String name = "removed-" + isStateful;
    Pipeline pipeline = createPipeline(name);
    pipeline.applyGraph(isStateful ? COUNT : PASS, name);
    pauseJunction(pipeline, name + ".step");
    pipeline.sendValues(1, 3);
    api.post(
        "/v1/changes",
        parseJson(
            "{'id':'%1$s','operations':[{'op':'delete','node':'%1$s.step'},{'op':'delete','node':'%1$s.out'}]}"
                .formatted(name)));

    pipeline.runJson("backlog", "discard", name + ".out", "--all", "--yes");

    waitUntil(() ->
        assertThat(pipeline.runCommand("backlog", "show", name + ".step").err())
            .contains("Unknown node"));
  }

  @Test
  void deliversTheReprocessedBacklogOfAStatelessJunction() throws IOException {
    Pipeline pipeline = createPipeline("fixed");
    pipeline.applyGraph("{filter: 10 / (value % 2) > 0}", "fixed");
    pauseJunction(pipeline, "fixed.step");
    pipeline.sendValues(1, 4);
    pipeline.applyGraph("{set: {value: value * 10}}", "fixed");

    pipeline.runJson("backlog", "reprocess", "fixed.step", "--yes", "--allow-reorder");
    pipeline.runJson("resume", "fixed.step", "--yes");

    waitUntil(() ->
        assertThat(sink.getValues("fixed", "value")).containsExactlyInAnyOrder(10L, 20L, 30L, 40L));
  }

  @Test
  void replaysOneLogEntryInStepsWithinTheRate() throws IOException {
    Pipeline pipeline = createPipeline("rate");
    String revision = pipeline.applyGraph("{filter: value < 0}", "rate");
    List<String> ids = pipeline.sendValues(1, 80);
    pipeline.applyGraph(PASS, "rate");
    ObjectNode body = parseJson("{'recordsPerSecond':16,'fromRevision':" + revision + "}");

    long recordCount = 0;
    JsonNode step;
    do {
      step = api.post("/v1/nodes/rate.out/replay", body);
      assertThat(step.path("records").asLong()).isLessThanOrEqualTo(20);
      recordCount += step.path("records").asLong();
      body.set("next", step.get("next"));
    } while (step.has("next"));

    assertThat(recordCount).isEqualTo(80);
    assertThat(sink.getRecords("rate"))
        .extracting(record -> record.path("_id").asString())
        .containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void refusesALateAttemptAfterARefusal() throws IOException {
    String path = "/v1/nodes/refused.out/pause";
    assertThatThrownBy(() -> api.post(path, parseJson("{'id':'a'}")))
        .hasMessageContaining("Unknown node");
    createPipeline("refused").applyGraph(PASS, "refused");

    assertThatThrownBy(() -> api.post(path, parseJson("{'id':'a'}")))
        .hasMessageContaining("was refused");

    assertThat(api.get("/v1/nodes/refused.out/backlog").path("paused").asBoolean()).isFalse();
  }

  @Test
  void dropsExactlyTheRecordsThatWaitAtAPausedStatelessJunction() throws IOException {
    Pipeline pipeline = createPipeline("dropped");
    sink.setStatus("dropped", 503);
    pipeline.applyGraph(PASS, "dropped");
    pipeline.sendValues(1, 2);
    waitUntil(() -> assertThat(countBacklog("dropped.step")).containsExactly(0L));
    pauseJunction(pipeline, "dropped.step");
    pipeline.sendValues(3, 10);

    pipeline.runJson("backlog", "discard", "dropped.step", "--all", "--yes");
    pipeline.runJson("resume", "dropped.step", "--yes");
    pipeline.sendValues(11, 12);
    sink.setStatus("dropped", 200);

    waitUntil(() -> assertThat(countBacklog("dropped.out")).containsExactly(0L));
    waitUntil(() ->
        assertThat(sink.getValues("dropped", "value")).containsExactlyInAnyOrder(1L, 2L, 11L, 12L));
  }

  @Test
  void dropsTheRecordsOfAPausedJunctionThatAnEditHasGivenState() throws IOException {
    Pipeline pipeline = createPipeline("replaced");
    sink.setStatus("replaced", 503);
    pipeline.applyGraph(PASS, "replaced");
    pipeline.sendValues(1, 2);
    waitUntil(() -> assertThat(countBacklog("replaced.step")).containsExactly(0L));
    pauseJunction(pipeline, "replaced.step");
    pipeline.sendValues(3, 10);
    pipeline.applyGraph(COUNT, "replaced");
    pipeline.sendValues(11, 17);

    pipeline.runJson("backlog", "discard", "replaced.step", "--yes");
    pipeline.runJson("resume", "replaced.step", "--yes");
    sink.setStatus("replaced", 200);

    waitUntil(() ->
        assertThat(sink.getValues("replaced", "value"))
            .contains(1L, 2L, 11L, 12L, 13L, 14L, 15L, 16L, 17L));
    assertThat(sink.getValues("replaced", "value")).hasSize(9);
  }

  @Test
  void refusesToReprocessWhatAFormerTaskHasPartlyDelivered() throws IOException {
    Pipeline pipeline = createPartlyDeliveredBacklog("restarted");
    // Resuming an emitter that is not paused restarts its tasks.
    pipeline.runJson("resume", "restarted.out", "--yes");

    Pipeline.Result result = pipeline.runCommand("backlog", "reprocess", "restarted.out", "--yes");

    assertThat(result.err()).contains("--allow-reorder");
  }

  @Test
  void refusesToReprocessWhatTheSinkHasStoredWithoutAnAcknowledgement() throws IOException {
    sink.failIncludingFirstRequest("unacknowledged");
    Pipeline pipeline = createPartlyDeliveredBacklog("unacknowledged");

    Pipeline.Result result =
        pipeline.runCommand("backlog", "reprocess", "unacknowledged.out", "--yes");

    assertThat(result.err()).contains("--allow-reorder");
  }

  @ParameterizedTest
  @ValueSource(strings = {"step", "out"})
  void refusesToReprocessWhatAnotherEmitterOfTheSinkHasPassed(String name) throws IOException {
    String prefix = "passed-" + name;
    Pipeline pipeline = createPipeline(prefix);
    pipeline.applyGraph("{filter: value % 2 == 0}", prefix);
    applyOperations(formatEmitter(prefix + ".copy", "'inputs':['step']", prefix));
    pipeline.runJson("pause", prefix + ".out", "--yes");
    pipeline.sendValues(1, 100);
    waitUntil(() -> assertThat(listIds(prefix)).hasSizeGreaterThanOrEqualTo(50));
    pauseJunction(pipeline, prefix + ".step");
    pipeline.sendValues(101, 110);
    applyOperations(
        "{'op':'put','node':'%s.step','definition':{'kind':'junction','inputs':['source'],'steps':[{'filter':'true'}]}}"
            .formatted(prefix));

    assertThat(pipeline.runCommand("backlog", "reprocess", prefix + "." + name, "--yes").err())
        .contains("--allow-reorder");
    pipeline.runJson("backlog", "reprocess", prefix + "." + name, "--yes", "--allow-reorder");
  }

  @Test
  void reportsAStatefulBacklogOfAJunctionThatHasLostItsState() throws IOException {
    Pipeline pipeline = createPipeline("former");
    pipeline.applyGraph(COUNT, "former");
    pauseJunction(pipeline, "former.step");
    pipeline.sendValues(1, 10);
    pipeline.runJson(
        "apply",
        "--yes",
        "--preview-timeout=0",
        "--reset-state",
        "-f",
        pipeline.writeGraph(PASS, "former"));

    assertThat(api.get("/v1/nodes/former.step/backlog").path("stateless").asBoolean()).isFalse();
  }

  @Test
  void previewsAMovedBacklogThatWaitsAtAStatefulJunction() throws IOException {
    Pipeline pipeline = createPipeline("waiting");
    pipeline.applyGraph(COUNT, "waiting");
    pauseJunction(pipeline, "waiting.step");
    pipeline.sendValues(1, 10);
    ObjectNode change =
        parseJson(
            "{'operations':[%s]}"
                .formatted(formatEmitter("waiting.out", "'inputs':['step']", "waiting-other")));

    waitUntil(() ->
        assertThat(api.post("/v1/previews", change).at("/backlogs/0/records").asLong(0))
            .isEqualTo(10));
  }

  @Test
  void refusesToReprocessWhatTheSinkHasPartlyAcknowledged() throws IOException {
    Pipeline pipeline = createPartlyDeliveredBacklog("partial");

    for (String nodeId : List.of("partial.out", "partial.step")) {
      assertThat(pipeline.runCommand("backlog", "reprocess", nodeId, "--yes").err())
          .contains("lead to partial.out have changed", "--allow-reorder");
    }
    pipeline.runJson("backlog", "reprocess", "partial.out", "--yes", "--allow-reorder");
  }

  @Test
  void stopsTheEarlierStepsOfAJunctionThatWasEditedWithoutAPause() throws IOException {
    Pipeline pipeline = createPipeline("unpaused");
    pipeline.hasGate = true;
    pipeline.applyGraph("{filter: 10 / (value % 2) > 0}", "unpaused");
    // This stops the junction and its consumer alike, as costly steps would.
    pauseJunction(pipeline, "unpaused.gate");
    pipeline.sendValues(1, 4);
    pipeline.applyGraph(PASS, "unpaused");

    pipeline.runJson("backlog", "reprocess", "unpaused.step", "--yes", "--allow-reorder");
    pipeline.runJson("resume", "unpaused.gate", "--yes");

    waitUntil(() -> assertThat(sink.getValues("unpaused", "value")).hasSize(4));
    waitUntil(() -> assertThat(countBacklog("unpaused.step")).containsExactly(0L));
    assertThat(listLetters("unpaused.step")).isEmpty();
  }

  @Test
  void replaysWithTheSuffixThatARedirectHasGiven() throws IOException {
    Pipeline pipeline = createPipeline("suffix");
    String revision = pipeline.applyGraph("{set: {value: value * 10}}", "dead");
    applyOperations(formatEmitter("suffix.raw", "'inputs':['source']", "suffix"));
    String id = pipeline.sendValues(1, 1).getFirst();
    waitUntil(() -> assertThat(sink.getLines("suffix")).hasSize(1));
    pipeline.applyGraph("{set: {value: value * 10}}", "suffix");
    pipeline.runJson(
        "backlog", "redirect", "--id-suffix=/suffix.out", "suffix.out", "--yes", "--allow-reorder");
    waitUntil(() -> assertThat(sink.getLines("suffix")).hasSize(2));

    assertThat(
            pipeline.runCommand("replay", "suffix.out", "--from-revision", revision, "--yes").err())
        .contains("--id-suffix");
    pipeline.runJson(
        "replay", "suffix.out", "--id-suffix=/suffix.out", "--from-revision", revision, "--yes");

    assertThat(listIds("suffix")).containsExactly(id, id + "/suffix.out");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reprocessesAndReplaysWithOneSuffixAfterARename(boolean removesSibling) throws IOException {
    String name = "renamed-" + removesSibling;
    Pipeline pipeline = createPipeline(name);
    String revision = pipeline.applyGraph(PASS, "dead");
    applyOperations(formatEmitter(name + ".raw", "'inputs':['source']", name));
    String id = pipeline.sendValues(1, 1).getFirst();
    waitUntil(() -> assertThat(listIds(name)).hasSize(1));
    if (removesSibling) {
      applyOperations(formatDeletion(name + ".raw"));
    }
    applyOperations(
        formatDeletion(name + ".out"),
        formatEmitter(name + ".second", "'inputs':['step'],'renamedFrom':'out'", name));
    pipeline.runJson(
        "backlog",
        "reprocess",
        name + ".second",
        "--id-suffix=/" + name + ".out",
        "--yes",
        "--allow-reorder");
    waitUntil(() -> assertThat(listIds(name)).hasSize(2));

    pipeline.runJson(
        "replay",
        name + ".second",
        "--id-suffix=/" + name + ".out",
        "--from-revision",
        revision,
        "--yes");

    assertThat(listIds(name)).containsExactly(id, id + "/" + name + ".out");
  }

  @Test
  void replaysWithTheSuffixOfAnEarlierPeriodAtTheSink() throws IOException {
    Pipeline pipeline = createPipeline("returned");
    String revision = pipeline.applyGraph("{set: {value: value * 10}}", "returned");
    applyOperations(formatEmitter("returned.raw", "'inputs':['source']", "returned"));
    String id = pipeline.sendValues(1, 1).getFirst();
    waitUntil(() -> assertThat(listIds("returned")).hasSize(2));
    applyOperations(formatDeletion("returned.out"));
    applyOperations(formatEmitter("returned.raw", "'inputs':['source']", "returned-other"));
    applyOperations(
        "{'op':'put','node':'returned.step','definition':{'kind':'junction','inputs':['source'],'steps':[{'set':{'value':'777'}}]}}",
        formatEmitter("returned.raw", "'inputs':['step']", "returned"));
    String laterId = pipeline.sendValues(2, 2).getFirst();

    pipeline.runJson("replay", "returned.raw", "--from-revision", revision, "--yes");

    assertThat(sink.getLines("returned").stream().map(line -> parseJson(line)))
        .filteredOn(record -> record.path("value").asLong() == 777)
        .extracting(record -> record.path("_id").asString())
        .containsOnly(id + "/returned.raw", laterId + "/returned.raw");
  }

  @Test
  void replaysWithTheIdsFromBeforeASecondInput() throws IOException {
    Pipeline pipeline = createPipeline("merged");
    String revision = pipeline.applyGraph("{filter: value < 0}", "");
    applyOperations(formatEmitter("merged.out", "'inputs':['source']", "merged"));
    String id = pipeline.sendValues(1, 1).getFirst();
    waitUntil(() -> assertThat(listIds("merged")).containsExactly(id));
    applyOperations(formatEmitter("merged.out", "'inputs':['source','step']", "merged"));

    replayOneOutput(pipeline, "merged.out", revision);

    assertThat(listIds("merged")).containsExactly(id);
  }

  @Test
  void replaysWithTheIdsFromBeforeAnInputWasRemoved() throws IOException {
    Pipeline pipeline = createPipeline("unmerged");
    String revision = pipeline.applyGraph("{filter: value > 0}", "");
    applyOperations(formatEmitter("unmerged.out", "'inputs':['source','step']", "unmerged"));
    String id = pipeline.sendValues(1, 1).getFirst();
    waitUntil(() -> assertThat(listIds("unmerged")).hasSize(2));
    applyOperations(formatEmitter("unmerged.out", "'inputs':['step']", "unmerged"));

    replayOneOutput(pipeline, "unmerged.out", revision);

    assertThat(listIds("unmerged")).containsOnly(id + "/unmerged.source", id + "/unmerged.step");
  }

  @Test
  void replaysWithoutASuffixThatTheEmitterGotAtItsReturn() throws IOException {
    Pipeline pipeline = createPipeline("second");
    String revision = pipeline.applyGraph("{filter: value > 0}", "second");
    String id = pipeline.sendValues(1, 1).getFirst();
    waitUntil(() -> assertThat(listIds("second")).containsExactly(id));
    applyOperations(formatEmitter("second.out", "'inputs':['step']", "second-other"));
    applyOperations(formatEmitter("second.raw", "'inputs':['source']", "second"));
    applyOperations(formatEmitter("second.out", "'inputs':['step']", "second"));

    replayOneOutput(pipeline, "second.out", revision);

    assertThat(listIds("second")).containsExactly(id);
  }

  @Test
  void refusesToReplayWithoutTheValuesOfARenamedField() throws IOException {
    Pipeline pipeline = createPipeline("field");
    String revision = pipeline.applyGraph("{filter: 'true'}", "field");
    pipeline.sendValues(1, 1);
    applyOperations(
        "{'op':'put','node':'field.source','definition':{'kind':'ingestor','key':'key','partitions':2,'schema':{'key':'string','amount':'int?'}}}");

    assertThat(
            pipeline.runCommand("replay", "field.out", "--from-revision", revision, "--yes").err())
        .contains("value", "amount", "--allow-partial");
    pipeline.runJson(
        "replay", "field.out", "--from-revision", revision, "--yes", "--allow-partial");
  }

  private static void replayOneOutput(Pipeline pipeline, String nodeId, String revision) {
    assertThat(
            pipeline
                .runJson("replay", nodeId, "--from-revision", revision, "--yes")
                .path("outputs")
                .asLong())
        .isOne();
  }

  private List<String> listIds(String sinkPath) {
    return sink.getRecords(sinkPath).stream().map(record -> record.path("_id").asString()).toList();
  }

  private String formatEmitter(String nodeId, String properties, String sinkPath) {
    return "{'op':'put','node':'%s','definition':{'kind':'emitter',%s,'sink':{'type':'http','url':'%s'}}}"
        .formatted(nodeId, properties, sink.getUrl(sinkPath));
  }

  private static String formatDeletion(String nodeId) {
    return "{'op':'delete','node':'%s'}".formatted(nodeId);
  }

  private void applyOperations(String... operations) throws IOException {
    api.post(
        "/v1/changes",
        parseJson(
            "{'id':'%s','operations':[%s]}"
                .formatted(UUID.randomUUID(), String.join(",", operations))));
  }

  private Pipeline createPartlyDeliveredBacklog(String name) throws IOException {
    Pipeline pipeline = createPipeline(name);
    pipeline.sinkProperties = ", maxRequestBytes: 1KiB";
    sink.failAfterFirstRequest(name);
    pipeline.applyGraph("{filter: value % 2 == 0}", name);
    pipeline.sendValues(1, 400);
    waitUntil(() -> assertThat(sink.getLines(name)).isNotEmpty());
    pauseJunction(pipeline, name + ".step");
    pipeline.applyGraph(PASS, name);
    return pipeline;
  }

  private void pauseJunction(Pipeline pipeline, String nodeId) {
    pipeline.runJson("pause", nodeId, "--yes");
    waitUntil(() ->
        assertThat(api.get("/v1/nodes/" + nodeId).path("error").asString("")).contains("paused"));
  }

  private JsonNode listLetters(String nodeId) throws IOException {
    return api.get("/v1/dead-letters?node=" + nodeId).path("records");
  }

  private List<Long> countBacklog(String nodeId) throws IOException {
    return api.get("/v1/nodes/" + nodeId + "/backlog")
        .path("segments")
        .valueStream()
        .map(segment -> segment.path("records").asLong())
        .toList();
  }
}
