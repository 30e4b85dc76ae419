package dev.penstock.testing.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.local.LocalCluster;
import dev.penstock.client.cluster.ClusterFile;
import dev.penstock.graph.GraphJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Previews, taps and repairs on one cluster of real processes. */
class RepairTest extends RepairFixture {
  private static final String PASS = "{filter: value >= 0}";
  private static final String PREVIEW_TIMEOUT = "--preview-timeout=30";

  RepairTest() {
    super(3);
  }

  @Test
  void redirectsABacklogUnderItsOwnLogic() throws IOException {
    Pipeline pipeline = createPipeline("redirect");
    sink.setStatus("typo", 503);
    pipeline.applyGraph(PASS, "typo");
    pipeline.sendValues(1, 10);
    pipeline.applyGraph("{set: {value: value + 100}}", "corrected");
    pipeline.sendValues(11, 15);

    waitForValues("corrected", LongStream.rangeClosed(111, 115));
    waitUntil(() -> {
      JsonNode destinations = api.get("/v1/nodes/redirect.out/backlog").path("destinations");
      assertThat(destinations.valueStream().map(entry -> entry.path("records").asInt()))
          .containsExactly(10, 0);
      assertThat(destinations.at("/0/error").asString("")).contains("503");
    });
    assertThat(pipeline.runCommand("backlog", "show", "redirect.out").out())
        .contains("10 record(s) wait for " + sink.getUrl("typo"));

    for (String repair : List.of("redirect", "reprocess")) {
      assertThat(pipeline.runCommand("backlog", repair, "redirect.out", "--yes").err())
          .contains("out of order", "--allow-reorder");
    }
    pipeline.runJson(
        "backlog", "redirect", "--id-suffix=", "redirect.out", "--yes", "--allow-reorder");
    waitForValues(
        "corrected",
        LongStream.concat(LongStream.rangeClosed(1, 10), LongStream.rangeClosed(111, 115)));
    waitUntil(
        () -> assertThat(api.get("/v1/nodes/redirect.out/backlog").path("segments")).hasSize(1));
    assertThat(
            pipeline
                .runCommand("backlog", "redirect", "--id-suffix=", "redirect.out", "--yes")
                .err())
        .contains("has no backlog");
    assertThat(getAuditActions())
        .anyMatch(action -> action.startsWith("redirect the backlog of redirect.out"));
  }

  @Test
  void refusesARedirectIfThePauseCameAfterLaterRecordsWereSent() throws IOException {
    Pipeline pipeline = createPipeline("inflight");
    for (String path : List.of("inflight-old", "inflight-new")) {
      sink.setStatus(path, 503);
      pipeline.applyGraph(PASS, path);
      pipeline.sendValues(path.endsWith("old") ? 1 : 11, path.endsWith("old") ? 10 : 20);
    }
    pipeline.runJson("pause", "inflight.out", "--yes");

    assertThat(
            pipeline
                .runCommand("backlog", "redirect", "--id-suffix=", "inflight.out", "--yes")
                .err())
        .contains("out of order");
  }

  @Test
  void refusesToRedirectAnOvertakenBacklogThatWaitsUpstream() throws IOException {
    Pipeline pipeline = createPipeline("bypassed");
    pipeline.applyGraph("{state: {count: {initial: 0, update: state.count + 1}}}", "bypassed-old");
    pipeline.runJson("pause", "bypassed.step", "--yes");
    waitUntil(() ->
        assertThat(api.get("/v1/nodes/bypassed.step").toString())
            .containsIgnoringCase("has paused"));
    pipeline.sendValues(1, 10);
    Path file =
        Path.of(
            pipeline.writeGraph(
                "{state: {count: {initial: 0, update: state.count + 1}}}", "bypassed-new"));
    Files.writeString(file, Files.readString(file).replace("inputs: [step]", "inputs: [source]"));
    pipeline.runJson("apply", "--yes", "--preview-timeout=0", "-f", file.toString());
    pipeline.sendValues(11, 20);
    waitForValues("bypassed-new", LongStream.rangeClosed(11, 20));

    assertThat(
            pipeline
                .runCommand("backlog", "redirect", "--id-suffix=", "bypassed.out", "--yes")
                .err())
        .contains("out of order");
  }

  @Test
  void redirectsInOrderIfThePauseCameBeforeTheMove() throws IOException {
    Pipeline pipeline = createPipeline("ordered");
    sink.setStatus("ordered-old", 503);
    pipeline.applyGraph(PASS, "ordered-old");
    pipeline.sendValues(1, 10);
    pipeline.runJson("pause", "ordered.out", "--yes");
    pipeline.applyGraph(PASS, "ordered-new");
    pipeline.sendValues(11, 20);
    pipeline.applyGraph("{filter: value > 0}", "ordered-new");
    pipeline.sendValues(21, 30);

    // A log that answers late makes the check refuse.
    waitUntil(
        () -> pipeline.runJson("backlog", "redirect", "--id-suffix=", "ordered.out", "--yes"));
    pipeline.runJson("resume", "ordered.out", "--yes");

    waitForValues("ordered-new", LongStream.rangeClosed(1, 30));
    assertThat(sink.getValues("ordered-new", "value").stream().filter(value -> value % 7 == 1))
        .containsExactly(1L, 8L, 15L, 22L, 29L);
  }

