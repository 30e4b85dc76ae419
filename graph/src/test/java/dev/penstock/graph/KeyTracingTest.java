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
    graph.setMaxExpressionVersion(0);
    graph.commit(
        put("p.in", METERS),
        putJunction("p.copy", "'steps':[{'set':{'device':'meter'}},{'drop':['meter']}]", "in"),
        put("p.old", EMITTER.formatted("a")));
    graph.setMaxExpressionVersion(Integer.MAX_VALUE);
    graph.commit(put("p.new", EMITTER.formatted("b")));

    assertThat(getKeyFields("p.old")).isNull();
    assertThat(getKeyFields("p.new").names()).containsExactly("device");
  }

  @Test
  void keepsTheRulesOfAStoredEmitterThroughAnEditOfItsTimeout() {
    graph.setMaxExpressionVersion(0);
    graph.commit(
        put("p.in", METERS),
        putJunction("p.copy", "'steps':[{'drop':['meter']}]", "in"),
        put("p.old", EMITTER.formatted("a")));
    graph.replaceLogic(
        "p.old", "{\"kind\":\"emitter\",\"format\":\"influx\",\"onReject\":\"retry\"}");
    graph.setMaxExpressionVersion(Integer.MAX_VALUE);

    assertThat(graph.commit(put("p.old", EMITTER.formatted("a','timeout':'5s"))).flowChanges())
        .isEmpty();
  }

  @Test
  void tracesAComputedBoundUntilASlidingWindow() {
    String hourly =
        "'steps':[{'window':{'time':'time','size':'1h'}},{'set':{'time':'windowStart + duration(\\'30m\\')'}},{'drop':['windowStart','windowEnd','recordCount','partial']}]";
    graph.commit(
        put(
            "p.in",
            "{'kind':'ingestor','key':'meter','schema':{'meter':'string','time':'timestamp'}}"),
        putJunction("p.copy", hourly, "in"),
        putJunction(
            "p.moving", "'steps':[{'window':{'time':'time','size':'2h','slide':'15m'}}]", "copy"),
        put("p.first", EMITTER.formatted("a")),
        put("p.second", EMITTER.formatted("b").replace("copy", "moving")));

    assertThat(getKeyFields("p.first").windowBoundNames()).containsExactly("time");
    assertThat(getKeyFields("p.second").windowBoundNames())
        .containsExactly("windowEnd", "windowStart");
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
