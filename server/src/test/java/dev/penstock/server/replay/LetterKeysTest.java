package dev.penstock.server.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.graph.FlowChange;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanResult;
import dev.penstock.graph.Planner;
import dev.penstock.operator.step.JunctionCompiler;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LetterKeysTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{'set':{'meter':'site'}}|influx|true",
        "{'drop':['meter']}|influx|true",
        "{'drop':['site']}|influx|false",
        "{'drop':['meter']}|json|false"
      })
  void needsUniqueKeysOnlyForLineProtocolAfterTheKeyIsLost(
      String step, String format, boolean expected) {
    List<Operation> operations =
        List.of(
            putNode(
                "p.in",
                "{'kind':'ingestor','key':'meter','schema':{'meter':'string','site':'string'}}"),
            putNode("p.step", "{'kind':'junction','inputs':['in'],'steps':[" + step + "]}"),
            putNode(
                "p.out",
                "{'kind':'emitter','inputs':['step'],'format':'%s','sink':{'type':'http','url':'http://sink.invalid'}}"
                    .formatted(format)));
    try (ConnectorRegistry registry = new ConnectorRegistry(new SecretResolver("", null))) {
      var plan =
          (PlanResult.Plan)
              new Planner(new JunctionCompiler(), registry).plan(Graph.EMPTY, operations, 1);
      List<FlowNode> nodes = plan.flowChanges().stream().map(FlowChange::newNode).toList();
      assertThat(LetterKeys.needsUniqueKeys(nodes, nodes.get(1), "meter")).isFalse();
      assertThat(LetterKeys.needsUniqueKeys(nodes, nodes.get(2), "meter")).isEqualTo(expected);
    }
  }

  private static Operation putNode(String nodeId, String definition) {
    return Operation.put(nodeId, definition.replace('\'', '"'));
  }
}
