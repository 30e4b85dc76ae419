package dev.penstock.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the incremental planner with {@link ReferenceGraph} over random changes. */
class GeneratedEditsTest {
  private static final int NODE_COUNT = 11;
  private static final int CHANGE_COUNT = 300;

  private final Map<String, String> suffixesByEdge = new TreeMap<>();
  private final TestGraph graph = new TestGraph();
  private int identityCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void matchesTheBruteForceScopeAndKeepsIdsDistinct(long seed) {
    Random random = new Random(seed);
    ReferenceGraph model = new ReferenceGraph(Map.of());
    int commitCount = 0;
    for (int i = 0; i < CHANGE_COUNT; i++) {
      Map<String, ReferenceGraph.Node> nodes = new TreeMap<>(model.nodes());
      List<Operation> operations = new ArrayList<>();
      for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
        editNode(random, model, nodes, operations);
      }
      PlanResult result = graph.plan(operations.toArray(Operation[]::new));
      assertThat(result instanceof PlanResult.Plan)
          .as("%s: %s", operations, result)
          .isEqualTo(isValid(nodes));
      if (result instanceof PlanResult.Plan) {
        ReferenceGraph next = new ReferenceGraph(nodes);
        checkScope(graph.commit(result), model, next);
        checkSuffixes(next);
        checkSnapshot();
        model = next;
        commitCount++;
      }
    }
    assertThat(commitCount).isGreaterThan(CHANGE_COUNT / 3);
  }

  private void editNode(
      Random random,
      ReferenceGraph committed,
      Map<String, ReferenceGraph.Node> nodes,
      List<Operation> operations) {
    int index = random.nextInt(NODE_COUNT);
    String nodeId = formatId(index);
    ReferenceGraph.Node old = nodes.get(nodeId);
    int action = random.nextInt(12);
    if (old != null && action < 2) {
      operations.add(Operation.delete(nodeId));
      nodes.remove(nodeId);
      if (action == 0) {
        return;
      }
    }
    NodeKind kind =
        index < 2
            ? NodeKind.INGESTOR
            : index >= 8
                ? NodeKind.EMITTER
                : old != null && action != 2
                    ? old.kind()
                    : random.nextBoolean() ? NodeKind.RELAY : NodeKind.JUNCTION;
    ReferenceGraph.Node original = committed.nodes().get(nodeId);
    boolean keepsIdentity =
        original != null
            && original.kind() == kind
            && !operations.contains(Operation.delete(nodeId));
    ReferenceGraph.Node node =
        new ReferenceGraph.Node(
            kind,
            original != null && keepsIdentity ? original.identity() : ++identityCount,
            old == null || action % 3 == 0
                ? random.nextInt(kind == NodeKind.EMITTER ? 2 : 3)
                : old.variant(),
            random.nextInt(3),
            kind == NodeKind.INGESTOR
                ? List.of()
                : old == null || action > 6 ? drawInputs(random, index, nodes) : old.inputs());
    nodes.put(nodeId, node);
    operations.add(node.toOperation(nodeId));
  }

  private static List<String> drawInputs(
      Random random, int index, Map<String, ReferenceGraph.Node> nodes) {
    Set<String> inputs = new LinkedHashSet<>();
    for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
      int limit = Math.min(index, 8);
      String sourceId = formatId(random.ints(2, 0, limit).max().orElseThrow());
      ReferenceGraph.Node source = nodes.get(sourceId);
      boolean hasRoutes = source != null && source.kind() == NodeKind.JUNCTION;
      inputs.add(
          sourceId
              + (hasRoutes
                  ? List.of("", ":a", ":a", ":default", ":default").get(random.nextInt(5))
                  : ""));
    }
    return List.copyOf(inputs);
  }

  /** Names do not sort in dependency order. */
  private static String formatId(int index) {
    return "pipeline" + (index * 2 + 1) % 3 + ".vertex" + index;
  }

  private static boolean isValid(Map<String, ReferenceGraph.Node> nodes) {
    return nodes.values().stream()
        .flatMap(node -> node.inputs().stream())
        .allMatch(input -> {
          ReferenceGraph.Node source = nodes.get(ReferenceGraph.getSourceId(input));
          return source != null && (!input.contains(":") || source.kind() == NodeKind.JUNCTION);
        });
  }

  private static void checkScope(
      PlanResult.Plan plan, ReferenceGraph before, ReferenceGraph after) {
    Map<String, List<String>> oldFlows = before.describeFlows();
    Map<String, List<String>> newFlows = after.describeFlows();
    Set<String> expected =
        Stream.concat(oldFlows.keySet().stream(), newFlows.keySet().stream())
            .filter(flow -> !Objects.equals(oldFlows.get(flow), newFlows.get(flow)))
            .collect(Collectors.toSet());
    assertThat(
            plan.summary().gates().stream()
                .flatMap(gate -> gate.ingestors().stream().map(id -> gate.node() + "<-" + id)))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private void checkSuffixes(ReferenceGraph model) {
    List<Set<String>> choices = model.listRouteChoices();
    Map<String, String> earlierSuffixes = Map.copyOf(suffixesByEdge);
    suffixesByEdge.clear();
    model
        .nodes()
        .forEach((nodeId, node) -> {
          for (Flow flow : graph.getGraph().getFlows(nodeId).values()) {
            String ingestorId = flow.getIngestorId();
            List<Boolean> expected =
                node.inputs().stream()
                    .filter(input ->
                        !model
                            .describePaths(ingestorId, ReferenceGraph.getSourceId(input))
                            .isEmpty())
                    .map(input ->
                        choices.stream()
                            .anyMatch(choice ->
                                model.carriesRecord(ingestorId, input, choice)
                                    && node.inputs().stream()
                                        .anyMatch(other ->
                                            !other.equals(input)
                                                && model.carriesRecord(ingestorId, other, choice))))
                    .toList();
            assertThat(flow.getLinks()).hasSameSizeAs(expected);
            for (int index = 0; index < expected.size(); index++) {
              Flow.Link link = flow.getLinks().get(index);
              String edge = ingestorId + " " + SuffixAssigner.formatReference(link) + " " + nodeId;
              String suffix = FlowSuffixes.of(flow).getInputSuffix(link);
              String earlier = earlierSuffixes.get(edge);
              suffixesByEdge.put(edge, suffix);
              if (earlier == null) {
                assertThat(!suffix.isEmpty()).as(edge).isEqualTo(expected.get(index));
              } else if (!expected.get(index)) {
                assertThat(suffix).as(edge).isEqualTo(earlier);
              } else {
                assertThat(suffix).as(edge).startsWith(earlier);
              }
            }
          }
        });
    for (Set<String> choice : choices) {
      List<String> deliveries = new ArrayList<>();
      for (Flow flow : listFlows(graph.getGraph())) {
        if (flow.getNode().destination() != null) {
          listIds(flow, choice)
              .forEach(id -> deliveries.add(flow.getNode().destination() + " " + id));
        }
      }
      assertThat(deliveries).doesNotHaveDuplicates();
    }
  }

  private static List<String> listIds(Flow flow, Set<String> choice) {
    List<String> ids =
        new ArrayList<>(flow.getInputs().isEmpty() ? List.of(flow.getIngestorId()) : List.of());
    for (int i = 0; i < flow.getInputs().size(); i++) {
      Flow source = flow.getInputs().get(i);
      FlowNode.Input input = flow.getNode().inputs().get(i);
      if (input.route() == null
          || input.route().equals("a") == choice.contains(source.getNode().nodeId())) {
        listIds(source, choice).forEach(id -> ids.add(id + input.idSuffix()));
      }
    }
    return ids;
  }

  private void checkSnapshot() {
    Graph current = graph.getGraph();
    Graph restored = Graph.EMPTY.apply(current.toDelta()).graph();
    assertThat(listFlows(restored).stream().map(Flow::getNode).toList())
        .isEqualTo(listFlows(current).stream().map(Flow::getNode).toList());
    assertThat(restored.consumers).isEqualTo(current.consumers);
    assertThat(restored.emittersByDelivery).isEqualTo(current.emittersByDelivery);
    assertThat(restored.nodeIdsByKey).isEqualTo(current.nodeIdsByKey);
    assertThat(restored.flowCount).isEqualTo(current.flowCount);
  }

  private static List<Flow> listFlows(Graph source) {
    return source.getNodes().stream()
        .flatMap(node -> source.getFlows(node.nodeId()).values().stream())
        .toList();
  }
}
