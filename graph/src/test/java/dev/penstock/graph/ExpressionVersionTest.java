package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.METERS;
import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putJunction;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExpressionVersionTest {
  private static final String STEPS = "'steps':[{'set':{'x':'kwh > 0 ? nominal : kwh'}}]";

  private final TestGraph graph = new TestGraph();

  @Test
  void keepsTheSemanticsOfAJunctionUntilItsLogicIsEditedAfterTheUpgrade() {
    graph.setFeatureLevel(1);
    graph.commit(
        put("p.in", METERS.replace("'double'", "'double','nominal':'int?'")),
        putJunction("p.set", STEPS, "in"));
    assertThat(getResultTypeName()).isEqualTo("double");

    graph.setFeatureLevel(2);
    assertThat(
            graph
                .commit(putJunction("p.set", STEPS + ",'description':'d'", "in"))
                .summary()
                .gates())
        .isEmpty();
    assertThat(getResultTypeName()).isEqualTo("double");

    graph.commit(
        put("p.in", METERS.replace("'double'", "'double','nominal':'int?','note':'string?'")));
    assertThat(getResultTypeName()).isEqualTo("double");

    graph.commit(putJunction("p.set", STEPS.replace("> 0", "> 1"), "in"));
    assertThat(getResultTypeName()).isEqualTo("double?");
  }

  private String getResultTypeName() {
    return graph.getNode("p.set").outputSchema().fields().getLast().getTypeName();
  }
}
