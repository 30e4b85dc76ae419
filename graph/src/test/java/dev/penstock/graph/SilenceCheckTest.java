package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putJunction;
import static dev.penstock.graph.TestGraph.putRelay;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SilenceCheckTest {
  private static final String INGESTOR =
      "{'kind':'ingestor','key':'meter','partitions':4,'schema':{'meter':'string'}}";

  @Test
  void refusesAnEditUpstreamThatAddsAStream() {
    TestGraph graph = new TestGraph();
    graph.commit(
        put("p.a", INGESTOR),
        put("p.b", INGESTOR),
        putRelay("p.relay", "a"),
        putJunction("p.silence", "'steps':[{'silence':{'after':'1m'}}]", "relay"));

    assertThat(graph.findProblems(putRelay("p.relay", "a", "b")))
        .singleElement()
        .asString()
        .contains("one ingestor");
    assertThat(
            graph.findProblems(
                put("p.relay", "{'kind':'relay','inputs':['a'],'key':'meter'}"),
                new Operation.AllowStateReset()))
        .singleElement()
        .asString()
        .contains("keyed relay");
  }
}
