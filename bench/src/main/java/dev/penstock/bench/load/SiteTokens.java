package dev.penstock.bench.load;

import dev.penstock.bench.reference.Readings;
import dev.penstock.bench.workload.LoadPlan;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The tokens with which the sites of one source process send. Closing revokes those it created. */
final class SiteTokens implements AutoCloseable {
  private final ClusterAccess cluster;
  private final String clusterToken;
  private final String prefix = "bench-" + UUID.randomUUID() + "-";
  private final Map<String, String> secretsByName = new HashMap<>();

  /** Creates one token for each of {@code sites}. Any other site uses the cluster file's. */
  SiteTokens(ClusterAccess cluster, List<LoadPlan.Site> sites) throws IOException {
    this.cluster = cluster;
    clusterToken = cluster.readClusterFile().token();
    if (!sites.isEmpty()) {
      ObjectNode body =
          createBody()
              .put("role", "producer")
              .put("prefix", prefix)
              .put("bindField", Readings.SITE_FIELD);
      ArrayNode values = body.putArray("values");
      sites.forEach(site -> values.add(Integer.toString(site.index())));
      for (JsonNode token : postCommand("/v1/token-batches", body).path("tokens")) {
        secretsByName.put(token.path("name").asString(), token.path("secret").asString());
      }
    }
  }

  String getSecret(LoadPlan.Site site) {
    return secretsByName.getOrDefault(prefix + site.index(), clusterToken);
  }

  @Override
  public void close() throws IOException {
    revokeTokens();
  }

  void revokeTokens() throws IOException {
    if (!secretsByName.isEmpty()) {
      ObjectNode body = createBody();
      secretsByName.keySet().forEach(body.putArray("names")::add);
      postCommand("/v1/token-revocations", body);
      secretsByName.clear();
    }
  }

  private static ObjectNode createBody() {
    return JsonMapper.shared().createObjectNode().put("id", UUID.randomUUID().toString());
  }

  private JsonNode postCommand(String path, ObjectNode body) throws IOException {
    ClusterAccess.Response response =
        cluster.sendRequest(
            0,
            "POST",
            path,
            Map.of("Content-Type", "application/json"),
            JsonMapper.shared().writeValueAsBytes(body));
    if (response.status() != 200) {
      throw new IOException(
          "POST %s failed: status=%d, body=%s".formatted(path, response.status(), response.body()));
    }
    return response.body();
  }
}