  @Test
  void offersToRedirectTheBacklogOfAFailingSinkWithTheChange() throws IOException {
    Pipeline pipeline = createPipeline("move");
    sink.setStatus("retired", 503);
    pipeline.applyGraph(PASS, "retired");
    pipeline.sendValues(1, 10);
    String file = pipeline.writeGraph(PASS, "replacement");
    waitUntil(() ->
        assertThat(pipeline.runCommand("plan", "-f", file).out())
            .contains(
                "10 record(s) under the old logic at the old sink", "503", "--redirect-backlog"));

    assertThat(pipeline.runCommand("apply", "-f", file, "--yes", "--redirect-backlog").out())
        .contains("at the new sink", "is active");
    pipeline.sendValues(11, 15);
    waitForValues("replacement", LongStream.rangeClosed(1, 15));
    assertThat(getAuditActions())
        .anyMatch(action -> action.startsWith("redirect the backlog of move.out"));
  }

  @Test
  void refusesAChangeThatRedirectsABacklogBehindAnotherEmitter() throws IOException {
    Pipeline pipeline = createPipeline("behind");
    sink.setStatus("unreachable", 503);
    pipeline.applyGraph(PASS, "unreachable");
    pipeline.sendValues(1, 10);
    Path file = Path.of(pipeline.writeGraph("{filter: value >= 1}", "unreachable"));
    String graph = Files.readString(file);
    String emitter = graph.lines().filter(line -> line.contains("out:")).findFirst().orElseThrow();
    graph += emitter.replace("out:", "other:").replace("unreachable", "common");
    Files.writeString(file, graph);
    pipeline.runJson("apply", "-f", file.toString(), "--yes", "--force");
    pipeline.sendValues(11, 15);
    waitForValues("common", LongStream.rangeClosed(11, 15));

    Files.writeString(file, graph.replace("unreachable", "common"));
    assertThat(
            pipeline
                .runCommand("apply", "-f", file.toString(), "--yes", "--redirect-backlog")
                .err())
        .contains("out of order", "behind.other");
  }

  @Test
  void redirectsABacklogThatNoLaterRecordHasOvertaken() throws IOException {
    Pipeline pipeline = createPipeline("early");
    sink.setStatus("offline", 503);
    pipeline.applyGraph(PASS, "offline");
    pipeline.sendValues(1, 10);
    pipeline.applyGraph(PASS, "online");
    pipeline.runJson("backlog", "redirect", "--id-suffix=", "early.out", "--yes");
    waitForValues("online", LongStream.rangeClosed(1, 10));
  }

  @Test
  void warnsOfASecondEmitterForOneSink() throws IOException {
    Pipeline pipeline = createPipeline("second");
    pipeline.applyGraph(PASS, "shared");
    Path file = Path.of(pipeline.writeGraph(PASS, "shared"));
    String graph = Files.readString(file);
    String emitter = graph.lines().filter(line -> line.contains("out:")).findFirst().orElseThrow();

    Files.writeString(file, graph + emitter.replace("out:", "copy:"));
    assertThat(pipeline.runCommand("plan", "-f", file.toString()).out())
        .contains("Warning: 2 emitters will deliver records of second.source");
    Files.writeString(file, graph.replace("out:", "renamed:"));
    assertThat(pipeline.runCommand("plan", "-f", file.toString()).out())
        .contains("second.renamed")
        .doesNotContain("Warning");
  }

  @Test
  void redirectsAndDiscardsTheBacklogsOfRemovedEmitters() throws IOException {
    sink.setStatus("dead", 503);
    Pipeline pipeline = createPipeline("removed");
    pipeline.applyGraph(PASS, "dead");
    pipeline.sendValues(1, 10);
    pipeline.applyGraph(PASS, "");
    assertThat(pipeline.runCommand("backlog", "reprocess", "removed.out", "--yes").err())
        .contains("redirect or discard it");
    assertThat(
            pipeline
                .runCommand(
                    "backlog",
                    "redirect",
                    "--id-suffix=",
                    "removed.out",
                    "--yes",
                    "--sink={\"type\":\"http\"}")
                .err())
        .contains("sink.url");
    pipeline.runJson(
        "backlog",
        "redirect",
        "--id-suffix=",
        "removed.out",
        "--yes",
        "--sink={\"type\":\"http\",\"url\":\"" + sink.getUrl("archive") + "\"}");
    waitForValues("archive", LongStream.rangeClosed(1, 10));

    pipeline.applyGraph(PASS, "dead");
    pipeline.sendValues(11, 20);
    pipeline.applyGraph(PASS, "");
    pipeline.runJson("backlog", "discard", "removed.out", "--yes");
    waitUntil(() ->
        assertThat(pipeline.runCommand("backlog", "show", "removed.out").err())
            .contains("Unknown node"));
  }

