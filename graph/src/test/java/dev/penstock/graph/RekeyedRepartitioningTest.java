package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.operator.state.SourceChange;
import dev.penstock.operator.state.SourceNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class RekeyedRepartitioningTest {
  private final TestGraph graph = new TestGraph();

  @Test
  void listsTheSuccessorOfEachFormerKeyBehindAKeyedRelay() {
    String window = "'steps':[{'window':{'time':'time','size':'1m'}}]";
    graph.commit(
        putIngestor(2),
        put("p.byFeeder", "{'kind':'relay','key':'feeder','inputs':['in']}"),
        putJunction("p.feeders", window, "byFeeder"),
        putJunction("p.meters", window, "in"));
    long formerKey = graph.getNode("p.in").nodeKey();
    graph.commit(putIngestor(4));

    SourceNode successor = new SourceNode(graph.getNode("p.in").nodeKey(), 4, true);
    assertThat(SourceChanges.listRekeyedRepartitionings(graph.getGraph(), "p.feeders"))
        .containsExactly(
            new SourceChange(new SourceNode(formerKey, 5, true), false, List.of(successor)));
    assertThat(SourceChanges.listRekeyedRepartitionings(graph.getGraph(), "p.meters")).isEmpty();
  }

  private static Operation putIngestor(int partitionCount) {
    return put(
        "p.in",
        "{'kind':'ingestor','key':'meter','partitions':%d,'schema':{'meter':'string','feeder':'string','time':'timestamp'}}"
            .formatted(partitionCount));
  }
}
