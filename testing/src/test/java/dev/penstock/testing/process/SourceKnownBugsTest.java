package dev.penstock.testing.process;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.process.BackupTest.runOn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Open bugs of {@code send} and of HTTP producers. */
final class SourceKnownBugsTest extends ClusterFixture {
  private static final String INGESTOR = "kind: ingestor, key: site, schema: {site: string}";

  SourceKnownBugsTest() {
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
    assertThatThrownBy(() -> TestCluster.runPenstock(command)).hasMessageContaining("site='S-17'");

    Files.writeString(file, validRows + "S-17\n");

    expectFailure(
        "ingress-14", () -> assertThat(TestCluster.runPenstock(command)).doesNotContain("Skipped"));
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

    expectFailure("io5-4", () -> assertThat(output).contains("Sent 1 records", "Skipped 100"));
  }

  @Test
  void distinguishesARequestThatTheBackupLacksFromAStoredOne(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    createChange().putNode("restored.in", INGESTOR).commit();
    for (long sequence = 1; sequence <= 50; sequence++) {
      assertThat(postRecord(cluster, sequence).statusCode()).isEqualTo(200);
    }
    Path archive = directory.resolve("cluster.backup");
    runOn(cluster, "backup", archive, "--max-pause", "5s");
    try (TestCluster restored = TestCluster.start(directory.resolve("restored"), 1, 1)) {
      restored.runConfirmed("restore " + archive);
      assertThat(postRecord(restored, 52).statusCode()).isEqualTo(200);

      HttpResponse<String> stored = postRecord(restored, 1);
      HttpResponse<String> missing = postRecord(restored, 51);

      assertThat(stored.statusCode()).isEqualTo(409);
      expectFailure(
          "ops5-5",
          () ->
              assertThat(missing.body().replaceAll("\\d+", "N"))
                  .isNotEqualTo(stored.body().replaceAll("\\d+", "N")));
    }
  }

  private static HttpResponse<String> postRecord(TestCluster target, long sequence)
      throws IOException {
    return target.sendWithRetries(
        target.createIngestRequest("data-1", "restored.in", sequence, "{\"site\":\"S\"}\n"));
  }
}