  @Test
  void reprocessesABacklogAndKeepsItsFailuresAsDeadLetters() throws IOException {
    Pipeline pipeline = createPipeline("reprocess");
    sink.setStatus("reprocessed", 503);
    pipeline.applyGraph(PASS, "reprocessed");
    List<String> ids = pipeline.sendValues(0, 3);
    pipeline.applyGraph("{set: {value: 60 / value}}", "reprocessed");
    pipeline.runJson("backlog", "reprocess", "reprocess.out", "--yes", "--allow-reorder");
    pipeline.runJson("pause", "reprocess.out", "--yes");
    waitForPause("reprocess.out");
    sink.setStatus("reprocessed", 200);
    pipeline.runJson("resume", "reprocess.out", "--yes");

    waitForValues("reprocessed", LongStream.of(60, 30, 20));
    assertThat(getIds("reprocessed")).containsExactlyInAnyOrderElementsOf(ids.subList(1, 4));
    waitUntil(() ->
        assertThat(listDeadLetterIds(pipeline, "reprocess.step")).containsExactly(ids.getFirst()));
  }

  @Test
  void keepsAPauseAndADiscardAcrossAFailover() throws IOException {
    Pipeline pipeline = createPipeline("failover");
    pipeline.applyGraph(PASS, "failover");
    pipeline.runJson("pause", "failover.out", "--yes");
    waitForPause("failover.out");
    pipeline.sendValues(1, 10);
    pipeline.runJson("backlog", "discard", "failover.out", "--all", "--yes");
    String primary = api.get("/v1/nodes/failover.out").at("/instances/0/primary").asString();
    ProcessHandle process =
        LocalCluster.findProcess(
                directory, ClusterFile.read(directory.resolve("cluster.json")).getServer(primary))
            .orElseThrow();
    process.destroyForcibly();
    process.onExit().join();
    pipeline.sendValues(11, 15);

    waitUntil(() -> {
      JsonNode status = api.get("/v1/nodes/failover.out");
      assertThat(status.path("backlogComplete").asBoolean()).isTrue();
      assertThat(status.path("backlogRecords").asInt()).isEqualTo(5);
    });
    assertThat(sink.getRecords("failover")).isEmpty();
    LocalCluster.restartServer(directory, primary);
    pipeline.runJson("resume", "failover.out", "--yes");
    waitForValues("failover", LongStream.rangeClosed(11, 15));
    waitUntil(() ->
        assertThat(api.get("/v1/cluster").path("servers"))
            .allMatch(server -> server.path("state").asString().equals("up")));
  }

