package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.penstock.cli.local.LocalCluster;
import dev.penstock.client.cluster.ClusterFile;
import dev.penstock.server.config.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A local cluster of three data servers, reached through its one control server. */
final class ClusterApi implements AutoCloseable {
  private final Path directory;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ClusterFile cluster;

  ClusterApi(Path directory) throws IOException {
    this.directory = directory;
    cluster = LocalCluster.start(directory, 3, 1);
    writeSecret("client.crt", ExternalServer.CLIENT.getCertificatePEM());
    writeSecret("client.key", ExternalServer.CLIENT.getPrivateKeyPEM());
  }

  void writeSecret(String name, String value) throws IOException {
    Credentials.writeSecret(
        Files.createDirectories(directory.resolve("secrets")).resolve(name), value);
  }

  ClusterFile getClusterFile() {
    return cluster;
  }

  JsonNode get(String path) throws Exception {
    HttpResponse<String> response = send(createRequest(path));
    return JsonMapper.shared().readTree(response.body());
  }

  HttpResponse<String> post(String path) throws Exception {
    return send(createRequest(path).POST(HttpRequest.BodyPublishers.noBody()));
  }

  JsonNode replayDeadLetters(String nodeId) throws Exception {
    return postJson("/v1/nodes/" + nodeId + "/dead-letters/replay", "{}");
  }

  JsonNode postJson(String path, String body) throws Exception {
    return JsonMapper.shared()
        .readTree(send(createRequest(path).POST(HttpRequest.BodyPublishers.ofString(body))).body());
  }

  String getError(String nodeId) throws Exception {
    return get("/v1/nodes/" + nodeId).path("error").asString("");
  }

  String getPrimary(String nodeId) throws Exception {
    return get("/v1/nodes/" + nodeId).at("/instances/0/primary").asString("");
  }

  HttpResponse<String> postRecords(String ingestorId, long sequence, String body) throws Exception {
    return send(
        createRequest("/v1/ingestors/" + ingestorId + "/records")
            .header("Content-Type", "application/x-ndjson")
            .header("Penstock-Producer-Id", "test")
            .header("Penstock-Sequence", Long.toString(sequence))
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  HttpResponse<String> submitChange(Map<String, Object> definitionsByNodeId) throws Exception {
    return submitChange(List.of(), definitionsByNodeId);
  }

  private HttpResponse<String> submitChange(
      List<String> deletedIds, Map<String, Object> definitionsByNodeId) throws Exception {
    List<Object> operations = new ArrayList<>();
    deletedIds.forEach(node -> operations.add(Map.of("op", "delete", "node", node)));
    definitionsByNodeId.forEach((node, definition) ->
        operations.add(Map.of("op", "put", "node", node, "definition", definition)));
    String body =
        JsonMapper.shared()
            .writeValueAsString(
                Map.of("id", UUID.randomUUID().toString(), "operations", operations));
    HttpRequest.Builder request =
        createRequest("/v1/changes")
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body));
    return await()
        .pollDelay(Duration.ZERO)
        .atMost(ExternalServer.TIMEOUT)
        .until(
            () -> send(request),
            response -> response.statusCode() / 100 != 5 && response.statusCode() != 202);
  }

  /** Returns the revision of the change, once it is active. */
  long applyChange(Map<String, Object> definitionsByNodeId) throws Exception {
    return applyChange(List.of(), definitionsByNodeId);
  }

  long applyChange(List<String> deletedIds, Map<String, Object> definitionsByNodeId)
      throws Exception {
    HttpResponse<String> response = submitChange(deletedIds, definitionsByNodeId);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JsonMapper.shared().readTree(response.body()).path("revision").asLong();
  }

  void waitUntilRetired(long revision) {
    waitUntil(() ->
        assertThat(get("/v1/changes").findParents("revision"))
            .anyMatch(change ->
                change.path("revision").asLong() == revision
                    && change.path("state").asString("").equals("retired")));
  }

  void signalServer(String name, String signal) throws Exception {
    ProcessHandle process =
        LocalCluster.findProcess(directory, ClusterFile.read(directory).getServer(name))
            .orElseThrow();
    ExternalServer.sendSignal(signal, List.of(process));
  }

  void restartServer(String name) throws IOException {
    LocalCluster.restartServer(directory, name);
  }

  void waitUntilServersAreUp() {
    waitUntil(() ->
        assertThat(get("/v1/cluster").findValuesAsString("state"))
            .containsExactly("up", "up", "up", "up"));
  }

  String readLogs() throws IOException {
    StringBuilder text = new StringBuilder();
    try (Stream<Path> files = Files.list(directory.resolve("logs"))) {
      for (Path file : files.toList()) {
        text.append(Files.readString(file));
      }
    }
    return text.toString();
  }

  @Override
  public void close() throws IOException {
    client.shutdownNow();
    LocalCluster.stop(directory);
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create(cluster.getServer("control-1").url() + path))
        .header("Authorization", "Bearer " + cluster.token())
        .timeout(Duration.ofSeconds(30));
  }

  private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
