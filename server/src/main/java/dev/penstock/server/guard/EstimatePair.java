package dev.penstock.server.guard;

import dev.penstock.graph.FlowNode;
import dev.penstock.server.guard.FlowTally.Measure;
import dev.penstock.server.guard.LiveCounts.Period;
import dev.penstock.server.guard.LiveEstimate.Bound;
import dev.penstock.server.guard.StateDependencies.Selection;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;

/** The {@link LiveEstimate}s without and with a change that give one bound of its drops. */
final class EstimatePair {
  /** The relative difference within which a live ratio confirms a sampled one. */
  private static final double RATIO_TOLERANCE = 0.2;

  private final FlowTally expected;
  private final FlowTally actual;
  private final NodePairs nodePairs;
  private final LiveCounts live;
  private final Set<String> confoundedIds;
  private final Bound dropBound;

  /** The nodes that have the same inputs and logic in both versions, and so the same counts. */
  private final Set<String> commonSignatures = new HashSet<>();

  private final LiveEstimate expectedEstimate;
  private final LiveEstimate actualEstimate;

  /** The live counts of {@code confoundedIds} are no evidence. */
  EstimatePair(
      FlowTally expected,
      FlowTally actual,
      NodePairs nodePairs,
      LiveCounts live,
      Set<String> confoundedIds,
      Bound dropBound) {
    this.expected = expected;
    this.actual = actual;
    this.nodePairs = nodePairs;
    this.live = live;
    this.confoundedIds = confoundedIds;
    this.dropBound = dropBound;
    expected.getNodes().forEach(node -> commonSignatures.add(node.signature()));
    commonSignatures.retainAll(actual.getNodes().stream().map(FlowNode::signature).toList());
    expectedEstimate = new LiveEstimate(expected, this::findEarlierRatio, _ -> dropBound);
    actualEstimate =
        new LiveEstimate(
            actual,
            this::findCurrentRatio,
            node -> isCommon(node) ? dropBound : dropBound.getOpposite());
  }

  long getExpectedCount(FlowNode node, Measure measure) {
    return expectedEstimate.getCount(node, measure);
  }

  long getActualCount(FlowNode node, Measure measure) {
    boolean canDropAllWindows =
        !isCommon(node) && actual.getSelections().get(node.nodeId()) == Selection.OF_WINDOWS;
    return canDropAllWindows && dropBound == Bound.UPPER
        ? 0
        : actualEstimate.getCount(node, measure);
  }

  /** The outputs of a sort include the rows that it held at the change. */
  private OptionalDouble findCurrentRatio(FlowNode node, int routeIndex) {
    return confoundedIds.contains(node.nodeId()) || (node.holdsRows() && !isCommon(node))
        ? OptionalDouble.empty()
        : live.findOutputRatio(node.nodeId(), routeIndex, Period.AFTER);
  }

  /**
   * The former logic ran on other records and on an older state, so its live ratio counts only if
   * the samples have it too.
   */
  private OptionalDouble findEarlierRatio(FlowNode node, int routeIndex) {
    if (isCommon(node)) {
      return findCurrentRatio(node, routeIndex);
    }
    FlowNode successor = nodePairs.findSuccessor(node);
    double inputCount = expected.sumInputs(node, expected::getRouteCount);
    if (successor == null || confoundedIds.contains(successor.nodeId()) || inputCount == 0) {
      return OptionalDouble.empty();
    }
    long outputCount = expected.getRouteCount(node, routeIndex);
    if (hasConfirmedDeduplication(node, successor)) {
      return OptionalDouble.of((double) outputCount / inputCount);
    }
    return live.findOutputRatio(successor.nodeId(), routeIndex, Period.BEFORE).stream()
        .filter(ratio -> areSimilar(ratio * inputCount, (double) outputCount))
        .findFirst();
  }

  /**
   * Returns whether both versions deduplicate the same records, and the live outputs of {@code
   * successor} show that its temporary state represents the live one.
   */
  private boolean hasConfirmedDeduplication(FlowNode node, FlowNode successor) {
    List<?> steps = StateDependencies.listDeduplicatingSteps(expected.getNodes(), node);
    double inputCount = actual.sumInputs(successor, actual::getRouteCount);
    long outputCount = actual.getRouteCount(successor, FlowTally.ALL_ROUTES);
    return !steps.isEmpty()
        && steps.equals(StateDependencies.listDeduplicatingSteps(actual.getNodes(), successor))
        && inputCount == expected.sumInputs(node, expected::getRouteCount)
        && findCurrentRatio(successor, FlowTally.ALL_ROUTES).stream()
            .anyMatch(ratio ->
                (ratio == 0) == (outputCount == 0)
                    && areSimilar(ratio * inputCount, (double) outputCount));
  }

  /** Allows for two standard deviations of a small count. */
  private static boolean areSimilar(double first, double second) {
    double larger = Math.max(first, second);
    return Math.abs(first - second) <= RATIO_TOLERANCE * larger + 2 * Math.sqrt(larger);
  }

  private boolean isCommon(FlowNode node) {
    return commonSignatures.contains(node.signature());
  }
}
