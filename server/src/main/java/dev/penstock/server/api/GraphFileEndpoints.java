package dev.penstock.server.api;

import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.GraphView;
import dev.penstock.graph.GraphFile;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.GraphLimits;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.NodeProblem;
import dev.penstock.graph.Operations;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.Futures;
import dev.penstock.server.response.HttpProblem;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Turns a graph file into the operations of a change, for clients that have no YAML parser. */
final class GraphFileEndpoints {
  private static final int MAX_SMALL_FILE_BYTES = 256 << 10;

  private final ControlClient control;

  /** One permit per byte of the larger files in progress. */
  private final Semaphore filePermits = new Semaphore(GraphLimits.MAX_FILE_BYTES);

  GraphFileEndpoints(ControlClient control) {
    this.control = control;
  }

  List<Endpoint> getEndpoints() {
    return List.of(Endpoint.post("/v1/graph/draft", Permission.READ, this::admitDraft));
  }

  private void admitDraft(Call call) throws IOException {
    long length = call.context().req().getContentLengthLong();
    int sizeBytes =
        (int) Math.min(length < 0 ? Long.MAX_VALUE : length, GraphLimits.MAX_FILE_BYTES);
    int permitCount = sizeBytes <= MAX_SMALL_FILE_BYTES ? 0 : sizeBytes;
    if (!filePermits.tryAcquire(permitCount)) {
      throw new HttpProblem(429, "Other large graph files are being read; repeat the request");
    }
    try {
      draftChange(call);
    } finally {
      filePermits.release(permitCount);
    }
  }

  /**
   * Without {@code baseRevision}, the file replaces its pipelines. With it, the file is an edited
   * copy of the {@code pipeline}s of that revision: the draft has only those edits, and conflicts
   * with later changes to the same nodes. The file's other pipelines must then be new.
   */
  private void draftChange(Call call) throws IOException {
    call.allowParameters("baseRevision", "pipeline");
    GraphFile file =
        GraphFile.parse(
            new String(call.readBytes(GraphLimits.MAX_FILE_BYTES), StandardCharsets.UTF_8));
    requireNoProblems(file.getProblems());
    Long baseRevision = call.findNumber("baseRevision");
    GraphView base = Futures.awaitResult(control.getGraph(baseRevision));
    Map<String, JsonNode> definitions = new LinkedHashMap<>();
    base.definitionJsonByNodeId()
        .forEach((nodeId, json) -> {
          if (file.getPipelineNames().contains(NodeIds.getPipeline(nodeId))) {
            definitions.put(nodeId, GraphJson.MAPPER.readTree(json));
          }
        });
    ArrayNode operations = Operations.renderOperations(file.createOperations(definitions));
    Set<String> dependsOn = new LinkedHashSet<>(file.getPipelineNames());
    if (baseRevision != null) {
      call.context().queryParams("pipeline").forEach(dependsOn::remove);
      requireNewPipelines(file, dependsOn, definitions.keySet());
      operations.forEach(operation -> dependsOn.add(operation.path("node").asString()));
    }
    ObjectNode draft = Documents.createObject().put("baseRevision", base.revision());
    Documents.putStrings(draft, "dependsOn", dependsOn);
    file.getPropertyLines().forEach(draft.putObject("lines")::put);
    draft.set("operations", operations);
    call.sendJson(draft);
  }

  private static void requireNewPipelines(
      GraphFile file, Set<String> pipelines, Set<String> existingNodeIds) {
    requireNoProblems(
        existingNodeIds.stream()
            .map(NodeIds::getPipeline)
            .distinct()
            .filter(pipelines::contains)
            .map(name ->
                new GraphFile.FileProblem(
                    file.getPipelineLine(name),
                    new NodeProblem(
                        "",
                        "pipelines." + name,
                        "The pipeline '%s' exists already. Choose another name, or edit that pipeline"
                            .formatted(name))))
            .toList());
  }

  private static void requireNoProblems(List<GraphFile.FileProblem> problems) {
    if (problems.isEmpty()) {
      return;
    }
    HttpProblem error =
        HttpProblem.of(400, "", problems.stream().map(GraphFile.FileProblem::problem).toList());
    ArrayNode entries = error.getBody().withArrayProperty("problems");
    for (int i = 0; i < problems.size(); i++) {
      entries.get(i).asObject().put("line", problems.get(i).line());
    }
    throw error;
  }
}
