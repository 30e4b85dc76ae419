package dev.penstock.testing.repair;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.repair.RepairTest.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Replays through stateful junctions on one cluster of real processes. */
@SuppressWarnings("NullAway.Init")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RebuiltStateTest {
  private static final String PASS = "{filter: value >= 0}, ";
  private static final String DROP_ODD = "{filter: value % 2 == 0}, ";
  private static final String COUNT =
      "{state: {count: {initial: 0, update: state.count + 1}}}, {set: {count: state.count}}";

  @TempDir private static Path directory;
  private static ApiClient api;
  private static RecordingSink sink;

  @BeforeAll
  static void startCluster() throws IOException {
    sink = new RecordingSink();
    api = new ApiClient(LocalCluster.start(directory, 3, 1));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    LocalCluster.stop(directory);
    api.close();
    sink.close();
  }

  @Test
  void repairsAFilterBeforeDeduplicateAndStillDropsDuplicates() throws IOException {
    String deduplicate =
        "{set: {reading: value % 70}}, {deduplicate: {fields: [key, reading], within: 10m}}";
    Pipeline pipeline = new Pipeline(directory, api, sink, "unique");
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
    Pipeline pipeline = new Pipeline(directory, api, sink, "short");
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
    Pipeline pipeline = new Pipeline(directory, api, sink, "count");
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
    Pipeline pipeline = new Pipeline(directory, api, sink, name);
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
    pipeline.applyGraph(PASS + steps, name);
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

  @Test
  void correctsAWindowUnderItsDeliveredId() throws IOException {
    String steps = "{set: {time: timestamp(value)}}, {window: {time: time, size: 1h}}";
    Pipeline pipeline = new Pipeline(directory, api, sink, "first");
    String badRevision = pipeline.applyGraph(DROP_ODD + steps, "first");
    pipeline.sendValues(0, 13);
    pipeline.applyGraph(PASS + steps, "first");
    waitUntil(() -> assertThat(getLatestById("first")).hasSize(7));

    pipeline.runJson(
        "replay", "first.out", "--from-revision", badRevision, "--rebuild-state", "--yes");

    assertThat(sink.getValues("first", "recordCount")).filteredOn(count -> count == 2).hasSize(7);
    expectFailure("replay-1", () -> assertThat(getLatestById("first")).hasSize(7));
  }

  /** Runs last, because it leaves a server down. */
  @Test
  @Order(Integer.MAX_VALUE)
  void continuesAfterACancellationAndOnAnotherServer() throws IOException {
    Pipeline pipeline = new Pipeline(directory, api, sink, "moved");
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
    pipeline.runJson(
        "replay", "moved.out", "--from-revision", badRevision, "--resume", id, "--detach", "--yes");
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

  private static Map<String, JsonNode> getLatestById(String path) {
    Map<String, JsonNode> records = new HashMap<>();
    sink.getRecords(path).forEach(record -> records.put(record.path("_id").asString(), record));
    return records;
  }
}
