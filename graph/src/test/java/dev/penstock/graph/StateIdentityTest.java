package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.METERS;
import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putJunction;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.penstock.graph.PlanSummary.Discard;
import dev.penstock.graph.PlanSummary.Discard.Reason;
import java.util.List;
import java.util.Map;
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

  @Test
  void listsARemovedStepAndGivesItAnotherTableWhenItReturns() {
    String both = COUNT.replace("[", "[{'deduplicate':{'fields':['kwh'],'within':'1h'}},");
    assertThat(graph.commit(putJunction("p.sum", both, "in")).summary().discards()).isEmpty();
    Map<String, Long> tableIds = getState().getLineage().tableIds();

    PlanSummary removal = graph.commit(putJunction("p.sum", COUNT, "in")).summary();
    graph.commit(putJunction("p.sum", both, "in"));

    assertThat(removal.discards())
        .containsExactly(new Discard("p.sum", List.of("deduplicate"), Reason.STEP_REMOVED));
    assertThat(removal.diff().getFirst().resetState()).isTrue();
    assertThat(getStateId()).isEqualTo(originalId);
    assertThat(getState().getLineage().tableIds())
        .containsOnlyKeys("deduplicate")
        .isNotEqualTo(tableIds);
  }

  @Test
  void refusesARenamedVariableUnlessTheChangeAllowsAReset() {
    Operation rename = putJunction("p.sum", COUNT.replace("total", "count"), "in");
    assertThat(graph.findProblems(rename))
        .singleElement()
        .asString()
        .contains("'state.total' is removed", "'state.count' starts empty", "resetState: true");

    assertThat(graph.commit(rename, new Operation.AllowStateReset()).summary().discards())
        .containsExactly(new Discard("p.sum", List.of("state.total"), Reason.STEP_REMOVED));
  }

  @Test
  void refusesTheSameStepsUnderAnotherNameUnlessTheChangeAllowsAReset() {
    Operation copy = putJunction("p.total", COUNT, "in");
    assertThat(graph.findProblems(Operation.delete("p.sum"), copy))
        .singleElement()
        .asString()
        .contains("p.total", "has the steps of 'p.sum'");

    assertThat(
            graph
                .commit(Operation.delete("p.sum"), copy, new Operation.AllowStateReset())
                .summary()
                .discards())
        .containsExactly(new Discard("p.sum", List.of("state.total"), Reason.NODE_REMOVED));
  }

  @Test
  void listsTheStateOfAJunctionThatLosesItsLastStatefulStep() {
    assertThat(
            graph
                .commit(putJunction("p.sum", "'steps':[]", "in"), new Operation.AllowStateReset())
                .summary()
                .discards())
        .containsExactly(new Discard("p.sum", List.of("state.total"), Reason.NODE_REPLACED));
  }

  private GraphNode.State getState() {
    return Objects.requireNonNull(graph.getNode("p.sum").state());
  }

  private long getStateId() {
    return getState().stateId();
  }
}
