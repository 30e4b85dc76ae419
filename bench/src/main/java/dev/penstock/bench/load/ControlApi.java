package dev.penstock.bench.load;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;

/**
 * The operator's calls. A request without an answer is also sent to the next server, so that a
 * paused server does not add the client's timeout to a measurement. Thread-safe.
 */
final class ControlApi {
  private static final long HEDGE_DELAY_MILLIS = 1500;
  private static final int MAX_ATTEMPT_COUNT = 40;

  private final ClusterAccess cluster;
  private final AtomicInteger serverHint = new AtomicInteger();

  ControlApi(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  /** Returns the body of a 200 response. */
  JsonNode getDocument(String path) throws IOException {
    ClusterAccess.Response response = sendRequest("GET", path, new byte[0]);
    if (response.status() != 200) {
      throw new IOException(
          "GET %s failed: status=%d, body=%s".formatted(path, response.status(), response.body()));
    }
    return response.body();
  }

  ClusterAccess.Response sendRequest(String method, String path, byte[] body) throws IOException {
    BlockingQueue<ClusterAccess.Response> responses = new LinkedBlockingQueue<>(MAX_ATTEMPT_COUNT);
    List<String> errors = Collections.synchronizedList(new ArrayList<>());
    List<Thread> attempts = new ArrayList<>();
    try {
      while (attempts.size() < MAX_ATTEMPT_COUNT) {
        int hint = attempts.isEmpty() ? serverHint.get() : serverHint.incrementAndGet();
        attempts.add(
            Thread.startVirtualThread(() -> {
              try {
                responses.add(
                    cluster.sendRequest(
                        hint, method, path, Map.of("Content-Type", "application/json"), body));
              } catch (IOException e) {
                errors.add(e.toString());
              }
            }));
        ClusterAccess.Response response = responses.poll(HEDGE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        if (response != null) {
          return response;
        }
      }
      throw new IOException(
          "%s %s got no answer: errors=%s"
              .formatted(method, path, errors.stream().limit(1).toList()));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted during " + method + " " + path);
    } finally {
      attempts.forEach(Thread::interrupt);
    }
  }

  /** Returns the name of the stored table. */
  String uploadTable(String text) throws IOException {
    ClusterAccess.Response response =
        cluster.sendRequest(
            0,
            "PUT",
            "/v1/tables",
            Map.of("Content-Type", "text/csv"),
            text.getBytes(StandardCharsets.UTF_8));
    if (response.status() != 200) {
      throw new IOException(
          "Cannot upload a table: status=%d, body=%s"
              .formatted(response.status(), response.body()));
    }
    return response.body().path("table").asString();
  }

  /** Returns the definitions of the current graph by node id. */
  Map<String, JsonNode> readGraph() throws IOException {
    Map<String, JsonNode> definitions = new TreeMap<>();
    for (Map.Entry<String, JsonNode> pipeline :
        getDocument("/v1/graph").path("pipelines").properties()) {
      pipeline
          .getValue()
          .path("nodes")
          .forEachEntry((name, node) -> definitions.put(pipeline.getKey() + "." + name, node));
    }
    return definitions;
  }

  /** Returns the state of each server that is down, recovering or slow. */
  Map<String, String> readFaultedStates() throws IOException {
    Map<String, String> states = new TreeMap<>();
    for (JsonNode server : getDocument("/v1/cluster").path("servers")) {
      String state = server.path("state").asString("");
      states.put(
          server.path("name").asString(),
          state.equals("up") && server.has("slow") ? "slow" : state);
    }
    states.values().removeIf("up"::equals);
    return states;
  }
}
