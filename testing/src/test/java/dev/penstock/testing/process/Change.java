package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** One request to {@code POST /v1/changes}. Definitions are YAML. */
final class Change {
  private final TestCluster cluster;
  private final String id = UUID.randomUUID().toString();
  private final ArrayNode operations = JsonMapper.shared().createArrayNode();
  private final ObjectNode request =
      JsonMapper.shared().createObjectNode().put("id", id).set("operations", operations);
  private final List<Consumer<Long>> revisionListeners = new ArrayList<>();

  Change(TestCluster cluster) {
    this.cluster = cluster;
  }

  Change putNode(String nodeId, String definition) {
    operations
        .addObject()
        .put("op", "put")
        .put("node", nodeId)
        .set("definition", YAMLMapper.shared().readTree("{" + definition + "}"));
    return this;
  }

  Change deleteNode(String nodeId) {
    operations.addObject().put("op", "delete").put("node", nodeId);
    return this;
  }

  Change setOption(String name, boolean value) {
    request.put(name, value);
    return this;
  }

  Change setGuard(String duration) {
    request.putObject("guard").put("duration", duration);
    return this;
  }

  void addRevisionListener(Consumer<Long> listener) {
    revisionListeners.add(listener);
  }

  int getOperationCount() {
    return operations.size();
  }

  /** Submits the change until it is active, and returns its document. */
  JsonNode commit() {
    List<JsonNode> documents = new ArrayList<>();
    waitUntil(
        "change " + id + " is active",
        () -> {
          try (ApiClient api = cluster.openApi()) {
            documents.add(api.post("/v1/changes", request));
          }
          return Set.of("active", "retired").contains(documents.getLast().path("state").asString());
        });
    revisionListeners.forEach(
        listener -> listener.accept(documents.getLast().path("revision").asLong()));
    return documents.getLast();
  }

  /** Returns the state, or {@code unknown} if the leader has not received the change. */
  String getState() throws IOException {
    try {
      return cluster.getDocument("/v1/changes/" + id).path("state").asString();
    } catch (ApiException e) {
      if (e.getStatus() != 404) {
        throw e;
      }
      return "unknown";
    }
  }

  void waitUntilRetired() {
    waitUntil("change " + id + " is retired", () -> getState().equals("retired"));
  }
}
