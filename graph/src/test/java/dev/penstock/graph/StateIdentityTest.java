package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.METERS;
import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putJunction;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StateIdentityTest {
  private static final String COUNT =
      "'steps':[{'state':{'total':{'initial':0,'update':'state.total + 1'}}}]";
  private static final String SUM =
      "'steps':[{'state':{'total':{'initial':0.0,'update':'state.total + kwh'}}}]";

  private final TestGraph graph = new TestGraph();
  private long originalId;

  @BeforeEach
  void createStatefulJunction() {
    graph.commit(put("p.in", METERS), putJunction("p.sum", COUNT, "in"));
    originalId = getStateId();
  }

  @Test
  void keepsStateAcrossEditsMovesAndRollbacks() {
    graph.commit(
        putJunction("p.filter", "'steps':[{'filter':'kwh > 0.0'}]", "in"),
        putJunction("p.sum", COUNT.replace("+ 1", "+ 2") + ",'server':'s2'", "filter"),
        new Operation.AllowStateReset());
    graph.commit(Operation.delete("p.filter"), putJunction("p.sum", COUNT, "in"));

    assertThat(getStateId()).isEqualTo(originalId);
  }

  @Test
  void refusesAnotherStateTypeUnlessTheDefinitionAllowsAReset() {
    assertThat(graph.findProblems(putJunction("p.sum", SUM, "in")))
        .singleElement()
        .asString()
        .contains("total", "resetState: true");

    PlanResult.Plan plan = graph.commit(putJunction("p.sum", SUM + ",'resetState':true", "in"));
    long resetId = getStateId();
    assertThat(resetId).isNotEqualTo(originalId);
    assertThat(plan.summary().diff().getFirst().resetState()).isTrue();

    graph.commit(putJunction("p.sum", SUM + ",'resetState':true,'description':'d'", "in"));
    assertThat(getStateId()).isEqualTo(resetId);
  }

  @Test
  void refusesAnotherKeyTypeUpstreamUnlessTheChangeAllowsAReset() {
    Operation edit = put("p.in", METERS.replace("string", "int"));
    assertThat(graph.findProblems(edit))
        .singleElement()
        .asString()
        .startsWith("p.sum: inputs: The key changes");

    assertThat(graph.commit(edit, new Operation.AllowStateReset()).summary().diff())
        .map(PlanSummary.NodeDiff::node, PlanSummary.NodeDiff::resetState)
        .containsExactly(tuple("p.in", false), tuple("p.sum", true));
  }

  @Test
  void resetsStateThatCouldBeKeptIfTheOperationSaysSo() {
    PlanResult.Plan plan =
        graph.commit(new Operation.Put("p.sum", graph.getNode("p.sum").definitionJson(), true));

    assertThat(getStateId()).isNotEqualTo(originalId);
    assertThat(TestGraph.formatGates(plan)).containsExactly("p.sum<-p.in");
  }

  @Test
  void refusesAWindowOverKeysOfDifferentTypes() {

    assertThat(
            graph.findProblems(
                put(
                    "p.a",
                    "{'kind':'ingestor','key':'name','schema':{'name':'string','time':'timestamp'}}"),
                put(
                    "p.b",
                    "{'kind':'ingestor','key':'serial','schema':{'serial':'int','time':'timestamp'}}"),
                putJunction(
                    "p.window", "'steps':[{'window':{'time':'time','size':'1s'}}]", "a", "b")))
        .singleElement()
        .asString()
        .startsWith("p.window: inputs: A window cannot mix the keys name (string), serial (int)");
  }

  private long getStateId() {
    return Objects.requireNonNull(graph.getNode("p.sum").state()).stateId();
  }
}
