package dev.penstock.testing.process;

import static dev.penstock.testing.process.TestCluster.runPenstock;
import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.local.LocalCluster;
import dev.penstock.server.backup.ArchiveReader;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A backup under load and changes, restored into a cluster of another size, each with a kill. */
final class BackupTest {
  private static final int KEY_COUNT = 16;
  private static final int LARGE_KEY_COUNT = 200;
  private static final int STALLED_ROUND_COUNT = 15;
  private static final int PRICE = 3;
  private static final long START_SECONDS = 1_600_000_000;
  private static final String TABLE = "name,price\nflat," + PRICE + "\n";

  private final AtomicLong sentSequence = new AtomicLong();
  private final AtomicBoolean isStopping = new AtomicBoolean();
  private int largeRoundCount;

  @Test
  void aRestoredClusterContinuesExactly(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    Path backups = Files.createDirectory(directory.resolve("backups"));
    try (RecordingSink sink = new RecordingSink();
        TestCluster original = TestCluster.start(directory.resolve("original"), 4, 1);
        TestCluster restored = TestCluster.start(directory.resolve("restored"), 3, 1);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      String table =
          runOn(
                  original,
                  "table",
                  "upload",
                  Files.writeString(directory.resolve("prices.csv"), TABLE))
              .strip();
      String viewerSecret = createViewer(original);
      createGraph(original, sink, table);
      createLargeBacklog(original, sink);
      sink.setMode("stalled", RecordingSink.Mode.FORBID);

      List<Future<?>> load =
          List.of(
              threads.submit(() -> sendReadings(original)),
              threads.submit(() -> editGraph(original, sink)));
      try {
        waitUntil("records flow", () -> sentSequence.get() > 30);
        killDuringBackup(original);
        runOn(original, "backup", backups, "--max-pause", "5s");
        long backupSequence = sentSequence.get();
        waitUntil("records flow after the backup", () -> sentSequence.get() > backupSequence + 10);
      } finally {
        isStopping.set(true);
      }
      for (Future<?> task : load) {
        task.get();
      }
      long lastSequence = sentSequence.get();
      waitUntil(
          "the original has delivered",
          () -> sink.countDistinctIds("totals") == lastSequence * KEY_COUNT);
      Path archive;
      try (Stream<Path> files = Files.list(backups)) {
        archive = files.collect(MoreCollectors.onlyElement());
      }
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(archive)))
          .isEqualTo("rw-------");
      JsonNode firstRevision = original.getDocument("/v1/graph?revision=1");
      LocalCluster.stop(original.directory);
      int originalRowCount = sink.getRows("totals").size();
      sink.acceptAll();

      TestCluster.runPenstock(
          "token",
          "create",
          "responder",
          "--role",
          "viewer",
          "--cluster",
          restored.directory.toString());
      assertRefusesDamagedArchive(restored, archive);
      killDuringRestore(restored, archive);
      String output = runOn(restored, "restore", backups, "--yes", "--output", "json");
      // Lines of progress precede the document.
      JsonNode result =
          JsonMapper.shared().readTree(output.substring(output.lastIndexOf("\n{") + 1));
      assertThat(runOn(restored, "restore", backups, "--dry-run", "--output", "json").strip())
          .isEqualTo(output.substring(output.lastIndexOf("\n{") + 1).strip());
      assertThat(output).containsIgnoringWhitespaces("\"tokens\": [\"viewer\"]");
      assertThat(runOn(restored, "restore", backups, "--dry-run"))
          .contains("revoke those again: viewer");
      assertThat(restored.getDocument("/v1/audit").toString()).contains("responder", "viewer");
      restored.killServer("data-3");
      assertThat(postArchive(restored, Files.readAllBytes(archive)).body())
          .contains("needs a new cluster");

      // The source repeats everything, and the restored receipts keep out what the backup has.
      for (long sequence = 1; sequence <= lastSequence; sequence++) {
        assertThat(postReadings(restored, sequence).statusCode()).isIn(200, 409);
      }
      assertThat(postReadings(restored, lastSequence + 1).statusCode()).isEqualTo(200);
      for (String emitter : List.of("totals", "stalled", "windows", "sorted")) {
        waitUntil(
            emitter + " has no backlog", () -> restored.isBacklogEmpty("p." + emitter + "-out"));
      }
      waitUntil("the window has closed", () -> closeWindows(restored, sink, lastSequence + 2));

