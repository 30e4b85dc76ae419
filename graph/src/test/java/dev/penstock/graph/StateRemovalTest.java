package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.METERS;
import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putJunction;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each test removes {@code state.total} from a junction that is otherwise stateless or stateful.
 */
class StateRemovalTest {
  private static final String FILTER = "{'filter':'kwh > 0'}";
  private static final String DEDUPLICATE = "{'deduplicate':{'fields':['kwh'],'within':'1h'}}";
  private static final String TOTAL =
      ",{'state':{'total':{'initial':0,'update':'state.total + 1'}}}";

  private final TestGraph graph = new TestGraph();

  @ParameterizedTest
  @ValueSource(strings = {FILTER, DEDUPLICATE})
  void refusesTheRemovalUnlessTheChangeAllowsAReset(String step) {
    graph.commit(put("p.in", METERS), putSteps(step + TOTAL));

    assertThat(graph.findProblems(putSteps(step)))
        .singleElement()
        .asString()
        .contains("'state.total' is removed", "resetState: true");
    assertThat(graph.commit(putSteps(step), new Operation.AllowStateReset()).summary().discards())
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {FILTER, DEDUPLICATE})
  void allowsOnlyTheRemovalThatRestoresTheEarlierLogic(String step) {
    graph.commit(put("p.in", METERS), putSteps(step));
    graph.commit(putSteps(step + TOTAL));
    graph.commit(putSteps(step + TOTAL.replace("+ 1", "+ 2")));

    assertThat(graph.findProblems(putSteps(step + "," + FILTER))).hasSize(1);
    assertThat(graph.commit(putSteps(step)).summary().discards()).hasSize(1);
  }

  @Test
  void refusesARelayOfTheSameNameUnlessItRestoresTheEarlierNode() {
    Operation relay = put("p.sum", "{'kind':'relay','inputs':['in']}");
    graph.commit(put("p.in", METERS), putSteps(FILTER + TOTAL));

    assertThat(graph.findProblems(relay)).singleElement().asString().contains("resetState: true");

    graph.commit(relay, new Operation.AllowStateReset());
    graph.commit(putSteps(FILTER + TOTAL));
    assertThat(graph.commit(relay).summary().discards()).hasSize(1);
  }

  @Test
  void allowsTheRestorationOfANodeThatHasNoPriorLogicHash() {
    graph.commit(put("p.in", METERS), putSteps(FILTER + TOTAL));

    graph.setRestoration("p.sum", new Restoration(0, false));
    assertThat(graph.findProblems(putSteps(FILTER))).hasSize(1);
    graph.setRestoration("p.sum", new Restoration(0, true));
    assertThat(graph.commit(putSteps(FILTER)).summary().discards()).hasSize(1);
  }

  private static Operation putSteps(String steps) {
    return putJunction("p.sum", "'steps':[" + steps + "]", "in");
  }
}
