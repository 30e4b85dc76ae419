package dev.penstock.testing.process;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.process.BackupTest.runOn;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** {@code send} and HTTP producers repeat their records, and each is stored once. */
final class ResendTest extends ClusterFixture {
  private static final String INGESTOR = "kind: ingestor, key: site, schema: {site: string}";

  ResendTest() {
    super(1, 1);
  }

  @Test
  void storesNothingOfAFileWithARowOfAnotherSite(@TempDir Path directory) throws IOException {
    createChange().putNode("bound.in", INGESTOR).commit();
    String token =
        runOn(
            cluster,
            (Object[])
                "token create S-17 --role producer --bind-field site --output json".split(" "));
    ObjectNode siteFile =
        JsonMapper.shared().readTree(cluster.directory.resolve("cluster.json")).asObject();
    siteFile.set("token", JsonMapper.shared().readTree(token).path("secret"));
    Path sitePath = Files.writeString(directory.resolve("site.json"), siteFile.toString());
    String validRows = "site\n" + "S-17\n".repeat(500_000);
    Path file = Files.writeString(directory.resolve("readings.csv"), validRows + "S-71\n");
    String[] command = {
      "send", "bound.in", file.toString(), "--state-dir=" + directory, "--cluster=" + sitePath
    };
    assertThatThrownBy(() -> TestCluster.runPenstock(command))
        .hasMessageContainingAll("site='S-17'", "record 500001", "Nothing was sent");

    Files.writeString(file, validRows + "S-17\n");

    assertThat(TestCluster.runPenstock(command)).contains("Sent 500001 records");
  }

  @Test
  void continuesAFileAfterARenameOfItsIngestor(@TempDir Path directory) throws IOException {
    createChange().putNode("renamed.first", INGESTOR).commit();
    Path file = Files.writeString(directory.resolve("readings.csv"), "site\n" + "S\n".repeat(100));
    assertThat(runOn(cluster, "send", "renamed.first", file, "--state-dir", directory))
        .contains("Sent 100 records");
    createChange()
        .deleteNode("renamed.first")
        .putNode("renamed.second", INGESTOR + ", renamedFrom: first")
        .commit();
    Files.writeString(file, "site\n" + "S\n".repeat(101));

    String output = runOn(cluster, "send", "renamed.second", file, "--state-dir", directory);

    assertThat(output).contains("Sent 1 records", "Skipped 100");
    createChange()
        .deleteNode("renamed.second")
        .putNode("renamed.first", INGESTOR + ", renamedFrom: second")
        .commit();
    createChange().putNode("renamed.second", INGESTOR).commit();
    Files.writeString(file, "site\n" + "S\n".repeat(103));
    for (String ingestorId : List.of("renamed.second", "renamed.first")) {
      assertThat(runOn(cluster, "send", ingestorId, file, "--state-dir", directory))
          .contains("Sent 2 records", "Skipped 101");
    }
  }

  @Test
  void sendsAFileToAnIngestorThatIsRenamedToTheIdOfADeletedOne(@TempDir Path directory)
      throws IOException {
    createChange().putNode("reused.meters", INGESTOR).putNode("reused.trial", INGESTOR).commit();
    Path file = Files.writeString(directory.resolve("readings.csv"), "site\n" + "S\n".repeat(100));
    runOn(cluster, "send", "reused.meters", file, "--state-dir", directory);
    createChange().deleteNode("reused.meters").commit();
    createChange()
        .deleteNode("reused.trial")
        .putNode("reused.meters", INGESTOR + ", renamedFrom: trial")
        .commit();

    assertThat(runOn(cluster, "send", "reused.meters", file, "--state-dir", directory))
        .contains("Sent 100 records");
  }

