package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putEmitter;
import static dev.penstock.graph.TestGraph.putJunction;
import static dev.penstock.graph.TestGraph.putRelay;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepartitioningTest {
  private static final Operation KEEP = new Operation.KeepWindows();
  private static final String WINDOW = "{'window':{'time':'time','size':'15m'}}";
  private static final String DEDUPLICATE = "{'deduplicate':{'fields':['time'],'within':'1m'}}";

  private final TestGraph graph = new TestGraph();

  @BeforeEach
  void createPipeline() {
    graph.commit(
        putIngestor("p.a", 1),
        putIngestor("p.b", 1),
        putRelay("p.relay", "a"),
        putSteps(WINDOW, "relay"),
        putEmitter("p.out", "url", "state"));
  }

  @ParameterizedTest
  @CsvSource({"8, 8", "100, 50", "1024, 64"})
  void partitionsStateWithItsIngestorAndKeepsItsWindows(int partitionCount, int logCount) {
    GraphNode parent = graph.getNode("p.state");

    PlanSummary plan = graph.commit(putIngestor("p.a", partitionCount)).summary();

    GraphNode child = graph.getNode("p.state");
    assertThat(child.partitionCount()).isEqualTo(logCount);
    assertThat(child.getParentKey()).isEqualTo(parent.nodeKey());
    assertThat(child.state()).isEqualTo(parent.state());
    assertThat(plan.diff())
        .extracting(diff -> diff.action() + " " + diff.node())
        .containsExactly("EDIT p.a");
    assertThat(plan.discards()).isEmpty();
    assertThat(listEffects(plan)).containsExactly(PlanSummary.WindowEffect.KEEP);
  }

  @Test
  void splitsWindowsIfTheLogicChangesToo() {
    Operation filter = putSteps("{'filter':'meter != meter'}," + WINDOW, "relay");

    assertThat(listEffects(graph.commit(putIngestor("p.a", 4), filter).summary()))
        .containsExactly(PlanSummary.WindowEffect.SPLIT);
  }

  @Test
  void mergesStateForASecondIngestorAndKeepsItMergedUntilARepartition() {
    graph.commit(putIngestor("p.a", 4));

    assertThat(listEffects(graph.commit(putSteps(WINDOW, "relay", "b"), KEEP).summary()))
        .containsExactly(PlanSummary.WindowEffect.KEEP);
    assertThat(graph.getNode("p.state").partitionCount()).isOne();
    graph.commit(putSteps(WINDOW, "relay"));
    assertThat(graph.getNode("p.state").partitionCount()).isOne();
    graph.commit(putIngestor("p.a", 2));
    assertThat(graph.getNode("p.state").partitionCount()).isEqualTo(2);
  }

  @Test
  void refusesToKeepTheWindowsOfAJunctionThatStaysInOneLog() {
    graph.commit(putSteps(DEDUPLICATE + "," + WINDOW, "relay"));
    long nodeKey = graph.getNode("p.state").nodeKey();

    assertThat(graph.findProblems(putIngestor("p.a", 4), KEEP))
        .singleElement()
        .asString()
        .contains("p.state", "partitions of 'p.a'", "omit keepWindows");
    assertThat(listEffects(graph.commit(putIngestor("p.a", 4)).summary()))
        .containsExactly(PlanSummary.WindowEffect.SPLIT);
    assertThat(graph.getNode("p.state").nodeKey()).isEqualTo(nodeKey);
  }

  private static List<PlanSummary.WindowEffect> listEffects(PlanSummary plan) {
    return plan.windows().stream().map(PlanSummary.Windows::effect).toList();
  }

  private static Operation putIngestor(String nodeId, int partitionCount) {
    return put(
        nodeId,
        "{'kind':'ingestor','key':'meter','schema':{'meter':'string','time':'timestamp'},'partitions':"
            + partitionCount
            + "}");
  }

  private static Operation putSteps(String steps, String... inputs) {
    return putJunction("p.state", "'steps':[" + steps + "]", inputs);
  }
}
