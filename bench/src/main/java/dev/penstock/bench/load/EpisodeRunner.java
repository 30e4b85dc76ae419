package dev.penstock.bench.load;

import dev.penstock.bench.history.ControlHistory.Outcome;
import dev.penstock.bench.history.Episode;
import dev.penstock.bench.workload.CostlyPipeline;
import dev.penstock.bench.workload.LoadPlan;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Creates one costly pipeline, feeds it, undoes it and discards its backlogs, through the API. */
final class EpisodeRunner {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration DISCARD_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int DISCARD_THREAD_COUNT = 16;
  private static final int PRODUCER_ID_LENGTH = 200;
  private static final int MAX_ERROR_COUNT = 3;
  private static final int MAX_ERROR_LENGTH = 300;

  private final ClusterAccess cluster;
  private final ControlApi api;
  private final RunClock clock;
  private final String name;
  private final CostlyPipeline pipeline;
  private final Set<String> errors = new LinkedHashSet<>();
  private final AtomicLong requestCount = new AtomicLong();
  private final LongAdder recordCount = new LongAdder();
  private long lastRevision;

  EpisodeRunner(
      ClusterAccess cluster, ControlApi api, RunClock clock, String name, CostlyPipeline pipeline) {
    this.cluster = cluster;
    this.api = api;
    this.clock = clock;
    this.name = name;
    this.pipeline = pipeline;
  }

  /**
   * Runs the episode. The pipeline is undone while its sources still send.
   *
   * @param hold how long the last version stays in the graph
   * @param prefersRevert whether a single costly change is reverted before the deletion
   */
  Episode runEpisode(
      String kind, CostlyPipeline.SinkUrls sinks, Duration hold, boolean prefersRevert)
      throws InterruptedException {
    long startNanos = clock.getNanos();
    Outcome outcome = Outcome.UNKNOWN;
    Long undoNanos = null;
    Long releaseNanos = null;
    try {
      try (Tasks sources = new Tasks()) {
        outcome = putNodes(pipeline.buildInitialNodes(sinks));
        for (int version = 0;
            version < pipeline.versionCount() && outcome == Outcome.ACTIVE;
            version++) {
          outcome = putNodes(pipeline.versions().buildNodes(version, api::uploadTable));
          if (version == 0 && outcome == Outcome.ACTIVE) {
            startSources(sources);
          }
        }
        if (requestCount.get() > 0 || outcome == Outcome.ACTIVE) {
          Thread.sleep(hold);
        }
        boolean reverts =
            prefersRevert && outcome == Outcome.ACTIVE && pipeline.versionCount() == 1;
        ObjectNode undo =
            reverts
                ? (ObjectNode) api.getDocument("/v1/revisions/" + lastRevision + "/revert")
                : buildDeletion();
        long undoStartNanos = clock.getNanos();
        if (submitChange(undo) == Outcome.ACTIVE) {
          undoNanos = clock.getNanos() - undoStartNanos;
        }
      }
      releaseNanos = deletePipeline();
    } catch (InterruptedIOException e) {
      throw new InterruptedException(e.getMessage());
    } catch (IOException e) {
      addError(String.valueOf(e.getMessage()));
    }
    return new Episode(
        kind,
        name,
        pipeline.parameters(),
        outcome,
        joinErrors(),
        recordCount.sum(),
        startNanos,
        clock.getNanos(),
        undoNanos,
        releaseNanos);
  }

  /**
   * Deletes what is left of the pipeline, with its backlogs and dead letters.
   *
   * @return how long the status still listed one of its nodes, or null after the timeout
   */
  @Nullable Long deletePipeline() throws IOException, InterruptedException {
    submitChange(buildDeletion());
    long startNanos = clock.getNanos();
    for (List<JsonNode> nodes = listNodes(); !nodes.isEmpty(); nodes = listNodes()) {
      if (clock.getNanos() - startNanos > TIMEOUT.toNanos()) {
        addError("nodeCount=%d, firstNode=%s".formatted(nodes.size(), nodes.getFirst()));
        return null;
      }
      Tasks.runInParallel("discard", DISCARD_THREAD_COUNT, nodes, this::discardBacklog);
      Thread.sleep(DISCARD_INTERVAL);
    }
    long releaseNanos = clock.getNanos() - startNanos;
    postJson(
        "/v1/nodes/" + name + "." + CostlyPipeline.FIRST_JUNCTION + "/dead-letters/purge", "{}");
    return releaseNanos;
  }

