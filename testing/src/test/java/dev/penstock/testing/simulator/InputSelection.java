package dev.penstock.testing.simulator;

import dev.penstock.testing.simulator.StepSpec.StepType;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The records of one ingestor that enter one window in one generated graph, without the planner.
 */
record InputSelection(Map<Integer, NodeSpec> graph, int ingestorIndex, int windowIndex) {
  /** All generated conditions on a value are periodic with this period. */
  private static final long VALUE_PERIOD =
      2L * 7 * StepSpec.FAILING_DIVISOR * LookupTables.ID_COUNT;

  /** Returns whether some key and value pass the conditions of only one of the selections. */
  boolean selectsOtherRecords(InputSelection other) {
    return Stream.of("k-0", "k-1", "k-2")
        .anyMatch(key ->
            LongStream.range(0, VALUE_PERIOD)
                .anyMatch(value -> selectsRecord(key, value) != other.selectsRecord(key, value)));
  }

  /** Returns whether there is a condition upstream, and a step, route or edge there differs. */
  boolean hasOtherConditions(InputSelection other) {
    return (hasCondition() || other.hasCondition()) && !listLogic().equals(other.listLogic());
  }

  private boolean selectsRecord(String key, long value) {
    return !listPaths(graph.get(windowIndex), key, value).isEmpty();
  }

  /** Reduces the {@code path} of each output to what a route reads: {@code c1} or nothing. */
  private List<String> listPaths(NodeSpec node, String key, long value) {
    if (node.index() == ingestorIndex) {
      return List.of("");
    }
    if (node.steps().stream().anyMatch(step -> step.dropsValue(value))) {
      return List.of();
    }
    boolean hasExplode = node.steps().stream().anyMatch(step -> step.type() == StepType.EXPLODE);
    return node.inputs().stream()
        .flatMap(input -> {
          NodeSpec source = graph.get(input.index());
          return listPaths(source, key, value).stream()
              .filter(path -> input.accepts(source.selectRoute(key, value, path)));
        })
        .flatMap(path -> hasExplode ? Stream.of(path, "c1") : Stream.of(path))
        .distinct()
        .toList();
  }

  private boolean hasCondition() {
    return streamUpstreamNodes()
        .anyMatch(node ->
            node.inputs().stream().anyMatch(input -> !input.route().isEmpty())
                || node.steps().stream()
                    .anyMatch(step -> !step.hasTable() && step.type() != StepType.WINDOW));
  }

  private List<NodeSpec> listLogic() {
    return streamUpstreamNodes()
        .map(node -> (node.isJunction() ? node : node.withVariant(0)).withPin(""))
        .toList();
  }

  private Stream<NodeSpec> streamUpstreamNodes() {
    return graph.values().stream()
        .filter(node -> Revisions.isUpstream(graph, node.index(), graph.get(windowIndex)));
  }
}
