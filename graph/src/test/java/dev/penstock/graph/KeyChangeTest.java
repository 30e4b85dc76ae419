package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.METERS;
import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putJunction;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of a stateful junction's two inputs gets another key. */
class KeyChangeTest {
  private static final String STEPS =
      "'steps':[{'state':{'total':{'initial':0.0,'update':'state.total + kwh'}}}]";

  private final TestGraph graph = new TestGraph();

  @BeforeEach
  void createGraph() {
    String ingestor = METERS.replace("'double'", "'double','feeder':'string'");
    graph.commit(
        put("p.in", ingestor),
        put("p.spare", ingestor),
        put("p.third", ingestor),
        putKeyedRelay("p.rekey", "in", "meter"),
        putJunction("p.totals", STEPS, "rekey", "spare"));
  }

  @Test
  void requiresAResetForAnEditOfARelaysKey() {
    Operation edit = putKeyedRelay("p.rekey", "in", "feeder");
    long stateId = graph.getNode("p.totals").state().stateId();

    assertThat(graph.findProblems(edit))
        .singleElement()
        .asString()
        .contains("'p.in'", "resetState");

    graph.commit(edit, putJunction("p.totals", STEPS + ",'resetState':true", "rekey", "spare"));
    assertThat(graph.getNode("p.totals").state().stateId()).isNotEqualTo(stateId);
  }

  @Test
  void requiresAResetForARelayBeforeOneInput() {
    assertThat(
            graph.findProblems(
                putKeyedRelay("p.second", "spare", "feeder"),
                putJunction("p.totals", STEPS, "rekey", "second")))
        .singleElement()
        .asString()
        .contains("'p.spare'", "resetState");
  }

  @Test
  void keepsTheStateForANewInputWithAnotherKey() {
    long stateId = graph.getNode("p.totals").state().stateId();

    graph.commit(
        putKeyedRelay("p.second", "third", "feeder"),
        putJunction("p.totals", STEPS, "rekey", "spare", "second"));

    assertThat(graph.getNode("p.totals").state().stateId()).isEqualTo(stateId);
  }

  @Test
  void requiresAResetBehindARelayThatMergesBothKeys() {
    graph.commit(
        putKeyedRelay("p.second", "third", "feeder"),
        TestGraph.putRelay("p.merge", "rekey", "spare", "second"),
        putJunction("p.totals", STEPS, "merge"));

    assertThat(graph.findProblems(putKeyedRelay("p.rekey", "in", "feeder")))
        .singleElement()
        .asString()
        .contains("'p.in'", "resetState");
  }

  private static Operation putKeyedRelay(String nodeId, String input, String key) {
    return put(nodeId, "{'kind':'relay','inputs':['%s'],'key':'%s'}".formatted(input, key));
  }
}