  private List<JsonNode> listNodes() throws IOException {
    return api.getDocument("/v1/status?pipeline=" + name).path("nodes").valueStream().toList();
  }

  /** A node may finish at any time, so only what remains in the end counts as an error. */
  private void discardBacklog(JsonNode node) throws IOException {
    if (Set.of("junction", "emitter").contains(node.path("kind").asString(""))) {
      postJson("/v1/nodes/" + node.path("id").asString() + "/backlog/discard", "{\"all\":true}");
    }
  }

  private ObjectNode buildDeletion() throws IOException {
    ObjectNode request = JsonNodeFactory.instance.objectNode();
    ArrayNode operations = request.putArray("operations");
    api.readGraph().keySet().stream()
        .filter(id -> id.startsWith(name + "."))
        .forEach(id -> operations.addObject().put("op", "delete").put("node", id));
    return request;
  }

  private Outcome putNodes(Map<String, JsonNode> nodes) throws IOException, InterruptedException {
    ObjectNode request = JsonNodeFactory.instance.objectNode();
    ArrayNode operations = request.putArray("operations");
    nodes.forEach((node, definition) ->
        operations
            .addObject()
            .put("op", "put")
            .put("node", name + "." + node)
            .set("definition", definition));
    return submitChange(request);
  }

  /** Repeats {@code request} until it is active or refused, or the timeout has passed. */
  private Outcome submitChange(ObjectNode request) throws IOException, InterruptedException {
    if (request.path("operations").isEmpty()) {
      return Outcome.ACTIVE;
    }
    String body = request.put("id", name + "-" + UUID.randomUUID()).toString();
    long deadlineNanos = clock.getNanos() + TIMEOUT.toNanos();
    while (true) {
      ClusterAccess.Response response = postJson("/v1/changes", body);
      Outcome outcome = ChangeRunner.parseOutcome(response, Outcome.UNKNOWN);
      if (outcome == Outcome.ACTIVE) {
        lastRevision = response.body().path("revision").asLong();
        return outcome;
      }
      if (outcome == Outcome.REFUSED || clock.getNanos() > deadlineNanos) {
        addError(response);
        return outcome;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void startSources(Tasks sources) {
    for (int index = 0; index < pipeline.feed().sourceCount(); index++) {
      int sourceIndex = index;
      sources.startTask("costly-source", () -> sendRequests(sourceIndex));
    }
  }

  /** Sends until the feed ends, a request is refused, or the thread is interrupted. */
  private void sendRequests(int sourceIndex) throws InterruptedException {
    CostlyPipeline.Feed feed = pipeline.feed();
    String path = "/v1/ingestors/" + name + "." + LoadPlan.INGESTOR + "/records";
    String prefix = UUID.randomUUID() + "-";
    for (long index = requestCount.getAndIncrement();
        index < feed.requestCount();
        index = requestCount.getAndIncrement()) {
      String producerId =
          feed.usesNewProducers()
              ? (prefix + index + "-".repeat(PRODUCER_ID_LENGTH)).substring(0, PRODUCER_ID_LENGTH)
              : prefix;
      Map<String, String> headers =
          Map.of(
              "Content-Type",
              "text/csv",
              "Penstock-Producer-Id",
              producerId,
              "Penstock-Sequence",
              Long.toString(index));
      byte[] body = feed.bodies().apply(index).getBytes(StandardCharsets.UTF_8);
      try {
        ClusterAccess.Response response =
            cluster.sendRequest(sourceIndex, "POST", path, headers, body);
        if (response.status() != 200) {
          // The ingestor is deleted while its sources send.
          if (response.status() != 404) {
            addError(response);
          }
          return;
        }
        recordCount.add(response.body().path("accepted").asLong());
      } catch (InterruptedIOException e) {
        throw new InterruptedException(e.getMessage());
      } catch (IOException e) {
        addError(String.valueOf(e.getMessage()));
        return;
      }
    }
  }

  private ClusterAccess.Response postJson(String path, String body) throws IOException {
    return api.sendRequest("POST", path, body.getBytes(StandardCharsets.UTF_8));
  }

  private void addError(ClusterAccess.Response response) {
    addError(response.status() + " " + response.body().path("detail").asString(""));
  }

  private synchronized void addError(String message) {
    if (errors.size() < MAX_ERROR_COUNT) {
      errors.add(message.substring(0, Math.min(message.length(), MAX_ERROR_LENGTH)));
    }
  }

  private synchronized String joinErrors() {
    return String.join("; ", errors);
  }
}
