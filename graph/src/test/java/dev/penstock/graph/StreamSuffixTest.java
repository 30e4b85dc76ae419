package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.METERS;
import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putEmitter;
import static dev.penstock.graph.TestGraph.putRelay;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The id suffixes behind a keyed relay, whose stream mixes the records of its ingestors. */
final class StreamSuffixTest {
  private static final String URL = "http://a/x";

  private final TestGraph graph = new TestGraph();

  @BeforeEach
  void createGraph() {
    graph.commit(
        put("p.north", METERS),
        put("p.south", METERS),
        putKeyedRelay("north"),
        putEmitter("p.billing", URL, "keyed"));
  }

  @Test
  void givesAJoiningIngestorTheEmitterSuffixesOfTheStream() {
    graph.commit(putEmitter("p.archive", URL, "keyed"));

    PlanResult.Plan plan = graph.commit(putKeyedRelay("north", "south"));

    assertSuffixes("p.billing", "");
    assertSuffixes("p.archive", "/p.archive");
    assertThat(plan.flowChanges()).extracting(FlowChange::ingestorId).containsOnly("p.south");
  }

  @Test
  void givesAJoiningIngestorTheInputSuffixesOfTheStream() {
    graph.commit(putRelay("p.copy", "keyed"), putEmitter("p.billing", URL, "keyed", "copy"));

    graph.commit(putKeyedRelay("north", "south"));

    assertSuffixes("p.billing", "", "/p.copy");
  }

  @Test
  void announcesTheIngestorsWhoseSuffixAJoiningOneAlters() {
    graph.commit(putEmitter("p.raw", URL, "south"));

    PlanResult.Plan plan = graph.commit(putKeyedRelay("north", "south"));

    assertSuffixes("p.billing", "/p.billing");
    assertThat(TestGraph.formatGates(plan)).contains("p.billing<-p.north,p.south");
  }

  @Test
  void keepsTheSuffixThatAnEarlierReleaseStoredOnlyForALeavingIngestor() {
    graph.commit(putKeyedRelay("north", "south"));
    graph.replaceSuffixes(
        "p.billing",
        Map.of(graph.getNode("p.south").nodeKey(), new FlowSuffixes(Map.of(), "/p.billing")));

    graph.commit(putKeyedRelay("north"));

    assertSuffixes("p.billing", "/p.billing");
  }

  /** Checks the flow that the node executes, and those of the ingestors in it. */
  private void assertSuffixes(String nodeId, String... expected) {
    for (Map<Long, Flow> flows :
        List.of(graph.getGraph().getStreamFlows(nodeId), graph.getGraph().getFlows(nodeId))) {
      assertThat(flows.values())
          .isNotEmpty()
          .allSatisfy(flow ->
              assertThat(flow.getNode().inputs())
                  .extracting(FlowNode.Input::idSuffix)
                  .containsExactly(expected));
    }
  }

  private static Operation putKeyedRelay(String... inputs) {
    return put(
        "p.keyed", "{'kind':'relay','key':'meter','inputs':" + TestGraph.formatList(inputs) + "}");
  }
}
