package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.METERS;
import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.KeyFields;
import org.junit.jupiter.api.Test;

class KeyTracingTest {
  private static final String EMITTER =
      "{'kind':'emitter','inputs':['copy'],'format':'influx','sink':{'url':'%s'}}";

  private final TestGraph graph = new TestGraph();

  @Test
  void tracesTheKeyOnlyForEmittersThatArePlannedAfterTheUpgrade() {
    graph.setFeatureLevel(1);
    graph.commit(
        put("p.in", METERS),
        putJunction("p.copy", "'steps':[{'set':{'device':'meter'}},{'drop':['meter']}]", "in"),
        put("p.old", EMITTER.formatted("a")));
    graph.setFeatureLevel(2);
    graph.commit(put("p.new", EMITTER.formatted("b")));

    assertThat(getKeyFields("p.old")).isNull();
    assertThat(getKeyFields("p.new").names()).containsExactly("device");
  }

  @Test
  void keepsTheRulesOfAStoredEmitterThroughAnEditOfItsTimeout() {
    graph.setFeatureLevel(1);
    graph.commit(
        put("p.in", METERS),
        putJunction("p.copy", "'steps':[{'drop':['meter']}]", "in"),
        put("p.old", EMITTER.formatted("a")));
    graph.replaceLogic(
        "p.old", "{\"kind\":\"emitter\",\"format\":\"influx\",\"onReject\":\"retry\"}");
    graph.setFeatureLevel(2);

    assertThat(graph.commit(put("p.old", EMITTER.formatted("a','timeout':'5s"))).flowChanges())
        .isEmpty();
  }

  private KeyFields getKeyFields(String nodeId) {
    return graph
        .getGraph()
        .getFlows(nodeId)
        .get(graph.getNode("p.in").nodeKey())
        .getNode()
        .keyFields();
  }
}
