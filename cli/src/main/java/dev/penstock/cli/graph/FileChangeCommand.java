package dev.penstock.cli.graph;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiException;
import dev.penstock.cli.terminal.Terminal;
import dev.penstock.graph.GraphFile;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.NodeProblem;
import dev.penstock.graph.Operations;
import java.io.IOException;
import java.util.Set;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A command that plans the change which graph files describe. */
abstract class FileChangeCommand extends ChangeCommand {
  /** More pipelines than this would not fit in a URL, so the whole graph is read instead. */
  private static final int MAX_FILTER_PIPELINE_COUNT = 50;

  @Mixin private GraphFiles files = new GraphFiles();

  @Override
  protected final int runCommand(ApiClient api, Terminal terminal) throws IOException {
    files.readFiles();
    try {
      ObjectNode request = GraphJson.MAPPER.createObjectNode();
      JsonNode graph = readPipelines(api);
      request.put("baseRevision", graph.path("revision").asLong(0));
      files.getPipelineNames().forEach(request.putArray("dependsOn")::add);
      request.set(
          "operations",
          Operations.renderOperations(
              files.createOperations(GraphFile.flattenPipelines(graph.path("pipelines")))));
      uploadTables(api, terminal);
      JsonNode plan = planChange(api, request);
      if (!files.hasProblems()) {
        return handlePlan(api, terminal, request, plan);
      }
    } catch (ApiException e) {
      if (e.getProblem().path("problems").isEmpty()) {
        throw e;
      }
      for (JsonNode problem : e.getProblem().path("problems")) {
        files.addProblem(
            new NodeProblem(
                problem.path("node").asString(),
                problem.path("property").asString(),
                problem.path("message").asString()));
      }
    }
    files.printProblems(terminal, isJson());
    return 1;
  }

  /** Acts on the valid plan of {@code request}, and returns the exit code. */
  abstract int handlePlan(ApiClient api, Terminal terminal, ObjectNode request, JsonNode plan)
      throws IOException;

  /** A viewer may not upload, and can still plan with the tables that the cluster has. */
  private void uploadTables(ApiClient api, Terminal terminal) throws IOException {
    try {
      files.getTables().uploadTables(api);
    } catch (ApiException e) {
      if (e.getStatus() != 403) {
        throw e;
      }
      terminal.printError("The lookup tables were not uploaded: " + e.getMessage());
    }
  }

  private JsonNode readPipelines(ApiClient api) throws IOException {
    Set<String> names = files.getPipelineNames();
    if (names.isEmpty()) {
      return GraphJson.MAPPER.createObjectNode();
    }
    String filter =
        names.size() > MAX_FILTER_PIPELINE_COUNT ? "" : ApiClient.createQuery("pipeline", names);
    return api.get("/v1/graph" + filter);
  }
}