      long backupSequence = result.at("/ingestors/0/records").asLong() / (KEY_COUNT + 2);
      assertThat(backupSequence).isBetween(30L, lastSequence - 10);
      assertLargeStateContinues(restored, sink);
      assertExactOutputs(sink, lastSequence + 1);
      assertNextIds(sink.getRows("totals").subList(0, originalRowCount), result, backupSequence);
      assertNewIds(sink.getRows("totals"), originalRowCount, backupSequence);
      assertThat(restored.getDocument("/v1/graph?revision=1")).isEqualTo(firstRevision);
      assertThat(
              restored
                  .getDocument("/v1/dead-letters?node=p.totals")
                  .at("/records/0/data/sequence")
                  .asLong())
          .isEqualTo(1);
      HttpRequest.Builder asViewer =
          restored
              .createRequest("data-1", "/v1/graph")
              .setHeader("Authorization", "Bearer " + viewerSecret);
      assertThat(restored.sendRequest(asViewer).statusCode()).isEqualTo(200);
    }
  }

  /** Kills the server of a backup that has cut the logs, which must release them without it. */
  private static void killDuringBackup(TestCluster cluster) throws Exception {
    // The archive exceeds the socket's buffers, so the backup waits for this reader.
    try (Socket socket = startRequest(cluster, "data-4", "/v1/backup?maxPause=5s", 0)) {
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
      cluster.killServer("data-4");
    }
  }

  /** Sends the head of a POST request. */
  private static Socket startRequest(TestCluster cluster, String server, String path, int bodyBytes)
      throws IOException {
    URI url = URI.create(cluster.readFile().getServer(server).url());
    Socket socket = new Socket(url.getHost(), url.getPort());
    String head =
        "POST %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(path, url.getHost(), cluster.readFile().token(), bodyBytes);
    socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
    return socket;
  }

  /**
   * Rewrites a large state behind a keyed relay many times. Only the first outputs stay in a
   * backlog, so the junction's log releases a range after them.
   */
  private void createLargeBacklog(TestCluster cluster, RecordingSink sink) throws IOException {
    sink.setMode("large", RecordingSink.Mode.FORBID);
    new Change(cluster)
        .putNode(
            "q.in",
            "kind: ingestor, key: meter, partitions: 3, schema: {meter: string, key: string, padding: string}")
        .putNode("q.feeders", "kind: relay, inputs: [in], key: key, partitions: 2")
        .putNode(
            "q.count",
            "kind: junction, inputs: [feeders], steps: [{state: {count: {initial: 0, update: state.count + 1}, last: {initial: '', update: padding}}}, {set: {count: state.count}}]")
        .putNode("q.out", formatEmitter("count", sink, "large"))
        .commit();
    while (largeRoundCount < STALLED_ROUND_COUNT) {
      postLargeRound(cluster);
    }
    new Change(cluster).putNode("q.out", formatEmitter("count", sink, "large-later")).commit();
    HttpRequest backup =
        cluster
            .createRequest("data-1", "/v1/backup?maxPause=5s")
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    waitUntil(
        "a log has a released range",
        () -> {
          postLargeRound(cluster);
          var response = cluster.http.send(backup, HttpResponse.BodyHandlers.ofInputStream());
          try (InputStream body = response.body()) {
            return response.statusCode() == 200
                && new ArchiveReader(body)
                    .getManifest().logs().stream().anyMatch(log -> !log.releasedRanges().isEmpty());
          }
        });
  }

  private void postLargeRound(TestCluster cluster) throws IOException {
    int round = ++largeRoundCount;
    SplittableRandom random = new SplittableRandom(round);
    byte[] padding = new byte[3 << 10];
    StringBuilder lines = new StringBuilder();
    for (int key = 0; key < LARGE_KEY_COUNT; key++) {
      random.nextBytes(padding);
      lines.append(
          "{\"meter\":\"m%d\",\"key\":\"k%d\",\"padding\":\"%s\"}\n"
              .formatted(key % 7, key, Base64.getEncoder().encodeToString(padding)));
    }
    assertThat(
            cluster
                .sendWithRetries(
                    cluster.createIngestRequest("data-1", "q.in", round, lines.toString()))
                .statusCode())
        .isEqualTo(200);
  }

  /** Each key's counts must run from 1 to one more than the backup has. */
  private void assertLargeStateContinues(TestCluster cluster, RecordingSink sink)
      throws IOException {
    postLargeRound(cluster);
    int recordCount = largeRoundCount * LARGE_KEY_COUNT;
    LongSupplier idCount =
        () -> sink.countDistinctIds("large") + sink.countDistinctIds("large-later");
    waitUntil("the large backlog is delivered", () -> idCount.getAsLong() >= recordCount);
    assertThat(idCount.getAsLong()).isEqualTo(recordCount);
    List<RecordingSink.Row> rows =
        Stream.of("large", "large-later").flatMap(path -> sink.getRows(path).stream()).toList();
    assertThat(rows).allMatch(row -> getNumber(row, "count") <= largeRoundCount);
    assertThat(
            rows.stream()
                .map(row -> row.fields().get("key") + "/" + getNumber(row, "count"))
                .distinct())
        .hasSize(recordCount);
  }

  /** Kills the server of a restore that has imported all but the end of the archive. */
  private static void killDuringRestore(TestCluster cluster, Path archive) throws Exception {
    byte[] bytes = Files.readAllBytes(archive);
    try (Socket socket = startRequest(cluster, "data-1", "/v1/restore", bytes.length)) {
      socket.getOutputStream().write(bytes, 0, bytes.length - 1);
      HttpRequest.Builder dryRun =
          cluster
              .createRequest("data-2", "/v1/changes?dryRun=true")
              .POST(
                  HttpRequest.BodyPublishers.ofString(
                      "{\"operations\":[{\"op\":\"delete\",\"node\":\"p.in\"}]}"));
      waitUntil(
          "changes are refused",
          () -> cluster.sendRequest(dryRun).body().contains("A restore is running"));
      cluster.killServer("data-1");
    }
    assertThat(cluster.getDocument("/v1/graph").path("revision").asLong()).isZero();
    cluster.startAll();
  }

  private static void createGraph(TestCluster cluster, RecordingSink sink, String table) {
    Change change =
        new Change(cluster)
            .putNode(
                "p.in",
                "kind: ingestor, key: key, partitions: 4, schema: {key: string, sequence: int, time: timestamp, plan: string}")
            .putNode(
                "p.totals",
                """
                kind: junction, inputs: [in], steps: [
                  {lookup: {table: '%s', key: plan, keyColumn: name, fields: {price: int}, onMissing: fail}},
                  {deduplicate: {fields: [key, sequence], within: 1h}},
                  {state: {total: {initial: 0, update: state.total + sequence * price}}},
                  {set: {total: state.total}}]
                """
                    .formatted(table))
            .putNode(
                "p.windows",
                "kind: junction, inputs: [totals], steps: [{window: {time: time, size: 1d, aggregates: {sum: {sum: sequence}}}}]")
            .putNode(
                "p.sorted",
                "kind: junction, inputs: [totals], steps: [{sort: {time: time, lateness: 1h}}]")
            .putNode("p.stalled-out", formatEmitter("totals", sink, "stalled"));
    for (String name : List.of("totals", "windows", "sorted")) {
      change.putNode("p." + name + "-out", formatEmitter(name, sink, name));
    }
    change.commit();
  }

  private static String formatEmitter(String input, RecordingSink sink, String path) {
    return "kind: emitter, inputs: [%s], format: json, sink: {type: http, url: '%s'}"
        .formatted(input, sink.getUrl(path));
  }

  private static String createViewer(TestCluster cluster) throws IOException {
    try (ApiClient api = cluster.openApi()) {
      return api.post(
              "/v1/tokens",
              JsonMapper.shared().createObjectNode().put("name", "viewer").put("role", "viewer"))
          .path("secret")
          .asString();
    }
  }

  private Void sendReadings(TestCluster cluster) throws IOException {
    while (!isStopping.get()) {
      assertThat(postReadings(cluster, sentSequence.get() + 1).statusCode()).isEqualTo(200);
      sentSequence.incrementAndGet();
    }
    return null;
  }

  private void editGraph(TestCluster cluster, RecordingSink sink) {
    for (int editCount = 0; !isStopping.get(); editCount++) {
      new Change(cluster)
          .putNode("p.other-out", formatEmitter("totals", sink, "other" + editCount % 2))
          .commit();
    }
  }

  /** Each request also has a duplicate of the first reading, and a reading whose lookup fails. */
  private static HttpResponse<String> postReadings(TestCluster cluster, long sequence)
      throws IOException {
    String lines =
        formatReadings(sequence, sequence)
            + formatReading(0, 1, 1, "flat")
            + formatReading(1, sequence, sequence, "none");
    return cluster.sendWithRetries(cluster.createIngestRequest("data-1", "p.in", sequence, lines));
  }

  /** Sends readings of a later day, and returns whether all earlier ones have left the buffers. */
  private static boolean closeWindows(TestCluster cluster, RecordingSink sink, long sequence)
      throws IOException {
    cluster.sendWithRetries(
        cluster.createIngestRequest("data-1", "p.in", sequence, formatReadings(0, 200_000)));
    return sink.countDistinctIds("windows") >= KEY_COUNT
        && sink.countDistinctIds("sorted") >= (sequence - 1) * KEY_COUNT
        && sink.countDistinctIds("stalled") >= sequence * KEY_COUNT;
  }

  private static String formatReadings(long sequence, long seconds) {
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(key -> formatReading(key, sequence, seconds, "flat"))
        .collect(Collectors.joining());
  }

  private static String formatReading(int key, long sequence, long seconds, String plan) {
    return "{\"key\":\"k%d\",\"sequence\":%d,\"time\":\"%s\",\"plan\":\"%s\"}\n"
        .formatted(key, sequence, Instant.ofEpochSecond(START_SECONDS + seconds), plan);
  }

  private static void assertRefusesDamagedArchive(TestCluster cluster, Path archive)
      throws IOException {
    byte[] bytes = Files.readAllBytes(archive);
    HttpResponse<String> truncated = postArchive(cluster, Arrays.copyOf(bytes, bytes.length - 1));
    assertThat(truncated.statusCode()).isEqualTo(400);
    assertThat(truncated.body()).contains("truncated");
    bytes[bytes.length - 1] ^= 1;
    assertThat(postArchive(cluster, bytes).body()).contains("checksum does not match");
    assertThat(cluster.getDocument("/v1/graph").path("revision").asLong()).isZero();
  }

  private static HttpResponse<String> postArchive(TestCluster cluster, byte[] bytes)
      throws IOException {
    return cluster.sendWithRetries(
        cluster
            .createRequest("data-2", "/v1/restore")
            .POST(HttpRequest.BodyPublishers.ofByteArray(bytes)));
  }

  private static void assertExactOutputs(RecordingSink sink, long lastSequence) {
    for (String path : List.of("totals", "stalled", "sorted")) {
      List<RecordingSink.Row> rows =
          sink.getRows(path).stream().filter(row -> getNumber(row, "sequence") > 0).toList();
      assertThat(rows)
          .as(path)
          .allMatch(row -> getNumber(row, "total") == PRICE * sumUpTo(getNumber(row, "sequence")));
      assertThat(
              rows.stream()
                  .map(row -> row.fields().get("key") + "/" + row.fields().get("sequence"))
                  .distinct())
          .as(path)
          .hasSize((int) lastSequence * KEY_COUNT);
    }
    assertThat(sink.countDistinctIds("stalled")).isEqualTo((lastSequence + 1) * KEY_COUNT);
    assertThat(sink.getRows("windows"))
        .allSatisfy(row ->
            assertThat(row.fields())
                .containsEntry("partial", "false")
                .containsEntry("recordCount", Long.toString(lastSequence))
                .containsEntry("sum", Long.toString(sumUpTo(lastSequence))));
  }

  /**
   * The restored cluster repeats an id exactly if it redelivers a record of the backup. One request
   * can lie across the cut.
   */
  private static void assertNewIds(
      List<RecordingSink.Row> rows, int originalRowCount, long backupSequence) {
    Set<String> originalIds =
        rows.stream()
            .limit(originalRowCount)
            .map(row -> row.fields().get("_id"))
            .collect(Collectors.toSet());
    assertThat(rows.subList(originalRowCount, rows.size()))
        .filteredOn(row -> getNumber(row, "sequence") > 0)
        .filteredOn(row -> getNumber(row, "sequence") != backupSequence + 1)
        .isNotEmpty()
        .allMatch(row ->
            originalIds.contains(row.fields().get("_id"))
                == (getNumber(row, "sequence") <= backupSequence));
  }

  /** A source can tell from a receipt whether the backup has its record. */
  private static void assertNextIds(
      List<RecordingSink.Row> originalRows, JsonNode result, long backupSequence) {
    Map<String, Long> nextNumbers =
        result
            .at("/ingestors/0/nextIds")
            .valueStream()
            .map(id -> id.asString().split("-", 2))
            .collect(Collectors.toMap(id -> id[0], id -> Long.parseLong(id[1])));
    assertThat(originalRows)
        .filteredOn(row -> getNumber(row, "sequence") != backupSequence + 1)
        .allMatch(row -> {
          String[] id = row.fields().get("_id").split("-", 2);
          return (Long.parseLong(id[1]) < nextNumbers.get(id[0]))
              == (getNumber(row, "sequence") <= backupSequence);
        });
  }

  private static long getNumber(RecordingSink.Row row, String field) {
    return Long.parseLong(row.fields().get(field));
  }

  private static long sumUpTo(long sequence) {
    return sequence * (sequence + 1) / 2;
  }

  static String runOn(TestCluster cluster, Object... words) {
    return runPenstock(
        Stream.concat(Arrays.stream(words), Stream.of("--cluster", cluster.directory))
            .map(Object::toString)
            .toArray(String[]::new));
  }
}
