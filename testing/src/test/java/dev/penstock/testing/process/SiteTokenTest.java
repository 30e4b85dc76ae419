package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.client.ClientOptions;
import dev.penstock.client.PenstockClient;
import dev.penstock.client.PenstockException;
import dev.penstock.client.Producer;
import dev.penstock.client.ProducerOptions;
import dev.penstock.client.cluster.ClusterFile;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Follows docs/site-tokens.md on a cluster under load. */
final class SiteTokenTest extends ClusterFixture {
  private static final int SITE_COUNT = 40_000;

  SiteTokenTest() {
    super(3, 3);
  }

  @Test
  void createsAndRevokesATokenForEachSiteWhileServersFail(@TempDir Path directory)
      throws Exception {
    CheckedPipeline load = startPipeline();
    String ingestor = createIngestor("string");
    Path file = directory.resolve("sites.csv");
    Files.write(
        file,
        Stream.concat(
                Stream.of("region,site", "south,S-0"),
                IntStream.range(0, SITE_COUNT).mapToObj(i -> "north,S-" + i))
            .toList());
    String selection = " --from " + file + " --bind-field site";
    String leader = cluster.getLeader();

    CompletableFuture<JsonNode> creation =
        CompletableFuture.supplyAsync(
            () -> runTokenCommand("create --role producer --expires 90d" + selection));
    load.waitForReceipts();
    cluster.killServer(leader);
    JsonNode tokens = creation.join().path("tokens");
    assertThat(tokens).hasSize(SITE_COUNT);
    assertThat(tokens.path(7).path("name").asString()).isEqualTo("S-7");
    assertThat(
            runTokenCommand("list")
                .path("tokens")
                .valueStream()
                .map(t -> t.path("bindValue").asString("")))
        .filteredOn(value -> value.startsWith("S-"))
        .hasSize(SITE_COUNT);

    // A server that is down during a revocation learns it, and keeps the other tokens.
    cluster.killServer("data-2");
    cluster.runConfirmed("token revoke S-7");
    cluster.startAll();
    for (ClusterFile.Server server : cluster.readFile().servers()) {
      for (int site : List.of(0, 7, SITE_COUNT - 1)) {
        String secret = tokens.path(site).path("secret").asString();
        assertThat(postRecord(server.name(), ingestor, secret, "\"S-" + site + "\"").statusCode())
            .as("site %d at %s", site, server.name())
            .isEqualTo(site == 7 ? 401 : 200);
      }
    }
    // The two sites have the same producer id and sequence, and each has one record.
    waitUntil("both records are delivered", () -> listSites(ingestor).size() >= 2);
    assertThat(listSites(ingestor)).containsExactly("S-0", "S-" + (SITE_COUNT - 1));

    cluster.runConfirmed("token revoke" + selection);
    String secret = tokens.path(0).path("secret").asString();
    waitUntil(
        "the token is refused",
        () -> postRecord("data-1", ingestor, secret, "\"S-0\"").statusCode() == 401);
  }

  @Test
  void renewsTokensWhileTheLeaderFails(@TempDir Path directory) throws Exception {
    CheckedPipeline load = startPipeline();
    String ingestor = createIngestor("string");
    Path file = Files.writeString(directory.resolve("sites.csv"), "site\nR-1\nR-2\n");
    String selection = " --from " + file + " --bind-field site";
    String earlier =
        runTokenCommand("create --role producer" + selection).at("/tokens/0/secret").asString();
    assertThat(postRecord("data-1", ingestor, earlier, "\"R-1\"").statusCode()).isEqualTo(200);

    String next =
        runTokenCommand("create --role producer --prefix q2- --expires 90d" + selection)
            .at("/tokens/0/secret")
            .asString();
    load.waitForReceipts();
    cluster.killServer(cluster.getLeader());
    cluster.runConfirmed("token revoke" + selection);
    cluster.startAll();
    for (ClusterFile.Server server : cluster.readFile().servers()) {
      waitUntil(
          server.name() + " refuses the earlier token",
          () -> postRecord(server.name(), ingestor, earlier, "\"R-1\"").statusCode() == 401);
      assertThat(postRecord(server.name(), ingestor, next, "\"R-1\"").statusCode()).isEqualTo(200);
    }

    // Each of those requests repeated the first, so only this one of another site is new.
    String other = createSecret("R-3 --role producer --bind-field site");
    assertThat(postRecord("data-1", ingestor, other, "\"R-3\"").statusCode()).isEqualTo(200);
    waitUntil("the last record is delivered", () -> listSites(ingestor).contains("R-3"));
    assertThat(listSites(ingestor)).containsExactly("R-1", "R-3");
  }

