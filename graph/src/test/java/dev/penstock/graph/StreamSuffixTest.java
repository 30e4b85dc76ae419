package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.METERS;
import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putEmitter;
import static dev.penstock.graph.TestGraph.putRelay;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void keepsIdsDistinctAndEqualInBothKindsOfFlowThroughRandomEdits(long seed) {
    Random random = new Random(seed);
    List<String> sources = List.of("north", "south", "west", "r0", "r1", "r2", "r3");
    graph.commit(
        put("p.west", METERS),
        putRelay("p.r0", "north"),
        putRelay("p.r1", "north"),
        putRelay("p.r2", "north"),
        putRelay("p.r3", "north"));
    for (int count = 0; count < 300; count++) {
      int index = random.nextInt(7);
      String[] inputs =
          random
              .ints(random.nextInt(1, 3), 0, Math.min(3 + index, sources.size()))
              .distinct()
              .mapToObj(sources::get)
              .toArray(String[]::new);
      graph.commit(
          index >= 4
              ? putEmitter("p.out" + index, URL + random.nextInt(2), inputs)
              : put(
                  "p.r" + index,
                  "{'kind':'relay',%s'inputs':%s}"
                      .formatted(
                          random.nextBoolean() ? "'key':'meter'," : "",
                          TestGraph.formatList(inputs))));

      List<String> deliveries = new ArrayList<>();
      for (GraphNode node : graph.getGraph().getNodes()) {
        checkStreamSuffixes(node.nodeId());
        for (Flow flow : graph.getGraph().getFlows(node.nodeId()).values()) {
          if (node.sink() != null) {
            listIds(flow).forEach(id -> deliveries.add(node.sink().destination() + " " + id));
          }
        }
      }
      assertThat(deliveries).doesNotHaveDuplicates();
    }
  }

  private void checkStreamSuffixes(String nodeId) {
    Graph current = graph.getGraph();
    for (Flow stream : current.getStreamFlows(nodeId).values()) {
      FlowSuffixes executed = FlowSuffixes.of(stream);
      for (long ingestorKey : current.getFlows(stream.getIngestorId()).keySet()) {
        FlowSuffixes stored = FlowSuffixes.of(current.getFlows(nodeId).get(ingestorKey));
        assertThat(stored.emitterSuffix()).isEqualTo(executed.emitterSuffix());
        assertThat(stored.suffixesByInput()).containsAllEntriesOf(executed.suffixesByInput());
      }
    }
  }

  private static List<String> listIds(Flow flow) {
    List<String> ids =
        new ArrayList<>(flow.getInputs().isEmpty() ? List.of(flow.getIngestorId()) : List.of());
    for (int index = 0; index < flow.getInputs().size(); index++) {
      String suffix = flow.getNode().inputs().get(index).idSuffix();
      listIds(flow.getInputs().get(index)).forEach(id -> ids.add(id + suffix));
    }
    return ids;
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
