package dev.penstock.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.bench.workload.CostlyPipeline;
import dev.penstock.bench.workload.CostlyPipelineGenerator;
import dev.penstock.bench.workload.Workload;
import dev.penstock.bench.workload.WorkloadFile;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.graph.Graph;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanResult;
import dev.penstock.graph.Planner;
import dev.penstock.operator.step.JunctionCompiler;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** The checker accepts any refusal, so only its size may make a costly pipeline invalid. */
class CostlyPipelinesTest {
  private static final CostlyPipeline.SinkUrls SINKS =
      new CostlyPipeline.SinkUrls("http://sink/healthy", "http://sink/hanging", "http://sink/dead");

  private byte[] table = new byte[0];

  @ParameterizedTest
  @EnumSource
  void plannerAcceptsEveryKindAtASmallScale(Workload.CostlyKind kind) throws IOException {
    Workload workload = WorkloadFile.readWorkload("hostile", List.of("hostile.scale=0.02"));
    assertThat(workload.hostile().kinds()).contains(kind);
    CostlyPipeline pipeline =
        new CostlyPipelineGenerator(workload, SINKS, 1).generatePipeline(kind);
    try (var connectors = new ConnectorRegistry(new SecretResolver("PENSTOCK_SECRET_", null))) {
      Planner planner = new Planner(new JunctionCompiler(_ -> table), connectors);
      Graph initial = planNodes(planner, Graph.EMPTY, pipeline.buildInitialNodes(SINKS), 1);
      planNodes(planner, initial, pipeline.versions().buildNodes(0, this::storeTable), 2);
    }
  }

  private String storeTable(String text) {
    table = text.getBytes(StandardCharsets.UTF_8);
    return "sha256:" + "0".repeat(64);
  }

  private static Graph planNodes(
      Planner planner, Graph graph, Map<String, JsonNode> nodes, long revision) {
    List<Operation> operations =
        nodes.entrySet().stream()
            .map(node -> Operation.put("p." + node.getKey(), node.getValue().toString()))
            .toList();
    PlanResult result = planner.plan(graph, operations, revision);
    assertThat(result).isInstanceOf(PlanResult.Plan.class);
    return ((PlanResult.Plan) result).graph();
  }
}
