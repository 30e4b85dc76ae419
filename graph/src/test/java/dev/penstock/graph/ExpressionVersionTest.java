package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.METERS;
import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.operator.expression.ExpressionVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpressionVersionTest {
  private static final String STEPS = "'steps':[{'set':{'x':'kwh > 0 ? nominal : kwh'}}]";

  private final TestGraph graph = new TestGraph();

  @Test
  void keepsTheSemanticsOfAJunctionUntilItsLogicIsEditedAfterTheUpgrade() {
    graph.setMaxExpressionVersion(0);
    graph.commit(
        put("p.in", METERS.replace("'double'", "'double','nominal':'int?'")),
        putJunction("p.set", STEPS, "in"));
    assertThat(getResultTypeName()).isEqualTo("double");

    graph.setMaxExpressionVersion(Integer.MAX_VALUE);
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

  @Test
  void keepsTheMembershipOfNullThroughEveryEditOfAJunctionFromBeforeTheUpgrade() {
    graph.setMaxExpressionVersion(0);
    graph.commit(put("p.in", METERS), putJunction("p.old", "'steps':[]", "in"));
    graph.setMaxExpressionVersion(Integer.MAX_VALUE);
    for (String steps : List.of("'steps':[{'filter':'kwh > 0'}]", "'steps':[]")) {
      graph.commit(putJunction("p.old", steps, "in"), putJunction("p.new", steps, "in"));

      assertThat(graph.getNode("p.old").expressionVersion())
          .isNotEqualTo(ExpressionVersion.CURRENT);
      assertThat(graph.getNode("p.new").expressionVersion()).isEqualTo(ExpressionVersion.CURRENT);
    }
  }

  @Test
  void givesAJunctionOfTheFormerVersionTheCurrentOneWithAnEdit() {
    graph.setMaxExpressionVersion(ExpressionVersion.NULL_AWARE);
    graph.commit(put("p.in", METERS), putJunction("p.old", "'steps':[]", "in"));
    graph.setMaxExpressionVersion(Integer.MAX_VALUE);

    graph.commit(putJunction("p.old", "'steps':[{'filter':'kwh > 0'}]", "in"));

    assertThat(graph.getNode("p.old").expressionVersion()).isEqualTo(ExpressionVersion.CURRENT);
  }

  @Test
  void restoresADeletedJunctionWithItsSemanticsFromBeforeTheUpgrade() {
    Operation junction = putJunction("p.set", STEPS, "in");
    graph.setMaxExpressionVersion(ExpressionVersion.INITIAL);
    graph.commit(put("p.in", METERS.replace("'double'", "'double','nominal':'int?'")), junction);
    graph.setMaxExpressionVersion(Integer.MAX_VALUE);
    PlanSummary.NodeDiff deletion =
        graph.commit(Operation.delete("p.set")).summary().diff().getFirst();

    graph.setRestoration("p.set", new Restoration(deletion.beforeExpressionVersion(), true));
    graph.commit(junction);

    assertThat(graph.getNode("p.set").expressionVersion()).isEqualTo(ExpressionVersion.INITIAL);
    assertThat(getResultTypeName()).isEqualTo("double");
  }

  private String getResultTypeName() {
    return graph.getNode("p.set").outputSchema().fields().getLast().getTypeName();
  }
}
