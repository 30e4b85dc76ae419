package dev.penstock.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.bench.reference.AffectedFlows;
import dev.penstock.bench.reference.GraphHistory;
import dev.penstock.bench.reference.Operation;
import dev.penstock.bench.reference.TariffTables;
import dev.penstock.bench.workload.ChangeGenerator;
import dev.penstock.bench.workload.GraphBuilder;
import dev.penstock.bench.workload.LoadPlan;
import dev.penstock.bench.workload.SinkEndpoint;
import dev.penstock.bench.workload.Workload;
import dev.penstock.bench.workload.WorkloadFile;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.graph.Graph;
import dev.penstock.graph.PlanResult;
import dev.penstock.graph.Planner;
import dev.penstock.operator.step.JunctionCompiler;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the planner with the checker, which computes scopes independently. */
class GeneratedChangesTest {
  private final GraphHistory history = new GraphHistory();
  private Graph graph = Graph.EMPTY;

  @ParameterizedTest
  @ValueSource(strings = {"faults", "demo"})
  void plannerAcceptsEveryChangeWithTheScopeThatTheCheckerComputes(String name) throws IOException {
    Workload workload = WorkloadFile.readWorkload(name, List.of());
    LoadPlan load = new LoadPlan(workload);
    GraphBuilder builder =
        new GraphBuilder(
            load,
            List.of(
                new SinkEndpoint("127.0.0.1:1", "http://127.0.0.1:2"),
                new SinkEndpoint("127.0.0.1:3", "http://127.0.0.1:4")));
    ChangeGenerator generator = new ChangeGenerator(load, builder);
    try (var connectors = new ConnectorRegistry(new SecretResolver("PENSTOCK_SECRET_", null))) {
      Planner planner =
          new Planner(
              new JunctionCompiler(
                  hash -> TariffTables.getText("sha256:" + hash).getBytes(StandardCharsets.UTF_8)),
              connectors);
      checkChange(planner, builder.buildGraph(), true);
      List<Workload.ChangeKind> kinds = workload.changes().kinds();
      for (int i = 0; i < 300; i++) {
        ChangeGenerator.Proposal proposal = generator.proposeChange(kinds.get(i % kinds.size()));
        boolean isValid = proposal.getKind() != Workload.ChangeKind.INVALID;
        checkChange(planner, proposal.listOperations(), isValid);
        generator.finishChange(proposal, isValid);
      }
    }
  }

  private void checkChange(Planner planner, List<Operation> operations, boolean isValid) {
    long revision = history.getLastRevision() + 1;
    PlanResult result =
        planner.plan(
            graph,
            operations.stream().map(GeneratedChangesTest::convertOperation).toList(),
            revision);
    assertThat(result).isInstanceOf(isValid ? PlanResult.Plan.class : PlanResult.Invalid.class);
    if (result instanceof PlanResult.Plan plan) {
      graph = plan.graph();
      history.addRevision(revision, operations);
      AffectedFlows affected = AffectedFlows.computeFlows(history, revision, operations);
      assertThat(
              plan.summary().gates().stream()
                  .flatMap(gate ->
                      gate.ingestors().stream()
                          .map(ingestor -> new AffectedFlows.Flow(ingestor, gate.node()))))
          .as("%s", operations)
          .containsAll(affected.required())
          .isSubsetOf(affected.permitted());
    }
  }

  private static dev.penstock.graph.Operation convertOperation(Operation operation) {
    return operation.definition() == null
        ? dev.penstock.graph.Operation.delete(operation.node())
        : dev.penstock.graph.Operation.put(operation.node(), operation.definition().toString());
  }
}
