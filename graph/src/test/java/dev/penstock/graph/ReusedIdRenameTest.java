package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.METERS;
import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putEmitter;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReusedIdRenameTest {
  private final TestGraph graph = new TestGraph();

  @Test
  void reusesTheIdOfARenamedNodeInTheSameChange() {
    graph.commit(put("p.in", METERS), putEmitter("p.out", "a", "in"));
    GraphNode renamed = graph.getNode("p.out");
    Operation[] operations = {
      Operation.delete("p.out"),
      new Operation.Put("p.next", renamed.definitionJson(), false, "p.out"),
      putEmitter("p.out", "b", "in")
    };

    graph.commit(operations);
    assertThat(graph.getNode("p.next").nodeKey()).isEqualTo(renamed.nodeKey());
  }
}
