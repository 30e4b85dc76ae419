package dev.penstock.testing.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.local.LocalCluster;
import dev.penstock.client.cluster.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Retention, and replays that pass stateful junctions, on one cluster of real processes. */
@SuppressWarnings("NullAway.Init")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RetentionTest {
  private static final String SOURCE =
      "source: {kind: ingestor, key: key, partitions: 2, retention: 48h, schema: {key: string, value: int}}";
  private static final String SUM =
      "{state: {sum: {initial: 0, update: state.sum + value}}}, {set: {sum: state.sum}}";

  private static final String KEPT_TOTAL = createJunction("total", "source", SUM);

  /** A restart is the slowest step, so a server that one test has rebuilt counts for the last. */
  private static final Set<String> REBUILT_SERVERS = new HashSet<>();

  @TempDir private static Path directory;
  private static ClusterFile cluster;
  private static ApiClient api;
  private static RecordingSink sink;
  private static Pipeline keptPipeline;
  private static String keptRevision;

  @BeforeAll
  static void startCluster() throws IOException {
    sink = new RecordingSink();
    cluster = LocalCluster.start(directory, 3, 1);
    api = new ApiClient(cluster);
    keptPipeline = new Pipeline(directory, api, sink, "kept");
    keptRevision =
        applyNodes(
            keptPipeline,
            "kept",
            SOURCE.replace("48h", "1h"),
            KEPT_TOTAL,
            createEmitter("kept", "total"));
    for (int first = 1; first < 20_000; first += 1000) {
      keptPipeline.sendValues(first, first + 999);
    }
    applyNodes(keptPipeline, "kept", SOURCE, KEPT_TOTAL, createEmitter("kept", "total"));
    waitUntil(() -> assertThat(sink.getRecords("kept")).hasSize(20_000));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    LocalCluster.stop(directory);
    api.close();
    sink.close();
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void replaysIntoNewConsumersAfterEveryServerIsRebuilt() throws Exception {
    for (ClusterFile.Server server : cluster.servers()) {
      if (server.roles().contains("data") && !REBUILT_SERVERS.contains(server.name())) {
        startRebuild(server.name());
        waitUntilRebuilt();
      }
    }

    applyNodes(
        keptPipeline,
        "kept",
        SOURCE,
        KEPT_TOTAL,
        createEmitter("kept", "total"),
        createEmitter("raw", "source"),
        createEmitter("totals", "total"),
        createJunction("audit", "source", SUM + ", {drop: [value]}"),
        createEmitter("audited", "audit"));
    for (String emitter : List.of("kept.raw", "kept.totals", "kept.audited", "kept.audited")) {
      keptPipeline.runJson("replay", emitter, "--from-revision", keptRevision, "--yes");
    }
    assertThat(sink.getValues("raw", "value")).hasSize(20_000).doesNotHaveDuplicates();
    assertThat(new HashSet<>(sink.getRecords("totals")))
        .isEqualTo(new HashSet<>(sink.getRecords("kept")));
    waitUntil(() -> assertThat(getSumsById("audited")).isEqualTo(getSumsById("kept")));
    assertThat(api.get("/v1/nodes/kept.total").at("/retention/seconds").asLong())
        .isEqualTo(48 * 3600);
  }

  @Test
  @Order(0)
  void releasesTheParentsOfADeletedIngestor() throws IOException {
    Pipeline pipeline = new Pipeline(directory, api, sink, "deleted");
    String emitter = createEmitter("deleted", "total");
    int initialCount = countReplicas();
    applyNodes(pipeline, "deleted", SOURCE.replace("ns: 2", "ns: 10"), KEPT_TOTAL, emitter);
    applyNodes(pipeline, "deleted", SOURCE, KEPT_TOTAL, emitter);
    waitUntil(() -> assertThat(countReplicas()).isGreaterThan(initialCount + 10));

    applyNodes(pipeline, "deleted");

    waitUntil(() -> assertThat(countReplicas()).isLessThanOrEqualTo(initialCount));
  }

  @Test
  void countsDroppedRecordsOnceAcrossARenameAndARepartitioning() throws IOException {
    Pipeline pipeline = new Pipeline(directory, api, sink, "filter");
    String emitter = createEmitter("filtered", "total");
    String total = createJunction("total", "step", SUM);
    String revision =
        applyNodes(
            pipeline,
            "filter",
            SOURCE,
            createJunction("step", "source", "{filter: value % 3 == 0}"),
            total,
            emitter);
    List<String> ids = pipeline.sendValues(1, 90);
    assertThat(replayRecords(pipeline, "filter.total", revision)).isZero();

    applyNodes(
        pipeline,
        "filter",
        SOURCE,
        createJunction("step", "source", "{filter: value % 3 != 1}"),
        total,
        emitter);
    assertThat(replayRecords(pipeline, "filter.filtered", revision)).isEqualTo(30);

    applyNodes(
        pipeline,
        "filter",
        SOURCE.replace("partitions: 2", "partitions: 3"),
        createJunction("step", "source", "{filter: value > 0}"),
        createJunction("renamed", "step", SUM).replace("{kind", "{renamedFrom: total, kind"),
        createEmitter("filtered", "renamed"));
    assertThat(replayRecords(pipeline, "filter.renamed", revision)).isEqualTo(30);
    assertThat(replayRecords(pipeline, "filter.renamed", revision)).isZero();
    waitForTotal("filtered", ids, LongStream.rangeClosed(1, 90).sum());
  }

  @Test
  void countsEachDeadLetterOnceBehindAKeyedRelay() throws IOException {
    Pipeline pipeline = new Pipeline(directory, api, sink, "letters");
    String revision = applyFailingSteps(pipeline, "value % 10 * (value % 7)");
    List<String> ids = pipeline.sendValues(1, 100);
    waitUntil(() ->
        assertThat(api.get("/v1/nodes/letters.priced").path("deadLetterCount").asInt())
            .isEqualTo(23));

    applyFailingSteps(pipeline, "value % 7");
    Pipeline.Result partial =
        pipeline.runCommand(
            "dead-letters", "replay", "letters.priced", "--yes", "--purge", "--output=json");
    assertThat(partial.getJson().path("appended").asInt()).isEqualTo(9);
    assertThat(partial.getJson().path("failures").asInt()).isEqualTo(14);

    applyFailingSteps(pipeline, "1");
    assertThat(replayRecords(pipeline, "letters.total", revision)).isZero();
    // The answer to this step is dropped, as when the command is interrupted.
    api.post(
        "/v1/nodes/letters.priced/dead-letters/replay", JsonMapper.shared().createObjectNode());
    JsonNode repeated =
        pipeline.runJson("dead-letters", "replay", "letters.priced", "--yes", "--purge");
    assertThat(repeated.path("appended").asInt()).isZero();
    waitForTotal("billed", ids, LongStream.rangeClosed(1, 100).sum());
    assertThat(pipeline.runJson("dead-letters", "list", "letters.priced").path("records"))
        .isEmpty();
  }

  @Test
  void appendsEveryRunThatAnEarlierReplayFilteredOutAlthoughAServerIsKilled() throws Exception {
    Pipeline pipeline = new Pipeline(directory, api, sink, "runs");
    String revision = applyFilter(pipeline, 1, "value < 0");
    List<String> ids = new ArrayList<>();
    for (int first = 1; first < 16_000; first += 1000) {
      ids.addAll(pipeline.sendValues(first, first + 999));
    }
    // The first page of this replay leaves over 6,000 runs of filtered records.
    applyFilter(pipeline, 1, "value % 2 == 0");
    assertThat(replayRecords(pipeline, "runs.total", revision)).isEqualTo(8000);

    applyFilter(pipeline, 2, "value % 4 != 1");
    CompletableFuture<Pipeline.Result> interrupted =
        CompletableFuture.supplyAsync(() ->
            pipeline.runCommand(
                "replay", "runs.total", "--from-revision", revision, "--rate=8000", "--yes"));
    waitUntil(() -> assertThat(sink.getRecords("runs")).hasSizeGreaterThan(8000));
    startRebuild(api.get("/v1/nodes/runs.source").at("/instances/0/primary").asString());
    Pipeline.Result result = interrupted.get();
    assertThat(result.exitCode()).as(result.toString()).isZero();

    applyFilter(pipeline, 2, "value > 0");
    assertThat(replayRecords(pipeline, "runs.total", revision)).isEqualTo(4000);
    assertThat(replayRecords(pipeline, "runs.total", revision)).isZero();
    waitForTotal("runs", ids, LongStream.rangeClosed(1, 16_000).sum());
    waitUntilRebuilt();
  }

  @Test
  void refusesToReprocessReplayedRecordsWithoutTheirNode() throws IOException {
    Pipeline pipeline = new Pipeline(directory, api, sink, "removed");
    String total = createJunction("total", "priced", SUM);
    String emitter = createEmitter("unpriced", "total");
    List<String> ids = createDeadLetters(pipeline, "removed", total, emitter);
    applyNodes(pipeline, "removed", SOURCE, createPricing("1"), total, emitter);
    pipeline.runJson("pause", "removed.total", "--yes");
    pipeline.runJson("dead-letters", "replay", "removed.priced", "--yes");
    applyNodes(
        pipeline,
        "removed",
        SOURCE,
        createPricing("1").replace("priced:", "repriced:"),
        createJunction("total", "repriced", SUM),
        emitter);

    Pipeline.Result refusal = pipeline.runCommand("backlog", "reprocess", "removed.total", "--yes");

    assertThat(refusal.err()).contains("replayed into removed.priced", "would be lost");
    assertThat(ids).anyMatch(id -> refusal.err().contains("id=" + id + ","));
    pipeline.runJson("resume", "removed.total", "--yes");
    waitForTotal("unpriced", ids, LongStream.rangeClosed(1, 20).sum());
  }

  @Test
  void reportsDeadLettersThatAReprocessedBacklogHasCounted() throws IOException {
    Pipeline pipeline = new Pipeline(directory, api, sink, "fixed");
    String total = createJunction("total", "priced", SUM);
    String emitter = createEmitter("fixed", "total");
    applyNodes(pipeline, "fixed", SOURCE, createPricing("value % 2"), total, emitter);
    pipeline.runJson("pause", "fixed.total", "--yes");
    List<String> ids = createDeadLetters(pipeline, "fixed", total, emitter);
    applyNodes(pipeline, "fixed", SOURCE, createPricing("1"), total, emitter);
    pipeline.runJson("backlog", "reprocess", "fixed.total", "--yes");
    pipeline.runJson("resume", "fixed.total", "--yes");

    Pipeline.Result result =
        pipeline.runCommand("dead-letters", "replay", "fixed.priced", "--yes", "--output=json");

    assertThat(result.exitCode()).isOne();
    assertThat(result.getJson().path("appended").asInt()).isZero();
    assertThat(result.getJson().path("failures").asInt()).isEqualTo(10);
    waitForTotal("fixed", ids, LongStream.rangeClosed(1, 20).sum());
  }

  /** Sends 20 records, of which {@code priced} fails on 10, and returns their ids. */
  private static List<String> createDeadLetters(
      Pipeline pipeline, String name, String total, String emitter) throws IOException {
    applyNodes(pipeline, name, SOURCE, createPricing("value % 2"), total, emitter);
    List<String> ids = pipeline.sendValues(1, 20);
    waitUntil(() ->
        assertThat(api.get("/v1/nodes/" + name + ".priced").path("deadLetterCount").asInt())
            .isEqualTo(10));
    return ids;
  }

  private static String createPricing(String divisor) {
    return createJunction("priced", "source", "{set: {price: \"1 / (" + divisor + ")\"}}");
  }

  /** The filter and a keyed relay precede the stateful junction. */
  private static String applyFilter(Pipeline pipeline, int partitionCount, String condition)
      throws IOException {
    return applyNodes(
        pipeline,
        "runs",
        SOURCE.replace("partitions: 2", "partitions: " + partitionCount),
        createJunction(
            "step", "source", "{filter: \"" + condition + "\"}, {set: {group: value % 7}}"),
        "buffer: {kind: relay, key: group, inputs: [step]}",
        createJunction("total", "buffer", SUM),
        createEmitter("runs", "total"));
  }

  /**
   * The junction {@code priced} fails where {@code divisor} is 0, and its input lacks both keys.
   */
  private static String applyFailingSteps(Pipeline pipeline, String divisor) throws IOException {
    return applyNodes(
        pipeline,
        "letters",
        SOURCE,
        createJunction("grouped", "source", "{set: {group: value % 7}}"),
        "buffer: {kind: relay, key: group, inputs: [grouped]}",
        createJunction("anonymous", "buffer", "{drop: [key, group]}"),
        createJunction("priced", "anonymous", "{set: {price: \"1 / (" + divisor + ")\"}}"),
        createJunction("total", "priced", SUM),
        createEmitter("billed", "total"));
  }

  /** Each id has one output, and the last sums of the 7 keys add up to {@code expectedTotal}. */
  private static void waitForTotal(String path, List<String> ids, long expectedTotal) {
    waitUntil(() -> assertThat(getSumsById(path).size()).isGreaterThanOrEqualTo(ids.size()));
    assertThat(getSumsById(path).keySet().stream().sorted().toList())
        .isEqualTo(ids.stream().sorted().toList());
    Map<Long, Long> sumsByKey =
        sink.getRecords(path).stream()
            .collect(
                Collectors.toMap(
                    record -> record.path("value").asLong() % 7,
                    record -> record.path("sum").asLong(),
                    Math::max));
    assertThat(sumsByKey.values().stream().mapToLong(Long::longValue).sum())
        .isEqualTo(expectedTotal);
  }

  /** Fails if an id has two different outputs. */
  private static Map<String, Long> getSumsById(String path) {
    return sink.getRecords(path).stream()
        .collect(
            Collectors.toMap(
                record -> record.path("_id").asString(), record -> record.path("sum").asLong()));
  }

  /** Returns the number of records that the replay has appended. */
  private static int replayRecords(Pipeline pipeline, String nodeId, String revision) {
    return pipeline
        .runJson("replay", nodeId, "--from-revision", revision, "--yes")
        .path("appended")
        .asInt();
  }

  private static void startRebuild(String name) throws Exception {
    ClusterFile.Server server = ClusterFile.read(directory.resolve("cluster.json")).getServer(name);
    ProcessHandle process = LocalCluster.findProcess(directory, server).orElseThrow();
    process.destroyForcibly();
    process.onExit().get();
    try (Stream<Path> files = Files.walk(Path.of(server.dataDirectory()))) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
    LocalCluster.restartServer(directory, name);
    REBUILT_SERVERS.add(name);
  }

  private static void waitUntilRebuilt() {
    waitUntil(() -> {
      JsonNode status = keptPipeline.runJson("status", "kept");
      assertThat(status.path("servers").findValuesAsString("state")).containsOnly("up");
      assertThat(status.path("unreachableServers")).isEmpty();
      assertThat(status.findValues("backfillingServers")).hasSize(2).allMatch(JsonNode::isEmpty);
    });
  }

  private static String createJunction(String name, String input, String steps) {
    return "%s: {kind: junction, inputs: [%s], steps: [%s]}".formatted(name, input, steps);
  }

  private static String createEmitter(String name, String input) {
    return "%s: {kind: emitter, inputs: [%s], sink: {type: http, url: \"%s\"}}"
        .formatted(name, input, sink.getUrl(name));
  }

  /** Returns the revision. */
  private static String applyNodes(Pipeline pipeline, String name, String... nodes)
      throws IOException {
    Path file = directory.resolve(name + ".yaml");
    Files.writeString(
        file, "pipelines: {%s: {nodes: {%s}}}".formatted(name, String.join(", ", nodes)));
    return pipeline
        .runJson("apply", "--yes", "--preview-timeout=0", "-f", file.toString())
        .path("revision")
        .toString();
  }

  private static int countReplicas() throws IOException {
    return api.get("/v1/cluster")
        .path("servers")
        .valueStream()
        .mapToInt(server -> server.path("replicaCount").asInt())
        .sum();
  }

  private static void waitUntil(ThrowingRunnable assertion) {
    await()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(50))
        .atMost(Duration.ofSeconds(90))
        .untilAsserted(assertion);
  }
}