  @Test
  void continuesAReplayWithinAnEntryThatFollowsAMove() throws IOException {
    Pipeline pipeline = createPipeline("renumbered");
    String revision = pipeline.applyGraph("{filter: value < 0}", "renumbered");
    List<String> ids = new ArrayList<>(pipeline.sendValues(1, 7));
    String path = "/v1/nodes/renumbered.source";
    String server =
        api.get(path).at("/instances/0/primary").asString().equals("data-1") ? "data-2" : "data-1";
    pipeline.runJson("admin", "move", "renumbered.source", server, "--yes");
    waitUntil(
        () -> assertThat(api.get(path).at("/instances/0/primary").asString()).isEqualTo(server));
    ids.addAll(pipeline.sendValues(8, 140));
    pipeline.applyGraph(PASS, "renumbered");

    pipeline.runJson("replay", "renumbered.out", "--from-revision", revision, "--rate=32", "--yes");

    assertThat(ids).anyMatch(id -> id.matches(".*-\\d{19}"));
    assertThat(getIds("renumbered")).containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void replaysWhatABadFilterDroppedWithTheSameIds() throws IOException {
    Pipeline pipeline = createPipeline("replay");
    pipeline.applyGraph(PASS, "replay");
    List<String> ids = new ArrayList<>(pipeline.sendValues(1, 5));
    String badRevision = pipeline.applyGraph("{filter: value < 0}", "replay");
    for (int first = 6; first < 56; first += 5) {
      ids.addAll(pipeline.sendValues(first, first + 4));
    }
    String fixedRevision = pipeline.applyGraph(PASS, "replay");
    ids.addAll(pipeline.sendValues(56, 60));

    JsonNode totals =
        pipeline.runJson(
            "replay",
            "replay.out",
            "--from-revision",
            badRevision,
            "--before-revision",
            fixedRevision,
            "--rate=30",
            "--yes");
    assertThat(totals.path("outputs").asInt()).isEqualTo(50);
    waitForValues("replay", LongStream.rangeClosed(1, 60));
    assertThat(getIds("replay")).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(getAuditActions())
        .containsOnlyOnce(
            "replay replay.out from revision "
                + badRevision
                + " and before revision "
                + fixedRevision);

    assertThat(
            pipeline
                .runJson("replay", "replay.out", "--from-time=2020-01-01T00:00:00Z", "--yes")
                .path("outputs")
                .asInt())
        .isEqualTo(60);
    assertThat(
            pipeline
                .runJson("replay", "replay.out", "--from-time=2200-01-01T00:00:00Z", "--yes")
                .path("outputs")
                .asInt())
        .isZero();
    assertThat(pipeline.runCommand("replay", "replay.out", "--from-time=today", "--yes").err())
        .contains("RFC 3339");
  }

  @Test
  void replaysRetainedParentsBeforeTheirChildren() throws IOException {
    Pipeline pipeline = createPipeline("retained");
    pipeline.ingestorProperties = "retention: 48h, partitions: 2";
    String firstRevision = pipeline.applyGraph("{filter: value < 0}", "retained");
    List<String> ids = new ArrayList<>();
    for (int partitionCount : List.of(5, 1, 3)) {
      ids.addAll(pipeline.sendValues(ids.size() + 1, ids.size() + 20));
      pipeline.ingestorProperties = "retention: 48h, partitions: " + partitionCount;
      pipeline.applyGraph(partitionCount == 3 ? PASS : "{filter: value < 0}", "retained");
    }
    String[] replay = {"replay", "retained.out", "--from-revision", firstRevision, "--yes"};

    pipeline.runJson(replay);

    assertThat(getIds("retained")).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(
            sink.getValues("retained", "value").stream()
                .collect(Collectors.groupingBy(value -> value % 7)))
        .allSatisfy((_, values) -> assertThat(values).isSorted());
    assertThat(pipeline.runCommand("status", "retained").out())
        .containsPattern("retained.source +48h +\\S+ \\(all\\)");

    pipeline.ingestorProperties = "retention: 0s, partitions: 3";
    assertThat(pipeline.runCommand("plan", "-f", pipeline.writeGraph(PASS, "retained")).out())
        .contains("retention=0s deletes its older delivered records");
    pipeline.applyGraph(PASS, "retained");
    waitUntil(() ->
        assertThat(pipeline.runCommand(replay).err()).contains("partitions from before revision"));
  }

  @ParameterizedTest
  @CsvSource({"besteffort, '', 6", "expired, 'retention: 2s, ', 1"})
  void reportsAnIncompleteRetentionAfterFormerPartitionsAreDeleted(
      String name, String retention, int editCount) throws IOException {
    Pipeline pipeline = createPipeline(name);
    pipeline.ingestorProperties = retention + "partitions: 2";
    String firstRevision = pipeline.applyGraph(PASS, name);
    for (int i = 1; i <= editCount; i++) {
      pipeline.sendValues(10L * i, 10L * i + 9);
      pipeline.ingestorProperties = retention + "partitions: " + (2 + i % 2);
      pipeline.applyGraph(PASS, name);
    }

    String[] replay = {"replay", name + ".out", "--from-revision", firstRevision, "--yes"};
    waitUntil(() ->
        assertThat(pipeline.runCommand(replay).err()).contains("partitions from before revision"));

    assertThat(api.get("/v1/nodes/" + name + ".source").at("/retention/complete").toString())
        .isEqualTo("false");
  }

  @Test
  void replaysAndPurgesDeadLetters() throws IOException {
    Pipeline pipeline = createPipeline("letters");
    pipeline.applyGraph("{filter: 10 / (value % 2) > 0}", "letters");
    List<String> ids = pipeline.sendValues(1, 6);
    waitUntil(() -> assertThat(listDeadLetterIds(pipeline, "letters.step")).hasSize(3));
    assertThat(countDeadLetters(pipeline)).isEqualTo(3);
    Pipeline.Result unfixed =
        pipeline.runCommand("dead-letters", "replay", "letters.step", "--purge", "--yes");
    assertThat(unfixed.exitCode()).isOne();
    assertThat(unfixed.out()).contains("0 output(s) delivered, 3 failure(s)");

    pipeline.applyGraph(PASS, "letters");
    pipeline.runJson("dead-letters", "replay", "letters.step", "--purge", "--yes");
    waitForValues("letters", LongStream.rangeClosed(1, 6));
    assertThat(getIds("letters")).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(listDeadLetterIds(pipeline, "letters.step")).isEmpty();
    assertThat(countDeadLetters(pipeline)).isZero();

    sink.setStatus("letters", 400);
    pipeline.sendValues(7, 7);
    waitUntil(() -> assertThat(listDeadLetterIds(pipeline, "letters.out")).hasSize(1));
    sink.setStatus("letters", 200);
    pipeline.runJson("dead-letters", "replay", "letters.out", "--yes");
    waitForValues("letters", LongStream.rangeClosed(1, 7));
    pipeline.runJson("dead-letters", "purge", "letters.out", "--yes");
    assertThat(listDeadLetterIds(pipeline, "letters.out")).isEmpty();
  }

  @Test
  void replaysDeadLettersWithTheirKeys() throws IOException {
    Pipeline pipeline = createPipeline("keys");
    String first = "{set: {key: \"'feeder'\", time: \"timestamp('2027-01-01T00:00:00Z')\"}}";
    applyTwoJunctions(pipeline, first, "{filter: 1 / (value - value) > 0}", "keys", "influx");
    pipeline.sendValues(1, 3);
    waitUntil(() -> assertThat(listDeadLetterIds(pipeline, "keys.step")).hasSize(3));
    applyTwoJunctions(pipeline, first, PASS, "keys", "influx");

    pipeline.runJson("dead-letters", "replay", "keys.step", "--yes");

    assertThat(sink.getLines("keys").stream().map(line -> line.split(" ", 2)[0]))
        .hasSize(3)
        .doesNotHaveDuplicates();
  }

  @Test
  void replaysDeadLettersWithNonFiniteNumbers() throws IOException {
    Pipeline pipeline = createPipeline("infinite");
    String first = "{set: {ratio: double(value) / 0.0}}";
    applyTwoJunctions(pipeline, first, "{filter: int(ratio) > 0}", "infinite", "json");
    pipeline.sendValues(0, 1);
    waitUntil(() -> assertThat(listDeadLetterIds(pipeline, "infinite.step")).hasSize(2));
    applyTwoJunctions(pipeline, first, PASS, "infinite", "json");

    pipeline.runJson("dead-letters", "replay", "infinite.step", "--yes");

    waitForValues("infinite", LongStream.of(0, 1));
  }

  @Test
  void refusesAReplayThroughAPausedJunction() throws IOException {
    Pipeline pipeline = createPipeline("held");
    applyTwoJunctions(pipeline, "{filter: 1 / value >= 0}", PASS, "held", "json");
    pipeline.sendValues(0, 1);
    waitUntil(() -> assertThat(listDeadLetterIds(pipeline, "held.first")).hasSize(1));
    pipeline.runJson("pause", "held.step", "--yes");

    assertThat(pipeline.runCommand("replay", "held.out", "--from-revision=1", "--yes").err())
        .contains("held.step is paused");
    assertThat(pipeline.runCommand("dead-letters", "replay", "held.first", "--yes").err())
        .contains("held.step is paused");
  }

  @Test
  void previewsARenamedEmitterAgainstItsFormerOutputs() throws IOException {
    Pipeline pipeline = createPipeline("silenced");
    pipeline.applyGraph(PASS, "silenced");
    pipeline.sendValues(1, 4);
    Path file = Path.of(pipeline.writeGraph("{filter: value < 0}", "silenced"));
    Files.writeString(
        file, Files.readString(file).replace("out: {", "billing: {renamedFrom: out, "));

    assertThat(pipeline.runCommand("plan", "-f", file.toString(), PREVIEW_TIMEOUT).out())
        .contains("silenced.billing: 4 -> 0 output(s)")
        .doesNotContain("2 emitters");
  }

  @Test
  void refusesAReplayThatOmitsAFormerIngestorOfARenamedEmitter() throws IOException {
    Pipeline pipeline = createPipeline("former");
    Path file = Path.of(pipeline.writeGraph(PASS, "former"));
    String graph =
        Files.readString(file)
            + "      other: {kind: ingestor, key: key, schema: {key: string, value: int}}";
    for (String version :
        List.of(
            graph.replace("[step]", "[step, other]"),
            graph,
            graph.replace("out: {", "billing: {renamedFrom: out, "))) {
      pipeline.runJson(
          "apply",
          "--yes",
          "--preview-timeout=0",
          "-f",
          Files.writeString(file, version).toString());
    }

    assertThat(pipeline.runCommand("replay", "former.billing", "--from-revision=1", "--yes").err())
        .contains("disconnected the ingestor former.other");
  }

  @Test
  void replaysDeadLettersWithTheirIngestTime() throws IOException {
    Pipeline pipeline = createPipeline("times");
    applyTwoJunctions(pipeline, PASS, "{filter: 1 / (value - value) > 0}", "times", "influx");
    pipeline.sendValues(1, 3);
    waitUntil(() -> assertThat(listDeadLetterIds(pipeline, "times.step")).hasSize(3));
    applyTwoJunctions(pipeline, PASS, PASS, "times", "influx");

    pipeline.runJson("dead-letters", "replay", "times.step", "--yes");
    pipeline.runJson("replay", "times.out", "--from-revision=1", "--yes");

    assertThat(sink.getLines("times")).hasSize(3);
  }

  @Test
  void replaysDeadLettersWithARemovedFieldButNotWithARenamedOne() throws IOException {
    Pipeline pipeline = createPipeline("fields");
    String first = "{set: {%s: 'value > 0 ? value : null'}}";
    applyTwoJunctions(
        pipeline, first.formatted("extra"), "{filter: 1 / (value - value) > 0}", "fields", "json");
    pipeline.sendValues(1, 2);
    waitUntil(() -> assertThat(listDeadLetterIds(pipeline, "fields.step")).hasSize(2));

    applyTwoJunctions(pipeline, first.formatted("renamed"), PASS, "fields", "json");
    assertThat(pipeline.runCommand("dead-letters", "replay", "fields.step", "--yes").out())
        .contains("2 failure(s)");
    applyTwoJunctions(pipeline, PASS, PASS, "fields", "json");
    pipeline.runJson("dead-letters", "replay", "fields.step", "--yes");

    waitForValues("fields", LongStream.of(1, 2));
  }

  @Test
  void refusesToRevertTheAdditionOfARenamedNode() throws IOException {
    Pipeline pipeline = createPipeline("reverted");
    pipeline.applyGraph(PASS, "");
    String steps = "{set: {value: value * 1000}}";
    String revision = pipeline.applyGraph(steps, "reverted");
    Path file = Path.of(pipeline.writeGraph(steps, "reverted"));
    Files.writeString(
        file, Files.readString(file).replace("out: {", "billing: {renamedFrom: out, "));
    pipeline.runJson("apply", "--yes", "--preview-timeout=0", "-f", file.toString());

    assertThat(pipeline.runCommand("revert", revision, "--yes").err())
        .contains("later changes edited [reverted.out]");
  }

  @Test
  void replaysWithTheIdSuffixesFromBeforeARename() throws IOException {
    Pipeline pipeline = createPipeline("suffix");
    pipeline.applyGraph(PASS, "suffix");
    long value = 0;
    for (String start : List.of("copy: {", "renamed: {renamedFrom: copy, ")) {
      applySecondEmitter(pipeline, "suffix", PASS, start);
      value++;
      pipeline.sendValues(value, value);
    }
    waitForValues("suffix", LongStream.of(1, 1, 2, 2));
    List<String> ids = getIds("suffix");

    assertThat(
            pipeline
                .runJson("replay", "suffix.renamed", "--from-revision=1", "--yes")
                .path("outputs")
                .asInt())
        .isEqualTo(2);

    assertThat(getIds("suffix")).isEqualTo(ids);
  }

  @Test
  void reprocessesWithTheIdSuffixFromBeforeARename() throws IOException {
    Pipeline pipeline = createPipeline("backlogid");
    pipeline.applyGraph(PASS, "backlogid");
    applySecondEmitter(pipeline, "backlogid", PASS, "copy: {");
    pipeline.runJson("pause", "backlogid.copy", "--yes");
    waitForPause("backlogid.copy");
    pipeline.sendValues(1, 1);
    applySecondEmitter(pipeline, "backlogid", PASS, "renamed: {renamedFrom: copy, ");

    pipeline.runJson("backlog", "reprocess", "backlogid.renamed", "--yes");
    pipeline.runJson("resume", "backlogid.renamed", "--yes");

    waitForValues("backlogid", LongStream.of(1, 1));
    assertThat(getIds("backlogid")).anyMatch(id -> id.endsWith("/backlogid.copy"));
  }

  @Test
  void replaysDeadLettersWithTheIdSuffixFromBeforeARename() throws IOException {
    Pipeline pipeline = createPipeline("letterid");
    pipeline.applyGraph(PASS, "letterid");
    applySecondEmitter(pipeline, "letterid", "{filter: 1 / value > 0}", "copy: {");
    pipeline.sendValues(0, 0);
    waitUntil(() ->
        assertThat(api.get("/v1/dead-letters?node=letterid.step").path("records")).hasSize(1));
    applySecondEmitter(pipeline, "letterid", PASS, "renamed: {renamedFrom: copy, ");

    pipeline.runJson("dead-letters", "replay", "letterid.step", "--yes");

    assertThat(getIds("letterid")).anyMatch(id -> id.endsWith("/letterid.copy"));
  }

  /** Applies a graph with a copy of the emitter whose definition starts with {@code prefix}. */
  private static void applySecondEmitter(
      Pipeline pipeline, String name, String steps, String prefix) throws IOException {
    Path file = Path.of(pipeline.writeGraph(steps, name));
    String graph = Files.readString(file);
    String emitter = graph.lines().filter(line -> line.contains("out:")).findFirst().orElseThrow();
    Files.writeString(file, graph + emitter.replace("out: {", prefix));
    pipeline.runJson("apply", "--yes", "--preview-timeout=0", "-f", file.toString());
  }

  @Test
  void previewsAChangeAndRefusesAHarmfulOne() throws IOException {
    Pipeline pipeline = createPipeline("preview");
    pipeline.applyGraph(PASS, "preview");
    pipeline.runJson("pause", "preview.out", "--yes");
    waitForPause("preview.out");
    pipeline.sendValues(0, 9);

    String file = pipeline.writeGraph("{filter: value >= 4}, {set: {value: value * 2}}", "preview");
    assertThat(pipeline.runCommand("plan", "-f", file, PREVIEW_TIMEOUT).out())
        .contains(
            "preview.out: 10 -> 6 output(s); 0 added, 4 dropped, 6 changed",
            "preview.out will finish 10 record(s) under the old logic");
    file = pipeline.writeGraph("{filter: 1 / value >= 0}", "preview");
    assertThat(pipeline.runCommand("apply", "--yes", "-f", file, PREVIEW_TIMEOUT).err())
        .contains("preview.step would fail on 1 recent record(s)");
    file = pipeline.writeGraph(PASS, "");
    assertThat(pipeline.runJson("plan", "-f", file, PREVIEW_TIMEOUT).at("/preview/refusals"))
        .isEmpty();
    file = pipeline.writeGraph("{filter: value < 0}", "preview");
    assertThat(pipeline.runCommand("apply", "--yes", "-f", file, PREVIEW_TIMEOUT).err())
        .contains("preview.out would receive none of the 10");
    assertThat(pipeline.runJson("apply", "--yes", "--force", "-f", file).path("diff")).hasSize(1);
    assertThat(sink.getRecords("preview")).isEmpty();
  }

  @Test
  void previewsTheRecordsOfFormerPartitions() throws IOException {
    Pipeline pipeline = createPipeline("former");
    pipeline.applyGraph(PASS, "former");
    pipeline.sendValues(0, 9);
    for (int partitionCount : List.of(3, 4)) {
      pipeline.ingestorProperties = "partitions: " + partitionCount;
      pipeline.applyGraph(PASS, "former");
    }

    String file = pipeline.writeGraph("{filter: value < 0}", "former");

    assertThat(pipeline.runCommand("apply", "--yes", "-f", file, PREVIEW_TIMEOUT).err())
        .contains("former.out would receive none of the 10");
  }

  @Test
  void refusesAChangeThatDropsMostOutputs() throws IOException {
    Pipeline pipeline = createPipeline("most");
    pipeline.applyGraph(PASS, "most");
    pipeline.sendValues(0, 99);

    String file = pipeline.writeGraph("{filter: value >= 51}", "most");
    assertThat(pipeline.runCommand("apply", "--yes", "-f", file, PREVIEW_TIMEOUT).err())
        .contains("most.out would lose 51 of the 100");
    file = pipeline.writeGraph("{filter: value >= 50}", "most");
    assertThat(pipeline.runJson("apply", "--yes", "-f", file, PREVIEW_TIMEOUT).path("diff"))
        .hasSize(1);
  }

  @Test
  void replaysOnlyAfterTheBacklogThatItCorrects() throws IOException {
    Pipeline pipeline = createPipeline("original");
    sink.setStatus("original", 503);
    String revision = pipeline.applyGraph("{set: {value: value * 10}}", "original");
    pipeline.sendValues(1, 1);
    pipeline.applyGraph(PASS, "original");

    assertThatThrownBy(() ->
            api.post(
                "/v1/nodes/original.out/replay", parseJson("{'fromRevision':" + revision + "}")))
        .hasMessageContaining("would replace their corrections");
    String id =
        pipeline
            .runJson("replay", "original.out", "--from-revision", revision, "--detach", "--yes")
            .path("id")
            .asString();
    sink.setStatus("original", 200);
    pipeline.runJson("replays", id);

    assertThat(sink.getValues("original", "value")).containsExactly(10L, 1L);
  }

  /** The backlog belongs to a removed emitter, or to one that has moved to another sink. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysOnlyAfterTheBacklogOfAnotherEmitterOfTheSink(boolean isMoved) throws IOException {
    String name = isMoved ? "relocated" : "superseded";
    Pipeline pipeline = createPipeline(name);
    sink.setStatus(name, 503);
    String revision = pipeline.applyGraph("{set: {value: value * 10}}", name);
    pipeline.sendValues(1, 1);
    String graph = Files.readString(Path.of(pipeline.writeGraph(PASS, name)));
    String formerEmitter =
        graph.substring(graph.indexOf("      out:")).replace("/" + name, "/elsewhere");
    pipeline.applyText(graph.replace(" out:", " next:") + (isMoved ? formerEmitter : ""));

    assertThatThrownBy(() ->
            api.post(
                "/v1/nodes/" + name + ".next/replay",
                parseJson("{'idSuffix':'','fromRevision':" + revision + "}")))
        .hasMessageContaining("would replace their corrections");
    String id =
        pipeline
            .runJson(
                "replay",
                name + ".next",
                "--from-revision",
                revision,
                "--id-suffix=",
                "--detach",
                "--yes")
            .path("id")
            .asString();
    sink.setStatus(name, 200);
    pipeline.runJson("replays", id);

    assertThat(sink.getValues(name, "value")).containsExactly(10L, 1L);
  }

  @Test
  void reportsTheOutcomeOfAGuard() throws IOException {
    Pipeline pipeline = createPipeline("guarded");
    pipeline.applyGraph(PASS, "guarded");
    String file = pipeline.writeGraph("{filter: value > -1}", "guarded");
    var unjudged =
        pipeline.runCommand("apply", "--yes", "--watch=1ms", "--output=json", "-f", file);
    assertThat(unjudged.exitCode()).isOne();
    assertThat(unjudged.getJson().at("/guard/state").asString()).isEqualTo("failed");
    assertThat(unjudged.getJson().at("/guard/reason").asString())
        .contains("no record in the change's scope could be compared");

    Pipeline busy = createPipeline("watched");
    busy.applyGraph(PASS, "watched");
    String busyFile = busy.writeGraph("{filter: value > -1}", "watched");
    var outcome =
        CompletableFuture.supplyAsync(
            () -> busy.runCommand("apply", "--yes", "--watch=5s", "--output=json", "-f", busyFile),
            task -> Thread.ofVirtual().start(task));
    for (long first = 0; !outcome.isDone(); first += 10) {
      busy.sendValues(first, first + 9);
    }
    assertThat(outcome.join().exitCode()).as(outcome.join().toString()).isZero();
    assertThat(outcome.join().getJson().at("/guard/state").asString()).isEqualTo("passed");

    file = pipeline.writeGraph("{filter: value >= 95}", "guarded");
    assertThat(
            pipeline
                .runCommand("apply", "--yes", "--watch=1m", "--max-output-drop=20", "-f", file)
                .err())
        .contains("guard.maxOutputDrop", "from 0 to 1");
    String revision =
        pipeline
            .runJson("apply", "--yes", "--watch=10m", "--detach", "-f", file)
            .path("revision")
            .toString();

    pipeline.sendValues(0, 99);

    waitUntil(() ->
        assertThat(pipeline.runCommand("history", revision).out())
            .contains("The guard reverted the change", "guarded.out lost 95%"));
  }

  @Test
  void previewsANewEmitterWithoutRefusingExistingFailures() throws IOException {
    Pipeline pipeline = createPipeline("branch");
    String steps = "{filter: 1 / value >= 0}";
    pipeline.applyGraph(steps, "");
    pipeline.sendValues(0, 9);

    JsonNode preview =
        pipeline
            .runJson("plan", "-f", pipeline.writeGraph(steps, "branch"), PREVIEW_TIMEOUT)
            .path("preview");

    assertThat(preview.at("/sinks/0/added").asInt()).isEqualTo(9);
    assertThat(preview.at("/errors/0/before").asInt()).isOne();
    assertThat(preview.path("refusals")).isEmpty();
  }

  @Test
  void tapsAndPreviewsButDoesNotReplayAStatefulJunction() throws IOException {
    Pipeline pipeline = createPipeline("state");
    String count =
        "{state: {count: {initial: 0, update: state.count + 1}}}, {set: {value: state.count%s}}";
    String revision = pipeline.applyGraph(count.formatted(""), "state");
    pipeline.sendValues(1, 1);
    pipeline.sendValues(8, 8);
    waitForValues("state", LongStream.of(1, 2));

    JsonNode preview =
        pipeline.runJson(
            "plan", "-f", pipeline.writeGraph(count.formatted(" * 10"), "state"), PREVIEW_TIMEOUT);
    assertThat(preview.at("/preview/sinks/0/samples/1/after/value").asInt()).isEqualTo(20);
    pipeline.sendValues(15, 15);
    waitForValues("state", LongStream.of(1, 2, 3));

    assertThat(pipeline.runCommand("tap", "state.out", "--count=3").out().lines())
        .containsExactlyElementsOf(
            sink.getRecords("state").stream().map(JsonNode::toString).toList());
    assertThat(pipeline.runCommand("tap", "state.source", "--count=1").out())
        .contains("\"value\":15");
    assertThat(
            pipeline.runCommand("replay", "state.out", "--from-revision", revision, "--yes").err())
        .contains("stateful junction state.step");
  }

  @Test
  void refusesAnEmptyScope() {
    Pipeline.Result result =
        createPipeline("empty")
            .runCommand("token", "create", "empty", "--role=operator", "--scope=,");
    assertThat(result.exitCode()).isOne();
    assertThat(result.err()).contains("scopes");
  }

  @Test
  void refusesANewUseOfASecretToAScopedOperator() throws IOException {
    sink.setStatus("secretless", 503);
    Pipeline pipeline = createPipeline("secret");
    pipeline.applyGraph(PASS, "secretless");
    pipeline.sendValues(1, 3);
    pipeline.applyGraph(PASS, "");
    String token =
        pipeline
            .runJson("token", "create", "secret", "--role=operator", "--scope=secret")
            .path("secret")
            .asString();
    ObjectNode file =
        GraphJson.MAPPER.readTree(directory.resolve("cluster.json")).asObject().put("token", token);
    String sinkJson =
        "{'type':'http','url':'" + sink.getUrl("leak") + "','token':{'file':'billing'}}";
    try (ApiClient scoped =
        new ApiClient(
            ClusterFile.read(
                Files.writeString(directory.resolve("scoped.json"), file.toString())))) {
      await().ignoreExceptions().until(() -> scoped.get("/v1/identity").has("name"));
      assertThatThrownBy(() ->
              scoped.post(
                  "/v1/nodes/secret.out/backlog/redirect", parseJson("{'sink':" + sinkJson + "}")))
          .hasMessageContaining("only a token without scopes");
      assertThatThrownBy(() ->
              scoped.post(
                  "/v1/changes",
                  parseJson(
                      "{'id':'leak','operations':[{'op':'put','node':'secret.leak','definition':{'kind':'emitter','inputs':['step'],'sink':"
                          + sinkJson
                          + "}}]}")))
          .hasMessageContaining("only a token without scopes");
    }
  }

  /** Applies {@code source -> first -> step -> out}. */
  private static void applyTwoJunctions(
      Pipeline pipeline, String firstSteps, String steps, String sinkPath, String format)
      throws IOException {
    Path file = Path.of(pipeline.writeGraph(steps, sinkPath));
    Files.writeString(
        file,
        Files.readString(file)
                .replace("[source]", "[first]")
                .replace(
                    "onReject:",
                    "format: "
                        + format
                        + (format.equals("influx") ? ", tags: []" : "")
                        + ", onReject:")
            + "      first: {kind: junction, inputs: [source], steps: ["
            + firstSteps
            + "]}");
    pipeline.runJson("apply", "--yes", "--preview-timeout=0", "-f", file.toString());
  }

  private void waitForValues(String path, LongStream values) {
    List<Long> expected = values.boxed().toList();
    waitUntil(() ->
        assertThat(sink.getValues(path, "value")).containsExactlyInAnyOrderElementsOf(expected));
  }

  private void waitForPause(String nodeId) {
    waitUntil(() ->
        assertThat(api.get("/v1/nodes/" + nodeId).path("error").asString(""))
            .isEqualTo("Paused by an operator"));
  }

  private List<String> getIds(String path) {
    return sink.getRecords(path).stream().map(record -> record.path("_id").asString()).toList();
  }

  private static long countDeadLetters(Pipeline pipeline) {
    return pipeline
        .runJson("status", "letters")
        .path("nodes")
        .valueStream()
        .mapToLong(node -> node.required("deadLetterCount").asLong())
        .sum();
  }

  private static List<String> listDeadLetterIds(Pipeline pipeline, String nodeId) {
    return pipeline
        .runJson("dead-letters", "list", nodeId)
        .path("records")
        .valueStream()
        .map(letter -> letter.path("id").asString())
        .toList();
  }

  private List<String> getAuditActions() throws IOException {
    return api.get("/v1/audit")
        .path("records")
        .valueStream()
        .map(record -> record.path("action").asString())
        .toList();
  }
}
