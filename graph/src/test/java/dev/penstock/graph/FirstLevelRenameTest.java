package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.METERS;
import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putEmitter;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FirstLevelRenameTest {
  private final TestGraph graph = new TestGraph();

  /** A control server of release 0.2.0 would apply such a change as the renamed node's removal. */
  @Test
  void reusesTheIdOfARenamedNodeOnlyFromTheSecondLevel() {
    graph.commit(put("p.in", METERS), putEmitter("p.out", "a", "in"));
    GraphNode renamed = graph.getNode("p.out");
    Operation[] operations = {
      Operation.delete("p.out"),
      new Operation.Put("p.next", renamed.definitionJson(), false, "p.out"),
      putEmitter("p.out", "b", "in")
    };

    graph.setFeatureLevel(1);
    assertThat(graph.findProblems(operations))
        .singleElement()
        .asString()
        .contains("featureLevel=2");

    graph.setFeatureLevel(2);
    graph.commit(operations);
    assertThat(graph.getNode("p.next").nodeKey()).isEqualTo(renamed.nodeKey());
  }
}