  @Test
  void benchSendsWithATokenForEachSiteWhileAServerIsKilled() throws IOException {
    TestCluster.runPenstock(
        "bench",
        "demo",
        "--cluster=" + cluster.directory,
        "--set=warmup=2s",
        "--set=duration=6s",
        "--set=drainTimeout=2m",
        "--set=graph={pipelines: 2, hubConsumers: 0}",
        "--set=load={rate: 1000, sites: 50, httpShare: 0.5, siteTokens: true}",
        "--set=changes.count=0",
        "--set=faults=[{at: 2s, action: kill, target: primary, duration: 1s}]");
    cluster.startAll();
    assertThat(cluster.getDocument("/v1/audit").findValuesAsString("action"))
        .anyMatch(action -> action.contains("50") && action.contains("bench-"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"string", "int"})
  void refusesAnotherSitesRecordsThroughEveryProtocol(String type) throws Exception {
    String ingestor = createIngestor(type);
    String secret = createSecret(type + " --role producer --bind-field site --bind-value 12");
    String quote = type.equals("string") ? "\"" : "";
    String own = quote + 12 + quote;
    String other = quote + 1 + quote;

    HttpResponse<String> refusal = postRecord("data-1", ingestor, secret, own, other);
    assertThat(refusal.statusCode()).isEqualTo(403);
    assertThat(refusal.body()).contains("site='12'", "record 2");
    assertThat(postRecord("control-1", ingestor, secret, "null").statusCode()).isEqualTo(403);
    assertThat(postRecord("data-2", ingestor, secret, own).statusCode()).isEqualTo(200);

    for (String path : List.of("/write?db=", "/api/v2/write?bucket=")) {
      for (String site : List.of(other, own)) {
        String line = "m,meter=a site=" + site + (quote.isEmpty() ? "i" : "") + "\n";
        HttpRequest.Builder write =
            cluster
                .createRequest("data-1", path + ingestor)
                .setHeader("Authorization", "Token " + secret)
                .POST(HttpRequest.BodyPublishers.ofString(line));
        HttpResponse<String> response = cluster.sendWithRetries(write);
        assertThat(response.statusCode())
            .as(response.body())
            .isEqualTo(site.equals(own) ? 204 : 403);
      }
    }

    try (PenstockClient client = new PenstockClient(ClientOptions.of(cluster.readFile()))) {
      Producer producer = client.openProducer(ingestor, ProducerOptions.DEFAULT, secret).join();
      assertThatThrownBy(
              () -> producer.send(Map.of("meter", "a", "site", quote.isEmpty() ? 1L : "1")).join())
          .cause()
          .isInstanceOfSatisfying(
              PenstockException.class,
              e -> assertThat(e.getCode()).isEqualTo(PenstockException.Code.UNAUTHORIZED));
      producer.send(Map.of("meter", "a", "site", quote.isEmpty() ? 12L : "12")).join();
    }
    // All records have one key, so a refused one would arrive before the last.
    waitUntil("the records are delivered", () -> listSites(ingestor).size() >= 4);
    assertThat(listSites(ingestor)).containsExactly("12", "12", "12", "12");

    String unrelated = createSecret(type + "-region --role producer --bind-field region");
    assertThat(postRecord("data-1", ingestor, unrelated, own).body()).contains("no such field");
  }

  @Test
  void refusesAnExpiredToken() throws Exception {
    String ingestor = createIngestor("string");
    String secret = createSecret("brief --role producer --expires 5s");
    waitUntil(
        "the token has expired",
        () -> postRecord("data-1", ingestor, secret, "null").body().contains("'brief' expired at"));
    try (PenstockClient client = new PenstockClient(ClientOptions.of(cluster.readFile()))) {
      assertThatThrownBy(
              () -> client.openProducer(ingestor, ProducerOptions.DEFAULT, secret).join())
          .hasMessageContaining("expired");
    }
  }

  @Test
  void createsNoTokenOfABatchThatHasAnInvalidOne() throws IOException {
    createSecret("taken --role viewer");
    Map<String, String> errorsByProperties =
        Map.of(
            "'role':'producer','values':['fresh','taken']", "already exists: name=taken",
            "'role':'producer','values':['fresh','fresh']", "already exists: name=fresh",
            "'role':'producer','values':['fresh','a b']", "name=a b",
            "'role':'producer','values':[]", "'values'",
            "'role':'admin','values':['fresh']", "expected producer",
            "'role':'producer','values':['fresh'],'expiresAt':'2020-01-01T00:00:00Z'",
                "in the future");
    try (ApiClient api = cluster.openApi()) {
      errorsByProperties.forEach((properties, error) -> {
        String body = ("{'bindField':'site'," + properties + "}").replace('\'', '"');
        assertThatThrownBy(() -> api.post("/v1/token-batches", JsonMapper.shared().readTree(body)))
            .hasMessageContaining(error);
      });
      assertThat(api.get("/v1/tokens").findValuesAsString("name")).doesNotContain("fresh");
    }
  }

  /** Returns the id of a new ingestor, which is also the path of its sink. */
  private String createIngestor(String siteType) {
    String pipeline = allocatePipelineName();
    createChange()
        .putNode(
            pipeline + ".in",
            "kind: ingestor, key: meter, partitions: 2, schema: {meter: string, site: '%s?'}"
                .formatted(siteType))
        .putNode(pipeline + ".out", formatEmitter("in", pipeline + ".in", "json"))
        .commit();
    return pipeline + ".in";
  }

  private List<String> listSites(String path) {
    return sink.getRows(path).stream()
        .map(RecordingSink.Row::fields)
        .distinct()
        .map(fields -> fields.get("site"))
        .toList();
  }

  private String createSecret(String words) {
    return runTokenCommand("create " + words).path("secret").asString();
  }

  private JsonNode runTokenCommand(String words) {
    String command = "token " + words + " --output json --cluster " + cluster.directory;
    return JsonMapper.shared().readTree(TestCluster.runPenstock(command.split(" ")));
  }

  /** Posts one record for each of {@code sites}, which are JSON values. */
  private HttpResponse<String> postRecord(
      String server, String ingestor, String secret, String... sites) throws IOException {
    String lines =
        Stream.of(sites)
            .map(site -> "{\"meter\":\"a\",\"site\":" + site + "}\n")
            .collect(Collectors.joining());
    return cluster.sendWithRetries(
        cluster
            .createIngestRequest(server, ingestor, 1, lines)
            .setHeader("Authorization", "Bearer " + secret));
  }
}
