package dev.penstock.testing.process;

import static dev.penstock.testing.process.StoredCluster.EMITTER_INPUTS;
import static dev.penstock.testing.process.StoredCluster.KEYS;
import static dev.penstock.testing.process.StoredCluster.READING_COUNT;
import static dev.penstock.testing.process.StoredCluster.getEmitterId;
import static dev.penstock.testing.process.Waits.waitUntil;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.local.LocalCluster;
import dev.penstock.server.config.DataDirectory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Opens data directories that earlier releases wrote. A failure means that a stored format has
 * changed incompatibly. {@code docs/development.md} says how to write an archive.
 */
final class StoredFormatTest {
  /** The sink address in the graph of {@code held_scenario.py}. */
  private static final InetSocketAddress HELD_SINK_ADDRESS =
      new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), 18411);

  private static final int HELD_BATCH_MINUTES = 22;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private TestCluster cluster;

  /** Gives the stored directories to a stopped cluster with new ports and credentials. */
  private void restoreDataDirectories(String archive) throws IOException {
    cluster =
        TestCluster.start(
            directory, StoredCluster.DATA_SERVER_COUNT, StoredCluster.CONTROL_SERVER_COUNT);
    LocalCluster.stop(cluster.directory);
    Path dataDirectories = cluster.getDataDirectory("data-1").getParent();
    Path replaced = Files.move(dataDirectories, directory.resolve("replaced"));
    StoredCluster.extractArchive(Path.of("stored-formats", archive), dataDirectories);
    for (var server : cluster.readFile().servers()) {
      Path identity = getIdentityFile(server.name());
      assertIdentityIsAccepted(server.name());
      Files.writeString(
          identity, Files.readString(replaced.resolve(dataDirectories.relativize(identity))));
    }
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void deliversTheBacklogAndContinuesTheKeyedState() throws IOException {
    restoreDataDirectories("0.1.0.zip");
    assertThat(findFile("control-1", "snapshot\\.\\d+_\\d+")).isNotEmptyFile();
    cluster.startAll();
    try (RecordingSink sink = new RecordingSink()) {
      redirectBacklogs(sink, EMITTER_INPUTS);
      assertStateContinues(sink);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0-snapshot-2.zip", "0.1.0-spilled.zip", "0.2.0.zip"})
  void givesTheAnswersAndOutputsOfTheReleaseThatWroteTheFiles(String archive) throws IOException {
    restoreDataDirectories(archive);
    assertThat(findFile("data-1", "log-.*\\.v1")).isNotEmptyFile();
    JsonNode expected = readExpectedAnswers();
    cluster.startAll();

    assertStoredPipelineContinues(expected, 1);
  }

  /** The first start is killed, so the second one continues a partial upgrade. */
  @Test
  void continuesTheBacklogsAroundWindowsAndSorts() throws IOException {
    restoreDataDirectories("0.3.0.zip");
    JsonNode expected = readExpectedAnswers();
    JsonNode held = expected.path("held");
    cluster.startAll();
    LocalCluster.stop(cluster.directory);
    try (RecordingSink sink = new RecordingSink(HELD_SINK_ADDRESS)) {
      cluster.startAll();
      assertStoredPipelineContinues(expected, 1);
      assertStoredRowsAndContinue(sink, held);
      held.path("laterRows")
          .forEachEntry((path, rows) ->
              assertHeldRows(
                  sink,
                  path,
                  Stream.concat(
                      held.path("storedRows").path(path).valueStream(),
                      rows.valueStream()
                          .map(row -> path.equals("paused-sort") ? setOwnLabel(row) : row)),
                  row -> removeIdentity(path, row)));
      waitUntilChangesRetire();
    }
  }

  @Test
  void continuesTheStreamsOfFeatureLevel3() throws IOException {
    restoreDataDirectories("0.4.0.zip");
    JsonNode expected = readExpectedAnswers();
    JsonNode held = expected.path("held");
    cluster.startAll();
    LocalCluster.stop(cluster.directory);
    try (RecordingSink sink = new RecordingSink(HELD_SINK_ADDRESS)) {
      cluster.startAll();
      assertStoredPipelineContinues(expected, 0);
      assertStoredRowsAndContinue(sink, held);
      assertLaterRows(sink, held);
      assertThatThrownBy(
              () -> cluster.runConfirmed("replay keyed.out --from-revision 1 --rebuild-state"))
          .hasMessageContaining("before release 0.5.0");
    }
  }

  @Test
  void restoresTheBackupOfFeatureLevel3() throws IOException {
    Path files = directory.resolve("archive");
    StoredCluster.extractArchive(Path.of("stored-formats", "0.4.0.zip"), files);
    JsonNode expected = JsonMapper.shared().readTree(files.resolve("expected.json"));
    cluster =
        TestCluster.start(
            directory.resolve("cluster"),
            StoredCluster.DATA_SERVER_COUNT,
            StoredCluster.CONTROL_SERVER_COUNT);
    try (RecordingSink sink = new RecordingSink(HELD_SINK_ADDRESS)) {
      cluster.runConfirmed("restore " + files.resolve("cluster.backup"));
      assertStoredPipelineContinues(expected, 0);
      assertStoredRowsAndContinue(sink, expected.path("held"));
      assertLaterRows(sink, expected.path("held"));
    }
  }

  private void assertStoredRowsAndContinue(RecordingSink sink, JsonNode held) throws IOException {
    held.path("storedRows")
        .forEachEntry((path, rows) ->
            assertHeldRows(sink, path, rows.valueStream(), UnaryOperator.identity()));
    try (ApiClient api = cluster.openApi()) {
      for (JsonNode request : held.path("requests")) {
        api.post(request.path("path").asString(), request.path("body"));
      }
    }
  }

  /** Record numbers have a gap after each start, so a later row can have another id. */
  private void assertLaterRows(RecordingSink sink, JsonNode held) {
    held.path("laterRows")
        .forEachEntry((path, rows) ->
            assertHeldRows(
                sink,
                path,
                Stream.concat(held.path("storedRows").path(path).valueStream(), rows.valueStream()),
                row -> removeIdentity(path, row)));
    waitUntilChangesRetire();
  }

  /** The graph is that of {@code write_unretired_archive.py}. */
  @Test
  void continuesAndRepairsTheBacklogsOfUnretiredChanges() throws IOException {
    restoreDataDirectories("0.3.0-unretired.zip");
    JsonNode expected = readExpectedAnswers();
    cluster.startAll();
    try (RecordingSink sink = new RecordingSink(HELD_SINK_ADDRESS);
        ApiClient api = cluster.openApi()) {
      for (String node : List.of("window.out", "merge.out", "junction.second")) {
        cluster.runConfirmed("backlog reprocess --allow-reorder reprocessed-" + node);
      }
      cluster.runConfirmed("backlog redirect --id-suffix= redirected.out");
      for (JsonNode request : expected.path("requests")) {
        api.post(request.path("path").asString(), request.path("body"));
      }
      expected.path("sums").forEachEntry((path, sums) -> assertSums(sink, path, sums));
      waitUntilChangesRetire();
      for (String path : List.of("window", "merge", "junction")) {
        assertThat(sink.getRows("reprocessed-" + path))
            .as(path)
            .extracting(row -> row.fields().get("label"))
            .containsOnly("2");
      }
      assertThat(listRows(sink, "copies", "a"))
          .as("the time and the _output tag of each point in line protocol")
          .extracting(row -> row.get("time") + row.get("_id").replaceFirst("^[^/]*(/h~[^/]*)?", ""))
          .doesNotHaveDuplicates();
      assertReplayAsksForInputSuffixes(api, sink);
    }
  }

  /** The graph is that of {@code write_swapped_archive.py}. */
  @Test
  void continuesThePipelinesThatASwapHasStopped() throws IOException {
    restoreDataDirectories("0.4.0-swapped.zip");
    JsonNode expected = readExpectedAnswers();
    cluster.startAll();
    try (RecordingSink sink = new RecordingSink(HELD_SINK_ADDRESS);
        ApiClient api = cluster.openApi()) {
      for (JsonNode request : expected.path("requests")) {
        api.post(request.path("path").asString(), request.path("body"));
      }
      expected.path("sums").forEachEntry((path, sums) -> assertSums(sink, path, sums));
      waitUntilChangesRetire();
    }
  }

  /** The first two batches passed one input, and the third two overlapping ones. */
  private void assertReplayAsksForInputSuffixes(ApiClient api, RecordingSink sink)
      throws IOException {
    long rewiredRevision = cluster.getDocument("/v1/changes/rewired-2").path("revision").asLong();
    ObjectNode request =
        ApiClient.createCommandBody()
            .put("fromRevision", 1)
            .put("beforeRevision", rewiredRevision)
            .put("idSuffix", "");
    assertThatThrownBy(() -> api.post("/v1/nodes/rewired.out/replay", request))
        .hasMessageContaining("--input-suffix rewired.second/rewired.in=");
    cluster.runConfirmed(
        "replay rewired.out --from-revision=1 --id-suffix= --input-suffix=rewired.second/rewired.in= --input-suffix=rewired.second/rewired.copy=/rewired.copy --before-revision="
            + rewiredRevision);
    assertThat(sumAmounts(sink, "rewired", "a")).isEqualTo(6 * HELD_BATCH_MINUTES);
  }

  private static void assertSums(RecordingSink sink, String path, JsonNode sums) {
    sums.forEachEntry((key, sum) -> {
      int expectedSum =
          switch (path) {
            case "copies", "reprocessed-merge" -> 2 * sum.asInt();
            case "rewired" -> sum.asInt() + HELD_BATCH_MINUTES;
            default -> sum.asInt();
          };
      waitUntil(
          "%s has the sum %d for key %s".formatted(path, expectedSum, key),
          () -> sumAmounts(sink, path, key) >= expectedSum);
      assertThat(sumAmounts(sink, path, key)).as(path).isEqualTo(expectedSum);
    });
  }

  private static int sumAmounts(RecordingSink sink, String path, String key) {
    return listRows(sink, path, key).stream()
        .mapToInt(row -> Integer.parseInt(row.get("amount")))
        .sum();
  }

  private void waitUntilChangesRetire() {
    waitUntil(
        "every change has retired",
        () ->
            cluster
                .getDocument("/v1/changes")
                .path("changes")
                .valueStream()
                .allMatch(change -> change.path("state").asString().equals("retired")));
  }

  @Test
  void refusesUnknownFormatVersions() throws IOException {
    restoreDataDirectories("0.1.0.zip");
    for (String server : List.of("control-1", "data-1")) {
      Path identity = getIdentityFile(server);
      String original = Files.readString(identity);
      String stamp = original.split(" checksum=", -1)[0].replace("Version=2", "Version=99");
      Files.writeString(identity, "%s checksum=%x\n".formatted(stamp, stamp.hashCode()));
      assertStartIsRefused(server, "has formatVersion=99", "this server has formatVersion=2");
      Files.writeString(identity, original);
    }

    ByteBuffer header = ByteBuffer.allocate(28).put("PWAL".getBytes(US_ASCII)).putInt(2);
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), 0, 24);
    header.putInt(24, (int) checksum.getValue());
    Files.write(findFile("data-2", "wal-.*"), header.array(), StandardOpenOption.WRITE);
    assertStartIsRefused("data-2", "Unsupported log format", "version=2, supportedVersion=1");
  }

  private JsonNode readExpectedAnswers() throws IOException {
    return JsonMapper.shared()
        .readTree(cluster.getDataDirectory("data-1").resolveSibling("expected.json"));
  }

  private void assertStoredPipelineContinues(JsonNode expected, int upgradeChangeCount)
      throws IOException {
    assertStoredAnswers(expected, upgradeChangeCount);
    try (RecordingSink sink = new RecordingSink()) {
      redirectBacklogs(sink, List.of("in", "totals", "windows", "buffer", "bulk"));
      expected.path("backlogs").forEachEntry((input, rows) -> assertBacklog(sink, input, rows));
      assertStateContinues(sink);
    }
  }

  /** The sinks that a record reaches on several paths have no order between those. */
  private static void assertHeldRows(
      RecordingSink sink,
      String path,
      Stream<JsonNode> expectedRows,
      UnaryOperator<Map<String, String>> project) {
    groupByKey(expectedRows)
        .forEach((key, rows) -> {
          List<Map<String, String>> received = waitForRows(sink, path, key, rows.size());
          assertThat(received).as(path).extracting(row -> row.get("_id")).doesNotHaveDuplicates();
          var actual = assertThat(received.stream().map(project)).as(path);
          List<Map<String, String>> expected = rows.stream().map(project).toList();
          if (Set.of("both", "shared").contains(path)) {
            actual.containsExactlyInAnyOrderElementsOf(expected);
          } else {
            actual.containsExactlyElementsOf(expected);
          }
        });
  }

  /** A record that enters a sort now keeps the label of its revision, which follows its batch. */
  private static JsonNode setOwnLabel(JsonNode row) {
    return ((ObjectNode) row)
        .put("label", Math.clamp(row.path("amount").asInt() / HELD_BATCH_MINUTES, 1, 3));
  }

  /** A row that was not in a log yet gets its id and its revision from this release. */
  private static Map<String, String> removeIdentity(String path, Map<String, String> row) {
    Map<String, String> fields = new TreeMap<>(row);
    fields.keySet().removeAll(Set.of("_id", "_revision"));
    if (Set.of("paused-chain", "paused-merged").contains(path)) {
      // A chained window waits for the end of its former input, so its revision can be a later one.
      fields.remove("label");
    }
    return fields;
  }

  private void assertStoredAnswers(JsonNode expected, int upgradeChangeCount) throws IOException {
    JsonNode graph = cluster.getDocument("/v1/graph");
    assertThat(graph.path("revision").asLong())
        .as("the revision of the upgrade")
        .isEqualTo(expected.path("graph").path("revision").asLong() + upgradeChangeCount);
    assertThat(((ObjectNode) graph).set("revision", expected.path("graph").path("revision")))
        .isEqualTo(expected.path("graph"));
    assertThat(cluster.getDocument("/v1/dead-letters?node=stored.checked").path("records"))
        .isEqualTo(expected.path("deadLetters"));
    try (ApiClient api = cluster.openApi()) {
      for (JsonNode change : expected.path("changes")) {
        assertThat(api.post("/v1/changes", change.path("request")).path("revision"))
            .isEqualTo(change.path("revision"));
      }
    }
    HttpRequest.Builder asViewer =
        cluster
            .createRequest("data-2", "/v1/cluster")
            .setHeader("Authorization", "Bearer " + expected.path("token").asString());
    assertThat(cluster.sendWithRetries(asViewer).statusCode()).isEqualTo(200);

    JsonNode request = expected.path("lastRequest");
    HttpResponse<String> retry =
        cluster.sendWithRetries(
            cluster.createIngestRequest(
                "data-3",
                "stored.in",
                request.path("sequence").asLong(),
                request.path("lines").asString()));
    assertThat(JsonMapper.shared().readTree(retry.body()).path("receipts"))
        .as(retry.body())
        .isEqualTo(request.path("receipts"));
  }

  private void redirectBacklogs(RecordingSink sink, List<String> inputs) {
    Change change =
        new Change(cluster).setOption("redirectBacklog", false).setOption("keepWindows", true);
    inputs.forEach(input -> StoredCluster.putEmitter(change, input, sink.getUrl(input)));
    change.commit();
    for (String input : inputs) {
      cluster.runConfirmed("backlog redirect --id-suffix= " + getEmitterId(input));
      cluster.runConfirmed("resume " + getEmitterId(input));
    }
  }

  private static void assertBacklog(RecordingSink sink, String path, JsonNode expectedRows) {
    groupByKey(expectedRows.valueStream())
        .forEach(
            (key, rows) -> assertThat(waitForRows(sink, path, key, rows.size())).isEqualTo(rows));
  }

  private static Map<String, List<Map<String, String>>> groupByKey(Stream<JsonNode> rows) {
    Map<String, List<Map<String, String>>> rowsByKey = new TreeMap<>();
    for (JsonNode row : rows.toList()) {
      Map<String, String> fields = new TreeMap<>();
      row.forEachEntry((name, value) -> fields.put(name, value.asString("")));
      rowsByKey.computeIfAbsent(fields.get("key"), _ -> new ArrayList<>()).add(fields);
    }
    return rowsByKey;
  }

  private void assertStateContinues(RecordingSink sink) throws IOException {
    // The first is a duplicate of a stored reading. The second closes the stored windows.
    StoredCluster.sendReadings(cluster, READING_COUNT + 1, 1, "2025-01-01T00:00:00Z");
    StoredCluster.sendReadings(
        cluster, READING_COUNT + 2, READING_COUNT + 1, "2025-01-01T02:00:00Z");
    for (String key : KEYS) {
      assertDeliveries(sink, key);
    }
  }

  private static void assertDeliveries(RecordingSink sink, String key) {
    List<Integer> sequences = IntStream.rangeClosed(1, READING_COUNT + 1).boxed().toList();
    assertThat(waitForRows(sink, "in", key, READING_COUNT + 2))
        .extracting(row -> Integer.valueOf(row.get("sequence")))
        .startsWith(sequences.subList(0, READING_COUNT).toArray(Integer[]::new))
        .endsWith(1, READING_COUNT + 1);
    assertThat(waitForRows(sink, "totals", key, READING_COUNT + 1))
        .allMatch(row -> row.get("tariff").equals("tariff-" + key))
        .extracting(row -> Integer.valueOf(row.get("total")))
        .isEqualTo(sequences.stream().map(StoredFormatTest::sumSequences).toList());
    assertThat(waitForRows(sink, "windows", key, 1).getFirst())
        .containsEntry("recordCount", Integer.toString(READING_COUNT + 1))
        .containsEntry("total", Integer.toString(sumSequences(READING_COUNT) + 1))
        .containsEntry("partial", "false");
  }

  private static int sumSequences(int lastSequence) {
    return IntStream.rangeClosed(1, lastSequence).sum();
  }

  /** Returns the rows of {@code key} in arrival order, without repeated deliveries. */
  private static List<Map<String, String>> waitForRows(
      RecordingSink sink, String path, String key, int rowCount) {
    waitUntil(
        "%s has %d rows of key %s".formatted(path, rowCount, key),
        () -> listRows(sink, path, key).size() >= rowCount);
    return listRows(sink, path, key);
  }

  private static List<Map<String, String>> listRows(RecordingSink sink, String path, String key) {
    return sink.getRows(path).stream()
        .map(RecordingSink.Row::fields)
        .filter(fields -> fields.get("key").equals(key))
        .distinct()
        .toList();
  }

  private void assertIdentityIsAccepted(String server) throws IOException {
    String content = Files.readString(getIdentityFile(server));
    String clusterId = content.replaceAll("(?s).*clusterId=(\\w+).*", "$1");
    DataDirectory.open(cluster.getDataDirectory(server), clusterId, server, Duration.ZERO).close();
    assertThat(getIdentityFile(server))
        .content()
        .startsWith("formatVersion=2 clusterId=" + clusterId);
  }

  private void assertStartIsRefused(String server, String... messages) throws IOException {
    assertThatThrownBy(() -> LocalCluster.start(cluster.directory, 0, 0))
        .hasMessageContaining("Server " + server + " has exited")
        .hasMessageContainingAll(messages);
    LocalCluster.stop(cluster.directory);
  }

  private Path getIdentityFile(String server) throws IOException {
    return cluster.getDataDirectory(server).resolve("identity");
  }

  private Path findFile(String server, String namePattern) throws IOException {
    try (Stream<Path> files = Files.walk(cluster.getDataDirectory(server))) {
      return files
          .filter(file -> file.getFileName().toString().matches(namePattern))
          .findAny()
          .orElseThrow();
    }
  }
}
