package dev.penstock.server.guard;

import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.server.guard.FlowTally.Measure;
import dev.penstock.server.guard.StateDependencies.Selection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Function;

/**
 * Bounds the counts that the sampled records have on the live state, in one version of a flow. A
 * junction that selects by state, or that gets other records than in the samples, has its live
 * ratio of outputs to inputs. Without one, it passes nothing or everything.
 */
final class LiveEstimate {
  /** Within this relative difference, a junction's sampled inputs represent its live ones. */
  private static final double INPUT_TOLERANCE = 0.1;

  /** The upper bound of the ratio of an {@code explode} or a {@code resample}. */
  private static final double MAX_EXPANSION_RATIO = 10_000;

  /** Finds the live ratio of a version of a junction, for a route index. */
  interface Ratios {
    OptionalDouble findRatio(FlowNode node, int routeIndex);
  }

  enum Bound {
    LOWER,
    UPPER;

    Bound getOpposite() {
      return this == LOWER ? UPPER : LOWER;
    }
  }

  private record Route(String signature, int index) {}

  private final FlowTally tally;
  private final Ratios ratios;
  private final Function<FlowNode, Bound> bounds;
  private final Map<String, Selection> selections;
  private final Set<String> statefulIds;
  private final Map<Route, Double> outputCounts = new HashMap<>();

  LiveEstimate(FlowTally tally, Ratios ratios, Function<FlowNode, Bound> bounds) {
    this.tally = tally;
    this.ratios = ratios;
    this.bounds = bounds;
    selections = tally.getSelections();
    statefulIds = NodePairs.collectDownstreamIds(tally.getNodes(), FlowEvaluator::isStateful);
    for (FlowNode node : tally.getNodes()) {
      for (int index = FlowTally.ALL_ROUTES; index < node.routeNames().size(); index++) {
        outputCounts.put(new Route(node.signature(), index), estimateOutputs(node, index));
      }
    }
  }

  /** Returns the nodes whose counts in {@code tally} can differ from those on the live state. */
  static Set<String> findStateDependentIds(FlowTally tally) {
    Set<String> statefulIds =
        NodePairs.collectDownstreamIds(tally.getNodes(), FlowEvaluator::isStateful);
    return NodePairs.collectDownstreamIds(
        tally.getNodes(),
        node ->
            tally.getSelections().containsKey(node.nodeId())
                || (statefulIds.contains(node.nodeId())
                    && tally.getCount(node, Measure.FAILURES) > 0));
  }

  long getCount(FlowNode node, Measure measure) {
    if (measure == Measure.OUTPUT_ROWS) {
      return Math.round(getOutputs(node, FlowTally.ALL_ROUTES));
    }
    double inputCount = tally.sumInputs(node, this::getOutputs);
    double sampledInputCount = tally.sumInputs(node, tally::getRouteCount);
    if (sampledInputCount == 0 || selections.get(node.nodeId()) == Selection.OF_INPUTS) {
      return Math.round(inputCount * getDefaultRatio(node));
    }
    long failureCount = countUncertainFailures(node);
    // One window that fails has many records.
    long count =
        failureCount == 0
            ? tally.getCount(node, measure)
            : Math.max(
                tally.getCount(node, measure),
                tally.getCount(node, Measure.WINDOW_INPUTS) + failureCount);
    return Math.round(count * inputCount / sampledInputCount);
  }

  private double estimateOutputs(FlowNode node, int routeIndex) {
    if (node.kind() == NodeKind.INGESTOR) {
      return tally.getRouteCount(node, routeIndex);
    }
    double inputCount = tally.sumInputs(node, this::getOutputs);
    double sampledInputCount = tally.sumInputs(node, tally::getRouteCount);
    boolean hasWindow = node.getLogic().hasWindow();
    if (!selections.containsKey(node.nodeId())
        && sampledInputCount > 0
        && (hasWindow
            || Math.abs(inputCount - sampledInputCount) <= INPUT_TOLERANCE * sampledInputCount)) {
      return (tally.getRouteCount(node, routeIndex) + countUncertainFailures(node))
          * inputCount
          / sampledInputCount;
    }
    if (StateDependencies.keepsAllRecords(node)
        && (routeIndex == FlowTally.ALL_ROUTES || node.routeNames().size() == 1)) {
      return inputCount;
    }
    // The live outputs of a window follow its inputs by up to its size.
    return inputCount
        * (hasWindow
            ? getDefaultRatio(node)
            : ratios.findRatio(node, routeIndex).orElse(getDefaultRatio(node)));
  }

  /** A record that fails on temporary state can pass on the live state. */
  private long countUncertainFailures(FlowNode node) {
    return bounds.apply(node) == Bound.UPPER && statefulIds.contains(node.nodeId())
        ? tally.getCount(node, Measure.FAILURES)
        : 0;
  }

  private double getDefaultRatio(FlowNode node) {
    if (bounds.apply(node) == Bound.LOWER) {
      return 0;
    }
    return node.hasStep("explode") || node.hasStep("resample") ? MAX_EXPANSION_RATIO : 1;
  }

  private double getOutputs(FlowNode node, int routeIndex) {
    return Objects.requireNonNull(outputCounts.get(new Route(node.signature(), routeIndex)));
  }
}