  @Test
  void storesTheRequestsThatARetryOvertakesAfterARestore(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    createChange().putNode("restored.in", INGESTOR + ", partitions: 3").commit();
    for (long sequence = 1; sequence <= 50; sequence++) {
      assertThat(postRecords(cluster, "restored.in", sequence).statusCode()).isEqualTo(200);
    }
    Path archive = directory.resolve("cluster.backup");
    runOn(cluster, "backup", archive, "--max-pause", "5s");
    try (TestCluster restored = TestCluster.start(directory.resolve("restored"), 1, 1)) {
      restored.runConfirmed("restore " + archive);
      Map<Long, String> receiptsBySequence = new HashMap<>();
      // The producer continues, and then skips more ranges than a partition keeps.
      for (long sequence : List.of(60L, 61L, 100L, 102L, 104L, 106L, 108L, 110L, 55L)) {
        receiptsBySequence.put(sequence, requireAccepted(restored, "restored.in", sequence));
      }
      List<String> nextIdLines = new ArrayList<>();
      JsonNode summary =
          JsonMapper.shared()
              .readTree(
                  runOn(restored, "restore", archive, "--dry-run", "--output=json")
                      .replaceFirst("^[^{]*", ""));
      for (JsonNode ingestor : summary.path("ingestors")) {
        if (ingestor.path("id").asString().equals("restored.in")) {
          ingestor.path("nextIds").forEach(id -> nextIdLines.add("nextId=" + id.asString() + "\n"));
        }
      }
      assertThat(nextIdLines).hasSize(3);
      assertThat(restored.readLog("data-1")).contains(nextIdLines);
      new Change(restored).putNode("restored.in", INGESTOR + ", partitions: 2").commit();

      assertThat(postRecords(restored, "restored.in", 1).statusCode()).isEqualTo(409);
      for (long sequence = 51; sequence <= 100; sequence++) {
        String receipts = requireAccepted(restored, "restored.in", sequence);
        assertThat(receiptsBySequence.computeIfAbsent(sequence, _ -> receipts)).isEqualTo(receipts);
        assertThat(requireAccepted(restored, "restored.in", sequence)).isEqualTo(receipts);
      }
      assertThat(receiptsBySequence.values()).doesNotHaveDuplicates();
      assertThat(postRecords(restored, "restored.in", 62).statusCode()).isEqualTo(409);
      // The range of 101 is kept, and that of 109 was dropped. 409 would mean that it is stored.
      requireAccepted(restored, "restored.in", 101);
      assertThat(postRecords(restored, "restored.in", 109).statusCode()).isEqualTo(410);

      // The backup has neither this ingestor nor its producer.
      new Change(restored).putNode("restored.later", INGESTOR).commit();
      requireAccepted(restored, "restored.later", 3);
      String receipts = requireAccepted(restored, "restored.later", 0);
      new Change(restored)
          .deleteNode("restored.later")
          .putNode("restored.renamed", INGESTOR + ", renamedFrom: later")
          .commit();
      assertThat(requireAccepted(restored, "restored.renamed", 0)).isEqualTo(receipts);
      assertThat(requireAccepted(restored, "restored.renamed", 1)).isNotEqualTo(receipts);
    }
  }

  /** The producer skips sequences with each request, as if they were times. */
  @Test
  void refusesAStoredRequestAsADuplicateAfterASecondRestore(@TempDir Path directory)
      throws IOException {
    createChange().putNode("again.in", INGESTOR + ", partitions: 1").commit();
    Path firstArchive = directory.resolve("first.backup");
    Path secondArchive = directory.resolve("second.backup");
    runOn(cluster, "backup", firstArchive, "--max-pause", "5s");
    try (TestCluster restored = TestCluster.start(directory.resolve("first"), 1, 1)) {
      restored.runConfirmed("restore " + firstArchive);
      for (long sequence = 10; sequence <= 600; sequence += 10) {
        requireAccepted(restored, "again.in", sequence);
      }
      runOn(restored, "backup", secondArchive, "--max-pause", "5s");
    }
    try (TestCluster restored = TestCluster.start(directory.resolve("second"), 1, 1)) {
      restored.runConfirmed("restore " + secondArchive);

      assertThat(postRecords(restored, "again.in", 100).statusCode()).isEqualTo(409);
    }
  }

  @Test
  void deliversNoSecondCopyOfARequestAfterTheCut(@TempDir Path directory) throws IOException {
    createChange()
        .putNode("twice.in", INGESTOR)
        .putNode("twice.out", formatEmitter("in", "twice", "json"))
        .commit();
    Path archive = directory.resolve("cluster.backup");
    runOn(cluster, "backup", archive, "--max-pause", "5s");
    requireAccepted(cluster, "twice.in", 0);
    await().until(() -> sink.countDistinctIds("twice") == 8);
    try (TestCluster restored = TestCluster.start(directory.resolve("restored"), 1, 1)) {
      restored.runConfirmed("restore " + archive);

      String receipts = requireAccepted(restored, "twice.in", 0);

      List<String> ids = JsonMapper.shared().readTree(receipts).findValuesAsString("id");
      await()
          .untilAsserted(() ->
              assertThat(sink.getRows("twice").stream().map(row -> row.fields().get("_id")))
                  .containsAll(ids));
      expectFailure("J20", () -> assertThat(sink.countDistinctIds("twice")).isEqualTo(8));
    }
  }

  private static String requireAccepted(TestCluster target, String ingestorId, long sequence)
      throws IOException {
    HttpResponse<String> response = postRecords(target, ingestorId, sequence);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    assertThat(response.body()).contains("\"id\"");
    return response.body();
  }

  private static HttpResponse<String> postRecords(
      TestCluster target, String ingestorId, long sequence) throws IOException {
    String body =
        IntStream.range(0, 8).mapToObj("{\"site\":\"S%d\"}\n"::formatted).collect(joining());
    return target.sendWithRetries(target.createIngestRequest("data-1", ingestorId, sequence, body));
  }
}
